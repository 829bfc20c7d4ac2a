package contact

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

const (
	// A collector is probed every firstProbeInterval until it has an estimate, or maxFirstProbes answers, and then every probeInterval.
	firstProbeInterval = 200 * time.Millisecond
	maxFirstProbes     = 3 * telemetry.ProbeWindow
	probeInterval      = 30 * time.Second
)

// updateBandwidth adopts the measured bandwidth of the collector of sw if it is under two thirds of the configured one.
func (m *Manager) updateBandwidth(sw grid.SwitchIndex) {
	byteTime, _ := m.Links.GetByteTime(sw)
	if configured := time.Duration(8 * float64(time.Millisecond) / m.Settings.CollectorKbitS); 2*byteTime < 3*configured {
		byteTime = configured
	}
	m.getCollector(sw).setByteTime(byteTime)
}

// sendProbe follows the message that has just gone to sw with the second of a packet pair, if one is due.
func (m *Manager) sendProbe(sw grid.SwitchIndex) {
	collector, interval := m.getCollector(sw), probeInterval
	if byteTime, sampleCount := m.Links.GetByteTime(sw); byteTime == 0 && sampleCount < maxFirstProbes {
		interval = firstProbeInterval
	}
	if m.now-collector.probedAt >= interval {
		collector.probedAt = m.now
		collector.downlink.spendTokens(m.now, fieldlink.ProbeBytes*collector.byteTime)
		m.Field.Send(sw, &fieldlink.Downlink{IsProbe: true})
	}
}
