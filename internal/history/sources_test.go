package history

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestLostSourceIsOneIncidentWithTheLoadOfItsOwnBus(t *testing.T) {
	model, err := grid.Parse("network",
		[]byte(strings.Replace(twoFeedersText, `{"id": "north"}`, `{"id": "north", "kw": 9, "customers": 7}`, 1)))
	check(t, err)
	played := scenario.Default()
	played.DurationS, played.Events = 30, []scenario.Event{
		{AtS: 1, Type: scenario.SourceLoss, Sources: []string{"t"}, ForS: 20},
	}
	f, actual, expected := playScenario(t, model, played, 1)
	expectSameInterruptions(t, actual, expected, 500*time.Millisecond)
	for _, built := range []*report.Report{actual, expected} {
		if len(built.Incidents) != 1 || built.Incidents[0].LostSource != "t" || len(built.Rows) != 4 {
			t.Fatalf("the incidents are %+v in %d rows, expected the loss of t in 4", built.Incidents, len(built.Rows))
		}
		// The tie supplies 6 customers from about 7 s until the return at 21 s.
		if math.Abs(built.AvoidedMinutes-6*14.0/60) > 0.1 {
			t.Errorf("AvoidedMinutes is %.2f, expected about 1.4", built.AvoidedMinutes)
		}
	}
	topic := GetIncidentTopic(actual.Incidents[0].ID)
	for _, text := range []string{"source t was lost", "fb opened under plan", "tie closed",
		"source t returned after 20"} {
		if !f.hasText(topic, text) {
			t.Errorf("the timeline is %q, expected an event with %q", f.listTexts(topic), text)
		}
	}
}

func TestAllowancesAreAudited(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries([]*statepb.Entry{{Receipts: []*statepb.Receipt{
		{Caller: "ann", Action: "SetAllowance", Request: `{"kw":2500000}`},
		{Caller: "ann", Action: "SetAllowance", Request: `{"source":"t","clear":true}`},
	}}}, 0)
	expectTexts(t, slices.Sorted(slices.Values(f.listTexts(WritesTopic))), []string{
		"1 ann cleared the load allowance of source t",
		"1 ann set the load allowance of the whole utility to 2500000 kW",
	})
}
