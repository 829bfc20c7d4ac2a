// Package restore is the leader's planning stage. For each dead area whose inputs have
// changed, it decides which switches isolate the faults and which restore the rest.
//
// A decision only reads the draft, so several can be made at once. Applying one is serial.
package restore

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

const (
	// maxWorkPerStep bounds the planning in one step to a few milliseconds, in the planner's unit of
	// work, so that Raft's heartbeats go out under any backlog. Each area counts as at least minWorkPerArea.
	maxWorkPerStep = plan.DefaultWorkLimit / 2
	minWorkPerArea = maxWorkPerStep / 16
	// The pause after planning an area is a few times the typical cost of doing so.
	pausePerSegment  = 50 * time.Microsecond
	pausePerWorkUnit = 50 * time.Nanosecond
	// reviewInterval is how often dead healthy load is planned again with no event,
	// since cold load decays and the forecast moves.
	reviewInterval = 2 * time.Second
)

// Restorer keeps a plan for every dead area.
type Restorer struct {
	*term.Term
	observer *observe.Observer
	releaser *release.Releaser
	// reviews plans areas again in which nothing has happened. Under a backlog, the due areas come first.
	reviews term.Timers[grid.SegmentIndex]
	// competitors lists, for each source, dead segments that have a use for its capacity.
	competitors  map[grid.SourceIndex][]grid.SegmentIndex
	transfers    map[grid.SegmentIndex]pacedOutage
	explanations map[grid.SegmentIndex]explanation
	faultRate    faultRate
	workInStep   int
}

// New returns the Restorer of a term.
func New(t *term.Term, observer *observe.Observer, releaser *release.Releaser) *Restorer {
	return &Restorer{
		Term: t, observer: observer, releaser: releaser,
		competitors:  map[grid.SourceIndex][]grid.SegmentIndex{},
		transfers:    map[grid.SegmentIndex]pacedOutage{},
		explanations: map[grid.SegmentIndex]explanation{},
	}
}

// Step plans the areas that are due, as far as its budget allows.
func (r *Restorer) Step() {
	r.wakeCompetitors()
	r.pauseFailedTransfers()
	r.workInStep = 0
	hasBudget := func() bool {
		r.workInStep += minWorkPerArea
		return r.workInStep <= maxWorkPerStep
	}
	r.DueAreas.RunDue(r.Now, hasBudget, r.reconcileArea)
	reviewCount := 0
	r.reviews.RunDue(r.Now, func() bool { reviewCount++; return reviewCount == 1 || hasBudget() }, r.reconcileArea)
}

// NextDeadline returns when Step is next due.
func (r *Restorer) NextDeadline() time.Duration {
	if len(r.FreedSources) > 0 {
		return r.Now
	}
	return min(r.DueAreas.GetDeadline(), r.reviews.GetDeadline())
}

// reconcileArea brings the plan of the dead area around seed up to date.
func (r *Restorer) reconcileArea(seed grid.SegmentIndex) {
	if !r.Draft.IsDead(seed) {
		return
	}
	d := r.decide(r.findArea([]grid.SegmentIndex{seed}))
	if d.isLimited && !r.isBacklogged() {
		// Capacity that no released close holds yet goes to the outage that needs it most.
		if area := r.findArea(slices.Concat(d.area, r.findCompetitors(d.backups, d.area))); len(area) > len(d.area) && len(area) <= maxJointSegments {
			r.workInStep += d.work
			d = r.decide(area)
		}
	}
	r.applyDecision(d)
}

// applyDecision logs a decision, and schedules the next one for its area.
func (r *Restorer) applyDecision(d *decision) {
	r.workInStep += d.work
	r.Counters["planner_run"] += uint64(d.plannerRunCount)
	notBefore := r.Now + time.Duration(len(d.area))*pausePerSegment + time.Duration(d.work)*pausePerWorkUnit
	for _, segment := range d.area {
		r.MarkPlanned(segment, notBefore)
		r.reviews.Cancel(segment)
		delete(r.explanations, segment)
		r.faultRate.observeIncident(r.Term, r.Draft.Segment(segment))
	}
	if r.IsDebugging() {
		d.logArea()
	}
	if r.observer.RecordSurvey(&d.survey); d.survey.ChangesInputs() {
		for _, segment := range d.area {
			r.WakeSegment(segment)
		}
		return
	}
	r.releaser.AmendPlans(d.ownPlans, d.listProposals())
	wakeAt := r.pollArea(d)
	if d.isLimited && len(d.steps) == 0 {
		r.startTransfer(d)
	}
	if d.isLimited || len(d.steps) > 0 {
		r.addCompetitors(d.backups, d.area)
	}
	if !slices.ContainsFunc(d.area, d.mayChangeByItself) {
		return
	}
	// Every member keeps a timer, since any of them may be restored before it fires.
	for _, segment := range d.area {
		if r.reviews.Schedule(segment, r.Now+reviewInterval); wakeAt < r.Now+reviewInterval {
			r.DueAreas.Schedule(segment, wakeAt)
		}
	}
}
