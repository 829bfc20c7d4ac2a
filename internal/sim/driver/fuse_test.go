package driver

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// sub -cb- trunk -fuse1- x -fuse2- y, and x -fuse3- z.
const fusedNetwork = `{"format": "fenmark-network/1",
 "sources": [{"id": "t", "bus": "sub", "kv": 12}], "feeders": [{"id": "f", "breaker": "cb"}],
 "buses": [{"id": "sub"}, {"id": "trunk"}, {"id": "x"}, {"id": "y"}, {"id": "z"}],
 "switches": [{"id": "cb", "kind": "breaker", "from": "sub", "to": "trunk"},
  {"id": "fuse1", "kind": "fuse", "from": "trunk", "to": "x"}, {"id": "fuse2", "kind": "fuse", "from": "x", "to": "y"},
  {"id": "fuse3", "kind": "fuse", "from": "x", "to": "z"}]}`

// playCrew runs h for 20 s against a plant that only records repairs and closes by hand. It returns those closes.
func (h *harness) playCrew() (closes []string) {
	for second := range 20 {
		for h.runUntil(float64(second)); len(h.actions) > 0; h.runUntil(float64(second)) {
			event := h.actions[0].Event
			switch h.actions = h.actions[1:]; event.Type {
			case scenario.Repair:
				h.ObserveRecord(h.now, trace.Record{Type: trace.TypeFaultCleared, Bus: event.Bus})
			case scenario.ManualSwitch:
				closes = append(closes, fmt.Sprint(second, " ", event.Switches[0]))
				h.ObserveRecord(h.now, trace.Record{Type: trace.TypeSwitch, Switch: event.Switches[0], Position: trace.Closed})
			}
		}
	}
	return closes
}

func TestCrewReplacesBlownFuses(t *testing.T) {
	const repairY = `{"at_s": 2, "type": "repair", "bus": "y"}`
	for name, c := range map[string]struct {
		tripped, faulted, expected []string
		events                     string
	}{
		"on the supply path only": {[]string{"fuse1", "fuse2", "fuse3"}, []string{"y"}, []string{"2 fuse1", "2 fuse2"},
			repairY},
		"with the breaker open": {[]string{"cb", "fuse2"}, nil, []string{"2 fuse2"}, repairY},
		"not with another fault behind": {[]string{"fuse1", "fuse2"}, []string{"y", "z"}, []string{"2 fuse2", "5 fuse1"},
			repairY + `, {"at_s": 5, "type": "repair", "bus": "z"}`},
		"after two repairs at once": {[]string{"fuse1"}, []string{"y", "z"}, []string{"2 fuse1"},
			repairY + `, {"at_s": 2, "type": "repair", "bus": "z"}`},
		"after a tag that it would energize": {[]string{"fuse1", "fuse2"}, []string{"y"}, []string{"2 fuse2", "8 fuse1"},
			repairY + `, {"at_s": 1, "type": "tag", "bus": "z", "for_s": 7}`},
	} {
		for _, isPassive := range []bool{false, true} {
			h := createNetworkHarness(t, fusedNetwork, c.events, isPassive)
			h.answer = func(Request) proto.Message { return &fenmarkv1.WriteResponse{} }
			for _, bus := range c.faulted {
				h.AddFault(h.Model.BusByID[bus])
			}
			for _, id := range c.tripped {
				h.AddMove(trace.Record{Switch: id, Position: trace.Open, Cause: trace.CauseProtection})
			}
			assertEqual(t, name, h.playCrew(), c.expected)
			if !isPassive {
				assertEqual(t, name+": marks", len(filterRequests[*fenmarkv1.MarkSwitchRequest](h)), len(c.expected))
				var found []string
				for _, report := range filterRequests[*fenmarkv1.ReportRepairRequest](h) {
					if report.Finding == fenmarkv1.ReportRepairRequest_FINDING_FOUND {
						found = append(found, report.Bus)
					}
				}
				assertEqual(t, name+": found", found, c.faulted)
			}
		}
	}
}

func TestCrewLeavesAPulledFuseOpen(t *testing.T) {
	h := createNetworkHarness(t, fusedNetwork, `{"at_s": 2, "type": "repair", "bus": "y"}`, false)
	h.AddMove(trace.Record{Switch: "fuse2", Position: trace.Open, Cause: trace.CauseManual})
	assertEqual(t, "closes", h.playCrew(), []string(nil))
}

func TestEmptyBatteryHoldsAControllerLikeAKill(t *testing.T) {
	h := createHarness(t, `{"at_s": 2, "type": "controller_kill", "switches": ["cba"], "for_s": 1}`, false)
	for _, record := range []trace.Record{{T: 1e9, Empty: true}, {T: 4e9}} {
		h.runUntil(record.T.Seconds())
		record.Type, record.Switch = trace.TypeBattery, "cba"
		h.ObserveRecord(record.T, record)
	}
	h.runUntil(5)
	assertEqual(t, "actions", h.describeActions(), []string{
		"1s #-1 end=false [] []", "2s #0 end=false [] []", "3s #0 end=true [] []", "4s #-1 end=true [] [kept]",
	})
	assertEqual(t, "failure records", len(h.filterRecords(trace.TypeFailureStart, trace.TypeFailureEnd)), 2)
}

func TestLeaderSiteSelectsItsReplicas(t *testing.T) {
	h := createHarness(t, `{"at_s": 1, "type": "replica_partition", "replicas": ["leader_site"]}`, false)
	h.Scenario.ReplicaSites = []int{4, 7, 4}
	h.ObserveLeader(2)
	h.runUntil(2)
	assertEqual(t, "replicas", h.actions[0].Replicas, []int{0, 2})
}
