package execute_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

func TestSupplyThroughAnUnmarkedTieIsListedAsUnknown(t *testing.T) {
	removeController := func(record *grid.SwitchRecord) { record.Remote = new(false) }
	f := startFixture(t, changeSwitch("ab", removeController), changeSwitch("ac", removeController))
	countUnknownSupplies := func() int {
		return len(advice.New(f.getTerm().Committed, topology.NewWalker(f.model), f.getTerm().Contacts.IsSilent).ListUnknownSupplies())
	}
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	for range 500 {
		f.advanceTime(10 * time.Millisecond)
		expectEqual(t, "the number of unknown supplies during a trip", countUnknownSupplies(), 0)
	}
	f.plant.BeginEvent(f.now, &scenario.Event{Type: scenario.ManualSwitch, Switches: []string{"ab"}, Position: scenario.PositionClosed})
	f.advanceTime(settleTime)
	expectEqual(t, "the number of unknown supplies", countUnknownSupplies(), 1)
}
