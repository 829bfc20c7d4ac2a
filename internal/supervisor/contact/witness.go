package contact

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// IsWitnessRenewed reports that a leader has replaced the controller's witness since the last
// unproved election. It has then checked the earlier one, and committed any stop that it caused.
func (m *Manager) IsWitnessRenewed(sw grid.SwitchIndex) bool {
	status := &m.Links.Link(sw).Status
	return status.WitnessTerm >= m.Draft.Policy().UnprovedTerm && status.WitnessTerm <= m.Term &&
		(status.WitnessHistory == 0 || status.WitnessHistory == m.History)
}

// lacksHistory reports that the controller of sw can store the history id of this term, and has not reported it.
func (m *Manager) lacksHistory(sw grid.SwitchIndex) bool {
	status := &m.Links.Link(sw).Status
	return status.KnowsHistories && m.History != 0 &&
		(status.WitnessTerm != m.Term || status.WitnessHistory != m.History)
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
	isWitnessed := true
	for _, sw := range switches {
		if m.Model.HasController(sw) && m.requestWitness(sw, version, false) < version {
			isWitnessed = false
		}
	}
	return isWitnessed
}

// PollWitnesses returns the highest index that a write quorum of the controllers at addresses has saved, and polls those that lack version.
func (m *Manager) PollWitnesses(addresses []uint32, version uint64) uint64 {
	var saved []uint64
	for _, address := range addresses {
		if sw := m.Model.FindSwitchAt(int(address)); sw != grid.None && m.Model.HasController(sw) {
			saved = append(saved, m.requestWitness(sw, version, true))
		}
	}
	quorum := replication.GetWriteQuorum(len(addresses))
	if len(saved) < quorum {
		return 0
	}
	slices.Sort(saved)
	return saved[len(saved)-quorum]
}

// requestWitness returns the index that the controller of sw has saved, and polls it if that is below version.
func (m *Manager) requestWitness(sw grid.SwitchIndex, version uint64, isUrgent bool) uint64 {
	c := m.getContact(sw)
	if c.savedWitness < version {
		c.needsWitness = true
		m.RequestStatus(sw, 0, isUrgent)
	}
	return c.savedWitness
}

// IsSilentFor reports that the controller of sw has been silent for at least duration of this term.
func (m *Manager) IsSilentFor(sw grid.SwitchIndex, duration time.Duration) bool {
	return m.getContact(sw).isSilent && m.now-max(m.getContact(sw).silentSince, m.since) >= duration
}

// addWitness puts the committed position into message. That would overwrite the controller's proof of lost
// entries, so until that proof is read, and any stop that it causes is committed, message becomes a leaderless poll.
func (m *Manager) addWitness(sw grid.SwitchIndex, message *fieldlink.Downlink) {
	if !m.IsWitnessChecked(sw) || m.Committed.Version < m.Draft.Policy().ConflictVersion || m.isWitnessPreserved(sw) {
		*message = fieldlink.Downlink{Poll: true}
		return
	}
	message.WitnessTerm, message.WitnessIndex = m.Term, m.Committed.Version
	if m.lacksHistory(sw) {
		message.WitnessHistory = m.History
	}
	message.SkippedTermCount = fieldlink.CountSkippedTerms(m.Links.Link(sw).Status.WitnessTerm, m.Term)
}

// showsLostEntry reports that the witness of sw names an entry that the log lacks.
func (m *Manager) showsLostEntry(sw grid.SwitchIndex) bool {
	status := &m.Links.Link(sw).Status
	return m.IsEntryLost(status.WitnessTerm, status.WitnessIndex, status.WitnessHistory)
}

// isWitnessPreserved reports that sw is a member of the set of witnesses, and that its lost entry may be secured by
// another majority, as one with a copy of a replica's directory. A write quorum that has taken this history rules that
// out, and so does a log that every replica matches. Until then this leader secures nothing, unless a restore or a
// takeover has accepted the loss.
func (m *Manager) isWitnessPreserved(sw grid.SwitchIndex) bool {
	if policy := m.Committed.Policy(); !policy.EntriesLost || policy.LossAccepted ||
		m.minMatch >= policy.ConflictVersion || !m.showsLostEntry(sw) {
		return false
	}
	members, renewedCount := m.Committed.ListWitnesses(m.InitialWitnesses), 0
	for _, address := range members {
		member := m.Model.FindSwitchAt(int(address))
		if member != grid.None && m.IsWitnessRenewed(member) && !m.showsLostEntry(member) {
			renewedCount++
		}
	}
	return renewedCount < replication.GetWriteQuorum(len(members)) &&
		slices.Contains(members, uint32(m.Model.GetAddress(sw)))
}

// MayHaveLostTag reports that a do-not-operate tag on sw may be among the entries that s knows to be lost. Before any such tag
// was confirmed, its controller took a grant that forbids isolation. So an earlier grant, or one that allows isolation, rules that out.
func (m *Manager) MayHaveLostTag(s *state.State, sw grid.SwitchIndex) bool {
	policy, status := s.Policy(), &m.Links.Link(sw).Status
	return policy.EntriesLost && !status.MayIsolate && (status.GrantVersion == 0 || status.GetHighestGrantVersion() >= policy.LostFrom)
}
