package truth

import (
	"testing"
	"time"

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
		draft := state.NewDraft(state.New(model, 0), nil)
		// The leader's index ignores the ties.
		draft.Laterals = state.New(buildLateralModel(t), 0).Laterals
		draft.UpdateSwitch(model.SwitchByID["fuse"], func(record *statepb.Switch) { record.Closed = !test.isMarked })
		c := comparison{NewMonitor(model), &term.Term{Model: model, Draft: draft}}
		c.ObserveRecord(trace.Record{Type: trace.TypeSwitch, Switch: "fuse", Position: trace.Open, Cause: test.cause})
		if isExempt := len(c.exemptUnsensedFuses("x")) > 0; isExempt != test.expected {
			t.Errorf("%s: the lateral is exempt: %t, expected %t", name, isExempt, test.expected)
		}
	}
}

func TestCloseOfABlownFuseByHandIsExemptOnlyUntilItsLateralHasSupply(t *testing.T) {
	move := func(id string, position trace.Position, cause trace.Cause) trace.Record {
		return trace.Record{Type: trace.TypeSwitch, Switch: id, Position: position, Cause: cause}
	}
	blow, pull := move("fuse", trace.Open, trace.CauseProtection), move("fuse", trace.Open, trace.CauseManual)
	trip, replace := move("cbA", trace.Open, trace.CauseProtection), move("fuse", trace.Closed, trace.CauseManual)
	for name, test := range map[string]struct {
		moves         []trace.Record
		expectedCount int
	}{
		"replaced dead": {[]trace.Record{blow, trip, replace}, 1},
		"replaced live": {[]trace.Record{blow, replace, trip}, 0},
		"never blown":   {[]trace.Record{pull, trip, replace}, 0},
	} {
		model := buildLateralModel(t)
		c := comparison{NewMonitor(model), &term.Term{Model: model, Draft: state.NewDraft(state.New(model, 0), nil)}}
		for i, record := range append([]trace.Record{{Type: trace.TypeFault, Bus: "x"}}, test.moves...) {
			record.T = time.Duration(i) * time.Second
			c.ObserveRecord(record)
		}
		if count := len(c.exemptReplacedFuses(&c.faults[0])); count != test.expectedCount {
			t.Errorf("%s: %d exemptions, expected %d", name, count, test.expectedCount)
		}
	}
}
