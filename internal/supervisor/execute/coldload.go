package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

const (
	// outageTolerance is the most by which a switch with instant sensors may understate the duration of an outage.
	outageTolerance = 20 * time.Millisecond
	// minColdFactorRevision is the smallest decrease of a cold-load factor that is worth a log record.
	minColdFactorRevision = 0.001
)

func (l *Leader) getColdFactor(deadFor time.Duration) float64 {
	cold := l.Settings.ColdLoad
	if deadFor >= cold.Ramp {
		return max(1, cold.Factor)
	}
	return max(1, 1+(cold.Factor-1)*float64(deadFor)/float64(cold.Ramp))
}

// getPickupFactor bounds the cold-load factor of a dead segment for a close released now.
func (l *Leader) getPickupFactor(segment grid.SegmentIndex) float64 {
	return max(l.draft.Segment(segment).AdmittedColdFactor, l.getColdFactor(l.getDeadTime(segment)+l.getCloseDelay()))
}

// getHeldColdFactor returns the factor that earlier outages still cause at logTime.
func (l *Leader) getHeldColdFactor(segment grid.SegmentIndex, logTime time.Duration) float64 {
	factor := 1.0
	for _, cold := range l.draft.Segment(segment).ColdLoads {
		if isHolding(cold, logTime) {
			factor = max(factor, cold.Factor)
		}
	}
	return factor
}

func isHolding(cold *statepb.ColdLoad, logTime time.Duration) bool {
	return logTime < telemetry.FromMilliseconds(cold.UntilMs)
}

// getLastColdLoad returns the record of the segment's last ended outage, or nil.
func (l *Leader) getLastColdLoad(segment grid.SegmentIndex) *statepb.ColdLoad {
	if coldLoads := l.draft.Segment(segment).ColdLoads; len(coldLoads) > 0 {
		return coldLoads[len(coldLoads)-1]
	}
	return nil
}

// addColdLoad returns the cold loads of a dead segment that has just been energized.
func (l *Leader) addColdLoad(segment grid.SegmentIndex) []*statepb.ColdLoad {
	record, logTime := l.draft.Segment(segment), l.draft.LogTime(l.now)
	// reviseColdLoads may lower the new factor, so only the previous record supersedes others.
	var coldLoads []*statepb.ColdLoad
	previous := l.getLastColdLoad(segment)
	for _, cold := range record.ColdLoads {
		if isHolding(cold, logTime) && (cold == previous || cold.Factor > previous.Factor) {
			coldLoads = append(coldLoads, &statepb.ColdLoad{Factor: cold.Factor, UntilMs: cold.UntilMs})
		}
	}
	losses := record.Losses
	if len(losses) == 0 {
		losses = l.findLosses(segment) // recordLosses may have had no entry to add them to.
	}
	return append(coldLoads, &statepb.ColdLoad{
		Factor: l.getEnergizedFactor(segment), UntilMs: l.getColdLoadEndMs(), Losses: losses, Admitted: record.AdmittedColdFactor > 0,
	})
}

// getEnergizedFactor bounds the cold-load factor of a dead segment that has just been energized.
func (l *Leader) getEnergizedFactor(segment grid.SegmentIndex) float64 {
	record := l.draft.Segment(segment)
	// The admitted factor allowed for a close as late as its expiry. The time since the
	// loss is usually shorter, unless a later loss of voltage has replaced its start.
	factor, admitted := l.getColdFactor(l.getDeadTime(segment)), record.AdmittedColdFactor
	if admitted > 0 && (admitted < factor || !l.precedesEnergization(segment, l.getPickupLossTime(segment))) {
		factor = admitted
	}
	factor = min(factor, l.getMeasuredColdFactor(segment, record.Losses), l.getElapsedColdFactor(segment))
	// A crew may have energized it after an admitted close had failed.
	for _, sw := range l.model.Segments[segment].Switches {
		if terminal := l.getTerminal(sw, segment); terminal.Live && l.Links.Link(sw).SampledAfter > l.draft.SegmentTimes(segment).DiedBefore {
			factor = max(factor, l.getColdFactor(terminal.DeadFor))
		}
	}
	return factor
}

