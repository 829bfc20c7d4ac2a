package answers

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// networkText has the feeder a1 to a3, and a tie from its end to the feeder b1 and b2.
const networkText = `{"format": "fenmark-network/1",
	"sources": [{"id": "ta", "bus": "sa", "kv": 12.47}, {"id": "tb", "bus": "sb", "kv": 12.47}],
	"feeders": [{"id": "fa", "breaker": "cba"}, {"id": "fb", "breaker": "cbb"}],
	"buses": [{"id": "sa"}, {"id": "sb"}, {"id": "a1", "customers": 10, "kw": 10}, {"id": "a2", "customers": 20, "kw": 10},
		{"id": "a3", "customers": 30, "kw": 10}, {"id": "b1", "customers": 40, "kw": 10},
		{"id": "b2", "customers": 50, "kw": 10}],
	"switches": [{"id": "cba", "kind": "breaker", "from": "sa", "to": "a1"}, {"id": "s1", "from": "a1", "to": "a2"},
		{"id": "s2", "from": "a2", "to": "a3"}, {"id": "cbb", "kind": "breaker", "from": "sb", "to": "b1"},
		{"id": "s3", "from": "b1", "to": "b2"}, {"id": "tie", "from": "a3", "to": "b1", "normally_open": true}]}`

const (
	faultEvents = `{"at_s": 20, "type": "fault", "bus": "a2"}, {"at_s": 60, "type": "repair", "bus": "a2"}`
	openEvents  = `{"at_s": 20, "type": "operator", "action": "operate_switch", "switches": ["s3"], "position": "open"}`
	lossEvents  = `{"at_s": 20, "type": "source_loss", "sources": ["tb"]}`
)

