package deploy_test

import "testing"

func TestOldDiskOfABareMajorityRevivesNoToken(t *testing.T) {
	f := startField(t)
	f.run("fenmark admin token add ana --role operator; cp -r cluster safe")
	f.placeTag("earlier")
	f.killReplicas(1)
	f.run("cp -r machine-1 old-disk")
	f.startReplica(1)
	f.run("fenmark status --wait replicas --timeout 60s")
	f.killReplicas(2)
	f.placeTag("later") // The remaining replicas have a leader.
	f.run("fenmark admin token revoke ana", "2 of 3")
	f.killReplicas(0, 1)
	f.run("mv machine-1 new-disk; mv old-disk machine-1")
	f.startReplica(1)
	f.startReplica(2)
	f.waitForOutput("fenmark status", "has witnessed entry")
	for _, index := range []int{1, 2} {
		f.run(postAsAna(index, "ConsoleService/ListEvents"), "cannot check the token")
	}

	// With the newer log and only the older manifest, the two elect a leader.
	f.killReplicas(1)
	f.run("cp machine-1/manifest.json new-disk; rm -r machine-1; mv new-disk machine-1")
	f.startReplica(1)
	for _, index := range []int{1, 2} {
		f.waitForOutput(postAsAna(index, "SupervisorService/ListTags"), "lacks a change that the log names")
	}
	f.expect("fenmark admin token add ben --role viewer --dir safe", 3, "lacks a change that the log names")
	f.run("fenmark admin sync")
	f.waitForOutput(postAsAna(1, "SupervisorService/ListTags"), "revoked")
	f.waitForOutput("fenmark tags", "later")
}

func TestRevocationWithNoWitnessIsNotConfirmed(t *testing.T) {
	d := startWithoutField(t)
	d.run("fenmark admin token add ana --role operator")
	d.killReplicas(2)
	d.expect("fenmark admin token revoke ana", 3, "2 of 3", "old disk could undo it")
	d.run(postAsAna(0, "SupervisorService/ListTags"), "revoked")
}
