package supervisor

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// restoredIDGap keeps the ids given out after a restore apart from those that the backup missed, even if the wall clock is behind.
const restoredIDGap = 1_000_000

const earlierStopInfix = "; closing was ALREADY stopped: "

// MarkCommittedTime records in the dead segments of snapshot that its entries up to the log time committedMS are
// committed, so that a loss of later entries hides no earlier line test. It leaves an earlier doubt as it is.
func MarkCommittedTime(snapshot *statepb.Entry, committedMS uint64) {
	if slices.ContainsFunc(snapshot.Switches, func(record *statepb.Switch) bool { return record.Unverified }) {
		return
	}
	for _, record := range snapshot.Segments {
		if record.Dead && record.LostTestBeforeMs == 0 && record.LostTestAfterMs == 0 {
			record.LostTestAfterMs = committedMS
		}
	}
}

// PrepareRestore returns the snapshot of a backup as a restored cluster must start from it. Any entry after committedIndex may be lost,
// so closing is stopped, and the first leader verifies every open switch and confirms every tag anew.
func PrepareRestore(data []byte, committedIndex uint64, restoredAt time.Time) ([]byte, error) {
	snapshot, err := state.Decode(data)
	if err != nil {
		return nil, err
	}
	if snapshot.Policy == nil {
		snapshot.Policy = &statepb.Policy{}
	}
	if committedIndex != 0 {
		MarkCommittedTime(snapshot, snapshot.LogTimeMs)
	}
	policy := snapshot.Policy
	if !policy.EntriesLost || committedIndex < policy.LostFrom {
		policy.LostFrom = committedIndex + 1
	}
	// A resume ends every stop, so the operator must still see an earlier one.
	if earlier := policy.StopReason; !policy.ClosingStopped {
		policy.StopReason = state.RestoreReason
	} else if _, kept, isNested := strings.Cut(earlier, earlierStopInfix); isNested {
		policy.StopReason = state.RestoreReason + earlierStopInfix + kept
	} else {
		policy.StopReason = state.RestoreReason + earlierStopInfix + cmp.Or(earlier, "no reason was given")
	}
	policy.ClosingStopped, policy.EntriesLost, policy.Restored, policy.LossAccepted = true, true, true, true
	policy.ManifestDigest, policy.ManifestIndex = "", 0 // The restore checks the backup's manifest itself, and may be told to do without it.
	// An earlier restore of the same backup has given out fewer ids than milliseconds have passed since.
	snapshot.LastId = max(snapshot.LastId+restoredIDGap, uint64(max(restoredAt.UnixMilli(), 0)))
	for _, tag := range snapshot.Tags {
		tag.Confirmed = false
	}
	for _, record := range snapshot.Switches {
		if block := record.RecloseBlock; block != nil { // A lost command may have ended it.
			block.Confirmed = false
		}
	}
	for _, plan := range snapshot.Plans {
		if plan.State >= statepb.PlanState_PLAN_STATE_APPLIED {
			continue
		}
		plan.Cancelled = true
		for _, step := range plan.Steps {
			if step.State == statepb.StepState_STEP_STATE_WAITING {
				step.State, step.Failure = statepb.StepState_STEP_STATE_FAILED, cancellationPrefix+"a restore"
			}
		}
	}
	return snapshot.MarshalVT()
}
