package server

import "context"

// HoldFeederSlots takes every slot for the view of a feeder, until release is called.
func (s *Server) HoldFeederSlots(ctx context.Context) (release func()) {
	for range feederSlotCount {
		s.admission.feederAnswers.Acquire(ctx, "holder")
	}
	return func() {
		for range feederSlotCount {
			s.admission.feederAnswers.Release()
		}
	}
}
