package deploy_test

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"testing"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

// startWithOldDisk revokes the token of ana while replica 2 is down, and stops every replica.
// old-disk is the directory of replica 1, and safe the cluster directory, from before the revocation.
func startWithOldDisk(t *testing.T) *field {
	f := startField(t)
	f.run("fenmark admin token add ana --role operator; cp -r cluster safe")
	f.killReplicas(1)
	f.run("cp -r machine-1 old-disk")
	f.startReplica(1)
	f.run("fenmark status --wait replicas --timeout 60s")
	f.killReplicas(2)
	f.placeTag("later") // The remaining replicas have a leader.
	f.run("fenmark admin token revoke ana", "2 of 3")
	f.killReplicas(0, 1)
	return f
}

func TestOldDiskOfABareMajorityRevivesNoToken(t *testing.T) {
	f := startWithOldDisk(t)
	f.run("rm -r machine-1; mv old-disk machine-1")
	f.startReplica(1)
	f.startReplica(2)
	for _, index := range []int{1, 2} { // This refusal follows the majority's agreement on the old manifest.
		f.waitForOutput(postAsAna(index, "ConsoleService/ListEvents"), "neither a leader nor every replica")
	}
	f.startReplica(0)
	f.waitForOutput(postAsAna(1, "SupervisorService/ListTags"), "revoked")
}

func TestManifestOlderThanTheLogRevivesNoToken(t *testing.T) {
	f := startWithOldDisk(t)
	f.run("cp old-disk/manifest.json machine-1")
	f.startReplica(1)
	f.startReplica(2)
	f.waitForOutput(postAsAna(1, "SupervisorService/ListTags"), "lacks a change that the log names")
	f.waitForOutput(postAsAna(2, "SupervisorService/ListTags"), "cannot check the token")
	f.expect("fenmark status", 3, "tokens refused: its manifest lacks a change")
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

func TestOtherRevocationsWithNoWitnessAreNotConfirmed(t *testing.T) {
	for _, command := range []string{"sync", "key retire --force", "rotate-certificate 0"} {
		t.Run(command, func(t *testing.T) {
			d := startWithoutField(t)
			d.killReplicas(2)
			d.run("fenmark admin key add")
			d.expect("fenmark admin "+command, 3, "2 of 3", "old disk could undo it")
		})
	}
}

func TestReplacementThatAnotherReplicaLacksIsNotConfirmed(t *testing.T) {
	d := newDeployment(t, "cluster")
	d.run("mv " + clustertest.Initialize(t, 5, "").Path + " cluster")
	d.installReplicas(0, 1, 2)
	absent, replaced := d.startProcess("fenmark-replica", "--dir", "cluster/replica-3"), d.startProcess("fenmark-replica", "--dir", "cluster/replica-4")
	d.run("fenmark status --wait replicas --timeout 60s")
	killProcess(absent)
	killProcess(replaced)
	d.expect("rm -r cluster/replica-4; fenmark admin replace-replica 4", 3, "3 of 5", "old disk could undo it")
}

// downgradeManifests gives the cluster directory and its replicas a manifest of the first format.
func (d *deployment) downgradeManifests() {
	directory, err := cluster.Open(d.clusterPath)
	check(d.t, err)
	authority, err := tls.LoadX509KeyPair(d.clusterPath+"/authority.pem", d.clusterPath+"/authority.pem")
	check(d.t, err)
	manifest := directory.Manifest
	manifest.Format, manifest.Ancestors, manifest.Signature = "fenmark-manifest/1", nil, nil
	signedPart, err := json.Marshal(manifest)
	check(d.t, err)
	manifest.Signature, err = crypto.SignMessage(authority.PrivateKey.(crypto.Signer), rand.Reader, signedPart, crypto.SHA256)
	check(d.t, err)
	check(d.t, cluster.WriteSecret(d.clusterPath+"/manifest.json", manifest.Marshal()))
	d.run("for replica in cluster/replica-*; do cp cluster/manifest.json $replica; done")
}

func TestSyncSecuresAnEarlierReleasesManifestWhileAReplicaIsDown(t *testing.T) {
	f := startField(t, (*deployment).downgradeManifests)
	f.killReplicas(2)
	f.run("fenmark admin sync", "2 of 3")
	f.startReplica(2)
	f.run("fenmark status --wait replicas --timeout 60s")
}
