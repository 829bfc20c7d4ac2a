package console_test

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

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
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	check(t, err)
	check(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(os.Interrupt)
		_ = command.Wait()
	})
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
	t.Cleanup(u.client.Close)
	return u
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

// runCommand runs fenmark against the utility, and returns its standard output.
func (u *utility) runCommand(arguments ...string) string {
	u.Helper()
	command := exec.Command(filepath.Join(binaryDirectory, "fenmark"), arguments...)
	command.Env, command.Stderr = append(os.Environ(), "FENMARK_PROFILE="+u.profile), u.Output()
	output, err := command.Output()
	check(u, err)
	return string(output)
}
