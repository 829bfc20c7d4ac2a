package study_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/study"
)

// Feeder a is the chain a1, recloser, a2, a switch with no controller, a3, a4.
// Feeder =b can take 500 kW through a tie at a4.
const networkFile = `{"format": "fenmark-network/1",
 "sources": [{"id": "t", "bus": "sub", "kv": 12.47}],
 "feeders": [{"id": "a", "breaker": "cba"}, {"id": "=b", "breaker": "cbb", "rating_kva": 1500}],
 "buses": [{"id": "sub"}, {"id": "a1", "kw": 100}, {"id": "a2", "kw": 200, "customers": 2}, {"id": "a3", "kw": 300, "customers": 3},
           {"id": "a4", "kw": 400}, {"id": "@b1", "kw": 1000}],
 "switches": [{"id": "cba", "kind": "breaker", "from": "sub", "to": "a1"}, {"id": "r", "kind": "recloser", "from": "a1", "to": "a2"},
              {"id": "manual", "from": "a2", "to": "a3", "remote": false}, {"id": "s", "from": "a3", "to": "a4"},
              {"id": "cbb", "kind": "breaker", "from": "sub", "to": "@b1"}, {"id": "+tie", "from": "a4", "to": "@b1", "normally_open": true}]}`

func loadModel(t *testing.T) *grid.Model {
	model, err := grid.Parse("network", []byte(networkFile))
	if err != nil {
		t.Fatal(err)
	}
	return model
}

func TestPlanFaults(t *testing.T) {
	model := loadModel(t)
	planner := study.NewPlanner(model, study.Options{MoveLiveLoad: true})
	for faults, expected := range map[string]string{
		"a1":       "[cba] [{r open false []} {s open false []} {+tie closed false [1]}] 400 500",
		"a2":       "[r] [{s open false []} {+tie closed false []}] 400 300",
		"a4":       "[r] [{s open false []} {r closed false []}] 500 0",
		"a4 a1 a4": "[r cba] [{s open false []}] 0 500",
		"sub":      `bus "sub" is joined to a source`,
	} {
		var segments []grid.SegmentIndex
		for id := range strings.FieldsSeq(faults) {
			segments = append(segments, model.GetSegmentOfBus(id))
		}
		report, err := planner.PlanFaults(segments)
		actual := fmt.Sprint(err)
		if err == nil {
			actual = fmt.Sprint(report.Tripped, report.Steps, report.RestoredKW, report.UnrestoredKW)
		}
		if !strings.HasPrefix(actual, expected) {
			t.Errorf("faults %s give %s, expected %s", faults, actual, expected)
		}
	}
}

func TestPlanEachFault(t *testing.T) {
	rows, err := study.PlanEachFault(t.Context(), loadModel(t), study.Options{})
	if err != nil {
		t.Fatal(err)
	}
	var file, table bytes.Buffer
	if err := study.WriteCSV(&file, rows); err != nil {
		t.Fatal(err)
	}
	records, err := csv.NewReader(&file).ReadAll()
	if err != nil || len(records) != 6 {
		t.Fatalf("%d records and error %v, expected a header and 5 rows", len(records), err)
	}
	const detail = "feeder =b would carry 1900 kVA, above its limit of 1500 kVA"
	expected := []string{"a1", "a", "100.0", "400.0", "500.0", "5", "3", "0", "limit", detail, "s: " + detail}
	if !slices.Equal(records[1], expected) {
		t.Errorf("first row is %q, expected %q", records[1], expected)
	}
	if last := records[5]; last[0] != "'@b1" || last[1] != "'=b" {
		t.Errorf("last row is %q, expected its ids to be escaped", last)
	}
	if err := study.WriteTable(&table, rows, 1); err != nil {
		t.Fatal(err)
	}
	if text := table.String(); !strings.Contains(text, detail) || !strings.Contains(text, "1 of 5 faults shown; 3 leave") {
		t.Errorf("table lacks the worst fault or the totals:\n%s", text)
	}
}

func TestIndependentOutagesShareNoLimit(t *testing.T) {
	model, err := grid.Load("testdata/independent-transfers.json")
	if err != nil {
		t.Fatal(err)
	}
	var faults []grid.SegmentIndex
	for i := range 5 {
		faults = append(faults, model.GetSegmentOfBus(fmt.Sprintf("ash%d-n1", i+1)))
	}
	report, err := study.NewPlanner(model, study.Options{MoveLiveLoad: true}).PlanFaults(faults)
	if err != nil || report.RestoredKW != 7250 || report.Truncated {
		t.Errorf("report is %+v with error %v, expected 7250 kW from a complete search", report, err)
	}
}
