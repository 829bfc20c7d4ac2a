package replica_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
)

func TestFindCriticalSites(t *testing.T) {
	for _, c := range []struct {
		sites         string
		reachableMask uint32
		expected      string
	}{
		{",,", 0b111, ""},
		{"a,b,c", 0b111, ""},
		{"a,b,c", 0b101, "a,c"},
		{"a,b,a", 0b111, "a"},
		{"a,a,b,b", 0b1111, "a,b"},
		{"a,a,b,b,c", 0b11111, ""},
		{"a,a,b,b,c", 0b11110, "b"},
		{"a,a,b,b,c", 0b01111, "a,b"},
	} {
		sites := strings.Split(c.sites, ",")
		critical := replica.FindCriticalSites(sites, c.reachableMask, replication.Membership{Voters: 1<<len(sites) - 1})
		if actual := strings.Join(critical, ","); actual != c.expected {
			t.Errorf("sites %s with mask %b give %q, expected %q", c.sites, c.reachableMask, actual, c.expected)
		}
	}
}

// The leader is alone at its site. cutsPeers, if set, separates the two replicas of the other.
func TestHeartbeatsCrossToAnotherSiteOnce(t *testing.T) {
	for _, cutsPeers := range []bool{false, true} {
		g := startModelGroup(t, 0)
		g.startField()
		leader, sites := g.findLeader(), []string{"south", "south", "south"}
		sites[leader] = "north"
		for _, r := range g.replicas {
			r.SetManifest(replica.InstalledManifest{Sites: sites})
		}
		var relayCounts [groupSize]int
		g.observeOutput = func(from int, output *replica.Output) {
			for index, message := range output.Messages {
				isRelay, isUrgent := replica.ClassifyPeerMessage(message.Data)
				if cutsPeers && from != leader && message.To != leader {
					output.Messages[index].Data = nil
				} else if from == leader && isRelay && !isUrgent {
					relayCounts[message.To]++
				}
			}
		}
		g.advanceTime(2 * time.Second)
		relayCounts = [groupSize]int{}
		g.advanceTime(20 * time.Second)
		// Each still gets the full statuses that it asks for.
		first, second := relayCounts[(leader+1)%groupSize], relayCounts[(leader+2)%groupSize]
		if isForwarded := 2*min(first, second) < max(first, second); isForwarded == cutsPeers {
			t.Errorf("with cutsPeers %t, the leader relays %v batches, expected equal counts only with it",
				cutsPeers, relayCounts)
		}
		for index := range groupSize {
			response := g.callReplica(
				index,
				viewer,
				&fenmarkv1.GetSwitchStatesRequest{Switches: []string{"cb1"}},
				accepted,
			)
			position := response.Message.(*fenmarkv1.GetSwitchStatesResponse).Switches[0].Position
			if position != fenmarkv1.Position_POSITION_CLOSED {
				t.Errorf("with cutsPeers %t, replica %d shows cb1 as %v, expected closed", cutsPeers, index, position)
			}
		}
	}
}
