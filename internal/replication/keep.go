package replication

import (
	"math"
	"slices"
	"time"
)

// A majority that includes a copy of a replica's directory can elect a leader that lacks secured entries. That leader
// secures nothing through the witnesses, so it could erase those entries only by having every replica match its log.
// A replica does not always know which of its entries are secured, or even committed. So it keeps each write that a
// leader's skips exclude, until it has a proof that the write is not secured, or that its loss is accepted.

// keepingState concerns the last leader whose skips exclude a write of this log.
type keepingState struct {
	term  uint64
	skips skipList
	// witnesses is the set in that leader's applied state, or nil if it has not sent one.
	witnesses []uint32
	// isReleased means that this log may yield to that leader's.
	isReleased bool
	// startedAt is when the replica began to keep its log from consecutive leaders, and checkedAt when it last did.
	startedAt, checkedAt time.Duration
}

// findLastWrite returns the last entry that may be irreplaceable.
func (l *memoryLog) findLastWrite() entryID {
	for _, entry := range slices.Backward(l.entries[l.applied.index-l.base.index:]) {
		if len(getMachineData(entry)) > 0 {
			return l.skips.identify(position{entry.GetTerm(), entry.GetIndex()})
		}
	}
	return l.skips.identify(l.irreplaceable)
}

// mustKeepLog reports whether this replica must refuse the log of the leader of term, which has skips.
// If that depends on more witnesses, it has them polled.
func (n *Node) mustKeepLog(term uint64, skips skipList) bool {
	if len(skips) == 0 || n.log.commit < n.config.ResumedIndex { // A restore or a takeover has accepted the loss.
		return false
	}
	write, k := n.log.findLastWrite(), &n.divergence.keeping
	if !skips.excludesEntry(write) {
		return false
	}
	if !n.isKeepingLog() {
		k.startedAt = n.now
	}
	if k.term != term || !slices.Equal(k.skips, skips) {
		*k = keepingState{term: term, skips: skips, startedAt: k.startedAt}
	}
	k.checkedAt = n.now
	if k.isReleased = k.isReleased || n.isWriteSuperseded(write); !k.isReleased {
		n.recovery.pollUntil = n.now + WitnessWindow
	}
	return !k.isReleased
}

// isWriteSuperseded reports that the leader has secured an entry in place of write, or that a recovery quorum of
// witnesses shows nothing that it lacks.
func (n *Node) isWriteSuperseded(write entryID) bool {
	k, latest := &n.divergence.keeping, n.proofs.latest
	skip, isFound := k.skips.findExcluding(write.position)
	if !isFound {
		skip = k.skips[len(k.skips)-1]
	}
	return latest.GetTerm() == k.term && latest.GetSecuredIndex() > skip.LastIndex ||
		n.describeKeptLeader().isWitnessedBy(n.divergence.witnesses)
}

// describeKeptLeader returns the log of the leader of keepingState, which may still grow within its term.
func (n *Node) describeKeptLeader() candidate {
	k := &n.divergence.keeping
	leader := candidate{position{k.term, math.MaxUint64}, k.skips, k.witnesses}
	if leader.witnesses == nil {
		leader.witnesses = n.listWitnesses()
	}
	return leader
}

// checkKeptHeartbeat takes a heartbeat of the leader of term. Only one to a follower that has matched nothing has skips.
func (n *Node) checkKeptHeartbeat(term uint64, skips skipList, witnesses []uint32) {
	k := &n.divergence.keeping
	if k.term == term && len(witnesses) > 0 {
		k.witnesses = witnesses
	}
	if !n.mustKeepLog(term, skips) && k.term != term {
		*k = keepingState{}
	}
}

// isKeepingLog reports that the replica has just refused the log of the present leader.
func (n *Node) isKeepingLog() bool {
	k := &n.divergence.keeping
	return k.term != 0 && !k.isReleased && n.now-k.checkedAt < WitnessWindow
}
