package timeline

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// ListJoinedSensors returns, if s is unmeasured, the nearest measured segments that unmoved manual switches join to it.
// It has their voltage, unless an open is unmarked. The caller must reinstate what that has ended if a mark follows.
func (l *Timeline) ListJoinedSensors(s *Segment) []*Segment { return l.listSensors(s, false) }

// listSensors is ListJoinedSensors. With passesFuses, it also passes the unmarked fuses that no incident names.
func (l *Timeline) listSensors(s *Segment, passesFuses bool) []*Segment {
	if s.Phase != Unmeasured {
		return nil
	}
	joined, _ := l.Walk(s.Index, func(t Terminal) bool {
		return !t.Device.Remote && (!t.Device.IsProtective() || passesFuses && !t.MayHaveTripped) && t.Sighting == nil &&
			t.IsLastClosed() && l.GetSegment(t.GetNearSegment()).Phase == Unmeasured
	})
	return slices.DeleteFunc(joined, func(other *Segment) bool { return other.Phase == Unmeasured })
}

// AreJoinedSensors reports that s has joined sensors, and that isMatch holds for all of them.
func (l *Timeline) AreJoinedSensors(s *Segment, isMatch func(*Segment) bool) bool {
	return areAllMatches(l.listSensors(s, false), isMatch)
}

// AreFusedSensors is AreJoinedSensors across the fuses that are not known to have moved or to be in doubt.
func (l *Timeline) AreFusedSensors(s *Segment, isMatch func(*Segment) bool) bool {
	return areAllMatches(l.listSensors(s, true), isMatch)
}

func areAllMatches(sensors []*Segment, isMatch func(*Segment) bool) bool {
	return len(sensors) > 0 && !slices.ContainsFunc(sensors, func(sensor *Segment) bool { return !isMatch(sensor) })
}

// HasJoinedSupplyAfter reports that segment is unmeasured, and that by the recorded positions of the switches with no
// controller it has had supply after moment.
func (l *Timeline) HasJoinedSupplyAfter(segment grid.SegmentIndex, moment Moment) bool {
	var joints []*Switch
	joined, hasSource := l.Walk(segment, func(t Terminal) bool {
		isJoint := !t.Device.Remote && t.IsKnownClosed() && !t.MayHaveTripped &&
			l.GetSegment(t.GetNearSegment()).Phase == Unmeasured
		if isJoint {
			joints = append(joints, t.Switch)
		}
		return isJoint
	})
	return len(joints) > 0 && (hasSource || slices.ContainsFunc(joined, func(s *Segment) bool {
		if s.Phase == Unmeasured || s.Phase&^1 < s.FirstPhase {
			return false
		}
		supplyEnd := l.DatePhase(s, s.Phase|1)
		return l.IsBeforeBy(moment, supplyEnd, OverlapMargin) &&
			!slices.ContainsFunc(joints, func(joint *Switch) bool { return l.MayHaveClosedSince(joint, supplyEnd) })
	}))
}
