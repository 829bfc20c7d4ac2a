package cluster

import (
	"path/filepath"

	"fenmark.example/fenmark/internal/util/input"
)

// A replica that only votes stores and passes on the same signed manifest as the others. So in its cluster the field
// keys also derive from a pepper, which is in pepperFile of every directory but that replica's.

// minReplicaCountWithVoter keeps a replica that can lead in every majority, after the loss of any one.
const minReplicaCountWithVoter = 3

// GetVoteOnlyMask has a bit for each replica that only votes.
func (m *Manifest) GetVoteOnlyMask() uint32 {
	return m.selectReplicas(func(member Member) bool { return member.VotesOnly })
}

// VotesOnly reports that this replica never leads.
func (r *Replica) VotesOnly() bool { return r.Manifest().Replicas[r.Config.Index].VotesOnly }

// setVoter makes the replica with that index of a new cluster vote only.
func (m *Manifest) setVoter(path string, index int) error {
	if err := m.checkReplicaIndex(index); err != nil {
		return input.Errorf(path, "voter: %v", err)
	}
	if len(m.Replicas) < minReplicaCountWithVoter {
		return input.Errorf(path, "the replica count is %d, expected at least %d with a voter",
			len(m.Replicas), minReplicaCountWithVoter)
	}
	m.Replicas[index].VotesOnly, m.FieldKeys.Pepper = true, createFieldSecret()
	m.PepperSHA256 = hashToken(string(m.FieldKeys.Pepper))
	return nil
}

// storePepper writes the pepper, if m has one, to directory.
func (m *Manifest) storePepper(directory string) error {
	if m.PepperSHA256 == "" {
		return nil
	}
	return WriteSecret(filepath.Join(directory, pepperFile), m.FieldKeys.Pepper)
}

// loadPepper completes the field keys of m from directory.
func (m *Manifest) loadPepper(directory string) (err error) {
	if m.PepperSHA256 == "" {
		return nil
	}
	path := filepath.Join(directory, pepperFile)
	if m.FieldKeys.Pepper, err = input.ReadFile(path); err != nil {
		return err
	}
	if hash := hashToken(string(m.FieldKeys.Pepper)); hash != m.PepperSHA256 {
		return input.Errorf(path, "the file has SHA-256 %s, expected %s: copy it from the cluster directory",
			hash, m.PepperSHA256)
	}
	return nil
}

// loadPepper gives a replica that only votes a random pepper, under which no datagram is authentic.
func (r *Replica) loadPepper() error {
	if r.VotesOnly() {
		r.Manifest().FieldKeys.Pepper = createFieldSecret()
		return nil
	}
	return r.Manifest().loadPepper(r.Path)
}
