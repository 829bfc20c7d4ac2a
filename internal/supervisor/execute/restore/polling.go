package restore

import (
	"time"

	"fenmark.example/fenmark/internal/experiment"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// Polls share the collector with the reports that they ask for, so a dead area is polled
// at once only for what holds up its restoration. journal/radio-pacing.md has the measurements.

// A report that holds up nothing is polled for after spareRoundTrips.
const spareRoundTrips = 4

var blockingPercent = experiment.GetInt("BLOCKING_PERCENT", 150)

// pollArea asks for the statuses that the restoration of a planned area needs.
// It returns when a timeout changes what the area can be planned with, or term.NoDeadline.
func (r *Restorer) pollArea(d *decision) time.Duration {
	wakeAt := term.NoDeadline
	wakeIfLater := func(at time.Duration) {
		if at > r.Now {
			wakeAt = min(wakeAt, at)
		}
	}
	for index, segment := range d.area {
		for _, sw := range d.estimate.ListMissingReports(segment) {
			r.pollEvidence(sw, segment, d.isUnsettled(segment))
		}
		for _, sw := range d.listUncheckedWitnesses(segment) {
			r.Contacts.RequestStatus(sw, 0, false)
		}
		for _, sw := range r.Model.Segments[segment].Switches {
			wakeIfLater(r.releaser.GetRetryTime(sw))
			switch isNeeded := r.Draft.MayBeClosed(sw) || !d.segments[index].holdsFault; {
			case !r.Model.Switches[sw].Remote || !isNeeded:
			case r.Contacts.IsSilent(sw):
				r.Contacts.RequestStatus(sw, 0, false)
				wakeIfLater(r.Contacts.GetSilentSince(sw) + term.UnreachableTime)
			case !d.estimate.IsCurrent(sw, segment) || d.isUnexplained(sw) && r.Draft.Switch(sw).Pending == nil:
				r.pollEvidence(sw, segment, d.isUnexplained(sw) || !r.IsDeadSwitch(sw))
			}
		}
	}
	for _, set := range d.failedSets {
		for _, sw := range set.Awaited {
			r.Contacts.RequestStatus(sw, 0, false)
		}
	}
	return wakeAt
}

// pollEvidence asks sw about the outage of segment, once its own report is overdue.
func (r *Restorer) pollEvidence(sw grid.SwitchIndex, segment grid.SegmentIndex, isBlocking bool) {
	timeout := r.Links.RoundTrip(sw)*time.Duration(blockingPercent)/100 + r.Contacts.GetBurstTime(sw)/2
	if !isBlocking {
		timeout = r.Links.RoundTrip(sw)*spareRoundTrips + 12*max(0, r.Contacts.GetBurstTime(sw)-100*time.Millisecond)
	}
	r.Contacts.RequestStatus(sw, max(0, r.Times[segment].LostAfter+r.Links.RoundTrip(sw)/2+timeout-r.Now), isBlocking)
}
