package deploy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

const groupPage = "group.md"

// reserveAddresses sets ADDRESS_N for each index. A replica also binds the next ports, so each gets a random loopback
// address of its own, and ports below the ephemeral range.
func (d *deployment) reserveAddresses(indexes ...int) {
	for _, index := range indexes {
		address := fmt.Sprintf("127.%d.%d.%d:20000", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250))
		d.environment = append(d.environment, fmt.Sprintf("ADDRESS_%d=%s", index, address))
	}
}

func (f *field) restartGateways() {
	f.stopGateways()
	f.startGateways()
}

func TestGroupGrowsAndMovesWhileItRuns(t *testing.T) {
	f := startField(t)
	f.placeTag("earlier")
	f.reserveAddresses(3, 4)
	f.run("cp -r cluster old-cluster")
	f.runBlock(groupPage, "Add replicas", 0, "replica 4:", "no vote")
	f.expect("fenmark admin set-group 0 1 2 3 4 --timeout 1s", 3, "unchanged", "replica 3 does not answer")
	f.restartGateways()
	f.installReplicas(3, 4)
	f.run("fenmark status --wait replicas", "learner")
	f.runBlock(groupPage, "Add replicas", 1, "Replicas [0 1 2 3 4] are now the group")
	f.run("fenmark admin token add bo --role viewer --dir old-cluster", "5 of 5")

	f.killReplicas(0, 1)
	f.runBlock(groupPage, "Remove or move replicas", 0, "Stop the removed replicas [0 1]")

	// The controllers were started for three replicas, and none of those is left.
	f.killReplicas(2)
	f.placeTag("later")
	f.expectCommandIsObeyed(f.model.Feeders[1].Breaker)
	f.run("fenmark tags", "earlier", "later")
	f.run("fenmark history | grep earlier; fenmark admin backup -o fenmark.backup")

	// Two of the first three are no majority of anything.
	f.killReplicas(3, 4)
	f.startReplica(0)
	f.startReplica(1)
	f.startReplica(2)
	f.expect("fenmark tags --timeout 3s", 3)
	f.killReplicas(0, 1, 2)
	f.run("fenmark admin restore fenmark.backup; test ! -e cluster/replica-0")
	f.installReplicas(2, 3, 4)
	f.run("fenmark status --wait ready --timeout 60s; fenmark tags", "later")
}

func TestInterruptedGroupChangeIsRepeatedOrCancelled(t *testing.T) {
	f := startFieldWithFlags(t, "--site north,south,hut --voter 2")
	f.reserveAddresses(3)
	f.expect("fenmark admin add-replica 1", 2, "is in the group")
	f.expect(`fenmark admin add-replica 4 --address "$ADDRESS_3"`, 2, "the next, which is 3")
	f.expect("fenmark admin add-replica 3", 2, "needs an address")
	f.expect(`fenmark admin add-replica 3 --address "$ADDRESS_3"`, 2, "the site of replica 3")
	f.expect(`fenmark admin add-replica 3 --site west --address "$(jq -r .replicas[0].endpoints.api `+
		`cluster/manifest.json)"`, 2, "both use the address")
	f.expect("fenmark admin set-group 0 0 5", 2, "named twice", "index is 5")
	f.expect("fenmark admin set-group 0 2", 2, "at least 3 with the voter")
	f.run(`fenmark admin add-replica 3 --site west --address "$ADDRESS_3"`)
	f.restartGateways()
	f.installReplicas(3)
	f.run("fenmark status --wait replicas")

	// With no witness, the change does not begin.
	for _, gateway := range f.gateways {
		killProcess(gateway)
	}
	f.expect("fenmark admin set-group 0 1 --timeout 3s", 3, "not secured")
	f.waitForOutput("fenmark status", "group changing to replicas [0 1]")
	f.expect("fenmark admin replace-replica 1", 2, "unfinished", "[0 1 2] to cancel")
	f.run("fenmark admin set-group 0 1 2", "Stop the removed replicas [3]")
	f.expect("fenmark admin set-group 0 1 --timeout 2s", 3, "not secured")
	f.startGateways()
	f.run("fenmark admin set-group 0 1", "Stop the removed replicas [2]")
	f.killReplicas(2, 3)
	f.placeTag("acknowledged")
}

