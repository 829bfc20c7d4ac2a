package observe

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// A heartbeat is no event, but it can confirm or refute a supply that is only derived. So such a supply is derived
// again every recheckInterval, until recheckWindow after the last change in its section.
const (
	recheckInterval    = time.Second
	recheckWindow      = time.Minute
	maxRechecksPerStep = 64
)

// unconfirmedSupplies holds the segments whose logged supply their own switches have not shown.
type unconfirmedSupplies struct {
	rechecks term.Timers[grid.SegmentIndex]
	// until holds the end of each window. An ended one stays until a switch of its segment returns.
	until map[grid.SegmentIndex]time.Duration
	// isRechecking means that no change has caused the present derivation.
	isRechecking bool
}

// awaitConfirmation has the supply of segment derived again.
func (o *Observer) awaitConfirmation(segment grid.SegmentIndex) {
	u := &o.unconfirmed
	if u.until == nil {
		u.until = map[grid.SegmentIndex]time.Duration{}
	}
	if _, isKnown := u.until[segment]; !isKnown || !u.isRechecking {
		u.until[segment] = o.Now + recheckWindow
	}
	if u.isRechecking { // One recheck covers the whole section.
		u.rechecks.Cancel(segment)
	}
	if o.Now < u.until[segment] {
		u.rechecks.Schedule(segment, o.Now+recheckInterval)
	}
}

func (o *Observer) recheckUnconfirmed() {
	u := &o.unconfirmed
	u.rechecks.RunDue(o.Now, term.NewCountBudget(maxRechecksPerStep),
		func(segment grid.SegmentIndex) { o.changed = append(o.changed, segment) })
	u.isRechecking = true
	o.deriveSupply()
	u.isRechecking = false
}

// resumeRechecks has the supply of side derived again, if it was unconfirmed and sw has just returned or fallen silent.
func (o *Observer) resumeRechecks(sw grid.SwitchIndex, side grid.SegmentIndex) {
	if _, isKnown := o.unconfirmed.until[side]; isKnown && o.Contacts.GetSilentSince(sw) == o.Now {
		delete(o.unconfirmed.until, side)
		o.changed = append(o.changed, side)
	}
}
