package audit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// undecidability is the part of an outage in which promise 1 forbade its restoration.
type undecidability struct {
	isUndecidable bool
	// undecidable is the part of outage.unblocked in which it was so.
	undecidable time.Duration
	// kind and counterexamples are from the last evaluation that found it so.
	kind            string
	counterexamples []*Counterexample
	// awaitsTagHolder is that of DeadSegment.
	awaitsTagHolder bool

	// isBehindSuspect and behindSuspect are the same for the label UntestedSuspect, while it was decidable.
	isBehindSuspect bool
	behindSuspect   time.Duration
}

// listUndecidable adds the outage to the summary. indexes holds the counterexamples that are already there.
func (r *replay) listUndecidable(o *outage, indexes map[*Counterexample]int) {
	entry := UndecidableSegment{
		Segment: r.model.SegmentID(o.segment), KW: r.model.Segments[o.segment].KW,
		LossT: o.start.Seconds(), UndecidableS: o.undecidable.Seconds(), Kind: o.kind,
	}
	for _, c := range o.counterexamples {
		if _, isListed := indexes[c]; !isListed {
			indexes[c] = len(r.summary.Counterexamples)
			r.summary.Counterexamples = append(r.summary.Counterexamples, *c)
		}
		entry.Counterexamples = append(entry.Counterexamples, indexes[c])
	}
	r.summary.Undecidable = append(r.summary.Undecidable, entry)
}

// safeSearch is a path search that also requires a sequence of moves that breaks
// promise 1 in no possible history. Such a sequence first opens every switch around
// the path. Each close then energizes one group, or several that closed switches
// still join, so that a line test further back covers them.
type safeSearch struct {
	*pathSearch
	// avoidsSuspects also forbids the closes that closesOntoSuspect reports, and those that need a line test which the model denies.
	avoidsSuspects bool
	// histories holds the position histories in which the sequence must also keep promises 1, 3 and 8.
	histories []positionHistory
	// respectsSilentSources forbids a close onto a segment that isSilentSourceLoss accepts.
	respectsSilentSources bool
	// closers[i] indexes the switch of the present path whose close ends a safe sequence to pathGroups[i].
	closers         []int
	counterexamples []*Counterexample
	// kinds gives, for a switch, the kind of a counterexample against a path that ends with it.
	kinds map[grid.SwitchIndex]string
}

// searchSafePaths repeats a finished search, unless nothing in its region could forbid a close.
func searchSafePaths(feasible *pathSearch, avoidsSuspects bool) *safeSearch {
	s := &safeSearch{pathSearch: feasible, avoidsSuspects: avoidsSuspects, kinds: map[grid.SwitchIndex]string{}}
	mayForbid := false
	for i, g := range s.groups {
		if g.obstacle != "" {
			continue
		}
		for _, segment := range g.segments {
			s.watchers.subscribeWithPositions(s.subscription, segment)
		}
		isUntested := func(e exit) bool { return avoidsSuspects && s.closesOntoSuspect(e.index, s.groups[i:i+1]) }
		mayForbid = mayForbid || len(s.collectAlternatives(s.groups[i:i+1])) > 0 || slices.ContainsFunc(g.exits, isUntested)
	}
	if mayForbid {
		s.pathSearch = newPathSearch(feasible.region)
		s.isAllowed = s.isPathSafe
		s.findPaths()
	}
	return s
}

// updateOutage sets the undecidability of an outage in the group g, whose blocking is up to date.
func (s *safeSearch) updateOutage(o *outage, g *group) {
	o.isUndecidable = o.blockedBy == "" && s.results[g.index].path == nil && !s.isAbandoned() && len(s.counterexamples) > 0
	if !o.isUndecidable {
		return
	}
	o.kind, o.counterexamples = s.counterexamples[0].Kind, s.counterexamples
	isAttestable := func(c *Counterexample) bool { return AwaitsOperator(c.Kind) }
	if i := slices.IndexFunc(s.counterexamples, isAttestable); i >= 0 { // No other history forbids every path.
		o.kind = s.counterexamples[i].Kind
	} else if i := slices.IndexFunc(o.path, func(index grid.SwitchIndex) bool { return s.kinds[index] != "" }); i >= 0 {
		o.kind = s.kinds[o.path[i]]
	}
}

