package history

import (
	"fmt"
	"math"
	"slices"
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
	stated := &statepb.Interruption{Incident: 1, StartWallMs: originMS, EndWallMs: originMS + 8000, HasStatedEnd: true}
	f.applyEntries([]*statepb.Entry{
		{WallMs: originMS, Segments: []*statepb.Segment{{Index: 3, Dead: true, Incident: 1, DeadSinceWallMs: originMS}}},
		{WallMs: originMS + 53_000, Segments: []*statepb.Segment{{Index: 3}, {Index: 3, LastInterruption: stated}}},
	}, 0)
	rows := f.buildReport(0, 60).Rows
	if len(rows) != 1 || rows[0].End != 8*time.Second || !f.hasText("", "c has supply again after 8.0 s") {
		t.Errorf("the rows are %+v and the events %q, expected one interruption of 8 s", rows, f.listTexts(""))
	}
}

func TestOpenMarkBeforeAnyReportIsOneIncident(t *testing.T) {
	_, built := playEvents(t, strings.Replace(lineText, `"to": "b"`, `"to": "b", "remote": false`, 1),
		`{"at_s": 1, "type": "operator", "action": "mark_switch", "switches": ["s1"], "mode": "open"},
		{"at_s": 1.1, "type": "manual_switch", "switches": ["s1"], "position": "open"}`)
	if len(built.Incidents) != 1 || len(built.Rows) != 3 {
		t.Errorf("the rows are %+v, expected three of one incident", built.Rows)
	}
}

// lineText is networkText with a fourth segment.
var lineText = strings.NewReplacer(`70}`, `70}, {"id": "d", "customers": 5}`,
	`"to": "c"}`, `"to": "c"}, {"id": "s3", "from": "c", "to": "d"}`).Replace(networkText)

func TestLossOfASourceThatEndsWithNoLeaderIsOneIncident(t *testing.T) {
	model, err := grid.Parse("network", []byte(lineText))
	check(t, err)
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 30, "events": [
		{"at_s": 2.1, "type": "replica_pause", "replicas": [0, 1, 2], "for_s": 4.7},
		{"at_s": 2.2, "type": "source_loss", "sources": ["t"], "for_s": 3.3}]}`), model)
	check(t, err)
	for seed := range uint64(12) {
		if _, built, _ := playScenario(t, model, played, seed); len(built.Incidents) != 1 {
			t.Errorf("with seed %d, the rows are %+v, expected one incident", seed, built.Rows)
		}
	}
}

// The leader first hears the controllers as they resume, when they echo a stamp that has waited for seconds.
func TestStartOfAnOutageThatAPauseHasDatedEarlyIsCorrected(t *testing.T) {
	model, err := grid.Parse("network", []byte(lineText))
	check(t, err)
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 30, "events": [
		{"at_s": 2.2, "type": "controller_pause", "switches": ["cb", "s1", "s2", "s3"], "for_s": 8},
		{"at_s": 3, "type": "fault", "bus": "a"},
		{"at_s": 3.8, "type": "replica_kill", "replicas": [1, 2], "for_s": 0.1}]}`), model)
	check(t, err)
	for seed := range uint64(12) {
		_, actual, expected := playScenario(t, model, played, seed)
		expectSameInterruptions(t, actual, expected, 2*time.Second)
	}
}

// The log has c dead from 0 s to 600 s. A late report then shows that its supply returned after 1 s.
func TestCorrectionWithdrawsThePartBeforeAModelChange(t *testing.T) {
	f, dead := createRecorder(t, 0), []*statepb.Segment{{Index: 3, Dead: true, Incident: 1, DeadSinceWallMs: originMS}}
	f.publishEntry(1, &statepb.Entry{WallMs: originMS, Segments: dead})
	check(t, f.saveEvents()) // The recorder reads its first model only now.
	next, err := grid.Parse("next", []byte(strings.Replace(networkText, `"customers": 10`, `"customers": 11`, 1)))
	check(t, err)
	f.Model = next
	f.publishEntry(2, &statepb.Entry{WallMs: originMS + 360_000, Model: &statepb.Model{}, Segments: dead,
		Receipts: []*statepb.Receipt{{Action: "ChangeModel", Version: 2}}})
	f.publishEntry(3, &statepb.Entry{WallMs: originMS + 600_000, Segments: []*statepb.Segment{{Index: 3}},
		OutageCorrections: []*statepb.OutageCorrection{
			{Segment: 3, Refutes: true, RecordCount: 1},
			{Segment: 3, Incident: 1, StartWallMs: originMS, EndWallMs: originMS + 1000, RecordCount: 1},
		}})
	check(t, f.saveEvents())
	if rows := f.buildReport(0, 1000).Rows; len(rows) != 1 || rows[0].End != time.Second {
		t.Errorf("the rows are %+v, expected one of 1 s", rows)
	}
}

