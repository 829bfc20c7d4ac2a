package release

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/blocking"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/zone"
)

// A crew may have closed a manual switch with no mark. A recloser beyond it then supplies the dead section too, and
// its shots could drive fault current through a sectionalizer with a start interlock. The same holds for a switch
// with a controller, until it reports that close: an adapter reports no position while a crew moves the contacts.

// uncertainTie is an open switch around a dead section that a crew may have closed unreported.
type uncertainTie struct {
	sw  grid.SwitchIndex
	far grid.SegmentIndex
}

// listUncertainTies returns those of the dead section of sw, and of each dead section that switches with no controller
// may join to it. Any number of those in series can be closed while they are recorded as open.
func (r *Releaser) listUncertainTies(sw grid.SwitchIndex) (ties []uncertainTie) {
	if !r.HasReclosing() || !r.IsDeadSwitch(sw) {
		return nil
	}
	r.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		device, isClosed := &r.Model.Switches[other], r.Draft.IsClosed(other)
		if !isClosed && !r.Draft.Laterals.ContainsSwitch(device) &&
			(!device.Remote || r.isDeadAndOpenedByHand(other) || r.mayHaveUnreportedClose(other, far)) {
			ties = append(ties, uncertainTie{other, far})
		}
		return (isClosed || !device.Remote) && r.Draft.IsDead(far) && !r.Draft.Laterals.Contains(far)
	}, r.Model.Switches[sw].Segments[grid.From])
	return ties
}

// isDeadAndOpenedByHand reports a switch whose crew may close it again before a shot, with no change of any voltage.
func (r *Releaser) isDeadAndOpenedByHand(sw grid.SwitchIndex) bool {
	record := r.Draft.Switch(sw)
	return record.Held && !record.HeldByOperator && r.IsDeadSwitch(sw)
}

// mayHaveUnreportedClose reports that the record of sw, which is open between a dead segment and far, lacks the last
// supply of that segment, or has fault current since its last open.
func (r *Releaser) mayHaveUnreportedClose(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
	if r.Model.Segments[far].Source != grid.None {
		return false
	}
	events := r.Draft.Observation(sw).Events
	for index := len(events) - 1; index > 0 && !events[index].Closed && !events[index-1].Closed; index-- {
		if events[index].Passage != switchio.NoPassage && !events[index].TestFailed {
			return true
		}
	}
	return r.LacksLaterSupply(sw, r.Model.Switches[sw].Across(far))
}

// mayLoopHideSequence reports that sw, a dead start sectionalizer, may share an unreported sequence with a segment
// beyond an uncertain tie that is recorded as live. It polls the controllers that can exclude that.
func (r *Releaser) mayLoopHideSequence(sw grid.SwitchIndex) (mayHide bool) {
	device := &r.Model.Switches[sw]
	if !blocking.IsStartSectionalizer(device) {
		return false
	}
	near := device.Segments[grid.From]
	hasReclosing := func(other grid.SwitchIndex) bool { return r.Model.Switches[other].HasReclosing() }
	for _, tie := range r.listUncertainTies(sw) {
		if r.Draft.IsDead(tie.far) || !slices.ContainsFunc(r.ListPossibleSupplySwitches(tie.far), hasReclosing) ||
			r.GetTimeSinceSupply(near) >= r.boundHiddenSequence(tie, near) {
			continue
		}
		sensors := zone.Find(r.Model, r.Draft.IsClosed, tie.far).Boundary
		if !slices.ContainsFunc(sensors, func(sensor zone.Terminal) bool { return r.showsLastingSupply(sensor, near) }) {
			mayHide = true
			for _, sensor := range sensors {
				r.Contacts.RequestStatus(sensor.Switch, 0, !r.Contacts.IsSilent(sensor.Switch))
			}
		}
	}
	return mayHide
}

// boundHiddenSequence returns for how long after the last supply of the segment dead a shot can arrive through tie.
// An indicator can miss, so a record with no fault current does not shorten that time.
func (r *Releaser) boundHiddenSequence(tie uncertainTie, dead grid.SegmentIndex) (longest time.Duration) {
	if !r.Model.Switches[tie.sw].Remote {
		return r.Contacts.Settings.MaxSequenceTime
	}
	inSeries := append([]grid.SwitchIndex{tie.sw}, r.ListPossibleSupplySwitches(tie.far)...)
	for _, member := range r.FindDeadComponent(dead) {
		for _, sw := range r.Draft.Laterals.ListOuterSwitches(r.Model, member) {
			if r.Draft.IsClosed(sw) {
				inSeries = append(inSeries, sw)
			}
		}
	}
	for _, sw := range inSeries {
		longest = max(longest, r.Settings.GetSequenceTime(&r.Model.Switches[sw]))
	}
	return longest
}

// showsLastingSupply reports that sensor has sensed voltage since the last change of dead, and for longer than a shot
// onto a fault lasts.
func (r *Releaser) showsLastingSupply(sensor zone.Terminal, dead grid.SegmentIndex) bool {
	link, events := r.Links.Link(sensor.Switch), r.Draft.Observation(sensor.Switch).Events
	if !r.IsLogged(sensor.Switch) || !link.Status.Live[sensor.Side] ||
		link.SampledAfter < r.Times[dead].ChangedBefore+r.Settings.SenseTime {
		return false
	}
	isLasting := func(since time.Duration) bool {
		return switchio.HasOutlastedTrip(link.Status.Time-since, r.Settings.GetMaxTripTime(), r.Settings.SenseTime)
	}
	for index := len(events) - 1; index > 0 && !isLasting(events[index].Time); index-- {
		if !events[index-1].Live[sensor.Side] {
			return false
		}
	}
	return true
}