// isPathSafe reports whether some close can energize the last group of the present path. If none
// can, and the path is within the limits, it keeps the counterexamples.
func (s *safeSearch) isPathSafe() bool {
	last := len(s.pathSwitches) - 1
	var found []*Counterexample
	for closer := last; closer == last || (closer >= 0 && s.switches[s.pathSwitches[closer+1]].closed); closer-- {
		index := s.pathSwitches[closer]
		// A close of the same type from further back only reaches more.
		isDominated := closer < last && s.hasLineTest[index] == s.hasLineTest[s.pathSwitches[last]] && !s.avoidsSuspects
		if isDominated || (s.avoidsSuspects && s.closesOntoSuspect(index, s.pathGroups[closer:])) {
			continue
		}
		s.closers = append(s.closers[:last], closer)
		c := s.findCounterexample(closer)
		if c == nil {
			c = cmp.Or(s.findPositionCounterexample(closer), s.findSilentSourceCounterexample())
		}
		if c == nil {
			return true
		}
		found = append(found, c)
	}
	if s.checkPrefix(last+1) == nil && len(found) > 0 && s.kinds[s.pathSwitches[last]] == "" {
		s.kinds[s.pathSwitches[last]], s.counterexamples = found[0].Kind, append(s.counterexamples, found...)
	}
	return false
}

// findCounterexample returns a history in which closing pathSwitches[closer] onto the rest of the path breaks promise 1, or nil.
func (s *safeSearch) findCounterexample(closer int) *Counterexample {
	index := s.pathSwitches[closer]
	closing := attempt{index: index, target: s.findPathTarget(closer), isTest: s.hasLineTest[index]}
	for _, a := range s.collectAlternatives(s.pathGroups[closer:]) {
		if s.isRefutedEarlier(a, closer) || (a.kind == EnergizationLimit && s.hasLineTestUpstream(closer)) {
			continue
		}
		v := a.variant
		v.positions = map[grid.SwitchIndex]bool{}
		maps.Copy(v.positions, a.positions)
		for _, opened := range s.listOpens(closer, len(s.pathGroups)) {
			v.positions[opened] = false
		}
		if h := s.findUnexemptHazard(closing, &v); h != nil {
			if !closing.isTest && s.canRetest(a, closer, v) {
				continue
			}
			return s.describeCounterexample(a, h)
		}
		if v.lacksLineTest = s.avoidsSuspects && closing.isTest && !s.model.Switches[index].LineTest; !v.lacksLineTest {
			continue
		}
		if h := s.findUnexemptHazard(attempt{index: index, target: closing.target}, &v); h != nil {
			return s.describeCounterexample(a, h)
		}
	}
	return nil
}

// findUnexemptHazard is findHazard for a close that starts now, or nil if only unreported moves by hand make it unsafe.
func (r *replay) findUnexemptHazard(closing attempt, v *variant) *hazard {
	return r.findUnlessExempt(closing.index, v, func(v *variant) *hazard { return r.findHazard(closing, v) })
}

// findUnlessExempt returns find(v) for a close of the switch that starts now, or nil if that close is exempt.
func (r *replay) findUnlessExempt(index grid.SwitchIndex, v *variant, find func(*variant) *hazard) *hazard {
	h := find(v)
	if h != nil && r.isExempt(r.now-r.getCommandLifetime(index), func(withoutMoves *variant) *hazard {
		combined := *v
		combined.positions, combined.undone = withoutMoves.positions, withoutMoves.undone
		maps.Copy(combined.positions, v.positions)
		return find(&combined)
	}) {
		return nil
	}
	return h
}

func (s *safeSearch) collectAlternatives(groups []*group) (all []*alternative) {
	for _, g := range groups {
		for _, segment := range g.segments {
			if _, isKnown := s.alternatives[segment]; !isKnown {
				s.alternatives[segment] = append(s.listAlternatives(segment), s.listLostTags(segment)...)
			}
			all = append(all, s.alternatives[segment]...)
		}
	}
	return all
}

// isRefutedEarlier reports whether the closes before closer supply a switch that is open in a, so that its voltages expose a.
func (s *safeSearch) isRefutedEarlier(a *alternative, closer int) bool {
	return slices.ContainsFunc(a.unreported, func(u unreportedEvent) bool {
		return u.fact != FactLineTestFailed && slices.Contains(s.pathGroups[:closer], s.groupOf[s.model.Switches[u.index].Segments[grid.From]])
	})
}

// findTesterUpstream returns the nearest operable switch with a line test between closer and the source, with the side
// that it supplies, or false. After dead closes, it can test for any fault that was not shown.
// It also returns false if the cold load of the segments that this switch interrupts would break promise 3.
// In either case, a transfer may still provide one.
func (s *safeSearch) findTesterUpstream(closer int) (retest, bool) {
	upstream := slices.Clone(s.pathSwitches[:closer])
	slices.Reverse(upstream)
	supplied := s.model.Switches[s.pathSwitches[0]].Across(s.findTarget(s.pathSwitches[0]))
	for i, index := range append(upstream, s.listSupplyPath(supplied)...) {
		target := supplied
		if i < closer {
			target = s.findPathTarget(closer - 1 - i)
		} else {
			supplied = s.model.Switches[index].Across(supplied)
		}
		if s.hasLineTest[index] && s.isOperable(index) {
			found := retest{attempt: attempt{index: index, target: target, isTest: true}}
			if i < closer || s.isRetestWithinLimits(found, closer) {
				return found, true
			}
			break
		}
	}
	return s.findTesterAfterTransfer(closer)
}

