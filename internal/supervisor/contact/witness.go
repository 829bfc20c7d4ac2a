package contact

import (
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// IsWitnessRenewed reports that a leader has replaced the controller's witness since the last
// unproved election. It has then checked the earlier one, and committed any stop that it caused.
func (m *Manager) IsWitnessRenewed(sw grid.SwitchIndex) bool {
	term := m.Links.Link(sw).Status.WitnessTerm
	return term >= m.Draft.Policy().UnprovedTerm && term <= m.Term
}

// IsWitnessChecked reports that a leader has compared the controller's witness with
// the log since the last unproved election. An entry is lost only if it was proposed
// before the restart of a voter, so a status from that voter's recovery is late enough.
func (m *Manager) IsWitnessChecked(sw grid.SwitchIndex) bool {
	link := m.Links.Link(sw)
	return m.IsWitnessRenewed(sw) || link.Status.WitnessTerm <= m.Term && link.SampledAfter >= m.since-m.MinRecoveryTime
}

// IsWitnessed reports whether every controller of switches has saved a witness of version, and polls those that have not.
func (m *Manager) IsWitnessed(switches []grid.SwitchIndex, version uint64) bool {
	witnessCount, missingCount := 0, 0
	for _, sw := range switches {
		switch {
		case !m.Model.Switches[sw].Remote:
		case m.contacts[sw].savedWitness >= version:
			witnessCount++
		default:
			missingCount++
			m.contacts[sw].needsWitness = true
			m.RequestStatus(sw, 0, false)
		}
	}
	return witnessCount > 0 && missingCount == 0
}

// addWitness puts the committed position into message. That would overwrite the controller's proof of lost
// entries, so until that proof is read, and any stop that it causes is committed, message becomes a leaderless poll.
func (m *Manager) addWitness(sw grid.SwitchIndex, message *fieldlink.Downlink) {
	if !m.IsWitnessChecked(sw) || m.Draft.Policy().EntriesLost && !m.Committed.Policy().EntriesLost {
		*message = fieldlink.Downlink{Poll: true}
		return
	}
	message.WitnessTerm, message.WitnessIndex = m.Term, m.Committed.Version
}
