package restore

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// ReplanIdleAreas plans each area that is not due within the delay of a watcher, and returns an error for the first
// whose decision changes the draft: some input of that area has changed with no wake. It is a check for the end of a
// simulation, and must follow a step that has proposed all changes.
func (r *Restorer) ReplanIdleAreas() error {
	soon, isDue := r.Now+reviewInterval<<maxSuppliedReviewLevel, map[grid.SegmentIndex]bool{}
	markDue := func(segment grid.SegmentIndex) { isDue[segment] = true }
	r.DueAreas.RunDue(soon, nil, markDue)
	r.backlog.RunDue(soon, nil, markDue)
	for _, queue := range r.reviews {
		for _, pending := range queue {
			if pending.dueAt <= soon && r.trimReview(&pending) {
				markDue(pending.segments[0])
			}
		}
	}
	firstRound := r.roundCount + 1
	for _, seed := range r.Draft.DeadSegments() {
		if r.marks[seed].round >= firstRound || r.Draft.HasChanges() {
			continue
		}
		current, area := r.startRound(), r.findArea([]grid.SegmentIndex{seed})
		r.addArea(current, area)
		if slices.ContainsFunc(area, func(segment grid.SegmentIndex) bool { return isDue[segment] }) {
			continue
		}
		decisions := r.decideAreas(current, false)
		if r.applyDecisions(decisions); r.Draft.HasChanges() {
			return fmt.Errorf("a wake of segment %s changes the log, with %d planned steps",
				r.Model.SegmentID(seed), len(decisions[0].steps))
		}
	}
	return nil
}
