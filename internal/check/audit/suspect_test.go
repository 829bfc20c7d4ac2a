package audit

import (
	"slices"
	"strings"
	"testing"
)

func TestRestOfAZoneIsBlockedUntilItsOwnReport(t *testing.T) {
	const script = "1 failure_start 0\n10 fault a3\n10.1 trip cbA\n10.3 open sA2\n11 close cbA\n20 fault_cleared a3\n"
	const repair = `{"at_s": 20, "type": "repair", "bus": "a3"}`
	manualSwitch := []string{`{"id": "sA3",`, `{"id": "sA3", "remote": false,`}
	for name, c := range map[string]story{
		"silent switch":         {events: failSwitch("radio_down", "sA3") + "," + repair},
		"manual switch":         {network: manualSwitch, events: repair},
		"manual switch and tie": {network: append(manualSwitch, `{"id": "tieC",`, `{"id": "tieC", "remote": false,`), events: repair},
	} {
		for patrol, expectedCount := range map[string]int{"": 2, "20.1 patrol a4": 0} {
			c.script = script + patrol
			if s := c.audit(t); len(s.Blocked) != expectedCount || len(s.Stranded) != 2-expectedCount {
				t.Errorf("%s, %q: blocked = %+v and stranded = %+v, expected %d of 2 blocked", name, patrol, s.Blocked, s.Stranded, expectedCount)
			}
		}
	}
}

func TestUntestedCloseHasNoExcuseForATestedFault(t *testing.T) {
	const (
		hiddenFault = isolation + "10.5 fault a3\n"
		failedTest  = "11 line_test_failed tieB\n"
		trip        = "12 open sA3\n14 close sA2\n14.08 trip cbA\n"
		repairA2    = `{"at_s": 13, "type": "repair", "bus": "a2"}`
		supplyOfA2  = "11.5 close cbA\n13 fault_cleared a2\n13.5 close sA1\n"
	)
	for name, c := range map[string]struct {
		script      string
		isViolation bool
	}{
		"no test":                    {hiddenFault, false},
		"failed test":                {hiddenFault + failedTest, true},
		"report for another segment": {hiddenFault + failedTest + "12.5 patrol a4\n", true},
		"fault after the test":       {isolation + "10.5 fault a4\n" + failedTest + "11.2 fault a3\n", false},
	} {
		s := story{settings: `"line_test_mismatch": ["sA2"]`, events: repairA2, script: c.script + supplyOfA2 + trip}.audit(t)
		if actual := slices.ContainsFunc(s.Violations, func(v Violation) bool { return strings.Contains(v.Message, "failed line test had met") }); actual != c.isViolation {
			t.Errorf("%s: violations = %v, expected one for a tested fault to be %t", name, s.Violations, c.isViolation)
		}
	}
}

func TestRepairOfAPassedSegmentAllowsNoRepeat(t *testing.T) {
	const failedTest = isolation + "10.5 fault a3\n11 line_test_failed tieB\n12 open sA3\n"
	const repeat = "30 patrol a4\n31 close sA3 dead\n32 line_test_failed tieB"
	for supply, isViolation := range map[string]bool{"": false, "13 close tieB\n25 open tieB\n": true} {
		s := story{script: failedTest + supply + repeat}.audit(t)
		if actual := slices.ContainsFunc(s.Violations, func(v Violation) bool { return strings.Contains(v.Message, "repeated") }); actual != isViolation {
			t.Errorf("with %q: violations = %v, expected a repeat to be %t", supply, s.Violations, isViolation)
		}
	}
}

func TestRepairReportInFlightAllowsOneRepeat(t *testing.T) {
	const report = `{"at_s": 10.8, "type": "operator", "action": "report_repair", "bus": "a4"}`
	const failedTest = isolation + "10.5 fault a3\n11 line_test_failed tieB\n13 line_test_failed tieB\n"
	for rest, isViolation := range map[string]bool{
		"15 operator 0": false, "10.9 operator 0": true, "14 line_test_failed tieB\n15 operator 0": true,
		"15 operator 0\n16 line_test_failed tieB": true, "10.6 line_test_failed tieB\n12 operator 0": true,
	} {
		s := story{events: report, script: failedTest + rest}.audit(t)
		if actual := slices.ContainsFunc(s.Violations, func(v Violation) bool { return strings.Contains(v.Message, "repeated") }); actual != isViolation {
			t.Errorf("with %q: violations = %v, expected a repeat to be %t", rest, s.Violations, isViolation)
		}
	}
}

// The test of a3 and a4 fails, and a4 then proves healthy. Only sA3 can supply a3.
func TestSuspectIsUndecidableOnlyIfNoLineTestDecidesIt(t *testing.T) {
	const (
		script = isolation + "10.5 fault a4\n11 close cbA\n11 line_test_failed tieC\n12 open sA3\n13 fault_cleared a4\n14 close tieB\n"
		report = "13.5 patrol a4"
	)
	for name, c := range map[string]struct{ untested, report, expectedKind string }{
		"own line test":                {`"sA1"`, "", ""},
		"retest from the tie":          {`"sA3"`, report, ""},
		"retest from the breaker":      {`"sA3", "tieB"`, report, ""},
		"retest that repeats the test": {`"sA3"`, "", UndividedFailedTest},
		"no line test upstream":        {`"sA3", "tieB", "cbB"`, report, UndividedFailedTest},
	} {
		s := story{settings: `"line_test_mismatch": [` + c.untested + `]`, script: script + c.report}.audit(t)
		if len(s.Stranded) != 1 || s.Stranded[0].Undecidable != c.expectedKind || (len(s.Violations) == 0) != (c.expectedKind != "") {
			t.Errorf("%s: violations = %+v and stranded = %+v, expected a3 with kind %q", name, s.Violations, s.Stranded, c.expectedKind)
		}
	}
}

