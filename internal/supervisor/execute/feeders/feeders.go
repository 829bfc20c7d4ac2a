// Package feeders does the leader's work on live feeders: it follows their measured
// load, relieves those that it overloads, and returns them to normal on request.
package feeders

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// maxReviewsPerStep bounds the work of one step.
const maxReviewsPerStep = 16

// Reviewer reviews the feeders that are due.
type Reviewer struct {
	*term.Term
	releaser     *release.Releaser
	reviewedAmps []uint32 // by feeder
}

// New returns the Reviewer of a term.
func New(t *term.Term, releaser *release.Releaser) *Reviewer {
	r := &Reviewer{Term: t, releaser: releaser, reviewedAmps: make([]uint32, len(t.Model.Feeders))}
	for i := range t.Model.Feeders {
		if feeder := grid.FeederIndex(i); t.Draft.Feeder(feeder).ReturnRequested {
			t.DueFeeders.Schedule(feeder, t.Now)
		} else {
			r.NoteCurrent(t.Model.Feeders[i].Breaker)
		}
	}
	return r
}

// Step reviews the feeders that are due, as far as its budget allows.
func (r *Reviewer) Step() {
	reviewCount := 0
	r.DueFeeders.RunDue(r.Now, func() bool { reviewCount++; return reviewCount <= maxReviewsPerStep }, func(feeder grid.FeederIndex) {
		r.reviewLoad(feeder)
		if r.Draft.Feeder(feeder).ReturnRequested {
			r.returnFeeder(feeder)
		}
	})
}
