package request

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// SetMode sets the mode of a feeder, of a substation, or with both grid.None, of the system.
// Each new grant costs its controller a disk write, so only those that change are reissued.
func (h *Handler) SetMode(feeder grid.FeederIndex, substation grid.SubstationIndex, mode state.Mode) {
	firstFeeder, feederCount := grid.FeederIndex(0), len(h.Model.Feeders)
	if feeder != grid.None { // One step can disable every feeder, each by its own call.
		firstFeeder, feederCount = feeder, 1
	}
	previousSystemMode, previousModes := h.Draft.SystemMode(), make([][3]state.Mode, feederCount)
	for i := range previousModes {
		previousModes[i] = h.Draft.ListFeederModes(firstFeeder + grid.FeederIndex(i))
	}
	switch {
	case feeder != grid.None:
		h.Draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.Mode = int32(mode) })
	case substation != grid.None:
		h.Draft.UpdatePolicy(func(policy *statepb.Policy) {
			for len(policy.SubstationModes) <= int(substation) {
				policy.SubstationModes = append(policy.SubstationModes, 0)
			}
			policy.SubstationModes[substation] = int32(mode)
		})
	default:
		h.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.Mode = int32(mode) })
	}
	isChanged := h.Draft.SystemMode() != previousSystemMode
	if isChanged {
		h.ReissueAllGrants()
	} else {
		for i, previous := range previousModes {
			feeder := firstFeeder + grid.FeederIndex(i)
			isChanged = isChanged || h.Draft.ListFeederModes(feeder) != previous
			if h.Draft.FeederMode(feeder) != slices.Max(previous[:]) {
				h.Draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.GrantVersion = h.Draft.Version })
			}
		}
	}
	if isChanged {
		h.WakeAllAreas()
	}
}

// SetClosingStopped stops or resumes automatic closing. Isolation continues either way.
func (h *Handler) SetClosingStopped(stopped bool, reason string) {
	if stopped {
		reason = state.MergeStopReason(h.Draft.Policy(), reason)
	} else {
		h.observer.AcknowledgeGridLoss()
	}
	if h.Draft.Policy().EntriesLost && !stopped {
		h.ReissueAllGrants() // Those issued since the loss allow no isolation.
	}
	h.Draft.UpdatePolicy(func(policy *statepb.Policy) {
		policy.ClosingStopped, policy.StopReason, policy.EntriesLost = stopped, reason, policy.EntriesLost && stopped
	})
	h.WakeAllAreas()
}

// ReissueAllGrants raises every grant's version, for instance after a key rotation.
func (h *Handler) ReissueAllGrants() {
	h.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.GrantVersion = h.Draft.Version })
}
