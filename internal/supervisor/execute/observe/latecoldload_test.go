package observe_test

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/radio"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

func TestBriefOutagesThatASlowRadioReportsOutOfOrderAddLittleColdLoad(t *testing.T) {
	makeManual := func(record *grid.SwitchRecord) { record.Remote = new(false) }
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"), leadertest.ChangeSwitch("a12", makeManual),
		leadertest.ChangeSwitch("a23", makeManual),
		leadertest.AddLateral("a4", "x"), leadertest.AddLateral("x", "y"),
		leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) {
			record.RecloseS, record.ResetS = []float64{0.5}, 5
		}))
	played := scenario.Default()
	played.Radio.UplinkMS = scenario.Delay{Median: 500, P99: 3000}
	f.Radio = radio.New(radio.NewConfig(f.Model, played, 1))
	for range 30 {
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1", ClearsAfter: 1})
		f.AdvanceTime(25 * time.Second)
	}
	for _, bus := range []string{"a1", "a2", "a3", "a4", "x", "y"} {
		if factor := term.GetHeldColdFactor(f.GetSegment(bus), f.GetTerm().Draft.LogTime(f.Now)); factor > 1.05 {
			t.Errorf("the cold load factor of %s is %g, expected at most 1.05", bus, factor)
		}
	}
}

func TestUnloggedOutageOfALongFeederLeavesFewColdLoads(t *testing.T) {
	const length = 12
	ids := []string{"a-cb", "a12", "a23", "a34", "ab", "ac"}
	f := leadertest.StartFixture(t, func(network *grid.Network) {
		for index, from := 1, "a4"; index <= length; index++ {
			bus := fmt.Sprint("x", index)
			network.Buses = append(network.Buses, grid.BusRecord{ID: bus, KW: 10})
			network.Switches = append(network.Switches, grid.SwitchRecord{ID: "s-" + bus, From: from, To: bus})
			from, ids = bus, append(ids, "s-"+bus)
		}
	})
	restoreRadio := f.CutRadio(ids[:len(ids)-1]...)
	f.CutRadio(ids[len(ids)-1])
	f.MoveByHand("a-cb", scenario.PositionOpen)
	f.MoveByHand("a-cb", scenario.PositionClosed)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	if count := len(f.GetSegment(fmt.Sprint("x", length)).ColdLoads); count == 0 || count > 4 {
		t.Errorf("the silent segment has %d cold loads, expected 1 to 4", count)
	}
}
