package audit

import (
	"slices"
	"strings"
	"testing"
)

func TestHoldsExcuseOnlyTheirSegments(t *testing.T) {
	abort := makeOperation(20, `"abort_plan"`)
	release := func(bus string) string { return abort + "," + makeOperation(30, `"release_hold", "bus": "`+bus+`"`) }
	openTie := makeOperation(3, `"operate_switch", "switches": ["tieB"], "position": "open"`)
	const openBreaker = `"operate_switch", "switches": ["cbA"], "position": "open"`
	const openSectionalizer = `"operate_switch", "switches": ["sA2"], "position": "open"`
	withoutTieC := []string{`"from": "c1", "to": "a4"`, `"from": "c1", "to": "b1"`}
	const divided = isolation + "10.9 close cbA\n11 open sA3\n"
	const loop = "1 manual tieB closed\n10 fault a1\n"
	const openMark, recloserTrip = `"mark_switch", "switches": ["sA1"], "mode": "open"`, "10 fault a3\n10.1 trip sA2\n10.3 grant sA3\n"
	const handSupply = "2 manual sA1 open\n10 manual sA1 closed\n"
	recloser := []string{`{"id": "sA2",`, `{"id": "sA2", "kind": "recloser",`}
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
		{"close that trips just after the abort", nil, story{events: abort,
			script: divided + "19 plan 1 running tieB=closed\n19.9 close tieB\n20.1 operator 0\n20.1 fault b1\n20.18 trip cbB\n21 fault_cleared b1\n21 patrol b1\n22 open tieB\n23 close cbB"}},
		{"close that outlasts the abort", []string{"a4"}, story{events: abort,
			script: divided + "19 plan 1 running tieB=closed\n19.9 close tieB\n20.1 operator 0\n20.6 fault b1\n20.68 trip cbB\n21 fault_cleared b1\n21 patrol b1\n22 open tieB\n23 close cbB"}},
		{"close reported before the abort", []string{"a3"}, story{events: abort,
			script: divided + "11.5 plan 1 running tieB=closed\n12 close tieB\n20.1 operator 0"}},
		{"release beside what the plan would energize", nil, story{events: release("a3"),
			script: divided + "19 plan 1 running tieB=closed\n20.1 operator 0\n30.1 operator 1"}},
		{"release of what the plan would energize", []string{"a4"}, story{events: release("a4"),
			script: divided + "19 plan 1 running tieB=closed\n20.1 operator 0\n30.1 operator 1"}},
		{"releases on both sides of an open switch", []string{"a3", "a4"}, story{events: release("a4") + "," + makeOperation(31, `"release_hold", "bus": "a3"`),
			script: divided + "19 plan 1 running tieB=closed\n20.1 operator 0\n30.1 operator 1\n31.1 operator 2"}},
		{"release through a closed switch", []string{"a3", "a4"}, story{events: release("a4"),
			script: "10 fault a1\n10.1 trip cbA\n10.3 grant sA1\n11 open sA2\n19 plan 1 running tieB=closed\n20.1 operator 0\n30.1 operator 1"}},
		{"trip during an operator's open", nil, story{events: makeOperation(10, openBreaker), script: isolation + "10.5 operator 0"}},
		{"upstream trip during an operator's open", nil, story{events: makeOperation(10, openSectionalizer), script: "10 fault a1\n10.05 operator 0\n10.1 trip cbA\n10.3 grant sA1\n11 open sA2"}},
		{"operator's open after an upstream trip's report", []string{"a3", "a4"}, story{events: makeOperation(20, openSectionalizer),
			script: "10 fault a1\n10.1 trip cbA\n10.3 grant sA1\n20.1 operator 0\n21 open sA2"}},
		{"open accepted before the trip's report", nil, story{events: makeOperation(11, openBreaker), script: isolation + "11.1 operator 0"}},
		{"open accepted after the trip's report", []string{"a1", "a3", "a4"}, story{events: makeOperation(20, openBreaker), script: isolation + "20.1 operator 0"}},
		{"trip after a failed open", []string{"a1", "a3", "a4"}, story{events: makeOperation(3, openBreaker), script: "3.1 operator 0 id=7\n8 plan 7 failed cbA=open" + isolation}},
		{"open by hand sensed with the trip", nil, story{script: "10 fault a1\n10.1 trip cbA\n10.15 manual sA2 open\n10.3 grant sA1"}},
		{"open by hand sensed after the trip", []string{"a4"}, story{script: "10 fault a1\n10.1 trip cbA\n10.2 manual sA2 open\n10.3 grant sA1"}},
		{"open by hand sensed with both trips of a loop", nil, story{script: loop + "10.1 trip cbA\n10.1 trip cbB\n10.15 manual sA1 open"}},
		{"open by hand sensed after one trip of a loop", []string{"a3", "a4", "b0"}, story{script: loop + "10.01 trip cbA\n10.1 trip cbB\n10.15 manual sA1 open"}},
		{"open by hand sensed with a transfer's open", nil, story{script: "10 open sA3\n10.01 manual cbA open"}},
		{"open by hand sensed after a transfer's open", []string{"a4"}, story{script: "10 open sA3\n10.1 manual cbA open"}},
		{"open mark before a downstream trip's report", nil, story{network: recloser, events: makeOperation(11, openMark), script: recloserTrip + "11.1 operator 0"}},
		{"open mark after a downstream trip's report", []string{"a4"}, story{network: recloser, events: makeOperation(16, openMark), script: recloserTrip + "16.1 operator 0"}},
		{"open mark of another feeder", []string{"a4"}, story{network: recloser, events: makeOperation(11, strings.Replace(openMark, "sA1", "cbC", 1)), script: recloserTrip + "11.1 operator 0"}},
		{"late report of a supply by hand that trips", []string{"a3", "a4"}, story{events: failSwitch("radio_down", "sA1"), script: "1 failure_start 0\n16 failure_end 0\n5 fault a2\n" + handSupply + "10.08 trip cbA\n11 open sA3\n12 fault a1"}},
		{"reported supply by hand that trips", []string{"a3", "a4"}, story{script: "5 fault a2\n" + handSupply + "10.08 trip cbA\n11 open sA3\n12 fault a1"}},
		{"unreported supply by hand that lasts", []string{"a3", "a4"}, story{events: failSwitch("radio_down", "sA1"), script: "1 failure_start 0\n" + handSupply + "12 fault a2\n12.08 trip cbA"}},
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

func TestPeoplesActionsStand(t *testing.T) {
	const segmentHeld, switchHeld = "a person de-energized", "opened by hand or by an operator"
	operate := func(atS float64, id, position string) string {
		return makeOperation(atS, `"operate_switch", "switches": ["`+id+`"], "position": "`+position+`"`) + ","
	}
	release := func(atS float64, bus string) string {
		return makeOperation(atS, `"release_hold", "bus": "`+bus+`"`) + ","
	}
	play := func(events, script string) story {
		return story{events: strings.TrimSuffix(events, ","), script: script}
	}
	manual := []string{`"id": "sA3",`, `"id": "sA3", "remote": false,`}
	const twoOpens, openAtTrip = "5 manual sA2 open\n6 manual sA3 open\n15.1 operator 0\n", "4.95 fault a1\n5 manual sA3 open\n5.03 trip cbA\n"
	const openSA2 = "3.1 operator 0\n3.5 open sA2\n"
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"operator's open binds at once", segmentHeld, play(operate(3, "sA2", "open"), openSA2+"4.1 close tieB")},
		{"unexplained outage binds at once", segmentHeld, play("", "5 manual sA3 open\n5.7 close tieB")},
		{"unmarked open with no trip", segmentHeld, story{network: manual, script: "5 manual sA3 open\n5.7 close tieB"}},
		{"unreported open at a trip", "", play("", openAtTrip+"5.7 close tieB")},
		{"unmarked open at a trip", "", story{network: manual, script: openAtTrip + "20 close tieB"}},
		{"marked open at a trip", segmentHeld, story{network: manual, events: makeOperation(6, `"mark_switch", "switches": ["sA3"], "mode": "open"`),
			script: openAtTrip + "6.1 operator 0\n9 close tieB"}},
		{"open well after a trip", "", play("", "4 fault a1\n4.1 trip cbA\n5 manual sA3 open\n20 close tieB")},
		{"release through a closed switch", "", play(release(15, "a3"), "5 manual sA2 open\n15.1 operator 0\n20 close tieB")},
		{"release on another feeder", segmentHeld, play(release(15, "b1"), twoOpens+"20 close tieB")},
		{"release across an open switch", segmentHeld, play(release(15, "a3"), twoOpens+"20 close tieB")},
		{"release across an open tie", switchHeld, play(release(15, "a4"), "4 manual cbB open\n"+twoOpens+"20 close cbB")},
		{"release of a boundary switch", "", play(release(15, "a3"), twoOpens+"20 close sA2")},
		{"switch whose far segment stays held", switchHeld, play(release(15, "a3"), twoOpens+"20 close sA2\n21 close sA3")},
		{"release before the open", segmentHeld, play(release(3, "a4"), "3.1 operator 0\n5 manual sA3 open\n20 close tieB")},
		{"partial resupply", segmentHeld, play(operate(3, "sA2", "open")+operate(10, "sA3", "open")+operate(20, "sA2", "closed"),
			openSA2+"10.1 operator 1\n10.5 open sA3\n20.1 operator 2\n20.6 close sA2\n40 close tieB")},
		{"moved open point", "", play(operate(3, "sA2", "open")+operate(10, "tieB", "closed"),
			openSA2+"10.1 operator 1\n10.6 close tieB\n30 open tieB\n31 close sA2")},
		{"unrelated close beside a dead open", switchHeld, play(operate(3, "sA2", "open")+operate(20, "sA1", "open")+operate(30, "sA1", "closed"),
			"1 open cbA\n"+openSA2+"15 close cbA\n20.1 operator 1\n20.5 open sA1\n30.1 operator 2\n30.6 close sA1\n31.2 close sA2")},
		{"close by another plan than the operator's", switchHeld, play(operate(18, "sA3", "closed"), "5 manual sA3 open\n18.1 operator 0 id=7\n20 close sA3")},
		{"return releases an operator's switch", "", play(operate(3, "sA2", "open")+makeOperation(15, `"return_to_normal", "feeder": "A"`), "1 open cbA\n"+openSA2+"10 close cbA\n15.1 operator 1\n20 close sA2")},
		{"return of another feeder", switchHeld, play(operate(3, "sA2", "open")+makeOperation(15, `"return_to_normal", "feeder": "B"`), "1 open cbA\n"+openSA2+"10 close cbA\n15.1 operator 1\n20 close sA2")},
		{"return releases no segment", segmentHeld, play(operate(3, "sA2", "open")+makeOperation(15, `"return_to_normal", "feeder": "A"`), openSA2+"15.1 operator 1\n20 close sA2")},
		{"return after an open by hand", switchHeld, play(makeOperation(15, `"return_to_normal", "feeder": "A"`), twoOpens+"20 close sA2")},
		{"open requested after a trip and its reclose", "", play(operate(12, "cbA", "open"), isolation+"10.9 close cbA\n12.1 operator 0\n12.5 open cbA\n20 close tieB")},
		{"trip completes a running open", switchHeld, play(operate(10, "cbA", "open"), isolation+"10.05 operator 0 id=7\n20 close cbA")},
		{"trip after a failed open", "", play(operate(3, "cbA", "open"), "3.1 operator 0 id=7\n8 plan 7 failed cbA=open"+isolation+"20 close cbA")},
	})
}

func TestOnlyACloseByHandAfterAnOpenMayEndAPendingRequest(t *testing.T) {
	const switchHeld, firstTrip = "opened by", "10 fault a2\n10.08 trip cbA\n"
	buildStory := func(sentAtS float64, closeLine string) story {
		return story{
			events: makeOperation(sentAtS, `"operate_switch", "switches": ["cbA"], "position": "open"`),
			script: firstTrip + closeLine + "\n12 trip cbA\n13 operator 0 id=7\n20 close cbA",
		}
	}
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"trip and close by hand after the request", "", buildStory(10, "11 manual cbA closed")},
		{"automatic close after the request", switchHeld, buildStory(10, "11 close cbA")},
		{"request after the close by hand", switchHeld, buildStory(11.5, "11 manual cbA closed")},
	})
}
