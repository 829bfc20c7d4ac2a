package judge

import (
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/indexmap"
)

// The count rule works on the local clock. Log time can lag, so term.ToLocalTime gives only an upper bound on a logged
// moment, unless term.BoundLocalTime gives a lower one too.

// reader derives the counters of each switch from its logged events, once. It changes nothing.
type reader struct {
	*termView
	*stepCache
}

// stepCache holds what one worker has derived in one Step.
type stepCache struct {
	reports indexmap.Map[grid.SwitchIndex, *evidence.Report]
	trees   indexmap.Map[grid.SegmentIndex, []*closedTree]
	// feeder is that of the last task.
	feeder grid.FeederIndex
}

// selectFeeder precedes a task. Another feeder's entries would only make the tables outgrow the processor's cache.
func (c *stepCache) selectFeeder(feeder grid.FeederIndex) {
	if c.feeder != feeder {
		c.feeder = feeder
		c.reports.Clear()
		c.trees.Clear()
	}
}

// getReport returns nil for a switch that has no events.
func (r reader) getReport(sw grid.SwitchIndex) *evidence.Report {
	report := r.reports.Get(sw)
	if events := r.Draft.Observation(sw).Events; report == nil && len(events) > 0 {
		report = r.countEvents(r.Draft.Switch(sw).Cabinet, events)
		report.SampledAt = getCompleteUntil(r.termView, sw)
		report.SampledAfter, report.ReceivedAt = boundReading(r.termView, sw, report.SampledAt)
		r.reports.Set(sw, report)
	}
	return report
}

// countEvents returns a report with the counters of events, and no times.
func (r reader) countEvents(cabinet uint32, events []switchio.Event) *evidence.Report {
	tracker := evidence.NewTracker(r.Settings.SenseTime)
	for index, event := range events {
		if index == 0 && len(events) > 1 && event.Sequence == 0 && event.Time == events[1].Time {
			// This initial state was derived from a sag, so the cabinet has missed nothing of that trip.
			event.Time -= 4 * switchio.GetGroupWindow(r.Settings.SenseTime)
		}
		tracker.AddEvent(cabinet, event)
	}
	return &evidence.Report{Counters: tracker.GetCounters(), FlagResetAt: evidence.Never}
}

// getReportHorizon returns for how long after an outage, or after its last event, the record of a switch is read.
// The bounds of a later reading would only add the drift of its clock.
func getReportHorizon(t *termView) time.Duration { return 5*time.Second + 8*t.Settings.SenseTime }

// getReportAt is getReport for the outages before the local time lostBefore.
func (r reader) getReportAt(sw grid.SwitchIndex, lostBefore time.Duration) *evidence.Report {
	report := r.getReport(sw)
	if report == nil {
		return nil
	}
	events, horizon := r.Draft.Observation(sw).Events, getReportHorizon(r.termView)
	excess := min(report.SampledAt-events[len(events)-1].Time, report.SampledAfter-lostBefore) - horizon
	if report.SampledAfter == state.Never || excess <= 0 {
		return report
	}
	earlier := *report
	earlier.SampledAt -= excess
	earlier.SampledAfter, earlier.ReceivedAt = boundReading(r.termView, sw, earlier.SampledAt)
	return &earlier
}

// getCompleteUntil returns the cabinet time up to which the draft holds every event of sw.
func getCompleteUntil(t *termView, sw grid.SwitchIndex) time.Duration {
	completeUntil, record, link := t.Draft.Observation(sw).CompleteUntil, t.Draft.Switch(sw), t.Links.Link(sw)
	if t.IsLogged(sw) {
		return link.Status.Time
	}
	if link.Replaced.Cabinet == record.Cabinet && link.Replaced.Sequence == record.Sequence {
		return max(completeUntil, link.Replaced.Time)
	}
	return completeUntil
}

// boundReading returns the local times between which the logged cabinet of sw read cabinetTime, which is no later
// than its newest status. The first is state.Never without a proof.
func boundReading(t *termView, sw grid.SwitchIndex, cabinetTime time.Duration) (after, before time.Duration) {
	after, before = state.Never, t.Now
	link := t.Links.Link(sw)
	if link.IsHeard() && link.Status.Cabinet == t.Draft.Switch(sw).Cabinet && link.Status.Time >= cabinetTime {
		before = link.ReceivedAt - telemetry.Shorten(max(0, link.GetClockBound(link.ReceivedAt)-cabinetTime))
		if t.IsStatusDated(sw) {
			after = link.SampledAfter - telemetry.Lengthen(link.Status.Time-cabinetTime)
		}
	}
	for _, anchor := range t.Draft.Observation(sw).Anchors {
		logTimeMS, lead := term.RoundUpMS(anchor.LogTime), anchor.CabinetTime-cabinetTime
		switch {
		case anchor.IsArrival && lead >= 0:
			before = min(before, t.ToLocalTime(logTimeMS)-telemetry.Shorten(lead))
		case !anchor.IsArrival && t.Links.Clocks.IsChecked(t.ToLocalTime(logTimeMS)):
			after = max(after, t.BoundLocalTime(logTimeMS)-max(telemetry.Lengthen(lead), -telemetry.Shorten(-lead)))
		}
	}
	if after > before+t.Settings.SenseTime { // The local clock has stopped.
		after = state.Never
	}
	return max(state.Never, min(after, before)), before
}

