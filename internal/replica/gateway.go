package replica

import (
	"errors"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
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
	fieldlink.UnpackDatagram(data, r.handleSealedDatagram)
}

func (r *Replica) handleSealedDatagram(data []byte) {
	from, payload, err := r.gateway.endpoint.Open(data)
	if err != nil {
		r.supervisor.Counters["datagram_"+fieldlink.NameError(err)]++
		return
	}
	flags, _, _ := fieldlink.PeekReport(payload)
	if flags.Has(fieldlink.FlagReply) && !flags.Has(fieldlink.FlagDetour) {
		r.fieldCheck.observeReply(uint32(from.Index()))
	}
	if r.takeStatus(uint32(from.Index()), payload) {
		r.relay.add(uint32(from.Index()), payload, !flags.IsHeartbeat())
	}
}

// takeStatus records an authenticated report, whether it came directly or through
// another replica. It reports whether the report may be new to the other replicas.
func (r *Replica) takeStatus(address uint32, payload []byte) bool {
	sw, err := r.Model().FindSwitchAt(int(address)), fieldlink.ErrMisaddressed
	if sw != grid.None && r.Model().Switches[sw].Remote {
		err = r.supervisor.Links.Record(r.now, sw, payload)
	}
	switch {
	case err == nil:
		r.observeStatus(sw)
	case errors.Is(err, telemetry.ErrStale):
		r.supervisor.Counters["datagram_replayed"]++
		return false
	case errors.Is(err, fieldlink.ErrNoBase):
		r.supervisor.Counters["report_incomplete"]++
		r.relay.requestFullStatus(address)
	default:
		r.supervisor.Counters["datagram_invalid_status"]++
		return false
	}
	if leader := r.supervisor.Leader; leader != nil {
		leader.HandleStatus(sw)
		r.inputsPending = true
	}
	return true
}

// observeStatus drops the committed events of a new status, and passes its witness to the replication layer.
func (r *Replica) observeStatus(sw grid.SwitchIndex) {
	link := r.supervisor.Links.Link(sw)
	status := &link.Status
	if record := r.supervisor.Committed.Switch(sw); len(link.Events) > 0 && record.Cabinet == status.Cabinet {
		r.supervisor.Links.DiscardEvents(sw, record.Sequence)
	}
	// Only a status provably sampled after this boot can vouch for what was committed before it.
	if link.SampledAfter >= r.bootedAt {
		r.node.ObserveWitness(r.now, status.WitnessTerm, status.WitnessIndex)
	} else {
		r.node.CheckWitness(status.WitnessTerm, status.WitnessIndex)
	}
}

// checkStoredWitnesses compares the statuses that arrived before this replica led with its log.
func (r *Replica) checkStoredWitnesses() {
	for sw := range r.Model().Switches {
		status := &r.supervisor.Links.Link(grid.SwitchIndex(sw)).Status
		r.node.CheckWitness(status.WitnessTerm, status.WitnessIndex)
	}
	r.status = r.node.Status()
}

// Send implements contact.Field.
func (g *gateway) Send(sw grid.SwitchIndex, message *fieldlink.Downlink, detours ...grid.SwitchIndex) {
	message.Clock, message.Stamp = g.supervisor.Links.Clocks.Local, g.now
	message.Schedule.ReachableReplicas = g.relay.getReachableMask() &^ g.health.impairedLinks
	if datagram := g.endpoint.Seal(g.getAddress(sw), message); datagram.Data != nil {
		// A grant always carries a poll, and a new key or model sends one to every controller.
		datagram.IsUrgent = message.Command.Epoch != 0 || message.Poll && message.Grant == nil
		if datagram.IsUrgent {
			g.fieldCheck.observeRequest()
		}
		g.output.Datagrams = append(g.output.Datagrams, datagram)
		for _, via := range detours {
			if forward := g.endpoint.SealForward(g.getAddress(via), datagram.Data); forward.Data != nil {
				forward.IsUrgent = datagram.IsUrgent
				g.output.Datagrams = append(g.output.Datagrams, forward)
			}
		}
	}
}

// GetPeer implements contact.Field.
func (g *gateway) GetPeer(holder, peer grid.SwitchIndex) *fieldpb.Peer {
	address := g.getAddress(peer)
	return &fieldpb.Peer{Address: uint32(address), WrappedKey: g.endpoint.WrapPeerKey(g.getAddress(holder), address)}
}

func (g *gateway) getAddress(sw grid.SwitchIndex) fieldlink.Address {
	return fieldlink.ControllerAddress(g.Model().GetAddress(sw))
}

// sendLeaderlessPoll asks for a reply to this replica, and changes nothing at the controller.
func (g *gateway) sendLeaderlessPoll(sw grid.SwitchIndex) {
	g.Send(sw, &fieldlink.Downlink{Poll: true})
}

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
