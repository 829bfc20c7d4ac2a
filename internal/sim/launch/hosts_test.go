package launch_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/trace"
)

// Each host has its own address in a random loopback subnet, so tests can share a machine.
func writePlacement(t *testing.T) string {
	t.Helper()
	return writeFile(t, fmt.Sprintf(`{"format": "fenmark-placement/1", "hosts": [
		{"name": "client", "address": "127.%[1]d.%[2]d.1", "base_port": %[3]d, "client": true},
		{"name": "r0", "address": "127.%[1]d.%[2]d.2", "base_port": %[3]d, "replicas": [0]},
		{"name": "r12", "address": "127.%[1]d.%[2]d.3", "base_port": %[3]d, "replicas": [1, 2]},
		{"name": "west", "address": "127.%[1]d.%[2]d.4", "base_port": %[3]d, "substations": ["west"]},
		{"name": "rest", "address": "127.%[1]d.%[2]d.5", "base_port": %[3]d, "field": true}]}`, 1+rand.IntN(250), rand.IntN(250), 10000+rand.IntN(20000)))
}

func TestHostsPlayOneRunAndAReplicaHostRejoins(t *testing.T) {
	t.Parallel()
	bundle, hostOutput, merged := filepath.Join(t.TempDir(), "bundle"), t.TempDir(), t.TempDir()
	scenario := writeScenario(t, 16, `{"at_s": 1, "type": "fault", "bus": "a2"},
		{"at_s": 0, "after": {"switch": "a-breaker", "position": "open"}, "type": "replica_kill", "replicas": ["leader"], "for_s": 2}`)
	startProgram(t, "prepare", "--network", smallNetwork, "--scenario", scenario, "--placement", writePlacement(t), "--layout", "process", "--out", bundle).waitForExit(t, 0)
	hosts := map[string]*program{}
	startHost := func(name string) {
		hosts[name] = startProgram(t, "host", "--bundle", bundle, "--name", name, "--out", hostOutput)
	}
	for _, name := range []string{"r0", "west", "rest", "r12", "client"} {
		startHost(name)
	}

	hosts["r0"].waitForOutput(t, " of 16 s")
	getUnixTime := func() float64 { return float64(time.Now().UnixMilli()) / 1000 }
	killTime := getUnixTime()
	_ = hosts["r0"].Process.Kill()
	time.Sleep(time.Second)
	startHost("r0")
	hosts["r0"].waitForOutput(t, "rejoining")
	external := writeFile(t, fmt.Sprintf(`{"format": "fenmark-external/1", "failures": [
		{"type": "replica_kill", "replicas": [0], "start_unix_s": %f, "end_unix_s": %f}]}`, killTime, getUnixTime()))

	incomplete := startProgram(t, "merge", "--bundle", bundle, "--out", merged, hostOutput)
	incomplete.waitForExit(t, 3)
	incomplete.waitForOutput(t, "client, west, rest")
	for _, host := range hosts {
		host.waitForExit(t, 0)
	}
	startProgram(t, "merge", "--bundle", bundle, "--out", merged, "--external", external, hostOutput).waitForExit(t, 0)

	r := readResult(t, merged)
	if r.RestoredKW != 2300 {
		t.Errorf("restored_kw = %g, expected 2300, over a tie between hosts", r.RestoredKW)
	}
	for event := 1; event <= 2; event++ {
		start, end := r.findFailure(t, trace.TypeFailureStart, event), r.findFailure(t, trace.TypeFailureEnd, event)
		if answered, refused := r.countQueries(start.Replicas[0], start.T.Seconds()+0.5, end.T.Seconds()-0.1); answered > 0 || refused == 0 {
			t.Errorf("replica %d answered %d queries and refused %d during event %d, expected only refusals", start.Replicas[0], answered, refused, event)
		}
		if answered, _ := r.countQueries(start.Replicas[0], end.T.Seconds(), 16); answered == 0 {
			t.Errorf("replica %d answered no query after event %d", start.Replicas[0], event)
		}
	}
}

func TestPrepareNamesEveryProblemOfAPlacement(t *testing.T) {
	t.Parallel()
	placement := writeFile(t, `{"format": "fenmark-placement/1", "hosts": [
		{"name": "a", "address": "127.0.0.1", "base_port": 70000, "replicas": [0, 1, 5], "substations": ["north"]},
		{"name": "a", "address": "127.0.0.2", "base_port": 7000, "replicas": [1]}]}`)
	p := startProgram(t, "prepare", "--network", smallNetwork, "--scenario", writeScenario(t, 5, ""), "--placement", placement, "--out", t.TempDir())
	p.waitForExit(t, 2)
	for _, expected := range []string{
		"base_port is 70000", `duplicate name "a"`, "0 hosts have client set", "holds index 5",
		"replica 1 is listed 2 times", "replica 2 is listed 0 times", `"north" is not in the network`, "2 substations",
	} {
		p.waitForOutput(t, expected)
	}
}
