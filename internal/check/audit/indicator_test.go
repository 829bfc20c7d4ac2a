package audit

import "testing"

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
