package virtual

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/dnp3cabinet"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/switchio"
)

// createDevices sets what the controllers attach to: the plant, or DNP3 cabinets in front of it.
func (s *simulation) createDevices() {
	s.devices = s.plant
	pointMaps := dnp3cabinet.ListPointMaps(s.model, s.scenario)
	if pointMaps == nil {
		return
	}
	var err error
	switching := &s.scenario.Switching
	s.cabinets, err = dnp3cabinet.New(s.plant, pointMaps, switching.DNP3, scenario.Milliseconds(switching.SenseMS), s.Seed)
	if err != nil {
		s.fail(err)
		return
	}
	s.devices = s.cabinets
}

func (s *simulation) getPlantDeadline() time.Duration {
	if s.cabinets == nil {
		return s.plant.NextDeadline()
	}
	return min(s.plant.NextDeadline(), s.cabinets.NextDeadline())
}

// flushDevices returns the plant's records, and the readings that the controllers get.
func (s *simulation) flushDevices() plant.Output {
	output := s.plant.Flush(s.now)
	if s.cabinets == nil {
		return output
	}
	for index := range output.Readings {
		s.cabinets.HandlePlantReading(s.now, &output.Readings[index])
	}
	output.Readings, s.isPlantDirty = s.cabinets.Flush(s.now)
	return output
}

// handleReading boots the controller again at a reset, and otherwise passes reading to it.
func (s *simulation) handleReading(index grid.SwitchIndex, reading switchio.Reading) {
	node := &s.controllers[index]
	if reading == switchio.ResetReading {
		s.counters["simulation.adapter_histories_ended"]++
		s.stopController(index)
		s.startController(index)
		return
	}
	node.cabinet, reading.Event.Time = reading.Cabinet, node.clock.convertToLocal(reading.Event.Time)
	for _, deadline := range []*time.Duration{&reading.BatteryEmptyAt, &reading.ValidUntil} {
		if *deadline != 0 {
			*deadline = node.clock.convertToLocal(*deadline)
		}
	}
	node.core.HandleReading(node.clock.convertToLocal(s.now), reading)
}
