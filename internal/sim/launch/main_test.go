package launch_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// waitTimeout is far above what any step needs, even on a busy machine.
const waitTimeout = 90 * time.Second

var binaryDirectory string

// TestMain builds the programs, which the tests use as a user would.
func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "fenmark-bin-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	if output, err := exec.Command("go", "build", "-o", binaryDirectory, "../../../cmd/...").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	// The tests mostly wait for the wall clock, so more can run than there are cores.
	if err := flag.Set("test.parallel", "6"); err != nil {
		panic(err)
	}
	m.Run()
}

// program is one invocation of fenmark.
type program struct {
	*exec.Cmd
	mutex  sync.Mutex
	output bytes.Buffer
}

func startProgram(t *testing.T, arguments ...string) *program {
	t.Helper()
	p := &program{Cmd: exec.Command(filepath.Join(binaryDirectory, "fenmark"), arguments...)}
	p.Stdout, p.Stderr, p.WaitDelay = p, p, time.Second
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = p.Process.Kill()
		_ = p.Wait()
	})
	return p
}

func (p *program) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(data)
}

func (p *program) getOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

func (p *program) waitForOutput(t *testing.T, text string) {
	t.Helper()
	if !waitUntil(func() bool { return strings.Contains(p.getOutput(), text) }) {
		t.Fatalf("%v did not print %q:\n%s", p.Args, text, p.getOutput())
	}
}

func (p *program) waitForExit(t *testing.T, expectedStatus int) {
	t.Helper()
	_ = p.Wait()
	if status := p.ProcessState.ExitCode(); status != expectedStatus {
		t.Fatalf("%v exited with status %d, expected %d:\n%s", p.Args, status, expectedStatus, p.getOutput())
	}
}

func waitUntil(condition func() bool) bool {
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func getScenarioPath(name, file string) string {
	return filepath.Join("../../../scenarios", name, file)
}

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input.json")
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

// result is an audited output directory.
type result struct {
	*audit.Summary
	records []trace.Record
}

// readResult also checks that there is no violation and no stranded load.
func readResult(t *testing.T, directory string) result {
	t.Helper()
	summary, err := audit.Directory(directory)
	if err != nil {
		t.Fatal(err)
	}
	if len(summary.Violations) > 0 || summary.StrandedKW != 0 {
		t.Fatalf("violations = %v and stranded_kw = %g, expected none", summary.Violations, summary.StrandedKW)
	}
	records, err := trace.ReadFile(filepath.Join(directory, trace.FileName))
	if err != nil {
		t.Fatal(err)
	}
	return result{summary, records}
}

func runScenario(t *testing.T, network, scenario, layout string) result {
	t.Helper()
	output := t.TempDir()
	startProgram(t, "run", "--network", network, "--scenario", scenario, "--out", output, "--layout", layout, "--seed", "1").waitForExit(t, 0)
	return readResult(t, output)
}

func (r result) filterRecords(matches func(trace.Record) bool) []trace.Record {
	return slices.DeleteFunc(slices.Clone(r.records), func(record trace.Record) bool { return !matches(record) })
}

func (r result) listTieCloses() []trace.Record {
	return r.filterRecords(func(record trace.Record) bool {
		return record.Type == trace.TypeSwitch && record.Position == trace.Closed && strings.HasSuffix(record.Switch, "-tie")
	})
}

// findFailure returns the failure_start or failure_end record of an event.
func (r result) findFailure(t *testing.T, recordType trace.Type, event int) trace.Record {
	t.Helper()
	records := r.filterRecords(func(record trace.Record) bool { return record.Type == recordType && record.Event == event })
	if len(records) != 1 {
		t.Fatalf("event %d has %d %s records, expected 1", event, len(records), recordType)
	}
	return records[0]
}

// countQueries counts a replica's queries that were sent and ended between two times, in seconds.
func (r result) countQueries(replica int, from, to float64) (answeredCount, refusedCount int) {
	for _, record := range r.records {
		if record.Type != trace.TypeQuery || record.Replica != replica || record.SentT.Seconds() < from || record.T.Seconds() > to {
			continue
		}
		if record.Refused {
			refusedCount++
		} else {
			answeredCount++
		}
	}
	return answeredCount, refusedCount
}
