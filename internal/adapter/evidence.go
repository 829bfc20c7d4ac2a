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

// levelSignals are the position and the voltage of each side.
var (
	levelSignals   = []pointmap.SignalName{pointmap.Closed, pointmap.FromVoltage, pointmap.ToVoltage}
	voltageSignals = levelSignals[1:]
)

// change is a change of a level signal, or the rise of a fault flag.
type change struct {
	signal pointmap.SignalName
	isOn   bool
	// isTrip marks an open with which `tripped` rose.
	isTrip bool
	// timeMS is the device's time of the change.
	timeMS uint64
	// heldSince is when a change was seen whose meaning depends on what the device may yet report, or never.
	heldSince time.Duration
	// absentAt is the latest time as of which a poll has shown the device without the change.
	absentAt time.Duration
}

func (c change) isPassage() bool { return passagesBySignal[c.signal] != switchio.NoPassage }
func (c change) isLoss() bool    { return !c.isOn && slices.Contains(voltageSignals, c.signal) }
func (c change) isReturn() bool  { return c.isOn && slices.Contains(voltageSignals, c.signal) }
func (c change) isHeld() bool    { return c.heldSince != never }

// evidence turns the changes of the image into the events of a cabinet.
type evidence struct {
	// isLost ends the cabinet: the next complete poll begins another.
	isLost     bool
	lossReason string
	// mayLackTrip means that a rise of `tripped` may have been missed since the cabinet's last event.
	mayLackTrip bool
	// isOn holds each event signal's last determined state, pending changes included.
	isOn map[pointmap.SignalName]bool
	// pending holds the changes that have no event yet. While isLost, that is only an open.
	pending []change
	// provedAt is the latest time as of which the reading is known to be true, and polledAt that of the image.
	provedAt, polledAt time.Duration
	// The latest times of a passage, of a change of a fault flag, and of a loss and a return of voltage.
	passedAt, flaggedAt, lostAt, returnedAt time.Duration
	// passedAtMS is the device's time of the latest passage.
	passedAtMS uint64
	// isPassageOpen means that the latest passage belongs to the latest supply, by side.
	isPassageOpen [2]bool
	// lostAtMS is the device's time of the latest recorded loss of each side.
	lostAtMS [2]uint64
	// trippedAt is the time of a rise of `tripped` that no open has followed yet.
	trippedAt time.Duration
	// clearedAt is when a fault flag last fell while current could pass. It may have hidden a passage until then.
	clearedAt  time.Duration
	latestFlag latestFlag
}

func newEvidence() evidence {
	return evidence{
		isOn:     map[pointmap.SignalName]bool{},
		provedAt: never, polledAt: never,
		passedAt: never, flaggedAt: never, lostAt: never, returnedAt: never, trippedAt: never, clearedAt: never,
	}
}

// findPendingOpen returns the pending change that has left the switch open, or nil.
func (e *evidence) findPendingOpen() *change {
	for index, c := range slices.Backward(e.pending) {
		if c.signal == pointmap.Closed && !e.isOn[pointmap.Closed] {
			return &e.pending[index]
		}
	}
	return nil
}

// collectTrip follows a rise of `tripped`, which a device may report before or after the open.
func (e *evidence) collectTrip(now time.Duration) {
	if open := e.findPendingOpen(); open != nil && !open.isTrip {
		open.isTrip = true
	} else {
		e.trippedAt = now
	}
}

func (a *Adapter) loseEvidence(reason string) {
	a.evidence.isLost, a.evidence.lossReason, a.problem = true, reason, reason
	a.faultMeter.noteFlag() // The gap may hide one.
}

func (a *Adapter) getLevel(name pointmap.SignalName) pointmap.State {
	if name == pointmap.Closed {
		return a.points.GetPosition(a.image.values)
	}
	return a.points.GetVoltage(name, a.image.values)
}

// resumeEvidence compares the first poll of a process with the saved reading.
func (a *Adapter) resumeEvidence(now time.Duration) {
	e, saved := &a.evidence, &a.durable.Reading.Event
	for index, isOn := range []bool{saved.Closed, saved.Live[0], saved.Live[1]} {
		e.isOn[levelSignals[index]] = isOn
	}
	a.resumeFlags(now)
	if a.collectChanges(now); len(e.pending) > 0 && !e.isLost {
		a.loseEvidence("the device changed while the adapter was stopped")
	}
	e.mayLackTrip = e.mayLackTrip || e.isLost && e.isOn[pointmap.Tripped]
}

