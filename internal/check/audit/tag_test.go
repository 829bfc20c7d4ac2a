package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// expectBlocked checks that segment is dead at the end, and blocked for a reason that contains the given one.
// With no reason, it checks that the segment is stranded.
func expectBlocked(t *testing.T, s *Summary, segment, reason string) {
	t.Helper()
	list := s.Blocked
	if reason == "" {
		list = s.Stranded
	}
	for _, dead := range list {
		if dead.Segment == segment && strings.Contains(dead.BlockedBy, reason) {
			return
		}
	}
	t.Errorf("blocked = %+v, stranded = %+v; expected segment %q with reason %q", s.Blocked, s.Stranded, segment,
		reason)
}

// makeTag returns a tag event. fields are further JSON members, each with its leading comma.
func makeTag(atS float64, bus, fields string) string {
	return fmt.Sprintf(`{"at_s": %g, "type": "tag", "bus": %q%s}`, atS, bus, fields)
}

// lateralOnB adds the segment b2 to feeder B, off the supply path of tieB.
var lateralOnB = []string{
	`{"id": "b0"}`, `{"id": "b0"}, {"id": "b2"}`,
	`{"id": "sA1"`, `{"id": "sB", "from": "b1", "to": "b2"}, {"id": "sA1"`,
}

func TestSupplyThroughTagIsBlocked(t *testing.T) {
	script := isolation + "10.9 close cbA"
	for _, bus := range []string{"b1", "sub2"} {
		expectBlocked(t, story{events: makeTag(1, bus, ""), script: script}.audit(t), "a4", "no path")
	}
	expectBlocked(t, story{network: lateralOnB, events: makeTag(1, "b2", ""), script: script}.audit(t), "a4", "")
	released := story{events: makeTag(1, "sub2", `, "for_s": 49`), script: script + "\n52 close tieB"}.audit(t)
	expectNear(t, "restore_s max", released.RestoreS.Max, 2)
}

func TestTagBlocksItsZoneUnlessFuseIsAttested(t *testing.T) {
	// The fuse blows at t=5, and the tag on its lateral is requested before or after that.
	run := func(kind string, tagAtS float64, script string) story {
		return story{
			network: addLateral("a4", kind), events: makeTag(tagAtS, "x", ""),
			script: "4.9 fault x\n5 trip fx\n7 tag_confirmed x" + isolation + script,
		}
	}
	const closing = "12 close tieB"
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"attested", "", run(fuse, 6, closing)},
		{"not attested", "no attested fuse", run(fuse, 4, closing)},
		{"recloser with no controller", "", run(manualRecloser, 4, closing)},
	})
	expectBlocked(t, run(fuse, 6, "").audit(t), "a4", "")
	expectBlocked(t, run(fuse, 4, "").audit(t), "a4", "no attested fuse")
	expectBlocked(t, run(manualRecloser, 4, "").audit(t), "a4", "")
	for tagAtS, message := range map[float64]string{4: "could reclose", 6: ""} {
		s := run(fuse, tagAtS, "")
		s.network = slices.Concat(s.network, reclosingA)
		s.script += "10.1 lockout cbA"
		runPromiseCases(t, CloseOntoFault, []promiseCase{{fmt.Sprint("reclosing with a tag at ", tagAtS), message, s}})
	}
}

