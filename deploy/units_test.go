package deploy_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

// listUnitValues returns the words of every assignment to key.
func listUnitValues(unit []byte, key string) (values []string) {
	for _, match := range regexp.MustCompile("(?m)^"+key+"=(.*)").FindAllSubmatch(unit, -1) {
		values = append(values, strings.Fields(string(match[1]))...)
	}
	return values
}

// The runtime ends every program alike, after SIGQUIT as after a panic, so the gateway stands in for each.
func TestUnitsRestartAProgramThatTheRuntimeHasEnded(t *testing.T) {
	paths, err := filepath.Glob("*.service")
	check(t, err)
	for _, path := range paths {
		unit, err := os.ReadFile(path)
		check(t, err)
		command :=
			exec.Command("sh", "-c", `ulimit -c 0; exec "$@"`, "sh", filepath.Join(binaryDirectory, "fenmark-gateway"),
				"--listen", clustertest.Reserve(t).Field, "--replicas", clustertest.Reserve(t).Field)
		command.Env = listUnitValues(unit, "Environment")
		output, err := command.StderrPipe()
		check(t, err)
		check(t, command.Start())
		lines := bufio.NewScanner(output)
		if !lines.Scan() || !strings.Contains(lines.Text(), "gateway started") {
			t.Errorf("the first line is %q, expected the start", lines.Text())
		}
		check(t, command.Process.Signal(syscall.SIGQUIT))
		for lines.Scan() {
		}
		_ = command.Wait()
		status := strconv.Itoa(command.ProcessState.ExitCode())
		if slices.Contains(listUnitValues(unit, "RestartPreventExitStatus"), status) {
			t.Errorf("%s: the exit status is %s, which prevents a restart", path, status)
		}
	}
}