func (a *Adapter) createChange(name pointmap.SignalName, isOn bool) change {
	return change{signal: name, isOn: isOn, timeMS: a.image.eventTimeMS, heldSince: never, absentAt: a.evidence.polledAt}
}

// collectChanges adds the differences between the image and the last determined states to the pending changes.
func (a *Adapter) collectChanges(now time.Duration) {
	e := &a.evidence
	for _, name := range flagSignals {
		if isOn := a.points.MayBeOn(name, a.image.values); isOn != e.isOn[name] {
			a.collectFlagChange(now, name, isOn)
		}
	}
	if !a.points.HasBothVoltages() && a.getLevel(pointmap.Closed) != pointmap.On {
		a.loseEvidence("the switch is not closed, and one of its sides has no voltage sensor")
	}
	for _, name := range levelSignals {
		state := a.getLevel(name)
		c := a.createChange(name, state == pointmap.On)
		switch {
		case state == pointmap.Undetermined || c.isOn == e.isOn[name]:
			continue
		case c.isOn && c.timeMS > e.latestFlag.firstRoseAtMS+uint64(a.points.ReportTime.Milliseconds()):
			e.latestFlag = latestFlag{}
		case c.isOn:
		case name == pointmap.Closed && now-e.trippedAt <= a.config.SenseTime:
			c.isTrip, e.trippedAt = true, never
		}
		// A loss of voltage and an open mean something else with a flag, which the device may report after them.
		// So does a close with no return of voltage.
		if !c.isOn && (name != pointmap.Closed || !a.isCommanded(c)) ||
			c.isClose() && e.isOn[pointmap.FromVoltage] != e.isOn[pointmap.ToVoltage] {
			c.heldSince = now
		}
		e.isOn[name], e.pending = c.isOn, append(e.pending, c)
	}
	if !e.isDeadOnASide() {
		e.releaseSupplySigns()
	}
	a.releaseFlagsOfCollapse()
}

// takeSettledChanges removes and returns the pending changes whose flags a poll as of provedAt has shown.
//
// The effects of one trip can arrive in several polls. Each waits only for its own flags, so that the lease goes on.
func (e *evidence) takeSettledChanges(provedAt time.Duration) (settled []change) {
	count := slices.IndexFunc(e.pending, func(c change) bool { return c.heldSince > provedAt })
	if count < 0 {
		settled, e.pending = e.pending, nil
		return settled
	}
	if !slices.ContainsFunc(e.pending[:count], change.isHeld) {
		return nil
	}
	var rest []change
	for index, c := range e.pending {
		if index < count || c.isPassage() {
			settled = append(settled, c)
		} else {
			rest = append(rest, c)
		}
	}
	// The flags could then belong to another loss, or the return to an earlier sign of supply.
	if slices.ContainsFunc(rest, func(c change) bool { return c.isOn }) && mayShowNewSupply(e.pending) ||
		hasRepeatedLoss(e.pending) {
		return nil
	}
	e.pending = rest
	return settled
}

