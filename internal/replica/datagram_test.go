package replica_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

// The switch indexes of the test network.
const (
	breakerIndex       = 0
	sectionalizerIndex = 2
	manualTieIndex     = 3
)

// newLiveReport returns a full report of a switch that is live on both sides.
func newLiveReport(boot uint32, sequence uint64, isClosed bool) *fieldlink.Report {
	event := switchio.Event{Sequence: sequence, Time: time.Duration(sequence) * time.Millisecond, Closed: isClosed, Live: [2]bool{true, true}}
	status := fieldlink.Status{Cabinet: 1, Boot: boot, Sequence: sequence, Time: event.Time, Closed: isClosed, Live: event.Live}
	return &fieldlink.Report{Status: status, Flags: fieldlink.AllGroups, Events: []switchio.Event{event}}
}

// sealStatus returns a status in the name of sender, under the key that keyHolder has from secret.
func (g *modelGroup) sealStatus(secret string, keyHolder, sender, receiver int, status *fieldlink.Report) []byte {
	key := fieldlink.NewKeyring([]byte(secret)).ControllerKey(fieldlink.ControllerAddress(keyHolder))
	endpoint, err := fieldlink.NewControllerEndpoint(fieldlink.ControllerAddress(sender), key)
	g.check(err)
	return endpoint.SealReport(fieldlink.ReplicaAddress(receiver), status).Data
}

func (g *modelGroup) getLastKnownPosition(index int) fenmarkv1.Position {
	g.t.Helper()
	response := g.callReplica(index, viewer, &fenmarkv1.GetSwitchStatesRequest{Switches: []string{"s1"}}, accepted)
	return response.Message.(*fenmarkv1.GetSwitchStatesResponse).Switches[0].LastKnownPosition
}

func TestInvalidDatagramsAreDroppedAndCounted(t *testing.T) {
	const sw = sectionalizerIndex
	g := startModelGroup(t, 0)
	leader := g.findLeader()
	closed := g.sealStatus("secret", sw, sw, leader, newLiveReport(1, 5, true))
	g.replicas[leader].HandleDatagram(g.now, closed)
	g.advanceTime(20 * time.Millisecond)
	before := g.encodeRecords()

	status := newLiveReport(1, 6, false)
	opened := g.sealStatus("secret", sw, sw, leader, status)
	damaged := slices.Clone(opened)
	damaged[len(damaged)/2] ^= 1
	for _, c := range []struct {
		name, counter string
		data          []byte
	}{
		{"empty", "malformed", nil},
		{"truncated", "malformed", opened[:8]},
		{"oversized", "oversized", slices.Concat(opened, make([]byte, fieldlink.MaxDatagramBytes))},
		{"flipped bit", "forged", damaged},
		{"key of another cluster", "forged", g.sealStatus("other", sw, sw, leader, status)},
		{"key of another controller", "forged", g.sealStatus("secret", breakerIndex, sw, leader, status)},
		{"for another replica", "misaddressed", g.sealStatus("secret", sw, sw, (leader+1)%groupSize, status)},
		{"unknown switch", "invalid_status", g.sealStatus("secret", 99, 99, leader, status)},
		{"switch with no controller", "invalid_status", g.sealStatus("secret", manualTieIndex, manualTieIndex, leader, status)},
		{"no boot id", "invalid_status", g.sealStatus("secret", sw, sw, leader, newLiveReport(0, 6, false))},
		{"duplicate", "replayed", closed},
		{"earlier status", "replayed", g.sealStatus("secret", sw, sw, leader, newLiveReport(1, 4, false))},
	} {
		counter := "datagram_" + c.counter
		expected := g.replicas[leader].Counters()[counter] + 1
		g.replicas[leader].HandleDatagram(g.now, c.data)
		g.advanceTime(20 * time.Millisecond)
		if actual := g.replicas[leader].Counters()[counter]; actual != expected {
			t.Errorf("%s: %s is %d, expected %d", c.name, counter, actual, expected)
		}
		if g.encodeRecords() != before {
			t.Fatalf("%s: the datagram changed the state", c.name)
		}
	}
	g.replicas[leader].HandleDatagram(g.now, opened)
	g.advanceTime(20 * time.Millisecond)
	if position := g.getLastKnownPosition(leader); position != fenmarkv1.Position_POSITION_OPEN {
		t.Errorf("after the valid status s1 is %v, expected open", position)
	}
}

func TestStatusReplayedAfterEveryReplicaRestartsChangesNothing(t *testing.T) {
	const sw = sectionalizerIndex
	g := startModelGroup(t, 0)
	follower := (g.findLeader() + 1) % groupSize // It relays the status to the leader.
	g.replicas[follower].HandleDatagram(g.now, g.sealStatus("secret", sw, sw, follower, newLiveReport(1, 6, false)))
	g.advanceTime(time.Second)
	for index := range groupSize {
		g.check(g.startReplica(index, g.initial))
		g.advanceTime(2 * time.Second)
	}
	for index, r := range g.replicas {
		r.HandleDatagram(g.now, g.sealStatus("secret", sw, sw, index, newLiveReport(1, 5, true)))
	}
	g.advanceTime(time.Second)
	for index := range groupSize {
		if position := g.getLastKnownPosition(index); position != fenmarkv1.Position_POSITION_OPEN {
			t.Errorf("replica %d has s1 as %v, expected open", index, position)
		}
	}
}

func TestMalformedPeerMessagesAreDroppedAndCounted(t *testing.T) {
	const relayKind = 2
	g := startModelGroup(t, 0)
	leader := g.replicas[g.findLeader()]
	peer := (g.findLeader() + 1) % groupSize
	leader.HandlePeer(g.now, peer, nil)
	leader.HandlePeer(g.now, groupSize, []byte{relayKind})
	leader.HandlePeer(g.now, peer, []byte{0xff, relayKind})
	leader.HandlePeer(g.now, peer, []byte{0xff})
	if counters := leader.Counters(); counters["peer_message_malformed"] != 3 || counters["peer_message_unknown_kind"] != 1 {
		t.Errorf("the counters are %v, expected 3 malformed messages and 1 of an unknown kind", counters)
	}
	g.commitWrite(alice, &fenmarkv1.PlaceTagRequest{Bus: "b2"})
}
