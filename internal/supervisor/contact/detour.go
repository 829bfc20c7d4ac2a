package contact

import (
	"math/bits"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// A link delivers in order, and holds one delay for a while, so a copy on the same link cannot
// overtake a slow datagram. A copy through a neighbour can, at the price of its air time.

const (
	// The first detour needs a usual round trip of airTimesPerDetour reports, and each further one twice as many.
	airTimesPerDetour = 12
	maxDetours        = 6
	// Past maxDetourAirTime for a report, a long round trip comes from the collector's own queue, which copies would lengthen.
	maxDetourAirTime = 15 * time.Millisecond
	// Nothing is copied while the uplink's backlog exceeds maxDetourUplinkBacklog and half a round trip.
	maxDetourUplinkBacklog = 100 * time.Millisecond
	// A detour uses only a collector whose queue holds less than maxDetourBacklog, or a sixth of a round trip.
	maxDetourBacklog = 40 * time.Millisecond
	// forwardBytes is what a detour adds to a message.
	forwardBytes = 14
)

// getDetourCount returns through how many neighbours the urgent messages to and from sw are copied.
func (m *Manager) getDetourCount(sw grid.SwitchIndex) int {
	airTime, roundTrip := max(reportBytes*m.getCollector(sw).byteTime, 1), m.Links.UsualRoundTrip(sw)
	if airTime > maxDetourAirTime || m.getCollector(sw).isBackhaulLost ||
		m.GetUplinkBacklog(sw) > max(maxDetourUplinkBacklog, roundTrip/2) {
		return 0
	}
	return min(bits.Len64(uint64(roundTrip/airTime)/airTimesPerDetour), maxDetours)
}

// Detour is a path to a controller: through the uplink of its first switch's controller, and then through the others.
type Detour []grid.SwitchIndex

func (d Detour) getLastHop() grid.SwitchIndex { return d[len(d)-1] }

// listNeighbours returns the switches in contact that share a segment with sw, other than a source's, from a rotating start.
func (m *Manager) listNeighbours(sw grid.SwitchIndex) (neighbours []grid.SwitchIndex) {
	for _, index := range m.Model.Switches[sw].Segments {
		if segment := &m.Model.Segments[index]; segment.Source == grid.None && len(segment.Switches) <= maxGrantPeers+1 {
			neighbours = append(neighbours, segment.Switches...)
		}
	}
	neighbours = slices.DeleteFunc(neighbours, func(other grid.SwitchIndex) bool { return other == sw || m.IsSilent(other) })
	start := int(m.now/time.Microsecond) % max(len(neighbours), 1)
	return slices.Concat(neighbours[start:], neighbours[:start])
}

// chooseDetours returns up to count detours to sw over different uplinks, and charges byteCount to their collectors.
// Short ones come first, and those whose uplink is in doubt last.
func (m *Manager) chooseDetours(sw grid.SwitchIndex, count, byteCount int) (chosen []Detour) {
	type candidate struct{ via, next grid.SwitchIndex }
	var candidates []candidate
	neighbours := m.listNeighbours(sw)
	for _, via := range neighbours {
		candidates = append(candidates, candidate{via, grid.None})
	}
	for _, next := range neighbours[:min(len(neighbours), count)] {
		for _, via := range m.listNeighbours(next) {
			candidates = append(candidates, candidate{via, next})
		}
	}
	for _, isInDoubt := range []bool{false, true} {
		for _, detour := range candidates {
			collector := m.getCollector(detour.via)
			isUsed := detour.via == sw ||
				slices.ContainsFunc(chosen, func(other Detour) bool { return other[0] == detour.via })
			if len(chosen) < count && !isUsed && !collector.isBackhaulLost &&
				m.isUplinkInDoubt(detour.via) == isInDoubt &&
				collector.downlink.fullAt-m.now < max(maxDetourBacklog, m.Links.UsualRoundTrip(sw)/6) {
				collector.downlink.spendTokens(m.now, time.Duration(byteCount+forwardBytes)*collector.byteTime)
				hops := Detour{detour.via, detour.next}
				if detour.next == grid.None {
					hops = hops[:1]
				}
				chosen = append(chosen, hops)
			}
		}
	}
	return chosen
}

// isUplinkInDoubt reports that the newest status of sw came first by a detour, or that a repeated poll is unanswered.
func (m *Manager) isUplinkInDoubt(sw grid.SwitchIndex) bool {
	return m.Links.Link(sw).Flags.Has(fieldlink.FlagDetour) || m.getContact(sw).attemptCount > 1
}
