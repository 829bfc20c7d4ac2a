package timeline

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/zone"
)

// Records supplies the logged observations. Its times are log times or, where stated, times on a cabinet's clock.
type Records interface {
	GetSwitchRecord(grid.SwitchIndex) SwitchRecord
	// IsUndisturbed is the method of the SwitchRecord, which it need not build.
	IsUndisturbed(grid.SwitchIndex) bool
}

// Settings describes the equipment.
type Settings struct {
	// SenseTime is the longest that a switch takes to sense a change.
	SenseTime time.Duration
	// MaxTripTime is the longest that protection takes to clear a fault.
	MaxTripTime time.Duration
	// Now is the present log time.
	Now time.Duration
	// Laterals indexes the model.
	Laterals zone.LateralIndex
}

// Anchor orders one reading of a cabinet clock and one log time.
type Anchor struct {
	LogTime, CabinetTime time.Duration
	// IsArrival means that the cabinet's reading came first. Otherwise the log time did.
	IsArrival bool
}

// Observation is what one switch has reported.
type Observation struct {
	// Events starts with a state whose past is unknown, and so does each run after a gap in the sequence numbers.
	// Its loss counts are the outage numbers of the two segments. It is empty for a switch that has never reported.
	Events  []switchio.Event
	Anchors []Anchor
	// CompleteUntil is the cabinet time up to which no later event exists.
	CompleteUntil time.Duration
}

// SwitchRecord is all that is known about one switch.
type SwitchRecord struct {
	Observation
	// The first StatusAnchorCount of StatusAnchors come from the newest status, and are not logged.
	StatusAnchors     [2]Anchor
	StatusAnchorCount int
	// UnloggedTime is the time by which a status that is not logged has advanced CompleteUntil.
	UnloggedTime time.Duration
	// Age bounds the time since CompleteUntil, if HasAge is set.
	Age    time.Duration
	HasAge bool
	// ExpectedAge is Age without its allowance for the drift of the clocks, or 0.
	ExpectedAge time.Duration
	// IsClosed is the position of a switch with neither Events nor a Sighting.
	IsClosed bool
	Sighting *Sighting
	// SightingDroppedAt, unless 0, is when an earlier Sighting was dropped. The switch may have moved until then.
	SightingDroppedAt time.Duration
	Command           *Command
	// ClosedSince, unless 0, is a time from which the record of an earlier cabinet showed the switch closed.
	// No command has closed it between the two records.
	ClosedSince time.Duration
	// ClosedUntil, unless 0, follows the last time at which it may have been closed before its present position.
	ClosedUntil time.Duration
	// IsUnsettled means that a crew may have moved it with no report, under a switching order opened at OrderedAt.
	IsUnsettled bool
	OrderedAt   time.Duration
	// IsMoving means that the mechanism was in motion at CompleteUntil.
	IsMoving bool
	// IsSilent means that the controller does not answer now. IsUnreachable means that it has
	// not for so long that a working link is ruled out. Both hold with no controller.
	IsSilent, IsUnreachable bool
	// MayBeSilent also holds for a controller that has sent no status since its silence timeout restarted.
	MayBeSilent bool
	// HasLineTest is that of the model too. A switch that only reports one may test a line, but is not relied on to.
	HasLineTest, ReportsLineTest bool
	HasBadIndicator              bool
	// IndicatorUnusableUntil, unless 0, follows the last time at which the indicator was marked bad or was absent.
	IndicatorUnusableUntil time.Duration
	// MayHaveTripped means that it is an unmarked candidate of a lateral incident, and HasBlown that it is the only one.
	MayHaveTripped, HasBlown bool
	// ExaminedSequence is that of the last event whose passage has been examined for a lateral incident.
	ExaminedSequence uint64
	// IsHeld means that a person opened the switch, and IsHeldByOperator that this was at an operator's request.
	IsHeld, IsHeldByOperator bool
	// OperatorOpenEpoch is that of the latest open that an operator commanded, or 0.
	OperatorOpenEpoch uint64
	// MayHaveLostCommand means that log entries may be lost, and that the controller has not been heard since, or has
	// events that are not logged.
	MayHaveLostCommand bool
}

// IsUndisturbed reports a closed switch with no events and no sighting that has not blown, as nearly every fuse is.
func (r *SwitchRecord) IsUndisturbed() bool {
	return r.IsClosed && len(r.Events) == 0 && r.Sighting == nil && !r.HasBlown
}

// Sighting is a position that the neighbours' voltages proved, or that a person reported.
type Sighting struct {
	IsClosed bool
	// HasTripped means that a protective switch has opened, and that neither a command nor a person explains it.
	HasTripped bool
	// HasStayedOpen means that a close in doubt provably never happened.
	HasStayedOpen bool
	// IsByCommand means that an open under load had been commanded.
	IsByCommand bool
	LogTime     time.Duration
	// LastOpenAt is, for a mark, the LogTime of the sighting as open that it replaced, or 0. An open mark that
	// replaced an open position with no sighting has its own.
	LastOpenAt time.Duration
	// IsUnexamined means, for a mark on an ordinary lateral, that a lateral incident from before it may be unreported.
	IsUnexamined bool
}

// Command is a released command with no known result.
type Command struct {
	// MayCloseByHand means that a person may have closed the switch, whatever the voltages of its sides.
	MayCloseByHand bool
	// CanClose and CanOpen both hold for the commands that a lost log entry may have released.
	CanClose, CanOpen bool
	// CanCloseDead means that the close may need no supply.
	CanCloseDead bool
	// CanInterrupt means that the open may happen under load.
	CanInterrupt bool
	// IsOperatorOpen means that an operator asked for the open.
	IsOperatorOpen bool
	// Target is the segment that a close energizes, or grid.None if it may be either.
	Target grid.SegmentIndex
	// HasLoggedClose means that the log holds one of the closes, although a lost entry leaves Target unknown.
	HasLoggedClose bool
	// The contacts can move only from the log time ReleasedAt to SettledAt.
	ReleasedAt, SettledAt time.Duration
}