// playEvents simulates durationS seconds with events, which are JSON objects separated by commas.
func playEvents(t *testing.T, network, durationS, events string) Run {
	t.Helper()
	model, err := grid.Parse("network", []byte(network))
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "queries_per_s": 1, "duration_s": `+
		durationS+`, "events": [`+events+`]}`), model)
	if err != nil {
		t.Fatal(err)
	}
	result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1, RecordsLog: true})
	if err != nil {
		t.Fatal(err)
	}
	return Run{
		Model: model, Scenario: played, Records: result.Records, Log: result.Log,
		Summary: audit.Check(model, played, result.Records), Evidence: audit.NewEvidence(model, played, result.Records),
	}
}

// editLog applies edit to each entry of the log of run.
func editLog(t *testing.T, run *Run, edit func(*statepb.Entry)) {
	for i := range run.Log.Entries {
		committed := &run.Log.Entries[i]
		if len(committed.Data) == 0 {
			continue
		}
		entry, err := state.Decode(committed.Data)
		if err != nil {
			t.Fatal(err)
		}
		edit(entry)
		if committed.Data, err = entry.MarshalVT(); err != nil {
			t.Fatal(err)
		}
	}
}

// editSegments returns a change of each logged record of the segment of bus.
func editSegments(bus string, edit func(*statepb.Segment)) func(*testing.T, *Run) {
	return func(t *testing.T, run *Run) {
		editLog(t, run, func(entry *statepb.Entry) {
			for _, record := range entry.Segments {
				if grid.SegmentIndex(record.Index) == run.Model.GetSegmentOfBus(bus) {
					edit(record)
				}
			}
		})
	}
}

func deleteRecords(matches func(trace.Record) bool) func(*testing.T, *Run) {
	return func(_ *testing.T, run *Run) { run.Records = slices.DeleteFunc(run.Records, matches) }
}

func addMove(at time.Duration, id string, position trace.Position) func(*testing.T, *Run) {
	move := trace.Record{
		T: at, Type: trace.TypeSwitch, Switch: id, Position: position, Cause: trace.CauseCommand, CommandT: at,
	}
	return func(_ *testing.T, run *Run) { run.Records = trace.Merge(run.Records, []trace.Record{move}) }
}

func TestEachKindOfFalsehoodIsFound(t *testing.T) {
	isMove := func(record trace.Record) bool { return record.Type == trace.TypeSwitch }
	isFault := func(record trace.Record) bool { return record.Type == trace.TypeFault }
	for expected, test := range map[string]struct {
		events string
		doctor func(*testing.T, *Run)
	}{
		"lists an interruption of b2 while it had supply": {openEvents, deleteRecords(isMove)},
		"omits time in which b2 had no supply":            {faultEvents, addMove(30*time.Second, "s3", trace.Open)},
		"omits time in which a2 had no supply": {faultEvents, editSegments("a2", func(record *statepb.Segment) {
			record.OutageOffsetMs += 5000
		})},
		"faulted segments [a2], none of which had a fault": {faultEvents, deleteRecords(isFault)},
		"does not list the shown fault in a2": {faultEvents, editSegments("a2", func(record *statepb.Segment) {
			record.Condition = statepb.Condition_CONDITION_NONE
		})},
		"files one incident on feeder fa under the incidents": {faultEvents, editSegments("a3", func(record *statepb.Segment) {
			record.Incident *= 1000
		})},
		"alarm is false: b2 has supply":                        {openEvents, deleteRecords(isMove)},
		"alarm is false: s3 is in the other position":          {openEvents, deleteRecords(isMove)},
		"alarm is false: none of its segments has had a fault": {faultEvents, deleteRecords(isFault)},
		"alarm is false: sb has supply": {lossEvents, deleteRecords(func(record trace.Record) bool {
			return record.Type == trace.TypeSource
		})},
		"effect is false: a command energized b2": {openEvents, addMove(40*time.Second, "s3", trace.Closed)},
		"effect is false: the move changed the supply of 50 customers": {openEvents, func(t *testing.T, run *Run) {
			editLog(t, run, func(entry *statepb.Entry) {
				for _, receipt := range entry.Receipts {
					for _, effect := range receipt.Effects {
						effect.Text = strings.Replace(effect.Text, "50 customers", "5 customers", 1)
					}
				}
			})
		}},
	} {
		t.Run(expected, func(t *testing.T) {
			run := playEvents(t, networkText, "100", test.events)
			if falsehoods := Check(run).Falsehoods; len(falsehoods) > 0 {
				t.Fatalf("the unchanged run has the falsehoods %q", falsehoods)
			}
			test.doctor(t, &run)
			falsehoods := Check(run).Falsehoods
			if !slices.ContainsFunc(falsehoods, func(text string) bool { return strings.Contains(text, expected) }) {
				t.Errorf("the falsehoods are %q, expected one with %q", falsehoods, expected)
			}
		})
	}
}

func TestRepairAfterHoursIsReportedAsItHappened(t *testing.T) {
	run := playEvents(t, networkText, "7300", `{"at_s": 20, "type": "fault", "bus": "a2"},
		{"at_s": 3000, "type": "replica_kill", "replicas": ["leader"], "for_s": 60},
		{"at_s": 7200, "type": "repair", "bus": "a2"}`)
	result := Check(run)
	if share := result.GetMinutesError(); len(result.Falsehoods) > 0 || result.UnlistedRepairCount > 0 ||
		max(share, -share) > 0.001 {
		t.Errorf("the falsehoods are %q, with %d unlisted repairs and an error of %v, expected none",
			result.Falsehoods, result.UnlistedRepairCount, share)
	}
	editSegments("a2", func(record *statepb.Segment) { record.Condition = statepb.Condition_CONDITION_NONE })(t, &run)
	if count := Check(run).UnlistedRepairCount; count != 1 {
		t.Errorf("UnlistedRepairCount is %d for a log with no fault, expected 1", count)
	}
}

func TestEachPartOfASuspectZoneIsOnlyAPossibleFault(t *testing.T) {
	network := strings.Replace(networkText, `"id": "s1",`, `"id": "s1", "indicator": "none",`, 1)
	result := Check(playEvents(t, network, "60", `{"at_s": 20, "type": "fault", "bus": "a2"}`))
	if len(result.Falsehoods) > 0 || result.ComparedCounts["alarms"] == 0 {
		t.Errorf("the falsehoods are %q among %v, expected none", result.Falsehoods, result.ComparedCounts)
	}
}

func TestLastPartOfASuspectZoneStaysAPossibleFaultAfterTheRepair(t *testing.T) {
	network := strings.Replace(networkText, `"id": "s1",`, `"id": "s1", "indicator": "none",`, 1)
	result := Check(playEvents(t, network, "60",
		`{"at_s": 20, "type": "fault", "bus": "a2"}, {"at_s": 21, "type": "repair", "bus": "a2"}`))
	if len(result.Falsehoods) > 0 || result.ComparedCounts["alarms"] == 0 {
		t.Errorf("the falsehoods are %q among %v, expected none", result.Falsehoods, result.ComparedCounts)
	}
}

func TestOpenOfTheTieThatBackfeedsALostSourceDropsItsLoad(t *testing.T) {
	network := strings.Replace(networkText, `"id": "tie",`, `"id": "tie", "remote": false,`, 1)
	run := playEvents(t, network, "60", `{"at_s": 5, "type": "manual_switch", "switches": ["tie"], "position": "closed"},
		{"at_s": 6, "type": "operator", "action": "mark_switch", "switches": ["tie"], "mode": "closed"},
		{"at_s": 10, "type": "source_loss", "sources": ["ta"]},
		{"at_s": 20, "type": "manual_switch", "switches": ["tie"], "position": "open"},
		{"at_s": 21, "type": "operator", "action": "mark_switch", "switches": ["tie"], "mode": "open"}`)
	if result := Check(run); len(result.Falsehoods) > 0 || result.ComparedCounts["effects"] == 0 {
		t.Errorf("the falsehoods are %q among %v, expected none", result.Falsehoods, result.ComparedCounts)
	}
}
