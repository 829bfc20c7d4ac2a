package deploy_test

import (
	"syscall"
	"testing"
)

const takeoverHeading = "Take over"

func TestTakeoverByOneSurvivor(t *testing.T) {
	f := startFieldWithFlags(t, "--site north,north,south")
	f.killReplicas(0, 1, 2) // The log then skips terms before the takeover does.
	f.startReplica(1)
	f.startReplica(2)
	f.run("fenmark status --wait leader --timeout 60s; fenmark mode automatic --reason audited")
	f.startReplica(0)
	f.run("fenmark status --wait ready --timeout 60s")
	f.placeTag("survives")
	f.run("cp -r cluster north-cluster; cp cluster/profiles/admin.json old.json")
	f.expect("fenmark admin takeover", 3, "in contact with a majority")
	f.expect("fenmark admin finish-takeover", 2, "no takeover")

	f.killReplicas(2)
	f.run("fenmark mode advisory")
	f.killReplicas(0, 1)
	f.expect("fenmark admin takeover", 3, "no replica that can lead answers")
	f.startReplica(2)
	f.waitForOutput("fenmark admin takeover --dry-run", "would keep replicas [2]")
	f.run("cmp cluster/manifest.json north-cluster/manifest.json")
	f.runBlock(sitesPage, takeoverHeading, 0, "Replicas [2] are now the cluster", "LOST")
	f.run("fenmark status --wait ready --timeout 60s", "removed", "STOPPED", "automatic")
	f.runBlock(sitesPage, takeoverHeading, 1, "survives")
	f.expectCommandIsObeyed(f.model.Feeders[1].Breaker)
	f.run("fenmark alarms --json; fenmark history", "takeover_unfinished", "survives", "audited")

	// With the gateways down, only the survivor can tell a returning replica.
	for _, gateway := range f.gateways {
		killProcess(gateway)
	}
	f.startReplica(0)
	f.waitForOutput("fenmark status --profile old.json", "still runs: cluster replaced: another replica has taken over")
	f.killReplicas(0, 2)
	f.startReplica(0)
	f.startReplica(1)
	f.waitForOutput("fenmark status --profile old.json | grep -c 'cluster replaced'", "2")
	f.expect("fenmark closing resume --profile old.json --timeout 2s", 3)
	f.startReplica(2)
	f.startGateways()
	f.run("fenmark status --wait ready --timeout 60s")

	// The lost site's copy of the directory takes the takeover, although a majority of its replicas answers.
	f.run("fenmark admin token add bo --role viewer --dir north-cluster", "1 of 1")
	f.expect("fenmark admin add-replica 0", 2, "may still run", "finish-takeover")
	f.runBlock(sitesPage, "Fencing", 0, "1 of 1")
	f.run("fenmark alarms --json > alarms.json; ! grep takeover_unfinished alarms.json")
	f.run("fenmark admin renew-certificates; fenmark admin key list; fenmark admin backup -o fenmark.backup")
	f.expect("fenmark admin replace-replica 0", 2, "was removed")

	// The full group returns while the survivor runs, and can then do without it.
	f.killReplicas(0, 1)
	f.run("fenmark admin offline-backup --dir machine-0 -o north.backup")
	f.runBlock(groupPage, "Return after a takeover", 0)
	f.installReplicas(0, 1)
	f.runBlock(groupPage, "Return after a takeover", 1, "Replicas [0 1 2] are now the group")
	f.killReplicas(2)
	f.run("fenmark admin set-group 0 1")
	f.placeTag("later")
	f.run("fenmark tags; fenmark history", "survives", "later", "audited")
}

// The majority is only paused, and resumes as if nothing had happened.
func TestTakeoverStopsAMajorityThatResumes(t *testing.T) {
	f := startField(t)
	f.run("cp cluster/profiles/admin.json old.json")
	for _, replica := range f.replicas[:2] {
		check(t, replica.Process.Signal(syscall.SIGSTOP))
	}
	f.run("fenmark admin takeover", "Replicas [2] are now the cluster")
	for _, replica := range f.replicas[:2] {
		check(t, replica.Process.Signal(syscall.SIGCONT))
	}
	f.waitForOutput("fenmark status --profile old.json | grep -c 'cluster replaced'", "2")
	f.run("fenmark closing resume --profile old.json; fenmark status --wait ready --timeout 60s", "enabled")
}

