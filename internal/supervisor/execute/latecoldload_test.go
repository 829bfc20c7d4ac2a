package execute_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/radio"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

func TestBriefOutagesThatASlowRadioReportsOutOfOrderAddLittleColdLoad(t *testing.T) {
	makeManual := func(record *grid.SwitchRecord) { record.Remote = new(false) }
	f := startFixture(t, addReclosing("a-cb"), changeSwitch("a12", makeManual), changeSwitch("a23", makeManual),
		addLateral("a4", "x"), addLateral("x", "y"),
		changeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS, record.ResetS = []float64{0.5}, 5 }))
	played := scenario.Default()
	played.Radio.UplinkMS = scenario.Delay{Median: 500, P99: 3000}
	f.radio = radio.New(radio.NewConfig(f.model, played, 1))
	for range 30 {
		f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1", ClearsAfter: 1})
		f.advanceTime(25 * time.Second)
	}
	for _, bus := range []string{"a1", "a2", "a3", "a4", "x", "y"} {
		if factor := term.GetHeldColdFactor(f.getSegment(bus), f.getTerm().Draft.LogTime(f.now)); factor > 1.05 {
			t.Errorf("the cold load factor of %s is %g, expected at most 1.05", bus, factor)
		}
	}
}
