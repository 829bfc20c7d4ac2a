package contact

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/experiment"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// A link delivers in order, and holds one delay for a while, so a copy on the same link cannot
// overtake a slow datagram. A copy through a neighbour can, at the price of its air time.

var (
	// Each detour needs a usual round trip of airTimesPerDetour reports.
	airTimesPerDetour = experiment.GetInt("AIR_TIMES_PER_DETOUR", 14)
	maxDetours        = experiment.GetInt("MAX_DETOURS", 2)
	maxDownDetours    = experiment.GetInt("MAX_DOWN_DETOURS", 9)
	// A detour uses only a collector whose queue holds less than maxDetourBacklog.
	maxDetourBacklog = experiment.GetDuration("DETOUR_BACKLOG_MS", 40)
)

// forwardBytes is what a detour adds to a message.
const forwardBytes = 14

// getDetourCount returns through how many neighbours the urgent messages to and from sw are copied.
func (m *Manager) getDetourCount(sw grid.SwitchIndex) int {
	airTime := max(reportBytes*m.getCollector(sw).byteTime, 1)
	return min(int(m.Links.UsualRoundTrip(sw)/airTime)/airTimesPerDetour, maxDetours)
}

// chooseDetours returns up to count neighbours of sw that are in contact, in rotation, and charges byteCount to their collectors.
func (m *Manager) chooseDetours(sw grid.SwitchIndex, count, byteCount int) (chosen []grid.SwitchIndex) {
	var candidates []grid.SwitchIndex
	for _, index := range m.Model.Switches[sw].Segments {
		if segment := &m.Model.Segments[index]; segment.Source == grid.None {
			candidates = append(candidates, segment.Switches...)
		}
	}
	m.detourCursor++
	for offset := 0; offset < 2*len(candidates) && len(chosen) < min(count, maxDownDetours); offset++ {
		via, isFirstPass := candidates[(m.detourCursor+offset)%len(candidates)], offset < len(candidates)
		if via == sw || m.IsSilent(via) || slices.Contains(chosen, via) || isFirstPass && m.isUplinkInDoubt(via) {
			continue
		}
		if collector := m.getCollector(via); collector.downlink.fullAt-m.now < maxDetourBacklog {
			collector.downlink.spendTokens(m.now, time.Duration(byteCount+forwardBytes)*collector.byteTime)
			chosen = append(chosen, via)
		}
	}
	return chosen
}

// isUplinkInDoubt reports that the newest status of sw came first by a detour, or that a repeated poll is unanswered.
func (m *Manager) isUplinkInDoubt(sw grid.SwitchIndex) bool {
	return m.Links.Link(sw).Flags.Has(fieldlink.FlagDetour) || m.contacts[sw].askCount > 1
}
