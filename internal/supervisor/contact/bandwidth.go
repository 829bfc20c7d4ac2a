package contact

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// minBurstSize is the number of reports of one large outage, unless the feeder has more switches.
const minBurstSize = 32

func (m *Manager) getBurstSize(sw grid.SwitchIndex) int32 {
	if feeder := m.Model.Switches[sw].Feeder; feeder != grid.None {
		return int32(max(minBurstSize, len(m.Model.Feeders[feeder].Switches)))
	}
	return minBurstSize
}

// GetBurstTime returns how long the reports of one large outage occupy the collector of sw, and so may delay another.
func (m *Manager) GetBurstTime(sw grid.SwitchIndex) time.Duration {
	burstSize := m.getContact(sw).burstSize
	if burstSize == 0 { // sw has no controller.
		burstSize = m.getBurstSize(sw)
	}
	return time.Duration(burstSize) * reportBytes * m.getCollector(sw).byteTime
}

// updateBandwidth adopts the latest measurements of the collector of sw.
func (m *Manager) updateBandwidth(sw grid.SwitchIndex) {
	collector, kbitS := m.getCollector(sw), m.Settings.CollectorKbitS
	collector.byteTime, collector.heartbeat = m.Links.GetByteTime(sw, kbitS), m.Links.GetHeartbeat(sw, kbitS)
	if routed := collector.routedByteTime; routed > collector.byteTime {
		collector.byteTime = routed
		collector.heartbeat = fieldlink.ChooseHeartbeat(collector.controllerCount, routed, m.Links.UsualRoundTrip(sw))
	}
}

// silenceMemory covers the pauses between the silences under a saturated collector.
const silenceMemory = time.Minute

// sendProbe follows the message that has just gone to sw with the second of a packet pair, if one is due.
func (m *Manager) sendProbe(sw grid.SwitchIndex) {
	collector := m.getCollector(sw)
	hasSilence := collector.silentCount > 0 || m.now-collector.silenceEndedAt < silenceMemory
	if m.now-collector.probedAt >= m.Links.GetProbeInterval(sw, m.Settings.CollectorKbitS, hasSilence) {
		collector.probedAt = m.now
		collector.downlink.spendTokens(m.now, fieldlink.ProbeBytes*collector.byteTime)
		m.Field.Send(sw, &fieldlink.Downlink{IsProbe: true})
	}
}
