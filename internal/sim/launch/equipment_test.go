package launch_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// s1 -cb1- a1 -rec- a2 -fuse- x, s2 -cb2- b1, and s2 -cb3- c1.
const equipmentNetwork = `{"format": "fenmark-network/1",
 "sources": [{"id": "t1", "bus": "s1", "kv": 10}, {"id": "t2", "bus": "s2", "kv": 10}],
 "feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}, {"id": "f3", "breaker": "cb3"}],
 "buses": [{"id": "s1"}, {"id": "s2"}, {"id": "a1"}, {"id": "a2"}, {"id": "x"}, {"id": "b1"}, {"id": "c1"}],
 "switches": [{"id": "cb1", "kind": "breaker", "from": "s1", "to": "a1"},
  {"id": "rec", "kind": "recloser", "from": "a1", "to": "a2", "reclose_s": [0.2, 0.2], "reset_s": 1},
  {"id": "fuse", "kind": "fuse", "from": "a2", "to": "x"}, {"id": "cb2", "kind": "breaker", "from": "s2", "to": "b1"},
  {"id": "cb3", "kind": "breaker", "from": "s2", "to": "c1", "battery_s": 0.5}]}`

const equipmentScenario = `{"format": "fenmark-scenario/1", "duration_s": 20,
 "replica_sites": [0, 1, 2], "site_round_trip_ms": 60, "radio": {"substations": {"t2": {"loss": 0, "peers": false}}},
 "events": [{"at_s": 0, "type": "operator", "action": "set_mode", "mode": "disabled"},
  {"at_s": 0, "type": "tag", "bus": "a1", "kind": "live_line"},
  {"at_s": 1, "type": "source_loss", "substation": "t2", "for_s": 1.5},
  {"at_s": 4, "type": "fault", "bus": "a2", "clears_after": 2},
  {"at_s": 8, "type": "fault", "bus": "x"}, {"at_s": 10, "type": "repair", "bus": "x"},
  {"at_s": 14, "type": "protection_fail", "switches": ["fuse"]}, {"at_s": 15, "type": "fault", "bus": "x"}]}`

func TestOrdinaryEquipmentActsAlikeInEveryRuntime(t *testing.T) {
	t.Parallel()
	expected := []string{
		"source t2", "battery cb3", "source t2",
		"fault a2", "switch rec protection", "line_test_failed rec", "fault_cleared a2", "switch rec reclose",
		"fault x", "switch fuse protection", "fault_cleared x", "switch fuse manual", "battery cb3",
		"fault x", "switch rec protection", "line_test_failed rec", "line_test_failed rec", "lockout rec",
	}
	for _, command := range []string{"simulate", "run --layout process", "run --layout packed"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			output := t.TempDir()
			p := startProgram(t, append(strings.Fields(command), "--seed", "1", "--out", output,
				"--network", writeFile(t, equipmentNetwork), "--scenario", writeFile(t, equipmentScenario))...)
			if err := p.Wait(); err != nil {
				t.Fatalf("the run failed (%v):\n%s", err, p.getOutput())
			}
			records, err := trace.ReadFile(filepath.Join(output, trace.FileName))
			summary, auditErr := audit.Directory(output)
			if err != nil || auditErr != nil {
				t.Fatalf("the output is unreadable (%v, %v):\n%s", err, auditErr, p.getOutput())
			}
			var actual []string
			var batteryPositions []trace.Position
			isTagConfirmed := false
			for _, r := range records {
				if element := r.Bus + r.Switch + r.Source; r.Type == trace.TypeTagConfirmed {
					isTagConfirmed = r.LiveLine
				} else if element != "" && r.Type != trace.TypeRepairReported && r.Type != trace.TypeReportDelayed {
					actual = append(actual, strings.TrimSpace(fmt.Sprint(r.Type, " ", element, " ", r.Cause)))
				}
				for _, state := range r.Switches {
					if seconds := r.T.Seconds(); state.Switch == "cb3" && (seconds > 8 && seconds < 12 || seconds > 19) {
						batteryPositions = append(batteryPositions, state.Position)
					}
				}
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("records are %q, expected %q", actual, expected)
			}
			if !isTagConfirmed {
				t.Error("the live_line tag was not confirmed")
			}
			positions := slices.Compact(batteryPositions)
			if !slices.Equal(positions, []trace.Position{trace.Unknown, trace.Closed}) {
				t.Errorf("cb3 was seen as %v, expected unknown with an empty battery, and then closed", positions)
			}
			if summary.QueryS.P50 < 0.06 {
				t.Errorf("the median query took %g s, expected at least the round trip between sites", summary.QueryS.P50)
			}
		})
	}
}

func TestUpReplacesAFuseThatBlewBeforeARestart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	arguments := []string{"up", "--network", writeFile(t, equipmentNetwork), "--dir", directory}
	waitForFuse := func(state string) {
		t.Helper()
		if !waitUntil(func() bool {
			saved, _ := os.ReadFile(filepath.Join(directory, "cluster", "field", "field", "plant.json"))
			return strings.Contains(string(saved), `"fuse":{"Closed":`+state)
		}) {
			t.Fatalf("the saved fuse's Closed is not %s", state)
		}
	}
	first := startProgram(t, arguments...)
	console := connectConsole(t, first)
	console.injectEvent(t, `{"at_s": 0, "type": "fault", "bus": "x", "clears_after": 1}`, http.StatusAccepted)
	waitForFuse("false")
	_ = first.Process.Signal(os.Interrupt)
	first.waitForExit(t, 0)
	console = connectConsole(t, startProgram(t, arguments...))
	console.injectEvent(t, `{"at_s": 0, "type": "repair", "bus": "x"}`, http.StatusAccepted)
	waitForFuse("true")
}
