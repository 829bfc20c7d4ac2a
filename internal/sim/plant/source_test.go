package plant

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/switchio"
)

// findVoltages returns the voltages of the sides of each switch, from the positions and the lost sources.
func findVoltages(model *grid.Model, isClosed []bool, isLost map[string]bool) (voltages [][2]bool) {
	live := make([]bool, len(model.Segments))
	for _, source := range model.Sources {
		live[source.Segment] = !isLost[source.ID]
	}
	for hasChanged := true; hasChanged; {
		hasChanged, voltages = false, nil
		for index := range model.Switches {
			from, to := &live[model.Switches[index].Segments[0]], &live[model.Switches[index].Segments[1]]
			if isClosed[index] && *from != *to {
				*from, *to, hasChanged = true, true, true
			}
			voltages = append(voltages, [2]bool{*from, *to})
		}
	}
	return voltages
}

func TestConcurrentSourceLossesAndReclosesGiveSerialTrace(t *testing.T) {
	recordCounts := map[string]int{}
	for seed := range uint64(6) {
		network, err := generate.Network(generate.NetworkOptions{FeederCount: 8, SwitchCount: 40, Seed: seed})
		if err != nil {
			t.Fatal(err)
		}
		var isClosed []bool
		for index := range network.Switches {
			s := &network.Switches[index]
			if isClosed = append(isClosed, !s.NormallyOpen); s.Kind == "breaker" || s.Kind == "recloser" {
				s.RecloseS, s.ResetS = []float64{0.1, 0.1}, 0.2
			}
		}
		model, err := network.Build()
		if err != nil {
			t.Fatal(err)
		}
		index := NewIndex(model, scenario.Default())
		c, lossCounts := newCluster(t, index, seed), map[Ref]int{}
		for range 400 {
			operation := drawOperation(c.random, index)
			switch {
			case c.random.IntN(8) == 0:
				bus := index.segments[model.Sources[c.random.IntN(len(model.Sources))].Segment]
				operation = Operation{Kind: OperationSourceLoss, Target: bus, HoldChange: 1 - 2*lossCounts[bus]}
				lossCounts[bus] += operation.HoldChange
			case operation.Kind == OperationMove:
				s := &model.Switches[model.Feeders[operation.Target.Feeder].Switches[operation.Target.Index]]
				operation.Request = switchio.Request{Close: s.NormallyOpen == (c.random.IntN(4) == 0), Cause: switchio.CauseManual}
			default:
				operation.Kind, operation.ClearsAfter = OperationFault, 1+c.random.IntN(2)
			}
			c.machines[operation.Target.Feeder].Submit(c.now, operation)
			c.advanceTime(100 * time.Millisecond)
			for range c.random.IntN(32) {
				c.deliverMessage()
			}
		}
		for range 20 {
			for c.advanceTime(time.Second); c.deliverMessage(); {
			}
		}
		isLost := map[string]bool{}
		for _, record := range trace.Merge(c.records) {
			recordCounts[string(record.Type)+string(record.Cause)]++
			switch s := model.SwitchByID[record.Switch]; record.Type {
			case trace.TypeSource:
				isLost[record.Source] = !record.Live
			case trace.TypeSwitch:
				if live := findVoltages(model, isClosed, isLost)[s]; record.Cause == trace.CauseReclose && live[0] == live[1] {
					t.Fatalf("seed %d: %+v has the voltages %v, expected one live side", seed, record, live)
				}
				isClosed[s] = record.Position == trace.Closed
			}
		}
		voltages := findVoltages(model, isClosed, isLost)
		for s, state := range c.sensed {
			if state.Closed != isClosed[s] || state.Live != voltages[s] {
				t.Fatalf("seed %d: switch %d last sensed %+v, which differs from the trace", seed, s, state)
			}
		}
	}
	for _, kind := range []string{"source", "switchreclose", "lockout"} {
		if recordCounts[kind] < 20 {
			t.Errorf("the traces hold %d %s records, expected at least 20", recordCounts[kind], kind)
		}
	}
}
