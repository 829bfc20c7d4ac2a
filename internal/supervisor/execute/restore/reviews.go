package restore

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// A review plans dead load again with no event at its switches. Outages can stay open for days, so the reviews and the
// polls of an unchanged area back off, and then end. journal/idle-outages.md has the measurements.

const (
	// reviewInterval is the interval at level 0. Each further level doubles it.
	reviewInterval = 2 * time.Second
	// maxSuppliedReviewLevel gives the longest delay of a review after a change at a watched source.
	maxSuppliedReviewLevel = 3
	// An area at lastReviewLevel has no further timed review.
	lastReviewLevel = 7
	// An area beside no supply depends only on its own switches, so its reviews back off this many times as fast.
	unsuppliedBackoffFactor = 4
	// An area waits for answers that wake none for at least 1/answerAgeDivisor of the time since its last change.
	answerAgeDivisor = 4
	// A review may always wait for 1/outageAgeDivisor of the age of the area's latest outage.
	outageAgeDivisor = 50
)

// review is an area as it was last planned. Each member counts by itself, since any may be restored or planned again meanwhile.
type review struct {
	dueAt time.Duration
	// round is the number of the round that planned segments.
	round    uint64
	segments []grid.SegmentIndex
}

// getLevel returns how often reviewInterval can be doubled within backoff, up to lastReviewLevel.
func getLevel(backoff time.Duration) (level int) {
	for level < lastReviewLevel && reviewInterval<<(level+1) <= backoff {
		level++
	}
	return level
}

// getReviewLevel returns how often reviewInterval is doubled for the area of d. Only one that awaits a timeout keeps
// the shortest interval for a while.
func (d *decision) getReviewLevel() int {
	switch {
	case d.mayAwaitTimeout():
		return getLevel(d.GetBackoff(d.area))
	case slices.ContainsFunc(d.area, d.bordersSupply):
		return getLevel(d.GetUnchangedTime(d.area))
	}
	return getLevel(d.GetUnchangedTime(d.area) * unsuppliedBackoffFactor)
}

// mayAwaitTimeout reports that a step, a reclosing sequence, a report or a refusal of the area of d is unresolved.
// Each of those can end by time alone. The extent of a failed test can change with each heartbeat.
func (d *decision) mayAwaitTimeout() bool {
	if len(d.steps)+len(d.ownPlans)+len(d.survey.AwaitingLockout)+len(d.failedSets) > 0 ||
		slices.ContainsFunc(d.polls, func(p poll) bool { return !d.Contacts.IsSilent(p.sw) }) {
		return true
	}
	for index, segment := range d.area {
		if s := &d.segments[index]; s.verdict == estimate.Pending || s.verdict == estimate.Provisional ||
			s.awaitsEvidence || slices.ContainsFunc(d.listOuterSwitches(segment), func(sw grid.SwitchIndex) bool {
			return d.Draft.IsInDoubt(sw) || d.Draft.IsReserved(sw) || d.releaser.GetRefusal(sw) != nil
		}) {
			return true
		}
	}
	return false
}

// getMinReviewLevel returns the level below which no wake takes the reviews of an old outage. The retries of a stuck
// switch would otherwise keep its area, and those that compete with it, at level 0 for days.
func (d *decision) getMinReviewLevel() int {
	age := term.NoDeadline
	for _, segment := range d.area {
		age = min(age, d.Draft.GetOutageAge(d.Draft.Segment(segment)))
	}
	return min(getLevel(age/outageAgeDivisor), maxSuppliedReviewLevel)
}

// bordersSupply reports a segment with no known fault that a controller in contact separates from a live one.
func (v *planView) bordersSupply(segment grid.SegmentIndex) bool {
	return !v.getSegment(segment).holdsFault &&
		slices.ContainsFunc(v.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return !v.Contacts.IsSilent(sw) && !v.IsDeadSwitch(sw)
		})
}

