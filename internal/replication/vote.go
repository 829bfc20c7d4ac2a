package replication

import "slices"

// candidate describes the log of a replica that asks for a vote.
type candidate struct {
	last  position
	skips skipList
	// witnesses is the set in that replica's applied state. A secured entry that
	// its log lacks is on every replica, or a write quorum of this set has saved a position that it lacks.
	witnesses []uint32
}

// holdsCommitted reports whether the candidate's log has the committed entry e. A higher last term is not enough, since
// it may follow a loss.
func (c candidate) holdsCommitted(e entryID) bool {
	return !c.last.isBehind(e.position) && e.index <= c.last.index && !c.skips.excludesEntry(e)
}

// isWitnessedBy reports that a recovery quorum of answers shows no position that the candidate's log lacks.
func (c candidate) isWitnessedBy(answers map[uint32]entryID) bool {
	return countWitnesses(answers, c.witnesses, c.last, c.holdsCommitted) >= GetRecoveryQuorum(len(c.witnesses))
}

func (n *Node) mayCampaign() bool {
	return n.config.Format >= n.upgrade.writtenFormat && n.getGroup().HasMember(n.config.Index) &&
		n.mayVoteFor(candidate{n.log.getLast(), n.log.skips, n.listWitnesses()})
}

// mayVoteFor reports whether c may get this replica's vote. If that depends on more witnesses, it has them polled.
func (n *Node) mayVoteFor(c candidate) bool {
	r := &n.recovery
	commit := n.log.getCommittedID()
	if c.skips.excludesEntry(commit) {
		n.divergence.contradictedAt = n.now
	}
	switch {
	case r.isLost && !r.isVoteNeeded, c.last.isBehind(r.floor), c.last.isBehind(r.committed):
		return false
	case c.skips.excludesEntry(commit):
		return n.mayAbandonLogFor(c)
	case !c.holdsCommitted(commit):
		return false
	case n.log.skips.hasSkipExcludedBy(c.skips): // The stored commit index lags, so that skip may be secured.
		return n.mayAbandonLogFor(c)
	case r.isTrusted:
		return true
	case r.isBoundByPeers && !c.last.isBehind(r.reportedFloor) &&
		!slices.ContainsFunc(r.reportedCommits, func(e entryID) bool { return !c.holdsCommitted(e) }):
		return true
	case c.isWitnessedBy(r.witnesses):
		return true
	}
	r.provedFrom, r.pollUntil = never, n.now+WitnessWindow
	return false
}

// mayAbandonLogFor is mayVoteFor for a candidate that has continued without entries that are committed here.
// They may go only if none is secured. So this replica votes as one that has lost its log: unproved, and only if
// a quorum of witnesses vouches for c, with answers that follow this replica's last part in the securing of any entry.
func (n *Node) mayAbandonLogFor(c candidate) bool {
	r := &n.recovery
	if c.last.isBehind(n.log.getLast()) || n.hasCommittedSkipExcludedBy(c.skips) {
		return false
	}
	if !c.isWitnessedBy(n.divergence.witnesses) {
		r.pollUntil = n.now + WitnessWindow
		return false
	}
	r.provedFrom = max(r.provedFrom, n.now+unprovedPeriod)
	return true
}
