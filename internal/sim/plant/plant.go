// Package plant simulates the electrical network: the truth that controllers
// sense and that the trace records. All of it is pure state machines.
//
// Switches holds mechanisms, sensors and latches. Feeders holds contacts,
// voltages, faults, protection and the load flow. Every change to a feeder is a
// transaction that first locks all feeders that it could affect, in ascending
// order. So a line test or an interlock is decided on the exact state, even
// across processes, and the trace is a serial history. Plant joins both
// machines for a simulation in one process.
package plant

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/switchio"
)

// Plant is every switch and feeder of a model, on one clock.
type Plant struct {
	switches   *Switches
	feeders    *Feeders
	translator *Translator
}

// Output is the result of Plant.Flush.
type Output struct {
	Readings []SwitchReading
	Records  []trace.Record
}

// New returns the plant of model in its normal state, under a validated scenario.
func New(model *grid.Model, played *scenario.Scenario, seed uint64) *Plant {
	index, settings := NewIndex(model, played), NewSettings(played, seed)
	feeders := index.BuildFeeders(func(s grid.SwitchIndex) bool { return !model.Switches[s].NormallyOpen })
	var setups []SwitchSetup
	for _, feeder := range feeders {
		setups = append(setups, index.ListSwitches(feeder)...)
	}
	return &Plant{switches: NewSwitches(settings, setups), feeders: NewFeeders(settings, feeders), translator: NewTranslator(index)}
}

// SetTimeZero makes now the origin of the trace and of the load profile.
func (p *Plant) SetTimeZero(now time.Duration) { p.feeders.SetTimeZero(now) }

// Attach connects a controller that has just booted.
func (p *Plant) Attach(_ time.Duration, index grid.SwitchIndex) { p.switches.Attach(index) }

// Request takes a request from the switch's controller.
func (p *Plant) Request(now time.Duration, index grid.SwitchIndex, request switchio.Request) {
	p.switches.HandleRequest(now, index, request)
}

// BeginEvent starts a validated event, or ignores it if it does not concern the plant.
func (p *Plant) BeginEvent(now time.Duration, e *scenario.Event) {
	p.applyEffects(now, p.translator.Translate(e, true))
}

// EndEvent ends the event that BeginEvent was given as the same pointer.
func (p *Plant) EndEvent(now time.Duration, e *scenario.Event) {
	p.applyEffects(now, p.translator.Translate(e, false))
}

func (p *Plant) applyEffects(now time.Duration, effects Effects) {
	for _, change := range effects.Conditions {
		p.switches.ChangeCondition(change)
	}
	for _, operation := range effects.Operations {
		p.feeders.Submit(now, operation)
	}
}

// NextDeadline returns the time at which Flush is next needed without an input.
func (p *Plant) NextDeadline() time.Duration {
	return min(p.switches.NextDeadline(), p.feeders.NextDeadline())
}

// Flush must follow each batch of inputs. The caller owns the result.
func (p *Plant) Flush(now time.Duration) Output {
	switched := p.switches.Flush(now)
	output := Output{Readings: switched.Readings}
	for {
		for _, operation := range switched.Operations {
			p.feeders.Submit(now, operation)
		}
		decided := p.feeders.Flush(now)
		for _, sense := range decided.Senses {
			p.switches.HandleSense(now, sense)
		}
		switched = p.switches.Flush(now) // A sensed voltage can start a close that waited for it.
		output.Readings, output.Records = append(output.Readings, switched.Readings...), append(output.Records, decided.Records...)
		if len(switched.Operations) == 0 {
			return output
		}
	}
}
