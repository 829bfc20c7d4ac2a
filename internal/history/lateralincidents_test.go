package history

import (
	"strings"
	"testing"
)

func TestBlownFuseIsOneIncidentThatBeginsAtItsFault(t *testing.T) {
	network := strings.NewReplacer(
		`"buses": [`, `"buses": [{"id": "x", "kw": 500, "customers": 7}, {"id": "y", "kw": 200, "customers": 8},`,
		`"switches": [`, `"switches": [{"id": "fx", "kind": "fuse", "from": "f2", "to": "x"},
			{"id": "fy", "kind": "fuse", "from": "f2", "to": "y"},`).Replace(twoFeedersText)
	f, built := playEvents(t, network,
		`{"at_s": 1, "type": "fault", "bus": "x"}, {"at_s": 21, "type": "repair", "bus": "x"}`)
	if len(built.Rows) != 1 || built.Rows[0].Segment != "x" {
		t.Fatalf("the report's rows are %+v, expected one for x", built.Rows)
	}
	if seconds := (built.Rows[0].End - built.Rows[0].Start).Seconds(); seconds < 19 || seconds > 23 {
		t.Errorf("the interruption of x lasted %.1f s, expected about 20 s", seconds)
	}
	topic := GetIncidentTopic(built.Rows[0].Incident)
	for _, fragment := range []string{"the supply is unknown behind fx and fy", "no switch awaits an inspection"} {
		if !f.hasText(topic, fragment) {
			t.Errorf("the incident's events are %q, expected one with %q", f.listTexts(topic), fragment)
		}
	}
}
