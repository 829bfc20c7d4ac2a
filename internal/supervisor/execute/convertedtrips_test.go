package execute_test

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/knownbug"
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
	knownbug.ExpectFailure(t, "upgrade-splits-possible-trip", func() error {
		if count := len(f.getTerm().Draft.ListLateralIncidents()); count != 1 {
			return fmt.Errorf("the log has %d lateral incidents, expected 1", count)
		}
		return nil
	})
}
