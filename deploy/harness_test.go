// Package deploy_test runs the commands of docs/deployment.md and docs/api.md
// against real processes.
package deploy_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	_ "fenmark.example/fenmark/internal/cli" // so that a change invalidates cached results
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

const replicaCount = 3

var (
	check           = clustertest.Check
	binaryDirectory string
)

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "fenmark-bin"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	if output, err := exec.Command("go", "build", "-o", binaryDirectory+"/", "../cmd/...").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, output))
	}
	if err := os.Setenv("PATH", binaryDirectory+":"+os.Getenv("PATH")); err != nil {
		panic(err)
	}
	m.Run()
}

// deployment is an administrator's working directory and the processes started from it.
type deployment struct {
	t                 *testing.T
	path, clusterPath string
	environment       []string
	replicas          []*exec.Cmd
}

// newDeployment returns an empty working directory, whose cluster directory will be clusterName.
func newDeployment(t *testing.T, clusterName string) *deployment {
	t.Parallel()
	for _, program := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("the documented commands need %s: %v", program, err)
		}
	}
	d := &deployment{t: t, path: t.TempDir(), replicas: make([]*exec.Cmd, replicaCount)}
	d.clusterPath = d.joinPath(clusterName)
	d.environment = append(os.Environ(), "FENMARK_CLUSTER="+d.clusterPath, "FENMARK_PROFILE="+d.clusterPath+"/profiles/admin.json")
	return d
}

// startDeployment initializes and starts a cluster as the documentation does. It calls each of preparations before the start.
func startDeployment(t *testing.T, gateway string, preparations ...func(*deployment)) *deployment {
	return startDeploymentWithFlags(t, gateway, "", preparations...)
}

// startDeploymentWithFlags is startDeployment with further flags for `init`.
func startDeploymentWithFlags(t *testing.T, gateway, initFlags string, preparations ...func(*deployment)) *deployment {
	d := newDeployment(t, "cluster")
	d.environment = append(d.environment, "GATEWAY="+gateway)
	d.run("fenmark generate network --feeders 2 --switches 8 -o network.json")
	d.run(`fenmark init --network network.json --gateway "$GATEWAY" ` + initFlags)
	d.reservePorts(gateway)
	for _, prepare := range preparations {
		prepare(d)
	}
	d.installReplicas(0, 1, 2)
	d.runBlock("deployment.md", "Run the replicas", 0)
	return d
}

// reservePorts moves the replicas to ports that are held until the test ends. `init` picks
// ephemeral ports and releases them, so another test could bind one while its replica is down.
func (d *deployment) reservePorts(gateway string) {
	directory, err := cluster.Open(d.clusterPath)
	check(d.t, err)
	spec := cluster.Spec{Gateway: gateway}
	for range replicaCount {
		spec.Replicas = append(spec.Replicas, cluster.ReplicaSpec{Listen: clustertest.Reserve(d.t)})
	}
	check(d.t, directory.Relocate(spec))
}

func (d *deployment) joinPath(name string) string { return filepath.Join(d.path, name) }

// tryScript returns the script's output and exit status.
func (d *deployment) tryScript(script string) (string, int) {
	command := exec.Command("bash", "-euo", "pipefail", "-c", script)
	command.Dir, command.Env = d.path, d.environment
	output, err := command.CombinedOutput()
	if err != nil && !errors.As(err, new(*exec.ExitError)) {
		d.t.Fatal(err)
	}
	return string(output), command.ProcessState.ExitCode()
}

// expect runs script, and checks its exit status and that its output has each fragment.
func (d *deployment) expect(script string, expectedStatus int, fragments ...string) string {
	d.t.Helper()
	output, status := d.tryScript(script)
	if status != expectedStatus {
		d.t.Fatalf("%s\nexit status is %d, expected %d:\n%s", script, status, expectedStatus, output)
	}
	for _, fragment := range fragments {
		if !strings.Contains(output, fragment) {
			d.t.Fatalf("%s\noutput lacks %q:\n%s", script, fragment, output)
		}
	}
	return output
}

func (d *deployment) run(script string, fragments ...string) string {
	d.t.Helper()
	return d.expect(script, 0, fragments...)
}

func (d *deployment) waitForOutput(script, fragment string) {
	d.t.Helper()
	var output string
	defer func() {
		if !strings.Contains(output, fragment) {
			d.t.Logf("the last output was:\n%s", output)
		}
	}()
	clustertest.WaitUntil(d.t, fmt.Sprintf("`%s` prints %q", script, fragment), func() bool {
		output, _ = d.tryScript(script)
		return strings.Contains(output, fragment)
	})
}

// runBlock runs the sh block with that index, counted from a heading of a page in docs/.
func (d *deployment) runBlock(page, heading string, index int, fragments ...string) string {
	d.t.Helper()
	return d.run(d.readBlock(page, heading, index), fragments...)
}

func (d *deployment) readBlock(page, heading string, index int) string {
	d.t.Helper()
	text, err := os.ReadFile(filepath.Join("../docs", page))
	check(d.t, err)
	_, section, _ := strings.Cut(string(text), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n##")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	if index >= len(blocks) {
		d.t.Fatalf("%s: section %q has no block %d", page, heading, index)
	}
	return blocks[index][1]
}

// startProcess logs the process's output if the test fails.
func (d *deployment) startProcess(program string, arguments ...string) *exec.Cmd {
	var output strings.Builder
	command := exec.Command(program, arguments...)
	command.Dir, command.Env, command.Stdout, command.Stderr = d.path, d.environment, &output, &output
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	check(d.t, command.Start())
	d.t.Cleanup(func() {
		killProcess(command)
		if d.t.Failed() {
			d.t.Logf("%s:\n%s", command, &output)
		}
	})
	return command
}

// killProcess kills the process and its children. It does nothing if the process was waited for.
func killProcess(command *exec.Cmd) {
	if command.ProcessState == nil {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait()
	}
}

// installReplicas moves each replica's directory to an empty machine, and starts it.
func (d *deployment) installReplicas(indexes ...int) {
	for _, index := range indexes {
		d.run(fmt.Sprintf("rm -rf machine-%d; mv cluster/replica-%[1]d machine-%[1]d", index))
		d.startReplica(index)
	}
}

func (d *deployment) startReplica(index int) {
	for len(d.replicas) <= index {
		d.replicas = append(d.replicas, nil)
	}
	d.replicas[index] = d.startProcess("fenmark-replica", "--dir", fmt.Sprintf("machine-%d", index))
}

func (d *deployment) killReplicas(indexes ...int) {
	for _, index := range indexes {
		killProcess(d.replicas[index])
	}
}

// placeTag places a tag on the first switch. reason is a shell word.
func (d *deployment) placeTag(reason string) {
	d.t.Helper()
	d.run(`fenmark tags place --switch "$(jq -r '.switches[0].id' network.json)" --reason `+reason, "is confirmed")
}
