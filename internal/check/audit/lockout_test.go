package audit

import "testing"

func TestOperatorOpenInDeadTimeHoldsTheSwitch(t *testing.T) {
	const deadTime = "10 fault a2\n10.1 trip cbA\n11.5 reclose cbA\n11.6 trip cbA\n"
	const isolated = "20.4 lockout cbA\n21 grant sA1\n21.1 grant sA2\n22 close tieB\n"
	open := makeOperation(20, `"operate_switch", "switches": ["cbA"], "position": "open"`)
	run := func(events, script string) story {
		return story{network: reclosingA, events: events, script: deadTime + isolated + script}
	}
	release := "," + makeOperation(30, `"release_hold", "bus": "a1"`)
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"closed again", "by an operator", run(open, "20.1 operator 0 id=9\n22.5 close cbA")},
		{"released", "", run(open+release, "20.1 operator 0 id=9\n30.1 operator 1\n31 close cbA")},
		{"refused", "", run(open, "20.1 operator 0 refused\n22.5 close cbA")},
		{"failed", "", run(open, "20.1 operator 0 id=9\n20.2 plan 9 failed\n22.5 close cbA")},
	})
	expectBlocked(t, run(open, "20.1 operator 0 id=9").audit(t), "a1", "held by an operator")
	expectBlocked(t, run(open, "20.1 operator 0 refused").audit(t), "a1", "")
	late := makeOperation(20.5, `"operate_switch", "switches": ["cbA"], "position": "open"`)
	expectBlocked(t, run(late, "20.6 operator 0 id=9").audit(t), "a1", "held by an operator")
}

func TestFailedShotCountsAsALineTest(t *testing.T) {
	// The fault on a4 begins in the dead time, so no indicator shows it.
	const shots = "10 fault a2\n10.1 trip cbA\n10.1 fault_cleared a2\n10.5 fault a4\n" +
		"11.5 reclose_test_failed cbA\n27 reclose_test_failed cbA\n27 lockout cbA\n"
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"repeated by a command", "repeated the line test", story{
			network: reclosingA, script: shots + "30 line_test_failed cbA",
		}},
		{"divided", "", story{network: reclosingA, script: shots + "28 open sA2\n30 line_test_failed tieB"}},
	})
}
