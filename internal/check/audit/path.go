package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// maxLoadFlowsPerSearch bounds the enumeration of paths in a densely tied dead region.
const maxLoadFlowsPerSearch = 5000

// pathSearch finds, for each group of a region, a path from a live segment that
// could be switched in. It enumerates simple paths depth first, toward groups that
// have none yet. A longer path carries more load, so it solves a load flow only at
// the end of a descent, and bisects to the longest prefix within the limits.
type pathSearch struct {
	*region
	// isAllowed, if not nil, is asked about each path whose prefixes it has accepted.
	isAllowed func() bool
	// lookahead prolongs every outage, for its cold load.
	lookahead time.Duration
	// results is indexed like groups.
	results        []searchResult
	unreachedCount int
	loadFlowCount  int
	// hasTaggedSupply: a live segment beside the region began no path, because its supply passes through a tag.
	hasTaggedSupply bool

	// The present path begins on feeder, and enters pathGroups[i] through pathSwitches[i].
	feeder       grid.FeederIndex
	pathGroups   []*group
	pathSwitches []grid.SwitchIndex
	// transfer holds the positions of a transfer that precedes it, or is nil.
	transfer map[grid.SwitchIndex]bool
	// Its prefixes up to feasibleLength are within the limits, and those from infeasibleLength on are not.
	feasibleLength, infeasibleLength int
	visitMark                        int
}

type searchResult struct {
	// path is the first feasible path to the group, as switches from the live segment.
	path []grid.SwitchIndex
	// rejection is why the first infeasible path to the group was so, or nil.
	rejection *rejection
	isOnPath  bool
	visitMark int
}

func newPathSearch(dead *region) *pathSearch {
	s := &pathSearch{region: dead, results: make([]searchResult, len(dead.groups)), infeasibleLength: math.MaxInt}
	for _, g := range s.groups {
		if g.obstacle == "" {
			s.unreachedCount++
		}
	}
	return s
}

func (s *pathSearch) isAbandoned() bool {
	return s.unreachedCount > 0 && s.loadFlowCount >= maxLoadFlowsPerSearch
}

func (s *pathSearch) findPaths() {
	for _, g := range s.groups {
		for _, e := range g.exits {
			if g.obstacle != "" || !s.segments[e.beyond].live {
				continue
			}
			if s.feeder = s.segments[e.beyond].supplier; s.feeder == grid.None {
				s.feeder = s.model.Switches[e.index].Heads
			}
			if s.isSuppliedThroughTag(e.beyond) {
				s.hasTaggedSupply = true
			} else if !s.timeline.operations.notSupplying[s.feeder].contains(s.now) {
				s.extendPath(e.index, g)
			}
		}
	}
	if s.isAbandoned() && s.lookahead == 0 {
		s.summary.SearchesAbandoned++
	}
}

func (s *pathSearch) extendPath(through grid.SwitchIndex, g *group) {
	length := len(s.pathGroups) + 1
	if s.visitMark++; length > s.infeasibleLength || s.unreachedCount == 0 || s.isAbandoned() || !s.leadsToUnreached(g) {
		return
	}
	result := &s.results[g.index]
	result.isOnPath = true
	s.pathGroups, s.pathSwitches = append(s.pathGroups, g), append(s.pathSwitches, through)
	if s.isAllowed != nil && !s.isAllowed() {
		s.verifyPath(length - 1)
		s.infeasibleLength = min(s.infeasibleLength, length)
	}
	if s.isWidespreadLoss && length < s.infeasibleLength && length-s.feasibleLength >= maxUnverifiedLength {
		s.verifyPath(length)
	}
	for _, e := range g.exits {
		if e.next != nil {
			s.extendPath(e.index, e.next)
		}
	}
	if result.path == nil && length < s.infeasibleLength {
		s.verifyPath(length)
	}
	result.isOnPath = false
	s.pathGroups, s.pathSwitches = s.pathGroups[:length-1], s.pathSwitches[:length-1]
	if s.feasibleLength = min(s.feasibleLength, length-1); s.infeasibleLength == length {
		s.infeasibleLength = math.MaxInt
	}
}

// leadsToUnreached reports whether g, or a group that it reaches off the present path, has no path yet.
func (s *pathSearch) leadsToUnreached(g *group) bool {
	result := &s.results[g.index]
	if result.isOnPath || result.visitMark == s.visitMark {
		return false
	}
	result.visitMark = s.visitMark
	return result.path == nil || slices.ContainsFunc(g.exits, func(e exit) bool { return e.next != nil && s.leadsToUnreached(e.next) })
}

// verifyPath finds the longest feasible prefix of the present path, up to fullLength, and gives its groups a path.
func (s *pathSearch) verifyPath(fullLength int) {
	verifiedLength := s.feasibleLength
	for length := fullLength; length > s.feasibleLength; length = (s.feasibleLength + min(s.infeasibleLength, fullLength)) / 2 {
		rejected := s.checkPrefix(length)
		if rejected == nil {
			s.feasibleLength = length
		} else {
			result := &s.results[s.pathGroups[length-1].index]
			s.infeasibleLength, result.rejection = length, cmp.Or(result.rejection, rejected)
		}
	}
	path := slices.Clone(s.pathSwitches[:s.feasibleLength])
	for i := verifiedLength; i < s.feasibleLength; i++ {
		if result := &s.results[s.pathGroups[i].index]; result.path == nil {
			result.path = path[:i+1]
			s.unreachedCount--
		}
	}
}
