package deploy_test

import (
	"fmt"
	"os/exec"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

// A stop of closing is the last write before both of its holders are killed, and one returns on an old disk.
// Acknowledged or not, the stop must hold back a restoration once the other holder has returned.
func TestReturningLastWriteStopsClosing(t *testing.T) {
	for _, isAcknowledged := range []bool{true, false} {
		t.Run(fmt.Sprint("acknowledged=", isAcknowledged), func(t *testing.T) {
			d, address := newDeployment(t, "cluster"), clustertest.Reserve(t).Field
			d.run("fenmark generate network --feeders 4 --switches 32 --seed 1 -o network.json")
			d.run("fenmark init --network network.json --gateway " + address)
			d.reservePorts(address)
			d.installReplicas(0, 1, 2)
			replicas := d.run("fenmark admin field-addresses")
			startGateway := func() *exec.Cmd {
				return d.startProcess("fenmark-gateway", "--listen", address, "--replicas", replicas)
			}
			gateway := startGateway()
			d.startProcess("bash", "-c", "exec fenmark attach --dir field >attach.log 2>&1")
			d.waitForOutput("cat attach.log", "ready with")
			r := prepareRollbackOf(&field{deployment: d})

			const stop = "fenmark closing stop --idempotency-key last --reason '" + stopReason + "'"
			if isAcknowledged {
				d.run(stop + " --timeout 60s")
				r.restartBareMajority(rollback.installOldDisk)
				d.waitForOutput("fenmark status", "which no running replica holds")
				d.startReplica(r.leader)
				d.waitForOutput("fenmark mode", stopReason)
			} else {
				killProcess(gateway)
				d.waitForOutput(stop+" --timeout 2s", "NOT yet acknowledged")
				r.restartBareMajority(rollback.installOldDisk)
				startGateway()
				d.run("fenmark status --wait leader --timeout 60s")
				d.startReplica(r.leader)
				d.waitForOutput("fenmark mode", "log entries were lost")
			}

			const getTiePosition = "fenmark switches --json --switch f1-tie1 | jq -r '.switches[0].position'"
			d.run("fenmark inject --dir field fault f1-b13")
			d.waitForOutput("fenmark outages --json | jq -r '.segments[].cause'", "closing_stopped")
			d.waitForOutput(getTiePosition, "POSITION_OPEN")
			d.run("fenmark closing resume --timeout 60s")
			d.waitForOutput(getTiePosition, "POSITION_CLOSED")
		})
	}
}
