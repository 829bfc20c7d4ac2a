package audit

import (
	"slices"
	"testing"
)

func TestBadIndicatorMarkEndsWithAGoodMark(t *testing.T) {
	marks := makeOperation(1, `"mark_switch", "switches": ["sA2"], "mode": "indicator_bad"`) + "," + killReplicas("kept")
	withdrawn := marks + "," + makeOperation(2, `"mark_switch", "switches": ["sA2"], "mode": "indicator_good"`)
	const bad, good, refused = "1.1 operator 0\n", "2.1 operator 2\n", "2.1 operator 2 refused\n"
	const unrestored, unisolated = isolation + "11 close cbA\n11 open sA3\n12 close tieB", "9 failure_start 1 0 1\n10 fault a2\n10.1 trip cbA"
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"restoration under the mark", "", story{events: marks, script: bad + unrestored}},
		{"restoration after a refused good mark", "", story{events: withdrawn, script: bad + refused + unrestored}},
		{"restoration after a good mark", "never restored", story{events: withdrawn, script: bad + good + unrestored}},
		{"local isolation under the mark", "", story{events: marks, script: bad + unisolated}},
		{"local isolation after a good mark", "hold grants", story{events: withdrawn, script: bad + good + unisolated}},
	})
}

func TestBriefSupplyThatMasksAFaultClearsNoZone(t *testing.T) {
	// Without sA1, the first trip places the fault in a1 or a2.
	const firstTrip = isolation + "10.6 operator 0\n11 fault_cleared a2\n11 patrol a2\n11.5 fault a3\n11.6 manual sA1 closed\n12 manual cbA closed\n"
	for supply, isBlocked := range map[string]bool{"12.1 manual sA2 closed\n12.18 trip cbA": true, "12.5 manual sA2 closed\n12.58 trip cbA": false} {
		s := story{events: makeOperation(10.5, `"mark_switch", "switches": ["sA1"], "mode": "indicator_bad"`), script: firstTrip + supply}.audit(t)
		if actual := slices.ContainsFunc(s.Blocked, func(d DeadSegment) bool { return d.Segment == "a1" }); actual != isBlocked {
			t.Errorf("with %q: blocked = %+v, expected a1 among them to be %t", supply, s.Blocked, isBlocked)
		}
	}
}

func TestFalseFlagAtACommandedOpenIndicatesAFaultOnlyWithASag(t *testing.T) {
	for trip, expectedKW := range map[string]float64{
		"":                            1000,
		"9.8 fault c1\n9.88 trip cbC": 1000,
		"9.9 fault c1\n9.98 trip cbC": 0,
		"9.9 fault b1\n9.98 trip cbB": 1000, // Another source's fault causes no sag.
		"9.9 fault c1\n9.98 trip cbC\n20 patrol a4": 1000,
	} {
		s := story{events: failIndicator("sA3", "false"), script: "1 failure_start 0\n10 open sA3\n" + trip}.audit(t)
		expectNear(t, "stranded_kw with "+trip, s.StrandedKW, expectedKW)
	}
}
