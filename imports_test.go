package fenmark

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "fenmark.example/fenmark/"

// listDependencies returns the project's packages that pattern imports, directly or not.
func listDependencies(t *testing.T, patterns ...string) []string {
	t.Helper()
	output, err := exec.Command("go", append([]string{"list", "-deps"}, patterns...)...).Output()
	if err != nil {
		t.Fatalf("go list %v: %v", patterns, err)
	}
	var dependencies []string
	for path := range strings.FieldsSeq(string(output)) {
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
			[]string{"./api/...", "./cmd/fenmark-controller", "./internal/server/...", "./internal/supervisor/...", "./internal/replica/...", "./internal/replication/..."},
			[]string{"internal/sim", "internal/audit", "internal/trace"},
		},
		{
			"a controller knows only its own switch",
			[]string{"./cmd/fenmark-controller"},
			[]string{"internal/grid", "internal/powerflow", "internal/supervisor"},
		},
		{
			"the auditor shares no logic with the supervisor or the plant",
			[]string{"./internal/audit"},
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
