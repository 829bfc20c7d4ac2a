package replication

import "slices"

// Resumption describes the latest takeover or restore. Its zero value stands for none.
type Resumption struct {
	// Index is where the log resumed.
	Index uint64
	// Skips is the result of ExtendSkips.
	Skips []Skip
}

// CompleteSkips returns skips, which belong to a log that has reached lastIndex, together with those up to the
// resumption. The store of a restored group lacks them, as does what an earlier release derived from it.
func (r Resumption) CompleteSkips(skips []Skip, lastIndex uint64) []Skip {
	if len(r.Skips) == 0 || lastIndex < r.Index || slices.ContainsFunc(skips, r.Skips[len(r.Skips)-1].IsSameAs) {
		return skips
	}
	complete := skipList(r.Skips)
	for _, skip := range skips {
		if skip.LastIndex >= r.Index {
			complete = complete.appendEntry(position{skip.LastTerm, skip.LastIndex}, skip.NextTerm,
				func(uint64) uint64 { return skip.History })
		}
	}
	return complete
}
