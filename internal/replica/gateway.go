package replica

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
)

// A recovering replica polls one controller of every substation at each interval,
// in rotation, which takes under half of a collector.
const (
	witnessPollInterval  = 8 * time.Millisecond
	minWitnessPollPeriod = 100 * time.Millisecond
)

// gateway authenticates the field datagrams of a Replica.
type gateway struct {
	*Replica
	endpoint      *fieldlink.ReplicaEndpoint
	witnessPollAt time.Duration
	witnessRound  int
}

// HandleDatagram takes a datagram from the field. It does not retain data.
func (r *Replica) HandleDatagram(now time.Duration, data []byte) {
	r.now = now
	from, payload, err := r.gateway.endpoint.Open(data)
	if err != nil {
		r.supervisor.Counters["datagram_"+fieldlink.NameError(err)]++
		return
	}
	status, isNew := r.takeStatus(uint32(from.Index()), payload)
	if status.Flags&uint32(fieldpb.Flag_FLAG_REPLY) != 0 {
		r.fieldCheck.observeReply(uint32(from.Index()))
	}
	if isNew {
		r.relay.add(uint32(from.Index()), payload, status.Flags&uint32(fieldpb.Flag_FLAG_EVENT|fieldpb.Flag_FLAG_REPLY) != 0)
	}
}

// takeStatus records an authenticated status, whether it came directly or through another replica.
func (r *Replica) takeStatus(address uint32, payload []byte) (status fieldpb.Status, isNew bool) {
	sw := r.Model().FindSwitchAt(int(address))
	if sw == grid.None || !r.Model().Switches[sw].Remote || status.UnmarshalVT(payload) != nil || status.Boot == 0 {
		r.supervisor.Counters["datagram_invalid_status"]++
		return status, false
	}
	if !r.supervisor.Links.Record(r.now, sw, &status) {
		r.supervisor.Counters["datagram_replayed"]++
		return status, false
	}
	// Only a status provably sampled after this boot can vouch for what was committed before it.
	if r.supervisor.Links.Link(sw).SampledAfter >= r.bootedAt {
		r.node.ObserveWitness(r.now, status.WitnessTerm, status.WitnessIndex)
	} else {
		r.node.CheckWitness(status.WitnessTerm, status.WitnessIndex)
	}
	if leader := r.supervisor.Leader; leader != nil {
		leader.HandleStatus(sw)
		r.inputsPending = true
	}
	return status, true
}

// checkStoredWitnesses compares the statuses that arrived before this replica led with its log.
func (r *Replica) checkStoredWitnesses() {
	for sw := range r.Model().Switches {
		status := &r.supervisor.Links.Link(grid.SwitchIndex(sw)).Status
		r.node.CheckWitness(status.WitnessTerm, status.WitnessIndex)
	}
	r.status = r.node.Status()
}

// Send implements execute.Field.
func (g *gateway) Send(sw grid.SwitchIndex, message *fieldpb.Downlink) {
	message.Clock, message.StampMs = g.supervisor.Links.Clocks.Local, uint64(g.now.Milliseconds())
	message.ReachableReplicas = g.relay.getReachableMask() &^ g.health.impairedLinks
	if datagram := g.endpoint.Seal(g.getAddress(sw), message); datagram.Data != nil {
		// A grant always carries a poll, and a new key or model sends one to every controller.
		datagram.IsUrgent = message.Command != nil || message.Poll && message.Grant == nil
		if datagram.IsUrgent {
			g.fieldCheck.observeRequest()
		}
		g.output.Datagrams = append(g.output.Datagrams, datagram)
	}
}

// GetPeer implements execute.Field.
func (g *gateway) GetPeer(holder, peer grid.SwitchIndex) *fieldpb.Peer {
	address := g.getAddress(peer)
	return &fieldpb.Peer{Address: uint32(address), WrappedKey: g.endpoint.WrapPeerKey(g.getAddress(holder), address)}
}

func (g *gateway) getAddress(sw grid.SwitchIndex) fieldlink.Address {
	return fieldlink.ControllerAddress(g.Model().GetAddress(sw))
}

// sendLeaderlessPoll asks for a reply to this replica, and changes nothing at the controller.
func (g *gateway) sendLeaderlessPoll(sw grid.SwitchIndex) { g.Send(sw, &fieldpb.Downlink{Poll: true}) }

// pollWitnesses asks the controllers for the log positions that they have seen, while recovery needs them.
func (g *gateway) pollWitnesses() {
	if !g.needsWitnesses() || g.now < g.witnessPollAt {
		return
	}
	g.witnessPollAt = g.now + witnessPollInterval
	g.witnessRound++
	model := g.Model()
	for i := range model.Substations {
		switches := model.Substations[i].Switches
		if len(switches) == 0 {
			continue
		}
		// A small substation is not polled faster than its controllers can answer.
		index := g.witnessRound % max(len(switches), int(minWitnessPollPeriod/witnessPollInterval))
		if index < len(switches) && model.Switches[switches[index]].Remote {
			g.sendLeaderlessPoll(switches[index])
		}
	}
}
