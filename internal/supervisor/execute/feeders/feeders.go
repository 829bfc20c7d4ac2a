// Package feeders does the leader's work on live feeders: it follows their measured
// load, relieves those that it overloads, and returns them to normal on request.
package feeders

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/util/memory"
)

const (
	// maxReviewsPerStep bounds the work of one step.
	maxReviewsPerStep = 16
	// When every feeder is due, firstSweepCount are reviewed at once, and then one in each sweepInterval, since each review is a load flow.
	firstSweepCount = 256
	sweepInterval   = 500 * time.Microsecond
)

// Reviewer reviews the feeders that are due.
type Reviewer struct {
	*termView
	releaser        *release.Releaser
	notedAmps       []uint32        // by switch
	moveTimes       []time.Duration // by switch
	measurements    []measurement   // by feeder
	reliefPlans     map[grid.FeederIndex]uint64
	reliefHistories map[grid.SegmentIndex]reliefHistory
	reliefMargins   map[grid.FeederIndex][]reliefMargin
	// scaleFloors holds the lower bounds of the measured scale of each segment with a missing meter.
	scaleFloors map[grid.SegmentIndex][]scaleFloor
	// hasFloorUpdate tells, by segment, whether this term has called updateScaleFloors.
	hasFloorUpdate []bool
	earlierScales  map[grid.SegmentIndex]earlierScale
	system         systemScale
	// changedMeters and returnedMeters list the switches of NoteCurrent and NoteSilence since the last Step.
	changedMeters, returnedMeters []grid.SwitchIndex
	// dueReturns holds the feeders whose return to normal waits. Trying again needs no load flow.
	dueReturns term.Timers[grid.FeederIndex]

	// A sweep goes on from sweepFeeder, so that frequent forecast steps starve no feeder.
	sweepFeeder grid.FeederIndex
	sweptCount  int
	sweepSince  time.Duration
}

// New returns the Reviewer of a term.
func New(t *term.Term, releaser *release.Releaser) *Reviewer {
	return &Reviewer{
		termView: newTermView(t), releaser: releaser, notedAmps: memory.MakeSlice[uint32](t.Tables, len(t.Model.Switches)),
		moveTimes:    memory.MakeSlice[time.Duration](t.Tables, len(t.Model.Switches)),
		measurements: make([]measurement, len(t.Model.Feeders)), reliefPlans: map[grid.FeederIndex]uint64{},
		reliefHistories: map[grid.SegmentIndex]reliefHistory{}, reliefMargins: map[grid.FeederIndex][]reliefMargin{},
		scaleFloors: map[grid.SegmentIndex][]scaleFloor{}, hasFloorUpdate: make([]bool, len(t.Model.Segments)),
		earlierScales: map[grid.SegmentIndex]earlierScale{},
	}
}

// sweepFeeders schedules the review of some more feeders, after the start of the term or a change of the forecast.
func (r *Reviewer) sweepFeeders() {
	if r.AreAllFeedersDue {
		r.AreAllFeedersDue, r.sweptCount, r.sweepSince = false, 0, r.Now
	}
	for allowedCount := firstSweepCount + int((r.Now-r.sweepSince)/sweepInterval); r.sweptCount < min(allowedCount, len(r.Model.Feeders)); r.sweptCount++ {
		if r.Draft.Feeder(r.sweepFeeder).ReturnRequested {
			r.DueFeeders.Schedule(r.sweepFeeder, r.Now)
		}
		r.invalidateFeeder(r.sweepFeeder)
		r.sweepFeeder = (r.sweepFeeder + 1) % grid.FeederIndex(len(r.Model.Feeders))
	}
}

// Step reviews the feeders that are due, as far as its budget allows.
func (r *Reviewer) Step() {
	r.invalidateFeeders()
	r.sweepFeeders()
	for _, sw := range r.MovedSwitches {
		r.moveTimes[sw] = r.Now
		r.restoreUnsensedScales(sw)
	}
	r.MovedSwitches = r.MovedSwitches[:0]
	hasBudget := term.NewCountBudget(maxReviewsPerStep)
	r.DueFeeders.RunDue(r.Now, hasBudget, func(feeder grid.FeederIndex) {
		r.reviewLoad(feeder)
		r.dueReturns.Cancel(feeder)
		r.returnFeeder(feeder)
	})
	r.dueReturns.RunDue(r.Now, hasBudget, r.returnFeeder)
	r.logSystemScale()
}

// NextDeadline returns when Step is next due.
func (r *Reviewer) NextDeadline() time.Duration {
	return min(r.DueFeeders.GetDeadline(), r.dueReturns.GetDeadline())
}
