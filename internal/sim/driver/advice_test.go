package driver

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func TestAdviceAttestsOnlyATrueOpenMark(t *testing.T) {
	network := strings.NewReplacer(`{"id": "b1"}`, `{"id": "b1"}, {"id": "x"}`,
		`"switches": [`, `"switches": [{"id": "m", "from": "b1", "to": "x", "remote": false}, `).Replace(testNetwork)
	for position, expectedCount := range map[trace.Position]int{trace.Open: 1, trace.Closed: 0} {
		h := createNetworkHarness(t, network, `{"at_s": 2, "type": "operator", "action": "follow_advice"}`, false)
		h.answer = func(request Request) proto.Message {
			if _, isList := request.Message.(*fenmarkv1.ListOutagesRequest); !isList {
				return &fenmarkv1.WriteResponse{}
			}
			next := &fenmarkv1.NextAction{Kind: fenmarkv1.NextAction_KIND_RELEASE_HOLD, Bus: "x", Switch: "m"}
			return &fenmarkv1.ListOutagesResponse{Segments: []*fenmarkv1.DeadSegment{{Cause: causeOpenMark,
				NextAction: next}}}
		}
		h.ObserveRecord(0, trace.Record{Type: trace.TypeSwitch, Switch: "m", Position: position,
			Cause: trace.CauseManual})
		h.runUntil(3)
		assertEqual(t, "releases", len(filterRequests[*fenmarkv1.ReleaseHoldRequest](h)), expectedCount)
		assertEqual(t, "records of attestations", len(h.filterRecords(trace.TypeAttested)), expectedCount)
		assertEqual(t, "closed marks", len(filterRequests[*fenmarkv1.MarkSwitchRequest](h)), 1-expectedCount)
	}
}