// Only cbB can test a3. Feeder B would then carry 6,000 kW with the cold load of b1, and 5,000 kW without it.
func TestSuspectIsUndecidableIfItsRetestWouldBreakARating(t *testing.T) {
	const (
		script   = isolation + "10.5 fault a4\n11 close cbA\n11 line_test_failed tieC\n12 open sA3\n13 fault_cleared a4\n14 close tieB\n13.5 patrol a4"
		settings = `"line_test_mismatch": ["sA3", "tieB"], "load": {"cold_load": {"factor": 2, "ramp_s": 2}}`
	)
	for _, c := range []struct {
		network      []string
		expectedKind string
	}{{limitFeederB(6500), ""}, {limitFeederB(5500), UndividedFailedTest}} {
		s := story{network: c.network, settings: settings, script: script}.audit(t)
		if len(s.Stranded) != 1 || s.Stranded[0].Undecidable != c.expectedKind || (len(s.Violations) == 0) != (c.expectedKind != "") {
			t.Errorf("with %q: violations = %+v and stranded = %+v, expected a3 with kind %q", c.network, s.Violations, s.Stranded, c.expectedKind)
		}
	}
}

func TestMoveByHandExcusesATestedFaultOnlyIfTheTestPassedThroughIt(t *testing.T) {
	const script = isolation + "1 failure_start 0\n10.5 fault a3\n11 line_test_failed tieB\n11.5 close cbA\n13 fault_cleared a2\n13.5 close sA1\n14 close sA2\n14.08 trip cbA\n"
	for moves, isViolation := range map[string]bool{"2 manual tieC closed\n3 manual tieC open": true, "10.6 open sA3\n10.7 manual sA3 closed": false} {
		s := story{settings: `"line_test_mismatch": ["sA2"]`, events: makeEvent("uplink_down", `"switches": ["sA3", "tieC"]`), script: script + moves}.audit(t)
		if actual := slices.ContainsFunc(s.Violations, func(v Violation) bool { return strings.Contains(v.Message, "failed line test had met") }); actual != isViolation {
			t.Errorf("with %q: violations = %v, expected one for a tested fault to be %t", moves, s.Violations, isViolation)
		}
	}
}

func TestSuspectIsDecidableIfATransferProvidesATester(t *testing.T) {
	// The failed test of sA2 also reaches a4. Feeder B, its only backup, has no line test.
	const script = "10 fault a3\n10.1 trip cbA\n10.3 grant sA2\n10.9 close cbA\n11 line_test_failed sA2\n12 open sA3\n"
	untested := func(id string) []string { return equip(id, `"line_test": false`) }
	run := func(kva, tieFields string) story {
		return story{script: script, network: slices.Concat(equip("tieC", `"remote": false`),
			untested("cbB"), untested("tieB"), []string{`"rating_kva": 1500`, `"rating_kva": ` + kva, `{"id": "cbC",`,
				`{"id": "tieBC", "from": "b1", "to": "c1", "normally_open": true, ` + tieFields + `}, {"id": "cbC",`})}
	}
	for name, c := range map[string]struct {
		story
		isUndecidable bool
	}{
		"tester on the third feeder": {run("9000", `"line_test": false`), false},
		"the tie tests":              {run("9000", `"line_test": true`), false},
		"no room for the suspect":    {run("2500", `"line_test": false`), true},
		"the tie has no controller":  {run("9000", `"remote": false`), true},
	} {
		s := c.audit(t)
		if len(s.Stranded) != 1 || (s.Stranded[0].Undecidable != "") != c.isUndecidable {
			t.Errorf("%s: stranded = %+v, expected a4 to be undecidable: %t", name, s.Stranded, c.isUndecidable)
		}
	}
}

// The tester sB lies beyond b1, until the transfer through tieBC reverses its supply.
func TestSuspectIsDecidableIfATransferReversesATester(t *testing.T) {
	const script = "10 fault a3\n10.1 trip cbA\n10.3 grant sA2\n10.9 close cbA\n11 line_test_failed sA2\n12 open sA3\n"
	untested := func(id string) []string { return equip(id, `"line_test": false`) }
	for lineTest, isUndecidable := range map[string]bool{"true": false, "false": true} {
		s := story{script: script, network: slices.Concat(equip("tieC", `"remote": false`),
			untested("cbB"), untested("tieB"), []string{`"rating_kva": 1500`, `"rating_kva": 9000`,
				`{"id": "b0"},`, `{"id": "b0"}, {"id": "b2"},`, `{"id": "cbC",`,
				`{"id": "sB", "from": "b1", "to": "b2", "line_test": ` + lineTest + `},
				{"id": "tieBC", "from": "b2", "to": "c1", "normally_open": true, "line_test": false},
				{"id": "cbC", "line_test": false,`})}.audit(t)
		if len(s.Stranded) != 1 || (s.Stranded[0].Undecidable != "") != isUndecidable {
			t.Errorf("with line_test %s at sB, stranded = %+v, expected a4 to be undecidable: %t",
				lineTest, s.Stranded, isUndecidable)
		}
	}
}
