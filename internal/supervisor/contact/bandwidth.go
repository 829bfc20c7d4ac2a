package contact

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

const (
	// A collector is probed every firstProbeInterval until it has been measured, and then every probeInterval.
	firstProbeInterval = 200 * time.Millisecond
	probeInterval      = 30 * time.Second
	// burstSize is the number of reports of one large outage.
	burstSize = 32
)

// GetBurstTime returns how long the reports of one large outage occupy the collector of sw, and so may delay another.
func (m *Manager) GetBurstTime(sw grid.SwitchIndex) time.Duration {
	return burstSize * reportBytes * m.getCollector(sw).byteTime
}

// updateBandwidth adopts the latest measurements of the collector of sw.
func (m *Manager) updateBandwidth(sw grid.SwitchIndex) {
	collector, kbitS := m.getCollector(sw), m.Settings.CollectorKbitS
	collector.byteTime, collector.heartbeat = m.Links.GetByteTime(sw, kbitS), m.Links.GetHeartbeat(sw, kbitS)
}

// sendProbe follows the message that has just gone to sw with the second of a packet pair, if one is due.
func (m *Manager) sendProbe(sw grid.SwitchIndex) {
	collector, interval := m.getCollector(sw), probeInterval
	if m.Links.NeedsProbes(sw) {
		interval = firstProbeInterval
	}
	if m.now-collector.probedAt >= interval {
		collector.probedAt = m.now
		collector.downlink.spendTokens(m.now, fieldlink.ProbeBytes*collector.byteTime)
		m.Field.Send(sw, &fieldlink.Downlink{IsProbe: true})
	}
}
