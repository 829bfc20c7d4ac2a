package execute

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/locate"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// areaReview paces the planning of one dead segment's area.
type areaReview struct {
	// isDue means that something has changed since the area was last planned.
	isDue bool
	// notBefore keeps a large area, whose reports arrive one by one, from taking all of the leader's time.
	notBefore time.Duration
	// liveAt is when a status first showed the segment live in spite of a known fault.
	liveAt time.Duration
	// lostAfter bounds the start of the outage as known when this leader logged it.
	lostAfter time.Duration
	// isInZone means that the last conclusive verdict was locate.InZone.
	isInZone bool
	// supplyLostAt is when the supply of an unreported close into the segment failed. Earlier statuses are no evidence.
	supplyLostAt time.Duration
}

// The pause after planning an area is a few times the typical cost of doing so.
const (
	pausePerSegment  = 50 * time.Microsecond
	pausePerWorkUnit = 50 * time.Nanosecond
)

// reconcileArea brings the plan of the dead area around seed up to date.
func (l *Leader) reconcileArea(seed grid.SegmentIndex) {
	if !l.draft.IsDead(seed) {
		return
	}
	view, result := l.planArea(l.findArea([]grid.SegmentIndex{seed}))
	sources := l.findBackupSources(view.area)
	if result.Limited {
		// Capacity that no released close holds yet goes to the outage that needs it most.
		if area := l.findArea(slices.Concat(view.area, l.findCompetitors(sources, view.area))); len(area) > len(view.area) && len(area) <= maxJointSegments {
			view, result = l.planArea(area)
		}
	}
	l.amendPlans(view)
	l.recordLosses(view.area)
	pollDue := l.pollArea(view)
	if l.Logger.Enabled(context.Background(), slog.LevelDebug) {
		l.logArea(view)
	}
	if result.Limited && len(result.Steps) == 0 {
		l.makeRoom(view)
	}
	if result.Limited || len(result.Steps) > 0 {
		l.addCompetitors(sources, view.area)
	}
	for _, segment := range view.area {
		l.segmentTimers.cancel(segment)
		l.reviews[segment].isDue = false
		l.reviews[segment].notBefore = l.now + time.Duration(len(view.area))*pausePerSegment + time.Duration(result.Work)*pausePerWorkUnit
		delete(l.explanations, segment)
	}
	if slices.ContainsFunc(view.area, func(segment grid.SegmentIndex) bool { return !l.isIsolatedFault(segment) }) {
		// Every member keeps a timer, since any of them may be restored before it fires.
		due := min(pollDue, l.getReviewTime(view.area))
		for _, segment := range view.area {
			l.segmentTimers.schedule(segment, due)
		}
	}
}

// getReviewTime returns when the area is planned again if nothing happens.
func (l *Leader) getReviewTime(area []grid.SegmentIndex) time.Duration {
	due := l.now + reviewInterval
	for _, segment := range area {
		for _, sw := range l.model.Segments[segment].Switches {
			if until := l.contacts[sw].avoidUntil; until > l.now {
				due = min(due, until)
			}
		}
	}
	return due
}

// isIsolatedFault excludes a fault that a later status could still order before a repair report.
func (l *Leader) isIsolatedFault(segment grid.SegmentIndex) bool {
	return l.holdsKnownFault(segment) && l.draft.Segment(segment).RepairedWallMs == 0 &&
		!slices.ContainsFunc(l.model.Segments[segment].Switches, l.draft.MayBeClosed)
}

// findJoinedDead returns seeds and the dead segments that any switches join to them, in ascending order.
func (l *Leader) findJoinedDead(seeds []grid.SegmentIndex) []grid.SegmentIndex {
	segments := l.walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return l.draft.IsDead(far) }, seeds...).Segments
	slices.Sort(segments)
	return segments
}

// findArea returns the dead segments that any switches or a shared plan join to seeds, in ascending order.
func (l *Leader) findArea(seeds []grid.SegmentIndex) []grid.SegmentIndex {
	for {
		area := l.findJoinedDead(seeds)
		seeds = slices.Clone(area)
		var seen []uint64
		for _, segment := range area {
			for _, id := range l.draft.PlansServing(segment) {
				if slices.Contains(seen, id) {
					continue
				}
				seen = append(seen, id)
				for _, served := range state.ConvertIndexes[grid.SegmentIndex](l.draft.ActivePlan(id).Segments) {
					if _, found := slices.BinarySearch(area, served); !found && l.draft.IsDead(served) {
						seeds = append(seeds, served)
					}
				}
			}
		}
		if len(seeds) == len(area) {
			return area
		}
	}
}

