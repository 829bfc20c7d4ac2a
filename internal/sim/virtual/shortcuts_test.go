package virtual

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// shortcutMonitor compares what the leader derives for a lateral from its anchor with the answer for the lateral alone.
type shortcutMonitor struct {
	t                             *testing.T
	version                       uint64
	awaitingCount, disturbedCount int
}

func (m *shortcutMonitor) ObserveRecord(trace.Record) {}

func (m *shortcutMonitor) ObserveLeader(now time.Duration, leader *term.Term) {
	if leader.Draft.Version == m.version {
		return
	}
	m.version = leader.Draft.Version
	dead, l := leader.Draft.DeadSegments(), leader.NewTimeline()
	expected := slices.DeleteFunc(slices.Clone(dead),
		func(segment grid.SegmentIndex) bool { return leader.FindAwaitedLockout(segment) == grid.None })
	if awaiting := leader.ListAwaitingLockout(dead); !slices.Equal(awaiting, expected) {
		m.t.Fatalf("at %v ListAwaitingLockout returns %v, expected %v", now, awaiting, expected)
	}
	m.awaitingCount += len(expected)
	for _, segment := range dead {
		isDisturbed := l.HasSwitchAbove(segment, func(s *timeline.Switch) bool { return !s.IsUndisturbed() })
		if l.HasDisturbedSwitchAbove(segment, func(*timeline.Switch) bool { return true }) != isDisturbed {
			m.t.Fatalf("at %v HasDisturbedSwitchAbove(%d) is %t, expected %t", now, segment, !isDisturbed, isDisturbed)
		} else if isDisturbed {
			m.disturbedCount++
		}
	}
}

func TestLateralsGetTheSameAnswersFromTheirAnchors(t *testing.T) {
	networkOptions := generate.NetworkOptions{Family: generate.FamilyOrdinary, FeederCount: 12, Seed: 3}
	networkOptions.SwitchCount = networkOptions.GetDefaultSwitchCount()
	network, err := generate.Network(networkOptions)
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	options := generate.GetWeatherOptions(generate.KindDerecho)
	options.Seed, options.Duration, options.FaultsPerFeeder, options.QueriesPerS = 3, 3*time.Minute, 5, 0
	storm, err := generate.Storm(model, options)
	if err != nil {
		t.Fatal(err)
	}
	monitor := &shortcutMonitor{t: t}
	runSimulation(t, model, storm, Options{Seed: 3, Monitor: monitor})
	if monitor.awaitingCount == 0 || monitor.disturbedCount == 0 {
		t.Errorf("%d segments awaited a lockout and %d had a disturbed switch above, expected some of each",
			monitor.awaitingCount, monitor.disturbedCount)
	}
}
