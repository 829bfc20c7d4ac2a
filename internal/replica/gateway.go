package replica

import (
	"golang.org/x/sys/cpu"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/contact"
)

// gateway authenticates the field datagrams of a Replica.
type gateway struct {
	*Replica
	endpoint      *fieldlink.ReplicaEndpoint
	keyringDigest uint64
	outboxes      []outbox // by telemetry shard
}

// outbox holds the datagrams of one shard until the end of a Flush.
type outbox struct {
	datagrams []fieldlink.Datagram
	routed    []routedDownlink
	// requestCount counts the shard's messages that ask for a reply.
	requestCount int
	_            cpu.CacheLinePad
}

// reserveShards prepares for concurrent calls of Send under the present model.
func (g *gateway) reserveShards() {
	g.endpoint.ReserveLinks(g.Model().GetAddressCount())
	for len(g.outboxes) < g.supervisor.Links.ShardCount {
		g.outboxes = append(g.outboxes, outbox{})
	}
}

// collectDatagrams puts the shards' datagrams behind the commands in the output.
func (g *gateway) collectDatagrams() {
	for index := range g.outboxes {
		box := &g.outboxes[index]
		g.output.Datagrams, box.datagrams = append(g.output.Datagrams, box.datagrams...), box.datagrams[:0]
		if len(box.routed) > 0 {
			g.sendRouted(box.routed)
			box.routed = nil
		}
		for ; box.requestCount > 0; box.requestCount-- {
			g.fieldCheck.observeRequest()
		}
	}
}

// Send implements contact.Field.
func (g *gateway) Send(sw grid.SwitchIndex, message *fieldlink.Downlink, detours ...contact.Detour) {
	via := g.config.Index
	if route := g.routes.getRoute(sw); route != nil {
		via = route.Via
	}
	// A verdict against the link takes seconds on a slow radio, and one more hop costs little.
	if via == g.config.Index && isUrgent(message) {
		via = g.fieldCheck.chooseSender(g.routes.getRoute(sw))
	}
	g.sendVia(via, sw, message, detours)
}

// sendVia has the replica with the index via transmit a message of this one.
func (g *gateway) sendVia(via int, sw grid.SwitchIndex, message *fieldlink.Downlink, detours []contact.Detour) {
	message.Clock, message.Stamp = g.supervisor.Links.Clocks.Local, g.now
	message.Schedule.ReachableReplicas = g.getFieldMask() & g.status.Group.GetMembers() &^ g.health.impairedLinks
	if route := g.routes.getRoute(sw); route != nil && route.Via == via && isUrgent(message) {
		route.observeRequest(g.now)
	}
	if via == g.config.Index {
		g.transmit(sw, message, detours)
		return
	}
	message.Schedule.ReachableReplicas &^= 1 << g.config.Index
	box := &g.outboxes[g.supervisor.Links.GetShard(sw)]
	box.routed = append(box.routed, routedDownlink{via, g.encodeDownlink(sw, message, detours)})
}

// isUrgent excludes a grant, which always carries a poll: a new key or model sends one to every controller.
func isUrgent(message *fieldlink.Downlink) bool {
	return message.Command.Epoch != 0 || message.Poll && message.Grant == nil
}

// transmit seals message and its copies, and queues them for the field.
func (g *gateway) transmit(sw grid.SwitchIndex, message *fieldlink.Downlink, detours []contact.Detour) {
	if datagram := g.endpoint.Seal(g.getAddress(sw), message); datagram.Data != nil {
		datagram.IsUrgent = isUrgent(message)
		box := &g.outboxes[g.supervisor.Links.GetShard(sw)]
		if datagram.IsUrgent {
			box.requestCount++
		}
		if message.Command.Epoch == 0 && len(detours) == 0 {
			box.datagrams = append(box.datagrams, datagram)
			return
		}
		g.output.Datagrams = append(g.output.Datagrams, datagram)
		for _, detour := range detours {
			forward := datagram
			for index := len(detour) - 1; index >= 0 && forward.Data != nil; index-- {
				forward = g.endpoint.SealForward(g.getAddress(detour[index]), forward.Data)
			}
			if forward.Data != nil {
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

// GetKeyringDigest implements contact.Field.
func (g *gateway) GetKeyringDigest() uint64 { return g.keyringDigest }

func (g *gateway) getAddress(sw grid.SwitchIndex) fieldlink.Address {
	return fieldlink.ControllerAddress(g.Model().GetAddress(sw))
}

// sendLeaderlessPoll asks for a reply to this replica, and changes nothing at the controller.
func (g *gateway) sendLeaderlessPoll(sw grid.SwitchIndex) {
	g.sendVia(g.config.Index, sw, &fieldlink.Downlink{Poll: true}, nil)
}
