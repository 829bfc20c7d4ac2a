package execute_test

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func TestTemporaryFaultsAndLateralsAddNoCutToAPickup(t *testing.T) {
	changes := []func(*grid.Network){addReclosing("c-cb"),
		changeSwitch("c-cb", func(record *grid.SwitchRecord) { record.RecloseS, record.ResetS = []float64{0.5}, 1 }),
		changeSwitch("ac", func(record *grid.SwitchRecord) { record.From = "a2" })}
	for number := range 20 {
		changes = append(changes, addLateralOfKindFuse(fmt.Sprint("a", 2+number%3), fmt.Sprint("x", number)))
	}
	f := startFixture(t, changes...)
	for range 15 {
		f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "c1", ClearsAfter: 1})
		f.advanceTime(3 * time.Second)
	}
	f.playFault("a1")
	f.expectDead("a1")
	expectEqual(t, "the number of commanded closes", f.countRecords(func(record trace.Record) bool {
		return record.Cause == trace.CauseCommand && record.Position == trace.Closed
	}), 1)
}
