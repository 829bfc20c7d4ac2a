package virtual

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/switchio"
)

// lockoutMonitor counts, in each turn, the dead segments behind a breaker whose unlogged status shows a dead time.
type lockoutMonitor struct {
	// unawaitedCount counts those of segmentCount that await no lockout.
	segmentCount, unawaitedCount int
}

func (m *lockoutMonitor) ObserveRecord(trace.Record) {}

func (m *lockoutMonitor) ObserveLeader(_ time.Duration, leader *term.Term) {
	for _, feeder := range leader.Model.Feeders {
		status := &leader.Links.Link(feeder.Breaker).Status
		if status.Closed || status.Equipment.Reclose != switchio.RecloseInSequence || leader.IsLogged(feeder.Breaker) {
			continue
		}
		for _, segment := range feeder.Segments {
			if leader.Draft.IsDead(segment) && slices.Contains(leader.ListPossibleSupplySwitches(segment), feeder.Breaker) {
				if m.segmentCount++; leader.FindAwaitedLockout(segment) == grid.None {
					m.unawaitedCount++
				}
			}
		}
	}
}

func TestOutagesAwaitTheLockoutOfABreakerWithAPostponedStatus(t *testing.T) {
	const feederCount, lostSourceCount, seed = 300, 12, 8
	network, err := generate.Network(generate.NetworkOptions{
		FeederCount: feederCount, SwitchCount: 42 * feederCount, Seed: seed, Family: generate.FamilyOrdinary,
	})
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	weather := generate.DefaultStormOptions()
	weather.FaultCount, weather.Duration, weather.Seed = feederCount, 10*time.Second, seed
	weather.ReplicaFailureCount, weather.RepairShare = 0, 0
	storm, err := generate.Storm(model, weather)
	if err != nil {
		t.Fatal(err)
	}
	for index := range storm.Events {
		storm.Events[index].AtS += 8 // The losses of the sources are logged by then.
	}
	loss := scenario.Event{Type: scenario.SourceLoss, AtS: 0.1, ForS: 100}
	for _, source := range model.Sources[:lostSourceCount] {
		loss.Sources = append(loss.Sources, source.ID)
	}
	storm.Events, storm.DurationS, storm.QueriesPerS = slices.Insert(storm.Events, 0, loss), 25, 0
	monitor := &lockoutMonitor{}
	options := Options{Seed: seed, BatchWindow: 50 * time.Millisecond, Monitor: monitor}
	options.Thresholds.MaxUrgentCount = 1
	result := runSimulation(t, model, storm, options)
	if monitor.segmentCount == 0 || monitor.unawaitedCount > 0 {
		t.Errorf("%d of %d dead segments behind a postponed trip awaited no lockout, expected 0 of at least 1",
			monitor.unawaitedCount, monitor.segmentCount)
	}
	if violations := audit.Check(model, storm, result.Records).Violations; len(violations) > 0 {
		t.Errorf("violations: %v", violations[:min(len(violations), 3)])
	}
}
