package virtual

import "fenmark.example/fenmark/internal/util/prefetch"

// A controller's state, and a replica's state about it, leave the cache between
// two heartbeats. The queues predict the next events, whose state loads while the
// current one runs. A pointer is followed only after an earlier step has loaded
// it, so each function is a pipeline: these are the distances of its stages.
const (
	firstStageSkipCount  = 4
	secondStageSkipCount = 2
	thirdStageSkipCount  = 0
)

func (s *simulation) prefetchDeliveries() {
	if datagram, ok := s.radio.PredictDatagram(firstStageSkipCount); ok {
		prefetch.LoadSlice(datagram.Data)
		if !datagram.To.IsReplica() {
			prefetch.LoadObject(&s.controllers[datagram.To.Index()])
		}
	}
	if datagram, ok := s.radio.PredictDatagram(secondStageSkipCount); ok {
		if index := datagram.To.Index(); !datagram.To.IsReplica() {
			prefetch.LoadObject(s.controllers[index].core)
		} else if index < len(s.replicas) && s.replicas[index].core != nil {
			s.replicas[index].core.PrefetchSender(datagram.Data)
		}
	}
}

func (s *simulation) prefetchTimers() {
	if index := s.controllerTimers.PredictValue(firstStageSkipCount); index != nil {
		prefetch.LoadObject(&s.controllers[*index])
	}
	// A timer whose deadline has since been postponed does not run its controller.
	if index := s.controllerTimers.PredictValue(secondStageSkipCount); index != nil {
		if node := &s.controllers[*index]; node.deadline <= node.timerAt {
			prefetch.LoadObject(node.core)
			s.radio.PrefetchSender(*index)
		}
	}
	if index := s.controllerTimers.PredictValue(thirdStageSkipCount); index != nil {
		if node := &s.controllers[*index]; node.deadline <= node.timerAt && node.core != nil {
			node.core.PrefetchHeartbeat()
		}
	}
}
