package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// ProveOpen logs that a person has attested the open mark of sw, or that fault current has explained it.
func (o *Observer) ProveOpen(sw grid.SwitchIndex) {
	if o.Draft.IsOpenUnproved(sw) || o.Draft.Switch(sw).OpenMark == statepb.Switch_OPEN_MARK_SENSED {
		o.settleOpenMark(sw, statepb.Switch_OPEN_MARK_PROVED)
	}
}

// AttestClose logs that a person has attested the closed mark of sw, if it has one.
func (o *Observer) AttestClose(sw grid.SwitchIndex) {
	if record := o.Draft.Switch(sw); !record.Closed || !record.Inferred.GetByPerson() || o.Model.Switches[sw].Remote {
		return
	}
	sighting := o.Draft.Switch(sw).Inferred.CloneVT()
	sighting.AttestedMs = term.RoundUpMS(o.StampLogTime())
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Inferred = sighting })
	for _, segment := range o.Walker.WalkClosed(o.Draft.MayBeClosedByHand, o.Model.Switches[sw].Segments[:]...).Segments {
		if o.Draft.Segment(segment).Restriction != nil {
			o.Judge.NoteSegment(segment)
		}
	}
}

func (o *Observer) settleOpenMark(sw grid.SwitchIndex, mark statepb.Switch_OpenMark) {
	o.setOpenMark(sw, mark)
	o.noteFreedCapacity(sw)
	sides := o.Model.Switches[sw].Segments
	for _, segment := range o.Walker.WalkClosed(o.Draft.MayBeClosedByHand, sides[:]...).Segments {
		o.WakeSegment(segment)
	}
	o.WakeSwitch(sw)
}

// withdrawSensedOpens precedes an open mark of sw, which may be late. Its open may then have caused the readings that
// proved the mark of another switch.
func (o *Observer) withdrawSensedOpens(sw grid.SwitchIndex) {
	if !o.Draft.IsUnmarkedJoint(sw) {
		return
	}
	for _, segment := range o.listSameVoltage(o.Model.Switches[sw].Segments[:]...) {
		for _, other := range o.Model.Segments[segment].Switches {
			if o.Draft.Switch(other).OpenMark == statepb.Switch_OPEN_MARK_SENSED {
				o.setOpenMark(other, statepb.Switch_OPEN_MARK_UNPROVED)
				o.openMarks.Schedule(other, o.Now)
			}
		}
	}
}

func (o *Observer) setOpenMark(sw grid.SwitchIndex, mark statepb.Switch_OpenMark) {
	if o.Draft.Switch(sw).OpenMark != mark {
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.OpenMark = mark })
	}
}

// listSameVoltage returns starts, and the segments that certainly share their voltages.
func (o *Observer) listSameVoltage(starts ...grid.SegmentIndex) []grid.SegmentIndex {
	return o.Walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		return o.Draft.IsUnmarkedJoint(sw) && !o.Model.Switches[sw].IsProtective()
	}, starts...).Segments
}

// watchOpenMarks has the unproved opens examined whose sides sw senses.
func (o *Observer) watchOpenMarks(sw grid.SwitchIndex) {
	if o.Draft.HasUnprovedOpens() {
		for _, marked := range o.Draft.ListUnprovedOpens(o.listSameVoltage(o.Model.Switches[sw].Segments[:]...)) {
			o.openMarks.Schedule(marked, o.Now)
		}
	}
}

// sideReading is the voltage that a controller in contact senses on one side of a marked switch.
type sideReading struct {
	sensor grid.SwitchIndex
	isLive bool
	// changedBefore is a local time since which the sensor has logged no change.
	changedBefore time.Duration
}

func (o *Observer) listSideReadings(side grid.SegmentIndex) (readings []sideReading) {
	for _, segment := range o.listSameVoltage(side) {
		for _, sw := range o.Draft.Laterals.ListOuterSwitches(o.Model, segment) {
			if device := &o.Model.Switches[sw]; device.Remote && !o.Contacts.IsSilent(sw) && o.IsLogged(sw) {
				isLive := o.Links.Link(sw).Status.Live[device.SideOf(segment)]
				readings = append(readings, sideReading{sw, isLive, max(o.Since, o.Times[segment].ChangedBefore)})
			}
		}
	}
	return readings
}

// examineOpenMark proves the open of sw if one of its sides was live while the other was dead. The reports of one
// loss arrive in any order, so each of the two sensors must have kept its reading beyond the last change of both.
func (o *Observer) examineOpenMark(sw grid.SwitchIndex) {
	if !o.Draft.IsClosed(sw) {
		o.recordTripAboveMark(sw)
	}
	if !o.Draft.IsOpenUnproved(sw) || o.Draft.IsUnsettled(sw) {
		return
	}
	sides := o.Model.Switches[sw].Segments
	others := o.listSideReadings(sides[grid.To])
	for _, first := range o.listSideReadings(sides[grid.From]) {
		for _, second := range others {
			if first.isLive == second.isLive {
				continue
			}
			// A report that follows the mark also covers each close by hand that a later mark has recorded.
			markedAt := o.ToLocalTime(o.Draft.Switch(sw).Inferred.GetLogTimeMs())
			sensedAt := max(first.changedBefore, second.changedBefore, markedAt) + o.Settings.SenseTime
			sensors := []grid.SwitchIndex{first.sensor, second.sensor}
			awaited := slices.DeleteFunc(sensors, func(sensor grid.SwitchIndex) bool {
				return o.IsStatusDated(sensor) && o.Links.Link(sensor).SampledAfter > sensedAt
			})
			if len(awaited) == 0 {
				o.settleOpenMark(sw, statepb.Switch_OPEN_MARK_SENSED)
				return
			}
			for _, sensor := range awaited {
				o.Contacts.RequestStatus(sensor, max(0, sensedAt-o.Now), false)
			}
			o.openMarks.Schedule(sw, o.Now+term.StepInterval)
		}
	}
}
