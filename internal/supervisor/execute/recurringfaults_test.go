package execute_test

import (
	"math/rand/v2"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/generate"
)

// runLateTurn lets the replica's inputs queue for delay, and returns the estimator's work in the turn that takes them.
func runLateTurn(f *leadertest.Fixture, delay time.Duration) (work int) {
	f.IsReplicaBusy = true
	f.AdvanceTime(delay)
	f.IsReplicaBusy = false
	earlierWork := f.GetTerm().GetEstimateWork()
	f.RunTick()
	return f.GetTerm().GetEstimateWork() - earlierWork
}

// Each feeder has a fault and a repair in every cycle. The quiet turns that follow compact what is left.
func TestRecurringFaultsBoundTheWorkOfATurn(t *testing.T) {
	const (
		cycleCount, quietTurnCount = 50, 150
		turnInterval               = 250 * time.Millisecond
		workLimit                  = 20_000_000
	)
	generated, err := generate.Network(generate.NetworkOptions{FeederCount: 12, SwitchCount: 96, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	f, random, maxWork := leadertest.StartFixture(t, func(network *grid.Network) { *network = *generated }),
		rand.New(rand.NewPCG(1, 1)), 0
	runTurns := func(count int) {
		for range count {
			maxWork = max(maxWork, runLateTurn(f, turnInterval))
		}
	}
	for range cycleCount {
		var buses []string
		var removals []func()
		for _, feeder := range f.Model.Feeders {
			bus := f.Model.SegmentID(feeder.Segments[random.IntN(len(feeder.Segments))])
			buses, removals = append(buses, bus), append(removals, f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: bus}))
		}
		runTurns(3)
		for index, removeFault := range removals {
			removeFault()
			f.LastID++
			f.Replica.HandleRequest(f.Now, f.LastID, leadertest.Administrator,
				&fenmarkv1.ReportRepairRequest{Bus: buses[index], ReturnToNormal: true})
		}
		runTurns(3)
	}
	runTurns(quietTurnCount)
	if maxWork == 0 || maxWork > workLimit {
		t.Errorf("a turn did %d units of the estimator's work, expected 1 to %d", maxWork, workLimit)
	}
	f.ExpectDead("")
}