func TestRestoreFencesTheEarlierCluster(t *testing.T) {
	f := startField(t)
	f.run("fenmark admin backup -o fenmark.backup")
	f.killReplicas(0, 1, 2)
	f.run("fenmark admin restore fenmark.backup", "finish-takeover")
	f.installReplicas(0, 1, 2)
	f.run("fenmark status --wait replicas; fenmark closing resume; fenmark alarms --json", "takeover_unfinished")
	f.expectCommandIsObeyed(f.model.Feeders[1].Breaker)
	f.run("fenmark admin finish-takeover; fenmark alarms --json > alarms.json; ! grep takeover_unfinished alarms.json")
}

// A write that is not secured has no event yet, and the takeover keeps it.
func TestTakeoverLogsTheLastWritesThatItKeeps(t *testing.T) {
	f := startField(t)
	f.killReplicas(0)
	for _, gateway := range f.gateways {
		killProcess(gateway)
	}
	f.run("fenmark status --wait leader")
	f.expect("fenmark mode advisory --reason unsecured --timeout 4s", 3, "in effect")
	f.killReplicas(1)
	f.startGateways()
	f.run("fenmark admin takeover; fenmark status", "advisory")
	f.run("fenmark history", "unsecured")
}

func TestTakeoverFromACopyWithAReplacedManifestAsksEverySurvivor(t *testing.T) {
	f := startField(t)
	f.run("cp -r cluster old-cluster")
	f.addLearners(3, 4)
	f.run("fenmark admin set-group 0 1 2 3 4")
	f.waitForOutput("cmp cluster/manifest.json machine-2/manifest.json && echo equal", "equal")
	f.killReplicas(0, 1, 4)
	f.run("cp machine-2/manifest.json old-cluster/")
	f.waitForOutput("fenmark admin takeover --dir old-cluster --dry-run", "would keep replicas [2 3]")
}

// The survivor cannot store the manifest, so the command ends with no confirmation, and the survivor then stops.
func TestInterruptedTakeoverFailsLaterCommandsUntilItsSurvivorHasAnswered(t *testing.T) {
	f := startField(t)
	f.run("fenmark admin token add ana --role operator")
	f.killReplicas(0, 1)
	f.run("mv machine-2/manifest.json earlier.json; mkdir -p machine-2/manifest.json/obstacle")
	f.expect("fenmark admin takeover --timeout 15s", 3, "may have begun")
	f.killReplicas(2)
	f.startReplica(0)
	f.startReplica(1)
	f.run("fenmark status --wait leader --timeout 60s")
	f.expect("fenmark admin sync", 3, "replicas [2] may hold it", "interrupted-takeover.json")
	f.expect("fenmark admin token revoke ana", 3, "2 of 3", "replicas [2] may hold it")
	f.run("rm -r machine-2/manifest.json; mv earlier.json machine-2/manifest.json")
	f.startReplica(2)
	f.run("fenmark status --wait replicas --timeout 60s; fenmark admin sync; test ! -e cluster/interrupted-takeover.json")
}

func TestTakeoverNamesTheWayOutForASurvivorThatMissedTheAdministratorsToken(t *testing.T) {
	f := startField(t)
	f.killReplicas(2)
	f.run("fenmark status --wait leader --timeout 60s; fenmark admin token add admin --role administrator")
	f.killReplicas(0, 1)
	f.startReplica(2)
	f.waitForOutput("fenmark admin takeover --dry-run", "replica 2 cannot check the token")
	f.expect("fenmark admin takeover", 3, "copy this directory's manifest.json")
	f.killReplicas(2)
	f.run("cp cluster/manifest.json machine-2/")
	f.startReplica(2)
	f.waitForOutput("fenmark admin takeover --dry-run", "would keep replicas [2]")
	f.run("fenmark admin takeover", "Replicas [2] are now the cluster")
}
