package supervisor

import (
	"cmp"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/workers"
)

// rowsPerTask unfinished plans, or pending returns, take a worker about a millisecond.
const rowsPerTask = 64

// ListSecuredPlans returns the committed plans that changed after a version, with each applied plan at its previous
// version until its entry is secured. As with ListTags, the response is incomplete until complete has run.
func (s *Supervisor) ListSecuredPlans(
	now time.Duration, request *fenmarkv1.ListPlansRequest,
) (response *fenmarkv1.ListPlansResponse, complete func()) {
	model, afterVersion, mask := s.Committed.Model, request.GetAfterVersion(), s.BuildPlanMask()
	response = &fenmarkv1.ListPlansResponse{
		Version: s.Committed.Version, PrunedVersion: s.Committed.PrunedVersion(),
		PendingReturns: s.listPendingReturns(now),
	}
	finished, plans := slices.Clone(s.Committed.FinishedPlans(afterVersion)), s.describeActivePlans(now, afterVersion)
	return response, func() {
		for _, plan := range finished {
			plans = append(plans, DescribePlan(model, plan))
		}
		slices.SortFunc(plans, func(a, b *fenmarkv1.Plan) int { return cmp.Compare(a.Id, b.Id) })
		for _, plan := range plans {
			shown := mask.MaskPlan(plan)
			if shown != plan {
				response.Version = min(response.Version, plan.Version-1) // The next request must list the plan again.
			}
			if shown.GetVersion() > afterVersion {
				response.Plans = append(response.Plans, shown)
			}
		}
	}
}

// describeActivePlans describes, on workers, the unfinished plans that changed after a version.
func (s *Supervisor) describeActivePlans(now time.Duration, afterVersion uint64) []*fenmarkv1.Plan {
	active := slices.DeleteFunc(s.Committed.ActivePlans(), func(plan *statepb.Plan) bool {
		return plan.Version <= afterVersion
	})
	return describeOnWorkers(s, now, active, s.describePlan)
}

// describeOnWorkers returns the result of describe for each of items, with an Advisor of the committed state.
func describeOnWorkers[Item, Row any](
	s *Supervisor, now time.Duration, items []Item, describe func(*advice.Advisor, Item) Row,
) []Row {
	rows := make([]Row, len(items))
	s.config.Workers.RunTasks((len(items)+rowsPerTask-1)/rowsPerTask, func(worker, task int) {
		advisor := s.newWorkerAdvisor(now, s.Committed, worker)
		for i := task * rowsPerTask; i < min((task+1)*rowsPerTask, len(items)); i++ {
			rows[i] = describe(advisor, items[i])
		}
	})
	return rows
}

func (s *Supervisor) listPendingReturns(now time.Duration) []*fenmarkv1.PendingReturn {
	model := s.Committed.Model
	feeders := workers.SelectIndexes(s.config.Workers, len(model.Feeders), func(feeder grid.FeederIndex) bool {
		return s.Committed.Feeder(feeder).ReturnRequested
	})
	describeReturn := func(advisor *advice.Advisor, feeder grid.FeederIndex) *fenmarkv1.PendingReturn {
		pending := &fenmarkv1.PendingReturn{
			Feeder: model.Feeders[feeder].ID, Obstacle: advisor.ExplainPendingReturn(feeder),
		}
		for _, sw := range s.Committed.ListReturning(feeder) {
			pending.Switches = append(pending.Switches, model.Switches[sw].ID)
		}
		return pending
	}
	return describeOnWorkers(s, now, feeders, describeReturn)
}
