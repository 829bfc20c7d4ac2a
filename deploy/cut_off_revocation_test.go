package deploy_test

import (
	"errors"
	"syscall"
	"testing"

	"fenmark.example/fenmark/internal/util/knownbug"
)

// Replica 2 is paused during the revocation, and the others start and stop meanwhile, so nothing is queued for it.
func TestReplicaThatWasCutOffRefusesARevokedToken(t *testing.T) {
	f := startField(t)
	f.run("fenmark admin token add ana --role viewer; cp cluster/profiles/ana.json ana.json", "3 of 3")
	check(t, f.replicas[2].Process.Signal(syscall.SIGSTOP))
	f.killReplicas(0, 1)
	f.startReplica(0)
	f.startReplica(1)
	f.run("fenmark status --wait leader --timeout 60s; fenmark admin token revoke ana", "2 of 3")
	f.killReplicas(0, 1)
	check(t, f.replicas[2].Process.Signal(syscall.SIGCONT))
	knownbug.ExpectFailure(t, "revocation-lags", func() error {
		if _, status := f.tryScript("fenmark history --profile ana.json --timeout 60s"); status == 0 {
			return errors.New("replica 2 shows its history to the revoked token")
		}
		return nil
	})
}
