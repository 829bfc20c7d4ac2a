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
	probeWindow = 7
	// All but the shortest and the longest gap must lie within their median divided by agreementDivisor.
	agreementDivisor = 8
	// After maxFirstProbes gaps with no agreement, a collector counts as one that cannot be measured.
	maxFirstProbes = 3 * probeWindow
)

// bandwidth holds the latest packet-pair gaps of one collector.
type bandwidth struct {
	controllerCount int
	gaps            [probeWindow]time.Duration
	sampleCount     int
	// byteTime is the latest estimate of one byte's air time, or 0.
	byteTime time.Duration
}

func newBandwidths(model *grid.Model) []bandwidth {
	bandwidths := make([]bandwidth, len(model.Substations))
	for i := range model.Switches {
		if device := &model.Switches[i]; device.Remote {
			bandwidths[device.Substation].controllerCount++
		}
	}
	return bandwidths
}

func (b *bandwidth) addSample(gap time.Duration) {
	b.gaps[b.sampleCount%probeWindow] = gap
	b.sampleCount++
	sorted := b.gaps
	slices.Sort(sorted[:])
	if median := sorted[probeWindow/2]; b.sampleCount >= probeWindow && sorted[probeWindow-2]-sorted[1] <= median/agreementDivisor {
		b.byteTime = median / fieldlink.ProbeBytes
	}
}

// NeedsProbes reports that the collector of sw has no estimate yet, and that more probes may give one.
func (t *Table) NeedsProbes(sw grid.SwitchIndex) bool {
	b := &t.bandwidths[t.model.Switches[sw].Substation]
	return b.byteTime == 0 && b.sampleCount < maxFirstProbes
}

// GetByteTime returns the air time of one byte at the collector of sw. The measured
// bandwidth replaces configuredKbitS if it is under two thirds of it, which no jitter explains.
func (t *Table) GetByteTime(sw grid.SwitchIndex, configuredKbitS float64) time.Duration {
	measured, configured := t.bandwidths[t.model.Switches[sw].Substation].byteTime, time.Duration(8*float64(time.Millisecond)/configuredKbitS)
	if 2*measured < 3*configured {
		return configured
	}
	return measured
}

// GetHeartbeat returns the heartbeat period under the collector of sw.
func (t *Table) GetHeartbeat(sw grid.SwitchIndex, configuredKbitS float64) time.Duration {
	return fieldlink.ChooseHeartbeat(t.bandwidths[t.model.Switches[sw].Substation].controllerCount, t.GetByteTime(sw, configuredKbitS), t.UsualRoundTrip(sw))
}
