package observe

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// No passage shows a fuse that blows between a breaker with no indicator and the first switch that has one. A sag and a
// drop in the breaker's current open its incident instead. One datagram carries the sag and may be lost, so safety does
// not rest on it: the mark of such a fuse restricts its lateral in any case.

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

// examineSag opens an incident if the current of breaker has dropped with its sag, and no event on its feeder explains
// that.
func (o *Observer) examineSag(breaker grid.SwitchIndex) {
	last, entry := o.lastSags[breaker], o.Model.Feeders[o.Model.Switches[breaker].Heads].Segments[0]
	drop := telemetry.CurrentDrop{
		Sequence: math.MaxUint64, BeforeA: last.before.CurrentA, AfterA: o.Links.Link(breaker).Status.CurrentA,
	}
	supplied := o.Walker.WalkClosed(
		func(sw grid.SwitchIndex) bool { return sw != breaker && o.Draft.IsClosed(sw) },
		entry,
	)
	if drop.AfterA+minDropA > drop.BeforeA || slices.ContainsFunc(supplied.Segments, func(s grid.SegmentIndex) bool {
		return o.Times[s].ChangedBefore >= last.before.SampledAfter
	}) {
		return
	}
	e := o.NewEstimate()
	passage := estimate.LateralPassage{Sequence: drop.Sequence, Age: o.Now - last.reportedAt, Entry: entry}
	passage.Candidates = e.ListUnindicatedCandidates(e.Timeline.GetTerminal(breaker, entry),
		o.Draft.LogTime(last.before.SampledAfter), o.Draft.LogTime(last.reportedAt))
	dropKW, _ := o.measureLoadDrop(breaker, passage, drop, o.Draft.HasBlown)
	if slices.ContainsFunc(passage.Candidates, func(c estimate.Candidate) bool {
		return dropKW >= minDropShare*o.sumNominalKW(c.Segments)
	}) {
		o.openIncident(breaker, passage, drop)
	}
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
