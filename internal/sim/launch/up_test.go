package launch_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
)

// consoleClient calls the address that demo or up printed.
type consoleClient struct{ url, token string }

func connectConsole(t *testing.T, p *program) consoleClient {
	t.Helper()
	p.waitForOutput(t, "Ctrl-C")
	match := regexp.MustCompile(`console: (\S+)/#token=(\S+)`).FindStringSubmatch(p.getOutput())
	return consoleClient{match[1], match[2]}
}

func (c consoleClient) postJSON(t *testing.T, path, body string) (status int, answer string) {
	t.Helper()
	request, _ := http.NewRequest(http.MethodPost, c.url+path, strings.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + c.token}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(data)
}

func (c consoleClient) injectEvent(t *testing.T, event string, expectedStatus int) {
	t.Helper()
	if status, answer := c.postJSON(t, "/simulator/events", event); status != expectedStatus {
		t.Fatalf("event %s got status %d (%s), expected %d", event, status, answer, expectedStatus)
	}
}

func (c consoleClient) waitForPosition(t *testing.T, switchID, position string) {
	t.Helper()
	var answer string
	if !waitUntil(func() bool {
		_, answer = c.postJSON(t, "/fenmark.v1.SupervisorService/GetSwitchStates", `{"switches": ["`+switchID+`"]}`)
		return regexp.MustCompile(`"position": *"POSITION_` + position).MatchString(answer)
	}) {
		t.Fatalf("%s is not %s: %s", switchID, position, answer)
	}
}

func TestUpResumesAnOutageAndReturnsToNormal(t *testing.T) {
	t.Parallel()
	arguments := []string{"up", "--network", smallNetwork, "--dir", t.TempDir()}
	first := startProgram(t, arguments...)
	console := connectConsole(t, first)
	const fault = `{"at_s": 0, "type": "fault", "bus": "a2"}`
	consoleClient{console.url, "wrong"}.injectEvent(t, fault, http.StatusUnauthorized)
	console.injectEvent(t, `{"at_s": 0, "type": "fault", "bus": "nowhere"}`, http.StatusBadRequest)
	console.injectEvent(t, `{"at_s": 0, "type": "replica_kill", "replicas": ["leader"]}`, http.StatusAccepted)
	console.injectEvent(t, fault, http.StatusAccepted)
	console.waitForPosition(t, "b-tie", "CLOSED")

	if status, answer := console.postJSON(t, "/fenmark.v1.SupervisorService/SetForecast", `{"profile": [{"scale": 0.875}]}`); status != http.StatusOK {
		t.Fatalf("SetForecast got status %d: %s", status, answer)
	}

	concurrent := startProgram(t, arguments...)
	concurrent.waitForExit(t, 3)
	concurrent.waitForOutput(t, "in use")
	_ = first.Process.Signal(os.Interrupt)
	first.waitForExit(t, 0)
	startProgram(t, "up", "--network", getScenarioPath("shared-backup", "network.json"), "--dir", arguments[4]).waitForExit(t, 2)

	console = connectConsole(t, startProgram(t, arguments...))
	console.waitForPosition(t, "b-tie", "CLOSED")
	console.waitForPosition(t, "a-section-1", "OPEN")
	console.injectEvent(t, `{"at_s": 0, "type": "repair", "bus": "a2"}`, http.StatusAccepted)
	console.waitForPosition(t, "b-tie", "OPEN")
	console.waitForPosition(t, "a-section-2", "CLOSED")
	_, writes := console.postJSON(t, "/fenmark.v1.ConsoleService/ListEvents", `{"writes_only": true}`)
	if count := strings.Count(writes, `"SetForecast"`); count != 1 || !strings.Contains(writes, "0.875") {
		t.Errorf("the forecast was set %d times, expected only the operator's: %s", count, writes)
	}
}

// It is not parallel, because it runs 210 processes.
func TestDemoNarratesAFaultALeaderKillAndTheRestoration(t *testing.T) {
	p := startProgram(t, "demo", "--duration", "22s")
	p.waitForExit(t, 0)
	story := regexp.MustCompile(`(?s)console: http.*FAULT.*trips.*have supply again.*FAULT.*KILL.*have supply again`)
	if !story.MatchString(p.getOutput()) {
		t.Fatalf("the output does not match %s:\n%s", story, p.getOutput())
	}
}
