// Package switchio defines the wiring between a controller and its switch: all
// that a controller can sense or actuate. Real hardware can implement it.
//
// A controller and its switch share one cabinet and read one monotonic clock.
// A cabinet delivers readings only while no other can move the switch.
// The link is ordered and lossless while the controller is attached. Attaching
// discards the unhandled requests of any earlier attachment, increments
// Reading.Number, and delivers one Reading for each retained event, oldest first.
//
// A Reading holds only what the switch has sensed, and its times are the times
// of sensing. The contacts and each side's voltage are sensed separately, each
// up to sense_ms late, so the effects of one trip arrive in separate readings,
// in any order. The changes of one quantity stay in order. Passage and sag
// arrive in a reading of their own, before the loss of voltage that follows.
// Only with sense_ms 0 does one reading hold all the effects of a trip.
package switchio

import (
	"math"
	"time"
)

// Direction is the direction of fault current through a switch.
type Direction uint8

// The passage directions.
const (
	NoPassage Direction = iota
	Forward             // from the `from` terminal to the `to` terminal
	Reverse
	Undirected // the indicator cannot tell the direction
)

// Cause tells what last moved the contacts.
type Cause uint8

// The causes of a move.
const (
	CauseNone Cause = iota
	CauseProtection
	CauseGrant
	CauseCommand
	CauseManual
	CauseReclose // protection closed the switch after a dead time
)

// RecloseState is the state of a switch's own reclosing. It is always RecloseIdle in a switch that does not reclose.
type RecloseState uint8

// The reclosing states. A change that comes with a move is sensed in the same reading as the contacts.
const (
	RecloseIdle RecloseState = iota
	// RecloseInSequence lasts from a trip until the lockout, or until the switch has stayed closed for reset_s.
	// While such a switch is open, it may close by itself.
	RecloseInSequence
	// RecloseLockedOut lasts until a command or a person closes the switch.
	RecloseLockedOut
)

// Outcome is the result of a Request.
type Outcome uint8

// The request outcomes.
const (
	OutcomeNone           Outcome = iota
	OutcomeMoving                 // the mechanism has started
	OutcomeDone                   // the contacts reached, or already had, the position
	OutcomeExpired                // Deadline passed before the mechanism could start
	OutcomeLocal                  // the selector is on local
	OutcomeBusy                   // the mechanism was already moving
	OutcomeNoMotion               // the coil was pulsed and nothing moved
	OutcomeLive                   // a close had both sides live at its start or in its travel, or a DeadClose or an OnlyIfDead open found a live side
	OutcomeLineTestFailed         // the line test found a fault, and the switch stayed open
	OutcomeDead                   // a close had no supply at its start, or lost it in its travel, and the switch stayed open
	OutcomeWaiting                // an AwaitSupply close waits for voltage
	OutcomeCancelled              // a Cancel or an attachment ended that wait
)

// UnknownInhibitVersion is the Reading.InhibitVersion of a switch that may have lost its register, until the next write.
const UnknownInhibitVersion = math.MaxUint64

// Reading is the state of the switch. All of it outlives the controller.
type Reading struct {
	// Number increases with every change to a field other than CurrentA and InhibitVersion.
	Number uint64
	// Cabinet is nonzero, and changes whenever Number, the events or the cabinet clock restart.
	Cabinet uint32
	// Event is the latest event, and so holds the position and the voltages. Each event is delivered in a reading of its own.
	Event Event
	// IsReplay marks a reading that only delivers an earlier Event after an attachment.
	IsReplay bool
	// Moving holds during a travel, and while a close waits for supply.
	Moving   bool
	Local    bool
	LineTest bool // the switch tests the line before it closes
	// Limitations changes only at an attachment.
	Limitations Limitations
	CurrentA    float32
	// SagCount counts voltage sags.
	SagCount uint32
	// RequestID and Outcome describe the latest request that the switch handled.
	// A request refused as busy does not replace them. A travel ends, with its
	// outcome, in the reading that senses the contacts.
	RequestID uint64
	Outcome   Outcome
	// InhibitVersion is a retained register that only the controller writes: the
	// version of the grant that forbids isolation, 0, or UnknownInhibitVersion.
	InhibitVersion uint64

	Reclose RecloseState
	// RecloseBlocked means that the switch will not close by itself. The switch keeps
	// it through every failure, a change of Cabinet included.
	RecloseBlocked bool
	// BlockRequestID and BlockOutcome describe the latest answered request with WritesBlock. The outcome
	// is OutcomeDone, in the reading that holds the new RecloseBlocked, or OutcomeExpired or OutcomeLocal.
	BlockRequestID uint64
	BlockOutcome   Outcome

	// OnBattery means that the cabinet has no supply from either side, and a battery that can run out.
	OnBattery bool
	// BatteryEmptyAt is the cabinet time at which that battery will be empty, or 0 if it is unknown or not in use.
	BatteryEmptyAt time.Duration

	// ValidUntil is the cabinet time from which the switch's state is unknown, unless another reading has come.
	// It is 0 if the link delivers every change. Number does not cover it.
	ValidUntil time.Duration
}

// Request asks the mechanism to move. An open also locks out a switch that recloses, even if it is already open.
type Request struct {
	// ID is unique across controller boots.
	ID    uint64
	Close bool
	// DeadClose makes a close start only with both sides dead. It tests nothing,
	// and completes whatever happens meanwhile. Any other close starts only with
	// SupplySide live and the other side dead, and fails if either changes during its travel.
	// A switch with a `start` interlock makes all its voltage checks at the start, OnlyIfDead included, and then
	// completes.
	DeadClose bool
	// SupplySide is 0 for `from` and 1 for `to`.
	SupplySide uint8
	// AwaitSupply makes a close wait until Deadline for voltage on SupplySide, and start
	// as that is sensed. The switch reads as Moving meanwhile.
	AwaitSupply bool
	// Cancel ends the wait of the request with this ID instead, unless its mechanism has started.
	Cancel bool
	// OnlyIfDead aborts an open if either side is live when the contacts would part.
	OnlyIfDead bool
	// Deadline is the latest cabinet time at which the mechanism may start.
	Deadline time.Duration
	// Cause, Epoch, Plan and Probe label the move in the switch's event record.
	Cause Cause
	Epoch uint64
	Plan  uint64
	Probe bool
	// WritesInhibit makes this a write of Reading.InhibitVersion instead, which
	// the switch never refuses, and which ignores the other fields.
	WritesInhibit  bool
	InhibitVersion uint64
	// WritesBlock makes this a write of Reading.RecloseBlocked instead, which uses ID, Deadline and Epoch. The
	// controller fences it like a move. It needs no mechanism, so a moving or stuck switch takes it.
	// Blocking a switch that is open in a sequence locks it out.
	WritesBlock    bool
	RecloseBlocked bool
}
