package term

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// GetSourceSide returns the side of the breaker sw that touches its source.
func (t *Term) GetSourceSide(sw grid.SwitchIndex) grid.Side {
	device := &t.Model.Switches[sw]
	return device.SideOf(t.Model.Sources[t.Model.Feeders[device.Heads].Source].Segment)
}

// IsSourceLost reports that the last logged event of one of the breakers of source shows it dead.
func (t *Term) IsSourceLost(source grid.SourceIndex) bool {
	return slices.ContainsFunc(t.Model.Sources[source].Feeders, func(feeder grid.FeederIndex) bool {
		breaker := t.Model.Feeders[feeder].Breaker
		events := t.Draft.Observation(breaker).Events
		return len(events) > 0 && !events[len(events)-1].Live[t.GetSourceSide(breaker)] &&
			(!t.Contacts.IsSilent(breaker) || !t.isSourceReportedLive(source))
	})
}

// isSourceReportedLive reports that a breaker of source is in contact, and senses its voltage.
func (t *Term) isSourceReportedLive(source grid.SourceIndex) bool {
	return slices.ContainsFunc(t.Model.Sources[source].Feeders, func(feeder grid.FeederIndex) bool {
		breaker := t.Model.Feeders[feeder].Breaker
		return !t.Contacts.IsSilent(breaker) && t.IsLogged(breaker) &&
			t.Links.Link(breaker).Status.Live[t.GetSourceSide(breaker)]
	})
}

// IsJoinedToLostSource reports that no open switch separates segment from a lost source.
func (t *Term) IsJoinedToLostSource(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(
		t.Walker.WalkClosed(t.Draft.MayBeClosed, segment).Breakers,
		func(sw grid.SwitchIndex) bool {
			return t.IsSourceLost(t.Model.Feeders[t.Model.Switches[sw].Heads].Source)
		},
	)
}