// planArea decides the steps for an area. The result is that of the main pickup.
func (l *Leader) planArea(area []grid.SegmentIndex) (*planView, plan.Result) {
	l.locateFaults(area)
	view := l.newPlanView(area)
	l.isolateFaults(view)
	if l.draft.Policy().ClosingStopped || !l.excludeAwaitingTransfer(view) {
		return view, plan.Result{}
	}
	testZones := l.divideFailedTests(view)
	l.encloseUnreportedSwitches(view)
	// What can be restored without an approval does not wait for one.
	view.isAutomaticOnly = true
	result := l.runPlanner(view, plan.Options{})
	view.addSteps(result.Steps...)
	view.isAutomaticOnly, view.allowsApproval = false, true
	if slices.ContainsFunc(area, l.bordersAdvisoryFeeder) {
		view.addSteps(l.runPlanner(view, plan.Options{}).Steps...)
	}
	if !view.hasLineTests && slices.ContainsFunc(area, func(segment grid.SegmentIndex) bool { return l.verdicts[segment] == locate.Unproved }) {
		testZones = append(testZones, slices.DeleteFunc(slices.Clone(area), func(segment grid.SegmentIndex) bool {
			return view.excluded[segment] || l.holdsFault(segment)
		}))
	}
	for _, zone := range testZones {
		view.testZone = zone
		view.addSteps(l.runPlanner(view, plan.Options{}).Steps...)
	}
	view.testZone = nil
	l.divideExposedPickups(view)
	return view, result
}

func (l *Leader) bordersAdvisoryFeeder(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool { return l.draft.SwitchMode(sw) == state.Advisory })
}

func (l *Leader) runPlanner(view *planView, options plan.Options) plan.Result {
	if !slices.ContainsFunc(view.area, view.CanEnergize) {
		return plan.Result{}
	}
	l.Counters["planner_run"]++
	options.PeakScale = view.peakScale
	result := l.planner.Plan(l.selectPlannerView(view), view.area, options)
	l.workInStep += result.Work
	return result
}

// isolateFaults opens the nearest operable switches around every fault in the area.
func (l *Leader) isolateFaults(view *planView) {
	faults := slices.DeleteFunc(slices.Clone(view.area), func(segment grid.SegmentIndex) bool {
		return !l.holdsFault(segment) && l.verdicts[segment] != locate.InZone
	})
	for _, segment := range l.encloseSegments(view, faults) {
		view.excluded[segment] = true
	}
}

// encloseSegments opens, in view, the nearest operable switches around seeds, and returns the enclosed segments.
func (l *Leader) encloseSegments(view *planView, seeds []grid.SegmentIndex) []grid.SegmentIndex {
	zone := l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return l.draft.IsDead(far) && view.IsClosed(sw) && !view.CanOpen(sw)
	}, seeds...).Segments
	for _, segment := range zone {
		for _, sw := range l.model.Segments[segment].Switches {
			if view.IsClosed(sw) && view.CanOpen(sw) {
				view.addOpen(sw)
			}
		}
	}
	return zone
}

// findBackupSources returns the sources of the live segments that border area.
func (l *Leader) findBackupSources(area []grid.SegmentIndex) []grid.SourceIndex {
	var sources []grid.SourceIndex
	for _, segment := range area {
		for _, sw := range l.model.Segments[segment].Switches {
			if far := l.model.Switches[sw].Across(segment); !l.draft.IsDead(far) && !l.holdsFault(segment) {
				if source := l.findSource(far); source != grid.None && !slices.Contains(sources, source) {
					sources = append(sources, source)
				}
			}
		}
	}
	return sources
}

// addCompetitors notes that the healthy segments of area, which is sorted, have a use for the capacity of the sources.
func (l *Leader) addCompetitors(sources []grid.SourceIndex, area []grid.SegmentIndex) {
	hasNoUse := func(segment grid.SegmentIndex) bool { return !l.draft.IsDead(segment) || l.holdsFault(segment) }
	healthy := slices.DeleteFunc(slices.Clone(area), hasNoUse)
	for _, source := range sources {
		// The lists are sorted and never changed, so that sources can share one.
		others := slices.DeleteFunc(subtractSorted(l.competitors[source], area), hasNoUse)
		if l.competitors[source] = healthy; len(others) > 0 {
			l.competitors[source] = append(others, healthy...)
			slices.Sort(l.competitors[source])
		}
	}
}

