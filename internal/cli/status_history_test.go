package cli

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestWaitEndsOnlyWhenNoReplicaHasHistoryToCopy(t *testing.T) {
	buildResult := func(version uint64, problem string, gap ...uint64) statusResult {
		status := &fenmarkv1.GetStatusResponse{Serving: true, Ready: true, Version: 100, HistoryVersion: version, HistoryProblem: problem}
		if len(gap) > 0 {
			status.HistoryGaps = []*fenmarkv1.HistoryGap{{FirstVersion: gap[0], LastVersion: gap[1]}}
		}
		return statusResult{response: status}
	}
	pruned := buildResult(100, "")
	pruned.response.HistoryExpiredVersion = 20
	for _, test := range []struct {
		name, wait     string
		first, others  statusResult
		expectsSuccess bool
	}{
		{"complete", "replicas", buildResult(100, ""), buildResult(101, ""), true},
		{"not yet stored", "replicas", buildResult(0, ""), buildResult(100, ""), false},
		{"copying", "replicas", buildResult(100, "", 1, 90), buildResult(100, ""), false},
		{"copying", "ready", buildResult(100, "", 1, 90), buildResult(100, "", 20, 30), false},
		{"restored", "replicas", buildResult(100, "", 20, 30), buildResult(100, "", 20, 30), true},
		{"expired at the peers", "replicas", buildResult(100, "", 1, 20), pruned, true},
		{"partly expired at the peers", "replicas", buildResult(100, "", 1, 21), pruned, false},
		{"disk full", "replicas", buildResult(100, "full"), buildResult(100, ""), false},
		{"disk full", "ready", buildResult(0, "full"), buildResult(100, ""), true},
	} {
		command := &statusCommand{Wait: test.wait}
		if err := command.checkStatuses([]statusResult{test.first, test.others, test.others}); (err == nil) != test.expectsSuccess {
			t.Errorf("%s, --wait %s: the error is %v; expected success: %t", test.name, test.wait, err, test.expectsSuccess)
		}
	}
}
