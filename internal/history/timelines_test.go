package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// After a fault on f2 at 1 s, fb trips at about 1.1 s, 2.3 s, 4.9 s and 10.3 s.
var reclosingText = strings.Replace(twoFeedersText, `"id": "fb",`,
	`"id": "fb", "reclose_s": [0.5, 2, 5], "line_test": false,`, 1)

func TestSequenceAcrossAFailoverIsOneIncident(t *testing.T) {
	for _, replicas := range []string{`["leader"]`, `[0, 1, 2]`} {
		for killMS := 900; killMS <= 10_700; killMS += 200 {
			_, built := playEvents(t, reclosingText, fmt.Sprintf(`{"at_s": 1, "type": "fault", "bus": "f2"},
				{"at_s": %g, "type": "replica_kill", "replicas": %s, "for_s": 4}`, float64(killMS)/1000, replicas))
			if len(built.Incidents) != 1 || len(built.Rows) != 3 {
				t.Errorf("with a kill of %s at %d ms: %d incidents and %d rows, expected 1 and 3",
					replicas, killMS, len(built.Incidents), len(built.Rows))
			}
		}
	}
}

func TestLockoutIsDatedFromItsFirstTrip(t *testing.T) {
	f, built := playEvents(t, reclosingText, `{"at_s": 1, "type": "fault", "bus": "f2"}`)
	f.ReadState(func(current *state.State) {
		record := current.Segment(current.Model.GetSegmentOfBus("f2"))
		start := time.UnixMilli(state.GetInterruptionStartMS(record)).Sub(built.Origin)
		if !record.Dead || (start-built.Incidents[0].Start).Abs() > 200*time.Millisecond {
			t.Errorf("f2 has Dead %t since %v, expected true since %v", record.Dead, start, built.Incidents[0].Start)
		}
	})
}

func TestRecloseReportedAfterItsSupplyKeepsItsIncident(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries([]*statepb.Entry{
		{Switches: []*statepb.Switch{{InSequence: true}}, Segments: []*statepb.Segment{{Index: 1, PreviousIncident: 7}}},
		{Switches: []*statepb.Switch{{InSequence: true, Closed: true}}},
	}, 0)
	if topic := GetIncidentTopic(7); !f.hasText(topic, "cb reclosed") {
		t.Errorf("the timeline is %q, expected the reclose of cb", f.listTexts(topic))
	}
}

func TestRefiledOutageIsInBothTimelines(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries([]*statepb.Entry{
		{Segments: []*statepb.Segment{{Index: 1, Dead: true, Incident: 7}}},
		{Segments: []*statepb.Segment{{Index: 1, Dead: true, Incident: 8}}},
	}, 0)
	expectTexts(t, f.listTexts(GetIncidentTopic(7)),
		[]string{"1 a lost supply (10 customers)", "2 a now belongs to incident 8 (10 customers)"})
	expectTexts(t, f.listTexts(GetIncidentTopic(8)),
		[]string{"2 a has no supply, first listed under incident 7 (10 customers)"})
}
