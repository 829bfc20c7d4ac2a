package term

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// isCutOffByRecloser reports that a recloser with no controller divides the dead segment from one that has kept its
// supply, by the controllers of both. Only a person can then connect its load. The recorded position stays closed, so
// no close may reach it from another side either.
func (t *Term) isCutOffByRecloser(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(t.Draft.Laterals.ListOuterSwitches(t.Model, segment), func(sw grid.SwitchIndex) bool {
		device := &t.Model.Switches[sw]
		if device.Remote || device.Kind != grid.Recloser || !t.Draft.IsClosed(sw) {
			return false
		}
		far := device.Across(segment)
		return !t.Draft.IsDead(far) && t.Draft.Segment(far).PreviousIncident != t.Draft.Segment(segment).Incident &&
			t.hasLaterVoltageReading(far, true, segment) && t.hasLaterVoltageReading(segment, false, segment)
	})
}

// hasLaterVoltageReading reports that a controller of segment is in contact, and has sensed it as isLive after the last
// change of changed.
func (t *Term) hasLaterVoltageReading(segment grid.SegmentIndex, isLive bool, changed grid.SegmentIndex) bool {
	return slices.ContainsFunc(t.Draft.Laterals.ListOuterSwitches(t.Model, segment), func(sw grid.SwitchIndex) bool {
		device, link := &t.Model.Switches[sw], t.Links.Link(sw)
		return device.Remote && !t.Contacts.IsSilent(sw) && t.IsLogged(sw) &&
			link.Status.Live[device.SideOf(segment)] == isLive &&
			link.SampledAfter > t.Times[changed].ChangedBefore+t.Settings.SenseTime
	})
}
