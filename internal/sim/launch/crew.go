package launch

import (
	"fmt"

	"fenmark.example/fenmark/internal/sim/driver"
)

// RemoveFaults removes every fault from the segment of a bus, as a crew would, and returns
// their buses. Unlike a repair event, it reports nothing to the supervisor.
func (s *Session) RemoveFaults(busID string) ([]string, error) {
	model := s.host.Model
	if _, ok := model.BusByID[busID]; !ok {
		return nil, fmt.Errorf("no bus has the id %q", busID)
	}
	segment, removed := model.GetSegmentOfBus(busID), make(chan []string, 1)
	s.host.postInput(func(p *player) {
		var buses []string
		for _, event := range p.driver.ListRepairs(segment) {
			p.dispatchAction(driver.Action{Event: event, Due: p.getTime()})
			buses = append(buses, event.Bus)
		}
		removed <- buses
	})
	select {
	case buses := <-removed:
		if len(buses) == 0 {
			return nil, fmt.Errorf("segment %s holds no fault, so nothing was repaired", model.SegmentID(segment))
		}
		return buses, nil
	case <-s.host.stopping:
		return nil, errInterrupted
	}
}
