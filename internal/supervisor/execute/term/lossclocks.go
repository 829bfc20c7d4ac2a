package term

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// Log time gives only a lower bound on the age of an outage. So the start of each is logged on the clocks
// of some cabinets, which bound its cold load after its own events, and the leader that knew them, are gone.

// lossClockMargin is by how much the logged readings precede SegmentTimes.LostAfter, which varies with each status.
const lossClockMargin = 2 * time.Second

// LogLossClocks logs readings that precede SegmentTimes.LostAfter of a dead segment, unless the logged ones do.
func (t *Term) LogLossClocks(segment grid.SegmentIndex) {
	lostAfter := t.Times[segment].LostAfter
	if !t.NeedsLossClocks(segment, lostAfter) {
		return
	}
	clocks := t.readLossClocks(segment, lostAfter)
	if len(clocks) > 0 || t.getLoggedLossTime(segment) != state.Never {
		t.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.LossClocks = clocks })
	}
}

// lossReadings is a result of readLossClocks.
type lossReadings struct {
	feeder            grid.FeederIndex
	readAt, lostAfter time.Duration
	clocks            []*statepb.ClockReading
}

// readLossClocks returns readings that precede the local time lostAfter by about lossClockMargin. The segments of a
// feeder that lose supply together share them.
func (t *Term) readLossClocks(segment grid.SegmentIndex, lostAfter time.Duration) []*statepb.ClockReading {
	last, feeder := &t.lastLossReadings, t.Model.Segments[segment].Feeder
	if last.clocks != nil && last.feeder == feeder && last.readAt == t.Now &&
		(lostAfter-last.lostAfter).Abs() < lossClockMargin/8 {
		return last.clocks
	}
	var clocks []*statepb.ClockReading
	controllers, _ := t.Contacts.SampleControllers(int(segment))
	for _, sw := range controllers {
		link := t.Links.Link(sw)
		if !link.IsHeard() {
			continue
		}
		if reading := link.GetClockBound(t.Now) - telemetry.Lengthen(t.Now-lostAfter) - lossClockMargin; reading > 0 {
			clocks = append(clocks, &statepb.ClockReading{Address: uint32(t.Model.GetAddress(sw)), Cabinet: link.Status.Cabinet, TimeMs: uint64(reading.Milliseconds())})
		}
	}
	*last = lossReadings{feeder, t.Now, lostAfter, clocks}
	return clocks
}

// NeedsLossClocks reports that the logged readings of segment do not precede the local time lostAfter.
func (t *Term) NeedsLossClocks(segment grid.SegmentIndex, lostAfter time.Duration) bool {
	logged := t.getLoggedLossTime(segment)
	return lostAfter != state.Never && (logged == state.Never || logged > lostAfter)
}

// getLoggedLossTime returns a local time before the start of the outage of segment by its logged readings, or state.Never.
func (t *Term) getLoggedLossTime(segment grid.SegmentIndex) time.Duration {
	lostAfter := state.Never
	for _, clock := range t.Draft.Segment(segment).LossClocks {
		if link := t.findClockLink(clock); link != nil && link.SampledAfter != state.Never && t.Links.Clocks.IsChecked(link.DatedFrom) && link.Status.Time >= FromMS(clock.TimeMs) {
			lostAfter = max(lostAfter, link.SampledAfter-telemetry.Lengthen(link.Status.Time+time.Millisecond-FromMS(clock.TimeMs)))
		}
	}
	return lostAfter
}

// findClockLink returns the link whose status is on the clock of a reading, or nil.
func (t *Term) findClockLink(clock *statepb.ClockReading) *telemetry.Link {
	sw := t.Model.FindSwitchAt(int(clock.Address))
	if sw == grid.None || !t.Links.Link(sw).IsHeard() || t.Links.Link(sw).Status.Cabinet != clock.Cabinet {
		return nil
	}
	return t.Links.Link(sw)
}
