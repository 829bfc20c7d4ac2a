// Package feeders does the leader's work on live feeders: it follows their measured
// load, relieves those that it overloads, and returns them to normal on request.
package feeders

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

const (
	// maxReviewsPerStep bounds the work of one step.
	maxReviewsPerStep = 16
	// A new leader reviews firstResumedCount feeders at once, and then one in each resumeInterval, since each review is a load flow.
	firstResumedCount = 256
	resumeInterval    = 500 * time.Microsecond
)

// Reviewer reviews the feeders that are due.
type Reviewer struct {
	*term.Term
	releaser     *release.Releaser
	reviewedAmps []uint32 // by feeder
	resumedCount int
}

// New returns the Reviewer of a term.
func New(t *term.Term, releaser *release.Releaser) *Reviewer {
	return &Reviewer{Term: t, releaser: releaser, reviewedAmps: make([]uint32, len(t.Model.Feeders))}
}

// resumeFeeders schedules the first review in this term of some more feeders.
func (r *Reviewer) resumeFeeders() {
	for allowedCount := firstResumedCount + int((r.Now-r.Since)/resumeInterval); r.resumedCount < min(allowedCount, len(r.Model.Feeders)); r.resumedCount++ {
		if feeder := grid.FeederIndex(r.resumedCount); r.Draft.Feeder(feeder).ReturnRequested {
			r.DueFeeders.Schedule(feeder, r.Now)
		} else {
			r.NoteCurrent(r.Model.Feeders[feeder].Breaker)
		}
	}
}

// Step reviews the feeders that are due, as far as its budget allows.
func (r *Reviewer) Step() {
	r.resumeFeeders()
	reviewCount := 0
	r.DueFeeders.RunDue(r.Now, func() bool { reviewCount++; return reviewCount <= maxReviewsPerStep }, func(feeder grid.FeederIndex) {
		r.reviewLoad(feeder)
		if r.Draft.Feeder(feeder).ReturnRequested {
			r.returnFeeder(feeder)
		}
	})
}
