package release_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestCloseInDoubtCountsAsClosed(t *testing.T) {
	if leadertest.CheckSecondSupply(t) == nil {
		t.Error("the close of ac is admitted, although ab may be closed")
	}
}

// Each case starts a transfer of a4 to ab that no planner has checked. Release must refuse it before it interrupts a4.
func TestTransferIsCheckedAtItsRelease(t *testing.T) {
	for name, c := range map[string]struct {
		changeNetwork func(*grid.Network)
		prepare       func(*leadertest.Fixture)
		isAllowed     bool
	}{
		"nothing": {isAllowed: true},
		"rating":  {changeNetwork: leadertest.LimitBackup},
		"tag":     {prepare: func(f *leadertest.Fixture) { f.PlaceTag("a4") }},
		"stopped closing": {prepare: func(f *leadertest.Fixture) {
			f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: &fenmarkv1.WriteOptions{Reason: "test"}}, "")
		}},
		"disabled backup": {prepare: func(f *leadertest.Fixture) {
			f.SendWrite(&fenmarkv1.SetModeRequest{Feeder: "b", Mode: fenmarkv1.Mode_MODE_DISABLED}, "")
		}},
		"silent tie": {prepare: func(f *leadertest.Fixture) { f.CutRadio("ab") }},
		"local tie": {prepare: func(f *leadertest.Fixture) {
			f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab"}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, func(network *grid.Network) {
				if c.changeNetwork != nil {
					c.changeNetwork(network)
				}
			})
			if c.prepare != nil {
				c.prepare(f)
			}
			f.AdvanceTime(time.Second)
			steps := []plan.Step{{Switch: f.Model.SwitchByID["a34"], UnderLoad: true},
				{Switch: f.Model.SwitchByID["ab"], Close: true}}
			release.New(f.GetTerm()).StartSequence(statepb.Purpose_PURPOSE_RELIEF, steps, nil)
			f.AdvanceTime(leadertest.SettleTime)
			leadertest.ExpectEqual(t, "whether a switch has moved", len(f.Records) > 0, c.isAllowed)
			leadertest.ExpectEqual(t, "the number of active plans", len(f.GetTerm().Draft.ActivePlans()), 0)
			f.ExpectDead("")
		})
	}
}

func TestAutomaticCloseRespectsAHold(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a34")
	release.New(f.GetTerm()).StartSequence(statepb.Purpose_PURPOSE_RELIEF,
		[]plan.Step{{Switch: f.Model.SwitchByID["ab"], Close: true}}, nil)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a4")
}

// An open during a line test would leave it unknown which segments the test reached.
func TestOpenWaitsForTheLineTestThroughIt(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a23")
	f.PlayFault("a3")
	f.CloseSwitch("ab", "")
	f.OpenSwitch("a34")
	f.ExpectTripsAndFailedTests(0, 1)
	leadertest.ExpectEqual(t, "whether a34 is closed", f.GetSwitch("a34").Closed, false)
}

func TestCloseWaitsForAnOpenInItsSection(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a34",
		func(record *grid.SwitchRecord) { record.OpenMS = new(900.0) }))
	f.OpenSwitch("a23")
	f.PlayFault("a3")
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.CloseSwitch("ab", "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
	f.ExpectTripsAndFailedTests(0, 0)
}

func TestFailedCloseOfATransferPausesTheNextTransfer(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.PlayFault("c1")
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ab"}})
	f.AdvanceTime(leadertest.SettleTime)
	steps := []plan.Step{{Switch: f.Model.SwitchByID["a34"], UnderLoad: true},
		{Switch: f.Model.SwitchByID["ab"], Close: true}}
	release.New(f.GetTerm()).StartSequence(statepb.Purpose_PURPOSE_TRANSFER, steps,
		[]grid.SegmentIndex{f.Model.GetSegmentOfBus("c1")})
	f.WaitUntil(func() bool { return f.GetSwitch("ab").Stuck })
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("c1")
	pause := f.GetTerm().ToLocalTime(f.GetSegment("c1").Transfers.GetNotBeforeMs()) - f.GetTerm().Now
	leadertest.ExpectEqual(t, "whether the next transfer waits over 30 s", pause > 30*time.Second, true)
}