func TestTagNeedsRecloseBlocks(t *testing.T) {
	network := slices.Concat(reclosingA, equip("sA2", `"kind": "recloser", "reclose_s": [15]`),
		equip("cbB", `"reclose_s": [1]`))
	run := func(script string) story { return story{network: network, script: script} }
	const (
		both     = "1 block cbA\n1 block sA2\n2 tag_confirmed a3 live_line\n"
		deadTime = "10 fault a4\n10.1 trip sA2\n"
		isolated = "3 open sA2\n"
	)
	transfer := func(script string) story {
		s := run(both + isolated + "5.1 operator 0 id=p\n6 close tieB plan=p\n" + script)
		s.events = makeOperation(5, `"operate_switch", "switches": ["tieB"], "position": "closed"`)
		return s
	}
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"both blocked", "", run(both)},
		{"breaker not blocked", `"cbA" could reclose`, run("1 block sA2\n2 tag_confirmed a3")},
		{"recloser beyond the tag", "", run("1 block cbA\n2 tag_confirmed a2")},
		{"isolated segment", "", run(isolated + "4 tag_confirmed a3")},
		{"in a dead time", `"sA2" could reclose`, run(deadTime + "12 tag_confirmed a3\n20 end")},
		{"after the lockout", "", run(deadTime + "11 lockout sA2\n12 tag_confirmed a3")},
		{"block ends early", "its block ended", run(both + "5 unblock cbA")},
		{"block ends after the release", "", run(both + "4 tag_released a3 live_line\n5 unblock cbA")},
		{"operator's close adds a blocked device", "", transfer("4 block cbB")},
		{"operator's close adds another", `"cbB" could reclose`, transfer("")},
		{"automatic close onto a live_line tag", "confirmed tag", run(both + isolated + "4 block cbB\n6 close tieB")},
	})
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"blocks end in time", "", run(both + "4 tag_released a3 live_line\n14 unblock cbA\n14 unblock sA2")},
		{"block ends late", `"sA2" was still blocked`,
			run(both + "4 tag_released a3 live_line\n14 unblock cbA\n15 unblock sA2")},
		{"block arrives after the release", `"cbA" was still blocked`,
			story{network: network, events: makeTag(1, "a3", `, "for_s": 1`), script: "3 block cbA"}},
		{"a later block for a move", "",
			run(both + "4 tag_released a3 live_line\n5 unblock cbA\n5 unblock sA2\n12 block cbA\n20 unblock cbA")},
		{"a later block that stays", `"cbA" was still blocked`,
			run(both + "4 tag_released a3 live_line\n5 unblock cbA\n5 unblock sA2\n12 block cbA")},
		{"a later block just before the end", "",
			run(both + "4 tag_released a3 live_line\n5 unblock cbA\n5 unblock sA2\n12 block cbA\n21 end")},
		{"a later block that lasts the limit", `"cbA" was still blocked`,
			run(both + "4 tag_released a3 live_line\n5 unblock cbA\n5 unblock sA2\n12 block cbA\n23 end")},
		{"another tag stands", "", run(both + "3 tag_confirmed a4\n4 tag_released a3 live_line")},
	})
}

func TestUnreportedCloseByHandExemptsTheSequenceThatItStarts(t *testing.T) {
	run := func(confirmedAtS string) story {
		return story{
			network: equip("sA3", `"kind": "recloser", "reclose_s": [30]`),
			script: "1 open sA1\n2 fault a2\n10 manual tieB closed\n10.1 trip sA3\n" + confirmedAtS +
				" tag_confirmed a3\n30 end",
		}
	}
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"before its report", "", run("10.2")},
		{"after its report", `"sA3" could reclose`, run("25")},
	})
}

func TestPlanMayTakeOverTheBlockOfATag(t *testing.T) {
	run := func(equipment, script string) story {
		return story{
			network: slices.Concat(reclosingA, equip("sA3", equipment)),
			script:  "1 block cbA\n1.5 open sA3\n2 tag_confirmed a3 live_line\n4 tag_released a3 live_line\n" + script,
		}
	}
	const untested, late = `"line_test": false`, `"cbA" was still blocked`
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"close with no line test", "", run(untested, "12 close sA3\n21 unblock cbA")},
		{"block outlasts that close", late, run(untested, "12 close sA3\n23 unblock cbA")},
		{"close after the limit", late, run(untested, "16 close sA3\n21 unblock cbA")},
		{"close beyond an open switch", late,
			run(untested, "5 open sA1\n5 open sA2\n11 close tieB\n12 close sA3\n21 unblock cbA")},
		{"close with a line test", late, run(`"line_test": true`, "12 close sA3\n21 unblock cbA")},
	})
}

