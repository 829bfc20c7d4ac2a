package replication

import (
	"slices"
	"time"
)

// WitnessWindow is the least time for which a replica that peers cannot prove listens to controllers.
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

// Witness is the last committed position that the controller with Address has heard from any leader, or zeros if it has heard none.
type Witness struct {
	Address uint32 `json:"address"`
	// KeyGeneration is that of the key which authenticated the status.
	KeyGeneration uint32 `json:"key_generation"`
	Term          uint64 `json:"term"`
	Index         uint64 `json:"index"`
	// History is Skip.History of the last skip before that position, or 0 if the controller has not been told it.
	History uint64 `json:"-"`
	// SampledAfter is a local time before the controller sampled its status.
	SampledAfter time.Duration `json:"-"`
}

func (w Witness) getID() entryID { return entryID{position{w.Term, w.Index}, w.History} }

// GetWriteQuorum returns how many of memberCount witnesses must save a position to secure it.
func GetWriteQuorum(memberCount int) int { return memberCount/2 + 1 }

// GetRecoveryQuorum returns how many of memberCount witnesses an unproved voter must hear.
// They include two of every write quorum, so one witness may have lost its disk.
func GetRecoveryQuorum(memberCount int) int {
	return min(memberCount, memberCount+2-GetWriteQuorum(memberCount))
}

// ObserveWitness takes the witness in a status that was sampled since this boot.
func (n *Node) ObserveWitness(now time.Duration, witness Witness) {
	n.now = now
	if r := &n.recovery; r.acceptsWitnesses() && (r.resumedAt == 0 || witness.SampledAfter >= r.resumedAt) {
		if r.witnesses == nil {
			r.witnesses, r.firstWitnessAt = map[uint32]entryID{}, now
		}
		recordAnswer(r.witnesses, witness)
	}
	if d := &n.divergence; now < n.recovery.pollUntil && witness.SampledAfter > d.followedAt {
		if d.witnesses == nil {
			d.witnesses = map[uint32]entryID{}
		}
		recordAnswer(d.witnesses, witness)
	}
	n.CheckWitness(witness)
}

// recordAnswer keeps an answer valid if the controller loses its disk afterwards,
// as it is if the controller falls silent.
func recordAnswer(answers map[uint32]entryID, witness Witness) {
	if _, isHeard := answers[witness.Address]; !isHeard || witness.Index != 0 {
		answers[witness.Address] = witness.getID()
	}
}

// CheckWitness takes the witness in a status of any age. It proves that
// the entry was committed, but does not count as a controller's answer.
func (n *Node) CheckWitness(witness Witness) {
	witnessed := witness.getID()
	if r := &n.recovery; r.acceptsWitnesses() && r.committed.isBehind(witnessed.position) {
		r.committed, r.highestWitness = witnessed.position, witness
	}
	if n.observeRestoreSign(witness); !n.contradictsLog(witnessed) {
		return
	}
	n.reportHistoryConflict("controller", witnessed)
	isTermTaken := witness.Term > n.log.term || witness.Term == n.log.term && n.log.skips.hasOtherHistoryAt(witnessed)
	if n.status.Leading && isTermTaken && witness.Term < maxWitnessedTerm {
		// The controller ignores other leaders up to the forgotten term, so the next election must pass it.
		n.log.term, n.log.vote, n.disk.isDirty = witness.Term, toRaftID(n.config.Index), true
		n.restartRaft()
	}
}

// IsWitnessRelevant reports whether ObserveWitness or CheckWitness would change anything. Concurrent calls of it are safe.
func (n *Node) IsWitnessRelevant(term, index, history uint64) bool {
	r, witnessed := &n.recovery, entryID{position{term, index}, history}
	return r.acceptsWitnesses() || n.now < r.pollUntil || n.contradictsLog(witnessed) ||
		n.mayFollowRestore(witnessed.position)
}

// IsEntryLost reports that the log lacks the entry that a witness names. Concurrent calls of it are safe.
func (n *Node) IsEntryLost(term, index, history uint64) bool {
	return n.contradictsLog(entryID{position{term, index}, history})
}

// HoldsWitnessedEntry reports that the log has the entry that witness names, committed or not.
func (n *Node) HoldsWitnessedEntry(witness Witness) bool {
	id := witness.getID()
	return !n.log.lacks(id) && !skipList(n.config.ResumedSkips).excludesEntry(id)
}

