package console_test

import (
	"bufio"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

func TestHistoryIsCompleteOrSaysWhatItLacks(t *testing.T) {
	u := startLine(t, "")
	listWrites := func(index int) (*fenmarkv1.ListEventsResponse, error) {
		return u.client.Replica(index).ListEvents(t.Context(), &fenmarkv1.ListEventsRequest{WritesOnly: true})
	}
	for index := range u.client.ReplicaCount() {
		written, err := u.client.SetClosingStopped(t.Context(), &fenmarkv1.SetClosingStoppedRequest{Stopped: true})
		check(t, err)
		page, err := listWrites(index)
		if check(t, err); len(page.Gaps) == 0 && (len(page.Events) == 0 || page.Events[0].Version != written.Version) {
			t.Errorf("replica %d lists %v, expected the write at version %d or a gap", index, page, written.Version)
		}
	}
	if _, err := u.client.ListEvents(t.Context(), &fenmarkv1.ListEventsRequest{Feeder: "nosuch"}); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("the error for an unknown feeder is %v, expected the code not_found", err)
	}

	u.breakHistoryStore()
	follow := u.buildCommand("history", "follow", "--after", "0")
	output, err := follow.StdoutPipe()
	check(t, err)
	check(t, follow.Start())
	watchdog := time.AfterFunc(clustertest.Timeout, func() { _ = follow.Process.Kill() })
	line, _ := bufio.NewReader(output).ReadString('\n')
	watchdog.Reset(0)
	_ = follow.Wait()
	expectMatch(t, line, "stopped all automatic closing")

	u.injectEvent(`{"at_s": 0, "type": "replica_kill", "replicas": [0, 1]}`)
	clustertest.WaitUntil(t, "the last replica says that it may lack entries", func() bool {
		page, _ := listWrites(2)
		return len(page.GetEvents()) == 3 && len(page.Gaps) > 0 && page.Gaps[len(page.Gaps)-1].OpenEnded
	})
	text, err := u.buildCommand("history", "--audit", "-o", filepath.Join(t.TempDir(), "audit.csv")).CombinedOutput()
	expectMatch(t, fmt.Sprint(strings.TrimSpace(string(text)), " ", err), `warning: .*may lack every version from \d+ on <nil>`)
}

func TestBackupKeepsTheHistoryWhileAWriteIsUnsecured(t *testing.T) {
	u := startLine(t, "")
	u.runCommand("mode", "advisory")
	u.injectEvent(`{"at_s": 0, "type": "replica_kill", "replicas": ["follower"]}`)
	u.injectEvent(`{"at_s": 0, "type": "radio_down", "switches": ["cba", "sa2", "sa3", "tab", "cbb"]}`)
	clustertest.WaitUntil(t, "a write is not acknowledged", func() bool {
		output, _ := u.buildCommand("closing", "stop", "--timeout", "3s").CombinedOutput()
		return strings.Contains(string(output), "NOT yet acknowledged")
	})
	output, err := u.buildCommand("admin", "backup", "-o", filepath.Join(t.TempDir(), "backup")).CombinedOutput()
	expectMatch(t, fmt.Sprint(string(output), " ", err), `(?s)warning: the history lacks.*backup\.history.*<nil>`)
}
