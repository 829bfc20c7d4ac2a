package adapter

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/switchio"
)

// exitWindowCount exceeds the age, in group windows, up to which the supervisor can take a passage for the exit of a
// loss's own trip. A latched flag may have merged the entries that should balance it.
const exitWindowCount = 4

// stillFlagged is the durableState.FlaggedUntil of a fault flag that is set.
const stillFlagged = time.Duration(math.MaxInt64)

var passagesBySignal = map[pointmap.SignalName]switchio.Direction{
	pointmap.Fault:        switchio.Undirected,
	pointmap.FaultForward: switchio.Forward,
	pointmap.FaultReverse: switchio.Reverse,
}

// flagSignals count only when they rise.
var flagSignals = []pointmap.SignalName{pointmap.Fault, pointmap.FaultForward, pointmap.FaultReverse, pointmap.Tripped}

// latestFlag follows the fault flag that rose last. A flag that is reset under fault current may rise again at once,
// and that is still one passage.
type latestFlag struct {
	// signal is "" once a later return of voltage or close has begun another supply.
	signal pointmap.SignalName
	roseAt time.Duration
	// hasRelatched means that the latest rise continued an earlier one.
	hasRelatched bool
	// The device's times of the first rise, and of the latest fall.
	firstRoseAtMS, fellAtMS uint64
}

// collectFlagChange follows a rise or a fall of one of flagSignals.
func (a *Adapter) collectFlagChange(now time.Duration, name pointmap.SignalName, isOn bool) {
	e, flag := &a.evidence, &a.evidence.latestFlag
	if isOn {
		a.nextResetAt = 0
	}
	switch {
	case name == pointmap.Tripped && isOn:
		e.collectTrip(now)
	case name == pointmap.Tripped:
	case isOn:
		a.faultMeter.noteFlag()
		if flag.hasRelatched = name == flag.signal && a.mayBeRelatching(now, a.image.eventTimeMS); !flag.hasRelatched {
			c := a.createChange(name, true)
			if *flag = (latestFlag{signal: name, firstRoseAtMS: c.timeMS}); e.isDeadOnASide() {
				c.heldSince = now // The device may report a return of voltage after it.
			}
			e.pending = append(e.pending, c)
		}
		flag.roseAt = now
		e.flaggedAt = now
	default:
		if e.flaggedAt = now; name == flag.signal {
			flag.fellAtMS = a.image.eventTimeMS
		}
		if e.isOn[pointmap.Closed] && (e.isOn[pointmap.FromVoltage] || e.isOn[pointmap.ToVoltage]) {
			e.clearedAt = now
		}
	}
	e.isOn[name] = isOn
}

// mayBeRelatching reports that no reset has shown the current of the latest flag to have ended by the device's timeMS.
func (a *Adapter) mayBeRelatching(now time.Duration, timeMS uint64) bool {
	flag := &a.evidence.latestFlag
	return now-flag.roseAt <= a.config.SenseTime &&
		(a.evidence.isOn[flag.signal] || timeMS <= flag.fellAtMS+uint64(a.points.ReportTime.Milliseconds()))
}

// findLastingPassage returns the flag of a current that has lasted until a loss in changes, if the event of its
// passage is too old to come with that loss. Otherwise it returns "".
func (a *Adapter) findLastingPassage(now time.Duration, changes []change) pointmap.SignalName {
	e := &a.evidence
	index := slices.IndexFunc(changes, change.isLoss)
	if index < 0 || a.isWithLatestPassage(now, changes[index]) || slices.ContainsFunc(changes, change.isPassage) {
		return ""
	}
	// The device may date the loss up to its report time after the end of the current.
	lostAfterMS := changes[index].timeMS - min(changes[index].timeMS, uint64(a.points.ReportTime.Milliseconds()))
	isRelatching := e.latestFlag.hasRelatched && a.mayBeRelatching(now, lostAfterMS)
	isMetered := e.lostAt < e.passedAt && a.isApartFromLatestPassage(changes[index]) &&
		changes[index].heldSince-a.faultMeter.faultCurrentAt <= a.config.SenseTime
	if !isRelatching && !isMetered {
		return ""
	}
	return e.latestFlag.signal
}

