package supervisor

import (
	"errors"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

const (
	// A list is charged 1/assumedWorkerCount of its work on workers, so that its progress is the same on any machine.
	assumedWorkerCount = 4
	// The feeders of one task share an Advisor, and with it the walks of a large dead region.
	feedersPerTask  = 8
	maxBatchFeeders = 256
)

// selectOutageBatch returns the next feeders of query. They may cost up to maxCost, and about fill its page.
func (s *Supervisor) selectOutageBatch(query *OutageQuery, pageSize, maxCost int) (feeders []grid.FeederIndex) {
	draft, rowCount, cost := s.Leader.Draft(), query.rowCount, 0
	budget := max(1, maxCost-s.ReadCost-explanationCost) // The batch also waits for its last task.
	for index := len(query.parts); index < query.feederCount && len(feeders) < maxBatchFeeders &&
		rowCount < pageSize && cost/assumedWorkerCount < budget; index++ {
		feeder := query.getFeeder(index)
		segments, deadCount := query.selected[feeder], 0
		if query.selected == nil {
			segments = draft.Model.Feeders[feeder].Segments
		}
		for _, segment := range segments {
			if draft.IsDead(segment) {
				deadCount++
			}
		}
		feeders, rowCount = append(feeders, feeder), rowCount+deadCount
		cost += len(segments)/segmentsPerCost + rowsPerOutage*deadCount + explanationCost*min(deadCount, 1)
	}
	return feeders
}

// unavailableAdmission notes that an Advisor on a worker has needed the leader's admission, which is serial.
type unavailableAdmission struct{ isNeeded bool }

var errAdmissionUnavailable = errors.New("admission does not run on a worker")

func (a *unavailableAdmission) CheckManualClose(grid.SwitchIndex, []grid.SwitchIndex, []grid.SwitchIndex) error {
	return a.CheckCompletedClose(grid.None)
}

func (a *unavailableAdmission) CheckCompletedClose(grid.SwitchIndex) error {
	a.isNeeded = true
	return errAdmissionUnavailable
}

// outageAttempt is a feeder's part from a worker. It is valid only if it lacks nothing.
type outageAttempt struct {
	feederOutages
	unexplained    []grid.SegmentIndex
	needsAdmission bool
}

// describeOutageBatch is describeFeederOutages for each of feeders. It describes them on workers, has the planner
// explain what that lacked, and repeats those. advisor, the leader's, takes the ones with a close by hand.
func (s *Supervisor) describeOutageBatch(
	now time.Duration, advisor *advice.Advisor, query *OutageQuery, feeders []grid.FeederIndex,
) (parts []feederOutages) {
	attempts := make([]*outageAttempt, len(feeders))
	for index, feeder := range feeders {
		attempts[index] = &outageAttempt{feederOutages: feederOutages{feeder: feeder}}
	}
	s.attemptOutages(now, query, attempts)
	var unexplained []grid.SegmentIndex
	var repeated []*outageAttempt
	for _, attempt := range attempts {
		unexplained = append(unexplained, attempt.unexplained...)
		if len(attempt.unexplained) > 0 && !attempt.needsAdmission {
			repeated = append(repeated, attempt)
		}
	}
	if len(unexplained) > 0 {
		s.ReadCost += explanationCost * (1 + s.Leader.ExplainAreas(unexplained)/assumedWorkerCount)
		s.attemptOutages(now, query, repeated)
	}
	for _, attempt := range attempts {
		part := attempt.feederOutages
		if attempt.needsAdmission || len(attempt.unexplained) > 0 {
			part = s.describeFeederOutages(now, s.buildExplainer(query.startedAt), advisor, query, part.feeder)
			s.ReadCost += part.cost
		}
		parts = append(parts, part)
	}
	return parts
}

// attemptOutages replaces each of attempts.
func (s *Supervisor) attemptOutages(now time.Duration, query *OutageQuery, attempts []*outageAttempt) {
	tasks := slices.Collect(slices.Chunk(attempts, feedersPerTask))
	s.config.Workers.RunTasks(len(tasks), func(worker, task int) {
		var advisor *advice.Advisor
		var admission unavailableAdmission
		for _, attempt := range tasks[task] {
			if advisor == nil || admission.isNeeded { // Its caches may hold a reason that rests on that refusal.
				advisor = s.newWorkerAdvisor(now, s.Leader.Draft(), worker)
				advisor.Admission, admission.isNeeded = &admission, false
			}
			attempt.unexplained = nil
			attempt.feederOutages = s.describeFeederOutages(now, func(segment grid.SegmentIndex) plan.Reason {
				planned, isCached := s.Leader.FindExplanation(segment, query.startedAt)
				if !isCached {
					attempt.unexplained = append(attempt.unexplained, segment)
				}
				return planned
			}, advisor, query, attempt.feeder)
			attempt.needsAdmission = admission.isNeeded
		}
	})
	cost := 0
	for _, attempt := range attempts {
		cost += attempt.cost
	}
	s.ReadCost += cost / max(1, min(len(tasks), assumedWorkerCount))
}
