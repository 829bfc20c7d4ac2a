package observe

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// No passage shows a fuse that blows between a breaker with no indicator and the first switch that has one. A sag and a
// drop in the breaker's current open its incident instead. Three datagrams carry the sag and all may be lost, so safety
// does not rest on it: the mark of such a fuse restricts its lateral in any case.

// sag is one that a breaker sensed between the status before and the local time reportedAt.
type sag struct {
	before     telemetry.CurrentSample
	reportedAt time.Duration
	// examined is the Link.BeforeSag of the latest sag that the examination covers.
	examined telemetry.CurrentSample
}

// noteSag has a new sag at sw examined once the other controllers have had the time to explain it.
func (o *Observer) noteSag(sw grid.SwitchIndex, link *telemetry.Link) {
	last := o.lastSags[sw]
	if link.BeforeSag == last.examined || link.BeforeSag.SampledAfter < o.Since {
		return
	}
	if last.examined = link.BeforeSag; !o.sags.IsScheduled(sw) {
		last.before, last.reportedAt = link.BeforeSag, o.Now
		o.sags.Schedule(sw, o.Now+o.getPassageReportTime(sw))
	}
	o.lastSags[sw] = last
}

// A drop in current counts from minDropA, which exceeds the rounding, if it is at least minDropShare of a candidate's
// load.
const (
	minDropA     = 2
	minDropShare = 0.5
)

// examineSag opens an incident if the current of breaker has dropped with its sag, or need not have, and no event
// explains that sag.
func (o *Observer) examineSag(breaker grid.SwitchIndex) {
	last, entry := o.lastSags[breaker], o.Model.Switches[breaker].Segments[o.GetSourceSide(breaker).Opposite()]
	drop := telemetry.CurrentDrop{
		Sequence: math.MaxUint64, BeforeA: last.before.CurrentA, AfterA: o.Links.Link(breaker).Status.CurrentA,
	}
	supplied := o.Walker.WalkClosed(
		func(sw grid.SwitchIndex) bool { return sw != breaker && o.Draft.IsClosed(sw) },
		entry,
	)
	hasChanged := func(s grid.SegmentIndex) bool { return o.Times[s].ChangedBefore >= last.before.SampledAfter }
	hasDropped, wasSwitched := drop.AfterA+minDropA <= drop.BeforeA, slices.ContainsFunc(supplied.Segments, hasChanged)
	if !hasDropped && !wasSwitched && o.Model.Phases == nil {
		return
	}
	e := o.NewEstimate()
	if wasSwitched && o.mayExplainSag(e.Timeline, breaker, supplied.Segments) &&
		!o.isSagAtReclose(e.Timeline, breaker, supplied.Segments) {
		return
	}
	passage := estimate.LateralPassage{Sequence: drop.Sequence, Age: o.Now - last.reportedAt, Entry: entry}
	passage.Candidates = e.ListUnindicatedCandidates(e.Timeline.GetTerminal(breaker, entry),
		o.Draft.LogTime(last.before.SampledAfter), o.Draft.LogTime(last.reportedAt))
	dropKW, _ := o.measureLoadDrop(breaker, passage, drop, o.Draft.HasBlown)
	if hasDropped && !wasSwitched && slices.ContainsFunc(passage.Candidates, func(c estimate.Candidate) bool {
		return dropKW >= minDropShare*o.sumNominalKW(c.Segments)
	}) {
		o.openIncident(breaker, passage, drop)
		return
	}
	// The current is that of the highest phase, which a lateral on the others need not lower. After a move of a
	// switch, it shows nothing about any lateral.
	passage.Candidates = slices.DeleteFunc(passage.Candidates, func(c estimate.Candidate) bool {
		return !wasSwitched &&
			(o.Model.Phases == nil || o.Model.Phases.Buses[o.Model.Segments[c.Segments[0]].Buses[0]].Phases == phase.All)
	})
	if len(passage.Candidates) > 0 && !o.mayShareSag(e.Timeline, breaker, hasChanged) {
		o.openIncident(breaker, passage, telemetry.CurrentDrop{})
	}
}

