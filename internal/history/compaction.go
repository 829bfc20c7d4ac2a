package history

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/replication"
)

// maxCompactionDelay keeps a hung history from filling the disk.
const maxCompactionDelay = time.Hour

// CompactionGuard is a log store that keeps entries until their events are durable in the history, unless that has failed.
type CompactionGuard struct {
	replication.Store
	Recorder *Recorder
	// postponed is the oldest compaction that waits. Later ones are skipped.
	postponed *replication.Snapshot
	deadline  time.Time
}

// Save implements replication.Store.
func (g *CompactionGuard) Save(update replication.Update) error {
	if update.Snapshot != nil {
		g.Recorder.RequestSync()
	}
	if update.IsCompaction {
		if g.postponed == nil {
			g.postponed, g.deadline = update.Snapshot, time.Now().Add(maxCompactionDelay)
		}
		update.Entries = slices.Concat(update.CompactedEntries, update.Entries)
		update.Snapshot, update.CompactedEntries, update.IsCompaction = nil, nil, false
	} else if update.Snapshot == nil && g.isCompactionDue() {
		update.Snapshot = g.postponed
	}
	err := g.Store.Save(update)
	if err == nil && update.Snapshot != nil {
		g.postponed = nil
		g.Recorder.Counters.Add("stored_log_compacted", 1)
	}
	return err
}

func (g *CompactionGuard) isCompactionDue() bool {
	return g.postponed != nil && (g.postponed.Index <= g.Recorder.syncedVersion.Load() || g.Recorder.Store.GetProblem() != nil || time.Now().After(g.deadline))
}
