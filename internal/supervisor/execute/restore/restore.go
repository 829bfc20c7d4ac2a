// Package restore is the leader's planning stage. For each dead area whose inputs have
// changed, it decides which switches isolate the faults and which restore the rest.
//
// A decision only reads the draft, so several can be made at once. Applying one is serial.
package restore

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/util/memory"
)

const (
	// A step starts no further round once it has done maxWorkPerStep, a few milliseconds in the planner's unit
	// of work, so that Raft's heartbeats go out under any backlog. Estimating a segment counts as workPerSegment.
	maxWorkPerStep = plan.DefaultWorkLimit / 2
	workPerSegment = 500
	// A round starts from at most maxSeedsPerRound segments. Up to minReviewsPerRound more may be due for a review.
	maxSeedsPerRound   = 4096
	minReviewsPerRound = 8
	// A round takes no further area once it has maxSegmentsPerRound. It finds them for minSeedsPerBatch seeds, and
	// then for twice as many each time.
	maxSegmentsPerRound = 8192
	minSeedsPerBatch    = 128
	// The pause after planning an area is a few times the typical cost of doing so.
	pausePerSegment  = 50 * time.Microsecond
	pausePerWorkUnit = 50 * time.Nanosecond
)

// Restorer keeps a plan for every dead area.
type Restorer struct {
	*termView
	observer *observe.Observer
	surveyor observe.Surveyor
	releaser *release.Releaser
	// backlog holds the due areas by rank, which is a past time.
	backlog                          term.Timers[grid.SegmentIndex]
	backloggedSince, backloggedUntil time.Duration
	// deferredSearches holds the segments whose search for a transfer waits for the end of the backlog.
	deferredSearches term.Timers[grid.SegmentIndex]
	// reviews plans areas again in which nothing has happened. Under a backlog, the due areas come first.
	// It holds one queue for each level.
	reviews    [lastReviewLevel][]review
	marks      []segmentMark // by segment
	watchers   [][]review    // by source
	roundCount uint64
	// utilityWatchers are next checked at utilityCheckAt.
	utilityWatchers []utilityWatcher
	utilityCheckAt  time.Duration
	// competitors lists, for each source, dead segments that have a use for its capacity.
	competitors    map[grid.SourceIndex][]grid.SegmentIndex
	explanations   map[grid.SegmentIndex]explanation
	faultRate      faultRate
	recentFaults   faultHistory
	reservations   utilityReservations
	auctions       map[grid.SourceIndex]*auction
	auctionResults map[grid.SourceIndex]auctionResult
	// losersByWinner maps the first segment of each awarded block to those of the blocks that lost its auction. The
	// winners of one auction share that list.
	losersByWinner map[grid.SegmentIndex]*[]grid.SegmentIndex
	// isUtilityLoadOutdated means that term.UtilityLoad may still count the load of a winner.
	isUtilityLoadOutdated bool
	workInStep            int
}

type segmentMark struct {
	// round is the number of the last round that claimed the segment, and appliedRound that of the last whose
	// decision for it was applied.
	round, appliedRound uint64
	// isLimited means that a limit left load of its area dead then.
	isLimited bool
	// isAwarded means that it may be picked up under a contested allowance.
	isAwarded bool
	// polledAt is when polls were last sent for an area that began with the segment.
	polledAt time.Duration
	// transferSearchAt is the earliest time of the next search for a transfer, and failedSearchCount the number of
	// searches in a row that have found none.
	transferSearchAt  time.Duration
	failedSearchCount uint8
}

// New returns the Restorer of a term.
func New(t *term.Term, observer *observe.Observer, releaser *release.Releaser) *Restorer {
	return &Restorer{
		termView: newTermView(t), observer: observer, surveyor: observe.NewSurveyor(t), releaser: releaser,
		competitors:    map[grid.SourceIndex][]grid.SegmentIndex{},
		backlog:        term.NewDenseTimers[grid.SegmentIndex](t.Tables, len(t.Model.Segments)),
		marks:          memory.MakeSlice[segmentMark](t.Tables, len(t.Model.Segments)),
		explanations:   map[grid.SegmentIndex]explanation{},
		auctions:       map[grid.SourceIndex]*auction{},
		auctionResults: map[grid.SourceIndex]auctionResult{},
		losersByWinner: map[grid.SegmentIndex]*[]grid.SegmentIndex{},
		watchers:       make([][]review, len(t.Model.Sources)),
	}
}

// Step plans the areas that are due, as far as its budget allows.
func (r *Restorer) Step() {
	r.wakeCompetitors()
	r.pauseFailedTransfers()
	r.resumeDeferredSearches()
	r.checkUtilityWatchers()
	r.workInStep = 0
	for hasBudget := r.StartEstimateBudget(); r.workInStep < maxWorkPerStep && hasBudget() && r.getAreaDeadline() <= r.Now; {
		r.reconcileAreas(r.collectAreas())
	}
	r.closeAuctions()
}

// takeSeeds returns the dead segments from which the next round starts.
func (r *Restorer) takeSeeds() (seeds []grid.SegmentIndex) {
	dueCount := 0
	r.backlog.RunDue(r.Now, func() bool { return dueCount < maxSeedsPerRound }, func(seed grid.SegmentIndex) {
		laterals := r.Draft.Laterals.ListSegments(seed)
		if seeds, dueCount = append(seeds, seed), dueCount+1+len(laterals); !r.Draft.IsDead(seed) {
			seeds = append(seeds, laterals...) // It may have stood for one that is still dead.
		}
	})
	if dueCount >= cmp.Or(r.Thresholds.BacklogSeedCount, backlogSeedCount) ||
		r.Progress.InputDelay >= backlogInputDelay {
		if !r.isBacklogged() {
			r.backloggedSince = r.Now
		}
		r.backloggedUntil = r.Now + backlogHold
	}
	if r.hasBacklog() {
		r.Counters["planning_round_full"]++
	}
	seeds = r.takeReviews(seeds, max(minReviewsPerRound, backlogSeedCount-dueCount))
	return slices.DeleteFunc(seeds, func(seed grid.SegmentIndex) bool { return !r.Draft.IsDead(seed) })
}

