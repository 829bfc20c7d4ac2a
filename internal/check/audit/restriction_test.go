package audit

import "testing"

func TestAutomaticMovesObeyRestrictions(t *testing.T) {
	const accepted = "5.1 operator 0 version=1"
	const joinedByHand = accepted + "\n6 manual cbC open" + isolation + "10.9 manual tieC closed\n"
	setMode := func(feeder, mode string) string {
		return makeOperation(5, `"set_mode", "feeder": "`+feeder+`", "mode": "`+mode+`"`)
	}
	advisory := setMode("A", "advisory")
	approval := advisory + "," + makeOperation(7, `"approve_plan"`)
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"released after the mode", "mode advisory", story{events: advisory, script: "5.1 operator 0 version=7\n5.5 open sA3 epoch=8"}},
		{"released before the mode", "", story{events: advisory, script: "5.1 operator 0 version=7\n5.5 open sA3 epoch=6"}},
		{"no version, within a command's lifetime", "", story{events: advisory, script: "5.1 operator 0\n7.4 open sA3"}},
		{"no version, after a command's lifetime", "mode advisory", story{events: advisory, script: "5.1 operator 0\n7.6 open sA3"}},
		{"refused mode", "", story{events: advisory, script: "5.1 operator 0 refused\n9 open sA3"}},
		{"mode of another feeder", "", story{events: setMode("C", "disabled"), script: accepted + restoration}},
		{"mode replaced", "", story{events: advisory + "," + makeOperation(8, `"set_mode", "feeder": "A", "mode": "automatic"`), script: accepted + restoration}},
		{"approved plan", "", story{events: approval, script: accepted + "\n6 plan 1 proposed sA3=open\n7.1 operator 1\n9 open sA3 plan=1"}},
		{"another plan approved", "mode advisory", story{events: approval, script: accepted + "\n6 plan 1 proposed sA3=open\n7.1 operator 1\n9 open sA3 plan=2"}},
		{"operator's own move", "", story{events: advisory + "," + makeOperation(8, `"operate_switch", "switches": ["sA3"], "position": "open"`), script: accepted + "\n8.1 operator 1\n9 open sA3"}},
		{"disabled backup", "mode disabled", story{events: setMode("B", "disabled"), script: accepted + restoration}},
		{"disabled feeder reached through an unreported close by hand", "", story{events: setMode("C", "disabled"), script: joinedByHand + "11 close tieB"}},
		{"disabled feeder reached through a reported one", "mode disabled", story{events: setMode("C", "disabled"), script: joinedByHand + "20 close tieB"}},
		{"supply-only backup", "", story{events: setMode("B", "supply_only"), script: accepted + restoration}},
		{"supply-only feeder restored", "mode supply_only", story{events: setMode("A", "supply_only"), script: accepted + isolation + "11 close tieB"}},
		{"close while closing is stopped", "closing was stopped", story{events: makeOperation(5, `"stop_closing"`), script: accepted + restoration}},
		{"open while closing is stopped", "", story{events: makeOperation(5, `"stop_closing"`), script: accepted + isolation + "11 open sA3"}},
		{"tagged switch", "do-not-operate", story{events: makeOperation(5, `"tag_switch", "switches": ["tieB"]`), script: accepted + restoration}},
		{"supply around an open by hand", "a person de-energized", story{script: "5 manual sA3 open\n20 close tieB"}},
		{"operator's open undone", "by an operator", story{events: makeOperation(3, `"operate_switch", "switches": ["sA3"], "position": "open"`), script: "3.1 operator 0\n3.5 open sA3\n20 close sA3"}},
		{"trip sensed with an open by hand", "a person de-energized", story{script: "4.95 fault a1\n5 manual sA3 open\n5.03 trip cbA\n20 close tieB"}},
		{"trip sensed after an open by hand", "a person de-energized", story{script: "5 manual sA3 open\n5.2 fault a1\n5.3 trip cbA\n20 close tieB"}},
		{"open by hand undone", "opened by hand", story{script: "5 manual sA3 open\n20 close sA3"}},
		{"open by hand released", "", story{events: makeOperation(15, `"release_hold", "bus": "a4"`), script: "5 manual sA3 open\n15.1 operator 0\n20 close sA3"}},
	})
}

func TestModeBindsTheSupplyingFeeder(t *testing.T) {
	// Feeder B carries a4 when its mode is set. Switch sA3 and segment a3 belong to feeder A.
	const pickedUp = isolation + "10.6 open sA3\n11 close tieB\n15.1 operator 0 version=1\n"
	play := func(feeder, mode, script string) story {
		return story{events: makeOperation(15, `"set_mode", "feeder": "`+feeder+`", "mode": "`+mode+`"`), script: pickedUp + script}
	}
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"disabled feeder gains load", "mode disabled", play("B", "disabled", "20 close sA3")},
		{"disabled feeder tests a line", "mode disabled", play("B", "disabled", "19 fault a3\n20 line_test_failed sA3")},
		{"disabled feeder loses load", "mode disabled", play("B", "disabled", "12 close sA3\n20 open sA3")},
		{"advisory feeder gains load", "mode advisory", play("B", "advisory", "20 close sA3")},
		{"supply-only feeder gains load", "", play("B", "supply_only", "20 close sA3")},
		{"supply-only feeder loses load", "mode supply_only", play("B", "supply_only", "12 close sA3\n20 open sA3")},
		{"mode of a feeder that supplies nothing", "", play("C", "disabled", "20 close sA3")},
	})
}
