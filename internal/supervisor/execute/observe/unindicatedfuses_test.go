package observe_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func removeIndicator(id string) func(*grid.Network) {
	return leadertest.ChangeSwitch(id, func(record *grid.SwitchRecord) { record.Indicator = "none" })
}

func TestSagAndDropInCurrentListFuseThatNoIndicatorFlags(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals, removeIndicator("a-cb"), removeIndicator("a12"))
	f.PlayFault("z")
	f.AdvanceTime(leadertest.CompactionTime)
	expectIncidents(f, "s-z s-x s-y 10-90")
	f.ExpectOutages("x:possible_trip y:possible_trip z:possible_trip")
}

func TestExplainedSagOpensNoIncidentAtBreakerWithNoIndicator(t *testing.T) {
	for name, bus := range map[string]string{"fuse behind an indicator": "w", "trip of another feeder": "b1"} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(
				t,
				leadertest.AddThreeLaterals,
				leadertest.AddFusedLateral("a3", "w"),
				removeIndicator("a-cb"),
				removeIndicator("a12"),
			)
			f.PlayFault(bus)
			f.AdvanceTime(leadertest.CompactionTime)
			expectIncidents(f, "")
		})
	}
}

func TestMarkRestrictsLateralOnlyIfNoIndicatorCoversIt(t *testing.T) {
	for id, expected := range map[string]estimate.Verdict{"a-cb": estimate.Unproved, "a23": estimate.Clear} {
		f := leadertest.StartFixture(t, leadertest.AddThreeLaterals, removeIndicator("a12"), removeIndicator(id))
		f.MarkPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.AdvanceTime(leadertest.SettleTime)
		leadertest.ExpectEqual(t, "the verdict of y with no indicator at "+id, f.GetVerdict("y"), expected)
		f.ReportRepair("y")
		leadertest.ExpectEqual(t, "the verdict of y after its report", f.GetVerdict("y"), estimate.Clear)
	}
}

func TestAddedIndicatorExcludesOnlyTheFusesOfLaterPassages(t *testing.T) {
	startFixture := func() *leadertest.Fixture {
		return leadertest.StartFixture(t, leadertest.AddFusedLateral("a1", "w"), leadertest.AddFusedLateral("a2", "x"),
			removeIndicator("a12"))
	}
	addIndicator := leadertest.ChangeSwitch("a12", func(record *grid.SwitchRecord) { record.Indicator = "directional" })
	f := startFixture()
	restoreRadio := f.CutRadio("a-cb", "a12")
	f.PlayFault("x")
	f.ApplyModelEdit(addIndicator)
	restoreRadio()
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectOutages("w:possible_trip x:possible_trip")

	f = startFixture()
	f.ApplyModelEdit(addIndicator)
	f.PlayFault("w")
	f.AdvanceTime(leadertest.CompactionTime)
	leadertest.ExpectEqual(t, "the verdict of x", f.GetVerdict("x"), estimate.Clear)
	f.CheckError(f.CheckLoggedDead("w"))
}
