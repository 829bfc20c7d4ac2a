package telemetry

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// A collector's bandwidth is measured with packet pairs. A link that delays two consecutive datagrams
// alike delivers the second one its air time after the first. A link that does not gives gaps that disagree.

const (
	// probeWindow is the number of gaps from which a collector's bandwidth is estimated.
	probeWindow = 11
	// All but the outlierCount shortest and longest gaps must lie within their median divided by agreementDivisor.
	outlierCount     = 2
	agreementDivisor = 8
	// After maxFirstProbes gaps with no agreement, a collector counts as one that cannot be measured.
	maxFirstProbes = 2 * probeWindow
	// A gap above maxProbeGap, which means under 4 kbit/s, measures a stall of the controller, such as a disk write.
	maxProbeGap = 2 * time.Millisecond * fieldlink.ProbeBytes

	firstProbeInterval        = 200 * time.Millisecond
	measuredProbeInterval     = 30 * time.Second
	unmeasurableProbeInterval = 10 * time.Minute
	// Jitter can hide a narrow collector for a while, and its heartbeats then crowd out some controllers. A looser
	// agreement would throttle a link that delays each datagram separately, so such a collector is only probed on.
	suspectProbeInterval = time.Second
)

// bandwidth holds the latest packet-pair gaps of one collector.
type bandwidth struct {
	controllerCount int
	gaps            [probeWindow]time.Duration
	sampleCount     int
	// byteTime is the latest estimate of one byte's air time, or 0.
	byteTime time.Duration
	// isContradicted means that the latest gap was under half of what byteTime predicts.
	isContradicted bool
}

func newBandwidths(model *grid.Model) []bandwidth {
	bandwidths := make([]bandwidth, len(model.Substations))
	for _, sw := range model.Controllers {
		bandwidths[model.Switches[sw].Substation].controllerCount++
	}
	return bandwidths
}

// CountControllers returns the number of controllers of substation.
func (t *Table) CountControllers(substation grid.SubstationIndex) int {
	return t.bandwidths[substation].controllerCount
}

func (b *bandwidth) addSample(gap time.Duration) {
	if gap > maxProbeGap {
		return
	}
	b.gaps[b.sampleCount%probeWindow], b.isContradicted = gap, 2*gap < b.byteTime*fieldlink.ProbeBytes
	b.sampleCount++
	sorted := b.gaps
	slices.Sort(sorted[:])
	if median := sorted[probeWindow/2]; b.sampleCount >= probeWindow && sorted[probeWindow-1-outlierCount]-sorted[outlierCount] <= median/agreementDivisor {
		b.byteTime = max(median/fieldlink.ProbeBytes, 1)
	} else if b.byteTime != 0 && (median-b.byteTime*fieldlink.ProbeBytes).Abs() > median/2 { // The estimate no longer holds.
		b.byteTime, b.sampleCount = 0, 0
	}
}

// GetProbeInterval returns how often the collector of sw should be probed. hasSilence means that one of its
// controllers is silent, or lately was.
func (t *Table) GetProbeInterval(sw grid.SwitchIndex, configuredKbitS float64, hasSilence bool) time.Duration {
	switch b := &t.bandwidths[t.model.Switches[sw].Substation]; {
	case b.isContradicted:
		return firstProbeInterval
	case b.byteTime != 0:
		return measuredProbeInterval
	case b.sampleCount < maxFirstProbes:
		return firstProbeInterval
	case hasSilence && b.isNarrowBesideOutliers(configuredKbitS):
		return suspectProbeInterval
	}
	return unmeasurableProbeInterval
}

// isNarrowBesideOutliers reports that all but outlierCount of a full window of gaps show a narrow collector.
func (b *bandwidth) isNarrowBesideOutliers(configuredKbitS float64) bool {
	sorted := b.gaps
	slices.Sort(sorted[:])
	return isNarrow(sorted[outlierCount]/fieldlink.ProbeBytes, configuredKbitS)
}

// isNarrow reports that byteTime means under two thirds of configuredKbitS, which no jitter explains.
func isNarrow(byteTime time.Duration, configuredKbitS float64) bool {
	return 2*byteTime >= 3*convertBandwidth(configuredKbitS)
}

// convertBandwidth returns the air time of one byte.
func convertBandwidth(kbitS float64) time.Duration {
	return time.Duration(8 * float64(time.Millisecond) / kbitS)
}

// GetByteTime returns the air time of one byte at the collector of sw. The measured one replaces that of
// configuredKbitS only if it is narrow.
func (t *Table) GetByteTime(sw grid.SwitchIndex, configuredKbitS float64) time.Duration {
	if measured := t.bandwidths[t.model.Switches[sw].Substation].byteTime; isNarrow(measured, configuredKbitS) {
		return measured
	}
	return convertBandwidth(configuredKbitS)
}

// GetHeartbeat returns the heartbeat period under the collector of sw.
func (t *Table) GetHeartbeat(sw grid.SwitchIndex, configuredKbitS float64) time.Duration {
	return fieldlink.ChooseHeartbeat(t.bandwidths[t.model.Switches[sw].Substation].controllerCount, t.GetByteTime(sw, configuredKbitS), t.UsualRoundTrip(sw))
}

// GetProbableHeartbeat is GetHeartbeat, but until a window of gaps is full it also allows for the median of the first
// ones.
// The leader probes a measured collector seldom, so a restarted follower needs over five minutes to fill one.
func (t *Table) GetProbableHeartbeat(sw grid.SwitchIndex, configuredKbitS float64) time.Duration {
	b, heartbeat := &t.bandwidths[t.model.Switches[sw].Substation], t.GetHeartbeat(sw, configuredKbitS)
	if b.sampleCount == 0 || b.sampleCount >= probeWindow {
		return heartbeat
	}
	gaps := b.gaps
	slices.Sort(gaps[:b.sampleCount])
	byteTime := gaps[(b.sampleCount-1)/2] / fieldlink.ProbeBytes
	return max(heartbeat, fieldlink.ChooseHeartbeat(b.controllerCount, byteTime, t.UsualRoundTrip(sw)))
}
