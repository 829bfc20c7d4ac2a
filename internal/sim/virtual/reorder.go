package virtual

import (
	"fmt"
	"math/rand/v2"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
)

const (
	// One perturbed run in reorderPeriod commits up to reorderCount models.
	reorderPeriod = 8
	reorderCount  = 4
	// The ids of model requests count down from reorderRequestID, outside the range of the driver's.
	reorderRequestID = forecastRequestID - 1
)

// scheduleReorders commits the same network with its elements in another order, at
// random times. Every index in the supervisor's state changes, and nothing else may.
func (s *simulation) scheduleReorders() {
	random := rand.New(rand.NewPCG(s.Seed, 0x6d6f_6465))
	if !s.Perturb || random.IntN(reorderPeriod) != 0 {
		return
	}
	for range reorderCount {
		at := time.Duration(random.Float64() * float64(s.scenario.Duration()))
		if events := s.scenario.Events; len(events) > 0 { // State is richest just after an event.
			at = time.Duration((events[random.IntN(len(events))].AtS + 2*random.Float64()) * float64(time.Second))
		}
		s.tasks.Push(s.timeZero+at, func() { s.reorderModel(random) })
	}
}

func shuffleRecords[Record any](random *rand.Rand, records []Record) {
	random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
}

func (s *simulation) reorderModel(random *rand.Rand) {
	network := s.buildEditedNetwork()
	network.Name = fmt.Sprint("reordered at ", s.now)
	shuffleRecords(random, network.Sources)
	shuffleRecords(random, network.Feeders)
	shuffleRecords(random, network.Buses)
	shuffleRecords(random, network.Lines)
	shuffleRecords(random, network.Switches)
	s.submitModel(network)
}

// submitModel asks the leader, if it runs, to commit network. An obstacle leaves the model as it is.
func (s *simulation) submitModel(network *grid.Network) {
	node := s.replicas[s.leader]
	if node.core == nil || node.isPaused {
		return
	}
	now := s.beginInput(node)
	base, _ := node.core.GetModelVersion(now)
	var change *modelchange.Change
	next, err := network.Build()
	if err == nil {
		change, err = modelchange.Prepare(base, next, nil, 0)
	}
	if err != nil {
		s.fail(fmt.Errorf("change the model: %w", err))
		return
	}
	node.core.HandleModelRequest(now, s.registerModelRequest(next), administrator, supervisor.ModelRequest{Change: change})
}
