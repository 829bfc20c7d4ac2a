package audit

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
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

// rejection is a limit that a path through a switch leaves without margin, or the error of its load flow.
type rejection struct {
	through grid.SwitchIndex
	loading loading
	err     error
}

// checkPrefix returns why the first length groups of the present path are not within the limits, or nil.
func (s *pathSearch) checkPrefix(length int) *rejection {
	if !s.findsUndecidable {
		return s.checkPrefixAfter(interruption{}, length)
	}
	var key []byte
	for _, index := range s.pathSwitches[:length] {
		key = binary.AppendVarint(key, int64(index))
	}
	rejected, isKnown := s.rejections[string(key)]
	if isKnown {
		s.loadFlowCount++
	} else {
		rejected = s.checkPrefixAfter(interruption{}, length)
		s.rejections[string(key)] = rejected
	}
	return rejected
}

// checkPrefixAfter is checkPrefix with the cold load of interrupted.
func (s *pathSearch) checkPrefixAfter(interrupted interruption, length int) *rejection {
	s.loadFlowCount++
	source := s.model.Feeders[s.feeder].Source
	positions := map[grid.SwitchIndex]bool{}
	var picked []grid.SegmentIndex
	for _, g := range s.pathGroups[:length] {
		picked = append(picked, g.segments...)
		for _, segment := range g.segments {
			for _, index := range s.model.Segments[segment].Switches {
				positions[index] = s.isFixedClosed(index)
			}
		}
	}
	for _, index := range s.pathSwitches[:length] {
		positions[index] = true
	}
	maps.Copy(positions, s.transfer)
	picked = append(picked, s.closeSwitchesInDoubt(source, positions)...)
	c := loadCase{replay: s.replay, variant: variant{positions: positions}, withUnforecast: true, interruption: interrupted}
	c.picked, c.lookahead = picked, s.lookahead
	// Most paths fail on their own feeder. With no source impedance, its siblings then need not be solved or watched.
	if !s.model.HasSourceImpedance(source) {
		alone := c
		alone.onlyFeeder = &s.feeder
		if rejected := s.checkLoadCase(source, alone); rejected != nil {
			s.watchers.subscribe(s.subscription, watchKey{topicFeederLoadRemoved, int32(s.feeder)})
			return rejected
		}
	}
	rejected, change := s.checkLoadCase(source, c), topicSourceLoadAdded
	if rejected != nil {
		change = topicSourceLoadRemoved
	}
	s.watchers.subscribe(s.subscription, watchKey{change, int32(source)})
	return rejected
}

func (s *pathSearch) checkLoadCase(source grid.SourceIndex, c loadCase) *rejection {
	if !s.isInformed && s.wasForecastWrong(forecastTooHigh, s.now, 0) {
		return &rejection{through: s.pathSwitches[0], err: errors.New("an operator has set a wrong forecast")}
	}
	if err := s.checkPathAllowances(source, c); err != nil {
		return &rejection{through: s.pathSwitches[0], err: err}
	}
	for _, c.loadLevel = range s.listLoadLevels() {
		switch broken, err := s.findPathLimits(source, c); {
		case err != nil:
			return &rejection{through: s.pathSwitches[0], err: err}
		case len(broken) > 0:
			return &rejection{through: s.pathSwitches[0], loading: broken[0]}
		}
	}
	// Load above the forecast can offset reverse flow, but promise 3 applies at the forecast.
	if c.withUnforecast && s.isLightLoadLimiting {
		c.withUnforecast = false
		return s.checkLoadCase(source, c)
	}
	return nil
}

// closeSwitchesInDoubt adds to positions the dead load that the source would
// supply if its switches in doubt were closed. It leaves open any that would form a loop.
// It returns the segments of that load.
func (s *pathSearch) closeSwitchesInDoubt(
	source grid.SourceIndex, positions map[grid.SwitchIndex]bool,
) (attached []grid.SegmentIndex) {
	for _, tie := range s.inDoubtBySource[source] {
		sides := s.model.Switches[tie].Segments
		if s.getSupplyingSource(sides[grid.To]) == source {
			sides[grid.From], sides[grid.To] = sides[grid.To], sides[grid.From]
		}
		first := sides[grid.To]
		if !s.switches[tie].inDoubt || s.getSupplyingSource(sides[grid.From]) != source || s.segments[first].live ||
			s.isSourceSegment(first) || slices.Contains(attached, first) {
			continue
		}
		positions[tie] = true
		attached = append(attached, s.collectSegments(first, func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
			_, isDecided := positions[index]
			if isDecided || s.segments[next].live || slices.Contains(attached, next) || (!s.switches[index].closed && !s.switches[index].inDoubt) {
				return false
			}
			positions[index] = true
			return true
		})...)
	}
	for _, segment := range attached {
		s.watchers.subscribeWithPositions(s.subscription, segment)
		for _, index := range s.model.Segments[segment].Switches {
			if _, isDecided := positions[index]; !isDecided {
				positions[index] = false
			}
		}
	}
	return attached
}
