package state

import (
	"strings"

	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// The reasons for which the system itself stops closing. One resume ends every stop, so no later stop may erase them.
const (
	GridLossReason    = "many sources were lost within a minute, so the transmission grid has failed"
	LostEntriesReason = "committed log entries were lost; check the tags, holds, modes, marks and model before resuming"
	RestoreReason     = "restored from a backup; check the tags, holds, modes and manual switches before resuming"
	TakeoverReason    = "a minority has taken over; check the tags, holds, modes and manual switches before resuming"
)

// AppendStopReason returns the reason of policy after a stop for reason, which is one of the system's.
func AppendStopReason(policy *statepb.Policy, reason string) string {
	switch {
	case !policy.ClosingStopped || policy.StopReason == "":
		return reason
	case strings.Contains(policy.StopReason, reason):
		return policy.StopReason
	}
	return policy.StopReason + "; since then, " + reason
}

// MergeStopReason returns reason, followed by each of the system's reasons for which policy has stopped closing.
func MergeStopReason(policy *statepb.Policy, reason string) string {
	for _, kept := range []string{RestoreReason, TakeoverReason, LostEntriesReason, GridLossReason} {
		if policy.ClosingStopped && strings.Contains(policy.StopReason, kept) && !strings.Contains(reason, kept) {
			if reason != "" {
				reason += "; before that, "
			}
			reason += kept
		}
	}
	return reason
}
