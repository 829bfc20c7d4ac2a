package replica

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica/relaypb"
	"fenmark.example/fenmark/internal/supervisor/contact"
)

// A follower seals the leader's routed messages as its own, so the controller answers the follower, which relays that.
// The term, the stamp and the command stay the leader's, so a controller cannot tell one from a delayed datagram.

// maxRoutedPerMessage keeps a message between replicas near relayBatchBytes.
const maxRoutedPerMessage = 128

// routedDownlink is due to the follower with the index via.
type routedDownlink struct {
	via     int
	encoded *relaypb.Downlink
}

func (g *gateway) encodeDownlink(sw grid.SwitchIndex, message *fieldlink.Downlink, detours []contact.Detour) *relaypb.Downlink {
	model := g.Model()
	encoded := &relaypb.Downlink{Address: uint32(model.GetAddress(sw)), Payload: message.Append(nil)}
	for _, detour := range detours {
		hops := &relaypb.Detour{Via: uint32(model.GetAddress(detour[0]))}
		for _, next := range detour[1:] {
			hops.Next = append(hops.Next, uint32(model.GetAddress(next)))
		}
		encoded.Detours = append(encoded.Detours, hops)
	}
	return encoded
}

func (g *gateway) sendRouted(routed []routedDownlink) {
	for via := range g.config.Count {
		var due []*relaypb.Downlink
		for _, downlink := range routed {
			if downlink.via == via {
				due = append(due, downlink.encoded)
			}
		}
		for chunk := range slices.Chunk(due, maxRoutedPerMessage) {
			g.sendToPeers(1<<via, kindDownlinks, &relaypb.Downlinks{Downlinks: chunk})
		}
	}
}

// handleRouted transmits a message of kindDownlinks. It skips a controller that this replica's model lacks.
func (g *gateway) handleRouted(data []byte) {
	var routed relaypb.Downlinks
	if routed.UnmarshalVTUnsafe(data) != nil {
		g.supervisor.Counters["peer_message_malformed"]++
		return
	}
	g.reserveShards()
	g.inputsPending = true
	for _, encoded := range routed.Downlinks {
		var message fieldlink.Downlink
		if sw := g.Model().FindSwitchAt(int(encoded.Address)); sw != grid.None && message.Decode(encoded.Payload) == nil {
			g.transmit(sw, &message, g.decodeDetours(encoded.Detours))
		}
	}
}

func (g *gateway) decodeDetours(encoded []*relaypb.Detour) (detours []contact.Detour) {
	for _, hops := range encoded {
		detour := contact.Detour{g.Model().FindSwitchAt(int(hops.Via))}
		for _, next := range hops.Next {
			detour = append(detour, g.Model().FindSwitchAt(int(next)))
		}
		if !slices.Contains(detour, grid.None) {
			detours = append(detours, detour)
		}
	}
	return detours
}
