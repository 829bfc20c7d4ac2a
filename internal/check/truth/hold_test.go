package truth

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

func TestHoldEndsOnlyWithReleaseOrSupply(t *testing.T) {
	model, err := (&grid.Network{
		Sources: []grid.SourceRecord{{ID: "t", Bus: "a0", KV: 10}}, Feeders: []grid.FeederRecord{{ID: "a", Breaker: "cb"}},
		Buses: []grid.BusRecord{{ID: "a0"}, {ID: "a1"}}, Switches: []grid.SwitchRecord{{ID: "cb", Kind: "breaker", From: "a0", To: "a1"}},
	}).Build()
	if err != nil {
		t.Fatal(err)
	}
	for _, ending := range []string{"release", "supply", "inference"} {
		draft, segment := state.NewDraft(state.New(model, 0), 1), model.GetSegmentOfBus("a1")
		c := comparison{NewMonitor(model), &term.Term{Config: term.Config{Committed: draft.State}, Model: model, Draft: draft}}
		moveBreaker := func(position trace.Position) {
			c.ObserveRecord(trace.Record{Type: trace.TypeSwitch, Switch: "cb", Position: position, Cause: trace.CauseManual})
		}
		moveBreaker(trace.Open)
		draft.PutObservation(0, estimate.Observation{Events: []switchio.Event{{LossCounts: [2]uint32{0, 1}}}}, true)
		draft.UpdateSegment(segment, func(record *statepb.Segment) { record.Dead, record.Held, record.HeldMs = true, true, 1 })
		c.checkHold(segment)
		draft.UpdateSegment(segment, func(record *statepb.Segment) {
			if record.Held = false; ending == "release" {
				record.Origin = statepb.Origin_ORIGIN_RELEASED
			}
		})
		if ending == "supply" {
			moveBreaker(trace.Closed)
			moveBreaker(trace.Open)
		}
		if c.checkHold(segment); (c.err != nil) != (ending == "inference") {
			t.Errorf("a hold that ends by %s gives the error %v", ending, c.err)
		}
	}
}
