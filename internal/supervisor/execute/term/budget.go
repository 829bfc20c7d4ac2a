package term

// The cost of an estimate grows with the events of its section, by a factor of a hundred if faults keep recurring there.
// A step therefore bounds the estimator's counted work, not the number of estimates. The count does not depend on the machine.

// maxEstimateWork is a few milliseconds of work.
const maxEstimateWork = 400_000

// GetEstimateWork returns the number of events and anchors that the timelines of all workers have read.
// None may be running.
func (t *Term) GetEstimateWork() (work int) {
	for _, tools := range t.WorkerTools {
		work += tools.timelineWork
	}
	return work
}

// NewCountBudget returns a function that returns true for its first count calls.
func NewCountBudget(count int) (hasBudget func() bool) {
	return func() bool { count--; return count >= 0 }
}

// StartEstimateBudget returns a function that reports whether the estimates since this call have done less than maxEstimateWork.
func (t *Term) StartEstimateBudget() (hasBudget func() bool) {
	limit := t.GetEstimateWork() + maxEstimateWork
	return func() bool { return t.GetEstimateWork() < limit }
}

// maxWalkWork is the number of segments that walks visit in a few milliseconds.
const maxWalkWork = 100_000

// StartWalkBudget returns a function that reports whether the walks since this call have visited under maxWalkWork segments.
func (t *Term) StartWalkBudget() (hasBudget func() bool) {
	limit := t.Walker.VisitCount + maxWalkWork
	return func() bool { return t.Walker.VisitCount < limit }
}
