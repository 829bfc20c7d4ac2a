package deploy_test

import "testing"

func TestOfflineCertificateFromOlderDirectoryRevivesNoToken(t *testing.T) {
	d := startWithoutField(t)
	d.run(`fenmark admin token add ana --role operator; cp cluster/profiles/ana.json .
		for name in copy online staged; do cp -r cluster $name; done
		fenmark admin token revoke ana`)
	d.waitForOutput("fenmark admin sync", "3 of 3")
	d.run("fenmark admin rotate-certificate 0 --offline empty --dir online")
	d.expect(`grep '"ana"' empty/manifest.json`, 1)

	d.killReplicas(0, 1, 2)
	d.expect("fenmark admin token add ben --role viewer --dir staged", 3)
	d.expect("fenmark admin rotate-certificate 0 --offline machine-0 --dir staged", 2, "has changes that the cluster directory lacks")
	d.run("cmp cluster/manifest.json machine-0/manifest.json")

	d.run("for index in 0 1; do fenmark admin rotate-certificate $index --offline machine-$index --dir copy; done")
	for index := range replicaCount {
		d.startReplica(index)
	}
	d.run("fenmark status --wait replicas")
	d.expect("fenmark status --profile ana.json", 2, "revoked")
}
