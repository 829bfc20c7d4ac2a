package audit

import (
	"slices"
	"strings"
	"testing"
)

func TestSwitchWithoutIndicatorJoinsZones(t *testing.T) {
	// The current of the fault on a3 would mask the one on a2, unless they share a zone.
	const masked = "10 fault a2\n10 fault a3\n10.1 trip cbA\n10.3 grant sA2\n12 close cbA\n"
	noTest, none := equip("cbA", `"line_test": false`), equip("sA2", `"indicator": "none"`)
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"directional", "", story{network: noTest, script: masked}},
		{"none", "had shown", story{network: slices.Concat(noTest, none), script: masked}},
		{"empty battery", "had shown", story{network: noTest, script: "1 battery_empty sA2\n" + masked}},
	})
	s := story{network: none, script: isolation + "10.9 close cbA\n10.5 grant sA3"}.audit(t)
	expectBlocked(t, s, "a3", "zone of a fault")
	expectBlocked(t, s, "a4", "")
}

func TestUndirectedIndicatorIsCorrectUnlessTwoDevicesTripped(t *testing.T) {
	// The fault on a4 trips sA3, and the one on x, if there is one, trips cbA.
	run := func(indicator, script string) story {
		return story{
			network: slices.Concat(addLateral("a1", `"kind": "sectionalizer"`),
				equip("tieB", `"line_test": false`),
				equip("sA3", `"kind": "recloser", "indicator": "`+indicator+`"`)),
			script: "10 fault a4\n10.1 trip sA3\n12 close tieB\n" + script,
		}
	}
	const second = "10.02 fault x\n10.12 trip cbA"
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"one trip", "had shown", run("undirected", "")},
		{"two trips", "", run("undirected", second)},
		{"two trips, directional", "had shown", run("directional", second)},
	})
}

func TestUndirectedIndicatorJoinsZonesOnlyInALoopThatTripsAtBothEnds(t *testing.T) {
	run := func(indicator, trips string) *Summary {
		return story{
			network: equip("sA1", `"indicator": "`+indicator+`"`),
			script:  "2 manual tieB closed\n10 fault a2\n" + trips + "\n14 grant sA1\n14 grant sA2\n",
		}.audit(t)
	}
	for _, trips := range []string{"10.1 trip cbA\n10.1 trip cbB", "10.1 trip cbB\n10.1 trip cbA"} {
		s := run("undirected", trips)
		expectBlocked(t, s, "a1", "zone of a fault")
		expectBlocked(t, s, "a3", "")
		expectBlocked(t, run("directional", trips), "a1", "")
	}
	expectBlocked(t, run("undirected", "10.1 trip cbA\n12 trip cbB"), "a1", "")
}

func TestSwitchWithEmptyBatteryIsNotOperable(t *testing.T) {
	script := "1 battery_empty tieB\n" + isolation + "10.9 close cbA\n"
	expectBlocked(t, story{script: script}.audit(t), "a4", "no path")
	s := story{script: script + "50 battery_full tieB\n53 close tieB"}.audit(t)
	expectNoViolations(t, s)
	expectNear(t, "restore_s max", s.RestoreS.Max, 3)
}

func TestStartSectionalizerIsNotOpeningDuringShot(t *testing.T) {
	const start = `"interlock": "start", "line_test": false`
	run := func(id, fields, script string) story {
		return story{network: slices.Concat(reclosingA, equip(id, fields)), script: lockout + script}
	}
	const message = "drove fault current through it"
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"command", message, run("sA1", start, "29 open sA1 command_t=25")},
		{"grant", message, run("sA1", start, "29 grant sA1 command_t=25")},
		{"after the lockout", "", run("sA1", start, "31.2 open sA1 command_t=27.2")},
		{"began before the first trip", "", run("sA1", start, "29 open sA1 command_t=10")},
		{"beyond the fault", "", run("sA2", start, "29 open sA2 command_t=25")},
		{"continuous interlock", "", run("sA1", `"line_test": false`, "29 open sA1 command_t=25")},
	})
	runInFirstDeadTime := func(fields, script string) story {
		const firstTrip = "10.1 trip cbA\n"
		return story{
			network: slices.Concat(reclosingA, equip("sA2", fields)),
			script:  strings.Replace(lockout, firstTrip, firstTrip+script+"\n", 1),
		}
	}
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"in the first dead time", "first dead time", runInFirstDeadTime(start, "10.6 open sA2 command_t=10.5")},
		{"before the trip was sensed", "", runInFirstDeadTime(start, "10.2 open sA2 command_t=10.1")},
	})
	// The backup trips during the travel of the tie.
	const supplyLost = isolation + "12 fault b1\n12.1 trip cbB\n14 close tieB command_t=11"
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"close that lost its supply", "", story{network: equip("tieB", start), script: supplyLost}},
		{"the same with a continuous interlock", "dead close", story{script: supplyLost}},
	})
}
