package execute

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/locate"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// Polls share the collector with the reports that they ask for, so a dead area is polled
// at once only for what holds up its restoration. journal/radio-pacing.md has the measurements.

// A report that holds up nothing is polled for after spareRoundTrips.
const spareRoundTrips = 4

// pollArea asks for the statuses that the restoration of a planned area needs.
// It returns when to look again, or noDeadline.
func (l *Leader) pollArea(view *planView) time.Duration {
	due := noDeadline
	for _, segment := range view.area {
		isUnsettled := view.isUnsettled(segment)
		mayBePickedUp := !l.holdsFault(segment) && l.draft.SegmentMode(segment) == state.Automatic &&
			(isUnsettled || l.verdicts[segment] == locate.Provisional || len(l.draft.PlansServing(segment)) > 0)
		for _, sw := range l.model.Segments[segment].Switches {
			switch {
			case l.isSilent(sw):
				if l.isNeededWhileSilent(sw) {
					l.requestStatus(sw, 0)
				}
			case (evidence{l}).GetPassage(sw, segment) == locate.Awaited:
				due = min(due, l.pollEvidence(sw, segment, isUnsettled))
			case mayBePickedUp && !l.draft.IsDead(l.model.Switches[sw].Across(segment)):
				l.refreshStamp(sw)
			}
		}
	}
	return due
}

// pollEvidence asks for the indication of sw about segment. It returns when to decide again, or noDeadline.
func (l *Leader) pollEvidence(sw grid.SwitchIndex, segment grid.SegmentIndex, isBlocking bool) time.Duration {
	roundTrip := l.Links.RoundTrip(sw)
	switch overdueAt := l.draft.SegmentTimes(segment).DiedBefore + roundTrip; {
	case !l.getTerminal(sw, segment).Live && l.Links.Link(sw).ReceivedAt >= l.Links.LostAfter(segment):
		l.requestStatus(sw, 0) // Its report has come, and cannot be dated well enough.
	case !isBlocking:
		l.requestStatus(sw, spareRoundTrips*roundTrip)
	case l.now < overdueAt:
		return overdueAt // Its report is probably on the way.
	default:
		l.requestStatus(sw, 0)
		l.contacts[sw].isUrgent = true
	}
	return noDeadline
}

// refreshStamp polls a switch that may have to close, so that the answer comes before its stamp is too old.
func (l *Leader) refreshStamp(sw grid.SwitchIndex) {
	staleAt := l.Links.Link(sw).SampledAfter + l.getMaxStampAge(sw)
	l.requestStatus(sw, max(0, staleAt-l.Links.RoundTrip(sw)*3/2-l.now))
}

// getMaxStampAge is the age up to which a stamp leaves a command time to arrive.
func (l *Leader) getMaxStampAge(sw grid.SwitchIndex) time.Duration {
	return fieldlink.CommandLifetime - max(minCommandTime, l.Links.RoundTrip(sw)*2/3)
}
