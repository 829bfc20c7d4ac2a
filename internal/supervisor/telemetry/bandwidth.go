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
	// ProbeWindow is the number of gaps from which a collector's bandwidth is estimated.
	ProbeWindow = 7
	// All but the shortest and the longest gap must lie within their median divided by agreementDivisor.
	agreementDivisor = 8
)

// bandwidth holds the latest packet-pair gaps of one collector.
type bandwidth struct {
	gaps        [ProbeWindow]time.Duration
	sampleCount int
	// byteTime is the latest estimate of one byte's air time, or 0.
	byteTime time.Duration
}

func (b *bandwidth) addSample(gap time.Duration) {
	b.gaps[b.sampleCount%ProbeWindow] = gap
	b.sampleCount++
	sorted := b.gaps
	slices.Sort(sorted[:])
	if median := sorted[ProbeWindow/2]; b.sampleCount >= ProbeWindow && sorted[ProbeWindow-2]-sorted[1] <= median/agreementDivisor {
		b.byteTime = median / fieldlink.ProbeBytes
	}
}

// GetByteTime returns the measured air time of one byte at the collector of sw, or 0, and the number of probes answered so far.
func (t *Table) GetByteTime(sw grid.SwitchIndex) (byteTime time.Duration, sampleCount int) {
	b := &t.bandwidths[t.model.Switches[sw].Substation]
	return b.byteTime, b.sampleCount
}