// The fuse of c blows at 100 s. The trunk is out from 300 s to 400 s, and the model changes at 350 s.
func TestModelChangeInATrunkOutageKeepsTheInterruptionOfABlownFuse(t *testing.T) {
	newDead := func(incident uint64, sinceS, startS int64) []*statepb.Segment {
		return []*statepb.Segment{{
			Index: 3, Dead: true, Incident: incident, DeadSinceWallMs: originMS + 1000*sinceS,
			OutageOffsetMs: 1000 * (startS - sinceS),
		}}
	}
	for name, later := range map[string][]*statepb.Entry{
		"found during that outage": {{WallMs: originMS + 360_000, Segments: newDead(2, 300, 100)}},
		"found after a correction of it": {
			{WallMs: originMS + 400_000, Segments: []*statepb.Segment{{Index: 3}}, OutageCorrections: []*statepb.OutageCorrection{
				{Segment: 3, Refutes: true, RecordCount: 1},
				{Segment: 3, Incident: 2, StartWallMs: originMS + 298_000, EndWallMs: originMS + 399_000, RecordCount: 1},
			}},
			{WallMs: originMS + 500_000, Segments: newDead(1, 500, 100)},
		},
		"found after it": {
			{WallMs: originMS + 400_000, Segments: []*statepb.Segment{{Index: 3}}},
			{WallMs: originMS + 500_000, Segments: newDead(1, 500, 100)},
		},
	} {
		f := createRecorder(t, 0)
		f.publishEntry(1, &statepb.Entry{WallMs: originMS + 300_000, Segments: newDead(2, 300, 300)})
		check(t, f.saveEvents()) // The recorder reads its first model only now.
		next, err := grid.Parse("next", []byte(strings.Replace(networkText, `"customers": 10`, `"customers": 11`, 1)))
		check(t, err)
		f.Model = next
		f.publishEntry(2, &statepb.Entry{WallMs: originMS + 350_000, Model: &statepb.Model{}, Segments: newDead(2, 300, 300),
			Receipts: []*statepb.Receipt{{Action: "ChangeModel", Version: 2}}})
		for index, entry := range later {
			f.publishEntry(uint64(3+index), entry)
		}
		check(t, f.saveEvents())
		if built := f.buildReport(0, 700); math.Abs(built.SustainedMinutes-700) > 1e-9 || built.SustainedCustomers != 70 ||
			built.MomentaryCustomers != 0 {
			t.Errorf("%s: the totals are %+v, expected only 700 sustained minutes of 70 customers", name, built.Totals)
		}
	}
}

