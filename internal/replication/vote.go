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

// holdsCommitted reports whether the candidate's log has the committed entry at p. A higher last term is not enough, since it may follow a loss.
func (c candidate) holdsCommitted(p position) bool {
	return !c.last.isBehind(p) && p.index <= c.last.index && !c.skips.excludes(p)
}

func (n *Node) mayCampaign() bool {
	return n.mayVoteFor(candidate{n.log.getLast(), n.log.skips, n.listWitnesses()})
}

// mayVoteFor reports whether c may get this replica's vote. If that depends on more witnesses, it has them polled.
func (n *Node) mayVoteFor(c candidate) bool {
	r := &n.recovery
	if c.skips.excludes(n.log.getPosition(n.log.commit)) {
		n.contradictedAt = n.now
	}
	switch {
	case r.isLost && !r.isVoteNeeded, c.last.isBehind(r.floor), c.last.isBehind(r.committed), !c.holdsCommitted(n.log.getPosition(n.log.commit)):
		return false
	case r.isTrusted:
		return true
	case r.isBoundByPeers && !c.last.isBehind(r.reportedFloor) && !slices.ContainsFunc(r.reportedCommits, func(p position) bool { return !c.holdsCommitted(p) }):
		return true
	case r.countWitnesses(c.witnesses, c.last, c.holdsCommitted) >= GetRecoveryQuorum(len(c.witnesses)):
		return true
	}
	r.provedFrom, r.pollUntil = never, n.now+WitnessWindow
	return false
}
