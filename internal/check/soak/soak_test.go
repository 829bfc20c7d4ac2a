package soak

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// buildPrograms returns a function that runs fenmark as a user would, and fails the test unless it succeeds.
func buildPrograms(t *testing.T) (runFenmark func(arguments ...string) string) {
	t.Helper()
	directory := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", directory, "../../../cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return func(arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), filepath.Join(directory, "fenmark"), arguments...).CombinedOutput()
		if err != nil {
			t.Errorf("fenmark %v: %v\n%s", arguments, err, output)
		}
		return string(output)
	}
}

// Seed 1 draws kills, pauses and a lost disk within the duration.
func TestShortSoak(t *testing.T) {
	t.Parallel()
	runFenmark, output := buildPrograms(t), t.TempDir()
	t.Log(runFenmark("soak", "--duration", "30s", "--feeders", "100", "--seed", "1", "--out", output))
	runFenmark("audit", output)
}

// Each host has its own address in a random loopback subnet, so tests can share a machine.
func TestSoakOnSeveralHosts(t *testing.T) {
	t.Parallel()
	runFenmark, directory := buildPrograms(t), t.TempDir()
	placement, bundle := filepath.Join(directory, "hosts.json"), filepath.Join(directory, "bundle")
	if err := os.WriteFile(placement, fmt.Appendf(nil, `{"format": "fenmark-placement/1", "hosts": [
		{"name": "r0", "address": "127.%[1]d.%[2]d.1", "base_port": %[3]d, "replicas": [0]},
		{"name": "r12", "address": "127.%[1]d.%[2]d.2", "base_port": %[3]d, "replicas": [1, 2]},
		{"name": "client", "address": "127.%[1]d.%[2]d.3", "base_port": %[3]d, "client": true},
		{"name": "field", "address": "127.%[1]d.%[2]d.4", "base_port": %[3]d, "field": true}]}`,
		1+rand.IntN(250), rand.IntN(250), 10000+rand.IntN(20000)), 0o644); err != nil {
		t.Fatal(err)
	}
	runFenmark("soak", "--duration", "20s", "--feeders", "40", "--seed", "1", "--placement", placement, "--out", bundle)
	merge := []string{"merge", "--bundle", bundle, "--out", filepath.Join(directory, "merged")}
	var hosts sync.WaitGroup
	for _, name := range []string{"r0", "r12", "client", "field"} {
		output := filepath.Join(directory, name)
		merge = append(merge, output)
		hosts.Go(func() { runFenmark("host", "--bundle", bundle, "--name", name, "--out", output) })
	}
	hosts.Wait()
	if output := runFenmark(merge...); !strings.Contains(output, "history violations: 0") {
		t.Errorf("merge printed no result for the history:\n%s", output)
	}
}
