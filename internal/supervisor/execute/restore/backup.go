package restore

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// A stuck mechanism shows only at the end of its travel, and a slow commit delays the answer to it. If the read-back of a
// boundary switch could come too late for the isolation limit, the dead switches behind it open as a backup.
// journal/backup-isolation.md has the measurements.

const (
	// A fault is single if no other preceded it within singleFaultWindow. Only then does isolationLimit apply,
	// which grows by as much as an open takes longer than includedOpenTime.
	singleFaultWindow = time.Minute
	isolationLimit    = 3 * time.Second
	includedOpenTime  = time.Second
	// backupMargin covers the trip, and the delivery of a command with retransmissions.
	backupMargin = 900 * time.Millisecond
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
		lostAfter := v.getLossTime(segment)
		if lostAfter < v.Now-isolationLimit || !v.recentFaults.mayBeSingle(v.Draft.Segment(segment).Incident, v.Now) {
			continue
		}
		for _, sw := range v.Model.Segments[segment].Switches {
			if !v.Draft.IsClosed(sw) || v.IsClosed(sw) || !v.IsDeadSwitch(sw) {
				continue
			}
			readBackAt := max(v.Now, lostAfter+v.getOpenTime(sw)+v.Links.RoundTrip(sw))
			_, ring := v.findEnclosure([]grid.SegmentIndex{v.Model.Switches[sw].Across(segment)})
			for _, open := range ring {
				dueAt := lostAfter + isolationLimit - min(v.getOpenTime(open.Switch), includedOpenTime) - backupMargin - 2*v.Progress.CommitLatency
				if readBackAt >= dueAt {
					opens = append(opens, open)
				} else if v.backupAt == 0 || dueAt < v.backupAt {
					v.backupAt = dueAt
				}
			}
		}
	}
	v.addSteps(opens...)
}

func (v *planView) getOpenTime(sw grid.SwitchIndex) time.Duration {
	return v.Model.Switches[sw].GetOpenTime(v.Settings.GetOpenTime())
}
