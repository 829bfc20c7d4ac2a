package audit

import "testing"

func TestAutomaticProbe(t *testing.T) {
	const accepted, probe = "5.1 operator 0 version=1" + isolation + "10.9 close cbA\n", "20 line_test_failed sA1 probe\n"
	const lastIsolated = "5.1 operator 0 version=1\n10 fault a4\n10.1 trip cbA\n10.3 grant sA3\n10.9 close cbA\n"
	const tieProbe = lastIsolated + "20 line_test_failed tieB probe"
	const passedTieProbe = lastIsolated + "15 fault_cleared a4\n20 close tieB probe"
	set := func(atS float64, mode, feeder string) string {
		return makeOperation(atS, `"set_probing", "mode": "`+mode+`", "feeder": "`+feeder+`"`)
	}
	on := set(5, "on", "A")
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"on", "", story{events: on, script: accepted + probe}},
		{"on everywhere", "", story{events: set(5, "on", ""), script: accepted + probe}},
		{"twice", "a second time", story{events: on, script: accepted + probe + "30 line_test_failed sA1 probe"}},
		{"under a tag", "confirmed tag", story{events: on, script: accepted + "15 tag_confirmed a2\n" + probe}},
		{"on for another feeder", "neither requested", story{events: set(5, "on", "B"), script: accepted + probe}},
		{"through a tie", "", story{events: on, script: tieProbe}},
		{"passed through a tie", "", story{events: on, script: passedTieProbe}},
		{"on only for its supply", "neither requested", story{events: set(5, "on", "B"), script: tieProbe}},
		{"off again", "neither requested", story{
			events: on + "," + set(12, "off", ""), script: accepted + "12.1 operator 1\n" + probe,
		}},
		{"released before it was off", "", story{
			events: on + "," + set(19, "off", "A"), script: accepted + "19.1 operator 1 version=99\n" + probe,
		}},
		{"passed while off", "neither requested", story{script: isolation +
			"10.9 close cbA\n15 fault_cleared a2\n20 close sA1 probe"}},
	})
	stop := "," + makeOperation(12, `"stop_closing"`)
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{
			"closing stopped",
			"closing was stopped",
			story{events: on + stop, script: accepted + "12.1 operator 1\n" + probe},
		},
		{
			"long after a requested one",
			"",
			story{
				events: on + "," + makeOperation(
					1,
					`"probe_segment", "bus": "b1"`,
				),
				script: "1.1 operator 1\n" + accepted + probe,
			},
		},
	})
}

func TestRequestedProbeCrossesOnlyAnUnknownOpen(t *testing.T) {
	const test = "15 line_test_failed cbA probe"
	const script = `1.1 operator 0
		5 fault a2
		5.1 trip sA1
		10 fault a1
		10.1 trip cbA
		14.1 operator 1
		` + test
	events := makeOperation(1, `"stop_closing"`) + "," + makeOperation(14, `"probe_segment", "bus": "a2"`)
	mark := "," + makeOperation(12, `"mark_switch", "switches": ["sA1"], "mode": "open"`)
	manual := equip("sA1", `"kind": "recloser", "remote": false`)
	const forbidden = "closing was stopped"
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"unmarked trip", "", story{network: manual, events: events, script: script}},
		{"marked trip", forbidden, story{network: manual, events: events + mark, script: script + "\n12.1 operator 2"}},
		{"open after the request", "", story{events: events,
			script: "1.1 operator 0\n10 fault a1\n10.1 trip cbA\n14.1 operator 1\n14.2 manual sA1 open\n" + test}},
		{"commanded open after the request", forbidden, story{events: events,
			script: "1.1 operator 0\n10 fault a1\n10.1 trip cbA\n14.1 operator 1\n14.2 open sA1\n" + test}},
		{"reported trip", forbidden, story{network: equip("sA1", `"kind": "recloser"`), events: events, script: script}},
	})
}

func TestRequestedProbeCrossesATrippedTieThatIsMarkedClosed(t *testing.T) {
	const script = `1.1 operator 0
		2 manual sA1 closed
		5 fault a2
		5.1 trip sA1
		10 fault a1
		10.1 trip cbA
		14.1 operator 1
		15 line_test_failed cbA probe`
	events := makeOperation(1, `"stop_closing"`) + "," + makeOperation(14, `"probe_segment", "bus": "a2"`)
	mark := "," + makeOperation(3, `"mark_switch", "switches": ["sA1"], "mode": "closed"`)
	tie := append(equip("sA1", `"kind": "recloser", "remote": false, "normally_open": true`),
		`"to": "b1", "normally_open": true`, `"to": "b1"`)
	opened := "0.5 manual tieB open\n" + script
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"marked closed", "", story{network: tie, events: events + mark, script: opened + "\n3.1 operator 2"}},
		{"unmarked", "closing was stopped", story{network: tie, events: events, script: opened}},
	})
}
