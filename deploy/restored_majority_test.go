package deploy_test

import "testing"

// With a replica down, the second tag is acknowledged only once a write quorum of witnesses names its entry.
func TestRestoredMajorityServesWhileAReplicaIsDown(t *testing.T) {
	f := startField(t)
	f.placeTag("before-backup")
	f.runBlock(page, "Back up and restore", 0)
	f.killReplicas(2)
	f.placeTag("after-backup")
	f.killReplicas(0, 1)

	f.runBlock(page, "Back up and restore", 1, "LOST")
	f.installReplicas(0, 1)
	f.run("fenmark tags", "before-backup")
	f.run("fenmark closing resume --reason checked")
	f.placeTag("after-restore")
}

func TestWitnessesThatReportAfterTheResumeSecureAWrite(t *testing.T) {
	f := startField(t)
	f.runBlock(page, "Back up and restore", 0)
	f.killReplicas(2)
	f.placeTag("after-backup")
	f.killReplicas(0, 1)
	f.stopGateways()

	f.runBlock(page, "Back up and restore", 1, "LOST")
	f.installReplicas(0, 1, 2)
	f.runBlock(page, "Back up and restore", 2)
	f.run("sleep 11") // A resume covers the reports of the first 10 s.
	f.killReplicas(2)
	f.startGateways()
	f.waitForOutput("fenmark status", "STOPPED")
	f.placeTag("after-restore")
}

func TestWitnessesThatReportAfterATakeoversResumeSecureAWrite(t *testing.T) {
	f := startField(t)
	f.addLearners(3, 4, 5, 6)
	f.run("fenmark admin set-group 0 1 2 3 4 5 6; fenmark status --wait replicas")
	f.killReplicas(4, 5, 6)
	f.placeTag("lost")
	f.killReplicas(0, 1, 2, 3)
	f.stopGateways()
	for _, index := range []int{4, 5, 6} {
		f.startReplica(index)
	}
	f.waitForOutput("fenmark admin takeover --dry-run", "would keep replicas [4 5 6]")
	f.run("fenmark admin takeover; fenmark status --wait replicas --timeout 60s; fenmark closing resume")
	f.killReplicas(6)
	f.startGateways()
	f.waitForOutput("fenmark status", "STOPPED")
	f.placeTag("after-takeover")
}
