package judge_test

import (
	"errors"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// playEarlyMarkCase plays text, which must leave a2 dead and a2-a3 marked closed but open. The crew then
// closes a2-a3, and finalSteps let automation supply a2. It returns an unsafe command that follows, or nil.
func playEarlyMarkCase(t *testing.T, text string, finalSteps ...string) error {
	c := leadertest.ParseCrewCase(text)
	p := startMarkPlayer(t, c)
	for _, step := range c.Steps {
		if err := p.playMarkStep(step); err != nil {
			p.LogProgress("not checked: %v", err) // TestEarlyClosedMarkKeepsAPossibleTrip checks the list of outages.
		}
	}
	p.MoveInPlant(p.Model.SwitchByID["a2-a3"], true)
	for _, step := range append(finalSteps, "wait - 60s") {
		p.Violation = nil
		if err := p.PlaySteps(step); errors.Is(err, leadertest.ErrUnsafeCommand) {
			return err
		}
	}
	return nil
}

func TestEarlyFuseMarkAllowsNoUntestedClose(t *testing.T) {
	const prefix = "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse a2-b1:tie | false | fault a4, premark a2-a3, wait - 120s, "
	for _, outage := range []string{"open a1-a2", "restart -, open a1-a2", "fault a2"} {
		t.Run(outage, func(t *testing.T) {
			t.Parallel()
			if err := playEarlyMarkCase(t, prefix+outage+", wait - 60s", "repair a2", "repair a5", "release a2"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestRepairReportRestoresAnInspectedLateral(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a2-a4:fuse | false | fault a3, open a2-a3")
	p.SendWrite(leadertest.NewClosedMark("a2-a4"), "")
	p.CheckError(p.PlaySteps("wait - 120s", "open a1-a2", "repair a4", "release a2", "wait - 60s"))
	p.ExpectOutages("a3:faulted")
}

func TestEarlyClosedMarkKeepsAnUnprovedVerdict(t *testing.T) {
	for _, history := range []string{"wait - 1s", "open a1-a2, wait - 15s, release a2, wait - 120s"} {
		t.Run(history, func(t *testing.T) {
			t.Parallel()
			text := "a1-a2:remote a2-a3:manual a3-b1:tie | false | " + history +
				", silence a3-b1, open a2-a3, close a3-b1, fault a3, premark a2-a3, wait - 120s, move a3-b1, mark -, open a1-a2, wait - 60s"
			if err := playEarlyMarkCase(t, text, "repair b1", "release a2", "release a3"); err != nil {
				t.Error(err)
			}
		})
	}
}

// The fuse a23 is marked open while it is closed. It blows for a fault in a3 just before the breaker trips for one in a1.
func TestExitTowardAnUnprovedOpenMarkBalancesOnlyOneEntry(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a23", "recloser"), leadertest.RemoveLineTests)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.AdvanceTime(20 * time.Millisecond)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of moves of a-cb", f.CountMovesOf("a-cb"), 1)
}

func TestUnprovedOpenMarkWithNoProtectionBeyondItStrandsNoZone(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddLateral("a3", "x"),
		leadertest.RemoveController("s-x"),
		leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.Indicator = grid.IndicatorNone.String() }))
	f.MoveByHand("s-x", scenario.PositionOpen)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.PlayFault("a2")
	f.ExpectDead("a2 x")
}
