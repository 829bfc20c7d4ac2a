package state

import (
	"slices"

	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// GetReliedVersion returns the index of the last entry on which an answer relies: one with a receipt, a tag or an applied plan.
// Such an answer waits until the entry is secured, which means that no loss of a minority of the replicas' disks can remove it.
func (s *State) GetReliedVersion() uint64 {
	s.reads.addAll()
	return s.reliedVersion
}

// ListWitnesses returns the addresses of the witness controllers. initial is the set of the model with which the log began.
func (s *State) ListWitnesses(initial []uint32) []uint32 {
	if set := s.policy.Witnesses; set != nil {
		return set.Addresses
	}
	return initial
}

// IsLossLogged reports that the loss of the entry with term and index has already stopped closing.
func (s *State) IsLossLogged(term, index uint64) bool {
	return slices.ContainsFunc(s.policy.LostPositions, func(lost *statepb.LogPosition) bool { return lost.Term == term && lost.Index >= index })
}

// MayLackEntries reports that the log has been through a restore, a takeover, an unproved election or a known loss.
func (s *State) MayLackEntries() bool {
	return s.policy.UnprovedTerm != 0 || len(s.policy.LostPositions) > 0
}

// maxLostEntryCount bounds a loss. A position further ahead of the log comes from another cluster.
const maxLostEntryCount = 1 << 19

// PrecedesRestore reports that a restore or a takeover has followed the entry at index. Each resumes the log further
// ahead than a loss within one cluster can reach.
func (s *State) PrecedesRestore(index uint64) bool {
	return index+maxLostEntryCount < s.policy.UnprovedVersion
}

// GetLastLostIndex returns the highest index that a lost history is known to have used, or 0.
func (s *State) GetLastLostIndex() (index uint64) {
	for _, lost := range s.policy.LostPositions {
		if lost.Index < s.policy.ConflictVersion+maxLostEntryCount {
			index = max(index, lost.Index)
		}
	}
	return index
}

// VersionReuse bounds the versions that lost entries have used.
type VersionReuse struct {
	// MatchedVersion is an entry that every replica has. A loss at an earlier skip ends at or before LastLostVersion.
	MatchedVersion, LastLostVersion uint64
}

// GetVersionReuse returns the bounds that the log has recorded.
func (s *State) GetVersionReuse() VersionReuse {
	return VersionReuse{s.policy.MatchedUnprovedVersion, max(s.policy.LastDiscardedIndex, s.GetLastLostIndex())}
}

// MayBeReused reports that version may also name an entry that was lost at the skip of terms after lastKeptIndex.
func (r VersionReuse) MayBeReused(version, lastKeptIndex uint64) bool {
	return version > lastKeptIndex && version-lastKeptIndex <= maxLostEntryCount &&
		(lastKeptIndex >= r.MatchedVersion || version <= r.LastLostVersion)
}

// IsIndexReused reports that a lost history may have given another meaning to the grant version or epoch index.
func (s *State) IsIndexReused(index uint64) bool {
	return index >= s.policy.LostFrom && index <= s.GetLastLostIndex()
}
