package replication

import "time"

// A restore continues far above every term and index of the earlier group. If a majority of that group still runs, it
// must stop: it would acknowledge writes that the restored group lacks. The controllers' witnesses tell it so.

// restoreSign is a witness that may come from a restored group, and the stamp at which it arrived.
type restoreSign struct {
	witness Witness
	stamp   time.Duration
}

// mayFollowRestore reports that witnessed is ahead of the log by more entries than any rollback forgets.
func (n *Node) mayFollowRestore(witnessed position) bool {
	return witnessed.term > max(n.log.term, restoreOffset) && witnessed.term < maxWitnessedTerm &&
		witnessed.index >= n.log.getLast().index+minUnprovedTermGap
}

func (n *Node) observeRestoreSign(witness Witness) {
	if n.restoreSign == nil && n.mayFollowRestore(position{witness.Term, witness.Index}) {
		n.restoreSign = &restoreSign{witness, n.RequestProof(n.now)}
	}
}

// stopIfReplaced waits for a proof of the view that follows the witness, since this replica may merely have lagged.
func (n *Node) stopIfReplaced() {
	sign := n.restoreSign
	if sign == nil || n.status.ProvedAt < sign.stamp {
		return
	}
	if n.restoreSign = nil; n.mayFollowRestore(position{sign.witness.Term, sign.witness.Index}) {
		n.counters["cluster_replaced"]++
		n.logger.Error("a restored cluster has replaced this one, which stops", "witnessed_term", sign.witness.Term)
		n.recovery = recovery{isReplaced: true, highestWitness: sign.witness, provedFrom: never, deadline: never}
		n.restartRaft()
	}
}
