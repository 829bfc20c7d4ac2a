package truth

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// buildLateralModel returns two feeders, of which the first has the fused lateral x, and the ties.
func buildLateralModel(t *testing.T, ties ...grid.SwitchRecord) *grid.Model {
	t.Helper()
	model, err := (&grid.Network{
		Sources: []grid.SourceRecord{{ID: "t", Bus: "a0", KV: 10}},
		Feeders: []grid.FeederRecord{{ID: "a", Breaker: "cbA"}, {ID: "b", Breaker: "cbB"}},
		Buses:   []grid.BusRecord{{ID: "a0"}, {ID: "a1"}, {ID: "b1"}, {ID: "x"}},
		Switches: append([]grid.SwitchRecord{
			{ID: "cbA", Kind: "breaker", From: "a0", To: "a1"}, {ID: "cbB", Kind: "breaker", From: "a0", To: "b1"},
			{ID: "fuse", Kind: "fuse", From: "a1", To: "x"},
		}, ties...),
	}).Build()
	if err != nil {
		t.Fatal(err)
	}
	return model
}

func TestOnlyABlownUnmarkedFuseWithNoOtherSupplyExemptsItsLateral(t *testing.T) {
	tie := grid.SwitchRecord{ID: "tie", From: "x", To: "b1", NormallyOpen: true}
	manualTie := tie
	manualTie.Remote = new(false)
	for name, test := range map[string]struct {
		ties               []grid.SwitchRecord
		cause              trace.Cause
		isMarked, expected bool
	}{
		"blown fuse":  {cause: trace.CauseProtection, expected: true},
		"pulled fuse": {cause: trace.CauseManual},
		"marked fuse": {cause: trace.CauseProtection, isMarked: true},
		"tie":         {cause: trace.CauseProtection, ties: []grid.SwitchRecord{tie}},
		"manual tie":  {cause: trace.CauseProtection, ties: []grid.SwitchRecord{manualTie}},
	} {
		model := buildLateralModel(t, test.ties...)
		draft := state.NewDraft(state.New(model, 0), 1)
		// The leader's index ignores the ties.
		draft.Laterals = state.New(buildLateralModel(t), 0).Laterals
		draft.UpdateSwitch(model.SwitchByID["fuse"], func(record *statepb.Switch) { record.Closed = !test.isMarked })
		c := comparison{NewMonitor(model), &term.Term{Model: model, Draft: draft}}
		c.ObserveRecord(trace.Record{Type: trace.TypeSwitch, Switch: "fuse", Position: trace.Open, Cause: test.cause})
		if isExempt := c.isBehindUnrecordedOpenFuse("x"); isExempt != test.expected {
			t.Errorf("%s: the lateral is exempt: %t, expected %t", name, isExempt, test.expected)
		}
	}
}
