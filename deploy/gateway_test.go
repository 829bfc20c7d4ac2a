package deploy_test

import (
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

func TestRehearsalEndsWithAFaultRestored(t *testing.T) {
	const heading = "Rehearse on one machine"
	d := newDeployment(t, "cluster")
	first, second := clustertest.Reserve(t).Field, clustertest.Reserve(t).Field
	freePorts := strings.NewReplacer("127.0.0.1:7430", first, "127.0.0.1:7431", second)
	d.run(freePorts.Replace(d.readBlock(page, heading, 0)))
	d.reservePorts(first + "," + second)
	d.startProcess("bash", "-euo", "pipefail", "-c", freePorts.Replace(d.readBlock(page, heading, 1))+"echo finished >marker; wait")
	d.waitForOutput("cat marker", "finished")
	d.waitForOutput(`fenmark outages --json | jq -c '[.segments[].cause]'`, `["faulted"]`)
	d.waitForOutput("fenmark history --json", "KIND_SUPPLY_RESTORED")

	d.expect("fenmark inject --dir field fault absent", 2, "absent")
	d.expect(`fenmark inject --dir field event '{"at_s": 0, "type": "replica_kill", "replicas": [0]}'`, 2, "runs none")
	d.expect("fenmark attach --dir second-field", 2, "beside another field")
}

func TestCommandIsObeyedAndAnAlarmRaisedWithOneGatewayDead(t *testing.T) {
	f := startField(t)
	first, _, _ := strings.Cut(f.gatewayList, ",")
	f.expect("fenmark-gateway --listen "+first+" --replicas no-port", 2, "--replicas")
	f.expect("fenmark-gateway --listen "+first+` --replicas "$(fenmark admin field-addresses)"`, 3, "already in use")
	killProcess(f.gateways[0])
	f.expectCommandIsObeyed(f.model.Feeders[0].Breaker)
	f.waitForOutput("fenmark alarms", "gateway at "+first+" is silent")
}
