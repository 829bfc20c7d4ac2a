package execute_test

import (
	"slices"
	"strconv"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// startReturn requests the return of feeder a, and returns the id of its plan.
func (f *fixture) startReturn() (planID string) {
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.waitUntil(func() bool { return len(f.getTerm().Draft.ActivePlans()) > 0 })
	return strconv.FormatUint(f.getOnlyActivePlan().Id, 10)
}

// approveProposals approves each proposed plan at once, for settleTime.
func (f *fixture) approveProposals() {
	isProposed := func(active *statepb.Plan) bool { return active.State == statepb.PlanState_PLAN_STATE_PROPOSED }
	for deadline := f.now + settleTime; f.now < deadline; f.runTick() {
		plans := f.getTerm().Draft.ActivePlans()
		if index := slices.IndexFunc(plans, isProposed); index >= 0 {
			f.approvePlan(plans[index], "")
		}
	}
}

func (f *fixture) countMoves(planID, switchID string) int {
	return f.countRecords(func(record trace.Record) bool { return record.Plan == planID && record.Switch == switchID })
}

func TestReturnDrawsNoSupplyThroughATieAfterATrip(t *testing.T) {
	for name, tieBus := range map[string]string{"tie on the interrupted side": "a4", "tie on the normal side": "a3"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, changeSwitch("ac", func(record *grid.SwitchRecord) { record.From = tieBus }))
			f.transferByOperator("a34", "ab")
			f.setFeederMode("", fenmarkv1.Mode_MODE_ADVISORY)
			planID := f.startReturn()
			f.waitUntil(func() bool { return f.getSwitch("ab").Pending != nil })
			f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
			f.approveProposals()
			expectEqual(t, "the number of the return's moves of ab", f.countMoves(planID, "ab"), 1)
			expectEqual(t, "the number of the return's moves of a34", f.countMoves(planID, "a34"), 0)
			f.expectDead("a1")
		})
	}
}

func TestReturnInterruptsNoLoadThatATieWouldSupply(t *testing.T) {
	f := startFixture(t, changeSwitch("ac", func(record *grid.SwitchRecord) { record.From = "a3" }))
	f.transferByOperator("a34", "ab")
	f.setFeederMode("", fenmarkv1.Mode_MODE_ADVISORY)
	planID := f.startReturn()
	expectEqual(t, "whether the open of ab is released", f.getSwitch("ab").Pending != nil, false)
	// The radio delays the answer of ab until the leader knows the new supply of a3.
	restoreRadio := f.cutRadio("ab")
	f.beginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{"a23"}, Position: "open"})
	f.beginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{"ac"}, Position: "closed"})
	f.waitUntil(func() bool { return f.getSwitch("ac").Closed && !f.getSwitch("a23").Closed })
	restoreRadio()
	f.advanceTime(settleTime)
	expectEqual(t, "the number of the return's moves of ab", f.countMoves(planID, "ab"), 0)
	f.expectDead("")
}

// startReturnWithLoadBehindTie starts a return whose interrupted load includes c1, of an advisory feeder.
func startReturnWithLoadBehindTie(t *testing.T) (f *fixture, planID string) {
	f = startFixture(t)
	f.transferByOperator("a34", "ab")
	f.transferByOperator("c-cb", "ac")
	f.setFeederMode("c", fenmarkv1.Mode_MODE_ADVISORY)
	return f, f.startReturn()
}

func TestReturnRestoresNoLoadBehindATieAfterAGrantOpensItsTie(t *testing.T) {
	f, planID := startReturnWithLoadBehindTie(t)
	f.playFault("b1")
	isGrantOpen := func(record trace.Record) bool { return record.Switch == "ab" && record.Cause == trace.CauseGrant }
	expectEqual(t, "the number of opens of ab by a grant", f.countRecords(isGrantOpen), 1)
	expectEqual(t, "the number of the return's moves of a34", f.countMoves(planID, "a34"), 0)
	expectEqual(t, "whether c1 is dead", f.getSegment("c1").Dead, true)
	f.approveProposals()
	f.expectDead("b1")
}

func TestReturnRestoresTheLoadBehindATieThatItInterrupted(t *testing.T) {
	f, planID := startReturnWithLoadBehindTie(t)
	f.advanceTime(settleTime)
	expectEqual(t, "the number of the return's moves of a34", f.countMoves(planID, "a34"), 1)
	f.expectDead("")
}
