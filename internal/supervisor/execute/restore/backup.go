package restore

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// A stuck mechanism shows only at the end of its travel, and a slow commit delays the answer to it. If the read-back of a
// boundary switch could come too late for the isolation limit, the dead switches behind it open as a backup.
// A working boundary is far likelier than a stuck one, so no backup opens that would make restoration miss its limit.
// journal/bugs/backup-isolation.md has the measurements.

const (
	// A fault is single if no other preceded it within singleFaultWindow. Only then does isolationLimit apply,
	// which grows by as much as an open takes longer than includedOpenTime.
	singleFaultWindow = time.Minute
	isolationLimit    = 3 * time.Second
	includedOpenTime  = time.Second
	// maxLimitedRoundTrip is about four times that of the reference radio. The limit does not apply on a slower one.
	maxLimitedRoundTrip = 600 * time.Millisecond
	// backupMargin covers the trip, and the delivery of a command with retransmissions.
	backupMargin = 900 * time.Millisecond
	// restorationLimit is the time in which the load of a single fault must have supply. restorationMargin
	// covers the reports and the commands of an open and two closes in series.
	restorationLimit  = 30 * time.Second
	restorationMargin = 1500 * time.Millisecond
)

// faultHistory holds the two latest incidents in which a fault was found, the later one first.
type faultHistory [2]locatedFault

type locatedFault struct {
	incident  uint64
	lostAfter time.Duration
}

func (h *faultHistory) addFault(fault locatedFault) {
	switch {
	case fault.incident == h[0].incident || fault.incident == h[1].incident:
	case h[0].incident == 0 || fault.lostAfter > h[0].lostAfter:
		h[0], h[1] = fault, h[0]
	case h[1].incident == 0 || fault.lostAfter > h[1].lostAfter:
		h[1] = fault
	}
}

// mayBeSingle reports that no other incident has provably had a fault within singleFaultWindow before now.
func (h faultHistory) mayBeSingle(incident uint64, now time.Duration) bool {
	return !slices.ContainsFunc(h[:], func(other locatedFault) bool {
		return other.incident != 0 && other.incident != incident && other.lostAfter > now-singleFaultWindow
	})
}

// openBackups adds the backup opens that are due around zone, the enclosed faults, and sets backupAt to the time of the next.
func (v *planView) openBackups(zone []grid.SegmentIndex) {
	var opens []plan.Step
	for _, segment := range zone {
		if !v.hasIsolationLimit(segment) {
			continue
		}
		for _, sw := range v.Model.Segments[segment].Switches {
			if !v.Draft.IsClosed(sw) || v.IsClosed(sw) || !v.IsDeadSwitch(sw) {
				continue
			}
			readBackAt := max(v.Now, v.getLossTime(segment)+v.getOpenTime(sw)+v.Links.RoundTrip(sw))
			_, ring := v.findEnclosure([]grid.SegmentIndex{v.Model.Switches[sw].Across(segment)})
			for _, open := range ring {
				if v.canUndoBackup(sw, open.Switch, segment) && v.scheduleBackup(segment, open.Switch, readBackAt) {
					opens = append(opens, open)
				}
			}
		}
	}
	v.addSteps(opens...)
}

// canUndoBackup reports that restoration stays within restorationLimit if boundary, a switch of the faulted segment,
// does open. The close that undoes the open of backup then follows the close that brings the supply.
func (v *planView) canUndoBackup(boundary, backup grid.SwitchIndex, faulted grid.SegmentIndex) bool {
	getCloseTime := func(sw grid.SwitchIndex) time.Duration {
		return v.Model.Switches[sw].GetCloseTime(v.Settings.CloseTime)
	}
	between := v.Model.Switches[boundary].Across(faulted)
	var supplyCloseTimes []time.Duration
	v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		if !v.Draft.IsDead(far) && v.Model.Switches[sw].Remote {
			supplyCloseTimes = append(supplyCloseTimes, getCloseTime(sw))
		}
		return sw != boundary && v.Draft.IsDead(far) && v.Draft.IsClosed(sw)
	}, between)
	openTime := max(v.getOpenTime(boundary), v.getOpenTime(backup))
	return len(supplyCloseTimes) == 0 ||
		openTime+slices.Min(supplyCloseTimes)+getCloseTime(backup)+restorationMargin <= restorationLimit
}

// maxOverdueReports is the most controllers whose missing reports suggest their own failure. More suggest a slow collector, which needless opens would slow further.
const maxOverdueReports = 2

// encloseOverdueZones opens the switches that have reported around each segment in which awaited reports could
// still locate a fault, once a longer wait would miss the isolation limit. A new leader starts that wait anew.
func (v *planView) encloseOverdueZones() {
	for index, segment := range v.area {
		if v.segments[index].verdict != estimate.Pending || !v.hasIsolationLimit(segment) || v.awaitsReturn(segment) {
			continue
		}
		missing := slices.Compact(slices.Sorted(slices.Values(v.estimate.ListMissingReports(segment))))
		for _, sw := range v.Model.Segments[segment].Switches {
			if len(missing) <= maxOverdueReports && !slices.Contains(missing, sw) && v.IsClosed(sw) && v.CanOpen(sw) && v.scheduleBackup(segment, sw, v.Now) {
				v.addSteps(plan.Step{Switch: sw})
			}
		}
	}
}

// hasIsolationLimit reports that isolationLimit may apply to a fault in segment, and has not passed.
func (v *planView) hasIsolationLimit(segment grid.SegmentIndex) bool {
	return v.getLossTime(segment) >= v.Now-isolationLimit &&
		v.recentFaults.mayBeSingle(v.Draft.Segment(segment).Incident, v.Now) &&
		!slices.ContainsFunc(v.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return v.Links.UsualRoundTrip(sw) > maxLimitedRoundTrip
		})
}

// scheduleBackup reports whether the open of sw for a fault in segment is due by the time decidedAt. Otherwise it lowers backupAt to the due time.
func (v *planView) scheduleBackup(segment grid.SegmentIndex, sw grid.SwitchIndex, decidedAt time.Duration) (isDue bool) {
	dueAt := v.getLossTime(segment) + isolationLimit - min(v.getOpenTime(sw), includedOpenTime) - backupMargin - 2*v.Progress.CommitLatency
	if decidedAt < dueAt && (v.backupAt == 0 || dueAt < v.backupAt) {
		v.backupAt = dueAt
	}
	return decidedAt >= dueAt
}

func (v *planView) getOpenTime(sw grid.SwitchIndex) time.Duration {
	return v.Model.Switches[sw].GetOpenTime(v.Settings.GetOpenTime())
}