func TestCloseThatAStuckSwitchIgnoresMayTakeOverTheBlockOfATag(t *testing.T) {
	run := func(script string) story {
		return story{
			network: slices.Concat(reclosingA, equip("tieB", `"line_test": false`)), events: failSwitch("switch_stuck", "tieB"),
			script: "1 block cbA\n2 tag_confirmed a3 live_line\n4 tag_released a3 live_line\n" + script,
		}
	}
	const stuck, late = "1 failure_start 0\n", `"cbA" was still blocked`
	const attempt = "12 plan p running tieB=closed\n13 plan p failed tieB=closed\n"
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"ignored close", "", run(stuck + attempt + "22 unblock cbA")},
		{"block outlasts that plan", late, run(stuck + attempt + "23.1 unblock cbA")},
		{"the plan runs on", late, run(stuck + "12 plan p running tieB=closed\n25 unblock cbA")},
		{"plan after the limit", late, run(stuck + "15 plan p running tieB=closed\n22 unblock cbA")},
		{"the switch is not stuck", late, run(attempt + "22 unblock cbA")},
		{"no plan", late, run(stuck + "22 unblock cbA")},
	})
}

func TestBlockMayOutlastItsTagOnlyWhileItsDeviceIsOnItsBattery(t *testing.T) {
	run := func(fields, script string) story {
		return story{
			network: equip("sA3", `"kind": "recloser", "reclose_s": [1], `+fields),
			script:  "1 block sA3\n2 tag_confirmed a1 live_line\n4 tag_released a1 live_line\n" + script,
		}
	}
	const battery, late = `"battery_s": 900, "line_test": false`, `"sA3" was still blocked`
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"dead to the end", "", run(battery, "3 manual sA2 open")},
		{"ends after the supply", "", run(battery, "3 manual sA2 open\n50 manual sA2 closed\n59 unblock sA3")},
		{"outlasts the supply", late, run(battery, "3 manual sA2 open\n50 manual sA2 closed\n61 unblock sA3")},
		{"live", late, run(battery, "")},
		{"open", late, run(battery, "3 manual sA2 open\n3.5 grant sA3")},
		{"unlimited battery", late, run(`"line_test": false`, "3 manual sA2 open")},
		{"it tests its shots", late, run(`"battery_s": 900`, "3 manual sA2 open")},
	})
}

func TestBlockMayOutlastItsTagOnlyOnAPossibleLoop(t *testing.T) {
	run := func(device, script string, events ...string) story {
		return story{
			network: slices.Concat(equip(device, `"reclose_s": [1]`), equip("tieB", `"remote": false`)),
			events:  strings.Join(events, ", "),
			script:  "1 block " + device + "\n2 tag_confirmed a1 live_line\n4 tag_released a1 live_line\n" + script,
		}
	}
	const loop, late = "5 manual tieB closed\n", `"cbA" was still blocked`
	markClosed := makeOperation(5, `"mark_switch", "switches": ["tieB"], "mode": "closed"`)
	markOpen := makeOperation(30, `"mark_switch", "switches": ["tieB"], "mode": "open"`)
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"loop", "", run("cbA", loop)},
		{"ends with the loop", "", run("cbA", loop+"30 manual tieB open\n39 unblock cbA")},
		{"outlasts the loop", late, run("cbA", loop+"30 manual tieB open\n41 unblock cbA")},
		{"the loop comes too late", late, run("cbA", "15 manual tieB closed")},
		{"a loop of other feeders", late, run("cbA", "3 manual sA3 open\n3 manual tieC closed\n"+loop)},
		{"the device is open", late, run("cbA", "3 open cbA\n"+loop)},
		{"marked", "", run("cbA", "5.1 operator 0", markClosed)},
		{"marked open again", late, run("cbA", "5.1 operator 0\n30.1 operator 1\n41 unblock cbA", markClosed, markOpen)},
	})
}

