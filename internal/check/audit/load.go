package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

const (
	// measurementDelay is the time allowed for heartbeats to report a fall of the load.
	measurementDelay = 10 * time.Second
	// admissionSlack is the time allowed from the admission of a close until its lifetime begins.
	admissionSlack = time.Second
)

// coldLoad is the multiplier of one re-energization, which applies until end.
type coldLoad struct {
	multiplier float64
	end        time.Duration
	// manualMoves are the closes by hand that ended the outage.
	manualMoves []*manualMove
}

// computePickupMultiplier returns the cold-load multiplier of a dead segment that is energized after deadTime.
func (r *replay) computePickupMultiplier(deadTime time.Duration) float64 {
	settings, progress := r.scenario.Load.ColdLoad, 1.0
	if settings.HoldS == 0 {
		return 1
	}
	if deadS := deadTime.Seconds(); deadS < settings.RampS {
		progress = deadS / settings.RampS
	}
	return 1 + (settings.Factor-1)*progress
}

// getColdMultiplier returns the segment's multiplier in the case c, or what it would be if the segment were energized now.
func (r *replay) getColdMultiplier(segment grid.SegmentIndex, c *loadCase) float64 {
	if origin, isShared := c.sharedColdLoad[segment]; isShared {
		segment = origin
	}
	state, multiplier := &r.segments[segment], 1.0
	if state.outage != nil {
		multiplier = r.computePickupMultiplier(r.now - state.outage.start + c.lookahead)
	} else if slices.Contains(c.interruption.segments, segment) {
		multiplier = r.computePickupMultiplier(c.interruption.duration)
	}
	if state.recloseDeadTime > 0 {
		multiplier = max(multiplier, r.computePickupMultiplier(state.recloseDeadTime))
	}
	for _, earlier := range state.coldLoads {
		if r.now < earlier.end+c.coldLoadLag && !c.undoesAny(earlier.manualMoves) {
			multiplier = max(multiplier, earlier.multiplier)
		}
	}
	return multiplier
}

func (r *replay) beginColdLoad(segment grid.SegmentIndex, o *outage) {
	state := &r.segments[segment]
	next := coldLoad{r.computePickupMultiplier(r.now - o.start), r.now + scenario.Seconds(r.scenario.Load.ColdLoad.HoldS), state.supplyingMoves}
	state.coldLoads = slices.DeleteFunc(state.coldLoads, func(earlier coldLoad) bool { return earlier.end <= r.now })
	state.coldLoads = append(state.coldLoads, next)
	r.setTimer(next.end, func() {
		r.checkColdLoadEnd(segment)
		r.notifyLoad(segment)
	})
}

func (r *replay) scheduleLoadChanges() {
	for index, f := range r.timeline.failures {
		if f.event.Type != scenario.LoadChange {
			continue
		}
		var targets []grid.SegmentIndex
		if f.event.Bus != "" {
			targets = []grid.SegmentIndex{r.model.GetSegmentOfBus(f.event.Bus)}
		} else {
			targets = r.model.Feeders[r.model.FeederByID[f.event.Feeder]].Segments
		}
		for _, segment := range targets {
			r.segments[segment].loadChanges = append(r.segments[segment].loadChanges, index)
		}
		r.setTimer(f.start, r.notifyAll)
		r.setTimer(f.end, r.notifyAll)
	}
}

// findWrongForecastPeriod returns when the forecast of a set_forecast event may be in force: until a later one with a present step is accepted.
func (o *operations) findWrongForecastPeriod(d *runData, index int) interval {
	period := interval{o.writes[index].sentAt, forever}
	for _, other := range o.eventsByAction[scenario.ActionSetForecast] {
		if w := &o.writes[other]; other != index && d.scenario.Events[other].Factor != 0 && w.sentAt >= o.writes[index].answeredAt {
			period.end = min(period.end, w.getAcceptanceTime())
		}
	}
	return period
}