// boundCabinetTime returns a time that the logged cabinet of sw had reached by the log time logTimeMS, or state.Never.
// Log time never runs faster than real time, so each earlier arrival gives one.
func boundCabinetTime(t *termView, sw grid.SwitchIndex, logTimeMS uint64) time.Duration {
	bound, logTime := state.Never, term.FromMS(logTimeMS)
	for _, anchor := range t.Draft.Observation(sw).Anchors {
		if anchor.IsArrival && anchor.LogTime <= logTime {
			bound = max(bound, anchor.CabinetTime+telemetry.Shorten(logTime-anchor.LogTime))
		}
	}
	link, after := t.Links.Link(sw), t.BoundLocalTime(logTimeMS)
	if after != state.Never && after >= t.Links.Clocks.GetRunningSince() && link.IsHeard() &&
		link.Status.Cabinet == t.Draft.Switch(sw).Cabinet {
		bound = max(bound, link.GetClockBound(t.Now)-telemetry.Lengthen(t.Now-after))
	}
	return bound
}

// findLoggedCabinetTime returns the cabinet time of sw that the log had reached at the log time logTimeMS, or
// state.Never. A proof of that time has seen no later event.
func findLoggedCabinetTime(t *termView, sw grid.SwitchIndex, logTimeMS uint64) time.Duration {
	reached := state.Never
	for _, anchor := range t.Draft.Observation(sw).Anchors {
		if anchor.IsArrival && anchor.LogTime <= term.FromMS(logTimeMS) {
			reached = max(reached, anchor.CabinetTime)
		}
	}
	return reached
}

// findLoggingTime returns a log time by which the cabinet of sw had read cabinetTime, the time of a logged event.
func findLoggingTime(t *termView, sw grid.SwitchIndex, cabinetTime time.Duration) uint64 {
	for _, anchor := range t.Draft.Observation(sw).Anchors {
		if anchor.IsArrival && anchor.CabinetTime >= cabinetTime {
			return term.RoundUpMS(anchor.LogTime)
		}
	}
	return term.RoundUpMS(t.Draft.LogTime(t.Now))
}

// side is the voltage history of a terminal that has a report.
type side struct {
	*evidence.Side
	sw     grid.SwitchIndex
	report *evidence.Report
}

// listSides returns the histories of the switches around segment.
func (r reader) listSides(segment grid.SegmentIndex) (sides []side) {
	for _, sw := range r.Draft.Laterals.ListOuterSwitches(r.Model, segment) {
		if report := r.getReport(sw); report != nil {
			sides = append(sides, side{&report.Sides[r.Model.Switches[sw].SideOf(segment)], sw, report})
		}
	}
	return sides
}

// getLossNumber returns the outage number of s.Losses[index].
func (s side) getLossNumber(index int) uint32 { return s.LossCount - uint32(len(s.Losses)-1-index) }

// getLossIndex is the inverse of getLossNumber. The result may lie outside s.Losses.
func (s side) getLossIndex(number uint32) int {
	return len(s.Losses) - 1 - int(int32(s.LossCount-number))
}

// findLastLossBefore returns the number of the last loss that was sensed by cabinetTime.
func (s side) findLastLossBefore(cabinetTime time.Duration) (number uint32, isFound bool) {
	for index := len(s.Losses) - 1; index >= 0; index-- {
		if s.Losses[index].LostAt <= cabinetTime {
			return s.getLossNumber(index), true
		}
	}
	return 0, false
}

func (r reader) getTripSettings() evidence.Settings {
	return evidence.Settings{SenseTime: r.Settings.SenseTime, MaxTripTime: r.Settings.GetMaxTripTime()}
}

// findLastingSupply returns the number of the outage before the latest supply of s that has outlasted a trip, and
// a local time at which that supply lasted with no fault. isFound is false if there is none.
func (r reader) findLastingSupply(s side) (number uint32, provedAt time.Duration, isFound bool) {
	if index, until := s.FindLastingSupply(s.report.SampledAt, r.getTripSettings()); index > 0 {
		return s.getLossNumber(index - 1), r.boundChange(s.report, until), true
	}
	return 0, state.Never, false
}

// boundChange returns a local time before the change that report's cabinet sensed at sensedAt.
func (r reader) boundChange(report *evidence.Report, sensedAt time.Duration) time.Duration {
	age := telemetry.Lengthen(report.SampledAt - sensedAt)
	return max(state.Never, report.SampledAfter-age-switchio.GetGroupWindow(r.Settings.SenseTime))
}

// boundChangeEnd returns a local time after the change that report's cabinet sensed at sensedAt.
func boundChangeEnd(report *evidence.Report, sensedAt time.Duration) time.Duration {
	return report.ReceivedAt - telemetry.Shorten(report.SampledAt-sensedAt)
}

// getOutageNumber returns the number of the latest outage that a switch of segment has reported.
func (j *Judge) getOutageNumber(segment grid.SegmentIndex) (number uint32) {
	for _, sw := range j.Draft.Laterals.ListOuterSwitches(j.Model, segment) {
		if events := j.Draft.Observation(sw).Events; len(events) > 0 {
			number = max(number, events[len(events)-1].LossCounts[j.Model.Switches[sw].SideOf(segment)])
		}
	}
	return number
}
