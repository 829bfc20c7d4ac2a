package audit

import (
	"maps"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// searchUnprovedPositions repeats a finished search with the position histories that no safe close could
// refute, and with those of silent sources. It returns nil if there is none.
func searchUnprovedPositions(feasible *pathSearch) *safeSearch {
	histories := feasible.listPositionHistories()
	var refuted []positionHistory
	for count := -1; count < len(refuted); { // Each proof can make another close safe.
		count = len(refuted)
		histories = slices.DeleteFunc(histories, func(h positionHistory) bool {
			isRefutable := feasible.canRefute(h, refuted)
			if isRefutable {
				refuted = append(refuted, h)
			}
			return isRefutable
		})
	}
	hasSilentSource := func(g *group) bool { return slices.ContainsFunc(g.segments, feasible.isSilentSourceLoss) }
	if len(histories) == 0 && !slices.ContainsFunc(feasible.groups, hasSilentSource) {
		return nil
	}
	return searchPathsSafeIn(feasible.region, histories, true)
}

// searchTagHazards repeats a search with position histories, which then forbid only the paths that reach a tag.
func searchTagHazards(withPositions *safeSearch) *safeSearch {
	var histories []positionHistory
	for _, h := range withPositions.histories {
		h = slices.Clone(h)
		h[0].isOnlyForTags = true
		histories = append(histories, h)
	}
	return searchPathsSafeIn(withPositions.region, histories, false)
}

func searchPathsSafeIn(dead *region, histories []positionHistory, respectsSilentSources bool) *safeSearch {
	s := &safeSearch{pathSearch: newPathSearch(dead), histories: histories, kinds: map[grid.SwitchIndex]string{}}
	s.isAllowed, s.respectsSilentSources = s.isPathSafe, respectsSilentSources
	s.findPaths()
	return s
}

// canRefute reports a path to a side of a changed switch that is safe in every history but those in refuted,
// and after which h would differ from the trace in a witness's voltage or by a trip.
func (s *region) canRefute(h positionHistory, refuted []positionHistory) bool {
	isVisible := func(segment grid.SegmentIndex) bool {
		return s.hasWitness(segment, s.now) || s.hadFaultAt(segment, s.now)
	}
	for _, change := range h {
		for _, side := range s.model.Switches[change.index].Segments {
			if s.segments[side].live || s.isSourceSegment(side) {
				continue
			}
			dead := newRegion(s.replay, side, s.subscription)
			group := dead.groups[0]
			if group.obstacle != "" || !slices.ContainsFunc(s.listJoinedIn(h, group.segments), isVisible) {
				continue
			}
			histories := slices.DeleteFunc(dead.listPositionHistories(), func(other positionHistory) bool {
				return slices.ContainsFunc(refuted,
					func(known positionHistory) bool { return slices.Equal(known, other) })
			})
			if proof := searchPathsSafeIn(dead, histories, true); proof.results[0].path != nil || proof.isAbandoned() {
				return true
			}
		}
	}
	return false
}

// listJoinedIn returns the further dead segments that h joins to segments by switches that automation cannot open.
func (r *replay) listJoinedIn(h positionHistory, segments []grid.SegmentIndex) (joined []grid.SegmentIndex) {
	v := &variant{positions: h.getPositions()}
	for _, start := range segments {
		for _, segment := range r.collectSegments(start, func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
			return !r.segments[next].live && r.isClosedIn(v, index) && !r.isOperable(index)
		}) {
			if !slices.Contains(segments, segment) {
				joined = appendUnique(joined, segment)
			}
		}
	}
	return joined
}

// findPositionCounterexample returns a position history in which closing pathSwitches[closer] breaks promise 1, 3
// or 8, although every operable switch around the path is open. It returns nil if there is none.
func (s *safeSearch) findPositionCounterexample(closer int) *Counterexample {
	closing := attempt{index: s.pathSwitches[closer], target: s.findPathTarget(closer)}
	closing.isTest = s.hasLineTest[closing.index]
	for _, h := range s.histories {
		v, opens := variant{positions: h.getPositions()}, s.listFurtherOpens(h)
		for _, index := range slices.Concat(opens, s.listOpens(0, len(s.pathGroups))) {
			v.positions[index] = false
		}
		for _, index := range s.pathSwitches {
			v.positions[index] = index != closing.index
		}
		c := s.findBrokenPromise(h, closer, closing, v)
		if c == nil {
			continue
		}
		c.Kind, c.T = UnprovedPosition, s.now.Seconds()
		for _, change := range h {
			c.Positions = append(c.Positions, SwitchPositionFrom{
				s.model.Switches[change.index].ID, trace.PositionOf(change.isClosed), change.start.Seconds(),
			})
		}
		c.Steps = s.listSteps(opens)
		return c
	}
	return nil
}

// listFurtherOpens returns the closed operable switches around the segments that h joins to the present path.
func (s *safeSearch) listFurtherOpens(h positionHistory) (opens []grid.SwitchIndex) {
	var picked []grid.SegmentIndex
	for _, g := range s.pathGroups {
		picked = append(picked, g.segments...)
	}
	for _, segment := range s.listJoinedIn(h, picked) {
		for _, index := range s.model.Segments[segment].Switches {
			if s.switches[index].closed && s.isOperable(index) && !slices.Contains(s.pathSwitches, index) {
				opens = append(opens, index)
			}
		}
	}
	return opens
}