// forecastError is the direction in which a forecast differs from the profile.
type forecastError int

const (
	forecastTooLow forecastError = iota
	forecastTooHigh
)

// wasForecastWrong reports that a forecast with an error in direction may have been in force at time t, or up to maxAge before it.
// Where less load can break a limit, an error in either direction counts.
func (r *replay) wasForecastWrong(direction forecastError, t, maxAge time.Duration) bool {
	periods := r.timeline.operations.wrongForecast[direction]
	if r.isLightLoadLimiting {
		periods = slices.Concat(r.timeline.operations.wrongForecast[:]...)
	}
	return slices.ContainsFunc(periods, func(period interval) bool { return period.start <= t && t-maxAge < period.end })
}

// getMeasuredScale returns the highest scale above the supervisor's forecast that controllers can have measured on a dead segment
// before it lost supply. It is 0 for a live segment.
func (r *replay) getMeasuredScale(segment grid.SegmentIndex) float64 {
	o, factor := r.segments[segment].outage, r.getUnforecastFactor(segment)
	if o == nil || factor == 1 && !r.wasForecastWrong(forecastTooLow, o.start, measurementDelay) {
		return 0
	}
	return factor * r.scenario.Load.PeakScaleFrom(o.start-measurementDelay)
}

// getUnforecastFactor returns the product of the load increases that a
// controller can measure on the segment: for a dead one, those up to its loss of supply too.
func (r *replay) getUnforecastFactor(segment grid.SegmentIndex) float64 {
	state, factor, measuredAt := &r.segments[segment], 1.0, r.now
	if state.outage != nil {
		measuredAt = state.outage.start - measurementDelay
	}
	for _, index := range state.loadChanges {
		if f := r.timeline.failures[index]; f.start <= r.now && measuredAt < f.end {
			factor *= max(1, f.event.Factor)
		}
	}
	return factor
}

// loadLevel is one forecast scale, with or without cold load.
type loadLevel struct {
	scale           float64
	withoutColdLoad bool
}

// interruption is a loss of supply that live segments would have before a load case.
type interruption struct {
	segments []grid.SegmentIndex
	duration time.Duration
}

// loadCase is a powerflow.State: a variant of the present state, at one forecast scale.
type loadCase struct {
	replay *replay
	variant
	loadLevel
	// lookahead prolongs every outage.
	lookahead time.Duration
	// coldLoadLag prolongs every cold load.
	coldLoadLag    time.Duration
	withUnforecast bool
	interruption   interruption
	// sharedColdLoad maps a segment to another whose cold load it has in this case.
	sharedColdLoad map[grid.SegmentIndex]grid.SegmentIndex
	// onlyFeeder, if not nil, is the one feeder whose breaker may be closed.
	onlyFeeder *grid.FeederIndex
	// picked, if not nil, holds the dead segments that a path supplies. The load behind each blown fuse then counts.
	picked []grid.SegmentIndex
	// cached, if not nil, collects the dead segments whose load is read.
	cached *cachedPath
}

// IsClosed implements powerflow.State.
func (c *loadCase) IsClosed(index grid.SwitchIndex) bool {
	if heads := c.replay.model.Switches[index].Heads; c.onlyFeeder != nil && heads != grid.None && heads != *c.onlyFeeder {
		return false
	}
	return c.replay.isClosedIn(&c.variant, index) || c.picked != nil && c.replay.countsAsConnected(index, c.picked)
}

// LoadScale implements powerflow.State.
func (c *loadCase) LoadScale(segment grid.SegmentIndex) float64 {
	if c.cached != nil {
		c.cached.addDependency(segment, &c.replay.segments[segment])
	}
	scale := c.scale
	if c.withUnforecast {
		scale = max(scale*c.replay.getUnforecastFactor(segment), c.replay.getMeasuredScale(segment))
	}
	if !c.withoutColdLoad {
		scale *= c.replay.getColdMultiplier(segment, c)
	}
	return scale
}
