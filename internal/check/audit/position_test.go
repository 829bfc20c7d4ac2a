package audit

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// positionCase expects the kind for which a stranded segment is undecidable at the end, or none if promise is 0.
type positionCase struct {
	name    string
	promise int
	story
}

func runPositionCases(t *testing.T, segment string, cases []positionCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := c.audit(t)
			i := slices.IndexFunc(s.Stranded, func(dead DeadSegment) bool { return dead.Segment == segment })
			if i < 0 {
				t.Fatalf("stranded = %+v, blocked = %+v; expected segment %q to be stranded", s.Stranded, s.Blocked,
					segment)
			}
			isLate := slices.ContainsFunc(s.Violations, func(v Violation) bool {
				return v.Kind == TimeLimit && slices.Contains(v.Elements, segment)
			})
			if isExcused := s.Stranded[i].Undecidable == UnprovedPosition; isExcused != (c.promise != 0) ||
				isLate == isExcused {
				t.Fatalf("stranded = %+v, violations = %v; expected an excuse by promise %d", s.Stranded,
					s.Violations, c.promise)
			}
			if c.promise != 0 && s.Counterexamples[0].Promise != c.promise {
				t.Errorf("counterexample = %+v, expected promise %d", s.Counterexamples[0], c.promise)
			}
		})
	}
}

var (
	markLateralOpen = makeOperation(3, `"mark_switch", "switches": ["fx"], "mode": "open"`)
	// sensorOnLateral adds a controller behind the lateral x of addLateral.
	sensorOnLateral = []string{
		`{"id": "sub2"}`, `{"id": "sub2"}, {"id": "y"}`, `{"id": "cbB",`,
		`{"id": "sy", "from": "x", "to": "y"}, {"id": "cbB",`,
	}
)

const pulledLateral = "2 manual fx open\n3.1 operator 0\n"

func TestWaitBesideOpenMarkIsUndecidableOnlyIfItsLoadWouldOverload(t *testing.T) {
	// Feeder B has room for a4 only without the lateral.
	run := func(kva int, network []string, script string, events ...string) story {
		return story{
			network: slices.Concat(addLateral("b1", manualRecloser), limitFeederB(kva), network),
			events:  strings.Join(events, ", "), script: script + isolation + "10.9 close cbA\n",
		}
	}
	release := makeOperation(50, `"release_hold", "bus": "x"`)
	order := makeOperation(1, `"open_order", "switches": ["fx"], "position": "open"`)
	const ordered = "1.1 operator 0\n1.1 order x open id=7\n2 manual fx open\n"
	silence := failSwitch("radio_down", "sy")
	runPositionCases(t, "a4", []positionCase{
		{"unproved", 3, run(2500, nil, pulledLateral, markLateralOpen)},
		{"room for both", 0, run(3100, nil, pulledLateral, markLateralOpen)},
		{"unannounced", 0, run(2500, nil, "2 manual fx open\n")},
		{"refused mark", 0, run(2500, nil, "2 manual fx open\n3.1 operator 0 refused\n", markLateralOpen)},
		{"blown", 0, run(2500, nil, "1 fault x\n1.1 trip fx\n3.1 operator 0\n", markLateralOpen)},
		{"sensed", 0, run(2500, sensorOnLateral, pulledLateral, markLateralOpen)},
		{"silent sensor", 3, run(2500, sensorOnLateral, "1 failure_start 1\n"+pulledLateral, markLateralOpen, silence)},
		{"sensor is heard again", 0, run(2500, sensorOnLateral, "1 failure_start 1\n50 failure_end 1\n"+pulledLateral,
			markLateralOpen, silence)},
		{"attested", 0, run(2500, nil, pulledLateral+"50.1 operator 1\n", markLateralOpen, release)},
		{"attested on advice", 0, run(2500, nil, pulledLateral+"50 attested x\n", markLateralOpen)},
		{"attestation is unanswered", 3, run(2500, nil, pulledLateral, markLateralOpen, release)},
		{"under an order", 3, run(2500, nil, ordered, order)},
		{"order is completed", 0, run(2500, nil, ordered+"50 order x closed id=7\n", order)},
	})
}

