package replication

// FixTermGap has every unproved join of n skip the least number of terms.
func (n *Node) FixTermGap() { n.termGapRange = 1 }
