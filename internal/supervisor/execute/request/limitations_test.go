package request_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/switchio"
)

// reportLimitations restarts the controller of id on a device with limitations, as a changed point map does.
func reportLimitations(f *leadertest.Fixture, id string, limitations switchio.Limitations) {
	f.Cabinets[f.Model.SwitchByID[id]].Limitations = limitations
	f.StartController(f.Model.SwitchByID[id])
	f.AdvanceTime(5 * time.Second)
}

func getMode(f *leadertest.Fixture, feeder string) state.Mode {
	return f.GetTerm().Draft.FeederMode(f.Model.FeederByID[feeder])
}

func TestUndeclaredLimitationDisablesTheFeedersOfItsSwitch(t *testing.T) {
	for bit := range switchio.LimitationBits {
		f := leadertest.StartFixture(t)
		reportLimitations(f, "ab", 1<<bit)
		for feeder, expected := range map[string]state.Mode{"a": state.Disabled, "b": state.Disabled, "c": state.Automatic} {
			leadertest.ExpectEqual(t, "the mode of feeder "+feeder, getMode(f, feeder), expected)
		}
		resume := &fenmarkv1.SetModeRequest{Feeder: "a", Mode: fenmarkv1.Mode_MODE_AUTOMATIC}
		f.SendWrite(resume, switchio.Limitations(1<<bit).String())
		f.PlayFault("a2")
		f.AdvanceTime(5 * time.Second)
		f.ExpectDead("a1 a2 a3 a4")

		reportLimitations(f, "ab", 0)
		leadertest.ExpectEqual(t, "the mode after the correction", getMode(f, "a"), state.Disabled)
		f.SendWrite(resume, "")
		f.AdvanceTime(10 * time.Second)
		f.ExpectDead("a2")
	}
}

func TestDeclaredLimitationsChangeNoMode(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a23"),
		leadertest.ChangeSwitch("a23", func(record *grid.SwitchRecord) {
			record.Indicator, record.Interlock = "none", "start"
		}))
	reportLimitations(f, "a23", 1<<switchio.LimitationBits-1)
	leadertest.ExpectEqual(t, "the mode", getMode(f, "a"), state.Automatic)
}

func TestUndeclaredReclosingKeepsATagUnconfirmed(t *testing.T) {
	f := leadertest.StartFixture(t)
	reportLimitations(f, "a-cb", switchio.Recloses)
	f.SendWrite(leadertest.BuildLiveLineTag("a3"), "")
	f.AdvanceTime(15 * time.Second)
	leadertest.ExpectEqual(t, "the confirmation", f.GetTerm().Draft.Tags()[0].Confirmed, false)
	reportLimitations(f, "a-cb", 0)
	leadertest.ExpectEqual(t, "the confirmation after the correction", f.GetTerm().Draft.Tags()[0].Confirmed, true)
}

func TestUndeclaredReclosingKeepsATagUnconfirmedAfterARestartWithItsControllerSilent(t *testing.T) {
	f := leadertest.StartFixture(t)
	reportLimitations(f, "a-cb", switchio.Recloses)
	f.BeginEvent(scenario.Event{Type: scenario.RadioDown, Switches: []string{"a-cb"}})
	f.RestartReplica()
	f.AdvanceTime(15 * time.Second)
	f.SendWrite(leadertest.BuildLiveLineTag("a3"), "")
	f.AdvanceTime(15 * time.Second)
	leadertest.ExpectEqual(t, "the confirmation", f.GetTerm().Draft.Tags()[0].Confirmed, false)
	f.SendWrite(&fenmarkv1.SetModeRequest{Feeder: "a", Mode: fenmarkv1.Mode_MODE_AUTOMATIC}, "reclose_s")
}

func TestModelKeepsTheReclosingThatATagHasBlocked(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"))
	removeReclosing := leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = nil })
	f.SendWrite(leadertest.BuildLiveLineTag("a3"), "")
	f.AdvanceTime(5 * time.Second)
	if reason := f.RequestModelEdit(removeReclosing); !strings.Contains(reason, "would lose reclose_s") {
		t.Fatalf("the refusal is %q, expected one for reclose_s", reason)
	}
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: f.GetTerm().Draft.Tags()[0].Id}, "")
	f.AdvanceTime(5 * time.Second)
	f.ApplyModelEdit(removeReclosing)
}

func TestDeviceThatShowsNoReclosingDisablesItsFeeder(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"))
	reportLimitations(f, "a-cb", switchio.Trips|switchio.Recloses)
	leadertest.ExpectEqual(t, "the mode with reclosing shown", getMode(f, "a"), state.Automatic)
	reportLimitations(f, "a-cb", switchio.Trips)
	f.SendWrite(&fenmarkv1.SetModeRequest{Feeder: "a", Mode: fenmarkv1.Mode_MODE_AUTOMATIC}, "the inputs of reclosing")
	leadertest.ExpectEqual(t, "the mode", getMode(f, "a"), state.Disabled)
}
