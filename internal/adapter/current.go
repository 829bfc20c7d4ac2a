package adapter

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
)

// maxDeadCurrentA allows for the offset of a meter. With more, a switch is not dead, whatever its voltages are: a
// bolted fault collapses them until protection trips.
const maxDeadCurrentA = 10

type currentSample struct {
	at   time.Duration
	amps float64
}

// loadMeter keeps fault current out of the reported load. Its samples ascend in both time and current.
type loadMeter struct{ samples []currentSample }

// addSample returns the lowest current since the time oldest.
func (m *loadMeter) addSample(sample currentSample, oldest time.Duration) (lowestAmps float64) {
	m.samples = slices.DeleteFunc(m.samples, func(s currentSample) bool { return s.at < oldest || s.amps >= sample.amps })
	m.samples = append(m.samples, sample)
	return m.samples[0].amps
}

// sampleLoad returns the load current. While a fault may be passing, a rise counts only once it has outlasted the
// clearing time.
func (a *Adapter) sampleLoad(now time.Duration) float32 {
	e, amps := &a.evidence, a.points.GetCurrentA(a.image.values)
	faultTime := a.getFaultTime()
	lowestAmps := a.loadMeter.addSample(currentSample{now, amps}, now-faultTime)
	if e.isFlagged() || now-e.getFlaggedUntil() <= faultTime && e.isPassageOpen == [2]bool{true, true} {
		return float32(lowestAmps)
	}
	return float32(amps)
}

func (a *Adapter) carriesCurrent() bool {
	return a.points.GetCurrentA(a.image.values) > maxDeadCurrentA
}

// getFaultTime returns for how long the samples of one fault current can arrive.
func (a *Adapter) getFaultTime() time.Duration { return a.points.ClearingTime + 2*a.config.SenseTime }

// faultMeter tells by the current whether a flagged fault has ended or lasted. A flag that does not rise again after its
// reset shows neither.
type faultMeter struct {
	// unflagged holds the samples of a live switch that a later proof has shown to raise no flag, and unconfirmed the
	// one that awaits that proof.
	unflagged   loadMeter
	unconfirmed *currentSample
	// loadA is the lowest recent current of unflagged, or 0.
	loadA float64
	// latestA is the latest sample, and peakA the highest since the last one before the latest flag.
	latestA, peakA float64
	// hasFaultEnded means that no fault current flowed at some time after the latest flag was reset, so that any later
	// one raises a flag of its own.
	hasFaultEnded bool
	// faultCurrentAt precedes the latest sample that reached the map's on_above.
	faultCurrentAt time.Duration
}

func (m *faultMeter) noteFlag() { m.hasFaultEnded, m.unconfirmed, m.peakA = false, nil, m.latestA }

// sampleFaultCurrent follows each proof that leaves no change pending.
func (a *Adapter) sampleFaultCurrent(now time.Duration) {
	e, m, amps := &a.evidence, &a.faultMeter, a.points.GetCurrentA(a.image.values)
	m.latestA, m.peakA = amps, max(m.peakA, amps)
	if threshold := a.points.Signals[pointmap.Current].OnAbove; threshold > 0 && amps >= threshold {
		m.faultCurrentAt, m.hasFaultEnded = e.provedAt, false
	}
	if e.isFlagged() || e.isDeadOnASide() || e.provedAt < e.flaggedAt {
		m.unconfirmed = nil
		return
	}
	// The protection that has cleared the fault has dropped some load. A meter that sticks shows no drop.
	m.hasFaultEnded = m.hasFaultEnded || amps <= m.loadA && amps < m.peakA && m.loadA > 0
	if !m.hasFaultEnded && now-e.getFlaggedUntil() <= a.getFaultTime() {
		return
	}
	if m.unconfirmed != nil && m.unconfirmed.at <= e.provedAt {
		m.loadA, m.unconfirmed = m.unflagged.addSample(*m.unconfirmed, now-a.getFaultTime()), nil
	}
	if m.unconfirmed == nil {
		m.unconfirmed = &currentSample{now, amps}
	}
}
