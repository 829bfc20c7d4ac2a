package limits_test

import (
	"fmt"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// meshedState has every switch closed, as admission does after an unproved election.
type meshedState struct{ *testState }

func (meshedState) IsClosed(grid.SwitchIndex) bool { return true }

func TestCheckBesideAMeshedFeederDoesNotSpanTheUtility(t *testing.T) {
	const feederCount = 500
	network := newNetwork()
	network.Sources[0].RatingKVA = 1e6
	network.Switches = network.Switches[:len(network.Switches)-1]
	for index, previous := 0, "b2"; index < feederCount; index++ {
		id := fmt.Sprint("x", index)
		network.Sources = append(network.Sources, grid.SourceRecord{ID: id, Bus: id + "-0", KV: 10})
		network.Feeders = append(network.Feeders, grid.FeederRecord{ID: id, Breaker: id + "-cb"})
		network.Buses = append(network.Buses, grid.BusRecord{ID: id + "-0"}, grid.BusRecord{ID: id + "-1", KW: 1})
		network.Switches = append(network.Switches,
			grid.SwitchRecord{ID: id + "-cb", Kind: "breaker", From: id + "-0", To: id + "-1"},
			grid.SwitchRecord{ID: id + "-tie", From: previous, To: id + "-1", NormallyOpen: true})
		previous = id + "-1"
	}
	model := buildModel(t, network)
	state := meshedState{&testState{model: model, warm: 1, coldFactor: 1}}
	assessment := limits.NewChecker(model).AssessIsland(state, model.FeederByID["a"], 1)
	if assessment.Violation.Kind != limits.Loop || assessment.Work > feederCount/10 {
		t.Errorf("the check gave violation kind %d after %d units of work, expected a loop after at most %d",
			assessment.Violation.Kind, assessment.Work, feederCount/10)
	}
}
