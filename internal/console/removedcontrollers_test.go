package console_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

func TestUnreachableRemovedControllerRaisesAnAlarm(t *testing.T) {
	network := buildLine(t, "")
	u := startUtility(t, network)
	u.injectEvent(`{"at_s": 0, "type": "radio_down", "switches": ["sa3"]}`)
	u.waitForOutput(`sa3 +unknown`, "switches")
	network.Switches[2].Remote = new(false)
	path := filepath.Join(t.TempDir(), "next.json")
	check(t, os.WriteFile(path, network.Marshal(), 0o600))
	u.runCommand("admin", "model", "apply", path, "--dir", u.getClusterDirectory())
	u.waitForOutput(`removed_controller .*The removed controller of sa3 may still open it`, "alarms")
	u.runCommand("switches", "mark", "sa3", "controller-disconnected")
	clustertest.WaitUntil(t, "the alarm ends", func() bool {
		return !strings.Contains(u.runCommand("alarms"), "removed_controller")
	})
}
