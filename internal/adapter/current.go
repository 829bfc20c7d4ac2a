package adapter

import (
	"slices"
	"time"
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
	faultTime := a.points.ClearingTime + 2*a.config.SenseTime
	lowestAmps := a.loadMeter.addSample(currentSample{now, amps}, now-faultTime)
	if flaggedUntil := e.getFlaggedUntil(); e.isFlagged() || now-flaggedUntil <= faultTime && e.isPassageOpen {
		return float32(lowestAmps)
	}
	return float32(amps)
}

func (a *Adapter) carriesCurrent() bool {
	return a.points.GetCurrentA(a.image.values) > maxDeadCurrentA
}
