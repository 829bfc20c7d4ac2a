package state

import "fenmark.example/fenmark/internal/grid"

// HasDefect reports that an earlier command has shown a defect which would prevent a close of sw or, if closing is false, an open.
func (s *State) HasDefect(sw grid.SwitchIndex, closing bool) bool {
	record := s.Switch(sw)
	return record.Stuck || closing && record.DiskFailed
}