func TestCloseThatLostItsSupplyNeedsRecloseBlocks(t *testing.T) {
	network := slices.Concat(equip("tieB", `"interlock": "start", "line_test": false`),
		equip("cbB", `"reclose_s": [15]`))
	run := func(script string) story {
		return story{network: network, script: "1 open sA3\n9.9 fault b1\n10 trip cbB\n10.2 close tieB\n20 end\n" + script}
	}
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"no tag", "", run("")},
		{"not blocked", `"cbB" could reclose`, run("2 tag_confirmed a4")},
		{"blocked", "", run("2 tag_confirmed a4 live_line\n3 block cbB\n10 lockout cbB")},
	})
}

func TestTagLimitGrowsWithNewEquipment(t *testing.T) {
	run := func(network []string, script string) story {
		return story{network: network, events: makeTag(20, "a4", ""), script: "1 block cbA\n" + script}
	}
	const inFlight = "19 open sA1\n21 close sA1\n"
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"nothing in progress", "within 10 s", run(reclosingA, "31 tag_confirmed a4")},
		{"close in flight", "", run(reclosingA, inFlight+"32 tag_confirmed a4")},
		{"beyond the close", "within 12.4 s", run(reclosingA, inFlight+"33 tag_confirmed a4")},
		{"no new equipment", "within 10 s", run(nil, inFlight+"32 tag_confirmed a4")},
		{"rest of a sequence", "", run(reclosingA, momentary+"51 tag_confirmed a4")},
		{"beyond the sequence", "within 31.5 s", run(reclosingA, momentary+"52 tag_confirmed a4")},
	})
}

func TestTagOnLostSourceNeedsOpenSwitch(t *testing.T) {
	run := func(tagAtS float64, fields, script string) story {
		return story{events: makeTag(tagAtS, "b1", fields), script: lossOfT2 + script}
	}
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"still joined", "no open switch", run(11, "", "12 tag_confirmed b1")},
		{"separated", "", run(11, "", "11.5 open cbB\n12 tag_confirmed b1")},
		{"from before the loss", "", run(9.9, "", "10.1 tag_confirmed b1")},
		{"confirmed after the loss was reported", "no open switch", run(9.9, "", "15.1 tag_confirmed b1")},
		{"live_line", "", run(11, `, "kind": "live_line"`, "12 tag_confirmed b1 live_line")},
	})
}

func TestAutomaticCloseDrawsNoSupplyThroughTag(t *testing.T) {
	const message = "drew its supply through"
	request := makeOperation(11, `"operate_switch", "switches": ["tieB"], "position": "closed"`)
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"live side", message, story{script: "1 tag_confirmed b1" + restoration}},
		{"further upstream", message, story{script: "1 tag_confirmed sub2" + restoration}},
		{"live_line", message, story{script: "1 tag_confirmed b1 live_line" + restoration}},
		{"line test", message, story{script: "1 tag_confirmed b1" + isolation +
			"11 fault a4\n12 line_test_failed tieB"}},
		{"released", "", story{script: "1 tag_confirmed b1\n9 tag_released b1" + restoration}},
		{"off the path", "", story{network: lateralOnB, script: "1 tag_confirmed b2" + restoration}},
		{"operator's close", "",
			story{events: request, script: "1 tag_confirmed b1" + isolation +
				"11.1 operator 0 id=p\n12 close tieB plan=p"}},
		{"reclose", "", story{
			network: equip("sA2", `"kind": "recloser", "reclose_s": [1]`),
			script:  "1 tag_confirmed a1\n10 fault a3\n10.1 trip sA2\n10.1 fault_cleared a3\n11.5 reclose sA2",
		}},
	})
}