// getElapsedColdFactor returns the factor for the time since the logged outage of segment began,
// by a status from within that outage, or the highest factor without one.
func (l *Leader) getElapsedColdFactor(segment grid.SegmentIndex) float64 {
	duration := l.Settings.ColdLoad.Ramp
	for _, sw := range l.model.Segments[segment].Switches {
		link, terminal := l.Links.Link(sw), l.getTerminal(sw, segment)
		if !terminal.Live && link.IsTimed && l.containsLoss(l.draft.Segment(segment).Losses, sw, terminal) {
			duration = min(duration, telemetry.Lengthen(l.now-link.SampledAfter+terminal.DeadFor)+l.getIntervalError())
		}
	}
	return l.getColdFactor(duration)
}

// getMeasuredColdFactor returns the factor for the duration that a boundary switch
// measured for the outage that losses identify, or the highest factor without one.
func (l *Leader) getMeasuredColdFactor(segment grid.SegmentIndex, losses []*statepb.Loss) float64 {
	duration := l.Settings.ColdLoad.Ramp
	for _, sw := range l.model.Segments[segment].Switches {
		terminal := l.getTerminal(sw, segment)
		if terminal.Live && l.containsLoss(losses, sw, terminal) && l.Links.Link(sw).ReceivedAt > l.Links.LostAfter(segment) {
			duration = min(duration, telemetry.Lengthen(terminal.DeadFor)+l.getIntervalError())
		}
	}
	return l.getColdFactor(duration)
}

// reviseColdLoads lowers the last cold-load factor on each side of sw, once a status
// gives the duration of an outage whose end the leader had inferred or learned late.
func (l *Leader) reviseColdLoads(sw grid.SwitchIndex) {
	for _, segment := range l.model.Switches[sw].Segments {
		last := l.getLastColdLoad(segment)
		if last == nil || !isHolding(last, l.draft.LogTime(l.now)) {
			continue
		}
		factor := l.getMeasuredColdFactor(segment, last.Losses)
		if factor > last.Factor-minColdFactorRevision {
			continue
		}
		revised := last.CloneVT()
		revised.Factor = factor
		l.draft.UpdateSegment(segment, func(record *statepb.Segment) {
			record.ColdLoads = slices.Clone(record.ColdLoads)
			record.ColdLoads[len(record.ColdLoads)-1] = revised
		})
	}
}

// addUnloggedColdLoads logs the cold load of an outage that began, and that a crew ended, while there was no leader.
func (l *Leader) addUnloggedColdLoads(sw grid.SwitchIndex) {
	for _, segment := range l.model.Switches[sw].Segments {
		terminal := l.getTerminal(sw, segment)
		if !terminal.Live || terminal.LossNumber == 0 || l.draft.IsDead(segment) || l.Links.Link(sw).SampledAfter < l.draft.SegmentTimes(segment).EnergizedBefore {
			continue
		}
		// The last record does not cover an outage that is later than its own, whatever its factor.
		last, coveredFactor := l.getLastColdLoad(segment), 1.0
		if !l.followsLoss(last.GetLosses(), sw, terminal) {
			coveredFactor = max(1, last.GetFactor())
		}
		if l.getColdFactor(terminal.DeadFor) < coveredFactor+minColdFactorRevision {
			continue
		}
		cold := &statepb.ColdLoad{Factor: l.getColdFactor(telemetry.Lengthen(terminal.DeadFor) + l.getIntervalError()), UntilMs: l.getColdLoadEndMs()}
		l.draft.UpdateSegment(segment, func(record *statepb.Segment) { record.ColdLoads = append(slices.Clone(record.ColdLoads), cold) })
	}
}

// getColdLoadEndMs returns the log time until which the cold load of a pickup that has just happened holds.
func (l *Leader) getColdLoadEndMs() uint64 {
	return uint64((l.stampLogTime() + telemetry.Lengthen(l.Settings.ColdLoad.Hold) + expiryMargin).Milliseconds())
}
