package launch_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/launch"
)

var smallNetwork = getScenarioPath("failover-mid-plan", "network.json")

func writeScenario(t *testing.T, durationS int, events string) string {
	t.Helper()
	return writeFile(t, fmt.Sprintf(`{"format": "fenmark-scenario/1", "duration_s": %d, "events": [%s]}`, durationS, events))
}

func TestReplicaFailuresTakeEffectAndEnd(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ name, fields string }{
		{"partition", `"type": "replica_partition"`},
		{"pause", `"type": "replica_pause"`},
		{"empty disk", `"type": "replica_kill", "disk": "empty"`},
		{"old disk", `"type": "replica_kill", "disk": "old"`},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			r := runScenario(t, smallNetwork, writeScenario(t, 14, `{"at_s": 0.5, "type": "fault", "bus": "a2"},
				{"at_s": 2, "replicas": ["leader"], "for_s": 7, `+testCase.fields+`}`), "packed")
			replica := r.findFailure(t, trace.TypeFailureEnd, 1).Replicas[0]
			if answered, refused := r.countQueries(replica, 7.1, 9); answered > 0 || refused == 0 {
				t.Errorf("replica %d answered %d queries and refused %d late in its failure, expected only refusals", replica, answered, refused)
			}
			if answered, _ := r.countQueries(replica, 9, 14); answered == 0 {
				t.Errorf("replica %d answered no query after its failure", replica)
			}
		})
	}
}

func TestLeaderWithoutTheFieldGivesWayDespiteSlowDisksAndLinks(t *testing.T) {
	t.Parallel()
	r := runScenario(t, smallNetwork, writeScenario(t, 20, `{"at_s": 0, "type": "replica_field_down", "replicas": ["leader"]},
		{"at_s": 0, "type": "replica_disk_slow", "replicas": [0, 1, 2], "sync_ms": 100},
		{"at_s": 0, "type": "replica_delay", "replicas": [0, 1, 2], "delay_s": 0.03},
		{"at_s": 6, "type": "fault", "bus": "a2"}`), "packed")
	if r.RestoredKW == 0 {
		t.Error("no load was restored")
	}
	// A proof of the view takes at least one round trip between replicas.
	if medianS := r.QueryS.P50; medianS < 0.06 {
		t.Errorf("the median query took %g s, expected at least 0.06", medianS)
	}
}

func TestSlowDisksDelayTheRestoration(t *testing.T) {
	t.Parallel()
	r := runScenario(t, smallNetwork, writeScenario(t, 12, `{"at_s": 0, "type": "replica_disk_slow", "replicas": [0, 1, 2], "sync_ms": 500},
		{"at_s": 1, "type": "fault", "bus": "a2"}`), "packed")
	if r.RestoredKW == 0 || r.RestoreS.P50 < 1.1 {
		t.Errorf("%g kW were restored with a median of %g s, expected at least the 1.1 s of an isolation, a sync and a close", r.RestoredKW, r.RestoreS.P50)
	}
}

func TestFieldEventsTagsAndRepairInBothLayouts(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"process", "packed"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			r := runScenario(t, smallNetwork, writeScenario(t, 18, `
				{"at_s": 0, "type": "switch_stuck", "switches": ["c-tie"]},
				{"at_s": 0, "type": "indicator_fail", "switches": ["c-breaker"], "mode": "miss"},
				{"at_s": 0, "type": "controller_kill", "substation": "west", "disk": "empty", "for_s": 0.5},
				{"at_s": 0, "type": "controller_kill", "switches": ["b-tie"], "disk": "old", "for_s": 0.5},
				{"at_s": 0, "type": "radio_down", "switches": ["c-breaker"], "for_s": 1},
				{"at_s": 3, "type": "fault", "bus": "a2"},
				{"at_s": 4, "type": "tag", "bus": "a2", "for_s": 6},
				{"at_s": 7, "type": "repair", "bus": "a2"}`), layout)
			release := r.filterRecords(func(record trace.Record) bool { return record.Type == trace.TypeTagReleased })
			closes := r.filterRecords(func(record trace.Record) bool {
				return record.Switch == "a-section-1" && record.Position == trace.Closed
			})
			if len(release) != 1 || len(closes) != 1 || closes[0].T < release[0].T {
				t.Errorf("tag releases = %+v and closes of a-section-1 = %+v, expected one of each, in that order", release, closes)
			}
		})
	}
}

// listDescendants returns the process ids below pid.
func listDescendants(pid int) []int {
	var descendants []int
	for _, children := range launch.ListChildren(pid) {
		for _, child := range children {
			descendants = append(append(descendants, child), listDescendants(child)...)
		}
	}
	return descendants
}

func TestNoProcessOutlivesARun(t *testing.T) {
	t.Parallel()
	for signal, expectedStatus := range map[syscall.Signal]int{syscall.SIGINT: 3, syscall.SIGKILL: -1} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			// Stopped processes cannot notice by themselves that their parent has gone.
			events := `{"at_s": 0, "type": "replica_pause", "replicas": [1]}, {"at_s": 0, "type": "controller_pause", "switches": ["b-tie"]}`
			p := startProgram(t, "run", "--network", smallNetwork, "--scenario", writeScenario(t, 600, events), "--out", t.TempDir(), "--layout", "process")
			p.waitForOutput(t, " of 600 s")
			descendants := listDescendants(p.Process.Pid)
			if minimum := 2*7 + 3 + 3; len(descendants) < minimum {
				t.Fatalf("the run has %d processes, expected at least %d", len(descendants), minimum)
			}
			if err := p.Process.Signal(signal); err != nil {
				t.Fatal(err)
			}
			p.waitForExit(t, expectedStatus)
			for _, pid := range descendants {
				if !waitUntil(func() bool {
					program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)) // it fails once the process has exited
					return filepath.Dir(program) != binaryDirectory
				}) {
					t.Fatalf("process %d outlived the run", pid)
				}
			}
		})
	}
}

func TestRunFailsWhenAProcessDiesUnasked(t *testing.T) {
	t.Parallel()
	p := startProgram(t, "run", "--network", smallNetwork, "--scenario", writeScenario(t, 600, ""), "--out", t.TempDir())
	p.waitForOutput(t, "ready")
	if err := syscall.Kill(listDescendants(p.Process.Pid)[0], syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	p.waitForExit(t, 3)
}

func TestRunFailsWhenAnEventStartsLate(t *testing.T) {
	t.Parallel()
	events := `{"at_s": 2, "type": "replica_pause", "replicas": [1]}`
	p := startProgram(t, "run", "--network", smallNetwork, "--scenario", writeScenario(t, 600, events), "--out", t.TempDir())
	p.waitForOutput(t, "ready")
	_ = p.Process.Signal(syscall.SIGSTOP)
	time.Sleep(3500 * time.Millisecond)
	_ = p.Process.Signal(syscall.SIGCONT)
	p.waitForExit(t, 3)
	p.waitForOutput(t, "events[0] (replica_pause): it started")
}

func TestRunRefusesBadInput(t *testing.T) {
	t.Parallel()
	for event, expected := range map[string]string{
		`{"at_s": 1, "type": "fault", "bus": "nowhere"}`:                  `bus "nowhere" is not in the network`,
		`{"at_s": 1, "type": "clock_skew", "replicas": [0], "jump_s": 1}`: "fenmark simulate",
	} {
		p := startProgram(t, "run", "--network", smallNetwork, "--scenario", writeScenario(t, 5, event), "--out", t.TempDir())
		p.waitForExit(t, 2)
		p.waitForOutput(t, expected)
	}
}
