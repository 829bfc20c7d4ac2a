package supervisor

import (
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/supply"
)

func (s *Supervisor) newAdvisor(now time.Duration, current *state.State) *advice.Advisor {
	return s.newWorkerAdvisor(now, current, 0)
}

// newWorkerAdvisor uses the tools of the worker with that index.
func (s *Supervisor) newWorkerAdvisor(now time.Duration, current *state.State, worker int) *advice.Advisor {
	advisor := advice.New(current, s.tools[worker].Walker, func(sw grid.SwitchIndex) bool { return s.isSilent(now, sw) })
	// Silence counts from this replica's start, and a controller that it has never heard has shown it no voltage.
	advisor.SetUnheard(func(sw grid.SwitchIndex) bool {
		return !s.Links.Link(sw).IsHeard() || s.hasUnloggedVoltage(current, sw)
	})
	advisor.IsRevoked = s.config.IsRevoked
	advisor.HasEmptyBattery = func(sw grid.SwitchIndex) bool {
		remaining, isKnown := s.Links.Link(sw).GetBatteryRemaining(now)
		return isKnown && remaining == 0
	}
	return advisor
}

// hasUnloggedVoltage reports that the newest status of sw is ahead of current, and contradicts its supply of a side.
// After a restore, that lasts until the controller has repeated the events that the earlier cluster acknowledged.
func (s *Supervisor) hasUnloggedVoltage(current *state.State, sw grid.SwitchIndex) bool {
	status, record, sides := &s.Links.Link(sw).Status, current.Switch(sw), current.Model.Switches[sw].Segments
	return (status.Cabinet != record.Cabinet || status.Sequence > record.Sequence) &&
		(status.Live[grid.From] == current.IsDead(sides[grid.From]) ||
			status.Live[grid.To] == current.IsDead(sides[grid.To]))
}

// newLeaderAdvisor returns the Advisor of the leader's whole log.
func (s *Supervisor) newLeaderAdvisor(now time.Duration) *advice.Advisor {
	advisor := s.newAdvisor(now, s.Leader.Draft())
	advisor.Admission = meteredAdmission{s.Leader.Handler, &s.ReadCost}
	return advisor
}

// isSilent reports that operators are shown the controller of sw as silent.
func (s *Supervisor) isSilent(now time.Duration, sw grid.SwitchIndex) bool {
	uplinkAge, downlinkAge := s.GetLinkAges(now, sw)
	return advice.IsSilent(uplinkAge, downlinkAge, s.GetHeartbeat(sw))
}

// explainer returns the planner's reason for a dead segment.
type explainer func(grid.SegmentIndex) plan.Reason

// buildExplainer returns one that reuses the planner's explanation if that was valid at the time validAt.
func (s *Supervisor) buildExplainer(validAt time.Duration) explainer {
	return func(segment grid.SegmentIndex) plan.Reason {
		planned, isCached := s.Leader.FindExplanation(segment, validAt)
		if !isCached {
			planned = s.Leader.Explain(segment)
			s.ReadCost += explanationCost
		}
		return planned
	}
}

// explainSegment returns why a dead segment is dead. On a follower, Cause may be empty.
func (s *Supervisor) explainSegment(
	explain explainer, advisor *advice.Advisor, segment grid.SegmentIndex,
) advice.Reason {
	reason := advisor.ExplainSegment(segment)
	if reason.NeedsLeader && s.Leader != nil && s.Leader.Draft().IsDead(segment) {
		reason = advisor.CompleteReason(segment, reason, explain(segment))
	}
	return advisor.AddPossibleFault(segment, reason)
}

func (s *Supervisor) describeOutage(
	now time.Duration, explain explainer, advisor *advice.Advisor, index grid.SegmentIndex,
) *fenmarkv1.DeadSegment {
	draft := s.Leader.Draft()
	segment, record := &draft.Model.Segments[index], draft.Segment(index)
	reason := s.explainSegment(explain, advisor, index)
	return &fenmarkv1.DeadSegment{
		Id: draft.Model.SegmentID(index), Feeder: GetFeederID(draft.Model, segment.Feeder), Kw: segment.KW, Customers: int32(segment.Customers),
		DeadSinceUnixMs: state.GetInterruptionStartMS(record), Incident: state.GetIncident(record), Held: record.Held,
		Unknown: !s.hasMatchingReading(now, advisor, index, record.Dead),
		Cause:   reason.Cause, Detail: reason.Detail, RejectedTies: reason.RejectedTies, NextAction: reason.NextAction,
		MayBeLive: advisor.HasUnsensedSupply(index),
		Supply:    advisor.Supply.GetSupply(index).Supply,
	}
}

// describePossibleOutage describes a segment that counts as live, and whose supply is unknown.
func describePossibleOutage(model *grid.Model, advisor *advice.Advisor,
	index grid.SegmentIndex) *fenmarkv1.DeadSegment {
	segment, reason := &model.Segments[index], advisor.ExplainUnknown(index)
	return &fenmarkv1.DeadSegment{
		Id: model.SegmentID(index), Feeder: GetFeederID(model, segment.Feeder), Kw: segment.KW,
		Customers: int32(segment.Customers), Supply: supply.Unknown, Unknown: true, MayBeLive: true,
		Cause: reason.Cause, Detail: "it may be dead or live: " + reason.Detail, NextAction: reason.NextAction,
	}
}
