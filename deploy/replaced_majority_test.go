package deploy_test

import (
	"fmt"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

// The survivor would take each manifest, so the first replacement would help to make a majority for the second.
func TestMajorityIsNotReplacedOneReplicaAtATime(t *testing.T) {
	f := startField(t)
	f.placeTag("survives")
	f.killReplicas(0, 1)
	f.run("cp cluster/manifest.json before.json")
	for index := range 2 {
		f.expect(fmt.Sprintf("fenmark admin replace-replica %d --address %s", index, clustertest.Reserve(t).API), 3,
			"1 of the other replicas answer, and 2 must", "admin restore")
		f.run(fmt.Sprintf("test ! -e cluster/replica-%d; cmp before.json cluster/manifest.json", index))
	}
	f.startReplica(0)
	f.run("fenmark status --wait leader --timeout 60s; fenmark admin replace-replica 1")
	f.installReplicas(1)
	f.run("fenmark status --wait replicas --timeout 60s; fenmark tags", "survives")
}

func TestRestoreMovesTheReplicas(t *testing.T) {
	d := startWithoutField(t)
	d.run("fenmark mode advisory; fenmark admin backup -o fenmark.backup")
	d.killReplicas(0, 1, 2)
	addresses := []string{"127.0.1.1:7420", "127.0.1.2:7420", "127.0.1.3:7420"}
	d.expect("fenmark admin restore fenmark.backup --replica "+addresses[0], 2, "count is 1, expected 3")
	d.expect("fenmark admin restore fenmark.backup --replica "+strings.Repeat(addresses[0]+",", 2)+addresses[2], 2,
		"both use")
	d.run("fenmark admin restore fenmark.backup --replica " + strings.Join(addresses, ","))
	d.run("jq -r '.replicas[]' cluster/profiles/admin.json", addresses...)
	d.run("jq -r '.replicas[].endpoints.api' cluster/replica-1/manifest.json; fenmark replica --dir "+
		"cluster/replica-1 --check", addresses...)
}
