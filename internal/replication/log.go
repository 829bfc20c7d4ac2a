package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes bounds the encoded size of an entry's fields other than its data.
const entryOverheadBytes = 32

// position identifies a log entry.
type position struct{ term, index uint64 }

// isBehind compares the ends of two logs as Raft does: by term, then by index.
func (p position) isBehind(other position) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

// advanceTo raises p to other if p is behind it.
func (p *position) advanceTo(other position) {
	if p.isBehind(other) {
		*p = other
	}
}

// memoryLog is the log, of which the disk may hold an earlier state. It also feeds the Machine, and
// implements raft.Storage. It keeps no snapshot: a follower that needs one gets
// the Machine's present state.
type memoryLog struct {
	machine    Machine
	term, vote uint64
	commit     uint64
	base       position // precedes entries[0]
	entries    []*raftpb.Entry
	skips      skipList
	applied    position
	// founders are the voters before the first of memberships.
	founders    uint32
	memberships membershipList
	// confState is the configuration with which the next RawNode starts.
	confState *raftpb.ConfState
	// irreplaceable is the last applied entry that must not be lost, or the end of a snapshot whose entries are unknown.
	irreplaceable position
	// termStartIndex is an upper bound on the index of the first entry of applied.term.
	termStartIndex uint64
	// snapshotIndex is that of the latest snapshot, and bytesSinceSnapshot the
	// size of the entries applied after it.
	snapshotIndex      uint64
	bytesSinceSnapshot int
	// snapshotBytes is the size of the latest snapshot taken or installed.
	snapshotBytes   int
	prepareSnapshot func() bool
	// isPreparing means that a snapshot is needed and not yet ready.
	isPreparing bool
}

func newLog(contents Contents, machine Machine) (*memoryLog, error) {
	l := &memoryLog{machine: machine, term: contents.State.Term, vote: contents.State.Vote, commit: contents.State.Commit}
	if contents.Snapshot.Index > 0 {
		if err := l.installSnapshot(contents.Snapshot, contents.State.Skips); err != nil {
			return nil, err
		}
	}
	if stored := contents.State.Irreplaceable; stored != nil {
		l.irreplaceable = position{stored.Term, stored.Index}
	}
	l.memberships = contents.State.Memberships
	for _, entry := range contents.Entries {
		l.appendEntries([]*raftpb.Entry{membershipList(contents.State.Memberships).decodeEntry(entry)},
			skipList(contents.State.Skips).findHistory)
	}
	return l, nil
}

func (l *memoryLog) getLast() position {
	return l.getPosition(l.base.index + uint64(len(l.entries)))
}

// getPosition requires an index from base.index to the last index.
func (l *memoryLog) getPosition(index uint64) position {
	if index == l.base.index {
		return l.base
	}
	return position{l.entries[index-l.base.index-1].GetTerm(), index}
}

// contradictsCommitted reports whether p differs from a committed entry.
func (l *memoryLog) contradictsCommitted(p position) bool {
	if p.index < l.base.index {
		return p.term > l.base.term || l.skips.excludes(p)
	}
	return p.index <= l.commit && l.getPosition(p.index) != p
}

// lacks reports whether e is provably no entry of the log, committed or not.
func (l *memoryLog) lacks(e entryID) bool {
	switch {
	case l.skips.hasOtherHistoryAt(e):
		return true
	case e.index < l.base.index:
		return l.contradictsCommitted(e.position)
	}
	return e.index > l.getLast().index || l.getPosition(e.index) != e.position
}

// appendEntries calls findHistory for each skip among entries.
func (l *memoryLog) appendEntries(entries []*raftpb.Entry, findHistory func(nextTerm uint64) uint64) {
	if len(entries) == 0 {
		return
	}
	if keptCount := int(entries[0].GetIndex() - l.base.index - 1); keptCount < len(l.entries) {
		// Clipping forces a copy, since raft may still refer to the old entries.
		l.entries = slices.Clip(l.entries[:keptCount])
	}
	l.skips, l.memberships = l.skips.selectThrough(l.getLast().index), l.memberships.selectThrough(l.getLast().index)
	for _, entry := range entries {
		if isMembershipEntry(entry) {
			l.memberships = append(slices.Clip(l.memberships), decodeMembershipEntry(entry))
		}
		l.skips = l.skips.appendEntry(l.getLast(), entry.GetTerm(), findHistory)
		l.entries = append(l.entries, entry)
	}
}

// listEntriesFrom returns the entries from index first on that the snapshot does not cover.
func (l *memoryLog) listEntriesFrom(first uint64) []Entry {
	return l.listEntries(max(first, l.snapshotIndex+1), l.getLast().index)
}

