package replication

import (
	"time"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// A restore continues far above every term and index of the earlier group. If a majority of that group still runs, it
// must stop: it would acknowledge writes that the restored group lacks. The controllers' witnesses tell it so.
// A replica stores that witness and sends it to its peers, so neither a restart nor one old disk revives the group.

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
		n.stopForGood(sign.witness)
	}
}

// stopIfReportsAreReplaced is stopIfReplaced for a group that can elect no leader, and so proves no view.
// No intact majority lags its own group by restoreJump entries.
func (n *Node) stopIfReportsAreReplaced() {
	r := &n.recovery
	_, longest, _ := n.summarizeReports()
	if witness := r.highestWitness; !r.isLost &&
		n.getReportedGroup().HasQuorum(n.selectReporters().intact|n.getOwnMask()) &&
		n.mayFollowRestore(position{witness.Term, witness.Index}) &&
		witness.Index >= max(longest.index, n.log.getLast().index)+restoreJump {
		n.stopForGood(witness)
	}
}

// stopIfPeerIsReplaced takes the witness that has stopped a peer. That peer may hold a store from before a restore
// of this group, so the witness must be far ahead of this log too.
func (n *Node) stopIfPeerIsReplaced(encoded *replicationpb.Witness) {
	witness := Witness{
		Address: encoded.Address, KeyGeneration: encoded.KeyGeneration, Term: encoded.Term, Index: encoded.Index,
	}
	if !n.recovery.isLost && n.mayFollowRestore(position{witness.Term, witness.Index}) {
		n.stopForGood(witness)
	}
}

// stopForGood ends this replica's part in the group, unless the key that sent witness has been revoked.
func (n *Node) stopForGood(witness Witness) {
	if n.recovery.replacedBy != nil ||
		witness.KeyGeneration != 0 && n.config.IsWitnessRevoked != nil && n.config.IsWitnessRevoked(witness) {
		return
	}
	n.counters["cluster_replaced"]++
	n.logger.Error("a later cluster has replaced this one, which stops for good", "witnessed_term", witness.Term)
	n.recovery = recovery{replacedBy: &witness, isLost: n.recovery.isLost, provedFrom: never}
	n.disk.isDirty, n.disk.skipDueAt = true, 0
	n.restartRaft()
}

func (n *Node) encodeReplacement() *replicationpb.Witness {
	w := n.recovery.replacedBy
	if w == nil {
		return nil
	}
	return &replicationpb.Witness{Address: w.Address, KeyGeneration: w.KeyGeneration, Term: w.Term, Index: w.Index}
}

// ObserveTakeover takes an authentic peer's notice that it has left this group for one that resumed at term and index.
// The stored witness then has no key generation.
func (n *Node) ObserveTakeover(now time.Duration, term, index uint64) {
	if n.now = now; n.mayFollowRestore(position{term, index}) {
		n.hasInput = true
		n.stopForGood(Witness{Term: term, Index: index})
	}
}