func (r *recovery) acceptsWitnesses() bool { return !r.isTrusted && r.provedFrom == never }

func (n *Node) contradictsLog(witness entryID) bool {
	// A leader's log holds every entry committed in its own or an earlier term.
	isMissing := n.status.Leading && witness.term <= n.log.term && witness.index > n.log.commit
	return isMissing || n.log.contradictsCommitted(witness.position) ||
		n.log.skips.selectThrough(n.log.commit).hasOtherHistoryAt(witness) ||
		skipList(n.config.ResumedSkips).excludesEntry(witness)
}

func (n *Node) openWitnessWindow() {
	if r := &n.recovery; r.witnessPhase == witnessesNotRequested {
		r.witnessPhase, r.witnessDeadline, r.provedFrom = witnessesCollecting, n.now+WitnessWindow, never
	}
}

// closeWitnessWindow ends the collection, but not before a recovery quorum has answered. With a report from every replica, one controller is enough.
func (n *Node) closeWitnessWindow() {
	r := &n.recovery
	if r.witnessPhase != witnessesCollecting || r.witnesses == nil || n.now < r.witnessDeadline {
		return
	}
	if members := n.listWitnesses(); !r.hasJoined && n.hasEveryReport() || n.countAnswers(members) >= GetRecoveryQuorum(len(members)) {
		r.witnessPhase = witnessesCollected
	}
}

func (n *Node) listWitnesses() []uint32 {
	if n.config.ListWitnesses == nil {
		return nil
	}
	return n.config.ListWitnesses()
}

// countAnswers returns how many of members count toward a recovery quorum, whatever positions they have witnessed.
func (n *Node) countAnswers(members []uint32) int {
	return countWitnesses(n.recovery.witnesses, members, n.log.getLast(), func(entryID) bool { return true })
}

// countWitnesses counts the answers of members for a log that ends at last. Unless that log is empty, a controller
// that has heard no leader may have lost its disk, and a quorum allows for only one of those.
func countWitnesses(
	answers map[uint32]entryID, members []uint32, last position, isCounted func(entryID) bool,
) (count int) {
	blankCount := 0
	for _, address := range members {
		switch witnessed, isHeard := answers[address]; {
		case !isHeard || !isCounted(witnessed):
		case witnessed.index == 0 && last.index > 0:
			blankCount = 1
		default:
			count++
		}
	}
	return count + blankCount
}

// Conflict is the last known entry of one term that the log lacks, although it may have been committed.
type Conflict struct {
	Term, Index uint64
	// FirstIndex is a lower bound on the index of every entry that was lost with it.
	FirstIndex uint64
	// IsAccepted means that the entry was lost in a restore or a takeover, and FollowsBackup that it was a restore.
	IsAccepted, FollowsBackup bool
}

// ListConflicts returns the positions, shown by witnesses or other replicas since this boot, that contradict the present log.
func (n *Node) ListConflicts() (conflicts []Conflict) {
	for _, lost := range n.conflicts {
		if n.contradictsLog(lost) {
			skip, _ := slices.Concat(skipList(n.config.ResumedSkips), n.log.skips).findExcluding(lost.position)
			isAccepted := skipList(n.config.ResumedSkips).excludesEntry(lost)
			conflicts = append(conflicts, Conflict{
				Term: lost.term, Index: lost.index, FirstIndex: skip.LastIndex + 1,
				IsAccepted: isAccepted, FollowsBackup: isAccepted && !n.log.skips.excludesEntry(lost),
			})
		}
	}
	return conflicts
}

func (n *Node) reportHistoryConflict(source string, conflict entryID) {
	isSameTerm := func(known entryID) bool { return known.term == conflict.term && known.history == conflict.history }
	if index := slices.IndexFunc(n.conflicts, isSameTerm); index >= 0 {
		n.conflicts[index].advanceTo(conflict.position)
		return
	}
	n.conflicts, n.status.HistoryConflict = append(n.conflicts, conflict), true
	n.counters["history_conflict"]++
	n.logger.Error("committed entries were lost; a replica that holds them sets its log aside",
		"source", source, "term", conflict.term, "index", conflict.index)
}
