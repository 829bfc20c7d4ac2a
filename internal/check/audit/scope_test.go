package audit

import (
	"strings"
	"testing"
)

func TestReturnCoversAFixedList(t *testing.T) {
	const uncovered, returned = "no request covers", "\n49 plan 9 running tieB=open sA3=closed purpose=return_to_normal\n50 open tieB plan=9\n51 close sA3 plan=9"
	const transfer = "\n30 open sA3\n31 close tieB"
	request := func(atS float64, feeder string) string {
		return makeOperation(atS, `"return_to_normal", "feeder": "`+feeder+`"`)
	}
	byOperator := "," + makeOperation(29, `"operate_switch", "switches": ["sA3"], "position": "open"`) + "," + makeOperation(30.2, `"operate_switch", "switches": ["tieB"], "position": "closed"`)
	const operatorTransfer = "\n29.1 operator 1\n30.3 operator 2" + transfer
	advisory := "," + makeOperation(35, `"set_mode", "mode": "advisory"`)
	const repair, unlabelled = `{"at_s": 5, "type": "repair", "bus": "a2"}`, "\n35.1 operator 1\n50 open tieB\n51 close sA3"
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"request after an operator's transfer", "", story{events: request(40, "A") + byOperator, script: "40.1 operator 0" + operatorTransfer + returned}},
		{"request before it", uncovered, story{events: request(5, "A") + byOperator, script: "5.1 operator 0" + operatorTransfer + returned}},
		{"repair before it", uncovered, story{events: repair + byOperator, script: "5.1 repair_reported a2" + operatorTransfer + returned}},
		{"repair reported after it", "", story{events: repair + byOperator, script: "40 repair_reported a2" + operatorTransfer + returned}},
		{"operator's transfer on other feeders", uncovered, story{events: request(40, "C") + byOperator, script: "40.1 operator 0" + operatorTransfer + returned}},
		{"automatic transfer on other feeders", "", story{events: request(40, "C"), script: "40.1 operator 0" + transfer + returned}},
		{"refused request", uncovered, story{events: request(40, "A"), script: "40.1 operator 0 refused" + transfer + returned}},
		{"reported moves by hand after the request", uncovered, story{events: request(32, "A"), script: "32.1 operator 0" + transfer + "\n35 manual tieB open\n36 manual tieB closed" + returned}},
		{"unreported ones", "", story{events: request(32, "A"), script: "32.1 operator 0" + transfer + "\n48 manual tieB open\n49 manual tieB closed" + returned}},
		{"advisory mode and a later request", "", story{events: request(40, "A") + advisory, script: "40.1 operator 0" + transfer + unlabelled}},
		{"advisory mode and an earlier request", "mode advisory", story{events: request(5, "A") + advisory, script: "5.1 operator 0" + transfer + unlabelled}},
	})
}

func TestApprovalCoversAFixedList(t *testing.T) {
	play := func(script string) story {
		return story{
			events: makeOperation(12, `"set_mode", "mode": "advisory"`) + "," + makeOperation(20, `"approve_plan"`),
			script: isolation + "11 open sA3\n12.1 operator 0\n13 plan 1 proposed tieB=closed\n14 plan 2 proposed cbA=closed\n20.1 operator 1\n" + script,
		}
	}
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"approved step", "", play("21 close tieB plan=1")},
		{"plan that the answer names", "", story{events: play("").events, script: strings.Replace(play("21 close cbA plan=2").script, "operator 1", "operator 1 id=2", 1)}},
		{"other proposed plan", "mode advisory", play("21 close cbA plan=2")},
		{"step added later", "mode advisory", play("21 close tieB plan=1\n22 plan 1 running tieB=closed sA3=closed\n23 close sA3 plan=1")},
		{"step repeated", "mode advisory", play("21 close tieB plan=1\n22 manual tieB open\n23 close tieB plan=1")},
		{"load joined later", "mode advisory", play("21 manual sA3 closed\n40 close tieB plan=1")},
		{"load joined by an unreported close", "", play("21 manual sA3 closed\n22 close tieB plan=1")},
		{"switch moved by a person since", "mode advisory", play("21 manual tieB closed\n22 manual tieB open\n40 close tieB plan=1")},
	})
}

func TestReturnApprovesNoLoadAcrossATie(t *testing.T) {
	play := func(advisoryFeeder, script string) story {
		return story{
			events: makeOperation(35, `"set_mode", "mode": "advisory", "feeder": "`+advisoryFeeder+`"`) + "," + makeOperation(40, `"return_to_normal", "feeder": "A"`),
			script: "35.1 operator 0\n40.1 operator 1\n" + script,
		}
	}
	const backfed, supplyingC = "29 open sA2\n30 open sA3\n31 close tieB\n", "20 open cbC\n21 close tieC\n30 open sA3\n"
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"normal supply", "", play("A", backfed+"50 close sA2")},
		{"supply from an advisory backup", "mode advisory", play("B", backfed+"50 close sA3")},
		{"pickup of an advisory neighbour", "mode advisory", play("C", supplyingC+"50 close sA3")},
		{"transfer of the return", "", play("C", supplyingC+"31 close tieB\n49 plan 9 running tieB=open sA3=closed purpose=return_to_normal\n50 open tieB plan=9\n51 close sA3 plan=9")},
	})
}
