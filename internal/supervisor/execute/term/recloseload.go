package term

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// GetRecloseFactor implements limits.State for the load that is connected, which has had no further reclose.
func (v LoadView) GetRecloseFactor(grid.SwitchIndex) float64 { return 1 }

// GetReservedFactor returns the highest cold load after a reclose of sw. No admission precedes a reclose, so
// every close leaves room for it. Each shot ends the outage, unless its line test fails.
// For grid.None it returns an upper bound of all.
func (v LoadView) GetReservedFactor(sw grid.SwitchIndex) float64 {
	if !v.term.HasReclosing() {
		return 1
	}
	if sw == grid.None {
		return v.Settings.ColdLoad.GetFactor(v.Contacts.Settings.MaxSequenceTime)
	}
	device, link := &v.Model.Switches[sw], v.Links.Link(sw)
	mayTest := device.LineTest || !link.IsHeard() || link.Status.HasLineTest
	var longest, total time.Duration
	for _, deadTime := range device.ListDeadTimes() {
		deadTime += device.GetCloseTime(v.Settings.CloseTime)
		longest, total = max(longest, deadTime), total+deadTime
	}
	if mayTest {
		longest = total
	}
	return v.Settings.ColdLoad.GetFactor(telemetry.Lengthen(longest))
}
