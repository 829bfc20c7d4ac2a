package deploy_test

import (
	"strings"
	"testing"
)

func TestOfflineRotationReachesTheRunningMajority(t *testing.T) {
	f := startField(t)
	f.run("cp -r cluster copy")
	f.killReplicas(2)
	f.placeTag("later") // The remaining replicas have a leader.
	f.run("fenmark admin rotate-certificate 2 --offline machine-2")
	f.run("fenmark admin token add ana --role viewer --dir copy")
	const listCertificates = "jq -e '.replicas[2].certificates' "
	if f.run(listCertificates+"machine-0/manifest.json") != f.run(listCertificates+"machine-2/manifest.json") {
		t.Error("the manifest in force accepts the old certificate of replica 2, and not its new one")
	}
}

func TestAuthorityRetirementAsksToUpdateTheClients(t *testing.T) {
	d := startWithoutField(t)
	d.run("fenmark admin authority add")
	output := d.run("fenmark admin authority retire", "is retired")
	if !strings.Contains(output, "client") {
		t.Error("the output omits that the clients' profiles still trust the retired authority")
	}
}