// sendPolls requests the statuses that d needs, and returns when its area is to be planned again without them, or
// term.NoDeadline. Above level 0 it polls once in each review interval, since each answer causes another decision.
func (r *Restorer) sendPolls(d *decision) time.Duration {
	mark, reviewLevel := &r.marks[d.area[0]], getLevel(d.GetBackoff(d.area))
	if reviewLevel > maxSuppliedReviewLevel && slices.ContainsFunc(d.area, d.bordersSupply) {
		reviewLevel = maxSuppliedReviewLevel
	}
	if reviewLevel > 0 && r.Now < mark.polledAt+reviewInterval<<reviewLevel {
		return term.NoDeadline
	}
	mark.polledAt = r.Now
	for _, poll := range d.polls {
		r.Contacts.RequestStatus(poll.sw, poll.delay, poll.isUrgent)
	}
	if len(d.polls) > 0 {
		r.MarkPolled(d.area)
	}
	return max(d.answersDueAt, r.Now+r.GetUnchangedTime(d.area)/answerAgeDivisor)
}

// prepareReview chooses what has the area of d reviewed next. It changes only d.
func (r *Restorer) prepareReview(d *decision) {
	if d.needsReview = slices.ContainsFunc(d.area, d.mayChangeByItself); !d.needsReview {
		return
	}
	level := d.getReviewLevel()
	if level > maxSuppliedReviewLevel && slices.ContainsFunc(d.area, d.bordersSupply) {
		// A step may stall. A bid fits the load that d has read, so no fall of that load follows an unused award.
		if d.approvalFrom > 0 || d.bid != nil || d.transfer != nil && len(d.transfer.Steps) > 0 {
			level = maxSuppliedReviewLevel
		} else {
			r.chooseWatchedSources(d)
		}
	}
	if d.lacksCapacity && d.watchedSources == nil && level > 0 {
		for _, source := range d.backups {
			d.awaitColdLoadEnd(r.Walker.ListSuppliedSegments(r.Draft.IsClosed, r.Model.Sources[source].Segment))
		}
	}
	d.reviewLevel = max(level, d.getMinReviewLevel())
}

// scheduleReview returns when the next timed review of the area of d is due, or term.NoDeadline.
func (r *Restorer) scheduleReview(d *decision) time.Duration {
	next := review{round: r.marks[d.area[0]].round, segments: d.area}
	for _, source := range d.watchedSources {
		others := slices.DeleteFunc(r.watchers[source], func(other review) bool { return !r.trimReview(&other) })
		r.watchers[source] = append(others, next)
	}
	if d.watchedSources != nil && r.Draft.HasUtilityAllowance() {
		r.watchUtilityLoad(d, next)
	}
	if d.reviewLevel == lastReviewLevel {
		return term.NoDeadline
	}
	next.dueAt = r.Now + reviewInterval<<d.reviewLevel
	r.reviews[d.reviewLevel] = append(r.reviews[d.reviewLevel], next)
	return next.dueAt
}

// findFirstReview returns the review whose first segment is due next, or nil.
func (r *Restorer) findFirstReview() (first *review) {
	for level := range r.reviews {
		queue := &r.reviews[level]
		for len(*queue) > 0 && !r.trimReview(&(*queue)[0]) {
			*queue = (*queue)[1:]
		}
		if len(*queue) > 0 && (first == nil || (*queue)[0].dueAt < first.dueAt) {
			first = &(*queue)[0]
		}
	}
	return first
}

// trimReview removes the leading segments that have been planned again, and reports whether any segment remains.
func (r *Restorer) trimReview(pending *review) bool {
	for len(pending.segments) > 0 && r.marks[pending.segments[0]].round != pending.round {
		pending.segments = pending.segments[1:]
	}
	return len(pending.segments) > 0
}

// getReviewDeadline returns when the next segment is due for a review, or term.NoDeadline.
func (r *Restorer) getReviewDeadline() time.Duration {
	if first := r.findFirstReview(); first != nil {
		return first.dueAt
	}
	return term.NoDeadline
}

// takeReviews appends to seeds up to count segments whose review is due.
func (r *Restorer) takeReviews(seeds []grid.SegmentIndex, count int) []grid.SegmentIndex {
	for ; count > 0; count-- {
		first := r.findFirstReview()
		if first == nil || first.dueAt > r.Now {
			break
		}
		seeds, first.segments = append(seeds, first.segments[0]), first.segments[1:]
	}
	return seeds
}
