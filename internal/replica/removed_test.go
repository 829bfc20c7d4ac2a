package replica_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
)

func TestRemovedControllerLosesItsGrant(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		g := startModelGroup(t, 0)
		g.startField()
		sw, network, leader := g.initial.SwitchByID["s1"], g.initial.Network(), g.replicas[g.findLeader()]
		removed := g.field[int(sw)]
		if removed.reading.InhibitVersion != 0 {
			t.Fatal("the controller may not isolate before the change")
		}
		network.Switches[sw].Remote, removed.isCutOff = new(false), isCutOff
		model, err := network.Build()
		g.check(err)
		base, _ := leader.GetModelVersion(g.now)
		change, err := modelchange.Prepare(base, model, nil, 0)
		g.check(err)
		g.lastID++
		leader.HandleModelRequest(g.now, g.lastID, administrator, supervisor.ModelRequest{Change: change})
		g.expectCode(g.lastID, fenmarkv1.Refusal_CODE_UNSPECIFIED)
		if isCutOff {
			removed.isCutOff = false
			g.advanceTime(10 * time.Second) // Its unanswered heartbeats go to each replica in turn.
		}
		if removed.reading.InhibitVersion == 0 {
			t.Errorf("cut off during the change %t: the removed controller may still isolate", isCutOff)
		}
	}
}

// removeController makes s1 a switch with no controller and the id nextID.
func (g *modelGroup) removeController(nextID string) {
	g.t.Helper()
	network := g.initial.Network()
	network.Switches[sectionalizerIndex].ID, network.Switches[sectionalizerIndex].Remote = nextID, new(false)
	var identities modelchange.Identities
	if _, exists := g.replicas[g.findLeader()].Model().SwitchByID["s1"]; exists && nextID != "s1" {
		identities.Renamed = map[string]string{"s1": nextID}
	}
	g.expectCode(g.submitNetwork(network, identities), accepted)
}

// removeSectionalizer commits a network that lacks s1.
func (g *modelGroup) removeSectionalizer(network *grid.Network) {
	g.t.Helper()
	g.expectCode(g.submitNetwork(network, modelchange.Identities{Removed: []string{"s1"}}), accepted)
}

func (g *modelGroup) submitNetwork(network *grid.Network, identities modelchange.Identities) uint64 {
	g.t.Helper()
	leader := g.replicas[g.findLeader()]
	model, err := network.Build()
	g.check(err)
	base, _ := leader.GetModelVersion(g.now)
	change, err := modelchange.PrepareWithIdentities(base, model, nil, 0, identities)
	g.check(err)
	g.lastID++
	leader.HandleModelRequest(g.now, g.lastID, administrator, supervisor.ModelRequest{Change: change})
	return g.lastID
}

func TestRemovedControllerWithNoUplinkLosesItsGrant(t *testing.T) {
	g, removed := startGroupWithPeerRadio(t)
	removed.isUplinkDown = true
	g.removeController("s1")
	g.placeSwitchTag("s1")
	if g.expectTagConfirmed(time.Second, true); removed.reading.InhibitVersion == 0 {
		t.Error("the tag is confirmed, and the removed controller may still isolate")
	}
}

func TestSwitchTagWaitsForTheRemovedController(t *testing.T) {
	for _, nextID := range []string{"s1", "renamed"} {
		t.Run(nextID, func(t *testing.T) {
			g, removed := startGroupWithPeerRadio(t)
			removed.isCutOff = true
			g.removeController(nextID)
			g.placeSwitchTag(nextID)
			for index := range groupSize {
				g.check(g.startReplica(index, g.initial))
				g.expectTagConfirmed(5*time.Second, false)
			}
			removed.isCutOff, removed.isUplinkDown = false, true
			if g.expectTagConfirmed(20*time.Second, true); removed.reading.InhibitVersion == 0 {
				t.Error("the tag is confirmed, and the removed controller may still isolate")
			}
		})
	}
}

