package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
)

// addBypass puts an open manual switch beside s1, before it in the file.
func addBypass(network *grid.Network) {
	bypass := network.Switches[sectionalizerIndex]
	bypass.ID, bypass.NormallyOpen, bypass.Remote = "bypass", true, new(false)
	network.Switches = slices.Insert(network.Switches, sectionalizerIndex, bypass)
}

func TestRemovedControllerIsNotMatchedToABypass(t *testing.T) {
	for name, identities := range map[string]modelchange.Identities{
		"renamed":  {Renamed: map[string]string{"s1": "manual"}},
		"replaced": {Removed: []string{"s1"}},
	} {
		t.Run(name, func(t *testing.T) {
			g, removed := startGroupWithPeerRadio(t)
			removed.isCutOff = true
			network := g.initial.Network()
			network.Switches[sectionalizerIndex].ID, network.Switches[sectionalizerIndex].Remote = "manual", new(false)
			addBypass(network)
			id := g.submitNetwork(network, modelchange.Identities{})
			g.expectCode(id, fenmarkv1.Refusal_CODE_UNSAFE)
			if reason := g.responses[id].Refusal.Reason; !strings.Contains(reason, "--remove s1") {
				t.Errorf("the refusal is %q, expected a remedy", reason)
			}
			g.expectCode(g.submitNetwork(network, identities), accepted)
			g.placeSwitchTag("manual")
			g.expectTagConfirmed(20*time.Second, false)
			removed.isCutOff = false
			if g.expectTagConfirmed(30*time.Second, true); removed.reading.InhibitVersion == 0 {
				t.Error("the tag is confirmed, and the removed controller may still isolate")
			}
		})
	}
}

func TestRenamedSwitchKeepsItsController(t *testing.T) {
	g, _ := startGroupWithPeerRadio(t)
	network := g.initial.Network()
	network.Switches[sectionalizerIndex].ID = "renamed"
	identities := modelchange.Identities{Renamed: map[string]string{"s1": "renamed"}}
	for range 2 { // The repeat finds no difference.
		g.expectCode(g.submitNetwork(network, identities), accepted)
	}
	g.placeSwitchTag("renamed")
	g.expectTagConfirmed(5*time.Second, true)
}
