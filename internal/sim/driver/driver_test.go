package driver

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// Buses a1 and a2 share a segment.
const testNetwork = `{"format": "fenmark-network/1",
 "sources": [{"id": "t", "bus": "sub", "kv": 12}],
 "feeders": [{"id": "fa", "breaker": "cba"}, {"id": "fb", "breaker": "cbb"}],
 "buses": [{"id": "sub"}, {"id": "a1"}, {"id": "a2"}, {"id": "b1"}],
 "lines": [{"id": "l", "from": "a1", "to": "a2", "r_ohm": 0.1, "x_ohm": 0.1}],
 "switches": [{"id": "cba", "kind": "breaker", "from": "sub", "to": "a1"}, {"id": "cbb", "kind": "breaker", "from": "sub", "to": "b1"}]}`

// harness runs a driver against a function that stands for the cluster.
type harness struct {
	*Driver
	// answer returns a response, a *Refusal, or nil for silence.
	answer   func(Request) proto.Message
	actions  []Action
	requests []Request
	records  []trace.Record
}

func createHarness(t *testing.T, events string, passive bool) *harness {
	t.Helper()
	return createNetworkHarness(t, testNetwork, events, passive)
}

func createNetworkHarness(t *testing.T, network, events string, passive bool) *harness {
	t.Helper()
	model, err := grid.Parse("network", []byte(network))
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 30, "events": [`+events+`]}`), model)
	if err != nil {
		t.Fatal(err)
	}
	return &harness{Driver: New(Config{Model: model, Scenario: s, Seed: 1, Passive: passive}), answer: func(Request) proto.Message { return nil }}
}

func (h *harness) runUntil(seconds float64) {
	end := scenario.Seconds(seconds)
	for now := h.now; now <= end; now = h.NextDeadline() {
		for output := h.Flush(now); len(output.Actions)+len(output.Requests)+len(output.Records) > 0; output = h.Flush(now) {
			h.actions, h.records = append(h.actions, output.Actions...), append(h.records, output.Records...)
			for _, request := range output.Requests {
				h.requests = append(h.requests, request)
				if response := h.answer(request); response != nil {
					refusal, _ := response.(*fenmarkv1.Refusal)
					h.HandleResponse(now, request.ID, response, refusal)
				}
			}
		}
	}
	h.now = end
}

func (h *harness) describeActions() []string {
	var lines []string
	for _, a := range h.actions {
		lines = append(lines, fmt.Sprint(a.Due, " #", a.Index, " end=", a.End, " ", a.Replicas, a.Disks))
	}
	return lines
}

func (h *harness) filterRecords(types ...trace.Type) []trace.Record {
	return slices.DeleteFunc(slices.Clone(h.records), func(r trace.Record) bool { return !slices.Contains(types, r.Type) })
}

func filterRequests[M proto.Message](h *harness) []M {
	var messages []M
	for _, request := range h.requests {
		if message, matches := request.Message.(M); matches {
			messages = append(messages, message)
		}
	}
	return messages
}

func assertEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s = %+v, expected %+v", name, actual, expected)
	}
}

func TestOverlappingKillsHoldAndKeepTheWorstDisk(t *testing.T) {
	h := createHarness(t, `{"at_s": 1, "type": "replica_kill", "replicas": ["leader"], "disk": "empty", "for_s": 2},
		{"at_s": 2, "type": "replica_kill", "replicas": ["follower", "leader"], "for_s": 3},
		{"at_s": 4, "type": "replica_pause", "replicas": ["follower", "follower"]}`, false)
	h.ObserveLeader(2)
	h.runUntil(30)
	assertEqual(t, "actions", h.describeActions(), []string{
		"1s #0 end=false [2] []", "2s #1 end=false [0] []", "3s #0 end=true [] []", "4s #2 end=false [1] []", "5s #1 end=true [2 0] [empty kept]",
	})
	assertEqual(t, "replicas of the second failure_start", h.filterRecords(trace.TypeFailureStart)[1].Replicas, []int{2, 0})
}

func TestAfterCountsFromTheFirstMoveOnly(t *testing.T) {
	h := createHarness(t, `{"at_s": 0.5, "after": {"switch": "cba", "position": "open"}, "type": "replica_pause", "replicas": [1]},
		{"at_s": 0, "after": {"switch": "cbb", "position": "open"}, "type": "replica_pause", "replicas": [2]}`, false)
	for _, second := range []time.Duration{2, 4} {
		h.runUntil(float64(second))
		h.ObserveRecord(h.now, trace.Record{T: second * time.Second, Type: trace.TypeSwitch, Switch: "cba", Position: trace.Open})
	}
	h.runUntil(30)
	assertEqual(t, "actions", h.describeActions(), []string{"2.5s #0 end=false [1] []"})
}

func TestPassiveDriverTakesTheActiveDriversResolution(t *testing.T) {
	h := createHarness(t, `{"at_s": 1, "type": "replica_kill", "replicas": ["leader"], "for_s": 2}, {"at_s": 1, "type": "tag", "bus": "a1", "for_s": 1}`, true)
	h.runUntil(1.1)
	h.ObserveRecord(h.now, trace.Record{T: time.Second, Type: trace.TypeFailureStart, Replicas: []int{1}})
	h.runUntil(30)
	assertEqual(t, "actions", h.describeActions(), []string{"1s #0 end=false [1] []", "3s #0 end=true [1] [kept]"})
	assertEqual(t, "request and record count", len(h.requests)+len(h.records), 0)
}

func TestPartitionsCombineAndRespectDirection(t *testing.T) {
	h := createHarness(t, `{"at_s": 1, "type": "replica_partition", "replicas": [0], "direction": "out", "for_s": 2},
		{"at_s": 2, "type": "replica_partition", "replicas": [0, 1], "for_s": 2}`, false)
	for step, expected := range [][4]bool{{false, true, true, true}, {false, true, false, false}, {true, true, false, false}, {true, true, true, true}} {
		h.runUntil(1.5 + float64(step))
		assertEqual(t, fmt.Sprint("links at ", h.now), [4]bool{h.CanReach(0, 1), h.CanReach(1, 0), h.CanReach(1, 2), h.CanReach(2, 0)}, expected)
	}
}

func TestEveryQueryIsRecordedAndTheSweepAvoidsASilentReplica(t *testing.T) {
	h := createHarness(t, "", false)
	h.Scenario.QueriesPerS = 0.2
	h.answer = func(r Request) proto.Message {
		if query, isQuery := r.Message.(*fenmarkv1.GetSwitchStatesRequest); isQuery && r.Replica != 0 {
			return &fenmarkv1.GetSwitchStatesResponse{Switches: []*fenmarkv1.SwitchState{{Id: query.Feeders[0]}}}
		}
		return nil
	}
	h.runUntil(30)
	records := h.filterRecords(trace.TypeQuery)
	assertEqual(t, "query record count", len(records), len(filterRequests[*fenmarkv1.GetSwitchStatesRequest](h)))
	var swept []string
	for _, record := range records {
		assertEqual(t, "refused", record.Refused, record.Replica == 0)
		if record.SentT >= 29*time.Second {
			swept = append(swept, record.Switches[0].Switch)
		}
	}
	assertEqual(t, "swept feeders", swept, []string{"fa", "fb"})
	assertEqual(t, "last record", h.records[len(h.records)-1], trace.Record{T: 30 * time.Second, Type: trace.TypeEnd})
}

func TestPlansAreRecordedOnChangeAndWhenLost(t *testing.T) {
	h := createHarness(t, "", false)
	createPlan := func(id, version uint64, state fenmarkv1.Plan_State, stepCount int) *fenmarkv1.Plan {
		step := &fenmarkv1.Step{Switch: "cba", Position: fenmarkv1.Position_POSITION_OPEN}
		return &fenmarkv1.Plan{Id: id, Version: version, State: state, Steps: slices.Repeat([]*fenmarkv1.Step{step}, stepCount)}
	}
	const running, applied = fenmarkv1.Plan_STATE_RUNNING, fenmarkv1.Plan_STATE_APPLIED
	for _, phase := range []struct {
		until    float64
		response *fenmarkv1.ListPlansResponse
	}{
		{1, &fenmarkv1.ListPlansResponse{Version: 5, Plans: []*fenmarkv1.Plan{createPlan(1, 5, running, 1)}}},
		{2, &fenmarkv1.ListPlansResponse{Version: 6, Plans: []*fenmarkv1.Plan{createPlan(1, 6, running, 2)}}},
		{3, &fenmarkv1.ListPlansResponse{Version: 9, Plans: []*fenmarkv1.Plan{createPlan(1, 7, applied, 2), createPlan(2, 9, applied, 1)}}},
		{6, &fenmarkv1.ListPlansResponse{Version: 6, Plans: []*fenmarkv1.Plan{createPlan(1, 6, running, 2)}}}, // stale within the bound
		{30, &fenmarkv1.ListPlansResponse{Version: 8, PrunedVersion: 7}},                                      // plan 1 pruned, plan 2 rolled back
	} {
		h.answer = func(Request) proto.Message { return phase.response }
		h.runUntil(phase.until)
	}
	var seen []string
	for _, record := range h.filterRecords(trace.TypePlan) {
		seen = append(seen, fmt.Sprintln(record.ID, record.State, len(record.Steps)))
	}
	assertEqual(t, "plan records", seen, []string{"1 running 1\n", "1 running 2\n", "1 applied 2\n", "2 applied 1\n", "2 lost 1\n"})
}

func TestRepairIsReportedOnlyWhileItsSegmentHoldsNoFault(t *testing.T) {
	h := createHarness(t, `{"at_s": 1, "type": "fault", "bus": "a1"}, {"at_s": 2, "type": "repair", "bus": "a1"},
		{"at_s": 3.5, "type": "fault", "bus": "a2", "for_s": 5}`, false)
	countReports := func() int { return len(filterRequests[*fenmarkv1.ReportRepairRequest](h)) }
	h.runUntil(3)
	assertEqual(t, "reports before the plant cleared the fault", countReports(), 0)
	h.ObserveRecord(h.now, trace.Record{Type: trace.TypeFaultCleared, Bus: "a1"})
	h.runUntil(8.5)
	assertEqual(t, "reports, with a second fault before the retry", countReports(), 1)
	h.answer = func(Request) proto.Message { return &fenmarkv1.WriteResponse{} }
	h.ObserveRecord(h.now, trace.Record{Type: trace.TypeFaultCleared, Bus: "a2"})
	h.runUntil(30)
	reports := filterRequests[*fenmarkv1.ReportRepairRequest](h)
	assertEqual(t, "reports in all", len(reports), 2)
	assertEqual(t, "idempotency key of the retry", reports[1].Options.IdempotencyKey, reports[0].Options.IdempotencyKey)
}

func TestTagFollowsTheLeaderAndIsRecordedFromConfirmationToRelease(t *testing.T) {
	h := createHarness(t, `{"at_s": 1, "type": "tag", "bus": "a1", "for_s": 4}, {"at_s": 6, "type": "operator", "action": "approve_plan"}`, false)
	h.answer = func(r Request) proto.Message {
		if r.Replica != 2 {
			return &fenmarkv1.Refusal{Code: fenmarkv1.Refusal_CODE_NOT_LEADER, Leader: 2}
		}
		if _, isList := r.Message.(*fenmarkv1.ListTagsRequest); isList {
			return &fenmarkv1.ListTagsResponse{Tags: []*fenmarkv1.Tag{{Id: 7, Confirmed: h.now >= 2*time.Second}}}
		}
		return &fenmarkv1.WriteResponse{Id: 7}
	}
	h.runUntil(30)
	assertEqual(t, "records", h.filterRecords(trace.TypeTagConfirmed, trace.TypeTagReleased, trace.TypeOperator), []trace.Record{
		{T: 2 * time.Second, Type: trace.TypeTagConfirmed, Bus: "a1"},
		{T: 5 * time.Second, Type: trace.TypeTagReleased, Bus: "a1"},
		{T: 6 * time.Second, Type: trace.TypeOperator, Event: 1, SentT: 6 * time.Second, Refused: true},
	})
	assertEqual(t, "released id", filterRequests[*fenmarkv1.ReleaseTagRequest](h)[0].Id, uint64(7))
}

func TestLostTagsAreFoundAtTheirReleaseAndAtTheEnd(t *testing.T) {
	h := createHarness(t, `{"at_s": 1, "type": "tag", "bus": "a1", "for_s": 4}, {"at_s": 1, "type": "tag", "bus": "b1"}`, false)
	h.answer = func(r Request) proto.Message {
		switch r.Message.(type) {
		case *fenmarkv1.ReleaseTagRequest:
			return &fenmarkv1.Refusal{Code: fenmarkv1.Refusal_CODE_NOT_FOUND}
		case *fenmarkv1.ListTagsRequest:
			if h.now > 2*time.Second {
				return &fenmarkv1.ListTagsResponse{}
			}
			return &fenmarkv1.ListTagsResponse{Tags: []*fenmarkv1.Tag{{Id: 7, Confirmed: true}}}
		}
		return &fenmarkv1.WriteResponse{Id: 7}
	}
	h.runUntil(30)
	assertEqual(t, "records", h.filterRecords(trace.TypeTagLost), []trace.Record{
		{T: 5 * time.Second, Type: trace.TypeTagLost, Bus: "a1"}, {T: 30*time.Second - sweepLead, Type: trace.TypeTagLost, Bus: "b1"},
	})
}

func TestOmittedSwitchIsRecordedAsUnknown(t *testing.T) {
	h := createHarness(t, "", false)
	h.answer = func(request Request) proto.Message {
		if query, isQuery := request.Message.(*fenmarkv1.GetSwitchStatesRequest); isQuery && query.Feeders[0] == "fb" {
			return &fenmarkv1.GetSwitchStatesResponse{}
		}
		return nil
	}
	h.runUntil(0.9)
	assertEqual(t, "switches of the first answer", h.filterRecords(trace.TypeQuery)[0].Switches, []trace.SwitchPosition{{Switch: "cbb", Position: trace.Unknown}})
}

func TestOnlyAcknowledgedRemovalExcusesOmittedSwitch(t *testing.T) {
	unknown := []trace.SwitchPosition{{Switch: "cbb", Position: trace.Unknown}}
	for name, test := range map[string]struct {
		removedByVersion map[uint64][]string
		answered         []*fenmarkv1.SwitchState
		expected         []trace.SwitchPosition
	}{
		"removed":              {removedByVersion: map[uint64][]string{5: {"cbb"}}},
		"not acknowledged":     {removedByVersion: map[uint64][]string{0: {"cbb"}}, expected: unknown},
		"other switch removed": {removedByVersion: map[uint64][]string{5: {"cba"}}, expected: unknown},
		"added again":          {removedByVersion: map[uint64][]string{5: {"cbb"}, 6: nil}, expected: unknown},
		"answered as unknown":  {removedByVersion: map[uint64][]string{5: {"cbb"}}, answered: []*fenmarkv1.SwitchState{{Id: "cbb"}}, expected: unknown},
	} {
		h := createHarness(t, "", false)
		h.answer = func(request Request) proto.Message {
			if query, isQuery := request.Message.(*fenmarkv1.GetSwitchStatesRequest); isQuery && query.Feeders[0] == "fb" {
				return &fenmarkv1.GetSwitchStatesResponse{Switches: test.answered}
			}
			return nil
		}
		for version, removed := range test.removedByVersion {
			h.ObserveModelChange(version, removed)
		}
		h.runUntil(0.9)
		if recorded := h.filterRecords(trace.TypeQuery)[0].Switches; !slices.Equal(recorded, test.expected) {
			t.Errorf("%s: the first answer has the switches %v, expected %v", name, recorded, test.expected)
		}
	}
}