// collectAreas returns the next round. An area that overlaps an earlier one is left to a later round.
func (r *Restorer) collectAreas() *round {
	r.rankDueAreas()
	firstRank := min(r.backlog.GetDeadline(), r.Now)
	seeds, current := r.takeSeeds(), r.startRound()
	var overlapping []grid.SegmentIndex
	for start, end := 0, minSeedsPerBatch; start < len(seeds); start, end = end, 2*end+minSeedsPerBatch {
		batch := slices.DeleteFunc(seeds[start:min(end, len(seeds))], r.isClaimed)
		for index, area := range r.findAreas(current, batch) {
			switch seed := batch[index]; {
			case r.isClaimed(seed):
			case current.isFull():
				r.backlog.Schedule(seed, firstRank)
			case area == nil || !r.addArea(current, area):
				overlapping = append(overlapping, seed)
			}
		}
	}
	r.recheckArea(slices.DeleteFunc(overlapping, r.isClaimed))
	return current
}

// findAreas returns the area of each of seeds, or nil if that of an earlier one covers it, or if current is full.
func (r *Restorer) findAreas(current *round, seeds []grid.SegmentIndex) [][]grid.SegmentIndex {
	areas := make([][]grid.SegmentIndex, len(seeds))
	if !current.isFull() {
		r.RunByFeeder(seeds, func(own *term.Term, index int) []grid.SegmentIndex {
			areas[index] = r.copyWithTerm(own).findArea(seeds[index : index+1])
			return areas[index]
		})
	}
	return areas
}

// NextDeadline returns when Step is next due.
func (r *Restorer) NextDeadline() time.Duration {
	if len(r.FreedSources) > 0 || len(r.RetaggedSegments) > 0 {
		return r.Now
	}
	return min(r.getAreaDeadline(), max(r.deferredSearches.GetDeadline(), r.backloggedUntil),
		r.getUtilityCheckDeadline())
}

func (r *Restorer) getAreaDeadline() time.Duration {
	return min(r.DueAreas.GetDeadline(), max(r.backlog.GetDeadline(), r.Now), r.getReviewDeadline())
}

// reconcileAreas brings the plans of the areas of a round up to date.
func (r *Restorer) reconcileAreas(current *round) {
	var final, contested []*decision
	for _, d := range r.decideAreas(current, true) {
		if !d.isContested {
			final = append(final, d)
		} else {
			contested = append(contested, d)
		}
	}
	r.applyDecisions(final)
	joint := r.startRound()
	for _, d := range contested {
		if area := r.findJointArea(d); area == nil || !r.addArea(joint, area) {
			r.recheckArea(slices.DeleteFunc(d.area, r.isClaimed))
		}
	}
	r.applyDecisions(r.decideAreas(joint, false))
}

// applyDecision logs a decision, and schedules the next one for its area.
func (r *Restorer) applyDecision(d *decision) {
	notBefore := r.Now + time.Duration(len(d.area))*pausePerSegment + time.Duration(d.work)*pausePerWorkUnit
	if r.isOverloaded() && !d.survey.ChangesInputs() {
		notBefore += backlogPause
	}
	for index, segment := range d.area {
		r.MarkPlanned(segment, notBefore)
		r.SetLossTime(segment, d.segments[index].lostAfter)
		delete(r.explanations, segment)
		r.marks[segment].isLimited = d.lacksCapacity
		if d.isSearchDeferred {
			r.deferredSearches.Schedule(segment, r.Now)
		} else {
			r.deferredSearches.Cancel(segment)
		}
		if !d.awaitsLockout(segment) && !r.Draft.Laterals.Contains(segment) {
			r.faultRate.observeIncident(r.termView, r.Draft.Segment(segment))
		}
		if d.segments[index].holdsFault {
			r.recentFaults.addFault(locatedFault{r.Draft.Segment(segment).Incident, d.segments[index].lostAfter})
		}
	}
	if r.IsDebugging() {
		d.logArea()
	}
	if r.observer.RecordSurvey(&d.survey); d.survey.ChangesInputs() {
		r.wakeArea(d.area)
		return
	}
	if slices.ContainsFunc(d.steps, func(step plan.Step) bool { return step.Close }) {
		r.ShareEstimate(d.area, d.estimate)
	}
	r.recordFaultEffects(d)
	r.recordAwards(d)
	if d.mayRetest {
		r.retestSuspects(d)
	}
	r.releaser.AmendPlans(d.ownPlans, d.proposals)
	r.probeFaults(d)
	d.wakeAt = min(d.wakeAt, r.sendPolls(d))
	if d.transfer != nil {
		r.startTransfer(d)
	} else if !d.isLimited || slices.ContainsFunc(d.steps, d.isFirstAttempt) {
		r.endSearchSeries(d.area)
	}
	if d.lacksCapacity || len(d.steps) > 0 {
		r.addCompetitors(d.backups, d.area)
	}
	if !d.needsReview {
		return
	}
	if reviewAt := r.scheduleReview(d); d.wakeAt < reviewAt {
		for _, segment := range d.area { // Any of them may be restored before then.
			r.DueAreas.Schedule(segment, d.wakeAt)
		}
	}
}
