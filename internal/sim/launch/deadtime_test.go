package launch_test

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
)

const longDeadTimeNetwork = `{"format": "fenmark-network/1",
 "sources": [{"id": "t1", "bus": "s1", "kv": 10}], "feeders": [{"id": "f1", "breaker": "cb1"}],
 "buses": [{"id": "s1"}, {"id": "a1"}],
 "switches": [{"id": "cb1", "kind": "breaker", "from": "s1", "to": "a1", "reclose_s": [60]}]}`

func TestUpResumesADeadTimeWithNoHold(t *testing.T) {
	t.Parallel()
	arguments := []string{"up", "--network", writeFile(t, longDeadTimeNetwork), "--dir", t.TempDir()}
	first := startProgram(t, arguments...)
	console := connectConsole(t, first)
	waitForState := func(pattern string) bool {
		return waitUntil(func() bool {
			_, answer := console.postJSON(t, "/fenmark.v1.SupervisorService/GetSwitchStates", `{"switches": ["cb1"]}`)
			return regexp.MustCompile(pattern).MatchString(answer)
		})
	}
	console.injectEvent(t, `{"at_s": 0, "type": "fault", "bus": "a1"}`, http.StatusAccepted)
	if !waitForState("RECLOSING_IN_SEQUENCE") {
		t.Fatal("cb1 is not in a sequence")
	}
	_ = first.Process.Signal(os.Interrupt)
	first.waitForExit(t, 0)
	console = connectConsole(t, startProgram(t, arguments...))
	// The leader names the fault only once it has judged the end of the sequence.
	if !waitUntil(func() bool {
		_, answer := console.postJSON(t, "/fenmark.v1.SupervisorService/ListOutages", `{}`)
		return strings.Contains(answer, `"faulted"`)
	}) || !waitForState("RECLOSING_LOCKED_OUT") {
		t.Fatal("a1 is not listed as faulted behind a lockout of cb1")
	}
	_, answer := console.postJSON(t, "/fenmark.v1.SupervisorService/GetSwitchStates", `{"switches": ["cb1"]}`)
	if regexp.MustCompile(`"held": *true`).MatchString(answer) {
		t.Errorf("cb1 is held, although no person has opened it: %s", answer)
	}
}