// subtractSorted returns a new list of the segments that are not in removed. Both must be sorted.
func subtractSorted(segments, removed []grid.SegmentIndex) (rest []grid.SegmentIndex) {
	for _, segment := range segments {
		for len(removed) > 0 && removed[0] < segment {
			removed = removed[1:]
		}
		if len(removed) == 0 || removed[0] != segment {
			rest = append(rest, segment)
		}
	}
	return rest
}

// findCompetitors returns the dead segments outside area whose plans hold capacity of the sources in a close not yet released.
func (l *Leader) findCompetitors(sources []grid.SourceIndex, area []grid.SegmentIndex) []grid.SegmentIndex {
	var competitors []grid.SegmentIndex
	holdsCapacity := map[uint64]bool{}
	checkPlan := func(id uint64) bool {
		if _, isKnown := holdsCapacity[id]; !isKnown {
			holdsCapacity[id] = l.hasWaitingClose(id)
		}
		return holdsCapacity[id]
	}
	for _, source := range sources {
		for _, segment := range subtractSorted(l.competitors[source], area) {
			if l.draft.IsDead(segment) && slices.ContainsFunc(l.draft.PlansServing(segment), checkPlan) {
				competitors = append(competitors, segment)
			}
		}
	}
	return competitors
}

func (l *Leader) hasWaitingClose(id uint64) bool {
	active := l.draft.ActivePlan(id)
	return active.Purpose == statepb.Purpose_PURPOSE_RESTORATION && active.State == statepb.PlanState_PLAN_STATE_RUNNING &&
		slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool { return step.Close && isWaitingStep(step) })
}

// wakeCompetitors plans again the areas that could use capacity freed on source.
func (l *Leader) wakeCompetitors(source grid.SourceIndex) {
	for _, segment := range l.competitors[source] {
		l.wakeSegment(segment)
	}
}

// excludeAwaitingTransfer keeps out of the plan the segments for which a transfer is making
// room. It reports whether the area has others, which need not wait for that.
func (l *Leader) excludeAwaitingTransfer(view *planView) (hasOthers bool) {
	for _, segment := range view.area {
		if slices.ContainsFunc(l.draft.PlansServing(segment), func(id uint64) bool {
			active := l.draft.ActivePlan(id)
			return active.Purpose == statepb.Purpose_PURPOSE_TRANSFER && !l.isStalled(active)
		}) {
			view.excluded[segment] = true
		} else {
			hasOthers = true
		}
	}
	return hasOthers
}

// isStalled reports that a plan waits for a silent controller.
func (l *Leader) isStalled(active *statepb.Plan) bool {
	return slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool {
		return state.IsUnfinished(step) && l.isSilent(grid.SwitchIndex(step.Switch))
	})
}

// transferPace limits how often live customers are interrupted for one dead segment.
type transferPace struct {
	count     int
	notBefore time.Duration
}

// After maxTransfersPerOutage transfers, each further one waits for transferPause.
const (
	maxTransfersPerOutage = 4
	transferPause         = time.Minute
)

// makeRoom starts the next transfer of live load that lets more of a settled area
// be picked up. The pickup is planned when it is done, so the interrupted customers
// can always return to their own feeder.
func (l *Leader) makeRoom(view *planView) {
	transferCount := 0
	for _, segment := range view.area {
		if l.now < l.transfers[segment].notBefore || slices.ContainsFunc(l.draft.PlansServing(segment), func(id uint64) bool {
			return !l.isStalled(l.draft.ActivePlan(id))
		}) {
			return
		}
		transferCount = max(transferCount, l.transfers[segment].count)
	}
	view.allowsApproval = false
	next := transferPace{notBefore: l.now + transferInterval}
	steps := l.runPlanner(view, plan.Options{MoveLiveLoad: true}).Steps
	index := slices.IndexFunc(steps, func(step plan.Step) bool { return step.UnderLoad && !step.Close })
	if index >= 0 && l.checkTransfer(steps[index].Switch, steps[index+1].Switch) == nil {
		l.startSequence(statepb.Purpose_PURPOSE_TRANSFER, steps[index:index+2], view.area)
		// An earlier request for the normal configuration would undo the transfer before the pickup.
		l.cancelReturn(steps[index].Switch)
		l.cancelReturn(steps[index+1].Switch)
		if next = (transferPace{count: transferCount + 1}); next.count >= maxTransfersPerOutage {
			next.notBefore = l.now + transferPause
		}
	}
	next.count = max(next.count, transferCount)
	for _, segment := range view.area {
		l.transfers[segment] = next
	}
}
