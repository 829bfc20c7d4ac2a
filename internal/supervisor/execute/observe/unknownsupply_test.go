package observe_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

func TestSupplyThroughAnUnmarkedTieIsListedAsUnknown(t *testing.T) {
	removeController := func(record *grid.SwitchRecord) { record.Remote = new(false) }
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("ab", removeController),
		leadertest.ChangeSwitch("ac", removeController))
	countUnknownSupplies := func() int {
		return len(advice.New(f.GetTerm().Committed, topology.NewWalker(f.Model),
			f.GetTerm().Contacts.IsSilent).ListUnknownSupplies())
	}
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	for range 500 {
		f.AdvanceTime(10 * time.Millisecond)
		leadertest.ExpectEqual(t, "the number of unknown supplies during a trip", countUnknownSupplies(), 0)
	}
	f.Plant.BeginEvent(f.Now, &scenario.Event{Type: scenario.ManualSwitch, Switches: []string{"ab"},
		Position: scenario.PositionClosed})
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of unknown supplies", countUnknownSupplies(), 1)
}
