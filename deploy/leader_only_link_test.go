package deploy_test

import (
	"fmt"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

// A learner and the leader are no majority, as a follower and the leader of a group of five are none.
func TestReplicaThatReachesOnlyTheLeaderAnswersShortQueries(t *testing.T) {
	f := startField(t)
	f.addLearners(3)
	f.killReplicas(3)
	directory, err := cluster.Open(f.clusterPath)
	check(t, err)
	var links [replicaCount]*slowLink
	for index := range links {
		links[index] = startSlowLink(t, directory.Manifest.Replicas[index].Endpoints.Peer, 1<<30)
	}
	f.run(fmt.Sprintf(`jq '.peers = [%q, %q, %q]' machine-3/config.json >config.json; mv config.json machine-3
		jq '.replicas[:3] = ["", "", ""]' $FENMARK_PROFILE >learner.json`,
		links[0].address, links[1].address, links[2].address))
	f.startReplica(3)
	clustertest.WaitUntil(t, "the learner answers", func() bool { // The leader may change.
		leader := f.run(`fenmark status --wait replicas --timeout 60s --json | jq '[.. | .leader? | numbers] | max'`)
		for index, link := range links {
			if fmt.Sprint(index) != strings.TrimSpace(leader) {
				link.wire.Lock()
				defer link.wire.Unlock()
			}
		}
		_, status := f.tryScript("fenmark switches --profile learner.json --timeout 5s --switch " + f.model.Switches[0].ID)
		return status == 0
	})
}
