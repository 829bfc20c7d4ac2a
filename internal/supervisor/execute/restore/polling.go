package restore

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// Polls share the collector with the reports that they ask for, so a dead area is polled
// at once only for what holds up its restoration. journal/radio-pacing.md has the measurements.

const (
	// A report that holds up nothing is polled for after spareRoundTrips.
	spareRoundTrips = 4
	// From promptPollTime after the last change beside a switch, the pause between its polls doubles up to maxPollPause.
	promptPollTime = 500 * time.Millisecond
	maxPollPause   = 16 * time.Second
)

// choosePolls lists in d.polls the statuses that the restoration of a planned area needs.
// It returns when a timeout changes what the area can be planned with, or term.NoDeadline.
func (d *decision) choosePolls() time.Duration {
	wakeAt := term.NoDeadline
	d.answersDueAt = term.NoDeadline
	awaitAnswer := func(sw grid.SwitchIndex) { d.answersDueAt = min(d.answersDueAt, d.Now+d.Links.RoundTrip(sw)) }
	wakeIfLater := func(at time.Duration) {
		if at > d.Now {
			wakeAt = min(wakeAt, at)
		}
	}
	wakeIfLater(d.returnDeadline)
	wakeIfLater(d.backupAt)
	for _, segment := range d.survey.AwaitingLockout {
		// A switch that is logged in a sequence reports its end unasked. Any other's answer may wake no area.
		if sw := d.FindAwaitedLockout(segment); sw != grid.None && !d.Draft.Switch(sw).InSequence {
			d.addPoll(sw, 0, !d.Contacts.IsSilent(sw))
			awaitAnswer(sw)
		}
	}
	polled := map[poll]bool{} // All the segments of a zone miss the same reports.
	for index, segment := range d.area {
		wakeIfLater(findPace(&termView{d.Data, d.termServices}, selectTransfers, segment).notBefore)
		wakeIfLater(findPace(&termView{d.Data, d.termServices}, selectRetests, segment).notBefore)
		isUnsettled := d.isUnsettled(segment)
		for _, sw := range d.estimate.ListMissingReports(segment) {
			if polled[poll{sw: sw, isUrgent: isUnsettled}] {
				continue
			}
			polled[poll{sw: sw, isUrgent: isUnsettled}] = true
			d.pollEvidence(sw, segment, isUnsettled)
			if isUnsettled && len(d.listDeadSides(sw)) == 0 { // Its answer wakes no area.
				awaitAnswer(sw)
			}
		}
		for _, sw := range d.listUncheckedWitnesses(segment) {
			d.addPoll(sw, 0, false)
		}
		for _, sw := range d.listOuterSwitches(segment) {
			wakeIfLater(d.releaser.GetRetryPauseEnd(sw))
			wakeIfLater(d.releaser.GetRetryTime(sw))
			switch isNeeded := d.Draft.MayBeClosed(sw) || !d.segments[index].holdsFault; {
			case !d.Model.Switches[sw].Remote || !isNeeded:
			case d.Contacts.IsSilent(sw):
				d.addPoll(sw, 0, false)
				wakeIfLater(d.Contacts.GetUnreachableTime(sw))
			case d.Draft.MayReclose(sw): // It stays in doubt until its next shot, whatever it answers.
			case !d.estimate.IsCurrent(sw, segment) || (d.isUnexplained(sw) || d.awaitsVoltage(sw)) && d.Draft.Switch(sw).Pending == nil:
				d.pollEvidence(sw, segment, d.isUnexplained(sw) || !d.IsDeadSwitch(sw))
			}
		}
	}
	for _, set := range d.failedSets {
		for _, sw := range set.Awaited {
			d.addPoll(sw, 0, false)
			awaitAnswer(sw) // An answer with no event wakes no area.
		}
	}
	return wakeAt
}

// pollEvidence asks sw about the outage of segment, once its own report is overdue.
func (d *decision) pollEvidence(sw grid.SwitchIndex, segment grid.SegmentIndex, isBlocking bool) {
	timeout := d.Links.RoundTrip(sw)*3/2 + d.Contacts.GetBurstTime(sw)/2
	if !isBlocking {
		timeout = d.Links.RoundTrip(sw)*spareRoundTrips + fieldlink.GetMaxDeferral(d.Contacts.GetBurstTime(sw)) + d.Contacts.GetBurstTime(sw)
	}
	timeout += d.Progress.InputDelay // The report may be in the leader's own queue.
	dueAt, link, sides := d.getLossTime(segment)+d.Links.RoundTrip(sw)/2+timeout, d.Links.Link(sw),
		d.Model.Switches[sw].Segments
	// A switch whose answers change nothing would otherwise be asked, and its area planned, in every round trip.
	changedAt := max(d.Times[segment].ChangedBefore, d.Times[sides[grid.From]].ChangedBefore,
		d.Times[sides[grid.To]].ChangedBefore)
	if pause := link.SampledAfter - changedAt - promptPollTime; pause > 0 && len(d.AwaitedReports[segment]) == 0 {
		dueAt = max(dueAt, link.ReceivedAt+min(pause, maxPollPause))
	}
	d.addPoll(sw, max(0, dueAt-d.Now), isBlocking)
}

// poll holds the arguments of contact.Manager.RequestStatus.
type poll struct {
	sw       grid.SwitchIndex
	isUrgent bool
	delay    time.Duration
}

func (d *decision) addPoll(sw grid.SwitchIndex, delay time.Duration, isUrgent bool) {
	d.polls = append(d.polls, poll{sw, isUrgent, delay})
}
