package replica

import (
	"cmp"

	"fenmark.example/fenmark/internal/supervisor/state"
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
	if len(data) > 0 {
		m.formats.noteEntry(index, state.PeekFormat(data))
	}
	m.answerCommitted(index)
}

// formatChange follows the formats of the applied entries. Another release derives other events from an entry, so a
// replica that is new after an upgrade must get a snapshot, and copy the earlier events from its peers.
type formatChange struct {
	// earlierIndex is that of the last entry of an earlier format, and presentIndex that of the last of this release's.
	earlierIndex, presentIndex uint64
}

func (c *formatChange) noteEntry(index uint64, format uint32) {
	if format < state.Format {
		c.earlierIndex = index
	} else {
		c.presentIndex = index
	}
}

// needsSnapshot waits for an entry of the present format, since replicas of the earlier release may run until then.
func (m machine) needsSnapshot(snapshotIndex uint64) bool {
	return m.formats.earlierIndex > snapshotIndex && m.formats.presentIndex > m.formats.earlierIndex
}

func (m machine) Snapshot() []byte {
	data, err := m.supervisor.Snapshot()
	m.failure = cmp.Or(m.failure, err)
	return data
}

// snapshotStepIndexCount keeps one step of a snapshot to a few milliseconds. A follower waits a turn for each step.
const snapshotStepIndexCount = 16_384

func (m machine) prepareSnapshot() bool {
	isReady, err := m.supervisor.Committed.PrepareSnapshot(m.config.Workers, snapshotStepIndexCount)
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