// listEntries returns the entries from first to last that are in memory.
func (l *memoryLog) listEntries(first, last uint64) (entries []Entry) {
	first = min(max(first, l.base.index+1), last+1)
	for _, entry := range l.entries[first-l.base.index-1 : last-l.base.index] {
		entries = append(entries, Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: getMachineData(entry)})
	}
	return entries
}

func (l *memoryLog) applyEntry(entry *raftpb.Entry) {
	if entry.GetTerm() != l.applied.term {
		l.termStartIndex = entry.GetIndex()
	}
	l.applied = position{entry.GetTerm(), entry.GetIndex()}
	l.commit = max(l.commit, l.applied.index)
	l.bytesSinceSnapshot += len(entry.GetData())
	l.machine.Apply(l.applied.index, l.applied.term, getMachineData(entry))
}

// installSnapshot replaces the log. skips are those of the log from which snapshot was taken.
func (l *memoryLog) installSnapshot(snapshot Snapshot, skips skipList) error {
	if err := l.machine.Restore(snapshot.Index, snapshot.Data); err != nil {
		return fmt.Errorf("restore snapshot at index %d: %w", snapshot.Index, err)
	}
	l.base, l.skips = position{snapshot.Term, snapshot.Index}, skips.selectThrough(snapshot.Index)
	l.entries, l.applied, l.termStartIndex, l.commit = nil, l.base, snapshot.Index, max(l.commit, snapshot.Index)
	l.snapshotIndex, l.bytesSinceSnapshot, l.snapshotBytes, l.irreplaceable = snapshot.Index, 0, len(snapshot.Data), l.base
	return nil
}

// advanceSnapshot prepares more of a snapshot, and reports whether takeSnapshot would now be quick.
func (l *memoryLog) advanceSnapshot() bool {
	l.isPreparing = l.prepareSnapshot != nil && !l.prepareSnapshot()
	return !l.isPreparing
}

func (l *memoryLog) takeSnapshot() Snapshot {
	data := l.machine.Snapshot()
	l.snapshotBytes = len(data)
	return Snapshot{Index: l.applied.index, Term: l.applied.term, Data: data}
}

// compactEntries records a snapshot at the applied index. Unless isWhole, it retains the
// last quarter of the entries since the previous one, for slow followers.
func (l *memoryLog) compactEntries(isWhole bool) {
	base := l.applied
	if !isWhole {
		base = l.getPosition(l.applied.index - (l.applied.index-l.snapshotIndex)/4)
	}
	l.entries = slices.Clone(l.entries[base.index-l.base.index:])
	l.base, l.snapshotIndex, l.bytesSinceSnapshot = base, l.applied.index, 0
}

// InitialState implements raft.Storage.
func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.commit)}
	return state, l.confState, nil
}

// Entries implements raft.Storage.
func (l *memoryLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.base.index {
		return nil, raft.ErrCompacted
	}
	entries := l.entries[low-l.base.index-1 : high-l.base.index-1]
	var byteCount uint64
	for i, entry := range entries {
		byteCount += uint64(len(entry.GetData())) + entryOverheadBytes
		if i > 0 && byteCount > maxBytes {
			return slices.Clip(entries[:i]), nil
		}
	}
	return slices.Clip(entries), nil
}

// Term implements raft.Storage.
func (l *memoryLog) Term(index uint64) (uint64, error) {
	if index < l.base.index {
		return 0, raft.ErrCompacted
	}
	if index > l.base.index+uint64(len(l.entries)) {
		return 0, raft.ErrUnavailable
	}
	return l.getPosition(index).term, nil
}

// LastIndex implements raft.Storage.
func (l *memoryLog) LastIndex() (uint64, error) { return l.base.index + uint64(len(l.entries)), nil }

// FirstIndex implements raft.Storage.
func (l *memoryLog) FirstIndex() (uint64, error) { return l.base.index + 1, nil }

// Snapshot implements raft.Storage.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	if !l.advanceSnapshot() {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return l.takeRaftSnapshot(), nil
}

func (l *memoryLog) takeRaftSnapshot() *raftpb.Snapshot {
	snapshot := l.takeSnapshot()
	// Raft refuses a snapshot that does not name its receiver.
	confState := l.getMembershipAt(snapshot.Index).encodeConfState(1<<MaxReplicas - 1)
	metadata := &raftpb.SnapshotMetadata{Index: &snapshot.Index, Term: &snapshot.Term, ConfState: confState}
	return &raftpb.Snapshot{Data: snapshot.Data, Metadata: metadata}
}
