package launch_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// s1 -cb1- a1 -sw- a2 -tie- b1 -cb2- s2.
const dnp3Network = `{"format": "fenmark-network/1",
 "sources": [{"id": "t1", "bus": "s1", "kv": 10}, {"id": "t2", "bus": "s2", "kv": 10}],
 "feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}],
 "buses": [{"id": "s1"}, {"id": "s2"}, {"id": "a1", "kw": 50}, {"id": "a2", "kw": 100}, {"id": "b1"}],
 "switches": [{"id": "cb1", "kind": "breaker", "from": "s1", "to": "a1"}, {"id": "sw", "from": "a1", "to": "a2"},
  {"id": "tie", "from": "a2", "to": "b1", "normally_open": true},
  {"id": "cb2", "kind": "breaker", "from": "s2", "to": "b1"}]}`

// The long sense_ms keeps the adapters' leases on a busy host.
const dnp3Scenario = `{"format": "fenmark-scenario/1", "duration_s": 14, "switching": {"sense_ms": 1000},
 "events": [{"at_s": 6, "type": "fault", "bus": "a1"}]}`

func TestGrantIsolatesThroughDNP3WithNoMajority(t *testing.T) {
	t.Parallel()
	const played = `{"format": "fenmark-scenario/1", "duration_s": 12, "events": [
	 {"at_s": 5, "type": "replica_kill", "replicas": [0, 1, 2]}, {"at_s": 6, "type": "fault", "bus": "a1"}]}`
	output := t.TempDir()
	p := startProgram(t, "simulate", "--devices", "dnp3", "--out", output,
		"--network", writeFile(t, dnp3Network), "--scenario", writeFile(t, played))
	if err := p.Wait(); err != nil {
		t.Fatalf("the run failed (%v):\n%s", err, p.getOutput())
	}
	records, err := trace.ReadFile(filepath.Join(output, trace.FileName))
	if !slices.ContainsFunc(records, func(r trace.Record) bool {
		return r.Switch == "sw" && r.Cause == trace.CauseGrant
	}) {
		t.Errorf("sw has not opened under its grant (%v):\n%s", err, p.getOutput())
	}
}

func TestFaultIsRestoredThroughDNP3InEveryRuntime(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"simulate", "run --layout process", "run --layout packed"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			output := t.TempDir()
			p := startProgram(t, append(strings.Fields(command), "--devices", "dnp3", "--seed", "1", "--out", output,
				"--network", writeFile(t, dnp3Network), "--scenario", writeFile(t, dnp3Scenario))...)
			if err := p.Wait(); err != nil {
				t.Fatalf("the run failed (%v):\n%s", err, p.getOutput())
			}
			records, err := trace.ReadFile(filepath.Join(output, trace.FileName))
			summary, auditErr := audit.Directory(output)
			if err != nil || auditErr != nil {
				t.Fatalf("the output is unreadable (%v, %v):\n%s", err, auditErr, p.getOutput())
			}
			var moves []string
			for _, r := range records {
				if r.Type == trace.TypeSwitch {
					moves = append(moves, r.Switch+" "+string(r.Position))
				}
			}
			if expected := []string{"cb1 open", "sw open", "tie closed"}; !slices.Equal(moves, expected) {
				t.Errorf("the moves are %q, expected %q", moves, expected)
			}
			if summary.RestoredKW != 100 {
				t.Errorf("restored_kw is %g, expected 100", summary.RestoredKW)
			}
		})
	}
}
