package replication

import (
	"slices"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// Committed entries can be lost only in an election with an unproved vote, and every such election skips
// many terms. The skips of a log therefore tell which positions it lacks, even after a compaction.

const (
	// minSkippedTerms separates a skip from the terms that ordinary elections use up.
	minSkippedTerms = minUnprovedTermGap / 2
	// MaxSkipCount bounds the list. Beyond it a skip is forgotten, and so is any loss at that skip.
	MaxSkipCount = 64
)

// Skip states that the entry with LastTerm and LastIndex is followed by one of NextTerm.
type Skip struct {
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	NextTerm  uint64 `json:"next_term"`
	// History identifies the entries up to the next skip. It is 0 after a takeover, and in the log of an earlier
	// release.
	History uint64 `json:"history,omitempty"`
}

// skipList is ascending. Its elements are never modified, so copies share them.
type skipList []Skip

// findExcluding returns the skip at which the log has continued without p.
func (s skipList) findExcluding(p position) (skip Skip, isFound bool) {
	for _, skip := range s {
		if p.term < skip.NextTerm && (p.term > skip.LastTerm || p.index > skip.LastIndex) {
			return skip, true
		}
	}
	return Skip{}, false
}

func (s skipList) excludes(p position) bool {
	_, isFound := s.findExcluding(p)
	return isFound
}

// hasSkipExcludedBy reports that the logs with s and other have each begun with an unproved election since they parted.
// Either election may be the later one, whatever its term, so either log may hold secured entries that the other lacks.
func (s skipList) hasSkipExcludedBy(other skipList) bool {
	if len(s) == 0 {
		return false
	}
	last := s[len(s)-1]
	return other.excludesEntry(entryID{position{last.NextTerm, last.LastIndex + 1}, last.History})
}

// selectThrough returns the skips among the entries up to lastIndex.
func (s skipList) selectThrough(lastIndex uint64) skipList {
	for len(s) > 0 && s[len(s)-1].LastIndex >= lastIndex {
		s = slices.Clip(s[:len(s)-1])
	}
	return s
}

// appendEntry adds a skip if there is one between the entry at previous and the next, which has nextTerm.
func (s skipList) appendEntry(previous position, nextTerm uint64, findHistory func(nextTerm uint64) uint64) skipList {
	if nextTerm < previous.term+minSkippedTerms {
		return s
	}
	s = append(slices.Clip(s), Skip{previous.term, previous.index, nextTerm, findHistory(nextTerm)})
	if len(s) <= MaxSkipCount {
		return s
	}
	// The skip that follows the fewest entries goes, so a crash loop does not displace the recovery that preceded it.
	shortest := 1
	for index := 2; index < MaxSkipCount; index++ {
		if s[index].LastIndex-s[index-1].LastIndex <= s[shortest].LastIndex-s[shortest-1].LastIndex {
			shortest = index
		}
	}
	return slices.Delete(s, shortest, shortest+1)
}

func (s skipList) encodeSkips() (encoded []*replicationpb.Skip) {
	for _, skip := range s {
		encoded = append(encoded, &replicationpb.Skip{
			LastTerm: skip.LastTerm, LastIndex: skip.LastIndex, NextTerm: skip.NextTerm, History: skip.History,
		})
	}
	return encoded
}

func decodeSkips(encoded []*replicationpb.Skip) (s skipList) {
	for _, skip := range encoded {
		s = append(s, Skip{skip.GetLastTerm(), skip.GetLastIndex(), skip.GetNextTerm(), skip.GetHistory()})
	}
	return s
}

// ListAppliedSkips returns the skips among the applied entries. The caller may retain the list, but not change it.
func (n *Node) ListAppliedSkips() []Skip { return n.log.skips.selectThrough(n.log.applied.index) }
