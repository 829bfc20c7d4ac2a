package deploy_test

import (
	"fmt"
	"os"
	"testing"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/fieldlink"
)

const sitesPage = "sites.md"

func TestVoterCompletesAMajorityAndDerivesNoFieldKey(t *testing.T) {
	f := startFieldWithFlags(t, "--site north,south,hut --voter 2")
	f.run("fenmark status | tee status.txt; ! grep 'The loss' status.txt", "SITE", "hut", "voter")
	f.run("fenmark admin key add; test ! -e machine-2/field.key")
	for index, expected := range []bool{true, true, false} {
		replica, err := cluster.LoadReplica(f.joinPath(fmt.Sprintf("machine-%d", index)))
		check(t, err)
		keys := replica.Manifest().FieldKeys
		if !expected {
			keys.Pepper = nil // Its files hold none.
		}
		derived, err := keys.ControllerKey(fieldlink.ControllerAddress(0))[:1].MarshalText()
		check(t, err)
		if _, status := f.tryScript(fmt.Sprintf("grep -q %s controller-0/key", derived)); (status == 0) != expected {
			t.Errorf("replica %d derives the key of a controller: %t, expected %t", index, status == 0, expected)
		}
	}

	f.killReplicas(0)
	f.waitForOutput("fenmark status", "The loss of site south or of site hut would end the majority")
	f.waitForOutput("fenmark alarms --json", "site_critical")
	f.placeTag("acknowledged")

	// The voter now holds the only copy of the tag that runs, and hears the witnesses only through replica 0.
	f.killReplicas(1, 2)
	f.startReplica(0)
	f.startReplica(2)
	f.waitForOutput("fenmark tags --timeout 2s", "acknowledged")
	f.expectCommandIsObeyed(f.model.Feeders[1].Breaker)

	f.run("cp machine-1/field.key field.key; echo >> machine-1/field.key")
	f.expect("fenmark replica --dir machine-1 --check", 2, "field.key", "copy it from the cluster directory")
	check(t, os.Remove(f.joinPath("machine-1/field.key")))
	f.expect("fenmark replica --dir machine-1 --check", 2, "field.key")
	f.run("fenmark admin replace-replica 1; cmp field.key cluster/replica-1/field.key")
}

func TestSitesAreNamedOnARunningCluster(t *testing.T) {
	d := startWithoutField(t)
	d.run("fenmark status > status.txt; ! grep SITE status.txt")
	d.expect("fenmark admin set-sites north south", 2, "the site count is 2, expected 3")
	d.runBlock(sitesPage, "Name the sites", 1, "The loss of site north would end the majority")
	d.run("fenmark admin set-sites North ' north' south", "The loss of site North would")
	d.waitForOutput("fenmark status", "The loss of site North would")
	d.waitForOutput("fenmark alarms --json | jq -r '.alarms[] | select(.kind == \"site_critical\").priority'", "LOW")
}

func TestInitChecksTheSitesAndTheVoter(t *testing.T) {
	d := newDeployment(t, "cluster")
	d.run("fenmark generate network --feeders 2 --switches 8 -o network.json")
	const command = "fenmark init --network network.json --gateway 127.0.0.1:7430 "
	d.expect(command+"--site a,,b --voter 3", 2, `the site of replica 1 is ""`, "voter: replica index is 3")
	d.expect(command+"--site a,b --voter 1", 2, "expected at least 3 with a voter")
	d.run("test ! -e cluster")
	d.runBlock(sitesPage, "Name the sites", 0, "replica 4")
}
