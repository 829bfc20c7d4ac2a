package console_test

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/grid"
)

var check = clustertest.Check

var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "fenmark-bin-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

var buildPrograms = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", binaryDirectory, "../../cmd/...").CombinedOutput()
})

// utility is a running `fenmark up`.
type utility struct {
	*testing.T
	url, token, profile string
	client              *client.Client
}

func startUtility(t *testing.T, network *grid.Network) *utility {
	t.Helper()
	if output, err := buildPrograms(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	directory := t.TempDir()
	path := filepath.Join(directory, "network.json")
	check(t, os.WriteFile(path, network.Marshal(), 0o644))
	command := exec.Command(filepath.Join(binaryDirectory, "fenmark"), "up", "--network", path, "--dir", filepath.Join(directory, "state"))
	output, err := command.StdoutPipe()
	check(t, err)
	startUntilCleanup(t, command)
	u := &utility{T: t}
	for lines := bufio.NewScanner(output); u.profile == "" && lines.Scan(); {
		switch name, value, _ := strings.Cut(lines.Text(), ": "); name {
		case "console":
			u.url, u.token, _ = strings.Cut(value, "/#token=")
		case "profile":
			u.profile = value
		}
	}
	u.client, err = client.Open(u.profile)
	check(t, err)
	t.Cleanup(func() {
		u.client.Close()
		if t.Failed() {
			events, _ := u.buildCommand("history", "--limit", "100").CombinedOutput()
			t.Logf("the last events:\n%s", events)
		}
	})
	return u
}

// startScenario starts `fenmark run` on Millbrook with an event that `fenmark up` does not take. The utility has no url.
func startScenario(t *testing.T, event string) *utility {
	t.Helper()
	if output, err := buildPrograms(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	u, directory := &utility{T: t}, t.TempDir()
	path := filepath.Join(directory, "scenario.json")
	check(t, os.WriteFile(path, []byte(`{"format": "fenmark-scenario/1", "duration_s": 300, "events": [`+event+`]}`), 0o644))
	command := u.buildCommand("run", "--network", "testdata/millbrook.json", "--scenario", path, "--seed", "1", "--out", filepath.Join(directory, "out"))
	startUntilCleanup(t, command)
	clustertest.WaitUntil(t, "the run has a profile", func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "out", "state-*", "profiles", "admin.json"))
		u.profile = cmp.Or(paths...)
		profile, err := client.LoadProfile(u.profile)
		if err == nil {
			u.token = profile.Token
		}
		return err == nil
	})
	u.runCommand("status", "--wait", "ready", "--timeout", "60s")
	return u
}

func startUntilCleanup(t *testing.T, command *exec.Cmd) {
	t.Helper()
	command.Stderr = t.Output()
	check(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(os.Interrupt)
		_ = command.Wait()
	})
}

// openMillbrook starts a browser on a utility with these segments. FU1 and GOAB1 have no controller.
//
//	M1: CB-M1 a0 R1 a2 LBS1 a4 GOAB1 a6 LBS2 a8    a2 FU1 lat0
//	M2: CB-M2 b0 R2 b2 TIE2 a4
//	O1: CB-O1 c0 R3 c2 TIE1 a8                     O1 is at substation OAK, and the others at MILL.
func openMillbrook(t *testing.T) (*browser, *utility) {
	t.Helper()
	b, u := startBrowser(t), startMillbrook(t)
	b.openPage(u.url + "/#view=feeder&feeder=M1&token=" + u.token)
	b.waitForElement("body:not(.stale) h1", "Feeder M1")
	return b, u
}

func startMillbrook(t *testing.T) *utility {
	t.Helper()
	return startUtility(t, loadMillbrook(t))
}

func loadMillbrook(t *testing.T) *grid.Network {
	t.Helper()
	model, err := grid.Load("testdata/millbrook.json")
	check(t, err)
	return model.Network()
}

func (u *utility) injectEvent(event string) {
	u.Helper()
	request, err := http.NewRequest(http.MethodPost, u.url+"/simulator/events", strings.NewReader(event))
	check(u, err)
	request.Header.Set("Authorization", "Bearer "+u.token)
	response, err := http.DefaultClient.Do(request)
	check(u, err)
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusAccepted {
		u.Fatalf("event %s got status %d: %s", event, response.StatusCode, text)
	}
}

func (u *utility) injectFault(bus string) {
	u.Helper()
	u.injectEvent(fmt.Sprintf(`{"at_s": 0, "type": "fault", "bus": %q}`, bus))
}

func (u *utility) moveByHand(switchID, position string) {
	u.Helper()
	u.injectEvent(fmt.Sprintf(`{"at_s": 0, "type": "manual_switch", "switches": [%q], "position": %q}`, switchID, position))
}

// setMode returns once every controller has the grant of the new mode.
func (u *utility) setMode(feeder, mode string) {
	u.Helper()
	u.runCommand("mode", mode, "--feeder", feeder)
	u.runCommand("status", "--wait", "ready")
}

func (u *utility) getClusterDirectory() string { return filepath.Dir(filepath.Dir(u.profile)) }

// addToken returns a new token with that name and role.
func (u *utility) addToken(name, role string) string {
	u.Helper()
	u.runCommand("admin", "token", "add", "--dir", u.getClusterDirectory(), "--role", role, name)
	profile, err := client.LoadProfile(filepath.Join(filepath.Dir(u.profile), name+".json"))
	check(u, err)
	return profile.Token
}

// waitForOutput repeats a command until its output matches pattern, and returns the submatches.
func (u *utility) waitForOutput(pattern string, arguments ...string) []string {
	u.Helper()
	for deadline := time.Now().Add(clustertest.Timeout); ; time.Sleep(100 * time.Millisecond) {
		output := u.runCommand(arguments...)
		if matches := regexp.MustCompile(pattern).FindStringSubmatch(output); matches != nil {
			return matches
		}
		if time.Now().After(deadline) {
			u.Fatalf("the output of %q does not match %s:\n%s", arguments, pattern, output)
		}
	}
}

func (u *utility) buildCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(binaryDirectory, "fenmark"), arguments...)
	command.Env = append(os.Environ(), "FENMARK_PROFILE="+u.profile)
	return command
}

// runCommand runs fenmark against the utility, and returns its standard output.
func (u *utility) runCommand(arguments ...string) string {
	u.Helper()
	command := u.buildCommand(arguments...)
	command.Stderr = u.Output()
	output, err := command.Output()
	check(u, err)
	return string(output)
}
