package launch_test

import (
	"errors"
	"net/http"
	"os"
	"regexp"
	"testing"

	"fenmark.example/fenmark/internal/util/knownbug"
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
	knownbug.ExpectFailure(t, "up-resume-holds-reclosing-feeder", func() error {
		if waitForState(`"held": *true`) {
			return errors.New("cb1 is held, although no person has opened it")
		}
		return nil
	})
}
