package deploy_test

import (
	"syscall"
	"testing"
)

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
	f.waitForOutput("fenmark history --audit", "earlier") // A replica serves before it has opened its history.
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

// A named pipe in place of a file of the database delays its opening, until the command has had time to start.
func TestBackupWaitsForAReplicaThatIsOpeningItsHistory(t *testing.T) {
	f := startField(t, func(d *deployment) {
		d.run(`for path in cluster/replica-*/config.json; do
			jq '.snapshot_entries = 5' $path >next; mv next $path; done`)
	})
	f.run(`for count in $(seq 30); do fenmark closing stop --reason "write $count"; done`)
	f.run("fenmark admin backup -o nightly")
	f.waitForOutput("fenmark status --json | jq '[.. | .stored_log_compacted? | select(.)] | length'", "3")
	f.killReplicas(0, 1, 2)
	f.run(`rm -r machine-{0,1}/history; path=$(find machine-2/history -name 'OPTIONS-*' | sort | tail -1)
		mv $path options; mkfifo $path; ln $path pipe`)
	f.startReplica(0)
	f.startReplica(1)
	f.run("fenmark status --wait leader --timeout 60s")
	f.startReplica(2)
	f.waitForOutput("fenmark status --json | jq '[.. | .serving? | select(.)] | length'", "3")
	f.run(`(sleep 3; timeout 60 cp options pipe) >/dev/null 2>&1 &
		fenmark admin backup -o nightly --timeout 60s`, "wrote nightly.history")
}

func TestOldDiskAfterARestoreNeitherAddsLostEventsNorLosesKeptOnes(t *testing.T) {
	f := startField(t)
	f.killReplicas(0, 1, 2) // The log then skips terms before the restore does.
	f.startReplica(0)
	f.startReplica(1)
	f.run("fenmark status --wait leader --timeout 60s; fenmark mode automatic --reason in-backup")
	f.startReplica(2)
	f.run("fenmark status --wait replicas --timeout 60s; fenmark admin backup -o backup")
	f.run("fenmark mode advisory --reason lost-write; jq '.replicas[:2] = [\"\", \"\"]' $FENMARK_PROFILE >third.json")
	f.waitForOutput("fenmark history --audit --profile third.json", "lost-write")
	check(t, f.replicas[2].Process.Signal(syscall.SIGTERM)) // A kill could lose the unsynced event.
	_ = f.replicas[2].Wait()
	f.killReplicas(0, 1)
	f.run("cp -r machine-2 old-disk; fenmark admin restore backup")
	f.installReplicas(0, 1, 2)
	f.run("fenmark status --wait replicas --timeout 60s; fenmark closing resume --reason after-restore")
	f.killReplicas(2)
	f.run("rm -r machine-2/{data,history}; cp -r old-disk/{data,history} machine-2/")
	f.startReplica(2)
	f.waitForOutput("fenmark history --audit --profile third.json", "after-restore")
	f.killReplicas(0, 1)
	f.run("fenmark admin takeover; fenmark status --wait leader --timeout 60s")
	f.run("fenmark history --audit | tee events; ! grep lost-write events", "in-backup", "after-restore")
}

func TestBackupWithNoHistoryReplacesNoLaterOne(t *testing.T) {
	f := startField(t)
	f.killReplicas(2)
	f.run("fenmark mode advisory; fenmark admin backup -o backup; rm backup.history; cp backup later")
	f.run("rm -r machine-2/history; touch machine-2/history")
	f.expect("fenmark admin offline-backup --dir machine-2 -o backup", 3, "keeps the earlier backup")
	f.run("cmp backup later")
}
