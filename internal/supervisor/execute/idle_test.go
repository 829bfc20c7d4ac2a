package execute_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestWaitingOutageCostsNoWorkAndNoEntries(t *testing.T) {
	removeTies := func(network *grid.Network) { network.Switches = network.Switches[:len(network.Switches)-2] }
	for name, test := range map[string]struct {
		changes []func(*grid.Network)
		play    func(*leadertest.Fixture)
	}{
		"load behind a fault": {nil, func(f *leadertest.Fixture) { f.PlayFault("a2") }},
		"silent switches": {nil, func(f *leadertest.Fixture) {
			f.CutRadio("a23", "a34")
			f.PlayFault("a2")
		}},
		"silent switches with a derived supply": {nil, func(f *leadertest.Fixture) {
			f.CutRadio("a34")
			f.OpenSwitch("a23")
			f.AdvanceTime(leadertest.SettleTime)
			f.CloseAndSettle("a23", "")
		}},
		"failed shots": {
			[]func(*grid.Network){leadertest.AddReclosing("a-cb")}, func(f *leadertest.Fixture) { f.PlayFault("a1") },
		},
		"an unanswered open": {nil, func(f *leadertest.Fixture) {
			f.BeginEvent(scenario.Event{Type: scenario.UplinkDown, Switches: []string{"a23"}, Direction: "up"})
			f.PlayFault("a2")
		}},
		"a lost source": {nil, func(f *leadertest.Fixture) {
			f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := leadertest.StartFixture(t, append(test.changes, removeTies)...)
			test.play(f)
			f.AdvanceTime(30 * time.Minute)
			work, version := f.GetTerm().GetEstimateWork(), f.GetTerm().Draft.Version
			f.AdvanceTime(10 * time.Minute)
			leadertest.ExpectEqual(t, "the work in 10 minutes", f.GetTerm().GetEstimateWork()-work, 0)
			// The leader logs its clock every 5 s, with or without an outage.
			if entryCount := f.GetTerm().Draft.Version - version; entryCount > 120 {
				t.Errorf("%d entries were logged in 10 minutes, expected at most the 120 for the clock", entryCount)
			}
		})
	}
}
