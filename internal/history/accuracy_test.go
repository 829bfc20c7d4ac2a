package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// playEvents simulates 30 s of network with events, which are JSON objects separated by commas.
func playEvents(t *testing.T, network, events string) (fixture, *report.Report) {
	model, err := grid.Parse("network", []byte(network))
	check(t, err)
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 30, "events": [`+events+`]}`), model)
	check(t, err)
	f, built, _ := playScenario(t, model, played, 1)
	return f, built
}

func (f fixture) hasText(topic Topic, fragment string) bool {
	return slices.ContainsFunc(f.listTexts(topic), func(text string) bool { return strings.Contains(text, fragment) })
}

func (f fixture) checkTextAbsent(fragment string) error {
	if f.hasText("", fragment) {
		return fmt.Errorf("the events are %q, expected none with %q", f.listTexts(""), fragment)
	}
	return nil
}

func TestWithdrawalOfAReturnIsNotAuditedAsARequest(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries([]*statepb.Entry{{Receipts: []*statepb.Receipt{{Caller: "ann", Action: "ReturnToNormal", Request: `{"feeder":"f","withdraw":true}`}}}}, 0)
	check(t, f.checkTextAbsent("ann requested the return"))
}

func TestInferredOpenByHandIsNotCalledAnIsolation(t *testing.T) {
	f, _ := playEvents(t, strings.Replace(networkText, `"to": "b"`, `"to": "b", "remote": false`, 1),
		`{"at_s": 1, "type": "manual_switch", "switches": ["s1"], "position": "open"}`)
	check(t, f.checkTextAbsent("to isolate a fault"))
}

func TestCloseThatIsReportedLateStaysInItsTimeline(t *testing.T) {
	f, story := createRecorder(t, 0), buildStories(1)
	restoration := &statepb.Entry{WallMs: story[2].WallMs, Segments: story[2].Segments}
	story[1].Plans[0].Incident, story[1].Plans[0].FeederId, story[2].Segments = 1, "f", nil
	f.applyEntries([]*statepb.Entry{story[0], story[1], restoration, story[2]}, 0)
	if topic := GetIncidentTopic(1); !f.hasText(topic, "cb closed") {
		t.Errorf("the timeline is %q, expected the close of cb", f.listTexts(topic))
	}
}

func TestAvoidedMinutesDoNotExceedThePeriod(t *testing.T) {
	_, built := playEvents(t, networkText, `{"at_s": 1, "type": "fault", "bus": "c"}, {"at_s": 7, "type": "fault", "bus": "b"}`)
	minutesPerCustomer := 0.0
	for _, row := range built.Rows {
		if row.Segment == "a" {
			minutesPerCustomer += row.AvoidedMinutes / float64(row.Customers)
		}
	}
	if minutesPerCustomer > built.Duration.Minutes() {
		t.Errorf("each customer of segment a avoids %.2f minutes in a period of %v", minutesPerCustomer, built.Duration)
	}
}

// Segment c is dead throughout. The outage of b, from 10 s to 30 s, is logged at 40 s, and the model changes at 20 s.
func TestLateInterruptionAcrossAModelChangeIsCounted(t *testing.T) {
	f, dead := createRecorder(t, 0), []*statepb.Segment{{Index: 3, Dead: true, Incident: 1, DeadSinceWallMs: originMS}}
	f.publishEntry(1, &statepb.Entry{WallMs: originMS, Segments: dead})
	check(t, f.saveEvents()) // The recorder reads its first model only now.
	next, err := grid.Parse("next", []byte(strings.Replace(networkText, `"customers": 10`, `"customers": 11`, 1)))
	check(t, err)
	f.Model = next
	f.publishEntry(2, &statepb.Entry{WallMs: originMS + 20_000, Model: &statepb.Model{}, Segments: dead, Receipts: []*statepb.Receipt{{Action: "ChangeModel", Version: 2}}})
	f.publishEntry(3, &statepb.Entry{WallMs: originMS + 40_000,
		OutageCorrections: []*statepb.OutageCorrection{{Segment: 2, Incident: 2, StartWallMs: originMS + 10_000, EndWallMs: originMS + 30_000}}})
	check(t, f.saveEvents())
	built := f.buildReport(0, 60)
	if built.MomentaryCustomers != 20 {
		t.Errorf("MomentaryCustomers is %d, expected 20", built.MomentaryCustomers)
	}
}

func TestSegmentWithNoSensorSharesTheStartOfItsOutage(t *testing.T) {
	_, built := playEvents(t, strings.Replace(networkText, `"to": "c"`, `"to": "c", "remote": false`, 1),
		`{"at_s": 1, "type": "radio_down", "switches": ["cb", "s1"], "for_s": 15}, {"at_s": 2, "type": "fault", "bus": "a"}`)
	if len(built.Rows) != 3 || built.Rows[2].Start-built.Rows[0].Start > time.Second {
		t.Errorf("the rows are %+v, expected three with the same start", built.Rows)
	}
}

func TestCorrectedOutageKeepsItsIncident(t *testing.T) {
	f, built := playEvents(t, networkText, `{"at_s": 1, "type": "fault", "bus": "a"}, {"at_s": 4, "type": "replica_kill", "replicas": ["leader"], "for_s": 2},
		{"at_s": 11, "type": "radio_down", "switches": ["s2"], "for_s": 8}, {"at_s": 12, "type": "repair", "bus": "a"}`)
	if !f.hasText("", "c did not have its last outage") || len(built.Incidents) != 1 {
		t.Errorf("the report has %d incidents and the events are %q, expected 1 and a correction for c", len(built.Incidents), f.listTexts(""))
	}
}

// Segment c holds a fault from 0 s to 600 s. At 360 s, a change of the model gives 30 of its 70 customers to the new segment d.
func TestCorrectionOfASplitSegmentChangesNoTotal(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries(buildStories(1)[:3], 0)
	next, err := grid.Parse("next", []byte(strings.NewReplacer(`70}`, `40}, {"id": "d", "customers": 30}`, `"to": "c"}`, `"to": "c"}, {"id": "s3", "from": "c", "to": "d"}`).Replace(networkText)))
	check(t, err)
	change := &statepb.Entry{WallMs: originMS + 360_000, Model: &statepb.Model{}, Receipts: []*statepb.Receipt{{Action: "ChangeModel", Version: 4}}}
	for _, index := range []int32{3, 4} {
		change.Segments = append(change.Segments, &statepb.Segment{Index: index, Dead: true, Incident: 1, DeadSinceWallMs: originMS, Condition: statepb.Condition_CONDITION_SUSPECT})
	}
	f.Model = next
	f.publishEntry(4, change)
	f.publishEntry(5, &statepb.Entry{WallMs: originMS + 600_000, Segments: []*statepb.Segment{{Index: 3}, {Index: 4}}})
	f.publishEntry(6, &statepb.Entry{WallMs: originMS + 610_000,
		OutageCorrections: []*statepb.OutageCorrection{{Segment: 4, Refutes: true}, {Segment: 4, Incident: 1, StartWallMs: originMS, EndWallMs: originMS + 600_000}}})
	check(t, f.saveEvents())
	if built := f.buildReport(0, 1000); built.SustainedMinutes != 700 || built.SustainedCustomers != 70 || !slices.Contains(built.Incidents[0].FaultedSegments, "d") {
		t.Errorf("the totals are %+v and the faulted segments %q, expected 700 sustained minutes of 70 customers, and d", built.Totals, built.Incidents[0].FaultedSegments)
	}
}

func TestDelayedReportsDoNotShiftAnOutage(t *testing.T) {
	const faultTime = 5 * time.Second
	for name, events := range map[string]string{
		"loss": `{"at_s": 4, "type": "radio_delay", "switches": ["cb", "s1", "s2"], "delay_s": 5.5}, {"at_s": 5, "type": "fault", "bus": "a"}`,
		"return": `{"at_s": 5, "type": "manual_switch", "switches": ["cb"], "position": "open"},
			{"at_s": 11, "type": "radio_delay", "switches": ["cb", "s1", "s2"], "delay_s": 5.5},
			{"at_s": 12, "type": "manual_switch", "switches": ["cb"], "position": "closed"}`,
	} {
		_, built := playEvents(t, networkText, events)
		if len(built.Rows) != 3 {
			t.Errorf("with a delayed %s, the report has %d rows, expected 3", name, len(built.Rows))
		}
		for _, row := range built.Rows {
			if (row.Start - faultTime).Abs() > time.Second {
				t.Errorf("with a delayed %s, the outage of %s starts at %v, expected %v", name, row.Segment, row.Start, faultTime)
			}
		}
	}
}

func TestReportKeepsAFaultWhoseRepairTakesLong(t *testing.T) {
	network := strings.Replace(networkText, `"id": "cb",`, `"id": "cb", "reclose_s": [5, 5], "line_test": false,`, 1)
	model, err := grid.Parse("network", []byte(network))
	check(t, err)
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 930, "events": [
		{"at_s": 1, "type": "fault", "bus": "b"}, {"at_s": 900, "type": "repair", "bus": "b"}]}`), model)
	check(t, err)
	f, actual, expected := playScenario(t, model, played, 1)
	expectSameInterruptions(t, actual, expected, time.Second)
	if len(actual.Incidents) != 1 || !slices.Equal(actual.Incidents[0].FaultedSegments, []string{"b"}) {
		t.Errorf("the incidents are %+v, expected one with the faulted segment b", actual.Incidents)
	}
	check(t, f.checkTextAbsent("did not have its last outage"))
}
