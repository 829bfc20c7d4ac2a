package adapter

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/switchio"
)

// never precedes every time, and can be subtracted from one.
const never = time.Duration(math.MinInt64 / 2)

// exitWindowCount exceeds the age, in group windows, up to which the supervisor can take a passage for the exit of a
// loss's own trip. A latched flag may have merged the entries that should balance it.
const exitWindowCount = 4

var passagesBySignal = map[pointmap.SignalName]switchio.Direction{
	pointmap.Fault:        switchio.Undirected,
	pointmap.FaultForward: switchio.Forward,
	pointmap.FaultReverse: switchio.Reverse,
}

// levelSignals are the position and the voltage of each side. flagSignals count only when they rise.
var (
	levelSignals = []pointmap.SignalName{pointmap.Closed, pointmap.FromVoltage, pointmap.ToVoltage}
	flagSignals  = []pointmap.SignalName{pointmap.Fault, pointmap.FaultForward, pointmap.FaultReverse, pointmap.Tripped}
)

type change struct {
	signal pointmap.SignalName
	isOn   bool
}

// evidence turns the changes of the image into the events of a cabinet.
type evidence struct {
	// isLost ends the cabinet: the next complete poll begins another.
	isLost     bool
	lossReason string
	// openCause is that of an open among the changes that ended the cabinet, if a trip or a person caused it.
	openCause switchio.Cause
	// isOn holds each event signal's last determined state, pending changes included.
	isOn    map[pointmap.SignalName]bool
	pending []change
	// heldSince is when the latest pending change was seen that a flag may yet explain, or never.
	heldSince time.Duration
	// provedAt is the latest time as of which the reading is known to be true.
	provedAt time.Duration
	// The latest times of a passage, of a set fault flag, of a loss and a return of voltage, and of a trip.
	passedAt, flaggedAt, lostAt, returnedAt, trippedAt time.Duration
	// clearedAt is when a fault flag last fell while current could pass. It may have hidden a passage until then.
	clearedAt time.Duration
}

func newEvidence() evidence {
	return evidence{
		isOn:      map[pointmap.SignalName]bool{},
		heldSince: never, provedAt: never,
		passedAt: never, flaggedAt: never, lostAt: never, returnedAt: never, trippedAt: never, clearedAt: never,
	}
}

func (a *Adapter) loseEvidence(reason string) {
	a.evidence.isLost, a.evidence.lossReason, a.problem = true, reason, reason
}

func (a *Adapter) getLevel(name pointmap.SignalName) pointmap.State {
	if name == pointmap.Closed {
		return a.points.GetPosition(a.image.values)
	}
	return a.points.GetVoltage(name, a.image.values)
}

// resumeEvidence compares the first poll of a process with the saved reading.
func (a *Adapter) resumeEvidence() {
	e, saved := &a.evidence, &a.durable.Reading.Event
	for index, isOn := range []bool{saved.Closed, saved.Live[0], saved.Live[1]} {
		e.isOn[levelSignals[index]] = isOn
	}
	for _, name := range flagSignals {
		e.isOn[name] = a.points.MayBeOn(name, a.image.values)
	}
	if a.collectChanges(0); len(e.pending) > 0 && !e.isLost {
		a.loseEvidence("the device changed while the adapter was stopped")
	}
}

// collectChanges adds the differences between the image and the last determined states to the pending changes.
func (a *Adapter) collectChanges(now time.Duration) {
	e := &a.evidence
	for _, name := range flagSignals {
		isOn := a.points.MayBeOn(name, a.image.values)
		if isOn && !e.isOn[name] {
			e.pending = append(e.pending, change{name, true})
		}
		if (isOn || e.isOn[name]) && name != pointmap.Tripped {
			e.flaggedAt = now
			if !isOn && e.isOn[pointmap.Closed] && (e.isOn[pointmap.FromVoltage] || e.isOn[pointmap.ToVoltage]) {
				e.clearedAt = now
			}
		}
		e.isOn[name] = isOn
	}
	if !a.points.HasBothVoltages() && a.getLevel(pointmap.Closed) != pointmap.On {
		a.loseEvidence("the switch is not closed, and one of its sides has no voltage sensor")
	}
	for _, name := range levelSignals {
		state := a.getLevel(name)
		isOn := state == pointmap.On
		if state == pointmap.Undetermined || isOn == e.isOn[name] {
			continue
		}
		e.isOn[name], e.pending = isOn, append(e.pending, change{name, isOn})
		// A loss of voltage and an open mean something else with a flag, which the device may report after them.
		if !isOn && (name != pointmap.Closed || !a.isMovingTo(false)) {
			e.heldSince, a.association.nextPollAt = now, now+a.points.ReportTime
		}
	}
}

