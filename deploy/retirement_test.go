package deploy_test

import (
	"errors"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/knownbug"
)

func TestOfflineRotationReachesTheRunningMajority(t *testing.T) {
	f := startField(t)
	f.run("cp -r cluster copy")
	f.killReplicas(2)
	f.placeTag("later") // The remaining replicas have a leader.
	f.run("fenmark admin rotate-certificate 2 --offline machine-2")
	f.run("fenmark admin token add ana --role viewer --dir copy")
	knownbug.ExpectFailure(t, "offline-rotation-revokes-nothing", func() error {
		const listCertificates = "jq -e '.replicas[2].certificates' "
		if f.run(listCertificates+"machine-0/manifest.json") != f.run(listCertificates+"machine-2/manifest.json") {
			return errors.New("the manifest in force accepts the old certificate of replica 2, and not its new one")
		}
		return nil
	})
}

func TestAuthorityRetirementAsksToUpdateTheClients(t *testing.T) {
	d := startWithoutField(t)
	d.run("fenmark admin authority add")
	output := d.run("fenmark admin authority retire", "is retired")
	knownbug.ExpectFailure(t, "clients-keep-trusting-retired-authority", func() error {
		if !strings.Contains(output, "client") {
			return errors.New("the output omits that the clients' profiles still trust the retired authority")
		}
		return nil
	})
}
