package history

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

// playSequence plays a fault on f2, with the fields faultFields, behind a breaker with three dead times.
func playSequence(t *testing.T, hasLineTest bool, faultFields string) (f fixture, incidentCount int, maifi float64) {
	network := strings.Replace(twoFeedersText, `"id": "fb",`,
		fmt.Sprintf(`"id": "fb", "reclose_s": [0.5, 2, 5], "line_test": %t,`, hasLineTest), 1)
	f, built := playEvents(t, network, `{"at_s": 1, "type": "fault", "bus": "f2"`+faultFields+`}`)
	if len(built.Rows) != 3 {
		t.Errorf("with line_test %t and %q, the rows are %+v, expected one for each segment of f",
			hasLineTest, faultFields, built.Rows)
	}
	return f, len(built.Incidents), built.MAIFI
}

func TestTemporaryFaultIsOneMomentaryEvent(t *testing.T) {
	const expectedMAIFI = 6.0 / 21
	for _, hasLineTest := range []bool{false, true} {
		for tripCount := 1; tripCount <= 3; tripCount++ {
			f, incidentCount, maifi := playSequence(t, hasLineTest, fmt.Sprintf(`, "clears_after": %d`, tripCount))
			if incidentCount != 1 || math.Abs(maifi-expectedMAIFI) > 1e-9 || !f.hasText("", "fb reclosed") {
				t.Errorf("with line_test %t and clears_after %d: %d incidents, MAIFI %g and the events %q; "+
					"expected 1, %g and a reclose", hasLineTest, tripCount, incidentCount, maifi, f.listTexts(""), expectedMAIFI)
			}
			for _, fragment := range []string{"locked out", "without a command"} {
				check(t, f.checkTextAbsent(fragment))
			}
			// Load is picked up in the dead time after the second failed reclose.
			if tripCount < 3 {
				check(t, f.checkTextAbsent("plan"))
			}
			check(t, f.checkTextAbsent("fault"))
		}
	}
}

func TestPermanentFaultIsOneIncident(t *testing.T) {
	for _, hasLineTest := range []bool{false, true} {
		if f, incidentCount, _ := playSequence(
			t,
			hasLineTest,
			"",
		); incidentCount != 1 ||
			!f.hasText("", "fb locked out") {
			t.Errorf("with line_test %t: %d incidents and the events %q, expected 1 and a lockout",
				hasLineTest, incidentCount, f.listTexts(""))
		}
	}
}

func TestRecloseWithNoLeaderIsListedAsAReclose(t *testing.T) {
	network := strings.Replace(twoFeedersText, `"id": "fb",`, `"id": "fb", "reclose_s": [0.5],`, 1)
	f, _ := playEvents(t, network, `{"at_s": 0.5, "type": "replica_kill", "replicas": [0, 1, 2], "for_s": 6},
		{"at_s": 1, "type": "fault", "bus": "f2", "clears_after": 1}`)
	if !f.hasText("", "fb reclosed") {
		t.Errorf("the events are %q, expected a reclose of fb", f.listTexts(""))
	}
	check(t, f.checkTextAbsent("without a command"))
}

// The second trip comes at 2.06 s, and each new leader first hears of the sequence within about 0.3 s of that.
func TestSequenceThatANewLeaderJoinsIsOneIncident(t *testing.T) {
	network := strings.Replace(twoFeedersText, `"id": "fb",`, `"id": "fb", "reclose_s": [0.5, 2, 5], "line_test": false,`,
		1)
	for downMS := 300; downMS <= 700; downMS += 50 {
		_, built := playEvents(t, network, fmt.Sprintf(`{"at_s": 1, "type": "fault", "bus": "f2", "clears_after": 2},
			{"at_s": 1.15, "type": "replica_kill", "replicas": [0, 1, 2], "for_s": %g}`, float64(downMS)/1000))
		if len(built.Incidents) != 1 {
			t.Errorf("with the replicas down for %d ms, the rows are %+v, expected 1 incident", downMS, built.Rows)
		}
	}
}

// The fuse of x blows at the first reclose. A later fault on y blows its own, since the sequence has not been reset.
func TestFuseSavingTripSharesItsIncidentOnlyWithItsOwnFuse(t *testing.T) {
	network := strings.NewReplacer(
		`"id": "fb",`, `"id": "fb", "fuse_saving": true, "line_test": false, "reclose_s": [2, 5],`,
		`{"id": "f1",`, `{"id": "x", "kw": 9, "customers": 1}, {"id": "y", "kw": 9, "customers": 1}, {"id": "f1",`,
		`{"id": "f12",`, `{"id": "fx", "kind": "fuse", "from": "f2", "to": "x"},
			{"id": "fy", "kind": "fuse", "from": "f3", "to": "y"}, {"id": "f12",`).Replace(twoFeedersText)
	for events, expectedCount := range map[string]int{
		`{"at_s": 1, "type": "fault", "bus": "x"}`:                                           1,
		`{"at_s": 1, "type": "fault", "bus": "x"}, {"at_s": 7, "type": "fault", "bus": "y"}`: 2,
	} {
		if _, built := playEvents(t, network, events); len(built.Incidents) != expectedCount {
			t.Errorf("with the events %s, the rows are %+v, expected %d incidents", events, built.Rows, expectedCount)
		}
	}
}

func TestLiveLineTagIsNotAuditedAsADoNotEnergizeTag(t *testing.T) {
	f, _ := playEvents(t, twoFeedersText, `{"at_s": 1, "type": "tag", "bus": "f2", "kind": "live_line"}`)
	if !f.hasText("", "placed live-line tag") {
		t.Errorf("the events are %q, expected the placing of a live-line tag", f.listTexts(""))
	}
}
