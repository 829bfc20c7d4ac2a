package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/util/indexmap"
)

// The history dates events by the leader's wall clock, so each step of that clock is logged, and durations exclude it.
// Within a term, the monotonic clock shows a step. Across an election or a suspend, only the cabinet clocks do.
// No switching depends on this file.

const (
	// minClockStep is the smallest step that is logged, and maxClockError bounds the error of a cabinet clock reading.
	minClockStep  = time.Second
	maxClockError = time.Second
	// suspendTimeout is how long the cabinets have to show that a gain of the wall clock was a suspend.
	suspendTimeout = 3 * time.Second
	// referenceInterval is the age at which the wall reference is renewed, which bounds its drift.
	referenceInterval = time.Minute
	// referenceTimeout is the time after which a reference whose cabinets do not answer is replaced unchecked.
	referenceTimeout = 15 * time.Second
	// clockCheckInterval is the longest time between two checks of the reference while no supply changes.
	clockCheckInterval = 250 * time.Millisecond
)

// wallTracker follows the wall clock through a term.
type wallTracker struct {
	// wallMS is the wall time at the local time readAt. That is state.Never for the last entry of an earlier term.
	wallMS int64
	readAt time.Duration
	// gain is a jump of the wall clock, at the local time gainedAt, that may yet prove to be a suspend.
	gain, gainedAt time.Duration
	// checkedAt is the last comparison with the reference, and confirmedAt the last that enough cabinets decided.
	checkedAt, confirmedAt time.Duration
	choiceCount            int
}

// logClockSteps precedes the derivation of supply, so that a step is logged before the changes that follow it.
func (o *Observer) logClockSteps() {
	w := &o.wall
	jump := time.Duration(o.Draft.WallMS()-w.wallMS) * time.Millisecond
	if w.readAt == state.Never {
		// Any time may have passed since that entry, so the cabinets measure a step better.
		if jump = min(jump, 0); o.checkWallReference() {
			jump = 0
		}
	} else {
		jump -= o.Now - w.readAt
	}
	if w.wallMS, w.readAt = o.Draft.WallMS(), o.Now; jump.Abs() >= minClockStep {
		w.gain, w.gainedAt = w.gain+jump, o.Now
	}
	switch isSuspend := w.gain > 0 && o.Links.Clocks.AllCheckedSince >= w.gainedAt; {
	case isSuspend || w.gain.Abs() < minClockStep:
		w.gain = 0
	case w.gain < 0 || len(o.changed) > 0 || o.Now >= w.gainedAt+suspendTimeout:
		o.logClockStep(w.gain)
		w.gain = 0
	}
	o.Draft.SetUnloggedClockStep(w.gain)
	if w.gain == 0 && (len(o.changed) > 0 || o.Now >= w.checkedAt+clockCheckInterval) {
		w.checkedAt = o.Now
		o.checkWallReference()
	}
}

// checkWallReference logs the difference between the wall clock and the cabinet clocks since the logged reference,
// and renews that reference. It reports whether enough cabinets have answered.
func (o *Observer) checkWallReference() (isDecided bool) {
	reference := o.Draft.WallReference()
	wallElapsed := time.Duration(o.Draft.WallMS()-reference.GetWallMs()) * time.Millisecond
	var steps []time.Duration
	var tolerance time.Duration
	for _, clock := range reference.GetClocks() {
		sw := o.Model.FindSwitchAt(int(clock.Address))
		if reading, isKnown := o.readCabinetClock(sw); isKnown && o.Links.Link(sw).Status.Cabinet == clock.Cabinet {
			elapsed := reading - term.FromMS(clock.TimeMs)
			steps = append(steps, wallElapsed-elapsed)
			tolerance = minClockStep + maxClockError + fieldlink.GetMaxDrift(elapsed.Abs())
		}
	}
	// One faulty cabinet clock decides nothing, so all readings must agree.
	isDecided = len(steps) >= max(1, min(2, len(reference.GetClocks()))) &&
		slices.Max(steps)-slices.Min(steps) <= tolerance
	if isDecided {
		o.wall.confirmedAt = o.Now
		if slices.Sort(steps); steps[len(steps)/2].Abs() > tolerance {
			o.logClockStep(steps[len(steps)/2])
		}
	}
	if reference == nil || isDecided && wallElapsed >= referenceInterval ||
		o.Now >= o.wall.confirmedAt+referenceTimeout {
		o.renewWallReference()
	}
	return isDecided
}

func (o *Observer) renewWallReference() {
	renewed := &statepb.TimeAnchor{WallMs: o.Draft.WallMS()}
	var sample []grid.SwitchIndex
	sample, o.wall.choiceCount = o.Contacts.SampleControllers(o.wall.choiceCount)
	for _, sw := range sample {
		if reading, isKnown := o.readCabinetClock(sw); isKnown {
			renewed.Clocks = append(renewed.Clocks, &statepb.ClockReading{
				Address: uint32(o.Model.GetAddress(sw)), Cabinet: o.Links.Link(sw).Status.Cabinet,
				TimeMs: term.RoundUpMS(reading),
			})
		}
	}
	if len(renewed.Clocks) > len(sample)/2 {
		o.Draft.PutWallReference(renewed)
		o.wall.confirmedAt = o.Now
	}
}

// readCabinetClock returns the present time of the cabinet of sw, which may be grid.None, to within maxClockError.
func (o *Observer) readCabinetClock(sw grid.SwitchIndex) (reading time.Duration, isKnown bool) {
	if sw == grid.None || !o.Links.Link(sw).IsHeard() {
		return 0, false
	}
	link, clocks := o.Links.Link(sw), &o.Links.Clocks
	sampledAfter, datedFrom := o.Links.DateSample(sw)
	if sampledAfter == state.Never || !clocks.IsChecked(datedFrom) || link.ReceivedAt <= clocks.WallJumpedAt {
		return 0, false
	}
	earliest, latest := link.GetClockBound(o.Now), link.Status.Time+telemetry.Lengthen(o.Now-sampledAfter)
	return earliest, (latest - earliest).Abs() <= maxClockError
}

// logClockStep also moves the logged wall times from which durations are still to be measured.
func (o *Observer) logClockStep(step time.Duration) {
	o.Logger.Warn("the wall clock has stepped", "step_ms", step.Milliseconds())
	o.Draft.AddClockStep(step)
	for segment := range grid.SegmentIndex(len(o.Model.Segments)) {
		if record := o.Draft.Segment(segment); record.Dead || record.UnconfirmedOutageCount > 0 {
			o.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
				record.OutageOffsetMs += step.Milliseconds()
				if last := record.LastInterruption; last != nil {
					record.LastInterruption = &statepb.Interruption{
						Incident:    last.Incident,
						StartWallMs: last.StartWallMs + step.Milliseconds(),
						EndWallMs:   last.EndWallMs + step.Milliseconds(),
					}
				}
			})
		}
	}
	for feeder := range grid.FeederIndex(len(o.Model.Feeders)) {
		if overload := o.Draft.Feeder(feeder).Overload.CloneVT(); overload != nil {
			overload.SinceWallMs += step.Milliseconds()
			o.Draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.Overload = overload })
		}
	}
	clear(o.lastOutages)
	o.loggedOutages = indexmap.Table[grid.SegmentIndex, []loggedOutage]{}
}
