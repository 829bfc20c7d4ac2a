package audit

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// rejection is a limit that a path through a switch leaves without margin, or the error of its load flow.
type rejection struct {
	through grid.SwitchIndex
	loading loading
	err     error
}

// pathResult is the result of one check of a path.
type pathResult struct {
	// rejected is nil if the path is within the limits.
	rejected *rejection
	// topics holds those of the path's source and feeder that can change the result.
	topics topicSet
}

// pathCheck checks one prefix of the present path of a search.
type pathCheck struct {
	*pathSearch
	source grid.SourceIndex
	// load is the state in which the prefix is switched in. attached holds the part that switches in doubt add.
	load     loadCase
	attached []grid.SegmentIndex
	// topics is that of the pathResult under way.
	topics topicSet
}

// appendPathKey appends the first length switches of the present path to key.
func (s *pathSearch) appendPathKey(key []byte, length int) []byte {
	for _, index := range s.pathSwitches[:length] {
		key = binary.AppendVarint(key, int64(index))
	}
	return key
}

// checkPrefix returns why the first length groups of the present path are not within the limits, or nil.
func (s *pathSearch) checkPrefix(length int) *rejection {
	if s.canCachePaths() {
		return s.checkCachedPrefix(length)
	}
	if !s.findsUndecidable {
		return s.checkPrefixAfter(interruption{}, length)
	}
	key := s.appendPathKey(nil, length)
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
	check := s.newPathCheck(length)
	check.load.interruption = interrupted
	return s.useResult(check.computeResult(s.lookahead), check.attached)
}

// useResult counts a check of the present path, subscribes to what it has read, and returns its rejection.
func (s *pathSearch) useResult(result pathResult, attached []grid.SegmentIndex) *rejection {
	s.loadFlowCount++
	if s.subscription == nil {
		return result.rejected
	}
	source := int32(s.model.Feeders[s.feeder].Source)
	for _, key := range [...]watchKey{
		{topicSourceLoadAdded, source}, {topicSourceLoadRemoved, source}, {topicFeederLoadRemoved, int32(s.feeder)},
	} {
		if result.topics&(1<<key.topic) != 0 {
			s.watchers.subscribe(s.subscription, key)
		}
	}
	for _, segment := range attached {
		s.watchers.subscribeWithPositions(s.subscription, segment)
	}
	return result.rejected
}

func (s *pathSearch) newPathCheck(length int) *pathCheck {
	p := &pathCheck{pathSearch: s, source: s.model.Feeders[s.feeder].Source}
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
	p.attached = s.closeSwitchesInDoubt(p.source, positions)
	p.load = loadCase{replay: s.replay, variant: variant{positions: positions}, withUnforecast: true}
	p.load.picked = append(picked, p.attached...)
	return p
}

// computeResult checks the path with every outage prolonged by lookahead.
func (p *pathCheck) computeResult(lookahead time.Duration) pathResult {
	p.load.lookahead, p.topics = lookahead, 0
	// Most paths fail on their own feeder. With no source impedance, its siblings then need not be solved or watched.
	if !p.model.HasSourceImpedance(p.source) {
		alone := p.load
		alone.onlyFeeder = &p.feeder
		if rejected := p.checkLoadCase(alone); rejected != nil {
			return pathResult{rejected, p.topics | 1<<topicFeederLoadRemoved}
		}
	}
	if rejected := p.checkLoadCase(p.load); rejected != nil {
		return pathResult{rejected, p.topics | 1<<topicSourceLoadRemoved}
	}
	return pathResult{nil, p.topics | 1<<topicSourceLoadAdded}
}

func (p *pathCheck) checkLoadCase(c loadCase) *rejection {
	if !p.isInformed && p.wasForecastWrong(forecastTooHigh, p.now, 0) {
		return &rejection{through: p.pathSwitches[0], err: errors.New("an operator has set a wrong forecast")}
	}
	if err := p.checkPathAllowances(c); err != nil {
		return &rejection{through: p.pathSwitches[0], err: err}
	}
	for _, c.loadLevel = range p.listLoadLevels() {
		switch broken, err := p.findPathLimits(p.source, c); {
		case err != nil:
			return &rejection{through: p.pathSwitches[0], err: err}
		case len(broken) > 0:
			return &rejection{through: p.pathSwitches[0], loading: broken[0]}
		}
	}
	// Load above the forecast can offset reverse flow, but promise 3 applies at the forecast.
	if c.withUnforecast && p.isLightLoadLimiting {
		c.withUnforecast = false
		return p.checkLoadCase(c)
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
		for _, index := range s.model.Segments[segment].Switches {
			if _, isDecided := positions[index]; !isDecided {
				positions[index] = false
			}
		}
	}
	return attached
}
