package judge_test

import (
	"errors"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/util/knownbug"
)

func TestUpstreamFaultLeavesTheSegmentBeyondAnEarlyOpenMarkUnsuspected(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a34"))
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.CompactionTime)
	f.PlayFault("a1")
	f.AdvanceTime(leadertest.SettleTime)
	knownbug.ExpectFailure(t, "early-open-mark-lists-healthy-segment", func() error {
		if f.GetVerdict("a4") == estimate.Doubtful {
			return errors.New("the verdict of a4 is doubtful, expected no sign of a fault, since none passed a12")
		}
		return nil
	})
	f.ReportRepair("a4")
	f.ReleaseHold("a4")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("a1:faulted")
}
