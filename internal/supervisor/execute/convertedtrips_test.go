package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// No switch retains the fault current that format 3 logged as a possible trip of two fuses.
func TestPossibleTripsOfFormat3WithNoPassageBecomeOneIncident(t *testing.T) {
	f := startFixture(t, addThreeLaterals)
	f.advanceTime(2 * time.Second)
	draft := f.getTerm().Draft
	for _, bus := range []string{"x", "y"} {
		draft.UpdateSwitch(f.model.SwitchByID["s-"+bus], func(record *statepb.Switch) {
			record.MayHaveTripped, record.TripZone = true, []int32{int32(f.model.GetSegmentOfBus(bus))}
			record.TripBeforeMs = uint64(draft.LogTime(f.now).Milliseconds())
		})
	}
	f.advanceTime(100 * time.Millisecond)
	f.restartReplica()
	f.waitUntil(func() bool { return f.replica.GetActiveLeader() != nil && f.getTerm().Draft.CountCandidates() > 0 })
	f.advanceTime(compactionTime)
	expectEqual(t, "the number of candidates", f.getTerm().Draft.CountCandidates(), 2)
	expectEqual(t, "the number of incidents", len(f.getTerm().Draft.ListLateralIncidents()), 1)

	f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "x")
	draft = f.getTerm().Draft
	expectEqual(t, "whether s-x has blown", draft.HasBlown(f.model.SwitchByID["s-x"]), true)
	expectEqual(t, "whether s-y may have tripped", draft.MayHaveTripped(f.model.SwitchByID["s-y"]), true)
}
