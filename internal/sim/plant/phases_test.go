package plant

import (
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestCurrentIsThatOfTheHighestPhase(t *testing.T) {
	network := strings.NewReplacer(
		`"a4", "kw": 1732.0508`, `"a4", "loads": [{"phases": "b", "kw": 1732.0508}]`,
		`{"id": "tie",`, `{"id": "tie", "phases": "a",`,
	).Replace(testNetwork)
	s := scenario.Default()
	s.Switching.SenseMS = 0
	f := newSeededFixture(t, network, s, 1)
	f.expectCurrent("cb1", 300)
	f.beginEvent(scenario.Event{Type: scenario.LoadChange, Bus: "a4", Factor: 2})
	f.expectCurrent("cb1", 600)
	// A supply that lacks a phase has no per-phase solution, so the plant takes the balanced one.
	f.moveByHand("sw2", "open")
	f.moveByHand("tie", "closed")
	f.expectCurrent("cb2", 200)
}
