// Package grid holds the network file format, its validation, and the indexed
// model that every other package reads.
package grid

import (
	"math"
	"sync"
)

// Element indexes equal the element's index in the network file. Segments are
// numbered in order of their lowest bus index.
type (
	// BusIndex indexes Model.Buses.
	BusIndex int32
	// LineIndex indexes Model.Lines.
	LineIndex int32
	// SwitchIndex indexes Model.Switches.
	SwitchIndex int32
	// SegmentIndex indexes Model.Segments.
	SegmentIndex int32
	// SourceIndex indexes Model.Sources.
	SourceIndex int32
	// FeederIndex indexes Model.Feeders.
	FeederIndex int32
	// SubstationIndex indexes Model.Substations.
	SubstationIndex int32
)

// None is the value of an index that refers to no element.
const None = -1

// Side selects one terminal of a switch or line.
type Side uint8

// The two terminals.
const (
	From Side = 0
	To   Side = 1
)

// Opposite returns the other terminal.
func (s Side) Opposite() Side { return 1 - s }

// SwitchKind is the `kind` field of a switch.
type SwitchKind uint8

// The switch kinds. All but a sectionalizer open on fault current. A fuse has no controller.
const (
	Sectionalizer SwitchKind = iota
	Recloser
	Breaker
	Fuse
)

// Model is a validated, immutable network with defaults applied and references
// resolved. An unlimited rating is +Inf. It is safe for concurrent use.
type Model struct {
	Name         string
	MinVoltagePU float64
	MaxVoltagePU float64
	Buses        []Bus
	Lines        []Line
	Switches     []Switch
	Segments     []Segment
	Sources      []Source
	Feeders      []Feeder
	Substations  []Substation
	// Controllers lists the switches that have a controller, in ascending order.
	Controllers []SwitchIndex
	// TimingSamples has one of Controllers for each distinct combination of `close_ms` and `reclose_s`.
	TimingSamples []SwitchIndex
	// Phases is nil for a balanced network: one with no phase field.
	Phases *PhaseModel

	BusByID        map[string]BusIndex
	SwitchByID     map[string]SwitchIndex
	SourceByID     map[string]SourceIndex
	FeederByID     map[string]FeederIndex
	SubstationByID map[string]SubstationIndex

	radioEntries []radioEntry // by switch
	// addresses and switchByAddress are nil while each address equals its switch index.
	addresses       []uint32
	switchByAddress []SwitchIndex
	digestOnce      sync.Once
	digest          uint64
	adjacencyOnce   sync.Once
	adjacency       Adjacency
}

// Bus is a node with a constant-power load.
type Bus struct {
	ID             string
	KW, KVAR       float64
	GenKW, GenKVAR float64
	Customers      int
	Priority       float64
	X, Y           float64
	HasCoordinates bool
	Segment        SegmentIndex
	Lines          []LineIndex
	Switches       []SwitchIndex

	// listedPower holds the file's kw, kvar, gen_kw and gen_kvar, if its negative generation is part of KW and KVAR.
	listedPower *[4]float64
}

// Line is an ideal transformer at its From bus, followed by a series impedance with optional total charging susceptance.
type Line struct {
	ID         string
	Buses      [2]BusIndex // indexed by Side
	ROhm, XOhm float64
	BMicroS    float64
	// Ratio is the no-load voltage at the To bus over that at the From bus.
	Ratio   float64
	RatingA float64
}

// Switch joins two buses with no impedance.
type Switch struct {
	ID           string
	Kind         SwitchKind
	Buses        [2]BusIndex     // indexed by Side
	Segments     [2]SegmentIndex // indexed by Side
	NormallyOpen bool
	LineTest     bool
	Remote       bool // false: the switch has no controller
	RatingA      float64
	// OpenMS and CloseMS are the switch's own travel times, or nil.
	OpenMS, CloseMS *float64
	Equipment
	// Heads is the feeder whose breaker this switch is, or None.
	Heads FeederIndex
	// Feeder normally supplies the From bus; for a feeder breaker it equals Heads.
	Feeder FeederIndex
	// Substation normally supplies the From bus, and carries the controller's uplink.
	Substation SubstationIndex
}

// IsProtective reports whether the switch trips on fault current.
func (s *Switch) IsProtective() bool { return s.Kind != Sectionalizer }

// SideOf returns the terminal that lies in segment.
func (s *Switch) SideOf(segment SegmentIndex) Side {
	if s.Segments[From] == segment {
		return From
	}
	return To
}

// Across returns the segment on the other side of the switch from segment.
func (s *Switch) Across(segment SegmentIndex) SegmentIndex {
	return s.Segments[s.SideOf(segment).Opposite()]
}

// Segment is a maximal set of buses joined by lines. Its first bus names it.
type Segment struct {
	Buses     []BusIndex
	Switches  []SwitchIndex // boundary switches, ascending
	KW, KVAR  float64
	Weight    float64 // sum of kW times priority
	Customers int
	// Source is the source whose bus lies in this segment, or None.
	Source SourceIndex
	// Feeder supplies the segment in the normal state; None for a source's segment.
	Feeder FeederIndex
}

// Source is a substation transformer.
type Source struct {
	ID         string
	Bus        BusIndex
	Segment    SegmentIndex
	Substation SubstationIndex
	KV         float64
	VoltagePU  float64
	RatingKVA  float64
	ROhm, XOhm float64
	NoLoadKW   float64
	Feeders    []FeederIndex
}

// Feeder is a breaker and what it supplies in the normal state.
type Feeder struct {
	ID        string
	Breaker   SwitchIndex
	Source    SourceIndex
	RatingKVA float64
	Segments  []SegmentIndex // normal state, parents before children
	Switches  []SwitchIndex  // those whose Feeder is this one, ascending
}

// Substation groups sources and the controllers that share one radio collector.
type Substation struct {
	ID       string
	Sources  []SourceIndex
	Switches []SwitchIndex // those whose Substation is this one, ascending
}

// GetSegmentOfBus returns the segment of the bus with the given id, which must exist.
func (m *Model) GetSegmentOfBus(id string) SegmentIndex { return m.Buses[m.BusByID[id]].Segment }

// SegmentID returns the id of the segment's first bus, which names the segment.
func (m *Model) SegmentID(segment SegmentIndex) string {
	return m.Buses[m.Segments[segment].Buses[0]].ID
}

// SumNominalKVA returns the sum of the apparent nominal loads of the segments of feeder.
func (m *Model) SumNominalKVA(feeder FeederIndex) (kva float64) {
	for _, segment := range m.Feeders[feeder].Segments {
		kva += math.Hypot(m.Segments[segment].KW, m.Segments[segment].KVAR)
	}
	return kva
}
