package audit

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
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
	// length is that of the prefix. isPartial: attached was cut off at attachedLimit segments.
	length, attachedLimit int
	isPartial             bool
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
	result := check.computeResult(s.lookahead)
	return s.useResult(result, check.attached)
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
	p := &pathCheck{pathSearch: s, source: s.model.Feeders[s.feeder].Source, length: length}
	p.load = loadCase{replay: s.replay, withUnforecast: true}
	if p.attachedLimit = s.getSegmentLimit(minPartialLoadSize); s.isLightLoadLimiting {
		p.attachedLimit = math.MaxInt
	}
	p.switchPathIn()
	return p
}

// switchPathIn sets the positions and the picked segments of p.load.
func (p *pathCheck) switchPathIn() {
	positions := map[grid.SwitchIndex]bool{}
	var picked []grid.SegmentIndex
	for _, g := range p.pathGroups[:p.length] {
		picked = append(picked, g.segments...)
		for _, segment := range g.segments {
			for _, index := range p.model.Segments[segment].Switches {
				positions[index] = p.isFixedClosed(index)
			}
		}
	}
	for _, index := range p.pathSwitches[:p.length] {
		positions[index] = true
	}
	maps.Copy(positions, p.transfer)
	p.closeSwitchesInDoubt(positions)
	p.load.positions, p.load.picked = positions, append(picked, p.attached...)
}

// computeResult checks the path with every outage prolonged by lookahead. If a part of the attached load rejects it,
// so does all of that load.
func (p *pathCheck) computeResult(lookahead time.Duration) pathResult {
	for p.load.lookahead = lookahead; ; p.switchPathIn() {
		if result := p.checkFeederAndSource(); result.rejected != nil || !p.isPartial {
			return result
		}
		p.attachedLimit *= 2
	}
}

func (p *pathCheck) checkFeederAndSource() pathResult {
	p.topics = 0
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
// It sets p.attached to the segments of that load, up to p.attachedLimit.
func (p *pathCheck) closeSwitchesInDoubt(positions map[grid.SwitchIndex]bool) {
	p.attached, p.isPartial = nil, false
	for _, tie := range p.inDoubtBySource[p.source] {
		sides := p.model.Switches[tie].Segments
		if p.getSupplyingSource(sides[grid.To]) == p.source {
			sides[grid.From], sides[grid.To] = sides[grid.To], sides[grid.From]
		}
		first := sides[grid.To]
		if !p.switches[tie].inDoubt || p.getSupplyingSource(sides[grid.From]) != p.source || p.segments[first].live ||
			p.isSourceSegment(first) || slices.Contains(p.attached, first) || p.isPartial {
			continue
		}
		positions[tie] = true
		count := len(p.attached) + 1
		canCross := func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
			_, isDecided := positions[index]
			if isDecided || p.segments[next].live || slices.Contains(p.attached, next) ||
				(!p.switches[index].closed && !p.switches[index].inDoubt) {
				return false
			}
			if p.isPartial = count >= p.attachedLimit; p.isPartial {
				return false
			}
			positions[index], count = true, count+1
			return true
		}
		p.attached = append(p.attached, p.collectSegments(first, canCross)...)
	}
	for _, segment := range p.attached {
		for _, index := range p.model.Segments[segment].Switches {
			if _, isDecided := positions[index]; !isDecided {
				positions[index] = false
			}
		}
	}
}