// findUndeterminedLevel returns a level signal that has no state, or "". Contacts may be between positions in a move.
func (a *Adapter) findUndeterminedLevel(now time.Duration) pointmap.SignalName {
	move := a.durable.Move
	isTravelling := move != nil && move.IsOperated && now <= move.StartBy+a.points.TravelTime && !a.evidence.isLost
	for _, name := range levelSignals {
		if a.getLevel(name) == pointmap.Undetermined && (name != pointmap.Closed || !isTravelling) {
			return name
		}
	}
	return ""
}

// publishChanges updates the reading. provedAt is the time as of which the image is complete, or never.
func (a *Adapter) publishChanges(now, provedAt time.Duration) {
	e, r := &a.evidence, &a.durable.Reading
	if !a.image.isComplete {
		return
	}
	if len(e.pending) > 0 && !e.isLost && !a.hasLease(now) {
		a.loseEvidence("a change arrived later than sense_ms")
	}
	if e.isLost {
		e.pending, e.heldSince = nil, never
	} else if provedAt >= e.heldSince {
		a.recordPendingChanges(now)
	}
	if name := a.findUndeterminedLevel(now); name != "" {
		a.problem, provedAt = string(name)+" is between its states, or its phases disagree", never
		if !a.points.HasSignal(name) {
			a.problem = string(name) + " is not mapped, and the switch is not closed"
		}
	}
	isProof := provedAt+a.config.SenseTime > now
	if len(e.pending) > 0 || e.isLost && !isProof {
		return
	}
	if e.isLost {
		a.startCabinet(now)
	}
	before := *r
	if isProof {
		e.provedAt, r.ValidUntil = provedAt, provedAt+a.config.SenseTime
		r.CurrentA = float32(a.points.GetCurrentA(a.image.values))
		before.ValidUntil, before.CurrentA = r.ValidUntil, r.CurrentA
	}
	if a.updateStatus(); *r != before {
		a.advanceReading()
	} else if isProof {
		a.emitReading()
	}
}

// updateStatus sets the fields of the reading that have no events.
func (a *Adapter) updateStatus() {
	r := &a.durable.Reading
	mayBeOn := func(name pointmap.SignalName) bool { return a.points.MayBeOn(name, a.image.values) }
	isOn := func(name pointmap.SignalName) bool {
		return a.points.GetCommonState(name, a.image.values) == pointmap.On
	}
	r.Local = !a.canControl || mayBeOn(pointmap.Local) || mayBeOn(pointmap.HotLineTag) ||
		a.association.indications&application.LocalControl != 0
	r.RecloseBlocked, r.OnBattery = isOn(pointmap.ReclosingBlocked), mayBeOn(pointmap.OnBattery)
	if block := a.durable.Block; block != nil && block.Control == pointmap.UnblockReclosing {
		r.RecloseBlocked = r.RecloseBlocked && !block.IsOperated // That operate may take effect at any moment.
	}
	r.Moving = a.durable.Move != nil || a.evidence.provedAt < a.durable.BusyUntil
	switch {
	case isOn(pointmap.Lockout):
		r.Reclose = switchio.RecloseLockedOut
	case mayBeOn(pointmap.InSequence):
		r.Reclose = switchio.RecloseInSequence
	default:
		r.Reclose = switchio.RecloseIdle
	}
}

// recordPendingChanges makes an event of each pending change, with the flags first.
func (a *Adapter) recordPendingChanges(now time.Duration) {
	e, r := &a.evidence, &a.durable.Reading
	changes := e.pending
	e.pending, e.heldSince = nil, never
	if reason := a.findAmbiguity(now, changes); reason != "" {
		a.loseEvidence(reason)
		switch {
		case !slices.Contains(changes, change{pointmap.Closed, false}):
		case slices.Contains(changes, change{pointmap.Tripped, true}) || now-e.trippedAt <= a.config.SenseTime:
			e.openCause = switchio.CauseProtection
		case !a.isMovingTo(false):
			e.openCause = switchio.CauseManual
		}
		return
	}
	for _, c := range changes {
		if c.signal == pointmap.Tripped {
			e.trippedAt = now
		} else if passage := passagesBySignal[c.signal]; passage != switchio.NoPassage {
			event := a.beginEvent(now)
			e.passedAt, event.Passage, event.HasSag = now, passage, true
			a.recordEvent(event)
		}
	}
	for _, c := range changes {
		event := a.beginEvent(now)
		switch side := slices.Index(levelSignals, c.signal) - 1; {
		case c.signal == pointmap.Closed:
			event.Closed = c.isOn
			a.attributeMove(now, &event)
		case side < 0:
			continue
		case c.isOn:
			e.returnedAt, event.Live[side] = now, true
		default:
			// No device reports a sag, and a loss without one would count as no trip's.
			e.lostAt, event.Live[side], event.HasSag = now, false, true
			event.LossCounts[side] = r.Event.LossCounts[side] + 1
		}
		a.recordEvent(event)
	}
}

