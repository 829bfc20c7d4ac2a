package controller

import (
	"math/bits"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// receivedStamp is a reading of a replica's clock. A status that echoes it was sampled after that reading.
type receivedStamp struct {
	clock             uint32
	stamp, receivedAt time.Duration
}

func newReceivedStamp(now time.Duration, m *fieldlink.Downlink) receivedStamp {
	return receivedStamp{m.Clock, m.Stamp, now}
}

// reportHistory tracks what the leader holds, so that reports can omit it.
type reportHistory struct {
	sent fieldlink.Status
	// changedAt holds, by the bit index of a field group, the time of the first status with its present value.
	changedAt [10]time.Duration
	// acknowledgedTime is that of the leader's status, or 0. acknowledgedSequence is the last committed event.
	acknowledgedTime     time.Duration
	acknowledgedSequence uint64
}

// getAcknowledgedTime returns the time of the status of this boot that m acknowledges, or 0.
func (h *reportHistory) getAcknowledgedTime(m *fieldlink.Downlink) time.Duration {
	at := fieldlink.ExpandTime(m.Acknowledgement.TimeMS, h.sent.Time)
	if !m.HasAcknowledgement || at <= 0 || at > h.sent.Time || at < h.changedAt[getBitIndex(fieldlink.GroupIdentity)] {
		return 0
	}
	return at
}

// acknowledge reports whether m acknowledges a status of this boot. A lower sequence than before has events sent again.
func (h *reportHistory) acknowledge(m *fieldlink.Downlink) bool {
	if h.acknowledgedTime = h.getAcknowledgedTime(m); h.acknowledgedTime == 0 {
		return false
	}
	h.acknowledgedSequence = min(m.Acknowledgement.Sequence, h.sent.Sequence)
	return true
}

// getBitIndex returns the index of the lowest of groups.
func getBitIndex(groups fieldlink.Flags) int { return bits.TrailingZeros32(uint32(groups)) }

func (h *reportHistory) recordStatus(status *fieldlink.Status) {
	changes := status.FindChanges(&h.sent)
	for rest := changes | fieldlink.AllGroups.If(changes.Has(fieldlink.GroupIdentity)); rest != 0; rest &= rest - 1 {
		h.changedAt[getBitIndex(rest)] = status.Time
	}
	h.sent = *status
}

// findUnacknowledgedGroups returns the field groups in which the last status sent may differ from the leader's.
func (h *reportHistory) findUnacknowledgedGroups() fieldlink.Flags {
	groups := fieldlink.GroupState.If(h.sent.Sequence > h.acknowledgedSequence)
	for index, changedAt := range h.changedAt {
		groups |= fieldlink.Flags(1 << index).If(changedAt > h.acknowledgedTime)
	}
	return groups
}

// sampleReport returns the present status, with the field groups and the events that the leader may lack.
func (c *Controller) sampleReport(now time.Duration, echo receivedStamp) fieldlink.Report {
	s := &c.sensor
	status := fieldlink.Status{
		Cabinet: s.Cabinet, Boot: c.boot, BootNumber: s.bootNumber, Time: now.Truncate(time.Millisecond),
		Sequence: s.Event.Sequence, LossCounts: s.Event.LossCounts, Closed: s.Event.Closed, Cause: s.Event.Cause, Live: s.Event.Live,
		Moving: s.Moving || c.actuator.isBusy(), Local: s.Local, HasLineTest: s.LineTest, CurrentA: uint32(max(s.CurrentA, 0) + 0.5),
		Epoch: c.durable.epoch, Result: c.actuator.result, GrantVersion: c.inhibit.effectiveVersion, GrantConflict: c.getGrantConflict(),
		Clock: echo.clock, Stamp: echo.stamp, ContactTime: echo.receivedAt.Truncate(time.Millisecond) + time.Millisecond,
		WitnessTerm: c.durable.witnessTerm, WitnessIndex: c.durable.witnessIndex,
		WitnessHistory: c.durable.witnessHistory, KnowsHistories: c.durable.witnessTerm >= minSkippedTerm,
		IsOpenUnconditional: c.durable.isOpenUnconditional,
		Equipment:           c.sampleEquipment(c.mayStartOpen(now)),
		MayIsolate:          c.durable.grant.GetReportsIsolation() && c.isIsolationGranted() && !c.isInhibited(),
	}
	if c.durable.grant.GetReportsIsolation() {
		status.AttachTime = s.attachTime
	}
	c.history.recordStatus(&status)
	return fieldlink.Report{Status: status, Flags: c.history.findUnacknowledgedGroups(), Events: s.listEventsAfter(c.history.acknowledgedSequence)}
}
