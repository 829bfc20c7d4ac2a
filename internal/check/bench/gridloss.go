package bench

import (
	"maps"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// firstMinute is the period after the loss of the grid whose queries metricFirstMinuteRefused counts.
const firstMinute = time.Minute

// measureGridLoss adds the metrics of a run in which every source is lost. Their times count from the first loss.
// A breaker counts as opened at its first open before its source returns.
func (r *Run) measureGridLoss(metrics map[string]float64) {
	lostAt, hasReturned := map[grid.SourceIndex]time.Duration{}, map[grid.SourceIndex]bool{}
	openedAt := map[grid.FeederIndex]time.Duration{}
	for index := range r.Records {
		switch record := &r.Records[index]; {
		case record.Type == trace.TypeSource:
			source := r.Model.SourceByID[record.Source]
			if _, isLost := lostAt[source]; isLost {
				hasReturned[source] = true
			} else if !record.Live {
				lostAt[source] = record.T
			}
		case record.Type == trace.TypeSwitch && record.Position == trace.Open:
			feeder := r.Model.Switches[r.Model.SwitchByID[record.Switch]].Heads
			if _, isOpened := openedAt[feeder]; feeder != grid.None && !isOpened {
				source := r.Model.Feeders[feeder].Source
				if _, isLost := lostAt[source]; isLost && !hasReturned[source] {
					openedAt[feeder] = record.T
				}
			}
		}
	}
	if len(lostAt) < len(r.Model.Sources) {
		return
	}
	start := slices.Min(slices.Collect(maps.Values(lostAt)))
	var seconds []float64
	for _, t := range openedAt {
		seconds = append(seconds, (t - start).Seconds())
	}
	if len(seconds) > 0 {
		metrics[metricBreakerOpenP50] = getPercentile(seconds, 500)
		metrics[metricBreakerOpenP99] = getPercentile(seconds, 990)
		metrics[metricBreakerOpenMax] = getPercentile(seconds, 1000)
	}
	metrics[metricBreakersStuck], metrics[metricBreakersUnopened] = r.countUnopenedBreakers(openedAt)
	phase := Phase{StartS: start.Seconds(), EndS: (start + firstMinute).Seconds()}
	phase.measureRequests(r.Records, nil)
	metrics[metricFirstMinuteRefused] = phase.RefusedQueryPercent
}

// countUnopenedBreakers counts the normally closed breakers that openedAt lacks: those that a switch_stuck event
// names, and the others.
func (r *Run) countUnopenedBreakers(openedAt map[grid.FeederIndex]time.Duration) (stuckCount, otherCount float64) {
	isStuck := map[grid.SwitchIndex]bool{}
	for index := range r.Scenario.Events {
		if event := &r.Scenario.Events[index]; event.Type == scenario.SwitchStuck {
			for _, stuck := range event.ResolveSwitches(r.Model) {
				isStuck[stuck] = true
			}
		}
	}
	for feeder := range grid.FeederIndex(len(r.Model.Feeders)) {
		breaker := r.Model.Feeders[feeder].Breaker
		switch _, isOpened := openedAt[feeder]; {
		case isOpened, r.Model.Switches[breaker].NormallyOpen:
		case isStuck[breaker]:
			stuckCount++
		default:
			otherCount++
		}
	}
	return stuckCount, otherCount
}
