package advice_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// The network is the line: sub cb1 a s1 b s2 c tie d cb2 sub. The switch fuse joins lateral to a.
const networkText = `{"format": "fenmark-network/1", "sources": [{"id": "t", "bus": "sub", "kv": 12.47}],
	"feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}],
	"buses": [{"id": "sub"}, {"id": "a"}, {"id": "b"}, {"id": "c"}, {"id": "d"}, {"id": "lateral"}],
	"switches": [{"id": "cb1", "kind": "breaker", "from": "sub", "to": "a"}, {"id": "s1", "from": "a", "to": "b"}, {"id": "s2", "from": "b", "to": "c"},
		{"id": "tie", "from": "c", "to": "d", "normally_open": true}, {"id": "cb2", "kind": "breaker", "from": "sub", "to": "d"},
		{"id": "fuse", "from": "a", "to": "lateral", "remote": false}]}`

// buildAdvisor returns the advisor after a fault in a has been isolated, with facts of the form "ID:property" applied.
func buildAdvisor(model *grid.Model, facts string) *advice.Advisor {
	hasFact := func(id, property string) bool { return slices.Contains(strings.Fields(facts), id+":"+property) }
	entry := &statepb.Entry{Policy: &statepb.Policy{ClosingStopped: hasFact("closing", "stopped")}}
	if hasFact("log", "unproved") {
		entry.Policy.UnprovedTerm = 1
	}
	for i, device := range model.Switches {
		id, index := device.ID, int32(i)
		entry.Switches = append(entry.Switches, &statepb.Switch{
			Index: index, Closed: id == "s2" || id == "cb2" || id == "fuse" || hasFact(id, "closed"),
			Held: hasFact(id, "held"), Stuck: hasFact(id, "stuck"), Local: hasFact(id, "local"),
		})
		if hasFact(id, "tagged") {
			entry.Tags = append(entry.Tags, &statepb.Tag{Id: 7, Bus: grid.None, Switch: index, Holder: "bob", Reason: "crew 3"})
		}
		for property, planState := range map[string]statepb.PlanState{"proposed": statepb.PlanState_PLAN_STATE_PROPOSED, "closing": statepb.PlanState_PLAN_STATE_RUNNING} {
			if hasFact(id, property) {
				entry.Plans = append(entry.Plans, &statepb.Plan{
					Id: 9, State: planState, Purpose: statepb.Purpose_PURPOSE_RESTORATION,
					Steps: []*statepb.Step{{Switch: index, Close: true, State: statepb.StepState_STEP_STATE_WAITING}},
				})
			}
		}
	}
	for _, id := range []string{"a", "b", "c", "d", "lateral"} {
		record := &statepb.Segment{Index: int32(model.GetSegmentOfBus(id)), Dead: id != "d", Held: hasFact(id, "held")}
		if id == "a" || hasFact(id, "faulted") {
			record.Dead, record.Condition = true, statepb.Condition_CONDITION_SUSPECT
		}
		if hasFact(id, "repaired") {
			record.Condition = statepb.Condition_CONDITION_REPAIRED
		}
		if entry.Segments = append(entry.Segments, record); hasFact(id, "tagged") {
			entry.Tags = append(entry.Tags, &statepb.Tag{Id: 8, Bus: int32(model.BusByID[id]), Switch: grid.None, Holder: "ann"})
		}
	}
	for i, feeder := range model.Feeders {
		if hasFact(feeder.ID, "disabled") {
			entry.Feeders = append(entry.Feeders, &statepb.Feeder{Index: int32(i), Mode: int32(state.Disabled)})
		}
	}
	return advice.New(state.Restore(model, 0, 1, entry), topology.NewWalker(model), func(sw grid.SwitchIndex) bool { return hasFact(model.Switches[sw].ID, "silent") })
}

