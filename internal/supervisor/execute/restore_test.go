package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestMaskedFaultIsFoundByLineTests(t *testing.T) {
	f := startFixture(t)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.playFault("a3")
	f.expectDead("a2 a3")
	expectEqual(t, "the condition of a2", f.getSegment("a2").Condition, statepb.Condition_CONDITION_FAULTED)
}

func TestIsolationGoesAroundASilentSwitchWhileClosingIsStopped(t *testing.T) {
	f := startFixture(t)
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: &fenmarkv1.WriteOptions{Reason: "test"}}, "")
	f.cutRadio("a23")
	f.playFault("a2")
	f.expectDead("a1 a2 a3 a4")
	expectEqual(t, "whether a12 or a34 is closed", f.getSwitch("a12").Closed || f.getSwitch("a34").Closed, false)
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.advanceTime(settleTime)
	f.expectDead("a2 a3")
}

func TestStuckTieGivesWayToAnother(t *testing.T) {
	for _, id := range []string{"ab", "ac"} {
		t.Run(id, func(t *testing.T) {
			f := startFixture(t)
			f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{id}})
			f.playFault("a3")
			f.expectDead("a3")
		})
	}
}

func TestLowerForecastRestoresLoadThatALimitLeftDead(t *testing.T) {
	f := startFixture(t, limitBackup, func(network *grid.Network) { network.Feeders[2].RatingKVA = 1500 })
	f.scaleLoads(0.5, "a1", "a2", "a3", "a4", "b1", "c1")
	f.advanceTime(settleTime)
	f.playFault("a3")
	f.expectDead("a3 a4")
	f.sendWrite(&fenmarkv1.SetForecastRequest{Profile: []*fenmarkv1.SetForecastRequest_Step{{Scale: 0.6}}}, "")
	expectEqual(t, "the number of plans when the forecast is answered", len(f.getTerm().Draft.ActivePlans()), 1)
	f.advanceTime(settleTime)
	f.expectDead("a3")
}
