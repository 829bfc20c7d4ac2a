package estimate

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/zone"
)

// Records supplies the logged observations. All of its times are log times or, where
// stated, times on one switch's cabinet clock.
type Records interface {
	GetSwitchRecord(grid.SwitchIndex) SwitchRecord
	GetSegmentRecord(grid.SegmentIndex) SegmentRecord
	// ListTests returns the failed and the unanswered line tests that may have reached the segment.
	ListTests(grid.SegmentIndex) []Test
}

// Settings describes the equipment.
type Settings struct {
	// SenseTime is the longest that a switch takes to sense a change.
	SenseTime time.Duration
	// Protection clears a fault in MinTripTime to MaxTripTime. Once a supply has outlasted UsualTripTime, a line test may follow.
	MinTripTime, UsualTripTime, MaxTripTime time.Duration
	// Laterals indexes the model.
	Laterals zone.LateralIndex
}

// Anchor orders one reading of a cabinet clock and one log time.
type Anchor struct {
	LogTime, CabinetTime time.Duration
	// IsArrival means that the cabinet's reading came first. Otherwise the log time did.
	IsArrival bool
}

// SegmentRecord is what is known about one segment, apart from its switches' events.
type SegmentRecord struct {
	// RepairedAt is when it was last reported free of faults, or 0.
	RepairedAt time.Duration
	// LostTestBefore, unless 0, follows a line test that may have failed on the segment, and of which no record is left.
	LostTestBefore time.Duration
	// Candidates lists the switches that a fault in the segment may have tripped unseen since RepairedAt.
	Candidates []Candidate
	// Carried, unless nil, stands in for events that have been dropped.
	Carried *CarriedFinding
}

// Observation is what one switch has reported.
type Observation struct {
	// Events starts with a state whose past is unknown, and so does each run after a gap in the sequence
	// numbers. Its loss counts are the outage numbers of the two segments. It is empty for a switch that has never reported.
	Events  []switchio.Event
	Anchors []Anchor
	// CompleteUntil is the cabinet time up to which no later event exists.
	CompleteUntil time.Duration
}

// SwitchRecord is all that is known about one switch.
type SwitchRecord struct {
	Observation
	// The first StatusAnchorCount of StatusAnchors follow Anchors.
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
	// ClosedSince, unless 0, is a time from which the record of an earlier cabinet showed the switch closed. No command has closed it between the two records.
	ClosedSince time.Duration
	// IsMoving means that the mechanism was in motion at CompleteUntil.
	IsMoving bool
	// IsSilent means that the controller does not answer now. IsUnreachable means that it has
	// not for so long that a working link is ruled out. Both hold with no controller.
	IsSilent, IsUnreachable bool
	// MayBeSilent also holds for a controller that has sent no status since its silence timeout restarted, as after an election.
	MayBeSilent bool
	// HasLineTest is that of the model too. A switch that only reports one may test a line, but is not relied on to.
	HasLineTest, ReportsLineTest bool
	HasBadIndicator              bool
	// MayHaveTripped means that it is an unmarked candidate of a lateral incident, and HasBlown that it is the only one.
	MayHaveTripped, HasBlown bool
	// ExaminedSequence is that of the last event whose passage ExaminePassages has examined.
	ExaminedSequence uint64
	// IsHeld means that a person opened the switch, and IsHeldByOperator that this was at an operator's request.
	IsHeld, IsHeldByOperator bool
	// OperatorOpenEpoch is that of the latest open that an operator commanded, or 0.
	OperatorOpenEpoch uint64
	// MayHaveLostCommand means that log entries may be lost, and that the controller has not been heard since, or has events that are not logged.
	MayHaveLostCommand bool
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
	// LastOpenAt is, for a mark, the LogTime of the sighting as open that it replaced, or 0.
	LastOpenAt time.Duration
	// IsUnexamined means, for a mark on an ordinary lateral, that a lateral incident from before it may be unreported.
	IsUnexamined bool
}

// Command is a released command with no known result.
type Command struct {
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

// Test is a close that failed its line test, or whose controller has not said whether it did.
type Test struct {
	ID uint64
	// Switch is grid.None once a change of the model has removed it.
	Switch grid.SwitchIndex
	// Segments are those that the close was admitted to energize, the adjacent one first.
	Segments []grid.SegmentIndex
	// Certain lists segments that it is known to have reached, where the observations that showed this are gone.
	Certain []grid.SegmentIndex
	// Passed lists segments that cannot have failed it, since they had supply afterwards with no repair before that.
	Passed       []grid.SegmentIndex
	IsUnanswered bool
	// LaterEpochs are those of opens that were released after it.
	LaterEpochs []uint64
	// It happened between the log times ReleasedAt and SettledAt, and was sensed at CabinetTime, unless that is 0.
	ReleasedAt, SettledAt, CabinetTime time.Duration
}
