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
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"closed again", "opened by hand", run("10.5 lockout cbA manual\n" + closed)},
		{"no cause", "", run("10.5 lockout cbA\n" + closed)},
		{"blocked", "", run("10.5 lockout cbA manual\n10.5 block cbA\n" + closed)},
	})
	expectBlocked(t, run("10.5 lockout cbA manual").audit(t), "a1", "held by an operator")
	expectBlocked(t, run("10.5 lockout cbA").audit(t), "a1", "")
}
