package restore

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/contact"
)

// After a radio outage, the controllers of an area answer one by one. A plan around those that are still silent would add a cut
// with every answer, and end in a long chain of closes. So it waits while minReturnCount have answered within returnWindow.
const (
	minReturnCount = 3
	returnWindow   = 600 * time.Millisecond
)

// findReturnDeadline returns until when the area's unreachable controllers are expected to answer, or 0.
func (v *planView) findReturnDeadline() time.Duration {
	var returnTimes []time.Duration
	for _, segment := range v.area {
		for _, sw := range v.listOuterSwitches(segment) {
			if at := v.Contacts.GetSilentSince(sw); v.Model.Switches[sw].Segments[grid.To] == segment && !v.Contacts.IsSilent(sw) && at > v.Now-returnWindow {
				returnTimes = append(returnTimes, at)
			}
		}
	}
	if len(returnTimes) < minReturnCount {
		return 0
	}
	slices.Sort(returnTimes)
	return returnTimes[len(returnTimes)-minReturnCount] + returnWindow
}

// awaitsReturn reports that a closed switch of segment is unreachable, and expected to answer soon.
func (v *planView) awaitsReturn(segment grid.SegmentIndex) bool {
	return v.returnDeadline != 0 && slices.ContainsFunc(v.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		return v.Draft.IsClosed(sw) && v.isUnreachable(sw)
	})
}

func (v *planView) isUnreachable(sw grid.SwitchIndex) bool {
	return v.Model.Switches[sw].Remote && v.Contacts.IsSilent(sw) && v.Now >= v.Contacts.GetSilentSince(sw)+contact.UnreachableDelay
}