// isWithLatestPassage reports that loss follows the latest passage within the sense time, by both clocks.
func (a *Adapter) isWithLatestPassage(now time.Duration, loss change) bool {
	e, window := &a.evidence, a.config.SenseTime
	return now-e.passedAt <= window && (e.lostAt >= e.passedAt || loss.timeMS <= e.passedAtMS+uint64(window.Milliseconds()))
}

// isApartFromLatestPassage reports that no other device can take the latest passage and loss for one trip. Such a device
// would count one passage, even of two faults. Its report time is below half of the sense time.
func (a *Adapter) isApartFromLatestPassage(loss change) bool {
	minAge := a.config.SenseTime + a.config.SenseTime/2 + a.points.ReportTime
	return loss.timeMS > a.evidence.passedAtMS+uint64(minAge.Milliseconds())
}

func (e *evidence) isFlagged() bool {
	return e.isOn[pointmap.Fault] || e.isOn[pointmap.FaultForward] || e.isOn[pointmap.FaultReverse]
}

// getFlaggedUntil returns the value of durableState.FlaggedUntil.
func (e *evidence) getFlaggedUntil() time.Duration {
	if e.isFlagged() {
		return stillFlagged
	}
	return max(e.flaggedAt, e.clearedAt)
}

// resumeFlags takes the flags of the first poll. An earlier process may have reset one under fault current.
func (a *Adapter) resumeFlags(now time.Duration) {
	e := &a.evidence
	for _, name := range flagSignals {
		e.isOn[name] = a.points.MayBeOn(name, a.image.values)
	}
	if e.clearedAt = min(a.durable.FlaggedUntil, now); a.durable.FlaggedUntil == 0 {
		e.clearedAt = now
	}
}

// getOverlapTime returns for how long after a flag a loss of voltage may be due to the same current.
func (a *Adapter) getOverlapTime() time.Duration {
	return max(a.points.ClearingTime+a.config.SenseTime, exitWindowCount*switchio.GetGroupWindow(a.config.SenseTime))
}

// findAmbiguity tells why the fault flags do not show whether current passed at a loss of voltage, or returns "".
func (a *Adapter) findAmbiguity(now time.Duration, changes []change) string {
	e, window, last := &a.evidence, a.config.SenseTime, &a.durable.Reading.Event
	overlapTime := a.getOverlapTime()
	hasPassage, hasReturn := slices.ContainsFunc(changes, change.isPassage), slices.ContainsFunc(changes, change.isReturn)
	lossIndex := slices.IndexFunc(changes, change.isLoss)
	switch {
	case hasPassage && !hasReturn && last.Live == [2]bool{}:
		return "a fault flag rose more than report_ms after the loss of voltage"
	case hasPassage && hasRepeatedLoss(changes):
		return "voltage was lost twice with one rise of a fault flag"
	case hasPassage || lossIndex < 0:
	case a.isWithLatestPassage(now, changes[lossIndex]) && e.sharesSupplyWithPassage(changes): // The same trip.
	case a.faultMeter.hasFaultEnded && a.isApartFromLatestPassage(changes[lossIndex]):
	case e.isFlagged() || now-e.flaggedAt <= window:
		return "voltage was lost while a fault flag was still set"
	case now-e.passedAt <= overlapTime && e.lostAt < e.passedAt:
		return "a fault flag rose more than sense_ms before the loss of voltage"
	case now-e.clearedAt <= overlapTime && e.lostAt < e.clearedAt:
		return "a fault flag may have been reset shortly before the loss of voltage"
	}
	return ""
}

// sharesSupplyWithPassage reports that each loss in changes ends the supply that had the latest passage. The other side
// may have its voltage back by then, as the supply side of a switch that has tripped on a bolted fault.
func (e *evidence) sharesSupplyWithPassage(changes []change) bool {
	isOpen := e.isPassageOpen
	for _, c := range changes {
		if side := slices.Index(voltageSignals, c.signal); c.isReturn() {
			isOpen[side] = false
		} else if c.isLoss() && !isOpen[side] {
			return false
		}
	}
	return true
}

// hasRepeatedLoss reports that one side loses its voltage more than once in changes.
func hasRepeatedLoss(changes []change) bool {
	return slices.ContainsFunc(voltageSignals, func(side pointmap.SignalName) bool {
		isLoss := func(c change) bool { return c.signal == side && !c.isOn }
		return slices.ContainsFunc(changes[slices.IndexFunc(changes, isLoss)+1:], isLoss)
	})
}
