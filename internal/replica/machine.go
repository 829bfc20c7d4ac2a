package replica

import (
	"cmp"
)

// machine connects the supervisor to the log.
type machine struct{ *Replica }

func (m machine) Apply(index, term uint64, data []byte) {
	if leader := m.supervisor.Leader; leader != nil && leader.Term != term {
		m.stepDown()
	}
	_, err := m.supervisor.Apply(m.now, index, data)
	m.failure = cmp.Or(m.failure, err)
	if m.failure == nil && m.config.Observer != nil {
		m.config.Observer.ObserveEntry(m.Model(), index, data)
	}
	m.answerCommitted(index)
}

func (m machine) Snapshot() []byte {
	data, err := m.supervisor.Snapshot()
	m.failure = cmp.Or(m.failure, err)
	return data
}

// snapshotStepIndexCount keeps one step of a snapshot to a few milliseconds. A follower waits a turn for each step.
const snapshotStepIndexCount = 8192

func (m machine) prepareSnapshot() bool {
	isReady, err := m.supervisor.Committed.PrepareSnapshot(snapshotStepIndexCount)
	m.failure = cmp.Or(m.failure, err)
	return isReady
}

// PrepareBackup does one step of the work of the next Backup, and reports whether little is left.
func (r *Replica) PrepareBackup() bool { return machine{r}.prepareSnapshot() }

func (m machine) Restore(index uint64, data []byte) error {
	m.stepDown()
	err := m.supervisor.Restore(m.now, index, data)
	if err == nil && m.config.Observer != nil {
		m.config.Observer.ObserveSnapshot(m.Model(), index, data)
	}
	return err
}