// isRetestWithinLimits reports whether the present path keeps the limits after the tester has interrupted all that it supplies,
// for a dead close of pathSwitches[closer] and its own close. No supervisor can rule out that one of the two commands starts at the end of its lifetime.
func (s *pathSearch) isRetestWithinLimits(test retest, closer int) bool {
	tester, closing := test.index, s.pathSwitches[closer]
	duration := max(s.getCommandLifetime(closing), s.getCommandLifetime(tester)) +
		s.getCloseTime(closing) + s.getCloseTime(tester)
	return s.checkPrefixAfter(interruption{s.listInterrupted(test), duration}, len(s.pathGroups)) == nil
}

func (s *safeSearch) hasLineTestUpstream(closer int) bool {
	_, isFound := s.findTesterUpstream(closer)
	return isFound
}

// findPathTarget returns the side of pathSwitches[i] that the path supplies through it.
func (s *safeSearch) findPathTarget(i int) grid.SegmentIndex {
	sides := s.model.Switches[s.pathSwitches[i]].Segments
	if s.groupOf[sides[grid.From]] == s.pathGroups[i] {
		return sides[grid.From]
	}
	return sides[grid.To]
}

// canRetest reports whether a line test from upstream, after a dead close of closer, would expose the added fault of a
// without breaking promise 1. v is the state of a in which closer closes.
func (s *safeSearch) canRetest(a *alternative, closer int, v variant) bool {
	return !s.avoidsSuspects && a.addedFault != nil && !a.addedFault.isShown() && s.isRetestSafe(closer, v)
}

// isRetestSafe reports a line test from upstream that keeps promise 1 in the state v, after a dead close of closer.
func (s *safeSearch) isRetestSafe(closer int, v variant) bool {
	test, isFound := s.findTesterUpstream(closer)
	if !isFound {
		return false
	}
	v.positions = maps.Clone(v.positions)
	for _, index := range s.listOpens(0, len(s.pathGroups)) {
		v.positions[index] = false
	}
	for _, index := range s.pathSwitches {
		v.positions[index] = true
	}
	maps.Copy(v.positions, test.transfer)
	v.positions[test.index] = false
	return s.findUnexemptHazard(test.attempt, &v) == nil
}

// listOpens returns the closed switches that must open so that pathSwitches[first] energizes only pathGroups[first:end].
func (s *safeSearch) listOpens(first, end int) (opens []grid.SwitchIndex) {
	for _, g := range s.pathGroups[first:end] {
		for _, e := range g.exits {
			if s.switches[e.index].closed && !slices.Contains(s.pathSwitches[first+1:end], e.index) {
				opens = append(opens, e.index)
			}
		}
	}
	return opens
}

func (s *safeSearch) describeCounterexample(a *alternative, h *hazard) *Counterexample {
	c := &Counterexample{
		Kind: a.kind, T: s.now.Seconds(), AbsentFaults: a.absentFaults, SwitchFacts: slices.Clone(a.facts),
		Steps: s.listSteps(nil), Promise: CloseOntoFault.GetPromise(), Violation: h.message,
	}
	if f := a.addedFault; f != nil {
		c.AddedFault = BusTime{f.bus, f.start.Seconds()}
	} else {
		c.AddedTag = BusTime{s.model.SegmentID(a.addedTags[0]), a.taggedAt.Seconds()}
	}
	if len(a.reordered)+len(a.earlierRepairs) > 0 {
		c.Kind = UnknownOrder
	}
	for _, segment := range a.earlierRepairs {
		c.EarlierRepairs = append(c.EarlierRepairs, s.model.SegmentID(segment))
	}
	for _, u := range a.unreported {
		c.SwitchFacts = append(c.SwitchFacts, SwitchFact{s.model.Switches[u.index].ID, u.t.Seconds(), u.fact})
	}
	return c
}

// listSteps returns the moves that switch the present path in: furtherOpens, its own opens, and its closes.
func (s *safeSearch) listSteps(furtherOpens []grid.SwitchIndex) (steps []trace.SwitchPosition) {
	opens := slices.Clone(furtherOpens)
	var closes []trace.SwitchPosition
	for end := len(s.closers); end > 0; end = s.closers[end-1] {
		closer := s.closers[end-1]
		opens = append(opens, s.listOpens(closer, end)...)
		id := s.model.Switches[s.pathSwitches[closer]].ID
		closes = slices.Insert(closes, 0, trace.SwitchPosition{Switch: id, Position: trace.Closed})
	}
	for _, index := range opens {
		steps = appendUnique(steps, trace.SwitchPosition{Switch: s.model.Switches[index].ID, Position: trace.Open})
	}
	return append(steps, closes...)
}
