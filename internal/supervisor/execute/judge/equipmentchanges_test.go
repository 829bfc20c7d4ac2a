package judge_test

import (
	"testing"
	"time"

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

// reportAfterModelEdit applies edit after playEvents, and before any controller has reported those events.
func reportAfterModelEdit(f *leadertest.Fixture, edit func(*grid.Network), playEvents func()) {
	var ids []string
	for _, device := range f.Model.Switches {
		if device.Remote {
			ids = append(ids, device.ID)
		}
	}
	restoreRadio := f.CutRadio(ids...)
	playEvents()
	f.ApplyModelEdit(edit)
	restoreRadio()
	f.AdvanceTime(leadertest.CompactionTime)
}

func TestAddedIndicatorClearsNoUnreportedFault(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, setIndicator("a23", "none"))
	reportAfterModelEdit(f, setIndicator("a23", "directional"), func() { f.PlayFault("a3") })
	f.ExpectTripsAndFailedTests(1, 0)
	f.ExpectDead("a2 a3")
}

func TestAddedIndicatorLocatesALaterFault(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, setIndicator("a23", "none"))
	f.ApplyModelEdit(setIndicator("a23", "directional"))
	f.PlayFault("a2")
	f.ExpectDead("a2")
}

func TestEndOfFuseSavingClearsNoUnreportedLateral(t *testing.T) {
	setFuseSaving := func(savesFuses bool) func(*grid.Network) {
		return leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.FuseSaving = savesFuses })
	}
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a1", "x"), leadertest.AddLateral("x", "y"),
		leadertest.AddReclosing("a-cb"), leadertest.RemoveLineTests, setFuseSaving(true))
	reportAfterModelEdit(f, setFuseSaving(false), func() {
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
		f.AdvanceTime(300 * time.Millisecond)
		f.MoveByHand("a-cb", scenario.PositionOpen)
		f.AdvanceTime(leadertest.SettleTime)
	})
	leadertest.ExpectEqual(t, "the verdict of x", f.GetVerdict("x"), estimate.Faulted)
}

func TestEndOfLatchedFlagsClearsNoUnreportedOutage(t *testing.T) {
	setLatchedFlags := func(isLatched bool) func(*grid.Network) {
		return leadertest.ChangeSwitch("a12", func(record *grid.SwitchRecord) { record.LatchedFlags = isLatched })
	}
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, setLatchedFlags(true),
		leadertest.ChangeSwitch("a34", func(record *grid.SwitchRecord) { record.Kind = "recloser" }))
	reportAfterModelEdit(f, setLatchedFlags(false), func() {
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
		f.PlayFault("a3")
	})
	leadertest.ExpectEqual(t, "the verdict of a2", f.GetVerdict("a2"), estimate.Unproved)
}
