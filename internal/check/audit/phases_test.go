package audit

import "testing"

func TestEachPhaseIsAudited(t *testing.T) {
	// loadA3 divides a load of 4,800 kW on a3, which tieB picks up for feeder B, rated 8,000 kVA.
	loadA3 := func(loads string) []string {
		return []string{`{"id": "a3", "kw": 1000`, `{"id": "a3", "loads": ` + loads}
	}
	equal := loadA3(`[{"phases": "a", "kw": 1600}, {"phases": "b", "kw": 1600}, {"phases": "c", "kw": 1600}]`)
	unequal := loadA3(`[{"phases": "a", "kw": 2100}, {"phases": "b", "kw": 1600}, {"phases": "c", "kw": 1100}]`)
	narrowTie := []string{`"rating_a": 800`, `"rating_a": 800, "phases": "ab"`}
	runPromiseCases(t, Ratings, []promiseCase{
		{"equal phases", "", story{network: equal, script: restoration}},
		{"one heavy phase", `feeder "B"`, story{network: unequal, script: restoration}},
		{"a tie with two phases", "without one of its phases", story{network: narrowTie, script: restoration}},
	})
	expectBlocked(t, story{network: narrowTie, script: isolation + "10.9 close cbA"}.audit(t), "a3", "no path")
}
