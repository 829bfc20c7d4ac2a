package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const lostEntriesReason = "committed log entries were lost; check the tags, holds, modes, marks and model before resuming"

// recordConflict stops all closing, unless the log already records that loss. So a resume outlasts elections and model changes.
func (l *Leader) recordConflict(conflict replication.Conflict) {
	if l.Draft().IsLossLogged(conflict.Term, conflict.Index) {
		return
	}
	l.SetClosingStopped(true, lostEntriesReason)
	l.shared.Draft.UpdatePolicy(func(policy *statepb.Policy) {
		if !policy.EntriesLost || conflict.FirstIndex < policy.LostFrom {
			policy.LostFrom = conflict.FirstIndex
		}
		policy.EntriesLost, policy.ConflictVersion = true, l.Draft().Version
		policy.LostPositions = append(slices.DeleteFunc(policy.LostPositions, func(lost *statepb.LogPosition) bool { return lost.Term == conflict.Term }),
			&statepb.LogPosition{Term: conflict.Term, Index: conflict.Index})
	})
	l.observer.AssumeLostTests()
	l.Logger.Error("committed log entries were lost; all closing is stopped", "term", conflict.Term, "index", conflict.Index)
}
