package contact

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Each message to a substation with no backhaul needs the peers of its controller. They depend only on the committed
// positions of the switches with no controller outside the ordinary laterals, and on the marks of bad indicators.
// Both change seldom, so any change outdates every cached list.

// peerCache is one controller's part of that cache.
type peerCache struct {
	// peers is valid while epoch equals Manager.peerEpoch.
	peers []grid.SwitchIndex
	epoch uint32
	// isIndicatorBad follows the committed record.
	isIndicatorBad bool
}

// outdatePeers follows the commit of record.
func (m *Manager) outdatePeers(record *statepb.Switch) {
	sw := grid.SwitchIndex(record.Index)
	if !m.Model.HasController(sw) {
		if !m.Committed.Laterals.ContainsSwitch(&m.Model.Switches[sw]) {
			m.peerEpoch++
		}
	} else if cache := &m.getContact(sw).peerCache; cache.isIndicatorBad != record.IndicatorBad {
		cache.isIndicatorBad = record.IndicatorBad
		m.peerEpoch++
	}
}

// listGrantPeers returns the switches with whose controllers the grant of sw shares keys. The result is shared.
func (m *Manager) listGrantPeers(sw grid.SwitchIndex) []grid.SwitchIndex {
	cache := &m.getContact(sw).peerCache
	if cache.epoch != m.peerEpoch {
		cache.peers, cache.epoch = m.findGrantPeers(sw), m.peerEpoch
	}
	return cache.peers
}

func (m *Manager) findGrantPeers(sw grid.SwitchIndex) (peers []grid.SwitchIndex) {
	for _, terminal := range slices.Concat(m.findGrantBoundary(sw, grid.From), m.findGrantBoundary(sw, grid.To)) {
		if terminal.Switch != sw && !slices.Contains(peers, terminal.Switch) {
			peers = append(peers, terminal.Switch)
		}
	}
	return peers
}
