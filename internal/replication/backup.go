package replication

import (
	"errors"
	"slices"
	"time"
)

const (
	// restoreJump is by how much a restore advances the index and the term if the wall clock is behind the backup.
	restoreJump = 1 << 32
	// restoreOffset puts the clock's floor above the logs that earlier releases restored, which could lead it by several jumps.
	restoreOffset = 1 << 40
	// restoreGrowthPerMillisecond exceeds any real commit rate, and the term gaps of unproved
	// restarts, each of which takes over a second. It keeps both numbers below 2^53,
	// the limit of a JSON number.
	restoreGrowthPerMillisecond = maxUnprovedTermGap/1000 + 1
)

// TakeSnapshot returns the Machine's state at the applied index, for a backup.
// Status.ProvedAt tells how recent that is.
func (n *Node) TakeSnapshot() Snapshot { return n.log.takeSnapshot() }

// ExportContents returns the whole log of a running replica, for ReplayContents.
func (n *Node) ExportContents() Contents {
	return Contents{
		State: State{ReplacedBy: n.recovery.replacedBy, Skips: n.log.skips}, Snapshot: n.log.takeSnapshot(),
		Entries: n.log.listEntries(n.log.applied.index+1, n.log.getLast().index),
	}
}

// ErrEmptyLog reports that there is nothing to replay.
var ErrEmptyLog = errors.New("store holds no snapshot and no log entry")

// ReplayContents builds a backup from a log by replaying it into machine, which must be new.
// It includes the entries not known to be committed, because the stored commit index lags.
func ReplayContents(contents Contents, machine Machine) (Snapshot, error) {
	if contents.Snapshot.Index == 0 && len(contents.Entries) == 0 {
		return Snapshot{}, ErrEmptyLog
	}
	log, err := newLog(contents, machine)
	if err != nil {
		return Snapshot{}, err
	}
	for _, entry := range log.entries {
		log.applyEntry(entry)
	}
	return log.takeSnapshot(), nil
}

// InitializeFromSnapshot prepares an empty store for the first start of a group
// that continues from a backup. The log resumes at an index and a term above any
// that the earlier group can have reached, even if that group was itself restored
// from the same backup, so controllers accept the new epochs. Both are derived
// from restoredAt: pass the same backup and restoredAt for every replica.
func InitializeFromSnapshot(store Store, replicaCount int, backup Snapshot, restoredAt time.Time) error {
	return initializeStore(store, replicaCount, AdvanceSnapshot(backup, restoredAt))
}

// ResumeFromSnapshot is InitializeFromSnapshot for a result of AdvanceSnapshot, and a store that may hold an earlier
// log, which it replaces. It leaves a store alone that has reached resumed. skips is from ExtendSkips.
func ResumeFromSnapshot(store Store, replicaCount int, resumed Snapshot, skips []Skip) error {
	contents, err := store.Load()
	if err != nil || contents.State.Commit >= resumed.Index {
		return err
	}
	return saveFirstState(store, replicaCount, resumed, skips)
}

// ExtendSkips returns the skips of a log that ended with backup, and that has resumed. A witness of any later entry
// of the earlier group, which may still run, then shows a loss. The result has no history id, since a manifest holds
// it, whose signature earlier releases must verify.
func ExtendSkips(skips []Skip, backup, resumed Snapshot) []Skip {
	skips = slices.Clone(skips)
	for index := range skips {
		skips[index].History = 0
	}
	return skipList(skips).appendEntry(position{backup.Term, backup.Index}, resumed.Term, skipList(nil).findHistory)
}

// SelectKeptLog returns contents up to the backup of ExtendSkips, whose result is skips, or false if they lack that
// entry.
func SelectKeptLog(contents Contents, skips []Skip) (kept Contents, isHeld bool) {
	if len(skips) == 0 {
		return Contents{}, false
	}
	last := skips[len(skips)-1]
	count := 1 + slices.IndexFunc(contents.Entries, func(entry Entry) bool {
		return entry.Index == last.LastIndex && entry.Term == last.LastTerm
	})
	contents.Entries, contents.State.Skips = contents.Entries[:count], skips[:len(skips)-1]
	return contents, count > 0
}

// AdvanceSnapshot returns backup with the index and the term at which a group resumes from it.
func AdvanceSnapshot(backup Snapshot, restoredAt time.Time) Snapshot {
	floor := restoreOffset + uint64(max(restoredAt.UnixMilli(), 0))*restoreGrowthPerMillisecond
	// A result ahead of the floor would exceed that of a later restore, so the jump applies only where the floor fails.
	getRestored := func(backedUp uint64) uint64 {
		if backedUp < floor {
			return floor
		}
		return backedUp + restoreJump
	}
	backup.Index, backup.Term = getRestored(backup.Index), getRestored(backup.Term)
	return backup
}
