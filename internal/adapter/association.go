package adapter

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/dnp3/master"
)

// pollsPerBudget is how many poll intervals fit into the part of the sense time that the device's own delays leave.
const pollsPerBudget = 4

// maxStaleSequenceCount is how many sequence numbers of an earlier process a slow link can still answer.
const maxStaleSequenceCount = 2

// historyIndications each mean that the device may have missed or discarded an event.
const historyIndications = application.DeviceRestart | application.EventOverflow | application.ConfigurationCorrupt

// association schedules the requests to the device.
type association struct {
	isConnected bool
	// isSynchronized means that the stream has answered its latest poll. Only then may another kind of request follow.
	isSynchronized                 bool
	isRestartResetDue, isEnableDue bool
	nextPollAt                     time.Duration
	// pollSentAt is the sending of the latest poll, and roundTrip the duration of the last that was answered.
	pollSentAt, roundTrip time.Duration
	// hasSelected means that a select has followed the latest poll.
	hasSelected bool
	// hasPolledEvents means that an event has arrived since the latest poll was sent.
	hasPolledEvents bool
	indications     application.Indications
}

// SetConnected tells the adapter that a stream to the device has opened or ended.
func (a *Adapter) SetConnected(isConnected bool) {
	a.master.ResetStream()
	a.selected = nil
	a.association = association{isConnected: isConnected, isEnableDue: a.points.IsUnsolicited}
	a.problem = "the device has not answered yet"
	if !isConnected {
		a.problem = "there is no link to the device"
	}
}

// HandleDeviceBytes takes the next bytes from the device.
func (a *Adapter) HandleDeviceBytes(now time.Duration, data []byte) {
	for _, response := range a.master.Receive(now, data) {
		a.handleResponse(now, &response)
	}
}

func (a *Adapter) handleResponse(now time.Duration, response *master.Response) {
	s := &a.association
	s.indications = response.Indications
	if response.Indications&historyIndications != 0 {
		a.loseEvidence(fmt.Sprintf("the device reports a restart, an event overflow or a corrupt configuration (%#04x)",
			uint16(response.Indications)))
		a.evidence.mayLackTrip = true
	}
	if a.durable.FlaggedUntil == 0 && response.Indications&application.DeviceRestart != 0 {
		// An adapter clears that indication before its first control, so none has reset a flag or begun a move since.
		a.durable.FlaggedUntil, a.durable.BusyUntil, a.isStateDue = never, 0, true
	}
	if response.Err != nil {
		a.problem, s.isSynchronized = "unreadable response: "+response.Err.Error(), false
		a.selected = nil
		return
	}
	a.applyValues(now, response.Values)
	s.hasPolledEvents = s.hasPolledEvents || slices.ContainsFunc(response.Values, isEvent)
	provedAt := never
	switch {
	case response.IsDropped:
		s.nextPollAt = now
	case response.Request == application.Read && response.IsFinal:
		s.isSynchronized, s.isRestartResetDue = true, response.Indications&application.DeviceRestart != 0
		s.isEnableDue = s.isEnableDue || s.isRestartResetDue && a.points.IsUnsolicited
		s.roundTrip = now - s.pollSentAt
		if a.checkPoll(now) {
			provedAt = response.SentAt - a.points.ReportTime
		}
	case response.Request == application.Select:
		a.handleSelectResponse(now, response)
	case response.Request == application.Operate && a.selected != nil:
		a.handleOperateResponse(response)
	}
	a.publishChanges(now, provedAt)
}

// checkPoll reports whether the poll that has just ended shows the device's whole state.
func (a *Adapter) checkPoll(now time.Duration) bool {
	s := &a.association
	a.problem = a.adoptStaticValues(now)
	switch {
	case s.indications&historyIndications != 0:
		a.problem = a.evidence.lossReason
	case s.indications&application.EventsPending != 0:
		a.problem, s.nextPollAt = "the device holds events that it has not sent", now
	case !s.hasPolledEvents:
		// The device has none left to repeat. If its clock stands still, a later event can equal an earlier one.
		a.image.recentEvents = nil
	}
	return a.problem == ""
}

func (a *Adapter) sendNextRequest(now time.Duration) {
	s := &a.association
	if !s.isConnected || !a.master.IsIdle() {
		return
	}
	switch {
	case s.isSynchronized && s.isRestartResetDue:
		s.isRestartResetDue = false
		a.master.SendRequest(now, application.Write, application.EncodeRestartReset())
	case s.isSynchronized && s.isEnableDue:
		s.isEnableDue = false
		a.master.SendRequest(now, application.EnableUnsolicited, application.EncodeClasses(1, 2, 3))
	case s.isSynchronized && a.sendControl(now):
	case now >= a.getPollTime():
		s.nextPollAt = now + (a.config.SenseTime-2*a.points.ReportTime)/pollsPerBudget
		s.pollSentAt, s.hasSelected, s.hasPolledEvents = now, false, false
		clear(a.image.polled)
		a.master.SendRequest(now, application.Read, a.pollObjects)
	}
}

// getPollTime returns when the next poll is due. A held change needs one after the report time, and no earlier poll
// may still have the stream then.
func (a *Adapter) getPollTime() time.Duration {
	s := &a.association
	for _, c := range a.evidence.pending {
		if holdEnd := c.heldSince + a.points.ReportTime; holdEnd > s.pollSentAt {
			if s.nextPollAt+s.roundTrip > holdEnd {
				return holdEnd
			}
			break
		}
	}
	return s.nextPollAt
}
