package term

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// GetSourceSide returns the side of the breaker sw that touches its source.
func (t *Term) GetSourceSide(sw grid.SwitchIndex) grid.Side {
	return t.Model.Switches[sw].SideOf(t.Model.Sources[t.GetBreakerSource(sw)].Segment)
}

// GetBreakerSource returns the source whose feeder sw heads, or grid.None.
func (t *Term) GetBreakerSource(sw grid.SwitchIndex) grid.SourceIndex {
	if feeder := t.Model.Switches[sw].Heads; feeder != grid.None {
		return t.Model.Feeders[feeder].Source
	}
	return grid.None
}

// HasLostSupply reports that closed switches join a side of sw to a lost source, with the positions of isClosed.
func (t *Term) HasLostSupply(isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex) bool {
	return t.Draft.HasLostSource() && t.Walker.FindOnSupplyPaths(isClosed, sw, t.Draft.IsLostSourceSegment) != grid.None
}

// FindSourceReading returns the controller whose status has most lately shown voltage from source, and a local
// time at or after which source had it. It returns grid.None and state.Never if no status does.
// While every breaker is silent, the controllers that the source alone supplies stand in for them.
func (t *Term) FindSourceReading(source grid.SourceIndex) (sensor grid.SwitchIndex, liveAt time.Duration) {
	sensor, liveAt = grid.None, state.Never
	readSensors := func(segment grid.SegmentIndex) {
		for _, sw := range t.Model.Segments[segment].Switches {
			link := t.Links.Link(sw)
			if at := max(state.Never, link.SampledAfter-t.Settings.SenseTime); t.IsLogged(sw) && at >= liveAt &&
				link.Status.Live[t.Model.Switches[sw].SideOf(segment)] {
				sensor, liveAt = sw, at
			}
		}
	}
	bus := t.Model.Sources[source].Segment
	readSensors(bus)
	breakers := t.Model.Segments[bus].Switches
	if slices.ContainsFunc(breakers, func(sw grid.SwitchIndex) bool { return !t.Contacts.IsSilent(sw) }) {
		return sensor, liveAt
	}
	for _, breaker := range breakers {
		head := t.Model.Switches[breaker].Across(bus)
		if t.Draft.IsClosed(breaker) && len(t.Walker.WalkClosed(t.Draft.MayBeClosed, head).Breakers) == 1 {
			for _, segment := range t.Walker.WalkClosed(t.Draft.IsClosed, head).Segments {
				readSensors(segment)
			}
		}
	}
	return sensor, liveAt
}

// ProveSourceVoltage reports that a status shows voltage from source after the local time since.
// Otherwise it polls the controller that last showed any.
func (t *Term) ProveSourceVoltage(source grid.SourceIndex, since time.Duration) bool {
	sensor, liveAt := t.FindSourceReading(source)
	if liveAt <= since && sensor != grid.None && !t.Contacts.IsSilent(sensor) {
		t.Contacts.RequestStatus(sensor, max(0, since+t.Settings.SenseTime-t.Now), false)
	}
	return liveAt > since
}

// MayRegainSupply reports that a reclose, or the return of a lost source, may supply the dead segment with no command.
func (t *Term) MayRegainSupply(segment grid.SegmentIndex) bool {
	if t.FindAwaitedLockout(segment) != grid.None {
		return true
	}
	if !t.Draft.HasLostSource() {
		return false
	}
	source := t.FindSource(segment)
	return source != grid.None && t.Draft.IsSourceLost(source)
}
