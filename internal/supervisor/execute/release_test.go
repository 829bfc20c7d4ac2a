package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// leaveCloseInDoubt closes ab onto a4, and cuts off its controller and those of others during the travel.
func (f *fixture) leaveCloseInDoubt(others ...string) (restoreRadio func()) {
	f.openSwitch("a34")
	f.closeSwitch("ab", "")
	f.advanceTime(300 * time.Millisecond)
	defer f.advanceTime(settleTime)
	return f.cutRadio(append(others, "ab")...)
}

// checkSecondSupply returns the result of admission for ac, while ab is in doubt.
// Only the doubt may refuse it: ab has no line test that could be unanswered, and that of ac covers an unproved a4.
func checkSecondSupply(t *testing.T) error {
	f := startFixture(t, changeSwitch("ab", func(record *grid.SwitchRecord) { record.LineTest = new(false) }))
	f.leaveCloseInDoubt("a34", "ac")
	return release.New(f.getTerm()).CheckClose(f.model.SwitchByID["ac"], release.ByOperator)
}

func TestCloseInDoubtCountsAsClosed(t *testing.T) {
	if checkSecondSupply(t) == nil {
		t.Error("the close of ac is admitted, although ab may be closed")
	}
}

func limitBackup(network *grid.Network) { network.Feeders[1].RatingKVA = 1500 }

// Each case starts a transfer of a4 to ab that no planner has checked. Release must refuse it before it interrupts a4.
func TestTransferIsCheckedAtItsRelease(t *testing.T) {
	for name, c := range map[string]struct {
		changeNetwork func(*grid.Network)
		prepare       func(*fixture)
		isAllowed     bool
	}{
		"nothing": {isAllowed: true},
		"rating":  {changeNetwork: limitBackup},
		"tag":     {prepare: func(f *fixture) { f.placeTag("a4") }},
		"stopped closing": {prepare: func(f *fixture) {
			f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: &fenmarkv1.WriteOptions{Reason: "test"}}, "")
		}},
		"disabled backup": {prepare: func(f *fixture) {
			f.sendWrite(&fenmarkv1.SetModeRequest{Feeder: "b", Mode: fenmarkv1.Mode_MODE_DISABLED}, "")
		}},
		"silent tie": {prepare: func(f *fixture) { f.cutRadio("ab") }},
		"local tie":  {prepare: func(f *fixture) { f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab"}}) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, func(network *grid.Network) {
				if c.changeNetwork != nil {
					c.changeNetwork(network)
				}
			})
			if c.prepare != nil {
				c.prepare(f)
			}
			f.advanceTime(time.Second)
			steps := []plan.Step{{Switch: f.model.SwitchByID["a34"], UnderLoad: true}, {Switch: f.model.SwitchByID["ab"], Close: true}}
			release.New(f.getTerm()).StartSequence(statepb.Purpose_PURPOSE_RELIEF, steps, nil)
			f.advanceTime(settleTime)
			expectEqual(t, "whether a switch has moved", len(f.records) > 0, c.isAllowed)
			expectEqual(t, "the number of active plans", len(f.getTerm().Draft.ActivePlans()), 0)
			f.expectDead("")
		})
	}
}

func TestAutomaticCloseRespectsAHold(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a34")
	release.New(f.getTerm()).StartSequence(statepb.Purpose_PURPOSE_RELIEF, []plan.Step{{Switch: f.model.SwitchByID["ab"], Close: true}}, nil)
	f.advanceTime(settleTime)
	f.expectDead("a4")
}

// An open during a line test would leave it unknown which segments the test reached.
func TestOpenWaitsForTheLineTestThroughIt(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a23")
	f.playFault("a3")
	f.closeSwitch("ab", "")
	f.openSwitch("a34")
	f.expectTripsAndFailedTests(0, 1)
	expectEqual(t, "whether a34 is closed", f.getSwitch("a34").Closed, false)
}

func TestCloseWaitsForAnOpenInItsSection(t *testing.T) {
	f := startFixture(t, changeSwitch("a34", func(record *grid.SwitchRecord) { record.OpenMS = new(900.0) }))
	f.openSwitch("a23")
	f.playFault("a3")
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.closeSwitch("ab", "")
	f.advanceTime(settleTime)
	f.expectDead("a3")
	f.expectTripsAndFailedTests(0, 0)
}

func TestFailedCloseOfATransferPausesTheNextTransfer(t *testing.T) {
	f := startFixture(t)
	f.playFault("c1")
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ab"}})
	f.advanceTime(settleTime)
	steps := []plan.Step{{Switch: f.model.SwitchByID["a34"], UnderLoad: true}, {Switch: f.model.SwitchByID["ab"], Close: true}}
	release.New(f.getTerm()).StartSequence(statepb.Purpose_PURPOSE_TRANSFER, steps, []grid.SegmentIndex{f.model.GetSegmentOfBus("c1")})
	f.waitUntil(func() bool { return f.getSwitch("ab").Stuck })
	f.advanceTime(settleTime)
	f.expectDead("c1")
	pause := f.getTerm().ToLocalTime(f.getSegment("c1").Transfers.GetNotBeforeMs()) - f.getTerm().Now
	expectEqual(t, "whether the next transfer waits over 30 s", pause > 30*time.Second, true)
}