// The clocks of all replicas stop, and so hide the time for which the reports have waited.
func TestSuspendOfTheReplicasShiftsNoInterruption(t *testing.T) {
	model, err := grid.Parse("network", []byte(networkText))
	check(t, err)
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 40, "events": [
		{"at_s": 1, "type": "replica_pause", "replicas": [0, 1, 2], "clock_stopped": true, "for_s": 15},
		{"at_s": 2, "type": "fault", "bus": "a"}]}`), model)
	check(t, err)
	knownbug.ExpectFailure(t, "stopped-clock-misdates-interruption", func() error {
		for seed := range uint64(20) {
			_, actual, expected := playScenario(t, model, played, seed)
			for _, row := range actual.Rows {
				if start := expected.Rows[0].Start; (row.Start - start).Abs() > 2*time.Second {
					return fmt.Errorf("the interruption of %s starts at %v, expected %v", row.Segment, row.Start, start)
				}
			}
		}
		return nil
	})
}

func TestReportNamesABlownFuseThatNobodyHasIdentified(t *testing.T) {
	network := strings.NewReplacer(`70}`, `70}, {"id": "d", "customers": 5}`, `"from": "b", "to": "c"}`,
		`"kind": "fuse", "from": "b", "to": "c"}, {"id": "s3", "kind": "fuse", "from": "b", "to": "d"}`).Replace(networkText)
	const fault = `{"at_s": 1, "type": "fault", "bus": "c"}`
	for events, expectedCount := range map[string]int{
		fault: 1,
		fault + `, {"at_s": 20, "type": "operator", "action": "mark_switch", "switches": ["s2"], "mode": "open"}`: 0,
	} {
		if _, built := playEvents(t, network, events); built.UnidentifiedFuseCount != expectedCount ||
			len(built.Rows) != 1-expectedCount {
			t.Errorf("after %s, UnidentifiedFuseCount is %d with %d rows, expected %d",
				events, built.UnidentifiedFuseCount, len(built.Rows), expectedCount)
		}
	}
}

// Segment c is dead from 0 s. At 60 s, a change of the model gives 30 of its 70 customers to the new segment d.
func TestStatedEndCountsEachCustomerOnce(t *testing.T) {
	newDead := func(index int32) *statepb.Segment {
		return &statepb.Segment{Index: index, Dead: true, Incident: 1, DeadSinceWallMs: originMS}
	}
	f := createRecorder(t, 0)
	f.applyEntries([]*statepb.Entry{{WallMs: originMS, Segments: []*statepb.Segment{newDead(3)}}}, 0)
	next, err := grid.Parse("next", []byte(strings.NewReplacer(`70}`, `40}, {"id": "d", "customers": 30}`,
		`"to": "c"}`, `"to": "c"}, {"id": "s3", "from": "c", "to": "d"}`).Replace(networkText)))
	check(t, err)
	f.Model = next
	f.publishEntry(2, &statepb.Entry{WallMs: originMS + 60_000, Model: &statepb.Model{},
		Segments: []*statepb.Segment{newDead(3), newDead(4)}, Receipts: []*statepb.Receipt{{Action: "ChangeModel", Version: 2}}})
	stated := &statepb.Interruption{Incident: 1, StartWallMs: originMS, EndWallMs: originMS + 120_000, HasStatedEnd: true}
	f.publishEntry(3, &statepb.Entry{WallMs: originMS + 180_000,
		Segments: []*statepb.Segment{{Index: 3, LastInterruption: stated}, {Index: 4, LastInterruption: stated}}})
	check(t, f.saveEvents())
	if built := f.buildReport(0, 200); built.MomentaryCustomers != 70 || built.CustomerMinutes != 140 {
		t.Errorf("the totals are %+v, expected 140 minutes of 70 customers", built.Totals)
	}
	if peaks := f.GetTrend(time.UnixMilli(originMS + 180_000 + 2*trendIntervalMS)).CustomersOut; peaks[len(peaks)-1] != 0 {
		t.Errorf("the trend is %v, expected it to end with 0", peaks)
	}
}

func TestSilentSensorDoesNotLengthenAnUnsensedOutage(t *testing.T) {
	model, err := grid.Parse("network", []byte(strings.NewReplacer(`"to": "a"`, `"to": "a", "reclose_s": [0.8, 5], "line_test": false`,
		`"to": "b"`, `"to": "b", "remote": false`, `"to": "c"`, `"to": "c", "remote": false`).Replace(lineText)))
	check(t, err)
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 60, "events": [
		{"at_s": 5, "type": "fault", "bus": "a", "clears_after": 1},
		{"at_s": 5.5, "type": "radio_down", "switches": ["s3"], "for_s": 10}]}`), model)
	check(t, err)
	_, actual, expected := playScenario(t, model, played, 1)
	expectSameInterruptions(t, actual, expected, time.Second)
}

func TestLateRecordCorrectsAMarkedLateral(t *testing.T) {
	actual, _ := playLaterals(t, `{"at_s": 1, "type": "radio_down", "switches": ["cb", "s2"], "for_s": 60},
		{"at_s": 2, "type": "fault", "bus": "a1", "clears_after": 1},
		{"at_s": 20, "type": "manual_switch", "switches": ["fu2"], "position": "open"},
		{"at_s": 20.1, "type": "operator", "action": "mark_switch", "switches": ["fu2"], "mode": "open"},
		{"at_s": 30, "type": "manual_switch", "switches": ["fu2"], "position": "closed"},
		{"at_s": 30.1, "type": "operator", "action": "mark_switch", "switches": ["fu2"], "mode": "closed"}`)
	hasEarlyRow := func(segment string) bool {
		return slices.ContainsFunc(actual.Rows,
			func(row report.Row) bool { return row.Segment == segment && row.Start < 5*time.Second })
	}
	if !hasEarlyRow("l3") {
		t.Errorf("the rows are %+v, expected the reclose's interruption of l3", actual.Rows)
	}
	knownbug.ExpectFailure(t, "late-records-skip-marked-lateral", func() error {
		if !hasEarlyRow("l2") {
			return fmt.Errorf("the rows %+v lack the reclose's interruption of l2", actual.Rows)
		}
		return nil
	})
}

func TestSupplyThatPrecededATagIsNotSaidToFollowIt(t *testing.T) {
	for supplyAtS, expected := range map[int]string{5: "has been since before that tag", 15: "was energized under"} {
		f, _ := playEvents(t, networkText, fmt.Sprintf(`{"at_s": 1, "type": "manual_switch", "switches": ["s2"], "position": "open"},
			{"at_s": 3, "type": "radio_down", "switches": ["s2"], "for_s": 20}, {"at_s": 10, "type": "tag", "bus": "c"},
			{"at_s": %d, "type": "manual_switch", "switches": ["s2"], "position": "closed"}`, supplyAtS))
		if !f.hasText("", expected) {
			t.Errorf("with a supply at %d s, the events are %q, expected %q", supplyAtS, f.listTexts(""), expected)
		}
	}
}
