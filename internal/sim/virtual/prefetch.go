package virtual

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/memory"
)

// A controller runs twice in each heartbeat period, so its state has always left
// the cache. The queues name the next one, which loads while the current event runs.

func (s *simulation) prefetchNextDatagram() {
	datagram, ok := s.radio.PredictDatagram(0)
	if !ok {
		return
	}
	memory.PrefetchBytes(datagram.Data)
	if !datagram.To.IsReplica() {
		s.prefetchController(grid.SwitchIndex(datagram.To.Index()))
	}
}

func (s *simulation) prefetchNextTimer() {
	if index := s.controllerTimers.PredictValue(0); index != nil {
		s.prefetchController(*index)
		s.radio.PrefetchSender(*index)
	}
}

func (s *simulation) prefetchController(index grid.SwitchIndex) {
	memory.Prefetch(&s.controllers[index])
	memory.Prefetch(s.cores[index])
}
