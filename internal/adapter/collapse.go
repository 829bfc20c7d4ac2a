package adapter

import (
	"slices"

	"fenmark.example/fenmark/internal/adapter/pointmap"
)

// A supply that meets a bolted fault shows no voltage. The supervisor judges only losses of voltage, so it would learn
// nothing of that fault, and close onto it again. The adapter therefore records such a supply as a return and a loss.

// minDeadTimeMS is shorter than any recloser's dead time. A trip that follows a loss sooner belongs to it.
const minDeadTimeMS = 200

func (c change) isClose() bool { return c.signal == pointmap.Closed && c.isOn }

// isDeadOnASide reports that a side has no voltage, pending changes included.
func (e *evidence) isDeadOnASide() bool {
	return !e.isOn[pointmap.FromVoltage] || !e.isOn[pointmap.ToVoltage]
}

// releaseSupplySigns ends the wait of each pending close and flag for a return of voltage.
func (e *evidence) releaseSupplySigns() {
	for index := range e.pending {
		if c := &e.pending[index]; c.isOn {
			c.heldSince = never
		}
	}
}

// insertHiddenSupply adds a return and a loss for each side that changes prove to have been supplied with no voltage.
// A close onto a live side proves that, and so does fault current.
func (a *Adapter) insertHiddenSupply(changes []change) []change {
	e, last := &a.evidence, &a.durable.Reading.Event
	hadVoltage, closeIndex := last.Live, slices.IndexFunc(changes, change.isClose)
	var hasCurrent [2]bool
	for _, c := range changes {
		switch {
		case c.isReturn():
			hadVoltage[slices.Index(voltageSignals, c.signal)] = true
		case c.isPassage():
			hasCurrent = [2]bool{true, true}
		case c.isTrip: // Unless a passage, or a recent loss of that side, stands for its current.
			lacksPassage := e.passedAt < e.lostAt-a.config.SenseTime || c.heldSince-e.passedAt > a.getOverlapTime()
			for side, lostAtMS := range e.lostAtMS {
				hasCurrent[side] = hasCurrent[side] || lacksPassage && c.timeMS > lostAtMS+minDeadTimeMS
			}
		}
	}
	for side, name := range voltageSignals {
		wasSupplied := hasCurrent[side] && (last.Closed || closeIndex >= 0) || closeIndex >= 0 && hadVoltage != [2]bool{}
		if wasSupplied && !hadVoltage[side] { // The loss follows any return of the other side, of the same supply.
			changes = slices.Insert(changes, closeIndex+1, a.createChange(name, true))
			changes = append(changes, a.createChange(name, false))
		}
	}
	return changes
}

// releaseFlagsOfCollapse ends the wait of each pending flag for a return of voltage, if the open switch has closed and
// lost the voltage of its supply side. That supply has collapsed, and the loss cannot wait for a later flag's time.
func (a *Adapter) releaseFlagsOfCollapse() {
	pending := a.evidence.pending
	if a.durable.Reading.Event.Closed || !slices.ContainsFunc(pending, change.isClose) ||
		!slices.ContainsFunc(pending, change.isLoss) || slices.ContainsFunc(pending, change.isReturn) {
		return
	}
	for index := range pending {
		if pending[index].isPassage() {
			pending[index].heldSince = never
		}
	}
}
