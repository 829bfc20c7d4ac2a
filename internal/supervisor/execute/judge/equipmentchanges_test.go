package judge_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/switchio"
)

func setIndicator(id, indicator string) func(*grid.Network) {
	return leadertest.ChangeSwitch(id, func(record *grid.SwitchRecord) { record.Indicator = indicator })
}

func TestAddedIndicatorClearsNoEarlierFault(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.RemoveController("a23"),
		setIndicator("a12", "none"))
	f.PlayFault("a2")
	f.ApplyModelEdit(setIndicator("a12", "directional"))
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a1 a2 a3")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestMissingIndicatorClearsNothingBehindIt(t *testing.T) {
	for _, isReportedByDevice := range []bool{true, false} {
		f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
		f.BeginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"a12"}, Mode: scenario.ModeMiss})
		if sw := f.Model.SwitchByID["a12"]; isReportedByDevice {
			f.Cabinets[sw].Limitations = switchio.LacksIndicator
			f.StartController(sw)
		}
		f.SetFeederMode("a", fenmarkv1.Mode_MODE_DISABLED)
		f.AdvanceTime(leadertest.SettleTime)
		f.PlayFault("a2")
		leadertest.ExpectEqual(t, "whether a2 is located", f.GetVerdict("a2") >= estimate.InZone, isReportedByDevice)
		f.ApplyModelEdit(setIndicator("a12", "none"))
		f.SetFeederMode("a", fenmarkv1.Mode_MODE_AUTOMATIC)
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectDead("a1 a2")
		f.ExpectTripsAndFailedTests(1, 0)
	}
}