func TestExplainSegment(t *testing.T) {
	model, err := grid.Parse("network", []byte(networkText))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ facts, segment, expected string }{
		{"", "b", "||KIND_UNSPECIFIED"},
		{"", "a", "faulted|the indications place a fault in it|KIND_PLACE_TAG"},
		{"a:tagged", "a", "faulted|the indications place a fault in it|KIND_UNSPECIFIED"}, // The tag is not confirmed.
		{"", "lateral", "inseparable|joined to the fault in a, and no other supply can reach it|KIND_PLACE_TAG"},
		{"s1:closed s1:stuck", "b", "inseparable|joined to the fault in a by s1, which cannot be opened: its mechanism is stuck|KIND_MARK_FIXED"},
		{"tie:closing", "b", "restoring|plan 9 is restoring supply|KIND_UNSPECIFIED"},
		{"tie:closing closing:stopped", "b", "closing_stopped|automatic closing is stopped|KIND_RESUME_CLOSING"},
		{"tie:closing tie:silent", "b", "no_path|tie leads to a supply, but its controller is silent|KIND_UNSPECIFIED"},
		{"tie:proposed", "b", "awaiting_approval|plan 9 waits for approval|KIND_APPROVE_PLAN"},
		{"tie:tagged", "b", `no_path|tie leads to a supply, but it carries do-not-operate tag 7 of bob ("crew 3")|KIND_RELEASE_TAG`},
		{"tie:held", "b", "held|tie leads to a supply, but it is held open since a person opened it|KIND_RELEASE_HOLD"},
		{"tie:local", "b", "no_path|tie leads to a supply, but it is in local mode|KIND_UNSPECIFIED"},
		{"f1:disabled", "b", "mode|the mode of feeder f1 is disabled|KIND_SET_AUTOMATIC"},
		{"f2:disabled", "b", "mode|tie leads to a supply, but the mode of feeder f2 is disabled|KIND_SET_AUTOMATIC"},
		{"b:held", "b", "held|it is held, since a person opened its switch or rejected its plan|KIND_RELEASE_HOLD"},
		{"b:held log:unproved", "b", "held|it is held, since a person opened its switch or rejected its plan, " +
			"or a command in lost log entries opened that switch|KIND_RELEASE_HOLD"},
		{"b:tagged", "b", "tagged|it carries do-not-energize tag 8 of ann|KIND_RELEASE_TAG"},
		{"c:tagged", "b", "no_path|cut off from every supply by the fault in a and tagged segment c|KIND_PLACE_TAG"},
		{"d:faulted closing:stopped", "b", "no_path|cut off from every supply by the fault in a and the fault in d|KIND_PLACE_TAG"},
	} {
		reason := buildAdvisor(model, test.facts).ExplainSegment(model.GetSegmentOfBus(test.segment))
		if actual := fmt.Sprint(reason.Cause, "|", reason.Detail, "|", reason.NextAction.GetKind()); actual != test.expected {
			t.Errorf("with %q, segment %s has\n%s, expected\n%s", test.facts, test.segment, actual, test.expected)
		}
	}
}

func TestAPartlyReportedZoneStaysOneFault(t *testing.T) {
	model, err := grid.Parse("network", []byte(networkText))
	if err != nil {
		t.Fatal(err)
	}
	advisor := buildAdvisor(model, "s1:closed b:repaired c:faulted")
	faults := advisor.ListFaults()
	if len(faults) != 1 || advisor.NameSegments(faults[0]) != "a and c" || advisor.NameSegments(advisor.ListReported(faults[0])) != "b" {
		t.Fatalf("the faults are %v, expected one in a and c, with b reported", faults)
	}
	if next := advisor.AdviseOnRefusedMove(model.SwitchByID["cb1"], true); next.Bus != "a" || !slices.Equal(next.MoreBuses, []string{"c"}) {
		t.Errorf("the next action is %v, expected a report of a and c", next)
	}
	if text := advisor.PredictRepair(nil, faults[0][0])[0].Text; !strings.Contains(text, "also lie in c") {
		t.Errorf("the effect of a report of a alone is %q, expected it to name c", text)
	}
}

func TestASegmentJoinedToASourceIsNeverCalledDead(t *testing.T) {
	model, err := grid.Parse("network", []byte(networkText))
	if err != nil {
		t.Fatal(err)
	}
	for facts, expected := range map[string]bool{"b:tagged": false, "b:tagged tie:closed": true} {
		advisor := buildAdvisor(model, facts)
		effect, dangers := advisor.PredictTag(model.GetSegmentOfBus("b"))[0], advisor.ListLiveTagged()
		if effect.Warning != expected || (len(dangers) == 1) != expected {
			t.Errorf("with %q, the effect is %v and the dangers are %v; expected a warning and a danger: %v", facts, effect, dangers, expected)
		}
	}
}

func TestModeAdviceRequiresAPatrolBeforeACloseByHand(t *testing.T) {
	model, err := grid.Parse("network", []byte(networkText))
	if err != nil {
		t.Fatal(err)
	}
	if text := buildAdvisor(model, "f1:disabled").ExplainSegment(model.GetSegmentOfBus("b")).NextAction.Text; !strings.Contains(text, "patrol before a close by hand") {
		t.Errorf("the advice is %q, expected it to require a patrol", text)
	}
}
