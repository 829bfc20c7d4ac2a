package history

import (
	"slices"

	"fenmark.example/fenmark/internal/replication"
)

// CompactionGuard is a log store that keeps entries until their events are durable in the history.
// It postpones a compaction at most until the next one, so a failed history cannot fill the disk.
type CompactionGuard struct {
	replication.Store
	Recorder  *Recorder
	postponed *replication.Snapshot
}

// Save implements replication.Store.
func (g *CompactionGuard) Save(update replication.Update) error {
	if update.Snapshot != nil {
		g.Recorder.RequestSync()
	}
	var postponed *replication.Snapshot
	switch {
	case update.IsCompaction:
		update.Snapshot, postponed = g.postponed, update.Snapshot
		update.Entries, update.CompactedEntries, update.IsCompaction = slices.Concat(update.CompactedEntries, update.Entries), nil, false
	case update.Snapshot != nil: // The leader's snapshot replaces entries that the store lacks.
	case g.postponed != nil && g.postponed.Index <= g.Recorder.syncedVersion.Load():
		update.Snapshot = g.postponed
	default:
		postponed = g.postponed
	}
	err := g.Store.Save(update)
	if err == nil {
		g.postponed = postponed
	}
	return err
}
