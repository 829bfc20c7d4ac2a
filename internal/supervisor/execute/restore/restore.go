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
	// A step starts no further round once it has done maxWorkPerStep, a few milliseconds in the planner's unit
	// of work, so that Raft's heartbeats go out under any backlog. Estimating a segment counts as workPerSegment.
	maxWorkPerStep = plan.DefaultWorkLimit / 2
	workPerSegment = 500
	// A round takes no further area once it has maxSegmentsPerRound, or has left maxDeferredPerRound overlapping areas to the next.
	maxSegmentsPerRound = 1024
	maxDeferredPerRound = 32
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
	// backlog holds the due areas by rank, which is a past time.
	backlog         term.Timers[grid.SegmentIndex]
	backloggedUntil time.Duration
	// reviews plans areas again in which nothing has happened. Under a backlog, the due areas come first.
	reviews term.Timers[grid.SegmentIndex]
	// competitors lists, for each source, dead segments that have a use for its capacity.
	competitors map[grid.SourceIndex][]grid.SegmentIndex
	// isLimited holds the segments of the areas in which a limit last left load dead.
	isLimited    map[grid.SegmentIndex]bool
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
		isLimited:    map[grid.SegmentIndex]bool{},
		transfers:    map[grid.SegmentIndex]pacedOutage{},
		explanations: map[grid.SegmentIndex]explanation{},
	}
}

// Step plans the areas that are due, as far as its budget allows.
func (r *Restorer) Step() {
	r.wakeCompetitors()
	r.pauseFailedTransfers()
	r.workInStep = 0
	for isFirst := true; r.workInStep < maxWorkPerStep && r.getAreaDeadline() <= r.Now; isFirst = false {
		r.reconcileAreas(r.collectAreas(isFirst))
	}
}

// collectAreas returns a round of the due areas. With needsReview, it has a due review even if it is full.
func (r *Restorer) collectAreas(needsReview bool) *round {
	current := &round{}
	var deferred []grid.SegmentIndex
	addSeed := func(seed grid.SegmentIndex) {
		if r.Draft.IsDead(seed) && !r.addArea(current, r.findArea([]grid.SegmentIndex{seed})) {
			deferred = append(deferred, seed)
		}
	}
	hasRoom := func() bool {
		return len(current.isClaimed) < maxSegmentsPerRound && len(deferred) < maxDeferredPerRound
	}
	r.rankDueAreas()
	if r.backlog.RunDue(r.Now, hasRoom, addSeed); r.hasBacklog() {
		r.backloggedUntil = r.Now + backlogHold
		r.Counters["planning_round_full"]++
	}
	r.reviews.RunDue(r.Now, func() bool { return needsReview || hasRoom() }, func(seed grid.SegmentIndex) {
		needsReview = false
		addSeed(seed)
	})
	r.wakeArea(slices.DeleteFunc(deferred, func(seed grid.SegmentIndex) bool { return current.isClaimed[seed] }))
	r.workInStep += workPerSegment * len(current.isClaimed)
	return current
}

// NextDeadline returns when Step is next due.
func (r *Restorer) NextDeadline() time.Duration {
	if len(r.FreedSources) > 0 {
		return r.Now
	}
	return r.getAreaDeadline()
}

func (r *Restorer) getAreaDeadline() time.Duration {
	return min(r.DueAreas.GetDeadline(), max(r.backlog.GetDeadline(), r.Now), r.reviews.GetDeadline())
}

// reconcileAreas brings the plans of the areas of a round up to date.
func (r *Restorer) reconcileAreas(current *round) {
	var final, contested []*decision
	for _, d := range r.decideAreas(current) {
		if r.findJointArea(d) == nil {
			final = append(final, d)
		} else {
			contested = append(contested, d)
		}
	}
	r.applyDecisions(final)
	joint := &round{}
	for _, d := range contested {
		if area := r.findJointArea(d); area == nil || !r.addArea(joint, area) {
			r.wakeArea(slices.DeleteFunc(d.area, func(segment grid.SegmentIndex) bool { return joint.isClaimed[segment] }))
		}
	}
	r.applyDecisions(r.decideAreas(joint))
}

// applyDecision logs a decision, and schedules the next one for its area.
func (r *Restorer) applyDecision(d *decision) {
	notBefore := r.Now + time.Duration(len(d.area))*pausePerSegment + time.Duration(d.work)*pausePerWorkUnit
	for index, segment := range d.area {
		r.MarkPlanned(segment, notBefore)
		r.Times[segment].LostAfter = d.segments[index].lostAfter
		delete(r.explanations, segment)
		if delete(r.isLimited, segment); d.isLimited {
			r.isLimited[segment] = true
		}
		r.faultRate.observeIncident(r.Term, r.Draft.Segment(segment))
	}
	if r.IsDebugging() {
		d.logArea()
	}
	if r.observer.RecordSurvey(&d.survey); d.survey.ChangesInputs() {
		r.wakeArea(d.area)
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
