package virtual

import (
	"bytes"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
)

// CommittedEntry holds the arguments of replica.Observer.ObserveEntry.
type CommittedEntry struct {
	Model *grid.Model
	Index uint64
	Data  []byte
	// AppliedAt is the time from time 0 at which the first replica applied it.
	AppliedAt time.Duration
}

// CommittedLog is the whole log of a run, whatever the replicas have compacted.
type CommittedLog struct {
	Entries []CommittedEntry
	// WallOrigin is time 0 on the last leader's wall clock, as that is set at the end.
	WallOrigin time.Time
}

// logRecorder is the replica.Observer of every replica under Options.RecordsLog.
type logRecorder struct{ *simulation }

// ObserveEntry implements replica.Observer. A different entry at a known index replaces the lost ones from there on.
func (s logRecorder) ObserveEntry(model *grid.Model, index uint64, data []byte) {
	if known := uint64(len(s.committed)); index == known+1 ||
		index <= known && !bytes.Equal(s.committed[index-1].Data, data) {
		s.committed = append(s.committed[:index-1], CommittedEntry{model, index, data, s.now})
	}
}

// ObserveSnapshot implements replica.Observer.
func (logRecorder) ObserveSnapshot(*grid.Model, uint64, []byte) {}

// ObserveProgress implements replica.Observer.
func (logRecorder) ObserveProgress(replica.Progress) {}

func (s *simulation) collectLog() CommittedLog {
	if len(s.committed) == 0 {
		return CommittedLog{}
	}
	for i := range s.committed {
		s.committed[i].AppliedAt -= s.timeZero
	}
	return CommittedLog{s.committed, s.replicas[s.leader].clock.readWallTime(s.timeZero)}
}
