package restore_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestMaskedFaultIsFoundByLineTests(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.PlayFault("a3")
	f.ExpectDead("a2 a3")
	leadertest.ExpectEqual(t, "the condition of a2", f.GetSegment("a2").Condition, statepb.Condition_CONDITION_FAULTED)
}

func TestIsolationGoesAroundASilentSwitchWhileClosingIsStopped(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: &fenmarkv1.WriteOptions{Reason: "test"}}, "")
	f.CutRadio("a23")
	f.PlayFault("a2")
	f.ExpectDead("a1 a2 a3 a4")
	leadertest.ExpectEqual(t, "whether a12 or a34 is closed", f.GetSwitch("a12").Closed ||
		f.GetSwitch("a34").Closed, false)
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2 a3")
}

func TestStuckTieGivesWayToAnother(t *testing.T) {
	for _, id := range []string{"ab", "ac"} {
		t.Run(id, func(t *testing.T) {
			f := leadertest.StartFixture(t)
			f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{id}})
			f.PlayFault("a3")
			f.ExpectDead("a3")
		})
	}
}

func TestLowerForecastRestoresLoadThatALimitLeftDead(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.LimitBackup,
		func(network *grid.Network) { network.Feeders[2].RatingKVA = 1500 })
	f.ScaleLoads(0.5, "a1", "a2", "a3", "a4", "b1", "c1")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a3")
	f.ExpectDead("a3 a4")
	f.SendWrite(&fenmarkv1.SetForecastRequest{Profile: []*fenmarkv1.SetForecastRequest_Step{{Scale: 0.6}}}, "")
	leadertest.ExpectEqual(t, "the number of plans when the forecast is answered", len(f.GetTerm().Draft.ActivePlans()), 1)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
}
