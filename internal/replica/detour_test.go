package replica_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
)

// startGroupWithPeerRadio also returns the controller of s1.
func startGroupWithPeerRadio(t *testing.T) (*modelGroup, *fieldController) {
	g := startModelGroup(t, 0)
	g.startField()
	for _, c := range g.field {
		c.hasPeerRadio = true
	}
	return g, g.field[sectionalizerIndex]
}

func (g *modelGroup) placeSwitchTag(switchID string) {
	g.t.Helper()
	g.expectCode(g.submitRequest(g.findLeader(), administrator, &fenmarkv1.PlaceTagRequest{Switch: switchID}), accepted)
}

func (g *modelGroup) expectTagConfirmed(delay time.Duration, expected bool) {
	g.t.Helper()
	g.advanceTime(delay)
	id := g.submitRequest(g.findLeader(), administrator, &fenmarkv1.ListTagsRequest{})
	g.expectCode(id, accepted)
	if tag := g.responses[id].Message.(*fenmarkv1.ListTagsResponse).Tags[0]; tag.Confirmed != expected {
		g.t.Fatalf("the tag on %s has Confirmed %t, expected %t", tag.Switch, tag.Confirmed, expected)
	}
}

// replaceNeighboursOfSectionalizer revokes every other controller, and restarts all with new key files.
func (g *modelGroup) replaceNeighboursOfSectionalizer() {
	keys := fieldlink.NewKeyring([]byte("secret"))
	for index := range g.field {
		if index != sectionalizerIndex {
			keys.RevokeController(fieldlink.ControllerAddress(index))
		}
	}
	keys.AddGeneration([]byte("second secret"))
	for _, r := range g.replicas {
		r.SetKeys(keys)
	}
	g.advanceTime(5 * time.Second)
	for index := range g.initial.Switches {
		if c := g.field[index]; c != nil {
			c.keys = keys
			g.startController(index)
		}
	}
}

func TestControllerWithNoUplinkRegainsContactWithoutAValidPeerKey(t *testing.T) {
	for name, invalidatePeerKeys := range map[string]func(*modelGroup){
		"empty disk": func(g *modelGroup) {
			g.field[sectionalizerIndex].record = nil
			g.startController(sectionalizerIndex)
		},
		"revoked neighbours": (*modelGroup).replaceNeighboursOfSectionalizer,
		"old disk from before a revocation": func(g *modelGroup) {
			c := g.field[sectionalizerIndex]
			oldRecord := c.record
			g.replaceNeighboursOfSectionalizer()
			g.advanceTime(25 * time.Second)
			c.record = oldRecord
			g.startController(sectionalizerIndex)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, c := startGroupWithPeerRadio(t)
			c.isUplinkDown = true
			g.advanceTime(5 * time.Second)
			invalidatePeerKeys(g)
			g.advanceTime(25 * time.Second)
			id := g.submitRequest(g.findLeader(), administrator, &fenmarkv1.GetSwitchStatesRequest{Switches: []string{"s1"}})
			g.expectCode(id, accepted)
			if position := g.responses[id].Message.(*fenmarkv1.GetSwitchStatesResponse).Switches[0].Position; position != fenmarkv1.Position_POSITION_CLOSED {
				t.Fatalf("s1 has position %v, expected closed", position)
			}
			g.placeSwitchTag("s1")
			g.expectTagConfirmed(5*time.Second, true)
		})
	}
}
