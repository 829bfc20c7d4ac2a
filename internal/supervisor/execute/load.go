package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// loadView gives each segment's load multiplier at the highest forecast load.
type loadView struct {
	*Leader
	peakScale float64
}

func (l *Leader) newLoadView() loadView {
	view := loadView{l, l.Settings.PeakScale}
	if scales := view.ForecastScales(); len(scales) > 0 {
		view.peakScale = slices.Max(scales)
	}
	return view
}

// ForecastScales returns the scales of the forecast steps that are not yet past.
// Log time never runs ahead, so no step is dropped early.
func (v loadView) ForecastScales() []float64 {
	forecast, logTime := v.draft.Policy().Forecast, v.draft.LogTime(v.now)
	var scales []float64
	for i, step := range forecast {
		if i == len(forecast)-1 || logTime < telemetry.FromMilliseconds(forecast[i+1].FromMs) {
			scales = append(scales, step.Scale)
		}
	}
	return scales
}

// WarmScale is the multiplier without cold load.
func (v loadView) WarmScale(segment grid.SegmentIndex) float64 {
	return v.peakScale * max(1, v.draft.Segment(segment).MeasuredFactor)
}

// LoadScale includes cold load: for a dead segment, what a close released now could cause.
func (v loadView) LoadScale(segment grid.SegmentIndex) float64 {
	factor := v.getHeldColdFactor(segment)
	if v.draft.IsDead(segment) {
		factor = max(factor, v.getPickupFactor(segment))
	}
	return v.WarmScale(segment) * factor
}

// InterruptedScale is LoadScale for a live segment after a transfer.
func (v loadView) InterruptedScale(segment grid.SegmentIndex) float64 {
	return v.WarmScale(segment) * max(v.getHeldColdFactor(segment), v.getColdFactor(v.getCloseDelay()+blockedTimeout))
}

// getCloseDelay is the longest time from the release of a close to its contacts closing.
func (l *Leader) getCloseDelay() time.Duration {
	return fieldlink.CommandLifetime + l.Settings.CloseTime + expiryMargin
}

func (l *Leader) getColdFactor(deadFor time.Duration) float64 {
	cold := l.Settings.ColdLoad
	if deadFor >= cold.Ramp {
		return max(1, cold.Factor)
	}
	return max(1, 1+(cold.Factor-1)*float64(deadFor)/float64(cold.Ramp))
}

// getPickupFactor bounds the cold-load factor of a dead segment for a close released now.
func (l *Leader) getPickupFactor(segment grid.SegmentIndex) float64 {
	return max(l.draft.Segment(segment).AdmittedColdFactor, l.getColdFactor(l.getDeadTime(segment, l.getLossTime(segment))+l.getCloseDelay()))
}

// getDeadTime returns an upper bound on how long a segment that died after lossTime has been dead.
// One that no controller borders lost supply with the segments that manual switches join to it.
func (l *Leader) getDeadTime(segment grid.SegmentIndex, lossTime time.Duration) time.Duration {
	if !slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool { return l.Links.Link(sw).IsHeard() }) {
		for _, joined := range l.walker.WalkClosed(func(sw grid.SwitchIndex) bool {
			return l.draft.IsClosed(sw) && !l.model.Switches[sw].Remote && !l.model.Switches[sw].IsProtective()
		}, segment).Segments {
			lossTime = max(lossTime, l.Links.LostAfter(joined))
		}
	}
	return telemetry.Lengthen(l.now - lossTime)
}

// getHeldColdFactor returns the factor that earlier outages still cause.
func (l *Leader) getHeldColdFactor(segment grid.SegmentIndex) float64 {
	for _, cold := range l.draft.Segment(segment).ColdLoads {
		if l.isHolding(cold) {
			return cold.Factor
		}
	}
	return 1
}

func (l *Leader) isHolding(cold *statepb.ColdLoad) bool {
	return l.draft.LogTime(l.now) < telemetry.FromMilliseconds(cold.UntilMs)
}

// addColdLoad returns the cold loads of a dead segment that has just been energized.
func (l *Leader) addColdLoad(segment grid.SegmentIndex) []*statepb.ColdLoad {
	until := l.draft.LogTime(l.now) + telemetry.Lengthen(l.Settings.ColdLoad.Hold) + expiryMargin
	// The admitted factor allowed for a close as late as its expiry. The measured
	// outage is usually shorter, unless a later loss of voltage has replaced its start.
	// A live status does not bound the start here: it may follow the energization.
	factor, admitted := l.getColdFactor(l.getDeadTime(segment, l.Links.LostAfter(segment))), l.draft.Segment(segment).AdmittedColdFactor
	if admitted > 0 && (admitted < factor || l.hasLostSupplyAgain(segment)) {
		factor = admitted
	}
	added := &statepb.ColdLoad{Factor: factor, UntilMs: uint64(until.Milliseconds())}
	larger := slices.DeleteFunc(slices.Clone(l.draft.Segment(segment).ColdLoads), func(cold *statepb.ColdLoad) bool {
		return !l.isHolding(cold) || cold.Factor <= added.Factor
	})
	return append(larger, added)
}