// findAmbiguity tells why the fault flags do not show whether current passed at a loss of voltage, or returns "".
func (a *Adapter) findAmbiguity(now time.Duration, changes []change) string {
	e, window := &a.evidence, a.config.SenseTime
	overlapTime := max(a.points.ClearingTime+window, exitWindowCount*switchio.GetGroupWindow(window))
	hasPassage := slices.ContainsFunc(changes, func(c change) bool { return passagesBySignal[c.signal] != 0 })
	hasVoltage := func(isOn bool) bool {
		return slices.Contains(changes, change{pointmap.FromVoltage, isOn}) ||
			slices.Contains(changes, change{pointmap.ToVoltage, isOn})
	}
	isFlagged := e.isOn[pointmap.Fault] || e.isOn[pointmap.FaultForward] || e.isOn[pointmap.FaultReverse]
	switch {
	case hasPassage && !hasVoltage(true) && a.durable.Reading.Event.Live == [2]bool{}:
		return "a fault flag rose more than report_ms after the loss of voltage"
	case hasPassage && hasRepeatedLoss(changes):
		return "voltage was lost twice with one rise of a fault flag"
	case hasPassage || !hasVoltage(false):
	case now-e.passedAt <= window && e.returnedAt < e.passedAt && !hasVoltage(true): // The same trip.
	case isFlagged || now-e.flaggedAt <= window:
		return "voltage was lost while a fault flag was still set"
	case now-e.passedAt <= overlapTime && e.lostAt < e.passedAt:
		return "a fault flag rose more than sense_ms before the loss of voltage"
	case now-e.clearedAt <= overlapTime && e.lostAt < e.clearedAt:
		return "a fault flag was reset shortly before the loss of voltage"
	}
	return ""
}

// hasRepeatedLoss reports that one side loses its voltage more than once in changes.
func hasRepeatedLoss(changes []change) bool {
	return slices.ContainsFunc(levelSignals[1:], func(side pointmap.SignalName) bool {
		loss := change{side, false}
		return slices.Contains(changes[slices.Index(changes, loss)+1:], loss)
	})
}

// attributeMove sets the cause of a move. What nothing else explains is a person's.
func (a *Adapter) attributeMove(now time.Duration, event *switchio.Event) {
	isTrip := !event.Closed && now-a.evidence.trippedAt <= a.config.SenseTime
	switch move := a.durable.Move; {
	case isTrip:
		event.Cause, a.evidence.trippedAt = switchio.CauseProtection, never
	case a.isMovingTo(event.Closed):
		event.Cause, move.HasMoved = move.Request.Cause, true
		if event.Cause == switchio.CauseCommand {
			event.Epoch = move.Request.Epoch
		}
	case event.Closed && a.durable.Reading.Reclose == switchio.RecloseInSequence:
		event.Cause = switchio.CauseReclose
	default:
		event.Cause = switchio.CauseManual
	}
}

func (a *Adapter) beginEvent(now time.Duration) switchio.Event {
	last := &a.durable.Reading.Event
	return switchio.Event{
		Sequence: last.Sequence + 1, Time: now, LossCounts: last.LossCounts, Closed: last.Closed, Cause: last.Cause,
		Live: last.Live,
	}
}

func (a *Adapter) recordEvent(event switchio.Event) {
	r := &a.durable.Reading
	hasMoved := event.Closed != r.Event.Closed
	r.Event, a.durable.Events = event, switchio.RetainEvent(a.durable.Events, event)
	if hasMoved {
		a.updateStatus()
	}
	a.advanceReading()
}

// startCabinet begins a history with the image's present state.
func (a *Adapter) startCabinet(now time.Duration) {
	e, r := &a.evidence, &a.durable.Reading
	if a.isAttached {
		a.Detach()
		a.output.Readings = []switchio.Reading{switchio.ResetReading}
	}
	a.collectChanges(now)
	e.isLost, e.pending, e.heldSince, e.passedAt, e.trippedAt = false, nil, never, never, never
	r.Cabinet, r.Number = 1+a.random.Uint32N(math.MaxUint32), 1
	r.Event = switchio.Event{
		Time: now, LossCounts: [2]uint32{a.random.Uint32(), a.random.Uint32()}, Closed: e.isOn[pointmap.Closed],
		Live: [2]bool{e.isOn[pointmap.FromVoltage], e.isOn[pointmap.ToVoltage]},
	}
	if !r.Event.Closed {
		r.Event.Cause = e.openCause
	}
	e.openCause = switchio.CauseNone
	a.durable.Events, a.isStateDue = []switchio.Event{r.Event}, true
	a.output.NewCabinetReason = e.lossReason
}
