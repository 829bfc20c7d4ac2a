package execute

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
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
	case l.isAwareOfOutage(sw, segment):
		l.requestStatus(sw, 0) // Its report has come, and cannot be dated well enough.
	case l.Links.LostAfter(segment) != state.Never && l.Links.LostAfter(segment) < l.draft.SegmentTimes(segment).DiedBefore-spareRoundTrips*roundTrip:
		l.requestStatus(sw, 0) // The outage began out of contact, and its reports have backed off.
		l.contacts[sw].isUrgent = true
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

// pollBudget is a token bucket that keeps polls, and their replies, from crowding out reports.
type pollBudget struct{ fullAt time.Duration }

// hasTokens reports whether a bucket of size burst allows a poll at now.
func (b *pollBudget) hasTokens(now, burst time.Duration) bool { return b.fullAt <= now+burst }

// spendTokens takes cost from the bucket at now.
func (b *pollBudget) spendTokens(now, cost time.Duration) { b.fullAt = max(b.fullAt, now) + cost }

// Polls may use pollShare of a collector, in bursts of up to pollBurst of that rate.
const (
	pollShare = 0.35
	pollBurst = 200 * time.Millisecond
)

// The polls of all silent controllers together are at least silentPollGap apart on average, in bursts of up to
// silentPollBurst. An overloaded leader finds thousands silent, and their replies would add to its load.
const (
	silentPollGap   = 200 * time.Microsecond
	silentPollBurst = time.Second
)

// requestStatus polls the controller after delay, unless a status arrives first.
func (l *Leader) requestStatus(sw grid.SwitchIndex, delay time.Duration) {
	c := &l.contacts[sw]
	if !l.model.Switches[sw].Remote || l.draft.Switch(sw).Pending != nil { // A repeated command serves as a poll.
		return
	}
	if !c.requested || c.askedAt == state.Never && l.now+delay < c.sendAt {
		c.requested, c.sendAt = true, l.now+delay
		l.switchTimers.schedule(sw, c.sendAt)
	}
}

// resumePolling follows the end of a pending command or of a doubt, so that the return of a silent controller is noticed at once.
func (l *Leader) resumePolling(sw grid.SwitchIndex) {
	l.contacts[sw].requested = true
	if l.model.Switches[sw].Remote {
		l.switchTimers.schedule(sw, max(l.now, l.contacts[sw].sendAt))
	}
}

// ensureStamp reports whether the newest status is recent enough to tie a command
// to, and the controller has heard the leader within maxContactAge. Otherwise it polls.
func (l *Leader) ensureStamp(sw grid.SwitchIndex, maxContactAge time.Duration) bool {
	link := l.Links.Link(sw)
	if link.IsTimed && l.now-link.SampledAfter < l.getMaxStampAge(sw) && l.now-link.ContactAt < maxContactAge && l.isCurrent(sw) {
		return true
	}
	l.requestStatus(sw, 0)
	l.contacts[sw].isUrgent = true
	return false
}

func (l *Leader) sendPoll(sw grid.SwitchIndex) {
	c, budget := &l.contacts[sw], &l.budgets[l.model.Switches[sw].Substation]
	burst := pollBurst
	if c.wasSilent {
		burst /= 2 // The other half is kept for controllers that are likely to answer.
	}
	if !budget.hasTokens(l.now, burst) && (!c.isUrgent || c.wasSilent) {
		c.sendAt = max(budget.fullAt-burst, l.now+copyInterval)
		return
	}
	if c.wasSilent {
		if !l.silentPolls.hasTokens(l.now, silentPollBurst) {
			c.sendAt = l.now + l.getHeartbeatInterval(sw)
			return
		}
		l.silentPolls.spendTokens(l.now, silentPollGap)
	}
	budget.spendTokens(l.now, time.Duration(float64(l.getAirTime(pollBytes))/pollShare))
	l.send(sw, &fieldpb.Downlink{AcknowledgedReading: c.reading, Poll: true, SaveWitness: c.needsWitness, Grant: l.getMissingGrant(sw)})
	c.needsWitness = false
	l.Counters["poll_sent"]++
	l.noteAsked(sw)
	// An answer that is late is usually in the collector's queue, which another poll would lengthen.
	switch c.pollCount++; {
	case c.wasSilent:
	case c.pollCount < l.getCopyCount(sw) && c.isUrgent && budget.hasTokens(l.now, burst) && l.isSlowLink(sw):
		c.sendAt = l.now + pollCopyInterval
	case c.pollCount > 1:
		c.sendAt += c.sendAt - l.now
	}
}

// isNeededWhileSilent reports whether the controller's return could restore load
// or shrink a fault zone, so that it is worth polling.
func (l *Leader) isNeededWhileSilent(sw grid.SwitchIndex) bool {
	for _, segment := range l.model.Switches[sw].Segments {
		if l.draft.IsDead(segment) && (l.draft.MayBeClosed(sw) || !l.holdsFault(segment)) {
			return true
		}
	}
	return l.draft.Switch(sw).Unverified || l.draft.IsReserved(sw)
}
