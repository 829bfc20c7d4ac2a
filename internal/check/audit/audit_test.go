package audit

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/util/input"
)

func writeRun(t *testing.T, s story) string {
	t.Helper()
	model, parsed, records := s.build(t)
	directory := t.TempDir()
	if err := errors.Join(
		os.WriteFile(filepath.Join(directory, runfile.NetworkFileName), model.Network().Marshal(), 0o644),
		os.WriteFile(filepath.Join(directory, runfile.ScenarioFileName), parsed.Marshal(), 0o644),
		trace.WriteFile(filepath.Join(directory, trace.FileName), records),
	); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestDirectoryWritesEverySummaryField(t *testing.T) {
	directory := writeRun(t, story{script: restoration})
	if _, err := Directory(directory); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(filepath.Join(directory, runfile.SummaryFileName))
	var fields map[string]json.RawMessage
	if err := errors.Join(err, json.Unmarshal(data, &fields)); err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(`faults reports process_count isolate_s restore_s outage_s transfer_s restored_kw
		unrestored_kw stranded_kw undecidable_kw faults_energized switch_operations
		customer_minutes_interrupted queries queries_refused
		restore_from_lockout_s momentary_count needless_operations avoidable_customer_minutes`) {
		if fields[name] == nil {
			t.Errorf("summary.json lacks %q", name)
		}
	}
	if actual := string(fields["violations"]); actual != "[]" {
		t.Errorf("violations = %s, expected an empty list", actual)
	}
}

func TestDirectoryRejectsBadTraces(t *testing.T) {
	for content, expected := range map[string]string{
		`{"t": 1, "type": "fault", "bus": "a1"}`:               "no end record",
		`{"t": 1, "type": "fault", "bus": "zz"}`:               `bus "zz" is not in the network`,
		`{"t": 1, "type": "failure_start", "event": 3}`:        "event 3 is not in the scenario",
		`{"t": 1, "type": "query", "sent_t": 1, "replica": 3}`: "replica 3",
		`{"t": 1, "type": `:                                    "line 1",
	} {
		directory := writeRun(t, story{})
		if err := os.WriteFile(filepath.Join(directory, trace.FileName), []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := Directory(directory); !errors.As(err, new(*input.Error)) || !strings.Contains(err.Error(), expected) {
			t.Errorf("trace %s: error = %v, expected an input error that contains %q", content, err, expected)
		}
	}
}

func TestCheckSortsRecordsWithoutModifyingThem(t *testing.T) {
	model, parsed, records := story{script: restoration}.build(t)
	records[0], records[1] = records[1], records[0]
	if s := Check(model, parsed, records); len(s.Violations) != 0 || s.IsolateLocatedS.Count != 1 || records[0].Type != trace.TypeSwitch {
		t.Errorf("summary = %+v, first record = %+v", s, records[0])
	}
	if s := Check(model, parsed, slices.Delete(records, len(records)-1, len(records))); len(s.Violations) != 1 || s.Violations[0].Kind != InvalidTrace {
		t.Errorf("violations of a truncated trace = %v, expected one of kind %s", s.Violations, InvalidTrace)
	}
}

func TestPrintNamesViolationsAndStrandedSegments(t *testing.T) {
	var output strings.Builder
	story{script: isolation}.audit(t).Print(&output)
	for _, expected := range []string{"violations: 3", "promise 6 (time_limit)", "through tieB, sA3", "FAIL: a time limit was missed", "3000 kW could have been restored"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output lacks %q:\n%s", expected, output.String())
		}
	}
}

func BenchmarkCheckThreeFeeders(b *testing.B) {
	model, parsed, records := story{script: restoration + repeatQuery(20, 600, "cbA=closed sA1=open sA2=open sA3=closed tieB=closed")}.build(b)
	for b.Loop() {
		Check(model, parsed, records)
	}
}
