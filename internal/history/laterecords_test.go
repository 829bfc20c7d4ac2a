package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// lateralsText has the trunk a1, a2 and a3, with no controller between the first two, and a lateral on a2 and on a3.
const lateralsText = `{"format": "fenmark-network/1",
	"sources": [{"id": "t", "bus": "sub", "kv": 12.47}], "feeders": [{"id": "f", "breaker": "cb"}],
	"buses": [{"id": "sub", "customers": 5}, {"id": "a1", "customers": 10}, {"id": "a2", "customers": 20},
		{"id": "a3", "customers": 30}, {"id": "l2", "customers": 40, "kw": 40}, {"id": "l3", "customers": 50, "kw": 50}],
	"switches": [{"id": "cb", "kind": "breaker", "from": "sub", "to": "a1", "reclose_s": [0.5, 5, 15],
			"fuse_saving": true, "line_test": false},
		{"id": "m1", "from": "a1", "to": "a2", "remote": false}, {"id": "s2", "from": "a2", "to": "a3"},
		{"id": "fu2", "kind": "fuse", "from": "a2", "to": "l2"}, {"id": "fu3", "kind": "fuse", "from": "a3", "to": "l3"}]}`

// playLaterals returns the reports of the history and of the trace for 90 s of lateralsText with events.
func playLaterals(t *testing.T, events string) (actual, expected *report.Report) {
	model, err := grid.Parse("network", []byte(lateralsText))
	check(t, err)
	played, err := scenario.Parse("scenario",
		[]byte(`{"format": "fenmark-scenario/1", "duration_s": 90, "events": [`+events+`]}`), model)
	check(t, err)
	_, actual, expected = playScenario(t, model, played, 1)
	return actual, expected
}

func TestLateRecordCorrectsTheLateralOfItsSegment(t *testing.T) {
	actual, expected := playLaterals(t, `{"at_s": 1, "type": "radio_down", "switches": ["s2"], "for_s": 25},
		{"at_s": 2, "type": "manual_switch", "switches": ["m1"], "position": "open"},
		{"at_s": 17, "type": "manual_switch", "switches": ["m1"], "position": "closed"}`)
	expectSameInterruptions(t, actual, expected, time.Second)
}

func TestFaultBehindAFuseAvoidsNoMinutes(t *testing.T) {
	actual, expected := playLaterals(t, `{"at_s": 1, "type": "fault", "bus": "l2"}`)
	if actual.AvoidedMinutes != 0 || expected.AvoidedMinutes != 0 || expected.MomentaryCustomers == 0 {
		t.Errorf("the history avoids %g minutes and the trace %g, with %d momentary customers; expected 0, 0 and some",
			actual.AvoidedMinutes, expected.AvoidedMinutes, expected.MomentaryCustomers)
	}
}

func TestSourceReturnIsDatedByItsRecord(t *testing.T) {
	actual, expected := playLaterals(t, `{"at_s": 1, "type": "source_loss", "sources": ["t"], "for_s": 4},
		{"at_s": 3, "type": "radio_down", "switches": ["cb", "s2"], "for_s": 40}`)
	expectSameInterruptions(t, actual, expected, time.Second)
}

func TestRadioOutageInADeadTimeDoesNotLengthenTheInterruption(t *testing.T) {
	actual, expected := playLaterals(t, `{"at_s": 1, "type": "fault", "bus": "a1", "clears_after": 2},
		{"at_s": 4, "type": "radio_down", "switches": ["cb", "s2"], "for_s": 60}`)
	expectSameInterruptions(t, actual, expected, time.Second)
}

func TestSequenceOfASilentBreakerIsOneIncident(t *testing.T) {
	actual, _ := playLaterals(t, `{"at_s": 1, "type": "radio_down", "switches": ["cb"], "for_s": 10},
		{"at_s": 1.5, "type": "fault", "bus": "a1", "clears_after": 2}`)
	if len(actual.Incidents) != 1 || actual.MAIFI > 1 {
		t.Errorf("the rows are %+v, expected one incident, and a MAIFI of at most 1", actual.Rows)
	}
}

func TestReportUsesTheStatedTimeOfTheWork(t *testing.T) {
	f := createRecorder(t, 0)
	request := fmt.Sprintf(`{"switch":"s2","mark":"MARK_CLOSED","occurred_unix_ms":"%d"}`, originMS+8000)
	model, err := grid.Parse("network", []byte(strings.Replace(networkText, `"to": "c"`, `"to": "c", "kind": "fuse"`, 1)))
	check(t, err)
	f.Model = model
	f.applyEntries([]*statepb.Entry{
		{WallMs: originMS, Segments: []*statepb.Segment{{Index: 3, Dead: true, Incident: 1, DeadSinceWallMs: originMS}}},
		{WallMs: originMS + 53_000, Segments: []*statepb.Segment{{Index: 3}},
			Receipts: []*statepb.Receipt{{Caller: "ann", Action: "MarkSwitch", Request: request, Version: 2}}},
	}, 0)
	rows := f.buildReport(0, 60).Rows
	if len(rows) != 1 || !f.hasText("", "the work was done at") {
		t.Fatalf("the rows are %+v and the events %q, expected one row and a dated mark", rows, f.listTexts(""))
	}
	knownbug.ExpectFailure(t, "report-ignores-work-time", func() error {
		if duration := rows[0].End - rows[0].Start; duration != 8*time.Second {
			return fmt.Errorf("the interruption lasts %v, expected 8s", duration)
		}
		return nil
	})
}