// addLearners starts a learner at each index.
func (f *field) addLearners(indexes ...int) {
	f.reserveAddresses(indexes...)
	for _, index := range indexes {
		f.run(fmt.Sprintf(`fenmark admin add-replica %d --address "$ADDRESS_%[1]d"`, index))
	}
	f.restartGateways()
	f.installReplicas(indexes...)
	f.run("fenmark status --wait replicas")
}

func TestRevocationFromAnOlderCopyFollowsTheMovedGroup(t *testing.T) {
	f := startField(t)
	f.run("fenmark admin token add ana --role operator; cp -r cluster first-copy; cp -r cluster second-copy")
	f.addLearners(3, 4, 5)
	f.run("fenmark admin set-group 3 4 5")
	f.run("fenmark admin token revoke ana --dir second-copy")
	f.expect("fenmark status --profile cluster/profiles/ana.json", 2, "revoked")
	f.waitForOutput("fenmark history --profile first-copy/profiles/ana.json --timeout 1s", "may have removed it")

	// Only the removed replicas answer.
	f.killReplicas(3, 4, 5)
	f.expect("fenmark admin token add bo --role viewer --dir first-copy", 3, "may NOT be in force")
	for index := 3; index <= 5; index++ {
		f.startReplica(index)
	}
	f.run("fenmark status --wait replicas")
	f.run("fenmark admin sync --discard-staged --dir first-copy", "3 of 3")
	f.run("! fenmark admin token list --dir first-copy | grep ana")
}

func TestAuthorityIsNotRetiredWhileALearnerIsDown(t *testing.T) {
	f := startField(t)
	f.addLearners(3)
	f.killReplicas(3)
	f.run("fenmark admin authority add")
	f.expect("fenmark admin authority retire", 3, "every replica is up", "replica 3")
	f.startReplica(3)
	f.run("fenmark status --wait replicas; fenmark admin authority retire; fenmark status --wait replicas")
}

func (f *field) stopGateways() {
	for _, gateway := range f.gateways {
		killProcess(gateway)
	}
}

// The log has finished the first change, so the replicas that both manifests name as the group have no vote.
func TestTakeoverFollowsAnInterruptedReversalOfAChange(t *testing.T) {
	f := startField(t)
	f.placeTag("earlier")
	f.addLearners(3, 4, 5)
	f.stopGateways()
	f.expect("fenmark admin set-group 3 4 5 --timeout 3s", 3, "not secured")
	f.startGateways()
	f.waitForOutput("fenmark status | head -4 | grep -c learner", "3")
	f.stopGateways()
	f.expect("fenmark admin set-group 0 1 2 --timeout 1s", 3, "not secured")
	f.killReplicas(3, 4, 5)
	f.startGateways()
	f.waitForOutput("fenmark status", "gives the votes to replicas [3 4 5]")
	f.run("fenmark admin takeover", "Replicas [0 1 2] are now the cluster")
	f.run("fenmark status --wait ready --timeout 60s; fenmark tags", "earlier")

	// A new index takes the address of a removed replica.
	f.run(`fenmark admin add-replica 6 --address "$ADDRESS_3"`, ",-,")
	f.restartGateways()
	f.installReplicas(6)
	f.run("fenmark admin set-group 0 1 6")
}

func TestVoterCountsNoFieldKey(t *testing.T) {
	f := startFieldWithFlags(t, "--site north,south,hut --voter 2")
	f.killReplicas(0, 1, 2)
	f.startReplica(1)
	f.startReplica(2) // It needs the witnesses' statuses.
	f.run("fenmark status --wait leader --timeout 60s")
	f.startReplica(0)
	f.run("fenmark status --wait replicas; fenmark admin key add; fenmark admin provision -o keys")
	f.installKeys("keys")
	f.waitForOutput("fenmark admin key retire", "3 of 3")
}
