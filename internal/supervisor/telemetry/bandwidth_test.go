package telemetry

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

func TestStalledControllersDoNotThrottleTheirCollector(t *testing.T) {
	table := &Table{model: &grid.Model{Switches: make([]grid.Switch, 1)}, bandwidths: make([]bandwidth, 1)}
	configured := table.GetByteTime(0, 256)
	addSamples := func(gap time.Duration, count int) {
		for range count {
			table.bandwidths[0].addSample(gap)
		}
	}
	if addSamples(2*time.Second, probeWindow); table.GetByteTime(0, 256) != configured {
		t.Errorf("after gaps of 2 s, the byte time is %v, expected %v", table.GetByteTime(0, 256), configured)
	}
	addSamples(300*time.Millisecond, probeWindow)
	if addSamples(6*time.Millisecond, 1); table.GetProbeInterval(0, 256, false) != firstProbeInterval {
		t.Errorf("after a gap that contradicts the estimate, the probe interval is %v, expected %v", table.GetProbeInterval(0, 256, false), firstProbeInterval)
	}
}

func TestOneGapGivesAFollowerTheLeadersHeartbeat(t *testing.T) {
	const narrowbandGap = fieldlink.ProbeBytes * 8 * time.Second / 19_200
	table := &Table{
		model: &grid.Model{Switches: make([]grid.Switch, 1)}, bandwidths: []bandwidth{{controllerCount: 120}},
		roundTrips: []roundTrip{{usual: time.Second}}, links: make([]Link, 1),
	}
	table.bandwidths[0].addSample(narrowbandGap)
	unmeasured, probable := table.GetHeartbeat(0, 256), table.GetProbableHeartbeat(0, 256)
	for range probeWindow {
		table.bandwidths[0].addSample(narrowbandGap)
	}
	if measured := table.GetHeartbeat(0, 256); probable != measured || unmeasured >= measured {
		t.Errorf("one gap gives %v and probably %v, expected less than and equal to %v", unmeasured, probable, measured)
	}
}

func TestNarrowCollectorWithSilentControllersIsMeasuredOnceItsJitterEnds(t *testing.T) {
	const narrowbandGap, jitterTime = fieldlink.ProbeBytes * 8 * time.Second / 19_200, 20 * time.Second
	table := &Table{model: &grid.Model{Switches: make([]grid.Switch, 1)}, bandwidths: make([]bandwidth, 1)}
	configured, b := table.GetByteTime(0, 256), &table.bandwidths[0]
	now := time.Duration(0)
	for ; now < jitterTime; now += table.GetProbeInterval(0, 256, true) {
		b.addSample(narrowbandGap + time.Duration(b.sampleCount%5-2)*narrowbandGap/6)
	}
	if table.GetByteTime(0, 256) != configured || table.GetProbeInterval(0, 256, false) != unmeasurableProbeInterval {
		t.Fatal("gaps that disagree gave an estimate, or are repeated with no silent controller")
	}
	for ; now < 2*jitterTime; now += table.GetProbeInterval(0, 256, true) {
		b.addSample(narrowbandGap)
	}
	if actual, expected := table.GetByteTime(0, 256), narrowbandGap/fieldlink.ProbeBytes; actual != expected {
		t.Errorf("%v after the jitter the byte time is %v, expected %v", jitterTime, actual, expected)
	}
}
