package supervisor

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func readFixture(t *testing.T, directory, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func expectRecords(t *testing.T, s *Supervisor, directory, name string) {
	t.Helper()
	expected := &statepb.Entry{}
	if err := json.Unmarshal(readFixture(t, directory, name), expected); err != nil {
		t.Fatal(err)
	}
	actual := s.Committed.Snapshot()
	expected.Format = actual.Format
	addUpgradedFields(t, actual, expected)
	described, _ := json.Marshal(actual)
	if encoded, _ := json.Marshal(expected); !bytes.Equal(described, encoded) {
		t.Errorf("the state differs from %s:\n%s", name, described)
	}
}

// addUpgradedFields gives expected the fields that format 1 lacks. Its conditions must be carried, and its outages, commands and tests dated.
func addUpgradedFields(t *testing.T, actual, expected *statepb.Entry) {
	t.Helper()
	if len(actual.Switches) != len(expected.Switches) || len(actual.FailedTests) != len(expected.FailedTests) {
		t.Fatalf("%d switches and %d failed tests, expected %d and %d", len(actual.Switches), len(actual.FailedTests), len(expected.Switches), len(expected.FailedTests))
	}
	for index, record := range expected.Segments {
		if verdict, isCarried := map[statepb.Condition]statepb.Finding_Verdict{
			statepb.Condition_CONDITION_SUSPECT: statepb.Finding_VERDICT_FAULTED, statepb.Condition_CONDITION_FAULTED: statepb.Finding_VERDICT_FAULTED,
			statepb.Condition_CONDITION_DOUBTFUL: statepb.Finding_VERDICT_DOUBTFUL, statepb.Condition_CONDITION_REPAIRED: statepb.Finding_VERDICT_CLEAR,
		}[record.Condition]; isCarried {
			record.Finding = &statepb.Finding{Verdict: verdict, LogTimeMs: record.RepairedMs + 1}
		}
		if record.Dead || record.Condition == statepb.Condition_CONDITION_REPAIRED {
			record.DeadBeforeMs = max(1, actual.Segments[index].DeadBeforeMs)
		}
	}
	for i, record := range expected.Switches {
		record.Pending.SettledMs = max(1, actual.Switches[i].Pending.GetSettledMs())
	}
	for i, test := range expected.FailedTests {
		test.ReleasedMs, test.SettledMs = max(1, actual.FailedTests[i].ReleasedMs), max(1, actual.FailedTests[i].SettledMs)
	}
}

// Each testdata/format-N holds a snapshot and a following log entry as a release
// wrote them, with every field set, and the states that they must give. The snapshot
// has a changed model, so the digests of both networks are pinned too. Never
// regenerate them: a failure means that existing clusters and backups no longer open.
func TestStoredFormatsStillOpen(t *testing.T) {
	directories, err := filepath.Glob("testdata/format-*")
	if err != nil || len(directories) == 0 {
		t.Fatalf("found %d fixture directories: %v", len(directories), err)
	}
	for _, directory := range directories {
		model, err := grid.Load(filepath.Join(directory, "network.json"))
		if err != nil {
			t.Fatal(err)
		}
		s := New(Config{Model: model, Settings: DefaultSettings(), Clock: 1, Logger: slog.New(slog.DiscardHandler)}, 0)
		if err := s.Restore(0, 1000, readFixture(t, directory, "snapshot.pb")); err != nil {
			t.Fatal(err)
		}
		expectRecords(t, s, directory, "after-snapshot.json")
		if actual, expected := s.Committed.Model.GetDigest(), s.Committed.ModelDigest(); actual != expected {
			t.Errorf("the logged network has the digest %x, expected %x", actual, expected)
		}
		if _, err := s.Apply(0, 1001, readFixture(t, directory, "entry.pb")); err != nil {
			t.Fatal(err)
		}
		expectRecords(t, s, directory, "after-entry.json")
	}
}
