package state

import (
	"math"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// UnknownAddress is the address of a statepb.RemovedController that may exist, but that the log does not identify.
// It cannot be polled, so only an operator's mark clears it.
const UnknownAddress uint32 = math.MaxUint32

// HasReported reports that the log has held a status of the controller of record.
func HasReported(record *statepb.Switch) bool { return record.Cabinet != 0 || record.Boot != 0 }

// MayHaveUnknownControllers reports that a controller may hold a grant for a switch that the log cannot name:
// one that a restored backup lacks, or one that was removed together with its switch.
func MayHaveUnknownControllers(policy *statepb.Policy) bool {
	return len(policy.AddressSalts) > 0 || len(policy.RemovedControllers) > 0
}

// MayHaveRemovedController reports that a controller which the model lacks may open sw.
func (s *State) MayHaveRemovedController(sw grid.SwitchIndex) bool {
	removed := s.Switch(sw).RemovedController
	return removed != nil && (removed.Address != UnknownAddress || MayHaveUnknownControllers(s.Policy()))
}
