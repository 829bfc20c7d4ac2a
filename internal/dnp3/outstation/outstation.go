// Package outstation is a DNP3 outstation toward one master, as a pure state machine. It serves simulated
// devices, and so offers only what a real one does: events that vanish once confirmed, and a select timeout.
package outstation

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/dnp3/link"
)

// maxObjectsSize keeps a fragment, with its header and one more value, within the 2,048 bytes of level 2.
const maxObjectsSize = 2020

// Config describes a device.
type Config struct {
	Address, MasterAddress        uint16
	SelectTimeout, ConfirmTimeout time.Duration
	// MaxEventCount is the capacity of the event buffer, which discards its oldest event when full.
	MaxEventCount int
	// ClockOffset is added to the state machine's time to date an event.
	ClockOffset time.Duration
	// HandleControl checks a control, and carries it out if isOperate is set.
	HandleControl func(now time.Duration, control application.Control, isOperate bool) application.ControlStatus
}

// Outstation is one boot of a device. Its events are all of class 1. It is not safe for concurrent use.
type Outstation struct {
	config  Config
	station link.Station
	values  []application.Value
	events  []application.Value
	// discardedCount is the number of events, confirmed or not, that have left the buffer.
	discardedCount int
	indications    application.Indications

	isUnsolicitedEnabled bool
	unsolicitedSequence  application.Sequence
	// unconfirmed is the fragment that awaits its confirmation, or nil.
	unconfirmed *sentFragment
	// deferredRead waits for the confirmation of an unsolicited response.
	deferredRead *application.Fragment
	selection    *selection
}

type sentFragment struct {
	application.Fragment
	deadline time.Duration
	// eventEnd is the discardedCount that the confirmation brings about.
	eventEnd int
	// remainder holds the values of the response's later fragments.
	remainder []application.Value
}

// New returns an outstation that has just restarted with the given static values.
func New(config Config, values []application.Value) *Outstation {
	return &Outstation{
		config: config, values: slices.Clone(values), indications: application.DeviceRestart,
		station: link.Station{LocalAddress: config.Address, RemoteAddress: config.MasterAddress},
	}
}

// ResetStream discards what belongs to a stream that has ended. Unconfirmed events stay.
func (o *Outstation) ResetStream() {
	o.station.Reset()
	o.unconfirmed, o.deferredRead, o.selection = nil, nil, nil
}

// SetValue updates a point that New was given. A change adds an event if value.IsEvent is set.
func (o *Outstation) SetValue(now time.Duration, value application.Value) {
	static := &o.values[slices.IndexFunc(o.values, func(v application.Value) bool { return v.Point == value.Point })]
	if static.Number == value.Number && static.Quality == value.Quality {
		return
	}
	if static.Number, static.Quality = value.Number, value.Quality; !value.IsEvent {
		return
	}
	value.TimeMS, value.HasTime = uint64((now + o.config.ClockOffset).Milliseconds()), true
	if o.events = append(o.events, value); len(o.events) > o.config.MaxEventCount {
		o.discardEvents(o.discardedCount + 1)
		o.indications |= application.EventOverflow
	}
}

func (o *Outstation) discardEvents(end int) {
	count := max(end-o.discardedCount, 0)
	o.events, o.discardedCount = o.events[count:], o.discardedCount+count
}

// NextDeadline returns when Flush must next be called.
func (o *Outstation) NextDeadline() time.Duration {
	if o.unconfirmed == nil {
		return math.MaxInt64
	}
	return o.unconfirmed.deadline
}

// Flush returns the bytes to write. The runtime calls it after each input, and at NextDeadline.
func (o *Outstation) Flush(now time.Duration) []byte {
	if now >= o.NextDeadline() {
		o.unconfirmed = nil
	}
	switch read := o.deferredRead; {
	case o.unconfirmed != nil:
	case read != nil:
		o.handleRequest(now, read)
	case o.isUnsolicitedEnabled && len(o.events) > 0:
		o.unsolicitedSequence = o.unsolicitedSequence.Next()
		o.sendValues(now, application.Fragment{
			Function:      application.UnsolicitedResponse,
			IsFirst:       true,
			IsUnsolicited: true,
			Sequence:      o.unsolicitedSequence,
		}, slices.Clone(o.events), o.discardedCount)
	}
	return o.station.TakeOutput()
}

// sendValues sends f with as many of values as fit. Their events follow the one with the ordinal eventStart.
func (o *Outstation) sendValues(now time.Duration, f application.Fragment, values []application.Value, eventStart int) {
	eventEnd := eventStart
	for ; len(values) > 0 && len(f.Objects) < maxObjectsSize; values = values[1:] {
		if f.Objects = application.AppendValue(f.Objects, values[0]); values[0].IsEvent {
			eventEnd++
		}
	}
	if f.IsUnsolicited { // An unsolicited response has one fragment.
		values = nil
	}
	f.IsFinal, f.NeedsConfirm = len(values) == 0, len(values) > 0 || eventEnd > eventStart
	f.Indications |= o.indications
	if eventEnd < o.discardedCount+len(o.events) {
		const class1Pending = 0x0002
		f.Indications |= class1Pending
	}
	if f.NeedsConfirm {
		o.unconfirmed = &sentFragment{f, now + o.config.ConfirmTimeout, eventEnd, values}
	}
	o.station.SendFragment(f.Encode())
}

func (o *Outstation) handleConfirm(now time.Duration, confirm *application.Fragment) {
	sent := o.unconfirmed
	if sent == nil || sent.Sequence != confirm.Sequence || sent.IsUnsolicited != confirm.IsUnsolicited {
		return
	}
	o.unconfirmed = nil
	o.discardEvents(sent.eventEnd)
	o.indications &^= sent.Indications & application.EventOverflow
	if len(sent.remainder) > 0 {
		next := application.Fragment{Function: application.Response, Sequence: sent.Sequence.Next()}
		o.sendValues(now, next, sent.remainder, sent.eventEnd)
	}
}
