package plant

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// OperationKind selects what an Operation does.
type OperationKind uint8

// The operations, with the Operation fields that each uses.
const (
	OperationRefresh        OperationKind = iota // Target: a segment whose currents are recomputed
	OperationRefreshFeeder                       // Target: the breaker of a feeder whose currents are recomputed
	OperationStartMove                           // Target: a switch; Request, TravelNumber
	OperationMove                                // Target: a switch; Request, TravelNumber, Elapsed
	OperationFault                               // Target: a segment; Bus, Event, ClearsAfter
	OperationEndFault                            // Target: a segment; Bus, Event
	OperationRepair                              // Target: a segment; Bus
	OperationTrip                                // Target: a segment; Bus
	OperationLoadChange                          // Target: a segment; Bus (empty for the whole feeder), Event, Factor
	OperationEndLoadChange                       // Target: a segment; Event
	OperationStartReclose                        // Target: a switch whose dead time ends; TimerNumber
	OperationReclose                             // Target: a switch; TimerNumber
	OperationEndSequence                         // Target: a switch that has stayed closed; TimerNumber
	OperationBlock                               // Target: a switch; Request
	OperationBattery                             // Target: a switch whose battery may be empty or full
	OperationProtectionFail                      // Target: a switch; HoldChange
	OperationSourceLoss                          // Target: a source's bus; HoldChange
)

// Operation is one atomic change to the plant.
type Operation struct {
	Kind   OperationKind
	Target Ref
	Bus    string
	Event  int
	Factor float64
	// ClearsAfter is that of the scenario's event.
	ClearsAfter int
	// HoldChange is 1 at the start of a failure, and -1 at its end.
	HoldChange int
	// TimerNumber must equal Reclosing.TimerNumber for the operation to have an effect.
	TimerNumber uint64
	// Request describes a move. Its Cause is CauseManual for a move by hand.
	Request switchio.Request
	// TravelNumber counts the travels of the switch's mechanism.
	TravelNumber uint64
	// Elapsed is the time from the start of the mechanism to the submission.
	Elapsed time.Duration
	// SubmittedAt counts from time 0. Feeders.Submit sets it.
	SubmittedAt time.Duration
}

// Message goes from feeder to feeder, in order and without loss. Exactly one
// of Acquire, Release and Sag is set.
type Message struct {
	To      grid.FeederIndex
	Acquire *Acquire
	Release *Release
	// Sag announces a fault on another feeder of the same source.
	Sag bool
}

// Acquire is a transaction on its way through the feeders that it must lock.
type Acquire struct {
	Operation Operation
	// Required is ascending, which rules out deadlock. Locked covers a prefix of it.
	Required []grid.FeederIndex
	Locked   []Feeder
}

// Release ends a lock.
type Release struct {
	// State is the new state, or nil if the transaction needed more locks and changed nothing.
	State  *State
	Senses []Sense
}

// Sense tells a switch, in one update, all that a transaction changed for it.
// The switch then senses each part with its own delay.
type Sense struct {
	Switch grid.SwitchIndex
	// State is nil in a Sense that only reports a sag.
	State *SwitchState
	// Moved is the cause of the move, if the contacts moved.
	Moved   switchio.Cause
	Passage switchio.Direction
	Sag     bool
	// Outcome ends the switch's travel with that TravelNumber.
	Outcome      switchio.Outcome
	TravelNumber uint64

	HasFailedRecloseTest bool
	// IsBlockWritten answers the request with BlockRequestID.
	IsBlockWritten bool
	BlockRequestID uint64
}
