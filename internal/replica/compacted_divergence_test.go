package replica_test

import "testing"

func TestReplicaRejoinsAfterCompactingLostEmptyEntries(t *testing.T) {
	r := prepareRollback(t, 40)
	r.setFieldCutOff(true)
	r.commitEmptyEntries(600)
	r.suspended = r.leader
	r.setFieldCutOff(false)
	r.loseEntries()
	r.restartLeader()
	if r.replicas[r.leader].Status().Diverged {
		t.Error("the former leader keeps a diverged log, expected it to follow")
	}
}
