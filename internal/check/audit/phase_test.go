package audit

import (
	"slices"
	"testing"
)

func TestLimitsApplyToEachPhase(t *testing.T) {
	// The pickup draws 115 A through tieB if it is balanced, and 231 A with all of a4 on one phase.
	unbalanced := []string{`{"id": "a4", "kw": 1000,`, `{"id": "a4", "loads": [{"phases": "a", "kw": 1000}],`}
	limitTie := []string{`"rating_a": 800`, `"rating_a": 150`}
	run := func(changes ...[]string) story { return story{network: slices.Concat(changes...), script: restoration} }
	runPromiseCases(t, Ratings, []promiseCase{
		{"balanced", "", run(limitTie, limitFeederB(4000))},
		{"unbalanced within the limits", "", run(unbalanced)},
		{"current of a switch", `switch "tieB" at 23`, run(unbalanced, limitTie)},
		{"loading of a feeder", `feeder "B" at 500`, run(unbalanced, limitFeederB(4000))},
		{"tie with one phase", "without one of its phases", run(equip("tieB", `"phases": "a"`))},
	})
}
