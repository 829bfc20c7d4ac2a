package judge

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// A count can clear a segment before every switch around it has reported, by the supply that the recorded positions
// give it. A person may have given it another.

// noteLateEntry follows the logging of event, which comes after previous in the record of sw. Fault current that
// entered a dead segment withdraws the count that has settled its outage, unless an exit on record balances it.
// The trip of a switch with no indicator counts as an undirected flag.
func (j *Judge) noteLateEntry(sw grid.SwitchIndex, previous, event *switchio.Event) {
	passage, isUnflaggedTrip := event.Passage, isTrip(previous, event) && !(reader{termView: j.termView}).hasIndicator(sw)
	if isUnflaggedTrip {
		passage = switchio.Undirected
	} else if passage == switchio.NoPassage || !event.HasSag {
		return
	}
	for side, segment := range j.Model.Switches[sw].Segments {
		record, number := j.Draft.Segment(segment), previous.LossCounts[side]
		if isUnflaggedTrip && !previous.Live[side] && number > 0 {
			number-- // The switch has sensed the loss before its trip.
		}
		if passage == switchio.Forward+switchio.Direction(side) || !record.Dead || record.SettledOutage <= number ||
			j.hasOtherPassage(segment, sw, number, passage == switchio.Undirected) {
			continue
		}
		if j.reopenOutages(segment, number); j.Draft.Segment(segment).SettledOutage == number {
			j.Counters["outage_reopened_by_entry"]++
			j.withdrawCloses(segment)
		}
	}
}

// hasOtherPassage reports that a switch of segment other than skipped has flagged current in the supply after the
// outage with that number. Unless includesEntries, that must be a possible exit.
func (j *Judge) hasOtherPassage(
	segment grid.SegmentIndex, skipped grid.SwitchIndex, number uint32, includesEntries bool,
) bool {
	return slices.ContainsFunc(j.Draft.Laterals.ListOuterSwitches(j.Model, segment), func(sw grid.SwitchIndex) bool {
		events, side := j.Draft.Observation(sw).Events, j.Model.Switches[sw].SideOf(segment)
		for index := len(events) - 1; sw != skipped && index > 0 && events[index-1].LossCounts[side] >= number; index-- {
			passage := events[index].Passage
			if events[index-1].LossCounts[side] == number && passage != switchio.NoPassage && events[index].HasSag &&
				(includesEntries || passage != switchio.Reverse-switchio.Direction(side)) {
				return true
			}
		}
		return false
	})
}

// withdrawCloses cancels each close that was admitted for the dead segment, unless it has started or is a probe.
func (j *Judge) withdrawCloses(segment grid.SegmentIndex) {
	if !j.Draft.IsDead(segment) {
		return
	}
	area := j.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return j.Draft.MayBeClosed(sw) && j.Draft.IsDead(far) && !j.Draft.Laterals.Contains(far)
	}, segment)
	for _, member := range area.Segments {
		for _, sw := range j.Draft.Laterals.ListOuterSwitches(j.Model, member) {
			if command := j.Draft.Switch(sw).Pending; command.GetClose() && !command.Probe &&
				slices.Contains(command.Energizes, int32(segment)) {
				j.Contacts.CancelCommand(sw)
			}
		}
	}
}
