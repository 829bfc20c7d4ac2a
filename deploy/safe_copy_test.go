package deploy_test

import "testing"

func TestRestoreFromAnOlderCopyRevivesNoToken(t *testing.T) {
	d := startWithoutField(t)
	d.run("fenmark admin token add ana --role operator; cp -r cluster safe; cp -r cluster other; fenmark admin token revoke ana; fenmark admin backup -o fenmark.backup")
	d.killReplicas(0, 1, 2)
	d.expect("fenmark admin restore fenmark.backup --dir safe", 2, "revive revoked credentials")
	d.run("fenmark admin restore fenmark.backup --dir safe --revoke-tokens", "field keys")
	d.run("cp machine-0/manifest.json other; fenmark admin restore fenmark.backup --dir other")
	for _, directory := range []string{"safe", "other"} {
		d.run(`jq --exit-status '[.tokens[].name] == ["admin"]' ` + directory + "/replica-0/manifest.json")
	}
}

func TestOlderCopyReachesReplicasWithNewerCertificates(t *testing.T) {
	d := startWithoutField(t)
	d.run("fenmark admin token add ana --role operator; cp -r cluster safe; fenmark admin backup -o fenmark.backup")
	d.run("for index in 0 1 2; do fenmark admin rotate-certificate $index; done")
	d.expect("fenmark admin restore fenmark.backup --dir safe", 2, "still runs")
	d.run("fenmark admin token revoke ana --dir safe")
	d.expect("fenmark status --profile cluster/profiles/ana.json", 2, "revoked")
}

func TestKeyCommandsOfAnOlderCopyUseTheModelInForce(t *testing.T) {
	f := startField(t)
	f.run("cp -r cluster safe; cp -r cluster other; cp network.json next.json")
	f.editNetwork(f.joinPath("next.json"))
	f.run("fenmark admin model apply next.json", "committed")
	f.run("fenmark admin provision -o safe-keys --dir safe", "added")
	f.run("fenmark admin key revoke added -o other-keys --dir other", "added")
}

func TestRestoreWithACopiedManifestReplacesARevokedAdminToken(t *testing.T) {
	d := startWithoutField(t)
	d.run("cp -r cluster safe; fenmark admin token add admin --role administrator; fenmark admin token revoke admin --keep-newest; fenmark admin backup -o fenmark.backup")
	d.killReplicas(0, 1, 2)
	d.run("cp safe/profiles/admin.json revoked.json; cp machine-0/manifest.json safe; fenmark admin restore fenmark.backup --dir safe")
	d.run("for index in 0 1 2; do rm -r machine-$index; mv safe/replica-$index machine-$index; done")
	for index := range 3 {
		d.startReplica(index)
	}
	d.waitForOutput("fenmark admin sync --dir safe", "3 of 3")
	d.waitForOutput("fenmark tags --profile revoked.json", "unknown or revoked")
}
