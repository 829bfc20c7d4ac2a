package deploy_test

import (
	"strings"
	"testing"
	"time"
)

func TestCertificatesFromAClockThatWasAheadLockNobodyOutAndAreRenewed(t *testing.T) {
	d := startWithoutField(t)
	d.killReplicas(0, 1, 2)
	d.reissueCertificatesAt(time.Now().AddDate(5, 0, 0))
	d.startReplica(0)
	d.startReplica(1)
	d.startProcess("bash", "-c", "exec fenmark replica --dir machine-2 2>log")
	d.run("fenmark status --wait replicas --timeout 60s; fenmark closing stop")
	d.waitForOutput("cat log", "certificate of replica 2 becomes valid only")
	if output := d.run("fenmark admin renew-certificates"); strings.Count(output, "has certificate") != replicaCount {
		t.Errorf("expected every certificate to be renewed:\n%s", output)
	}
	d.run(`curl --silent --fail --cacert cluster/ca.crt "https://$(jq -r '.replicas[0]' cluster/profiles/admin.json)/healthz"`)
}
