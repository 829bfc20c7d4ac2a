package replica_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
)

// The group has no controllers, so no probe is answered.
func TestEveryReplicaNamesThePeersLinkAndDisk(t *testing.T) {
	g := startModelGroup(t, 0)
	full := (g.findLeader() + 1) % groupSize
	g.stores[full].SetFull(true)
	g.submitTag("b2")
	g.advanceTime(5 * time.Second)
	expected := []string{"field link down: no controller answers this replica", "disk full"}
	for index := range groupSize {
		status := g.callReplica(index, viewer, &fenmarkv1.GetStatusRequest{}, accepted).Message.(*fenmarkv1.GetStatusResponse)
		if !slices.Equal(status.Replicas[full].Problems, expected) || !replica.IsFieldUnreachable(status.Replicas) {
			t.Errorf("replica %d reports %v, expected no field link and %q for replica %d", index, status.Replicas, expected, full)
		}
	}
}
