package restore

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// reviewInterval is how often dead healthy load is planned again with no event, since cold load decays and the forecast moves.
const reviewInterval = 2 * time.Second

// review is an area as it was last planned. Each member counts by itself, since any may be restored or planned again meanwhile.
type review struct {
	dueAt time.Duration
	// round is the number of the round that planned segments.
	round    uint64
	segments []grid.SegmentIndex
}

func (r *Restorer) scheduleReview(area []grid.SegmentIndex) {
	r.reviews = append(r.reviews, review{r.Now + reviewInterval, r.marks[area[0]].round, area})
}

// getReviewDeadline returns when the first segment of the first review is due, or term.NoDeadline.
func (r *Restorer) getReviewDeadline() time.Duration {
	for ; len(r.reviews) > 0; r.reviews = r.reviews[1:] {
		for first := &r.reviews[0]; len(first.segments) > 0; first.segments = first.segments[1:] {
			if r.marks[first.segments[0]].round == first.round {
				return first.dueAt
			}
		}
	}
	return term.NoDeadline
}

// takeReviews appends to seeds up to count segments whose review is due.
func (r *Restorer) takeReviews(seeds []grid.SegmentIndex, count int) []grid.SegmentIndex {
	for ; count > 0 && r.getReviewDeadline() <= r.Now; count-- {
		first := &r.reviews[0]
		seeds, first.segments = append(seeds, first.segments[0]), first.segments[1:]
	}
	return seeds
}
