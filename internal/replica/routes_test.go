package replica_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// fieldLink is one direction between a replica and the substation of a switch.
type fieldLink struct {
	replica, substation int
	isUplink            bool
}

func (g *modelGroup) getFieldLink(replica, sw int, isUplink bool) fieldLink {
	return fieldLink{replica, int(g.initial.Switches[sw].Substation), isUplink}
}

func (g *modelGroup) cutFieldLink(replica int, switchID string, directions ...bool) {
	for _, isUplink := range directions {
		g.cutLinks[g.getFieldLink(replica%groupSize, int(g.initial.SwitchByID[switchID]), isUplink)] = true
	}
}

func (g *modelGroup) expectOpenArrives(switchID string) {
	g.t.Helper()
	g.submitRequest(g.findLeader(), alice, &fenmarkv1.OperateSwitchRequest{Switch: switchID, Position: fenmarkv1.Position_POSITION_OPEN})
	if g.advanceTime(2 * time.Second); g.field[int(g.initial.SwitchByID[switchID])].moveCount != 1 {
		g.t.Errorf("the controller of %s has not started exactly one move", switchID)
	}
}

func TestCommandsArriveWhenNoReplicaReachesEverySubstation(t *testing.T) {
	for _, directions := range [][]bool{{false}, {true}, {false, true}} {
		t.Run(fmt.Sprint("isUplink=", directions), func(t *testing.T) {
			g := startModelGroup(t, 0)
			g.startField()
			leader := g.findLeader()
			g.cutFieldLink(leader, "cb1", directions...)
			g.cutFieldLink(leader+1, "cb2", directions...)
			g.cutFieldLink(leader+2, "cb2", directions...)
			g.advanceTime(10 * time.Second)
			g.expectOpenArrives("s1")
			g.expectOpenArrives("cb2")

			g.isolated = min((leader+1)%groupSize, (leader+2)%groupSize)
			g.advanceTime(time.Second)
			g.expectOpenArrives("cb1")

			clear(g.cutLinks)
			g.advanceTime(10 * time.Second)
			if count := g.replicas[leader].Counters()["substation_route_changed"]; count != 3 {
				t.Errorf("the route changed %d times, expected 3: to each follower, and back", count)
			}
		})
	}
}