// findBrokenPromise returns a counterexample with only its promise and violation, or nil. v is h before closing.
func (s *safeSearch) findBrokenPromise(h positionHistory, closer int, closing attempt, v variant) *Counterexample {
	describe := func(kind Kind, found *hazard) *Counterexample {
		return &Counterexample{Promise: kind.GetPromise(), Violation: found.message}
	}
	check := func(find func(*variant) *hazard) *hazard { return s.findUnlessExempt(closing.index, &v, find) }
	reached := s.buildTree(closing.index, closing.target, func(index grid.SwitchIndex) bool {
		return s.isClosedIn(&v, index)
	}).segments
	if found := check(func(v *variant) *hazard { return s.findTagHazard(closing, reached, v) }); found != nil {
		return describe(CloseOntoFault, found)
	}
	if slices.ContainsFunc(h, func(change positionChange) bool { return change.isOnlyForTags }) {
		return nil
	}
	if found := check(func(v *variant) *hazard { return s.findLoop(closing.index, v) }); found != nil {
		return describe(CloseOntoFault, found)
	}
	faults := s.listPresentFaults(reached)
	if found := s.findUnexemptHazard(closing, &v); found != nil {
		if closing.isTest || slices.ContainsFunc(faults, (*fault).isShown) || !s.isRetestSafe(closer, v) {
			return describe(CloseOntoFault, found)
		}
		return nil
	}
	if closing.isTest && len(faults) > 0 { // The test fails, and so energizes nothing.
		return nil
	}
	if found := s.findHoldHazard(h, reached); found != nil {
		return describe(ForbiddenMove, found)
	}
	if found := check(func(v *variant) *hazard { return s.findOverloadIn(h, closing, *v) }); found != nil {
		return describe(Ratings, found)
	}
	return nil
}

// findHoldHazard returns a segment of reached that a person has de-energized by an open that h keeps, or nil.
func (r *replay) findHoldHazard(h positionHistory, reached []grid.SegmentIndex) *hazard {
	for _, segment := range reached {
		held := r.getSegmentHold(segment)
		if held.isStanding() && held.opened != nil && !h.changes(r.model.SwitchByID[held.opened.Switch]) {
			return newHazard(nil, "segment %q, which a person de-energized, is energized", r.model.SegmentID(segment))
		}
	}
	return nil
}

// findOverloadIn returns the limit or the allowance that closing breaks, now or at a later forecast step, or nil.
// v is h before that close.
func (s *safeSearch) findOverloadIn(h positionHistory, closing attempt, v variant) *hazard {
	if s.wasForecastWrong(forecastTooLow, s.now, s.getCommandLifetime(closing.index)+admissionSlack) {
		return nil
	}
	before := loadCase{replay: s.replay, variant: v, loadLevel: s.getPresentLevel(), sharedColdLoad: s.shareColdLoad(h)}
	after := before
	after.positions = maps.Clone(v.positions)
	after.positions[closing.index] = true
	source, feeder := s.findSupplyIn(&after.variant, closing.target)
	if source == grid.None {
		return nil
	}
	for _, x := range s.timeline.operations.acceptedAllowances[source] {
		if x.answeredAt <= s.now && s.now < x.mayEndAt {
			if found := s.findExcessIn(closing.index, source, x.event, after); found != nil {
				return found
			}
		}
	}
	for _, step := range s.scenario.Load.Profile {
		at := max(s.now, scenario.Seconds(step.AtS))
		level := loadLevel{s.scenario.Load.ScaleAt(at), at-s.now >= scenario.Seconds(s.scenario.Load.ColdLoad.HoldS)}
		before.loadLevel, before.coldLoadLag = level, s.now-at
		after.loadLevel, after.coldLoadLag = level, s.now-at
		if l, isFound := s.findWorsenedLimit(source, feeder, before, after); isFound {
			_, text := s.describeLoading(l)
			return newHazard(nil, "closing switch %q left %s", s.model.Switches[closing.index].ID, text)
		}
	}
	return nil
}

// shareColdLoad returns loadCase.sharedColdLoad for h. What a missing open leaves connected has had the outages of
// the side that kept its supply longer.
func (r *replay) shareColdLoad(h positionHistory) map[grid.SegmentIndex]grid.SegmentIndex {
	shared := map[grid.SegmentIndex]grid.SegmentIndex{}
	getLossTime := func(segment grid.SegmentIndex) time.Duration {
		if o := r.segments[segment].outage; o != nil {
			return o.start
		}
		return forever
	}
	for range h { // Each pass reaches across one more change.
		for _, change := range h {
			for _, side := range r.model.Switches[change.index].Segments {
				origin := r.model.Switches[change.index].Across(side)
				if further, isShared := shared[origin]; isShared {
					origin = further
				}
				if !change.isClosed || change.start == r.now || getLossTime(origin) <= getLossTime(side) {
					continue
				}
				for _, segment := range r.collectComponent(side, &variant{}) {
					shared[segment] = origin
				}
			}
		}
	}
	return shared
}
