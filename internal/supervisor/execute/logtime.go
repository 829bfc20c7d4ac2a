package execute

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// Cold load and the forecast run on log time, which stops while there is no leader. The controllers' clocks
// do not, so a later leader catches up by them. Running ahead would end a cold load early. So every logged
// time renews the anchor, and log time gains only what both a controller and the wall clock have measured since.

// stampLogTime returns the present log time, for use in a record.
func (l *Leader) stampLogTime() time.Duration {
	l.draft.PutTimeAnchor(func() (clocks []*statepb.ClockReading) {
		for _, sw := range l.chooseWitnesses() {
			if link := l.Links.Link(sw); link.IsTimed {
				timeMs := link.Status.TimeMs + uint64(telemetry.Lengthen(l.now-link.SampledAfter).Milliseconds()) + 2 // Both terms are truncated.
				clocks = append(clocks, &statepb.ClockReading{Address: uint32(l.model.GetAddress(sw)), Boot: link.Status.Boot, TimeMs: timeMs})
			}
		}
		return clocks
	})
	return l.draft.LogTime(l.now)
}

// catchUpLogTime adds to log time whatever it has provably missed since its anchor.
func (l *Leader) catchUpLogTime() {
	anchor := l.draft.TimeAnchor()
	for _, clock := range anchor.GetClocks() {
		sw := l.model.FindSwitchAt(int(clock.Address))
		if sw == grid.None || l.Links.Link(sw).Status.Boot != clock.Boot {
			continue
		}
		elapsed := telemetry.FromMilliseconds(l.Links.Link(sw).ExtrapolateClockMS(l.now)) - telemetry.FromMilliseconds(clock.TimeMs)
		elapsed = min(elapsed, time.Duration(l.draft.WallMS()-anchor.WallMs)*time.Millisecond)
		l.draft.AdvanceLogTime(telemetry.FromMilliseconds(anchor.LogTimeMs) + telemetry.Shorten(max(0, elapsed)))
	}
}
