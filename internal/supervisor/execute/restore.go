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
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// areaReview paces the planning of one dead segment's area.
type areaReview struct {
	// isDue means that something has changed since the area was last planned.
	isDue bool
	// notBefore keeps a large area, whose reports arrive one by one, from taking all of the leader's time.
	notBefore time.Duration
	// liveAt is when a status first showed the segment live in spite of a known fault.
	liveAt time.Duration
	// isOwnOutage means that this leader logged the outage. lostAfter then bounds its start, as known at that time.
	isOwnOutage bool
	lostAfter   time.Duration
	// isInZone means that the last conclusive verdict was locate.InZone.
	isInZone bool
	// isSupplyTraced means that reporting switches lead to the one that cut the supply.
	isSupplyTraced bool
	// isInterrupted means that the supply was cut by a command or by hand, and not by protection.
	isInterrupted bool
	// supplyLostAt is when a supply that may have reached the segment unseen failed. Earlier statuses are no evidence.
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
	if result.Limited && !l.isBacklogged() {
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
	if len(view.steps) == 0 {
		l.inferSilentSupplies(view.area)
	}
	if result.Limited && len(result.Steps) == 0 {
		l.makeRoom(view)
	} else if view.limitedRetest != nil {
		l.makeRoom(view.limitedRetest)
	}
	if result.Limited || len(result.Steps) > 0 {
		l.addCompetitors(sources, view.area)
	}
	for _, segment := range view.area {
		l.segmentTimers.cancel(segment)
		l.reviewTimers.cancel(segment)
		l.reviews[segment].isDue = false
		l.reviews[segment].notBefore = l.now + time.Duration(len(view.area))*pausePerSegment + time.Duration(result.Work)*pausePerWorkUnit
		delete(l.explanations, segment)
	}
	if slices.ContainsFunc(view.area, func(segment grid.SegmentIndex) bool { return !l.isIsolatedFault(segment) }) {
		// Every member keeps a timer, since any of them may be restored before it fires.
		reviewDue := l.getReviewTime(view.area)
		for _, segment := range view.area {
			l.reviewTimers.schedule(segment, reviewDue)
			if pollDue < reviewDue {
				l.segmentTimers.schedule(segment, pollDue)
			}
		}
	}
}

// isBacklogged reports that some area has waited long for its planning. Separate outages are then planned separately, which is faster.
func (l *Leader) isBacklogged() bool { return l.segmentTimers.getDeadline() < l.now-maxPlanningDelay }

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
	return l.holdsKnownFault(segment) && !hasRepairTime(l.draft.Segment(segment)) &&
		!slices.ContainsFunc(l.model.Segments[segment].Switches, l.draft.MayBeClosed)
}

// maxJoinedSegments bounds the dead segments that ties join into one area, and so the time of one planning.
const maxJoinedSegments = 512

// findJoinedDead returns seeds and the dead segments that any switches join to them, in ascending order.
// If those are too many, or planning is behind, it crosses no open switch between two incidents. Each incident is then
// planned by itself, and can use a neighbour's supply once that has been restored.
func (l *Leader) findJoinedDead(seeds []grid.SegmentIndex) []grid.SegmentIndex {
	var joined topology.Component
	isWhole := !l.isBacklogged()
	if isWhole {
		joined, isWhole = l.walker.WalkAtMost(maxJoinedSegments, func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return l.draft.IsDead(far) }, seeds...)
	}
	if !isWhole {
		joined = l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
			near := l.model.Switches[sw].Across(far)
			return l.draft.IsDead(far) && (l.draft.MayBeClosed(sw) || l.draft.Segment(far).Incident == l.draft.Segment(near).Incident)
		}, seeds...)
	}
	slices.Sort(joined.Segments)
	return joined.Segments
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
	l.planRetests(view)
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
	options.PeakScale, options.IsClosing = view.peakScale, l.draft.IsInDoubt
	result := l.planner.Plan(l.selectPlannerView(view), view.area, options)
	l.workInStep += result.Work
	return result
}
