package cluster

import (
	"errors"
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/util/input"
)

// The log decides which replicas vote, and the manifest which may connect. A change of the group therefore takes
// three manifests: one admits a learner, one names the next group, and one follows the log and removes the others.
// Until the third, the majorities of manifests are those of the earlier group. The logged manifest outranks them.

// selectReplicas returns a mask with a bit for each replica for which isSelected is true.
func (m *Manifest) selectReplicas(isSelected func(Member) bool) (mask uint32) {
	for index, member := range m.Replicas {
		if isSelected(member) {
			mask |= 1 << index
		}
	}
	return mask
}

// GetRemovedMask has a bit for each replica that has been removed.
func (m *Manifest) GetRemovedMask() uint32 {
	return m.selectReplicas(func(member Member) bool { return member.Removed })
}

// GetGroup returns the replicas that are neither removed nor learners.
func (m *Manifest) GetGroup() replication.Membership {
	return replication.Membership{
		Voters: m.selectReplicas(func(member Member) bool { return !member.Removed && !member.Learner }),
	}
}

// ListAdmitted returns the indexes of the replicas that are not removed.
func (m *Manifest) ListAdmitted() []int {
	return replication.ListIndexes(m.selectReplicas(func(member Member) bool { return !member.Removed }))
}

// IsAdmitted reports that ListAdmitted has index.
func (m *Manifest) IsAdmitted(index int) bool {
	return index < len(m.Replicas) && !m.Replicas[index].Removed
}

// selectMembers returns the elements of held, which is by index, that belong to the group.
func (m *Manifest) selectMembers(held []*Manifest) (selected []*Manifest) {
	others := m.selectReplicas(func(member Member) bool { return member.Removed || member.Learner })
	for index, manifest := range m.PadManifests(held) {
		if others&(1<<index) == 0 {
			selected = append(selected, manifest)
		}
	}
	return selected
}

// PadManifests extends held, which is by index, with nil for each further replica of m.
func (m *Manifest) PadManifests(held []*Manifest) []*Manifest {
	return slices.Concat(held, make([]*Manifest, max(len(m.Replicas)-len(held), 0)))
}

// recordFounders precedes each change of the group.
func (m *Manifest) recordFounders() {
	if m.Founders == nil {
		m.Founders = replication.ListIndexes(m.GetGroup().Voters)
	}
}

// keepReplicas makes the replicas with these indexes the group, and removes the others.
func (m *Manifest) keepReplicas(indexes []int) {
	m.NextGroup = nil
	for index := range m.Replicas {
		member := &m.Replicas[index]
		if member.Learner, member.Removed = false, !slices.Contains(indexes, index); member.Removed {
			member.Certificates = nil
		}
	}
}

// foundGroup is keepReplicas for a new log.
func (m *Manifest) foundGroup(indexes []int) {
	m.keepReplicas(indexes)
	m.Founders = nil
}

// CheckNoGroupChange returns an error between BeginGroupChange and FinishGroupChange.
func (m *Manifest) CheckNoGroupChange() error {
	if m.NextGroup == nil {
		return nil
	}
	return input.Errorf("group", "the change to replicas %v is unfinished: run `fenmark admin set-group` with them, "+
		"or with %v to cancel it", m.NextGroup, replication.ListIndexes(m.GetGroup().Voters))
}

// AddReplica admits a learner, and writes its directory once deliverManifest has succeeded. index is that of a removed
// replica, or the next new one. Empty endpoints and an empty site keep those of the removed replica.
func (d *Directory) AddReplica(index int, endpoints Endpoints, site string, deliverManifest func() error) error {
	if err := d.Manifest.admitLearner(index, endpoints, site); err != nil {
		return err
	}
	return d.ReplaceReplica(index, Endpoints{}, deliverManifest)
}

func (m *Manifest) admitLearner(index int, endpoints Endpoints, site string) error {
	if err := errors.Join(m.checkLearnerIndex(index, endpoints), m.CheckNoGroupChange()); err != nil {
		return err
	}
	m.recordFounders()
	hasSites := m.Replicas[0].Site != ""
	if index == len(m.Replicas) {
		m.Replicas = append(m.Replicas, Member{})
	}
	member, sites := &m.Replicas[index], m.ListSites()
	if member.Removed, member.Learner = false, true; endpoints != (Endpoints{}) {
		member.Endpoints = endpoints
	}
	if site != "" {
		sites[index] = site
	}
	if hasSites {
		return errors.Join(m.SetSites("--site", sites), m.checkEndpoints("--address"))
	} else if site != "" {
		return input.Errorf("--site", "the other replicas have no site: run `fenmark admin set-sites` first")
	}
	return m.checkEndpoints("--address")
}

func (m *Manifest) checkLearnerIndex(index int, endpoints Endpoints) error {
	switch isNew := index == len(m.Replicas); {
	case index < 0 || index > len(m.Replicas) || index >= replication.MaxReplicas:
		return input.Errorf("replica", "index is %d, expected a removed one or the next, which is %d, and at most %d",
			index, len(m.Replicas), replication.MaxReplicas-1)
	case isNew && endpoints == (Endpoints{}):
		return input.Errorf("--address", "replica %d is new, so it needs an address", index)
	case isNew:
	case !m.Replicas[index].Removed && !m.Replicas[index].Learner:
		return input.Errorf("replica", "replica %d is in the group; the next new index is %d", index, len(m.Replicas))
	case m.Replicas[index].Removed && m.Takeover != nil && !m.Takeover.IsFinished:
		return input.Errorf("replica", "the earlier replica %d may still run: run `fenmark admin finish-takeover` "+
			"once it cannot, or add the new index %d", index, len(m.Replicas))
	}
	return nil
}

// checkEndpoints checks the addresses of the replicas that are not removed. name labels errors.
func (m *Manifest) checkEndpoints(name string) error {
	problems, endpoints := &input.Error{File: name}, make([]Endpoints, len(m.Replicas))
	for _, index := range m.ListAdmitted() {
		endpoints[index] = m.Replicas[index].Endpoints
	}
	checkReplicaEndpoints(problems, endpoints, m.GetRemovedMask())
	return problems.Err()
}

// BeginGroupChange has the leader change the group to the replicas with these indexes. Call Save afterwards.
func (m *Manifest) BeginGroupChange(indexes []int) error {
	problems := &input.Error{File: "group"}
	for position, index := range indexes {
		if err := m.checkReplicaIndex(index); err != nil {
			problems.Addf("%v", err)
		} else if slices.Contains(indexes[:position], index) {
			problems.Addf("replica %d is named twice", index)
		} else if m.Replicas[index].VotesOnly && len(indexes) < minReplicaCountWithVoter {
			problems.Addf("the replica count is %d, expected at least %d with the voter, replica %d",
				len(indexes), minReplicaCountWithVoter, index)
		}
	}
	if err := problems.Err(); err != nil {
		return err
	}
	m.recordFounders()
	m.NextGroup = slices.Sorted(slices.Values(indexes))
	return nil
}

// FinishGroupChange removes every replica outside NextGroup, once the log has secured that. Call Save afterwards.
func (d *Directory) FinishGroupChange() error {
	d.Manifest.keepReplicas(d.Manifest.NextGroup)
	if err := d.Save(); err != nil {
		return fmt.Errorf("the group has changed, but its manifest is not saved: %w", err)
	}
	return d.updateProfiles()
}
