package fenmark

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "fenmark.example/fenmark/"

// runGoList returns the words that `go list` prints.
func runGoList(t *testing.T, arguments ...string) []string {
	t.Helper()
	output, err := exec.Command("go", append([]string{"list"}, arguments...)...).Output()
	if err != nil {
		t.Fatalf("go list %v: %v", arguments, err)
	}
	return strings.Fields(string(output))
}

// listDependencies returns the project's packages that patterns import, directly or not.
func listDependencies(t *testing.T, patterns ...string) []string {
	t.Helper()
	var dependencies []string
	for _, path := range runGoList(t, append([]string{"-deps"}, patterns...)...) {
		if relative, ok := strings.CutPrefix(path, modulePrefix); ok {
			dependencies = append(dependencies, relative)
		}
	}
	if len(dependencies) == 0 {
		t.Fatalf("go list %v matched no package of the project", patterns)
	}
	return dependencies
}

func TestImportRules(t *testing.T) {
	rules := []struct {
		name      string
		packages  []string
		forbidden []string
	}{
		{
			"the product never sees the plant or the auditor",
			[]string{"./api/...", "./cmd/fenmark-adapter", "./cmd/fenmark-controller", "./cmd/fenmark-gateway",
				"./cmd/fenmark-replica", "./internal/server/...", "./internal/supervisor/...", "./internal/replica/...",
				"./internal/replication/...", "./internal/importer/...", "./internal/study"},
			[]string{"internal/sim", "internal/check", "internal/runfile", "internal/cli"},
		},
		{
			"the simulator does not depend on the checks that judge it",
			[]string{"./internal/sim/..."},
			[]string{"internal/check", "internal/cli"},
		},
		{
			"the replica's state machine does not depend on its runtime or its views",
			[]string{"./internal/replica", "./internal/supervisor/..."},
			[]string{"internal/server", "internal/cluster", "internal/console", "internal/history", "internal/replication/diskstore"},
		},
		{
			"replication knows nothing of the grid",
			[]string{"./internal/replication/..."},
			[]string{"internal/grid", "internal/supervisor", "internal/fieldlink"},
		},
		{
			"a controller can keep the counters of the count rule",
			[]string{"./internal/evidence"},
			[]string{"internal/grid", "internal/fieldlink", "internal/supervisor"},
		},
		{
			"a controller knows only its own switch",
			[]string{"./cmd/fenmark-controller"},
			[]string{"internal/grid", "internal/powerflow", "internal/supervisor"},
		},
		{
			"a gateway knows neither the grid nor the cluster's keys",
			[]string{"./cmd/fenmark-gateway"},
			[]string{"internal/grid", "internal/cluster", "internal/supervisor", "internal/controller"},
		},
		{
			"the auditor shares no logic with the supervisor or the plant",
			[]string{"./internal/check/audit"},
			[]string{"internal/supervisor", "internal/replica", "internal/controller", "internal/sim/plant"},
		},
	}
	for _, rule := range rules {
		for _, dependency := range listDependencies(t, rule.packages...) {
			if slices.ContainsFunc(rule.forbidden, func(prefix string) bool { return strings.HasPrefix(dependency+"/", prefix+"/") }) {
				t.Errorf("%s: %v imports %s", rule.name, rule.packages, dependency)
			}
		}
	}
}

func TestStateMachinesImportNoIO(t *testing.T) {
	forbidden := []string{"os", "net", "net/http", "syscall", "crypto/rand", "golang.org/x/sys/unix",
		modulePrefix + "internal/util/posix"}
	for _, name := range []string{"adapter", "dnp3/...", "controller", "supervisor/...", "replica", "replication",
		"sim/plant", "sim/radio", "sim/driver"} {
		for _, path := range runGoList(t, "-f", `{{join .Imports " "}}`, "./internal/"+name) {
			if slices.Contains(forbidden, path) {
				t.Errorf("internal/%s imports %s, but must be a pure state machine", name, path)
			}
		}
	}
}
