package leadertest

import (
	"fmt"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

func (f *Fixture) GetOnlyActivePlan() *statepb.Plan {
	f.T.Helper()
	plans := f.GetTerm().Draft.ActivePlans()
	if len(plans) != 1 {
		f.T.Fatalf("the active plans are %v, expected one", plans)
	}
	return plans[0]
}

func (f *Fixture) CountMovesOf(id string) int {
	return f.CountRecords(func(r trace.Record) bool { return r.Type == trace.TypeSwitch && r.Switch == id })
}

func (f *Fixture) GetTerm() *term.Term { return f.Replica.GetActiveLeader().GetTerm() }

func (f *Fixture) GetSwitch(id string) *statepb.Switch {
	return f.GetTerm().Draft.Switch(f.Model.SwitchByID[id])
}

func (f *Fixture) GetSegment(bus string) *statepb.Segment {
	return f.GetTerm().Draft.Segment(f.Model.GetSegmentOfBus(bus))
}

func (f *Fixture) GetVerdict(bus string) estimate.Verdict {
	return f.GetTerm().NewEstimate().GetVerdict(f.Model.GetSegmentOfBus(bus))
}

func (f *Fixture) ListEvents(id string) []switchio.Event {
	return f.GetTerm().Draft.Observation(f.Model.SwitchByID[id]).Events
}

func (f *Fixture) CountRecords(isMatch func(trace.Record) bool) int {
	return len(f.Records) - len(slices.DeleteFunc(slices.Clone(f.Records), isMatch))
}

func IsFailedTest(record trace.Record) bool { return record.Type == trace.TypeLineTestFailed }

func IsGrantOpen(record trace.Record) bool { return record.Cause == trace.CauseGrant }

// GetNextAction asks about the one dead segment of bus, as the console does.
func (f *Fixture) GetNextAction(bus string) *fenmarkv1.NextAction {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.ListOutagesRequest{Buses: []string{bus}}, "")
	return f.Response.Message.(*fenmarkv1.ListOutagesResponse).Segments[0].NextAction
}

func (f *Fixture) CountCause(cause trace.Cause) int {
	return f.CountRecords(func(record trace.Record) bool { return record.Cause == cause })
}

// DescribeReadings returns what the switch id has sensed, without the order that its sensors' random delays give it.
func (f *Fixture) DescribeReadings(id string) (description string) {
	var passages []switchio.Direction
	for _, event := range f.ListEvents(id) {
		if event.Passage != switchio.NoPassage {
			passages = append(passages, event.Passage)
		}
		description = fmt.Sprintf("%v %v %v %v %d", event.Closed, event.Cause, event.Live, event.LossCounts, passages)
	}
	return description
}
