package judge_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The radio is otherwise lossless, so no collector shows loss, and each silent link is ruled out after 2 s.
func TestNoLineTestMeetsASingleFaultBesideSilentSwitches(t *testing.T) {
	ids := []string{"a-cb", "a12", "a23", "a34"}
	for _, event := range []scenario.Event{{Type: scenario.RadioDown}, {Type: scenario.UplinkDown, Direction: "both"}} {
		for _, bus := range []string{"a1", "a2", "a3", "a4"} {
			for silentMask := 1; silentMask < 1<<len(ids); silentMask++ {
				event.Switches = nil
				for index, id := range ids {
					if silentMask>>index&1 == 1 {
						event.Switches = append(event.Switches, id)
					}
				}
				f := leadertest.StartFixture(t, leadertest.AddRecloser)
				f.BeginEvent(event)
				f.PlayFault(bus)
				f.AdvanceTime(leadertest.SettleTime)
				if count := f.CountRecords(leadertest.IsFailedTest); count != 0 {
					t.Errorf("with %s of %v, %d line tests met the fault in %s, expected 0", event.Type, event.Switches, count, bus)
				}
			}
		}
	}
}
