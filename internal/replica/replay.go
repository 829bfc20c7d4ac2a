package replica

import (
	"cmp"
	"log/slog"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// ExportLog returns the whole log, for ReplayLog.
func (r *Replica) ExportLog() replication.Contents { return r.node.ExportContents() }

// ReplayLog returns the state at the end of a log that began with model, committed or not, and its last entry's time.
func ReplayLog(model *grid.Model, log replication.Contents) (replication.Snapshot, time.Time, error) {
	machine := newReplayMachine(model, nil)
	machine.commitIndex = log.State.Commit
	snapshot, err := replication.ReplayContents(log, machine)
	if err = cmp.Or(err, machine.failure); err != nil {
		return snapshot, time.Time{}, err
	}
	decoded, err := state.Decode(snapshot.Data)
	if err == nil {
		supervisor.MarkCommittedTime(decoded, machine.committedMS)
		snapshot.Data, err = decoded.MarshalVT()
	}
	return snapshot, time.UnixMilli(decoded.GetWallMs()), err
}

// PublishLog shows observer every entry of a log that began with model, as secured.
func PublishLog(model *grid.Model, log replication.Contents, observer Observer) error {
	machine := newReplayMachine(model, observer)
	last, err := replication.ReplayContents(log, machine)
	if err = cmp.Or(err, machine.failure); err == nil {
		observer.ObserveProgress(Progress{PublishableIndex: last.Index, AppliedTerm: last.Term, Skips: log.State.Skips})
	}
	return err
}

// replayMachine is a replication.Machine that only rebuilds the committed state.
type replayMachine struct {
	supervisor *supervisor.Supervisor
	observer   Observer // may be nil
	failure    error    // the first error of Apply or Snapshot
	// committedMS is the log time of the snapshot, or of the last entry up to commitIndex.
	commitIndex, committedMS uint64
}

func newReplayMachine(model *grid.Model, observer Observer) *replayMachine {
	return &replayMachine{observer: observer, supervisor: supervisor.New(supervisor.Config{
		Model: model, Settings: supervisor.DefaultSettings(), Clock: 1, Logger: slog.New(slog.DiscardHandler),
	}, 0)}
}

func (m *replayMachine) Apply(index, _ uint64, data []byte) {
	_, err := m.supervisor.Apply(0, index, data)
	if index <= m.commitIndex {
		m.committedMS = m.supervisor.Committed.GetEntryTimeMS()
	}
	if m.failure = cmp.Or(m.failure, err); m.failure == nil && m.observer != nil {
		m.observer.ObserveEntry(m.supervisor.Committed.Model, index, data)
	}
}

func (m *replayMachine) Snapshot() []byte {
	data, err := m.supervisor.Snapshot()
	m.failure = cmp.Or(m.failure, err)
	return data
}

func (m *replayMachine) Restore(index uint64, data []byte) error {
	err := m.supervisor.Restore(0, index, data)
	if err == nil { // A snapshot is committed, and the log of a takeover has no other commit index.
		m.committedMS = m.supervisor.Committed.GetEntryTimeMS()
	}
	if err == nil && m.observer != nil {
		m.observer.ObserveSnapshot(m.supervisor.Committed.Model, index, data)
	}
	return err
}