// mayShowNewSupply reports a close in changes, or a flag that may belong to the supply of a side that was dead before
// them. A side that loses its voltage and regains it, as the supply side at a trip on a bolted fault, is no such side.
func mayShowNewSupply(changes []change) bool {
	var hasLost [2]bool
	hasPassage := slices.ContainsFunc(changes, change.isPassage)
	for _, c := range changes {
		switch side := slices.Index(voltageSignals, c.signal); {
		case c.isLoss():
			hasLost[side] = true
		case c.isClose(), c.isReturn() && hasPassage && !hasLost[side], c.isPassage() && c.isHeld() && hasLost == [2]bool{}:
			return true
		}
	}
	return false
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
	if !e.isLost {
		a.recordChanges(now, e.takeSettledChanges(provedAt))
	}
	if open := e.findPendingOpen(); e.isLost && open != nil {
		e.pending = []change{*open}
	} else if e.isLost {
		e.pending = nil
	}
	if name := a.findUndeterminedLevel(now); name != "" {
		a.problem, provedAt = string(name)+" is between its states, or its phases disagree", never
		if !a.points.HasSignal(name) {
			a.problem = string(name) + " is not mapped, and the switch is not closed"
		} else if name != pointmap.Closed && !a.hasLease(now) {
			a.loseEvidence(a.problem) // A residual voltage may hide an outage.
		}
	}
	if e.polledAt = max(e.polledAt, provedAt); e.isLost {
		if provedAt+a.config.SenseTime <= now {
			return
		}
		a.startCabinet(now)
	}
	if len(e.pending) > 0 {
		if provedAt = min(provedAt, e.pending[0].absentAt); provedAt <= e.provedAt {
			return
		}
	}
	before, isProof := *r, provedAt+a.config.SenseTime > now
	if isProof {
		if e.provedAt, r.ValidUntil = provedAt, provedAt+a.config.SenseTime; len(e.pending) == 0 {
			r.CurrentA = a.sampleLoad(now)
			a.sampleFaultCurrent(now)
		}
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
	// So may one of an earlier process that left no record.
	r.RecloseBlocked = r.RecloseBlocked && a.evidence.provedAt >= a.durable.BusyUntil-a.points.TravelTime
	r.Moving = a.durable.Move != nil || a.evidence.provedAt < a.durable.BusyUntil
	switch {
	case isOn(pointmap.Lockout):
		r.Reclose = switchio.RecloseLockedOut
	case mayBeOn(pointmap.InSequence),
		// With no such point, nothing shows that an open switch has no shot left.
		a.points.LacksSequenceInput() && !r.Event.Closed && !r.RecloseBlocked:
		r.Reclose = switchio.RecloseInSequence
	default:
		r.Reclose = switchio.RecloseIdle
	}
}

// recordChanges makes an event of each change, with the flags first.
func (a *Adapter) recordChanges(now time.Duration, changes []change) {
	e, r := &a.evidence, &a.durable.Reading
	changes = a.insertHiddenSupply(changes)
	if name := a.findLastingPassage(now, changes); name != "" {
		changes = append(changes, a.createChange(name, true))
	}
	if reason := a.findAmbiguity(now, changes); reason != "" {
		e.pending = append(changes, e.pending...)
		a.loseEvidence(reason)
		return
	}
	for _, c := range changes {
		if c.isPassage() {
			event := a.beginEvent(now)
			e.passedAt, event.Passage, event.HasSag = now, passagesBySignal[c.signal], true
			e.passedAtMS, e.isPassageOpen = c.timeMS, [2]bool{true, true}
			a.recordEvent(event)
		}
	}
	var hasLost [2]bool // One side can show a brief supply after the other has shown its end.
	for _, c := range changes {
		event := a.beginEvent(now)
		switch side := slices.Index(voltageSignals, c.signal); {
		case c.signal == pointmap.Closed:
			event.Closed = c.isOn
			a.attributeMove(&event, c)
		case side < 0:
			continue
		case c.isOn:
			e.isPassageOpen[side] = e.isPassageOpen[side] && e.passedAt == now && !hasLost[side]
			e.returnedAt, event.Live[side] = now, true
		default:
			// No device reports a sag, and a loss without one would count as no trip's.
			e.lostAt, e.lostAtMS[side], event.Live[side], event.HasSag = now, c.timeMS, false, true
			event.LossCounts[side], hasLost[side] = r.Event.LossCounts[side]+1, true
		}
		a.recordEvent(event)
	}
}

// attributeMove sets the cause of a move. What nothing else explains is a person's.
func (a *Adapter) attributeMove(event *switchio.Event, c change) {
	switch move := a.durable.Move; {
	case c.isTrip:
		event.Cause = switchio.CauseProtection
	case a.isCommanded(c):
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
	cause := a.findOpenCause()
	e.isLost, e.mayLackTrip, e.pending, e.passedAt, e.trippedAt = false, false, nil, never, never
	r.Cabinet, r.Number = 1+a.random.Uint32N(math.MaxUint32), 1
	r.Event = switchio.Event{
		Time: now, LossCounts: [2]uint32{a.random.Uint32(), a.random.Uint32()}, Closed: e.isOn[pointmap.Closed],
		Cause: cause, Live: [2]bool{e.isOn[pointmap.FromVoltage], e.isOn[pointmap.ToVoltage]},
	}
	a.durable.Events, a.isStateDue = []switchio.Event{r.Event}, true
	a.output.NewCabinetReason = e.lossReason
}

// findOpenCause returns the cause with which a new cabinet begins: a trip, an open by hand, or none.
// The controller may not have reported even the last recorded open.
func (a *Adapter) findOpenCause() switchio.Cause {
	e, recorded := &a.evidence, a.durable.Reading.Event.Cause
	switch open := e.findPendingOpen(); {
	case e.isOn[pointmap.Closed]:
	case open == nil:
		if recorded == switchio.CauseProtection || recorded == switchio.CauseManual {
			return recorded
		}
	case open.isTrip:
		return switchio.CauseProtection
	case !a.isCommanded(*open) && (!e.mayLackTrip || !a.points.HasSignal(pointmap.Tripped)):
		return switchio.CauseManual
	}
	return switchio.CauseNone
}
