package plant

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// Ref locates a segment or a switch: its feeder, and its index in that feeder's Layout.
type Ref struct {
	Feeder grid.FeederIndex
	Index  int32
}

// isSource reports whether r is a source's bus. That belongs to the feeder of its first
// switch, or to none if it has no switch.
func (r Ref) isSource() bool { return r.Index < 0 }

// getSourceIndex returns the index of a source's bus in Layout.SourceBuses.
func (r Ref) getSourceIndex() int32 { return ^r.Index }

// Feeder is all that is known of one feeder. It travels with the feeder's lock.
type Feeder struct {
	Layout *Layout
	State  *State
}

// Layout is the immutable part of a feeder: the segments that it supplies in
// the normal state, and the switches whose `from` bus it supplies.
type Layout struct {
	Index       grid.FeederIndex
	Source      grid.SourceRecord
	Siblings    []grid.FeederIndex // the source's other feeders
	Breaker     int32              // index in Switches
	Segments    []SegmentLayout
	Switches    []SwitchLayout
	SourceBuses []SourceBus
}

// SegmentLayout holds the elements of one segment.
type SegmentLayout struct {
	Buses    []grid.BusRecord
	Lines    []grid.LineRecord
	Switches []Ref // the boundary switches
}

// SwitchLayout holds the connections of one switch, indexed by grid.Side.
type SwitchLayout struct {
	Index      grid.SwitchIndex
	ID         string
	Protective bool
	LineTest   bool
	Buses      [2]string
	Segments   [2]Ref
	// Phases is the switch's `phases` field.
	Phases string
	// IsFuse is also set for a recloser with no controller.
	IsFuse, FuseSaving, HasStartInterlock bool
	DeadTimes                             []time.Duration
	// CloseTime and ResetTime are set only with DeadTimes.
	CloseTime, ResetTime time.Duration
	// BatteryTime is 0 for an unlimited battery.
	BatteryTime time.Duration
}

// State is the mutable part of a feeder. Only the holder of the feeder's lock
// changes it. Its times count from time 0.
type State struct {
	// Clock is the timestamp of the last transaction that locked the feeder.
	Clock       time.Duration
	Segments    []SegmentState
	Switches    []SwitchState
	SourceBuses []SourceState
	Travels     []Travel
	Faults      []Fault
	LoadChanges []LoadChange
}

// SegmentState is the supply of one segment.
type SegmentState struct {
	Live      bool
	DeadSince time.Duration
	ColdLoads []ColdLoad
}

// ColdLoad is the load multiplier that one re-energization caused.
type ColdLoad struct {
	Factor float64
	Until  time.Duration
}

// SwitchState is the electrical state of one switch.
type SwitchState struct {
	Closed   bool
	Live     [2]bool
	CurrentA float32
	// Flow is the direction in which the switch supplies load, if it does.
	Flow switchio.Direction
	// FaultFlow is the direction of a fault current, and IsCollapsed marks a live side whose voltage that has removed.
	// Both are zero unless Settings.Devices shows them.
	FaultFlow   switchio.Direction
	IsCollapsed [2]bool
	// IsSourceLost marks a side that is the bus of a lost source.
	IsSourceLost [2]bool
	// ProtectionFailureCount is the number of protection_fail events in force.
	ProtectionFailureCount int
	Reclosing              Reclosing
	Battery                Battery
}

// Travel is the latest move of one switch that has passed the interlock at its start, and has not ended.
type Travel struct {
	Switch       int32 // index in State.Switches
	TravelNumber uint64
	StartedAt    time.Duration
	// Live holds the voltages at the start. Refusal is set when they first change.
	Live    [2]bool
	Refusal switchio.Outcome
}

// Fault is a short circuit on one bus.
type Fault struct {
	Bus     string
	Segment int32
	Holds   []FaultHold
	// Energized is true while fault current flows; protection then trips at TripAt.
	Energized bool
	TripAt    time.Duration
}

// FaultHold is a scenario event that holds a fault.
type FaultHold struct {
	Event int
	// ClearsAfter is the number of further trips and failed reclose tests that end the hold, or 0 for no limit.
	ClearsAfter int
}

// LoadChange multiplies the load of one bus, or of the whole feeder if Bus is empty.
type LoadChange struct {
	Event  int
	Bus    string
	Factor float64
}
