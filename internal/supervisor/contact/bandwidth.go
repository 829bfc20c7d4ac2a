package contact

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// burstSize is the number of reports of one large outage.
const burstSize = 32

// maxQueueDelay is the most that a collector's queue holds.
const maxQueueDelay = time.Second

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
	if collector := m.getCollector(sw); m.now-collector.probedAt >= m.Links.GetProbeInterval(sw) {
		collector.probedAt = m.now
		collector.downlink.spendTokens(m.now, fieldlink.ProbeBytes*collector.byteTime)
		m.Field.Send(sw, &fieldlink.Downlink{IsProbe: true})
	}
}

// observeQueue records by how much the newest status of sw was slower than that controller's fastest.
func (m *Manager) observeQueue(sw grid.SwitchIndex) {
	collector, link := m.getCollector(sw), m.Links.Link(sw)
	copy(collector.delays[1:], collector.delays[:])
	collector.delays[0] = link.GetClockBound(link.ReceivedAt) - link.Status.Time
}

// getQueueDelay returns how long reports wait at the collector of sw, or 0. A queue delays all of
// the latest reports, which the links' own jitter seldom does by half a round trip.
func (m *Manager) getQueueDelay(sw grid.SwitchIndex) time.Duration {
	if delay := slices.Min(m.getCollector(sw).delays[:]); delay > m.Links.UsualRoundTrip(sw)/2+m.inputDelay {
		return min(delay, maxQueueDelay)
	}
	return 0
}
