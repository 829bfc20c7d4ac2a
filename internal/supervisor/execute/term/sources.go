package term

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/switchio"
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

// FindUnloggedLoss returns the event in which the source of the closed breaker sw lost voltage, if the draft lacks it,
// and if the newest status adds nothing to the draft but that loss on both sides. Otherwise it returns nil.
func (t *Term) FindUnloggedLoss(sw grid.SwitchIndex) (loss *switchio.Event) {
	record, link := t.Draft.Switch(sw), t.Links.Link(sw)
	status, logged := &link.Status, t.Draft.Observation(sw).Events
	if t.Model.Switches[sw].Heads == grid.None || !link.IsHeard() || status.Sequence <= record.Sequence ||
		status.Cabinet != record.Cabinet || status.Boot != record.Boot || status.Local || status.Moving ||
		status.Live != [2]bool{} || status.Equipment.Reclose == switchio.RecloseInSequence ||
		!record.Closed || record.InSequence || record.Unverified || record.Inferred != nil ||
		len(logged) == 0 || !logged[len(logged)-1].Live[t.GetSourceSide(sw)] {
		return nil
	}
	next := record.Sequence + 1
	for index := range link.Events {
		switch event := &link.Events[index]; {
		case event.Sequence < next:
			continue
		case event.Sequence > next || !event.Closed || event.Passage != switchio.NoPassage || event.TestFailed:
			return nil
		case event.Live[t.GetSourceSide(sw)]:
			loss = nil
		case loss == nil:
			loss = event
		}
		next++
	}
	if next != status.Sequence+1 {
		return nil
	}
	return loss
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