func TestSwitchTagWaitsForTheDisconnectionOfARevokedController(t *testing.T) {
	g, _ := startGroupWithPeerRadio(t)
	mark := &fenmarkv1.MarkSwitchRequest{Switch: "s1", Mark: fenmarkv1.MarkSwitchRequest_MARK_CONTROLLER_DISCONNECTED}
	g.revokeSectionalizer(0, 1, 2)
	g.expectCode(g.submitRequest(g.findLeader(), administrator, mark), fenmarkv1.Refusal_CODE_INVALID)
	g.removeController("s1")
	g.placeSwitchTag("s1")
	g.expectTagConfirmed(20*time.Second, false)
	g.expectCode(g.submitRequest(g.findLeader(), administrator, mark), accepted)
	g.expectTagConfirmed(time.Second, true)
}

func TestTagOnANewSwitchWaitsForTheControllerOfARemovedSwitch(t *testing.T) {
	for name, replaceSwitch := range map[string]func(*modelGroup, *grid.Network){
		"new terminal": func(g *modelGroup, network *grid.Network) {
			line, device := network.Lines[0], &network.Switches[sectionalizerIndex]
			line.ID, line.From, line.To = "jumper", "b2", "pole"
			device.ID, device.From, device.Remote = "manual", "pole", new(false)
			network.Buses, network.Lines = append(network.Buses, grid.BusRecord{ID: "pole"}), append(network.Lines, line)
			g.removeSectionalizer(network)
		},
		"two changes": func(g *modelGroup, network *grid.Network) {
			line := network.Lines[0]
			line.ID, line.From, line.To = "jumper", "b2", "b3"
			network.Switches, network.Lines = slices.Delete(network.Switches, sectionalizerIndex, sectionalizerIndex+1), append(network.Lines, line)
			g.removeSectionalizer(network)
			g.removeController("manual")
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, removed := startGroupWithPeerRadio(t)
			removed.isCutOff = true
			replaceSwitch(g, g.initial.Network())
			g.placeSwitchTag("manual")
			for index := range groupSize {
				g.check(g.startReplica(index, g.initial))
				g.expectTagConfirmed(5*time.Second, false)
			}
			g.expectTagConfirmed(90*time.Second, false) // The polls have ended.
			removed.isCutOff = false
			if g.expectTagConfirmed(30*time.Second, true); removed.reading.InhibitVersion == 0 {
				t.Error("the tag is confirmed, and the removed controller may still isolate")
			}
		})
	}
}

func TestRemovedControllerWithNoUplinkLosesItsGrantDuringARotation(t *testing.T) {
	g, removed := startGroupWithPeerRadio(t)
	removed.keys = fieldlink.NewKeyring([]byte("secret"))
	removed.keys.AddGeneration([]byte("next"))
	for index := range groupSize {
		g.replicas[index].SetKeys(removed.keys)
	}
	g.startController(sectionalizerIndex)
	g.advanceTime(10 * time.Second)
	removed.isCutOff = true
	g.removeController("s1")
	g.placeSwitchTag("s1")
	for index := range groupSize {
		g.check(g.startReplica(index, g.initial))
		g.replicas[index].SetKeys(removed.keys)
		g.expectTagConfirmed(5*time.Second, false)
	}
	removed.isCutOff, removed.isUplinkDown = false, true
	if g.expectTagConfirmed(60*time.Second, true); removed.reading.InhibitVersion == 0 {
		t.Error("the tag is confirmed, and the removed controller may still isolate")
	}
}

func TestRemovedControllerWithNoUplinkConfirmsItsEmptyGrantAcrossASkip(t *testing.T) {
	g, removed := startGroupWithPeerRadio(t)
	removed.isCutOff = true
	g.removeController("s1")
	g.placeSwitchTag("s1")
	g.isolated = 2 // The restart of a bare majority skips terms.
	g.restartReplica(0)
	g.restartReplica(1)
	g.expectTagConfirmed(5*time.Second, false)
	removed.isCutOff, removed.isUplinkDown = false, true
	if g.expectTagConfirmed(20*time.Second, true); removed.reading.InhibitVersion == 0 {
		t.Error("the tag is confirmed, and the removed controller may still isolate")
	}
}