func TestPositionThatASafeCloseWouldProveExcusesNoWait(t *testing.T) {
	// The lateral lies on a4, and its sensor has no power from before the open until after the trip.
	run := func(kva int, network []string) story {
		s := story{
			network: slices.Concat(addLateral("a4", fuse), limitFeederB(kva), network),
			events:  markLateralOpen, script: pulledLateral + isolation + "10.9 close cbA\n",
		}
		if network != nil {
			s.script += "1 battery_empty sy\n11 battery_full sy\n"
		}
		return s
	}
	runPositionCases(t, "a3", []positionCase{
		{"no sensor", 3, run(3500, nil)},
		{"the pickup of a4 would show it", 0, run(3500, sensorOnLateral)},
	})
	runPositionCases(t, "a4", []positionCase{
		{"the first pickup is safe", 0, run(3500, nil)},
		{"the first pickup would overload", 3, run(2500, sensorOnLateral)},
	})
}

func TestMarkOfABlownRecloserIsUnprovedOnlyForATag(t *testing.T) {
	const tag = `, {"at_s": 11, "type": "tag", "bus": "x"}`
	run := func(network []string, events, script string) story {
		return story{
			network: slices.Concat(addLateral("a4", manualRecloser), network), events: markLateralOpen + events,
			script: "1 fault x\n1.1 trip fx\n" + isolation + "10.9 close cbA\n" + script,
		}
	}
	const marked, tagged = "3.1 operator 0\n", "11.5 tag_confirmed x\n"
	runPositionCases(t, "a4", []positionCase{
		{"tag", 1, run(nil, tag, marked+tagged)},
		{"no tag", 0, run(limitFeederB(2500), "", marked)},
		{"no mark", 0, run(nil, tag, "3.1 operator 0 refused\n"+tagged)},
		{"sensed", 0, run(sensorOnLateral, tag, marked+tagged)},
	})
}

func TestOnlyASegmentThatTagsAloneForbidAwaitsTheirHolder(t *testing.T) {
	// The tag lies behind a mark on a4. Feeder B has room for a3, through its own tie, only without the lateral z.
	s := story{
		network: slices.Concat(addLateral("a4", `"remote": false`), limitFeederB(2500), []string{
			`{"id": "sub2"}`, `{"id": "sub2"}, {"id": "z", "kw": 1000}`,
			`{"id": "cbB",`, `{"id": "fz", "from": "b1", "to": "z", "remote": false},
				{"id": "tie3", "from": "a3", "to": "b1", "normally_open": true}, {"id": "cbB",`,
		}),
		events: markLateralOpen + `, {"at_s": 11, "type": "tag", "bus": "x"}, ` +
			makeOperation(3, `"mark_switch", "switches": ["fz"], "mode": "open"`),
		script: pulledLateral + "2 manual fz open\n3.1 operator 2" + isolation + "10.9 close cbA\n11.5 tag_confirmed x",
	}.audit(t)
	awaitsHolder := map[string]bool{}
	for _, dead := range s.Stranded {
		if dead.Undecidable == UnprovedPosition {
			awaitsHolder[dead.Segment] = dead.AwaitsTagHolder
		}
	}
	if !maps.Equal(awaitsHolder, map[string]bool{"a3": false, "a4": true}) {
		t.Errorf("stranded = %+v, expected both to be undecidable, and only a4 to await the holder", s.Stranded)
	}
}

func TestOnlyTheHolderAttestsForATagBehindAnOpenMark(t *testing.T) {
	const tag = `{"at_s": 11, "type": "tag", "bus": "x"}`
	run := func(script string, events ...string) story {
		return story{
			network: addLateral("a4", `"remote": false`),
			events:  strings.Join(append([]string{markLateralOpen}, events...), ", "),
			script:  pulledLateral + isolation + "10.9 close cbA\n" + script,
		}
	}
	release := makeOperation(20, `"release_hold", "bus": "x"`)
	runPositionCases(t, "a4", []positionCase{
		{"no tag", 0, run("")},
		{"tag", 1, run("11.5 tag_confirmed x\n", tag)},
		{"an operator's release", 1, run("11.5 tag_confirmed x\n20.1 operator 2\n", tag, release)},
		{"tag is released", 0, run("11.5 tag_confirmed x\n40 tag_released x\n",
			strings.Replace(tag, "}", `, "for_s": 29}`, 1))},
	})
	attested := run("11.5 tag_confirmed x\n", tag)
	attested.network = addLateral("a4", fuse)
	runPositionCases(t, "a4", []positionCase{{"the holder attests a fuse", 0, attested}})
}
