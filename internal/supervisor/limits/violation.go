package limits

import (
	"fmt"

	"fenmark.example/fenmark/internal/grid"
)

// Kind identifies the type of limit that a state breaks.
type Kind uint8

// The limit types. The comment gives the type of the element's index.
const (
	FeederRating Kind = iota + 1 // grid.FeederIndex
	SourceRating                 // grid.SourceIndex
	LineRating                   // grid.LineIndex
	SwitchRating                 // grid.SwitchIndex
	LowVoltage                   // grid.BusIndex
	Loop                         // grid.SwitchIndex of a switch that closes a loop or joins two sources
	Divergence                   // grid.FeederIndex; the load flow has no solution
	HighVoltage                  // grid.BusIndex
	MissingPhase                 // grid.BusIndex of a bus that its supply reaches on too few phases
)

// Violation describes one broken limit.
type Violation struct {
	Kind Kind
	// ID identifies the element; Kind gives its type.
	ID string
	// Value and Limit are in kVA for feeders and sources, in A for lines and
	// switches, and in pu for buses.
	Value, Limit float64
	// Segment contains the element, or is the first segment downstream of it.
	Segment grid.SegmentIndex
}

// String returns a sentence that names the element, the value that it would have, and its limit.
func (v *Violation) String() string {
	if v.Kind == HighVoltage {
		return v.formatSentence("", "", "would rise to")
	}
	return v.formatSentence("would carry", "would supply", "would fall to")
}

// FormatPresent is String for a state that exists.
func (v *Violation) FormatPresent() string { return v.formatSentence("carries", "supplies", "is at") }

func (v *Violation) formatSentence(branchVerb, sourceVerb, busVerb string) string {
	switch v.Kind {
	case FeederRating:
		return fmt.Sprintf("feeder %s %s %.0f kVA, above its limit of %.0f kVA", v.ID, branchVerb, v.Value, v.Limit)
	case SourceRating:
		return fmt.Sprintf("source %s %s %.0f kVA, above its limit of %.0f kVA", v.ID, sourceVerb, v.Value, v.Limit)
	case LineRating:
		return fmt.Sprintf("line %s %s %.1f A, above its limit of %.1f A", v.ID, branchVerb, v.Value, v.Limit)
	case SwitchRating:
		return fmt.Sprintf("switch %s %s %.1f A, above its limit of %.1f A", v.ID, branchVerb, v.Value, v.Limit)
	case LowVoltage:
		return fmt.Sprintf("bus %s %s %.4f pu, below its limit of %.4f pu", v.ID, busVerb, v.Value, v.Limit)
	case HighVoltage:
		return fmt.Sprintf("bus %s %s %.4f pu, above its limit of %.4f pu", v.ID, busVerb, v.Value, v.Limit)
	case MissingPhase:
		return fmt.Sprintf("the supply of bus %s lacks one of its phases", v.ID)
	case Loop:
		return fmt.Sprintf("switch %s would be part of a loop or join two sources", v.ID)
	default:
		return fmt.Sprintf("the load flow of feeder %s has no solution", v.ID)
	}
}

// element identifies one limited quantity.
type element struct {
	kind  Kind
	index int32
}

// measurement is the value of one limited quantity in a solved flow.
type measurement struct {
	element
	node         int32
	value, limit float64
}

// isWorse reports whether value is beyond reference, in the direction in which
// the element's limit lies.
func (e element) isWorse(value, reference float64) bool {
	if e.kind == LowVoltage {
		return value < reference*(1-tolerance)
	}
	return value > reference*(1+tolerance)
}

// getID returns the element's id in the network file.
func (e element) getID(model *grid.Model) string {
	switch e.kind {
	case SourceRating:
		return model.Sources[e.index].ID
	case LineRating:
		return model.Lines[e.index].ID
	case SwitchRating, Loop:
		return model.Switches[e.index].ID
	case LowVoltage, HighVoltage, MissingPhase:
		return model.Buses[e.index].ID
	default:
		return model.Feeders[e.index].ID
	}
}
