package replication

import "time"

// WitnessWindow is how long a replica that peers cannot prove listens to controllers.
const WitnessWindow = time.Second

// shortWitnessWindow is how long after the first witness a replica listens if all of its peers have their data.
const shortWitnessWindow = 150 * time.Millisecond

// maxWitnessedTerm keeps a false witness from exhausting the terms.
const maxWitnessedTerm = 1 << 53

type witnessPhase int

const (
	witnessesNotRequested witnessPhase = iota
	witnessesCollecting
	witnessesCollected
)

// ObserveWitness takes the last committed position that a controller has heard from any
// leader, or zeros if it has heard none. Call it for every status sampled since this boot.
func (n *Node) ObserveWitness(now time.Duration, term, index uint64) {
	n.now = now
	if r := &n.recovery; !r.isTrusted && r.provedFrom == never && !r.hasWitness {
		r.hasWitness, r.firstWitnessAt = true, now
	}
	n.CheckWitness(term, index)
}

// CheckWitness takes the position in a status of any age. It proves that
// the entry was committed, but does not count as a controller's answer.
func (n *Node) CheckWitness(term, index uint64) {
	witness := position{term, index}
	if r := &n.recovery; !r.isTrusted && r.provedFrom == never {
		r.committed.advanceTo(witness)
	}
	if !n.contradictsLog(witness) {
		return
	}
	n.reportHistoryConflict("controller", witness)
	if n.status.Leading && term > n.log.term && term < maxWitnessedTerm {
		// The controller ignores leaders below the forgotten term, so the next election must pass it.
		n.log.term, n.log.vote, n.disk.isDirty = term, toRaftID(n.config.Index), true
		n.restartRaft()
	}
}

// IsWitnessRelevant reports whether ObserveWitness or CheckWitness would change anything. Concurrent calls of it are safe.
func (n *Node) IsWitnessRelevant(term, index uint64) bool {
	return !n.recovery.isTrusted && n.recovery.provedFrom == never || n.contradictsLog(position{term, index})
}

func (n *Node) contradictsLog(witness position) bool {
	// A leader's log holds every entry committed in its own or an earlier term.
	isMissing := n.status.Leading && witness.term < n.log.term && witness.index > n.log.commit
	return isMissing || n.log.contradictsCommitted(witness)
}

func (n *Node) openWitnessWindow() {
	if r := &n.recovery; r.witnessPhase == witnessesNotRequested {
		r.witnessPhase, r.witnessDeadline, r.provedFrom = witnessesCollecting, n.now+WitnessWindow, never
	}
}

// closeWitnessWindow ends the collection, but not before a first controller has answered.
func (n *Node) closeWitnessWindow() {
	if r := &n.recovery; r.witnessPhase == witnessesCollecting && r.hasWitness && n.now >= r.witnessDeadline {
		r.witnessPhase = witnessesCollected
	}
}

func (n *Node) reportHistoryConflict(source string, conflict position) {
	if n.status.HistoryConflict {
		return
	}
	n.status.HistoryConflict = true
	n.counters["history_conflict"]++
	n.logger.Error("committed entries were lost; restore the cluster from its most complete replica",
		"source", source, "term", conflict.term, "index", conflict.index)
}
