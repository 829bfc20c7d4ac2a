package observe_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// No switch retains the fault current that format 3 logged as a possible trip of two fuses.
func TestPossibleTripsOfFormat3WithNoPassageBecomeOneIncident(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	f.AdvanceTime(2 * time.Second)
	draft := f.GetTerm().Draft
	for _, bus := range []string{"x", "y"} {
		draft.UpdateSwitch(f.Model.SwitchByID["s-"+bus], func(record *statepb.Switch) {
			record.MayHaveTripped, record.TripZone = true, []int32{int32(f.Model.GetSegmentOfBus(bus))}
			record.TripBeforeMs = uint64(draft.LogTime(f.Now).Milliseconds())
		})
	}
	f.AdvanceTime(100 * time.Millisecond)
	f.RestartReplica()
	f.WaitUntil(func() bool { return f.Replica.GetActiveLeader() != nil && f.GetTerm().Draft.CountCandidates() > 0 })
	f.AdvanceTime(leadertest.CompactionTime)
	leadertest.ExpectEqual(t, "the number of candidates", f.GetTerm().Draft.CountCandidates(), 2)
	leadertest.ExpectEqual(t, "the number of incidents", len(f.GetTerm().Draft.ListLateralIncidents()), 1)

	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "x")
	draft = f.GetTerm().Draft
	leadertest.ExpectEqual(t, "whether s-x has blown", draft.HasBlown(f.Model.SwitchByID["s-x"]), true)
	leadertest.ExpectEqual(t, "whether s-y may have tripped", draft.MayHaveTripped(f.Model.SwitchByID["s-y"]), true)
}
