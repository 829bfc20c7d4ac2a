package virtual

import (
	"errors"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// resultMonitor counts, after each turn, the breakers that a plan of several steps moves, and those among them whose
// status awaits its logging.
type resultMonitor struct{ reservedCount, unloggedCount int }

func (m *resultMonitor) ObserveRecord(trace.Record) {}

func (m *resultMonitor) ObserveLeader(_ time.Duration, leader *term.Term) {
	for _, feeder := range leader.Model.Feeders {
		if active, _ := leader.Draft.FindStep(feeder.Breaker); len(active.GetSteps()) > 1 {
			if m.reservedCount++; !leader.IsLogged(feeder.Breaker) {
				m.unloggedCount++
			}
		}
	}
}

// Each turn of 150 ms takes few regions' reports, so the backlog lasts about as long as at full size.
func TestLongBacklogOfALostGridPostponesNoResultOfALongerPlan(t *testing.T) {
	monitor := &resultMonitor{}
	options := Options{Seed: 1, BatchWindow: 150 * time.Millisecond, Monitor: monitor}
	options.Thresholds.MaxUrgentCount = 24
	summary := auditLostGrid(t, options)
	if monitor.reservedCount == 0 || monitor.unloggedCount > 0 {
		t.Errorf("%d of %d statuses of such breakers outlasted a turn unlogged, expected none of some",
			monitor.unloggedCount, monitor.reservedCount)
	}
	for _, violation := range summary.Violations {
		if violation.Kind != audit.FreshOrRefused { // Turns this long refuse queries.
			t.Errorf("unexpected violation: %v", violation)
		}
	}
}

func TestLongBacklogOfALostGridLeavesStatesKnown(t *testing.T) {
	options := Options{Seed: 1, BatchWindow: 100 * time.Millisecond}
	options.Thresholds.MaxUrgentCount = 1
	summary := auditLostGrid(t, options)
	knownbug.ExpectFailure(t, "lost-grid-leaves-states-unknown", func() (err error) {
		for _, violation := range summary.Violations {
			if !strings.Contains(violation.Message, "were unknown") {
				t.Errorf("unexpected violation: %v", violation)
			}
			err = errors.New(violation.Message)
		}
		return err
	})
}

// auditLostGrid simulates the loss of every source of 1,200 feeders.
func auditLostGrid(t *testing.T, options Options) *audit.Summary {
	model, storm := generateStorm(t, 1200, 1, time.Second)
	loss := scenario.Event{Type: scenario.SourceLoss, AtS: 1, ForS: 100}
	for _, source := range model.Sources {
		loss.Sources = append(loss.Sources, source.ID)
	}
	storm.Events, storm.DurationS, storm.QueriesPerS = []scenario.Event{loss}, 20, 0
	return audit.Check(model, storm, runSimulation(t, model, storm, options).Records)
}
