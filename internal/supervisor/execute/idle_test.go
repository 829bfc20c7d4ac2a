package execute_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestWaitingOutageCostsNoWorkAndNoEntries(t *testing.T) {
	removeTies := func(network *grid.Network) { network.Switches = network.Switches[:len(network.Switches)-2] }
	for name, test := range map[string]struct {
		changes []func(*grid.Network)
		play    func(*fixture)
	}{
		"load behind a fault": {nil, func(f *fixture) { f.playFault("a2") }},
		"silent switches": {nil, func(f *fixture) {
			f.cutRadio("a23", "a34")
			f.playFault("a2")
		}},
		"silent switches with a derived supply": {nil, func(f *fixture) {
			f.cutRadio("a34")
			f.openSwitch("a23")
			f.advanceTime(settleTime)
			f.closeAndSettle("a23", "")
		}},
		"failed shots": {
			[]func(*grid.Network){addReclosing("a-cb")}, func(f *fixture) { f.playFault("a1") },
		},
		"an unanswered open": {nil, func(f *fixture) {
			f.beginEvent(scenario.Event{Type: scenario.UplinkDown, Switches: []string{"a23"}, Direction: "up"})
			f.playFault("a2")
		}},
		"a lost source": {nil, func(f *fixture) {
			f.beginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, append(test.changes, removeTies)...)
			test.play(f)
			f.advanceTime(30 * time.Minute)
			work, version := f.getTerm().GetEstimateWork(), f.getTerm().Draft.Version
			f.advanceTime(10 * time.Minute)
			expectEqual(t, "the work in 10 minutes", f.getTerm().GetEstimateWork()-work, 0)
			// The leader logs its clock every 5 s, with or without an outage.
			if entryCount := f.getTerm().Draft.Version - version; entryCount > 120 {
				t.Errorf("%d entries were logged in 10 minutes, expected at most the 120 for the clock", entryCount)
			}
		})
	}
}
