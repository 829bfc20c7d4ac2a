package audit

import (
	"slices"
	"testing"
)

func TestPathNeedsRoomOnlyForTheColdLoadOfOneCheckedReclose(t *testing.T) {
	// A dead time of 10 s or more doubles a load. The pickup of a4 draws 2,000 kW, and b1 has 1,000.
	const steepRamp = `"load": {"cold_load": {"factor": 2, "ramp_s": 10}}`
	long, short := `"reclose_s": [1, 15]`, `"reclose_s": [2.6, 2.6, 2.6]`
	// With feeder C as the backup, source t1 carries a1, c1 and a4.
	throughC := func(kva string) []string {
		return slices.Concat(limitFeederB(1100), []string{`"rating_kva": 1500`, `"rating_kva": 9000`, "50000", kva})
	}
	for name, test := range map[string]struct {
		network []string
		reason  string
	}{
		"no reclosing":            {limitFeederB(3500), ""},
		"the backup recloses":     {slices.Concat(limitFeederB(3500), equip("cbB", long)), `feeder "B" at 400`},
		"another source recloses": {slices.Concat(limitFeederB(3500), equip("cbC", long)), ""},
		"only the pickup is behind": {slices.Concat(limitFeederB(3500),
			equip("tieB", `"kind": "recloser", `+long)), ""},
		"each shot supplies": {slices.Concat(limitFeederB(3500),
			equip("cbB", short+`, "line_test": false`)), ""},
		"failed tests add up":        {slices.Concat(limitFeederB(3500), equip("cbB", short)), `feeder "B" at 390`},
		"a sibling recloses":         {slices.Concat(throughC("6000"), equip("cbA", long)), ""},
		"two feeders, one at a time": {slices.Concat(throughC("5500"), equip("cbA", long), equip("cbC", long)), ""},
		"the source lacks room": {slices.Concat(throughC("5000"), equip("cbC", long)),
			"no path is within the limits"},
	} {
		t.Run(name, func(t *testing.T) {
			script := isolation + "10.1 lockout cbA\n10.9 close cbA\n"
			s := story{network: test.network, settings: steepRamp, script: script}.audit(t)
			expectBlocked(t, s, "a4", test.reason)
			isLate := slices.ContainsFunc(s.Violations,
				func(v Violation) bool { return slices.Contains(v.Elements, "a4") })
			if isLate != (test.reason == "") {
				t.Errorf("violations = %v, expected a4 to be late only if it is not blocked", s.Violations)
			}
		})
	}
}

func TestRecloseThatOverloadsAfterAPickupIsStillAViolation(t *testing.T) {
	runPromiseCases(t, Ratings, []promiseCase{{"reclose", `closing switch "cbB"`, story{
		network:  slices.Concat(limitFeederB(2500), equip("cbB", `"reclose_s": [15]`)),
		settings: `"load": {"cold_load": {"factor": 2, "ramp_s": 10}}`,
		script: isolation + "10.5 open sA3\n11 close tieB\n" +
			"30 fault b1\n30.1 trip cbB\n31 fault_cleared b1\n45.5 reclose cbB",
	}}})
}
