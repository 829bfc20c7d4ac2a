package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"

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
