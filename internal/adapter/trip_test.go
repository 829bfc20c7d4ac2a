package adapter

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/switchio"
)

// A bolted fault just beyond a recloser removes the voltage of both of its sides, and the trip returns one.
func TestTripOnABoltedFaultKeepsTheHistory(t *testing.T) {
	const tripTime = 60 * ms
	// 85 ms is the longest report time that testSenseTime allows.
	for _, reportTime := range []time.Duration{20 * ms, 85 * ms} {
		// Each base-3 digit of pattern makes one point report at once, or after a half or all of reportTime.
		for pattern := range 3 * 3 * 3 {
			getDelay := func(digit int) time.Duration { return time.Duration(pattern/digit%3) * reportTime / 2 }
			f := createFixture(t, "recloser", false)
			f.replaceMap(func(m *pointmap.Map) { m.ReportTime = reportTime })
			f.closeAndSupply()
			type step struct {
				at     time.Duration
				signal pointmap.SignalName
				state  pointmap.State
			}
			steps := []step{
				{getDelay(1), pointmap.FaultForward, pointmap.On},
				{getDelay(3), pointmap.FromVoltage, pointmap.Off},
				{getDelay(9), pointmap.ToVoltage, pointmap.Off},
				{tripTime + getDelay(3), pointmap.FromVoltage, pointmap.On},
				{tripTime, pointmap.Tripped, pointmap.On},
			}
			slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
			startedAt := f.now
			for _, s := range steps {
				f.advanceTime(startedAt + s.at - f.now)
				if f.setSignal(s.signal, s.state); s.signal == pointmap.Tripped {
					f.device.SetPosition(f.now, pointmap.Off)
				}
			}
			f.advanceTime(time.Second)
			if f.cabinetCount != 1 || f.countPassages() != 1 || f.groupLastLoss(1).Passage != switchio.Forward {
				t.Errorf("with report_ms %v and the steps %v, got %d histories (%s), and %d passages; expected 1 of each",
					reportTime, steps, f.cabinetCount, f.evidence.lossReason, f.countPassages())
			}
		}
	}
}

// The current ends just before a flag would rise again, and the device dates the loss a report time later.
func TestSlowTripJustAfterAResetKeepsTheHistory(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.closeAndSupply()
	f.beginFault(pointmap.FaultForward)
	f.advanceTime(2 * testSenseTime)
	f.endFault()
	for f.device.GetState(pointmap.FaultForward) == pointmap.On {
		f.advanceTime(ms)
	}
	f.advanceTime(f.points.ReportTime * 3 / 2)
	f.tripRecloser()
	f.advanceTime(time.Second)
	if f.expectCabinetCount(1); f.groupLastLoss(1).Passage != switchio.Forward {
		t.Fatalf("got %+v, expected a loss of the load side with a passage", f.events)
	}
}