// isSagAtReclose reports that the latest sag of a fuse-saving breaker followed the loss of its last trip, that its
// reclose has held, and that no other switch around segments has flagged current or tripped in that sequence.
func (o *Observer) isSagAtReclose(l *timeline.Timeline, breaker grid.SwitchIndex, segments []grid.SegmentIndex) bool {
	own, side := l.GetSwitch(breaker), o.GetSourceSide(breaker).Opposite()
	lost := len(own.Events) - 1
	for lost > 0 && !switchio.IsLoss(own.Events, lost, int(side)) {
		lost--
	}
	if !own.Device.FuseSaving || lost <= 0 || own.Events[lost].Sequence > o.lastSags[breaker].examined.Sequence ||
		!own.IsLastClosed() || own.Events[len(own.Events)-1].Cause != switchio.CauseReclose {
		return false
	}
	lostAt := l.DateEvent(own, lost)
	mayHoldCurrent := func(t timeline.Terminal) bool {
		for index := 1; index < len(t.Events); index++ {
			if (t.IsTrip(index) || t.IsPassage(index)) && !l.IsBeforeBy(l.DateEvent(t.Switch, index), lostAt, l.Window) {
				return t.Index != breaker
			}
		}
		return false
	}
	return !slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
		return !o.Draft.Laterals.Contains(segment) && slices.ContainsFunc(l.GetSegment(segment).Terminals, mayHoldCurrent)
	})
}

// mayExplainSag reports an event around segments, since the status before the sag of breaker, that a fault may have
// caused: any of the breaker or of a new record, and any other that is not a mere move or change of voltage.
func (o *Observer) mayExplainSag(l *timeline.Timeline, breaker grid.SwitchIndex, segments []grid.SegmentIndex) bool {
	since := timeline.NewLogInstant(o.Draft.LogTime(o.lastSags[breaker].before.SampledAfter))
	hasEvent := func(t timeline.Terminal) bool {
		for index, event := range slices.Backward(t.Events) {
			if l.IsBefore(l.DateEvent(t.Switch, index), since) {
				break
			}
			if t.Index == breaker || t.StartsRun(index) || t.IsTrip(index) || event.HasSag || event.TestFailed {
				return true
			}
		}
		return t.Device.Remote && t.MayBeClosed() && !l.IsCompleteBeyond(t.Switch, since)
	}
	return slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
		return !o.Draft.Laterals.Contains(segment) && slices.ContainsFunc(l.GetSegment(segment).Terminals, hasEvent)
	})
}

// mayShareSag reports that another feeder of the source of breaker shows a fault that explains its sag.
func (o *Observer) mayShareSag(
	l *timeline.Timeline, breaker grid.SwitchIndex, hasChanged func(grid.SegmentIndex) bool,
) bool {
	own, since := o.Model.Switches[breaker].Heads, o.lastSags[breaker].before.SampledAfter
	return slices.ContainsFunc(o.Model.Sources[o.Model.Feeders[own].Source].Feeders, func(feeder grid.FeederIndex) bool {
		other := &o.Model.Feeders[feeder]
		sag, currentA := o.lastSags[other.Breaker], o.Links.Link(other.Breaker).Status.CurrentA
		return feeder != own && (slices.ContainsFunc(other.Segments, hasChanged) && o.mayExplainSag(l, breaker, other.Segments) ||
			sag.reportedAt > since && currentA+minDropA <= sag.before.CurrentA)
	})
}

// suspectUnindicatedLateral follows the mark of sw, a switch of an ordinary lateral whose fault current no indicator
// would flag. It may have blown, so each segment behind it needs a line test or a repair report.
func (o *Observer) suspectUnindicatedLateral(sw grid.SwitchIndex) {
	record := o.Draft.Switch(sw)
	openBefore := term.FromMS(cmp.Or(record.Inferred.LastOpenMs, record.Inferred.LogTimeMs))
	if record.Closed && record.Inferred.LastOpenMs == 0 {
		openBefore -= maxReplacementDelay
	}
	for _, segment := range o.listPossiblySupplied(sw) {
		if repairedMS := o.Draft.Segment(segment).RepairedMs; repairedMS == 0 || term.FromMS(repairedMS) < openBefore {
			o.markUnsensedUnproved(segment)
		}
	}
}

// maxReplacementDelay is how long after a repair report a closed mark still counts as the end of that repair.
const maxReplacementDelay = time.Hour
