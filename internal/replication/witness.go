package replication

import "time"

// witnessWindow is how long a replica that peers cannot prove listens to controllers.
const witnessWindow = time.Second

type witnessPhase int

const (
	witnessesNotRequested witnessPhase = iota
	witnessesCollecting
	witnessesCollected
)

// ObserveWitness takes the last committed position that a controller has heard
// from any leader, or zeros if it has heard none. Call it for every status.
func (n *Node) ObserveWitness(now time.Duration, term, index uint64) {
	n.now = now
	witness, r := position{term, index}, &n.recovery
	if !r.isTrusted && r.provedFrom == never {
		r.hasWitness = true
		r.committed.advanceTo(witness)
	}
	n.CheckWitness(term, index)
}

// CheckWitness only compares a controller's position with the log, which a status of any age allows.
func (n *Node) CheckWitness(term, index uint64) {
	witness := position{term, index}
	// A leader's log holds every entry committed in its own or an earlier term.
	isMissing := n.status.Leading && term < n.log.term && index > n.log.commit
	if isMissing || n.log.contradictsCommitted(witness) {
		n.reportHistoryConflict("controller", witness)
	}
}

func (n *Node) openWitnessWindow() {
	if r := &n.recovery; r.witnessPhase == witnessesNotRequested {
		r.witnessPhase, r.witnessDeadline, r.provedFrom = witnessesCollecting, n.now+witnessWindow, never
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
