package fleet

import (
	"errors"
	"time"

	"fenmark.example/fenmark/internal/controller/host"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/device"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/sim/radio"
	"fenmark.example/fenmark/internal/util/posix"
)

var errNotRunning = errors.New("the field processes are not running")

// SetTimeZero sets the origin of the trace and of the load profile. The first
// call also copies the disks that the scenario restores. A later one corrects
// the origin for drift between hosts.
func (f *Fleet) SetTimeZero(timeZero time.Time) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	command := device.Command{TimeZero: posix.ConvertToClock(timeZero)}
	for _, d := range f.feeders {
		d.sendCommand(command)
	}
	if f.oldDisks != nil {
		return nil
	}
	for _, d := range f.radios {
		d.sendCommand(command)
	}
	return f.copyOldDisks()
}

// ApplyAction starts or ends an event on this host's devices. It ignores events
// that concern only replicas or other hosts.
func (f *Fleet) ApplyAction(action driver.Action) error {
	mutex := &f.mutex
	if action.Event.Type == scenario.ControllerKill || action.Event.Type == scenario.ControllerPause {
		mutex = &f.controllerMutex
	}
	mutex.Lock()
	defer mutex.Unlock()
	if f.stopped || f.translator == nil {
		return errNotRunning
	}
	switch event := action.Event; event.Type {
	case scenario.ControllerKill:
		if action.End {
			return f.restartControllers(action.Switches, action.Disks)
		}
		return f.applyVerb(host.VerbStop, action.Switches)
	case scenario.ControllerPause:
		return f.pauseControllers(action.Switches, !action.End)
	case scenario.ReplicaFieldDown:
		f.applyRadioFailure(radio.NewReplicaFailure(event, action.Replicas), action.End)
	case scenario.ClockSkew:
		if len(event.Switches) > 0 {
			return errors.New("clock_skew of switches needs `fenmark simulate`: the processes of a host share one monotonic clock")
		}
	default:
		if failure, ok := radio.NewFailure(f.config.Model, event); ok {
			f.applyRadioFailure(failure, action.End)
		}
		f.applyEffects(f.translator.Translate(event, !action.End))
	}
	return nil
}

func (f *Fleet) applyRadioFailure(failure radio.Failure, end bool) {
	command := device.Command{BeginFailure: &failure}
	if end {
		command = device.Command{EndFailure: &failure}
	}
	for _, d := range f.radios {
		d.sendCommand(command)
	}
}

func (f *Fleet) applyEffects(effects plant.Effects) {
	for _, change := range effects.Conditions {
		if c := f.cabinetOf[change.Switch]; c != nil {
			c.switches.sendCommand(device.Command{Effects: plant.Effects{Conditions: []plant.ConditionChange{change}}})
		}
	}
	for _, operation := range effects.Operations {
		if d := f.feeders[f.layout.groupOfFeeder[operation.Target.Feeder]]; d != nil {
			d.sendCommand(device.Command{Effects: plant.Effects{Operations: []plant.Operation{operation}}})
		}
	}
}
