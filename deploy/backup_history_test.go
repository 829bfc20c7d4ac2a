package deploy_test

import "testing"

func TestBackupTakesTheHistoryFromAFollower(t *testing.T) {
	f := startField(t)
	f.placeTag("earlier")
	f.killReplicas(0, 1, 2)
	f.run("for path in machine-{0,1}/history; do rm -r $path; touch $path; done")
	f.startReplica(0)
	f.startReplica(1)
	f.waitForOutput("fenmark tags", "earlier") // The leader has no history.
	f.startReplica(2)
	f.waitForOutput("fenmark status --json | jq '[.. | .serving? | select(. == true)] | length == 3' || true", "true")
	f.run("fenmark admin backup -o backup", "wrote backup.history")
	f.killReplicas(0, 1, 2)
	f.run("fenmark admin restore backup")
	f.installReplicas(0, 1, 2)
	f.waitForOutput("fenmark history --audit", "earlier")
}
