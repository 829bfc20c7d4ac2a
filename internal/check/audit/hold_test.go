package audit

import (
	"slices"
	"testing"
)

func TestHoldsExcuseOnlyTheirSegments(t *testing.T) {
	abort := makeOperation(20, `"abort_plan"`)
	release := func(bus string) string { return abort + "," + makeOperation(30, `"release_hold", "bus": "`+bus+`"`) }
	openTie := makeOperation(3, `"operate_switch", "switches": ["tieB"], "position": "open"`)
	const openBreaker = `"operate_switch", "switches": ["cbA"], "position": "open"`
	withoutTieC := []string{`"from": "c1", "to": "a4"`, `"from": "c1", "to": "b1"`}
	const divided = isolation + "10.9 close cbA\n11 open sA3\n"
	cases := []struct {
		name     string
		stranded []string
		story
	}{
		{"plan of another outage", []string{"a3", "a4"}, story{events: abort, network: withoutTieC,
			script: "5 open cbC\n" + divided + "19 plan 1 running cbC=closed\n20.1 operator 0\n20.2 plan 1 cancelled cbC=closed"}},
		{"step added just before the abort", nil, story{events: abort, network: withoutTieC,
			script: "5 open cbC\n" + divided + "19 plan 1 running cbC=closed\n20.1 operator 0\n20.2 plan 1 cancelled cbC=closed tieB=closed"}},
		{"close unreported at the abort", nil, story{events: abort,
			script: divided + "19 plan 1 running tieB=closed\n19.9 close tieB\n20.1 operator 0"}},
		{"close reported before the abort", []string{"a3"}, story{events: abort,
			script: divided + "11.5 plan 1 running tieB=closed\n12 close tieB\n20.1 operator 0"}},
		{"release of what the plan would energize", []string{"a3", "a4"}, story{events: release("a3"),
			script: divided + "19 plan 1 running tieB=closed\n20.1 operator 0\n30.1 operator 1"}},
		{"release beside what the plan may serve", []string{"a3", "a4"}, story{events: release("a4"),
			script: divided + "19 plan 1 running tieB=closed\n20.1 operator 0\n30.1 operator 1"}},
		{"release two segments from what the plan may serve", []string{"a3", "a4"}, story{events: release("a4"),
			script: "10 fault a1\n10.1 trip cbA\n10.3 grant sA1\n11 open sA2\n11 open sA3\n19 plan 1 running tieB=closed\n20.1 operator 0\n30.1 operator 1"}},
		{"trip during an operator's open", nil, story{events: makeOperation(10, openBreaker), script: isolation + "10.5 operator 0"}},
		{"open accepted before the trip's report", nil, story{events: makeOperation(11, openBreaker), script: isolation + "11.1 operator 0"}},
		{"open accepted after the trip's report", []string{"a1", "a3", "a4"}, story{events: makeOperation(20, openBreaker), script: isolation + "20.1 operator 0"}},
		{"trip during a refused open", []string{"a1", "a3", "a4"}, story{events: makeOperation(10, openBreaker), script: isolation + "10.5 operator 0 refused"}},
		{"automatic supply leaves an operator's switch held", nil, story{events: openTie,
			script: "1 open sA3\n2 close tieB\n2.5 open cbB\n3.1 operator 0\n3.5 open tieB\n4 close cbB\n5 close sA3" + isolation + "10.9 close cbA"}},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			var actual []string
			for _, dead := range c.audit(t).Stranded {
				actual = append(actual, dead.Segment)
			}
			if !slices.Equal(actual, c.stranded) {
				t.Errorf("stranded = %v, expected %v", actual, c.stranded)
			}
		})
	}
}
