package deploy_test

import (
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

func TestAttachRefusesAFieldThatTheVoterDoesNotHear(t *testing.T) {
	f := startFieldWithFlags(t, "--site hut,north,south --voter 0")
	f.expect("timeout 100 fenmark attach --dir field --layout packed", 2, "the cluster hears 8 controllers")
}

func TestAttachFollowsAGroupThatMoves(t *testing.T) {
	address := clustertest.Reserve(t).Field
	f := &field{deployment: startDeployment(t, address), gatewayList: address}
	f.startGateways()
	attachField := func() {
		f.startProcess("bash", "-c", "exec fenmark attach --dir field --layout packed >attach.log 2>&1")
		f.waitForOutput("cat attach.log", "ready with")
	}
	attachField()
	f.addLearners(3)
	f.run("fenmark admin set-group 0 3")
	for range 20 { // A replica that has just restarted lags, so the other leads.
		if output, _ := f.tryScript("fenmark status --wait leader | grep '^3 .* leader '"); output != "" {
			break
		}
		f.killReplicas(0)
		f.startReplica(0)
	}
	f.run("fenmark status --wait leader | grep '^3 .* leader '")
	f.run("fenmark inject --dir field fault f1-b5")
	f.waitForOutput("fenmark plans", "applied")
	f.run("fenmark inject --dir field repair f1-b5")
	f.waitForOutput("fenmark history --audit", "repair")
}
