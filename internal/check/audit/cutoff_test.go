package audit

import "testing"

func TestOpenInDeadTimeHoldsWhatItCutsOff(t *testing.T) {
	const opened = "10 fault a1\n10.1 trip cbA\n10.1 fault_cleared a1\n10.5 manual sA2 open\n"
	const reclosed, lockedOut = opened + "11.5 reclose cbA\n", opened + "11.5 lockout cbA\n"
	run := func(events, script string) story { return story{network: reclosingA, events: events, script: script} }
	release := makeOperation(20, `"release_hold", "bus": "a3"`)
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"backfed", "which a person de-energized", run("", reclosed+"20 close tieB")},
		{"before the report", "", run("", reclosed+"12 close tieB")},
		{"released", "", run(release, reclosed+"20.1 operator 0\n21 close tieB")},
		{"locked out before the report", "", run("", lockedOut+"20 close tieB")},
	})
	expectBlocked(t, run("", reclosed).audit(t), "a4", "held by an operator")
	afterLockout := "10 fault a1\n10.1 trip cbA\n10.1 lockout cbA\n10.5 manual sA2 open\n"
	expectBlocked(t, run("", afterLockout).audit(t), "a4", "")
}

func TestLockoutByHandHoldsTheSwitch(t *testing.T) {
	const deadTime, closed = "10 fault a2\n10.1 trip cbA\n", "10.6 grant sA1\n10.7 grant sA2\n20 close cbA"
	run := func(script string) story { return story{network: reclosingA, script: deadTime + script} }
	const lockout, outage = "10.5 lockout cbA manual\n" + closed, "9 failure_start 0\n11 failure_end 0\n"
	const closeBreaker = `"operate_switch", "switches": ["cbA"], "position": "closed"`
	runAfter := func(event, script string) story {
		return story{network: reclosingA, events: event, script: deadTime + script + lockout}
	}
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"closed again", "opened by hand", run("10.5 lockout cbA manual\n" + closed)},
		{"no cause", "", run("10.5 lockout cbA\n" + closed)},
		{"blocked", "", run("10.5 lockout cbA manual\n10.5 block cbA\n" + closed)},
		{"earlier block", "opened by hand", run("1 block cbA\n2 unblock cbA\n" + lockout)},
		{"another battery", "opened by hand", run("9 battery_empty tieC\n" + lockout)},
		{"its radio", "", runAfter(makeEvent("radio_down", `"switches": ["cbA"]`), outage)},
		{"another radio", "opened by hand", runAfter(makeEvent("radio_down", `"switches": ["cbB"]`), outage)},
		{"replica", "opened by hand", runAfter(killReplicas("kept"), "9 failure_start 0 1\n11 failure_end 0\n")},
		{"its earlier radio", "opened by hand",
			runAfter(makeEvent("radio_down", `"switches": ["cbA"]`), "1 failure_start 0\n2 failure_end 0\n")},
		{"its request", "", runAfter(makeOperation(9, closeBreaker), "9.1 operator 0\n")},
		{"its expired request", "opened by hand", story{network: reclosingA, events: makeOperation(1, closeBreaker),
			script: "1.1 operator 0\n30 fault a2\n30.1 trip cbA\n30.5 lockout cbA manual\n30.6 grant sA1\n30.7 grant sA2\n40 close cbA"}},
		{"unrelated write", "opened by hand", runAfter(makeOperation(9, `"resume_closing"`), "9.1 operator 0\n")},
	})
	expectBlocked(t, run("10.5 lockout cbA manual").audit(t), "a1", "held by an operator")
	expectBlocked(t, run("10.5 lockout cbA").audit(t), "a1", "")
}
