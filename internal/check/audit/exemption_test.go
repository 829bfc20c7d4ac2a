package audit

import "testing"

func TestOperatorRequestExemptsOnlyAPromptClose(t *testing.T) {
	request := makeOperation(18, `"operate_switch", "switches": ["sA3"], "position": "closed"`)
	const accepted = "5 manual sA3 open\n18.1 operator 0 id=7\n"
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"prompt close", "", story{events: request, script: accepted + "20 close sA3 plan=7"}},
		{"close after 40 s", "opened by hand", story{events: request, script: accepted + "58 close sA3 plan=7"}},
	})
}

func TestRepairReleasesOnlyAnEarlierOpen(t *testing.T) {
	events := makeOperation(3, `"operate_switch", "switches": ["sA2"], "position": "open"`) + `,{"at_s": 0.5, "type": "repair", "bus": "a4"}`
	const script = "1 open cbA\n3.1 operator 0\n3.5 open sA2\n10 close cbA\n20 close sA2\n"
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"report answered after the open", "", story{events: events, script: script + "4 repair_reported a4"}},
		{"report answered before the open", "by an operator", story{events: events, script: script + "0.6 repair_reported a4"}},
	})
}

func TestStaleOpenMarkExcusesNoLaterTrip(t *testing.T) {
	network := []string{`"id": "sA1",`, `"id": "sA1", "remote": false,`, `"id": "sA2",`, `"id": "sA2", "kind": "recloser",`}
	mark := makeOperation(2, `"mark_switch", "switches": ["sA1"], "mode": "open"`)
	const script = "1 manual sA1 open\n2.1 operator 0\n50 fault a3\n50.1 trip sA2\n50.3 grant sA3\n"
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"trip just after an unmarked close", "", story{network: network, events: mark, script: script + "49 manual sA1 closed"}},
		{"trip 30 s after it", "never restored", story{network: network, events: mark, script: script + "20 manual sA1 closed"}},
	})
}

func TestExpiredRequestNeverRuns(t *testing.T) {
	const expired, accepted = "had failed or expired", "5 open sA3\n18.1 operator 0 id=7\n"
	request := makeOperation(18, `"operate_switch", "switches": ["sA3"], "position": "closed"`)
	probe := makeOperation(18, `"probe_segment", "bus": "a4"`)
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"prompt close", "", story{events: request, script: accepted + "20 close sA3 plan=7"}},
		{"late close under no hold", expired, story{events: request, script: accepted + "58 close sA3 plan=7"}},
		{"late open", expired, story{events: makeOperation(18, `"operate_switch", "switches": ["sA2"], "position": "open"`), script: accepted + "58 open sA2 plan=7"}},
		{"close after a loss of the majority", expired, story{events: request + "," + killReplicas("kept"),
			script: accepted + "18.2 failure_start 1 0 1\n57 failure_end 1 0 1\n58 close sA3 plan=7"}},
		{"close after a late answer", expired, story{events: request, script: "5 open sA3\n18.2 plan 7 running sA3=closed\n57 operator 0 id=7\n58 close sA3 plan=7"}},
		{"close after its plan failed", expired, story{events: request, script: accepted + "22 plan 7 failed sA3=closed\n23 close sA3 plan=7"}},
		{"prompt probe", "", story{events: probe, script: "5 open sA3\n18.1 operator 0\n20 close sA3 probe"}},
		{"late probe", expired, story{events: probe, script: "5 open sA3\n18.1 operator 0\n58 close sA3 probe"}},
	})
}

func TestCloseByHandDuringADeadCloseIsExempt(t *testing.T) {
	run := func(supplying string) story {
		return story{script: "1 open sA1\n2 open sA2\n3 fault a3\n" + supplying + "\n20.3 close sA2 dead"}
	}
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"in its travel", "", run("20.1 manual sA1 closed")},
		{"reported before its start", "sA2", run("5 manual sA1 closed")},
		{"a command in its travel", "sA2", run("20.1 close sA1")},
	})
}

func TestSlowCloseOfAnOperatorIsNotAutomatic(t *testing.T) {
	run := func(script string) story {
		return story{
			network: equip("sA3", `"close_ms": 12000`),
			events:  makeOperation(18, `"operate_switch", "switches": ["sA3"], "position": "closed"`),
			script:  "5 open sA3\n6 tag_confirmed a4 live_line\n18.1 operator 0 id=7\n" + script,
		}
	}
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"prompt start", "", run("30.5 close sA3 plan=7 command_t=18.5")},
		{"late start", "confirmed tag", run("42 close sA3 plan=7 command_t=30")},
	})
}

func TestUnansweredRequestMatchesNoAutomaticPlan(t *testing.T) {
	request := func(position string) string {
		return makeOperation(3, `"operate_switch", "switches": ["sA3"], "position": "`+position+`"`)
	}
	const transfer = "\n50 open sA3 plan=9\n51 close tieB"
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"automatic close", "opened by hand", story{events: request("closed"), script: "5 manual sA3 open\n49 plan 9 running sA3=closed purpose=restoration\n50 close sA3 plan=9"}},
		{"automatic open", "", story{events: request("open"), script: "49 plan 9 running sA3=open purpose=transfer" + transfer}},
		{"operator's open", "a person de-energized", story{events: request("open"), script: "49 plan 9 running sA3=open purpose=operator" + transfer}},
	})
}
