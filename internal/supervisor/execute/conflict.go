package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// firstReportTime is how long after the first election of a restored cluster the controllers in contact take to report.
// The loss that they show is the one for which the restore has stopped closing, so a resume in that time covers it.
const firstReportTime = 10 * time.Second

// recordDiscardedEntries logs how far the entries reach that the unproved elections have lost, once every replica has
// matched the log. A replica that held one has then discarded it.
func (l *Leader) recordDiscardedEntries(progress *Progress) {
	if policy := l.Draft().Policy(); policy.MatchedUnprovedVersion >= policy.UnprovedVersion ||
		progress.MinMatch < policy.UnprovedVersion {
		return
	}
	l.sharedTerm.Draft.UpdatePolicy(func(policy *statepb.Policy) {
		if progress.DiscardedIndex > policy.MatchedUnprovedVersion {
			policy.LastDiscardedIndex = max(policy.LastDiscardedIndex, progress.DiscardedIndex)
		}
		policy.MatchedUnprovedVersion = policy.UnprovedVersion
	})
}

// recordConflict stops all closing, unless the log already records that loss. So a resume outlasts elections and model changes.
func (l *Leader) recordConflict(conflict replication.Conflict) {
	if l.Draft().IsLossLogged(conflict.Term, conflict.Index) {
		return
	}
	isAnnounced := conflict.FollowsBackup && l.isFirstAfterRestore && l.Now < l.Since+firstReportTime
	l.sharedTerm.Draft.UpdatePolicy(func(policy *statepb.Policy) {
		if !policy.EntriesLost || conflict.FirstIndex < policy.LostFrom {
			policy.LostFrom = conflict.FirstIndex
		}
		if !policy.EntriesLost {
			policy.LossAccepted = conflict.IsAccepted
		}
		policy.EntriesLost, policy.ConflictVersion = policy.EntriesLost || !isAnnounced, l.Draft().Version
		policy.LostPositions = append(slices.DeleteFunc(policy.LostPositions, func(lost *statepb.LogPosition) bool { return lost.Term == conflict.Term }),
			&statepb.LogPosition{Term: conflict.Term, Index: conflict.Index})
	})
	if isAnnounced {
		return
	}
	l.SetClosingStopped(true, state.AppendStopReason(l.Draft().Policy(), state.LostEntriesReason))
	l.observer.AssumeLostTests(false)
	l.Logger.Error("committed log entries were lost; all closing is stopped", "term", conflict.Term, "index", conflict.Index)
}
