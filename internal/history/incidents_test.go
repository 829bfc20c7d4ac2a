package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// Feeders f and g, of the segments f1 to f3 and g1 to g3, are in different substations and back each other up.
const twoFeedersText = `{"format": "fenmark-network/1",
	"sources": [{"id": "t", "bus": "north", "kv": 12.47}, {"id": "u", "bus": "south", "kv": 12.47}],
	"feeders": [{"id": "f", "breaker": "fb"}, {"id": "g", "breaker": "gb"}],
	"buses": [{"id": "north"}, {"id": "south"},
		{"id": "f1", "kw": 9, "customers": 1}, {"id": "f2", "kw": 9, "customers": 2}, {"id": "f3", "kw": 9, "customers": 3},
		{"id": "g1", "kw": 9, "customers": 4}, {"id": "g2", "kw": 9, "customers": 5}, {"id": "g3", "kw": 9, "customers": 6}],
	"switches": [{"id": "fb", "kind": "breaker", "from": "north", "to": "f1"},
		{"id": "f12", "from": "f1", "to": "f2"}, {"id": "f23", "from": "f2", "to": "f3"},
		{"id": "gb", "kind": "breaker", "from": "south", "to": "g1"},
		{"id": "g12", "from": "g1", "to": "g2"}, {"id": "g23", "from": "g2", "to": "g3"},
		{"id": "tie", "from": "f3", "to": "g3", "normally_open": true}]}`

// expectSimilarIncidents requires that the incident counts differ by at most 2, and that both reports have transfers.
// TestIncidentsOfDenseStormsAreExact is stricter.
func expectSimilarIncidents(t *testing.T, actual, expected *report.Report) {
	t.Helper()
	isTransfer := func(row report.Row) bool { return row.Incident == 0 }
	if difference := len(actual.Incidents) - len(expected.Incidents); max(difference, -difference) > 2 ||
		!slices.ContainsFunc(actual.Rows, isTransfer) || !slices.ContainsFunc(expected.Rows, isTransfer) {
		t.Errorf(
			"the report has %d incidents, expected %d and some transfers",
			len(actual.Incidents),
			len(expected.Incidents),
		)
	}
}

func TestFaultOnTheBackupDuringAPickupHasItsOwnIncident(t *testing.T) {
	for _, hasLineTest := range []bool{true, false} {
		network := strings.Replace(twoFeedersText, `"normally_open"`,
			fmt.Sprintf(`"line_test": %t, "normally_open"`, hasLineTest), 1)
		for delayMS := 300; delayMS <= 1200; delayMS += 50 {
			_, built := playEvents(t, network, fmt.Sprintf(
				`{"at_s": 1, "type": "fault", "bus": "f1"}, {"at_s": %g, "type": "fault", "bus": "g1"}`,
				1+float64(delayMS)/1000))
			incidents := map[string]uint64{}
			for _, row := range built.Rows {
				incidents[row.Segment] = row.Incident
			}
			if len(built.Incidents) != 2 || incidents["f1"] == incidents["g1"] || incidents["g1"] != incidents["g3"] {
				t.Errorf("with line_test %t and a delay of %d ms, the incidents are %v, expected one for each feeder",
					hasLineTest, delayMS, incidents)
			}
		}
	}
}

func TestReturnToNormalIsNoIncident(t *testing.T) {
	f, built := playEvents(t, twoFeedersText,
		`{"at_s": 1, "type": "fault", "bus": "f1"}, {"at_s": 10, "type": "repair", "bus": "f1"}`)
	transferCount := 0
	for _, row := range built.Rows {
		if row.Start.Seconds() < 10 {
			continue
		}
		if transferCount++; row.Incident != 0 || row.AvoidedMinutes != 0 {
			t.Errorf("the transfer of %s has the incident %d and %v avoided minutes, expected neither",
				row.Segment, row.Incident, row.AvoidedMinutes)
		}
	}
	if len(built.Incidents) != 1 || transferCount == 0 || built.Incidents[0].AvoidedMinutes != built.AvoidedMinutes {
		t.Errorf(
			"the report has %d incidents and %d transfer rows, expected 1 with all avoided minutes, and a transfer",
			len(built.Incidents),
			transferCount,
		)
	}
	// A loss that is reported before its open has another id, until the same timeline withdraws it.
	events := f.listAllEvents()
	for _, event := range events {
		isWithdrawn := slices.ContainsFunc(events, func(other *fenmarkv1.Event) bool {
			return other.Incident == event.Incident && other.Element == event.Element &&
				other.Version >= event.Version && strings.Contains(other.Text, "is out for a transfer")
		})
		if event.Incident != 0 && event.Incident != built.Incidents[0].ID && !isWithdrawn {
			t.Errorf("the event {%v} has an incident other than %d", event, built.Incidents[0].ID)
		}
	}
}

