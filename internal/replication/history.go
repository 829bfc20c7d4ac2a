package replication

import (
	"math/rand/v2"
	"slices"
)

// A replica on an old disk can help to elect two leaders that never hear of each other. Each follows its own skip of
// terms, but the two can still reach the same term, and Raft then takes their entries for equal. So the leader that
// logs a skip gives it a random 64-bit history id, and an entry is named by its position and that id.

// entryID names an entry. history is Skip.History of the last skip before it, or 0 if that is unknown.
type entryID struct {
	position
	history uint64
}

// identify returns the id of the entry at p of a log with s.
func (s skipList) identify(p position) entryID {
	if earlier := s.selectThrough(p.index); len(earlier) > 0 {
		return entryID{p, earlier[len(earlier)-1].History}
	}
	return entryID{position: p}
}

// hasOtherHistoryAt reports that a log with s gives the term of e to another history. No second skip of one log lies
// within minSkippedTerms, so that holds even if s is incomplete.
func (s skipList) hasOtherHistoryAt(e entryID) bool {
	return e.history != 0 && slices.ContainsFunc(s, func(skip Skip) bool {
		return skip.History != 0 && skip.History != e.history &&
			skip.NextTerm <= e.term && e.term < skip.NextTerm+minSkippedTerms
	})
}

// excludesEntry reports that a log with s has continued without e.
func (s skipList) excludesEntry(e entryID) bool {
	return s.excludes(e.position) || s.hasOtherHistoryAt(e)
}

// sharesTermsWith reports that the log may have entries whose positions a log with skips gives to other entries.
func (l *memoryLog) sharesTermsWith(skips skipList) bool {
	lastTerm := l.getLast().term
	for _, own := range slices.Backward(l.skips) {
		if skips.hasOtherHistoryAt(entryID{position{term: lastTerm}, own.History}) {
			return true
		}
		lastTerm = own.LastTerm
	}
	return false
}

func (l *memoryLog) getCommittedID() entryID { return l.skips.identify(l.getPosition(l.commit)) }

// entrySource describes the log from which Raft has taken the entries that are not yet in the memoryLog.
type entrySource struct {
	// skips are those of the leader that sent them. They are nil for this replica's own entries.
	skips     skipList
	isPending bool
}

// switchSource reports whether Raft may take entries of a log with skips. Until the next Flush, it takes those of only
// one log, since no check has seen them. The sender repeats a message that is dropped.
func (s *entrySource) switchSource(skips skipList) bool {
	if s.isPending && !slices.Equal(skips, s.skips) {
		return false
	}
	*s = entrySource{skips, true}
	return true
}

// findHistory returns the id for a skip to nextTerm among the new entries: the leader's, or a new one at that leader.
func (n *Node) findHistory(nextTerm uint64) uint64 {
	if n.source.skips != nil {
		return n.source.skips.findHistory(nextTerm)
	}
	return rand.NewPCG(n.config.Seed, nextTerm).Uint64() | 1
}

// findHistory returns the id of the skip to nextTerm, or 0.
func (s skipList) findHistory(nextTerm uint64) uint64 {
	if index := slices.IndexFunc(s, func(skip Skip) bool { return skip.NextTerm == nextTerm }); index >= 0 {
		return s[index].History
	}
	return 0
}

// leaveSharedTerm reports that the leader of term, whose log has skips, is not the one that wrote this replica's
// entries of that term. This replica then moves to the next term, which deposes both leaders.
func (n *Node) leaveSharedTerm(term uint64, skips skipList) bool {
	last := n.log.skips.identify(n.log.getLast())
	if last.term != term || !skips.hasOtherHistoryAt(last) {
		return false
	}
	n.counters["shared_term_left"]++
	n.logger.Warn("two histories have a leader of the same term", "term", term)
	n.log.term, n.log.vote, n.disk.isDirty = term+1, 0, true
	n.restartRaft()
	return true
}

// IsSameAs reports that s and other, which may be from different logs, begin the same entries.
func (s Skip) IsSameAs(other Skip) bool {
	return s.NextTerm == other.NextTerm && (s.History == other.History || s.History == 0 || other.History == 0)
}
