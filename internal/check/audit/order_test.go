package audit

import (
	"slices"
	"testing"
)

func TestOpenOrderBlocksItsZone(t *testing.T) {
	run := func(script string) story {
		return story{network: addLateral("a3", fuse),
			script: isolation + "10.9 close cbA\n5 order x open id=7\n" + script}
	}
	s, err := Directory(writeRun(t, run("")))
	if err != nil {
		t.Fatal(err)
	}
	expectBlocked(t, s, "a3", "switching order")
	expectBlocked(t, s, "a4", "")
	expectBlocked(t, run("50 order x closed id=8").audit(t), "a3", "switching order")
	s = run("11 open sA3\n12 close tieB\n50 order x closed id=7\n53 close sA3").audit(t)
	expectNoViolations(t, s)
	expectNear(t, "restore_s max", s.RestoreS.Max, 3)
}

func TestCompletedOrderReportsItsFuse(t *testing.T) {
	run := func(script string) *Summary {
		return story{
			network: slices.Concat(addLateral("b1", fuse), limitFeederB(2500)),
			events:  makeOperation(5, `"open_order", "switches": ["fx"], "position": "open"`),
			script:  "1 fault x\n1.1 trip fx\n5.1 operator 0\n5.1 order x open id=7" + isolation + script,
		}.audit(t)
	}
	expectBlocked(t, run(""), "a4", `feeder "B"`)
	expectBlocked(t, run("20 order x closed id=7"), "a4", "")
}

func TestAutomationStaysOutOfAnOpenOrder(t *testing.T) {
	run := func(fields, script string) story {
		return story{
			network: addLateral("a3", fuse), script: script,
			events: makeOperation(5, `"open_order", "switches": ["fx"], "position": "open"`+fields),
		}
	}
	const accepted = "5.1 operator 0 version=1\n"
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"energized", "switching order", run("", accepted+restoration)},
		{"interrupted", "switching order", run("", accepted+"9 open sA1")},
		{"isolated, and its neighbour restored", "", run("", accepted+isolation+"11 open sA3\n12 close tieB")},
		{"ended", "", run(`, "for_s": 3`, accepted+restoration)},
		{"refused", "", run("", "5.1 operator 0 refused"+restoration)},
	})
}

func TestCompletedOrderMarksItsSwitch(t *testing.T) {
	// The trip cannot be told from the open by hand, so only the completion makes the hold binding.
	run := func(script string) story {
		return story{
			network: equip("sA3", `"remote": false`),
			events:  makeOperation(5, `"open_order", "switches": ["sA3"], "position": "open", "for_s": 7`),
			script:  "5.1 operator 0\n5.1 order a4 open id=7\n10.05 manual sA3 open" + isolation + script + "20 close tieB",
		}
	}
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"completed", "a person de-energized", run("12.1 order a4 closed id=7\n")},
		{"never reported", "", run("")},
	})
}

func TestCompletedOrderMarksNoSwitchOfASimultaneousOrder(t *testing.T) {
	run := func(script string) story {
		return story{
			network: equip("sA3", `"remote": false`),
			events: makeOperation(5, `"open_order", "switches": ["sA3"], "position": "open", "for_s": 7`) + ", " +
				makeOperation(5, `"open_order", "switches": ["sA1"], "position": "open", "for_s": 7`),
			script: "5.1 operator 0\n5.1 order a4 open id=7\n5.1 operator 1\n5.1 order a1 open id=8\n" +
				"10.05 manual sA3 open" + isolation + script + "20 close tieB",
		}
	}
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"its own order", "a person de-energized", run("12.1 order a4 closed id=7\n")},
		{"the other order", "", run("12.1 order a1 closed id=8\n")},
	})
}
