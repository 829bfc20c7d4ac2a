package restore

import (
	"cmp"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// When more areas are due than a step can plan, the outages in progress go first: the oldest, and among
// those of about one age the heaviest. Finishing one ends its reports, polls and repeated planning.
const (
	// An outage counts as in progress for progressTime. An older one waits up to that long behind those.
	progressTime = 15 * time.Second
	// A segment of typicalWeight is ranked half of maxWeightCredit earlier than one with no load.
	typicalWeight   = 1000
	maxWeightCredit = time.Second
	// The leader counts as backlogged for backlogHold after backlogSeedCount segments were due at once,
	// or statuses waited for backlogInputDelay.
	backlogInputDelay = 100 * time.Millisecond
	backlogSeedCount  = 256
	backlogHold       = time.Second
	// After overloadTime, longer than a failover's backlog, an area is planned at most once in backlogPause.
	overloadTime = 3 * time.Second
	backlogPause = 300 * time.Millisecond
	// Each round waits for its longest search, so a search then gets overloadWorkLimit, and none is made for a transfer.
	overloadWorkLimit = plan.DefaultWorkLimit / 8
)

// maxRanksPerRound bounds the time of rankDueAreas to a few milliseconds, if most of a utility is due at once.
const maxRanksPerRound = 16_384

// rankDueAreas moves the due areas to the backlog.
func (r *Restorer) rankDueAreas() {
	r.DueAreas.RunDue(r.Now, term.NewCountBudget(maxRanksPerRound), func(segment grid.SegmentIndex) {
		if r.isPlannedWithAnchor(segment) {
			if segment = r.Draft.Laterals.GetAnchor(segment); r.backlog.IsScheduled(segment) {
				return
			}
		}
		rank, weight := r.Now, r.Model.Segments[segment].Weight
		if age := r.Draft.GetOutageAge(r.Draft.Segment(segment)); age < progressTime || len(r.Draft.PlansServing(segment)) > 0 {
			rank -= min(max(age, 0), progressTime) + progressTime
		}
		if r.awaitsBreakerOpen(segment) {
			rank = r.Now - 3*progressTime // Before every other area, since the batteries end.
		}
		r.backlog.Schedule(segment, rank-time.Duration(float64(maxWeightCredit)*weight/(weight+typicalWeight)))
	})
}

// isPlannedWithAnchor reports a segment of an ordinary lateral that is in every area of its anchor. Three quarters of
// a dead feeder's segments are, and the anchor stands for them in the backlog.
func (r *Restorer) isPlannedWithAnchor(segment grid.SegmentIndex) bool {
	laterals := r.Draft.Laterals
	return laterals.Contains(segment) && !laterals.HasSwitchAbove(r.Model, segment, func(sw grid.SwitchIndex) bool {
		sides := r.Model.Switches[sw].Segments
		return !r.Draft.IsClosed(sw) || !r.Draft.IsDead(sides[grid.From]) || !r.Draft.IsDead(sides[grid.To])
	})
}

// maxResumedCount is too few segments to make a backlog, which would defer their searches again.
const maxResumedCount = backlogSeedCount / 8

// resumeDeferredSearches has some of the areas planned again whose search an overload deferred, once that has ended.
func (r *Restorer) resumeDeferredSearches() {
	if !r.isBacklogged() && !r.hasBacklog() {
		r.deferredSearches.RunDue(r.Now, term.NewCountBudget(maxResumedCount), func(segment grid.SegmentIndex) {
			r.DueAreas.Schedule(segment, r.Now)
		})
	}
}

func (r *Restorer) hasBacklog() bool { return r.backlog.GetDeadline() != term.NoDeadline }

// isBacklogged reports that areas have lately waited for their planning. Separate outages are then planned separately, which is faster.
func (r *Restorer) isBacklogged() bool { return r.Now < r.backloggedUntil }

// isOverloaded reports a lasting backlog, under which one decision should take several reports of its area.
func (r *Restorer) isOverloaded() bool {
	return r.isBacklogged() &&
		r.backloggedUntil-backlogHold-r.backloggedSince >= cmp.Or(r.Thresholds.OverloadTime, overloadTime)
}
