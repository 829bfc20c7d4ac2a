package release_test

import (
	"slices"
	"strconv"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// startReturn requests the return of feeder a, and returns the id of its plan.
func startReturn(f *leadertest.Fixture) (planID string) {
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.WaitUntil(func() bool { return len(f.GetTerm().Draft.ActivePlans()) > 0 })
	return strconv.FormatUint(f.GetOnlyActivePlan().Id, 10)
}

// approveProposals approves each proposed plan at once, for SettleTime.
func approveProposals(f *leadertest.Fixture) {
	isProposed := func(active *statepb.Plan) bool { return active.State == statepb.PlanState_PLAN_STATE_PROPOSED }
	for deadline := f.Now + leadertest.SettleTime; f.Now < deadline; f.RunTick() {
		plans := f.GetTerm().Draft.ActivePlans()
		if index := slices.IndexFunc(plans, isProposed); index >= 0 {
			f.ApprovePlan(plans[index], "")
		}
	}
}

func countMoves(f *leadertest.Fixture, planID, switchID string) int {
	return f.CountRecords(func(record trace.Record) bool { return record.Plan == planID && record.Switch == switchID })
}

func TestReturnDrawsNoSupplyThroughATieAfterATrip(t *testing.T) {
	for name, tieBus := range map[string]string{"tie on the interrupted side": "a4", "tie on the normal side": "a3"} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.ChangeSwitch("ac",
				func(record *grid.SwitchRecord) { record.From = tieBus }))
			transferByOperator(f, "a34", "ab")
			f.SetFeederMode("", fenmarkv1.Mode_MODE_ADVISORY)
			planID := startReturn(f)
			f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending != nil })
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
			approveProposals(f)
			leadertest.ExpectEqual(t, "the number of the return's moves of ab", countMoves(f, planID, "ab"), 1)
			leadertest.ExpectEqual(t, "the number of the return's moves of a34", countMoves(f, planID, "a34"), 0)
			f.ExpectDead("a1")
		})
	}
}

func TestReturnInterruptsNoLoadThatATieWouldSupply(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.From = "a3" }))
	transferByOperator(f, "a34", "ab")
	f.SetFeederMode("", fenmarkv1.Mode_MODE_ADVISORY)
	planID := startReturn(f)
	leadertest.ExpectEqual(t, "whether the open of ab is released", f.GetSwitch("ab").Pending != nil, false)
	// The radio delays the answer of ab until the leader knows the new supply of a3.
	restoreRadio := f.CutRadio("ab")
	f.BeginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{"a23"}, Position: "open"})
	f.BeginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{"ac"}, Position: "closed"})
	f.WaitUntil(func() bool { return f.GetSwitch("ac").Closed && !f.GetSwitch("a23").Closed })
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of the return's moves of ab", countMoves(f, planID, "ab"), 0)
	f.ExpectDead("")
}

// startReturnWithLoadBehindTie starts a return whose interrupted load includes c1, of an advisory feeder.
func startReturnWithLoadBehindTie(t *testing.T) (f *leadertest.Fixture, planID string) {
	f = leadertest.StartFixture(t)
	transferByOperator(f, "a34", "ab")
	transferByOperator(f, "c-cb", "ac")
	f.SetFeederMode("c", fenmarkv1.Mode_MODE_ADVISORY)
	return f, startReturn(f)
}

func TestReturnRestoresNoLoadBehindATieAfterAGrantOpensItsTie(t *testing.T) {
	f, planID := startReturnWithLoadBehindTie(t)
	f.PlayFault("b1")
	isGrantOpen := func(record trace.Record) bool { return record.Switch == "ab" && record.Cause == trace.CauseGrant }
	leadertest.ExpectEqual(t, "the number of opens of ab by a grant", f.CountRecords(isGrantOpen), 1)
	leadertest.ExpectEqual(t, "the number of the return's moves of a34", countMoves(f, planID, "a34"), 0)
	leadertest.ExpectEqual(t, "whether c1 is dead", f.GetSegment("c1").Dead, true)
	approveProposals(f)
	f.ExpectDead("b1")
}

func TestReturnRestoresTheLoadBehindATieThatItInterrupted(t *testing.T) {
	f, planID := startReturnWithLoadBehindTie(t)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of the return's moves of a34", countMoves(f, planID, "a34"), 1)
	f.ExpectDead("")
}
