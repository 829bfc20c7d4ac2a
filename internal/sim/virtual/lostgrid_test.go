package virtual

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// breakerMonitor counts the feeders whose outage the leader has yet to log when it releases their breaker's open.
type breakerMonitor struct {
	isReleased map[grid.SwitchIndex]bool
	earlyCount int
	// hasEarlyResult means that a plan has been applied before its breaker's events were logged.
	hasEarlyResult bool
}

func (m *breakerMonitor) ObserveRecord(trace.Record) {}

func (m *breakerMonitor) ObserveLeader(_ time.Duration, leader *term.Term) {
	for _, feeder := range leader.Model.Feeders {
		if sw := feeder.Breaker; leader.Draft.Switch(sw).Pending != nil && !leader.Draft.IsReserved(sw) {
			m.hasEarlyResult = true
		}
		if leader.Draft.Switch(feeder.Breaker).Pending != nil && !m.isReleased[feeder.Breaker] {
			if m.isReleased[feeder.Breaker] = true; !leader.Draft.IsDead(feeder.Segments[0]) {
				m.earlyCount++
			}
		}
	}
}

func TestBreakersOfALostGridOpenBeforeTheBacklogIsLogged(t *testing.T) {
	simulateLostGrid(t, 1000, 6, 0)
}

func TestPlanOfAnEarlyOpenIsAppliedBeforeTheBacklogIsLogged(t *testing.T) {
	if monitor := simulateLostGrid(t, 400, 10, 32); !monitor.hasEarlyResult {
		t.Error("no plan was applied before the logging of its breaker's events, expected some")
	}
}

// simulateLostGrid checks the opens that follow the loss of every source. A maxUrgentCount of 0 is the default.
func simulateLostGrid(t *testing.T, feederCount int, durationS float64, maxUrgentCount int) *breakerMonitor {
	model, storm := generateStorm(t, feederCount, 1, time.Second)
	loss := scenario.Event{Type: scenario.SourceLoss, AtS: 1, ForS: 100}
	for _, source := range model.Sources {
		loss.Sources = append(loss.Sources, source.ID)
	}
	local := model.Switches[model.Feeders[feederCount-1].Breaker].ID
	storm.Events = []scenario.Event{{Type: scenario.SwitchLocal, Switches: []string{local}, ForS: 100}, loss}
	storm.DurationS, storm.QueriesPerS, storm.Switching.SourceLossDelayS = durationS, 0, new(0.1)
	monitor := &breakerMonitor{isReleased: map[grid.SwitchIndex]bool{}}
	options := Options{Seed: 1, BatchWindow: 50 * time.Millisecond, Monitor: monitor}
	options.Thresholds.MaxUrgentCount = maxUrgentCount
	result := runSimulation(t, model, storm, options)
	if monitor.earlyCount < feederCount/10 {
		t.Errorf("%d of %d opens preceded the logging of their outage, expected a tenth", monitor.earlyCount,
			feederCount)
	}
	openCount := 0
	for _, record := range result.Records {
		if sw, exists := model.SwitchByID[record.Switch]; exists && model.Switches[sw].Heads != grid.None &&
			record.Position == trace.Open && record.Epoch != 0 && record.Reason == "" {
			openCount++
		}
	}
	if openCount != feederCount-1 || monitor.isReleased[model.SwitchByID[local]] {
		t.Errorf("%d of %d breakers opened, expected all but the one in local mode", openCount, feederCount)
	}
	if violations := audit.Check(model, storm, result.Records).Violations; len(violations) > 0 {
		t.Errorf("violations: %v", violations[:min(len(violations), 3)])
	}
	return monitor
}
