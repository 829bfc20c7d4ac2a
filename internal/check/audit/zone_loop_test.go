package audit

import (
	"testing"
)

func TestZoneSpansAManualSwitchThatClosesALoop(t *testing.T) {
	// The tree of the trip reaches a3 through sA2. Only the switch "loop" puts sA3 on the boundary of the zone of a2.
	const loop = `{"id": "loop", "from": "a2", "to": "a3", "normally_open": true, "remote": false}, `
	network := []string{`{"id": "tieB"`, loop + `{"id": "tieB"`}
	const script = "2 manual loop closed\n10 fault a2\n10.1 trip cbA\n10.3 grant sA1\n10.4 grant sA2\n10.4 grant sA3"
	for failure, expected := range map[string]bool{"": true, "1 failure_start 0\n": false} {
		s := story{network: network, events: failIndicator("sA3", "false"), script: failure + script}.audit(t)
		if isShown := s.FaultSamples[0].IsShown; isShown != expected {
			t.Errorf("with the failure %q, IsShown = %t, expected %t", failure, isShown, expected)
		}
	}
}