// The far controller of a transfer often reports its loss before the switch reports its open.
func TestTransferThatWasListedAsAnIncidentSaysSoInThatTimeline(t *testing.T) {
	f, built, _ := playStorm(t, 37)
	textsByIncident := map[uint64]string{}
	for _, event := range f.listAllEvents() {
		if event.Kind == fenmarkv1.Event_KIND_SUPPLY_LOST || strings.Contains(event.Text, "no incident") {
			textsByIncident[event.Incident] += event.Text + "\n"
		}
	}
	delete(textsByIncident, 0)
	for _, incident := range built.Incidents {
		delete(textsByIncident, incident.ID)
	}
	if len(textsByIncident) == 0 {
		t.Error("every incident of the history is in the report, expected some that became transfers")
	}
	for id, texts := range textsByIncident {
		if strings.Count(texts, "lost supply") != strings.Count(texts, "is out for a transfer") {
			t.Errorf("incident %d is not in the report, and its events are %q", id, texts)
		}
	}
}

// A close by hand onto the isolated fault trips the backup.
func TestSecondTripOfOneFaultStaysInItsIncident(t *testing.T) {
	network := strings.ReplaceAll(twoFeedersText, `"from"`, `"line_test": false, "from"`)
	_, built := playEvents(t, network, `{"at_s": 1, "type": "fault", "bus": "f2"},
		{"at_s": 10, "type": "manual_switch", "switches": ["f23"], "position": "closed"}`)
	isOnBackup := func(row report.Row) bool { return row.Segment == "g1" }
	if len(built.Incidents) != 1 || !slices.ContainsFunc(built.Rows, isOnBackup) {
		t.Errorf(
			"the report has %d incidents and the rows %+v, expected 1, and a row of g1",
			len(built.Incidents),
			built.Rows,
		)
	}
}

func (f fixture) listAllEvents() (events []*fenmarkv1.Event) {
	check(f, f.scanBackward("", func(event *fenmarkv1.Event) bool { events = append(events, event); return true }))
	return events
}

// checkSameIncidents requires that two interruptions share an incident in actual only if they do in expected, and that
// the counts are equal.
func checkSameIncidents(actual, expected *report.Report) error {
	if len(actual.Incidents) != len(expected.Incidents) {
		return fmt.Errorf("the report has %d incidents, expected %d", len(actual.Incidents), len(expected.Incidents))
	}
	counterparts := map[uint64]uint64{}
	for _, row := range actual.Rows {
		index := slices.IndexFunc(expected.Rows, func(other report.Row) bool {
			return other.Segment == row.Segment && (other.Start-row.Start).Abs() < 500*time.Millisecond
		})
		if index < 0 || row.Incident == 0 {
			continue
		}
		incident := expected.Rows[index].Incident
		if earlier, exists := counterparts[row.Incident]; exists && earlier != incident {
			return fmt.Errorf("incident %d holds the plant's incidents %d and %d", row.Incident, earlier, incident)
		}
		counterparts[row.Incident] = incident
	}
	return nil
}

// These storms have a trip that comes within a second of a pickup or a transfer on the same segments. That of seed 16
// also has two trips during a failover, and a transfer that is logged twice.
func TestIncidentsOfDenseStormsAreExact(t *testing.T) {
	for _, seed := range []uint64{16, 17, 19, 23} {
		_, actual, expected := playStorm(t, seed)
		if err := checkSameIncidents(actual, expected); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// In these storms, a segment with a late controller still counts as dead when a new fault trips its supply.
func TestTripAfterAnUnreportedSupplyHasItsOwnIncident(t *testing.T) {
	for _, seed := range []uint64{11, 38} {
		_, actual, expected := playStorm(t, seed)
		if err := checkSameIncidents(actual, expected); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The controllers that sense c are down for the whole outage, and return with empty disks.
func TestOutageBehindKilledControllersIsReportedOnTheirReturn(t *testing.T) {
	model, err := grid.Parse("network", []byte(networkText))
	check(t, err)
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 60, "events": [
		{"at_s": 2, "type": "controller_kill", "switches": ["s1", "s2"], "disk": "empty", "for_s": 50},
		{"at_s": 5, "type": "manual_switch", "switches": ["s2"], "position": "open"},
		{"at_s": 44, "type": "manual_switch", "switches": ["s2"], "position": "closed"}]}`), model)
	check(t, err)
	_, actual, expected := playScenario(t, model, played, 1)
	expectSameInterruptions(t, actual, expected, 1500*time.Millisecond)
}

// The leader first hears of both trips at once, with no report from the switches in silent.
func TestTwoTripsThatAreReportedTogetherAreTwoIncidents(t *testing.T) {
	network := strings.Replace(twoFeedersText, `"id": "f23",`, `"id": "f23", "kind": "recloser",`, 1)
	for _, silent := range []string{`"f23"`, `"f23", "tie"`, `"f12", "f23"`, `"fb", "f12"`, `"fb", "f12", "f23"`} {
		_, built := playEvents(t, network, `{"at_s": 1, "type": "replica_kill", "replicas": [0, 1, 2], "for_s": 9},
			{"at_s": 1, "type": "radio_down", "switches": [`+silent+`], "for_s": 16},
			{"at_s": 2, "type": "fault", "bus": "f3"}, {"at_s": 7, "type": "fault", "bus": "f1"}`)
		incidents := map[string]uint64{}
		for _, row := range built.Rows {
			incidents[row.Segment] = row.Incident
		}
		if incidents["f1"] != incidents["f2"] || incidents["f2"] == incidents["f3"] {
			t.Errorf("with %s silent, the incidents are %v, expected one for f1 and f2, and another for f3",
				silent, incidents)
		}
	}
}
