package execute_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/switchio"
)

// reportLimitations restarts the controller of id on a device with limitations, as a changed point map does.
func (f *fixture) reportLimitations(id string, limitations switchio.Limitations) {
	f.cabinets[f.model.SwitchByID[id]].limitations = limitations
	f.startController(f.model.SwitchByID[id])
	f.advanceTime(5 * time.Second)
}

func (f *fixture) getMode(feeder string) state.Mode {
	return f.getTerm().Draft.FeederMode(f.model.FeederByID[feeder])
}

func TestUndeclaredLimitationDisablesTheFeedersOfItsSwitch(t *testing.T) {
	for bit := range switchio.LimitationBits {
		f := startFixture(t)
		f.reportLimitations("ab", 1<<bit)
		for feeder, expected := range map[string]state.Mode{"a": state.Disabled, "b": state.Disabled, "c": state.Automatic} {
			expectEqual(t, "the mode of feeder "+feeder, f.getMode(feeder), expected)
		}
		resume := &fenmarkv1.SetModeRequest{Feeder: "a", Mode: fenmarkv1.Mode_MODE_AUTOMATIC}
		f.sendWrite(resume, switchio.Limitations(1<<bit).String())
		f.playFault("a2")
		f.advanceTime(5 * time.Second)
		f.expectDead("a1 a2 a3 a4")

		f.reportLimitations("ab", 0)
		expectEqual(t, "the mode after the correction", f.getMode("a"), state.Disabled)
		f.sendWrite(resume, "")
		f.advanceTime(10 * time.Second)
		f.expectDead("a2")
	}
}

func TestDeclaredLimitationsChangeNoMode(t *testing.T) {
	f := startFixture(t, addReclosing("a23"), changeSwitch("a23", func(record *grid.SwitchRecord) {
		record.Indicator, record.Interlock = "none", "start"
	}))
	f.reportLimitations("a23", 1<<switchio.LimitationBits-1)
	expectEqual(t, "the mode", f.getMode("a"), state.Automatic)
}

func TestUndeclaredReclosingKeepsATagUnconfirmed(t *testing.T) {
	f := startFixture(t)
	f.reportLimitations("a-cb", switchio.Recloses)
	f.sendWrite(buildLiveLineTag("a3"), "")
	f.advanceTime(15 * time.Second)
	expectEqual(t, "the confirmation", f.getTerm().Draft.Tags()[0].Confirmed, false)
	f.reportLimitations("a-cb", 0)
	expectEqual(t, "the confirmation after the correction", f.getTerm().Draft.Tags()[0].Confirmed, true)
}

func TestUndeclaredReclosingKeepsATagUnconfirmedAfterARestartWithItsControllerSilent(t *testing.T) {
	f := startFixture(t)
	f.reportLimitations("a-cb", switchio.Recloses)
	f.beginEvent(scenario.Event{Type: scenario.RadioDown, Switches: []string{"a-cb"}})
	f.restartReplica()
	f.advanceTime(15 * time.Second)
	f.sendWrite(buildLiveLineTag("a3"), "")
	f.advanceTime(15 * time.Second)
	expectEqual(t, "the confirmation", f.getTerm().Draft.Tags()[0].Confirmed, false)
	f.sendWrite(&fenmarkv1.SetModeRequest{Feeder: "a", Mode: fenmarkv1.Mode_MODE_AUTOMATIC}, "reclose_s")
}

func TestModelKeepsTheReclosingThatATagHasBlocked(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb"))
	removeReclosing := changeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = nil })
	f.sendWrite(buildLiveLineTag("a3"), "")
	f.advanceTime(5 * time.Second)
	if reason := f.requestModelEdit(removeReclosing); !strings.Contains(reason, "would lose reclose_s") {
		t.Fatalf("the refusal is %q, expected one for reclose_s", reason)
	}
	f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: f.getTerm().Draft.Tags()[0].Id}, "")
	f.advanceTime(5 * time.Second)
	f.applyModelEdit(removeReclosing)
}
