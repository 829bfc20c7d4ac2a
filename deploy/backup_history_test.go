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

// The log is compacted, and the replicas that start without a history can then get its first entries only from a peer.
func TestBackupReplacesNoMoreCompleteOne(t *testing.T) {
	f := startField(t, func(d *deployment) {
		d.run(`for path in cluster/replica-*/config.json; do
			jq '.snapshot_entries = 5' $path >next; mv next $path; done`)
	})
	f.placeTag("earlier")
	f.run(`for count in $(seq 30); do fenmark closing stop --reason "write $count"; done`)
	f.run("fenmark admin backup -o nightly; fenmark admin backup -o nightly; cp nightly.history complete")
	f.waitForOutput("fenmark status --json | jq '[.. | .stored_log_compacted? | select(.)] | length'", "3")
	f.killReplicas(0, 1, 2)
	f.run("rm -r machine-{0,1}/history")
	f.startReplica(0)
	f.startReplica(1)
	f.waitForOutput("fenmark tags", "earlier")
	f.expect("fenmark admin backup -o nightly", 3, "keeps the earlier backup", "nightly.incomplete")
	f.run("cmp nightly.history complete; test -s nightly.incomplete.history")

	f.startReplica(2)
	f.waitForOutput("fenmark admin backup -o nightly", "wrote nightly.history")
	f.killReplicas(0, 1, 2)
	f.run("fenmark admin restore nightly")
	f.installReplicas(0, 1, 2)
	f.waitForOutput("fenmark history --audit", "earlier")
}
