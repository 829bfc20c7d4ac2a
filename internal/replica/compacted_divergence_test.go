package replica_test

import (
	"errors"
	"testing"

	"fenmark.example/fenmark/internal/knownbug"
)

func TestReplicaRejoinsAfterCompactingLostEmptyEntries(t *testing.T) {
	r := prepareRollback(t, 40)
	r.setFieldCutOff(true)
	r.commitEmptyEntries(600)
	r.suspended = r.leader
	r.setFieldCutOff(false)
	r.loseEntries()
	r.restartLeader()
	knownbug.ExpectFailure(t, "compacted-lost-entries-block-rejoin", func() error {
		if r.replicas[r.leader].Status().Diverged {
			return errors.New("the former leader keeps a diverged log, expected it to follow")
		}
		return nil
	})
}
