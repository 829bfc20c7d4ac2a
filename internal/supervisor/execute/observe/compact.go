package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

const (
	// compactionDelay is how long events are kept once both sides of their switch have had lasting supply.
	// Late reports of the same trips are matched against them meanwhile.
	compactionDelay = 20 * time.Second
	// maxCompactionsPerStep bounds the work of one step.
	maxCompactionsPerStep = 16
	// The cost of an estimate grows faster than its events. So a switch with more than maxEventCount keeps only
	// its latest recentEventCount, at a moment when no verdict awaits reports, or at once beyond twice that many.
	maxEventCount    = 32
	recentEventCount = 12
	// The events from lossLead before the start of a present outage to lossTail after it are kept too.
	lossLead, lossTail = 4, 8
)

// compactEvents drops the events of sw that no estimate needs any more.
func (o *Observer) compactEvents(sw grid.SwitchIndex) {
	if o.Draft.Laterals.ContainsSwitch(&o.Model.Switches[sw]) {
		o.reviewLateralMark(sw)
		return
	}
	sides, e, eventCount := o.Model.Switches[sw].Segments, o.NewEstimate(), len(o.Draft.Observation(sw).Events)
	if eventCount > maxEventCount {
		o.overflows.Schedule(sw, o.Now)
		return
	}
	if o.IsDeadSwitch(sw) {
		return
	}
	changedBefore := max(o.Times[sides[grid.From]].ChangedBefore, o.Times[sides[grid.To]].ChangedBefore)
	if o.Now < changedBefore+compactionDelay || slices.ContainsFunc(sides[:], func(segment grid.SegmentIndex) bool {
		return !o.Draft.IsDead(segment) && (len(o.Draft.FailedTestsOf(segment)) > 0 || !e.IsSettled(segment))
	}) {
		o.postponeCompaction(sw, changedBefore)
		return
	}
	hasDeadSide := slices.ContainsFunc(sides[:], o.Draft.IsDead)
	switch hasLiveMark := !o.Model.Switches[sw].Remote && !hasDeadSide && o.Draft.Switch(sw).Inferred != nil; {
	case hasLiveMark && o.Draft.IsClosed(sw) && o.needsClosedMark(e, sw):
		o.compactions.Schedule(sw, o.Now+compactionDelay)
	case hasLiveMark:
		o.putChangedTests(o.ListTestExtents(sides[:]))
		o.dropSighting(sw)
	case !o.IsLogged(sw) || o.Contacts.IsSilent(sw):
	case e.IsMisaligned(sw):
		o.startRecord(sw)
	case !hasDeadSide && eventCount > 1 || eventCount > lossLead+lossTail+recentEventCount/2:
		if o.Judge.IsInput(sw) {
			o.postponeCompaction(sw, changedBefore)
		} else {
			o.dropEvents([]grid.SwitchIndex{sw}, 1)
		}
	}
}

// postponeCompaction has sw examined again. After recheckWindow only a mark is, since events can stay until the next.
func (o *Observer) postponeCompaction(sw grid.SwitchIndex, changedBefore time.Duration) {
	if o.Now < changedBefore+recheckWindow || !o.Model.Switches[sw].Remote && o.Draft.Switch(sw).Inferred != nil {
		o.compactions.Schedule(sw, o.Now+compactionDelay)
	}
}

func (o *Observer) dropSighting(sw grid.SwitchIndex) {
	nowMS := term.RoundUpMS(o.StampLogTime())
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Inferred, record.SightingDroppedMs = nil, nowMS })
}

// compactOverflows shortens every record with more than maxEventCount events.
func (o *Observer) compactOverflows() {
	if o.overflows.GetDeadline() > o.Now {
		return
	}
	var switches []grid.SwitchIndex
	o.overflows.RunDue(o.Now, nil, func(sw grid.SwitchIndex) {
		o.compactions.Schedule(sw, o.Now+compactionDelay)
		if eventCount := len(o.Draft.Observation(sw).Events); eventCount > 2*maxEventCount || eventCount > maxEventCount && !o.Judge.IsInput(sw) {
			switches = append(switches, sw)
		}
	})
	if len(switches) > 0 {
		o.dropEvents(switches, recentEventCount)
	}
}

// listSides returns both sides of each of switches, with duplicates.
func (o *Observer) listSides(switches []grid.SwitchIndex) (segments []grid.SegmentIndex) {
	for _, sw := range switches {
		segments = append(segments, o.Model.Switches[sw].Segments[:]...)
	}
	return segments
}

// needsClosedMark reports that nothing shows the close of sw yet, and that the estimate must not assume it:
// no supply depends on sw, or that of a suspect does, and no sensor behind sw is live.
func (o *Observer) needsClosedMark(e *estimate.Estimate, sw grid.SwitchIndex) bool {
	dependent := slices.DeleteFunc(slices.Clone(o.FindInterrupted(sw)), o.Draft.Laterals.Contains)
	hasSuspect := slices.ContainsFunc(dependent, o.Draft.IsDead) ||
		slices.ContainsFunc(dependent, e.IsUnprovedBehindMark) ||
		slices.ContainsFunc(dependent,
			func(segment grid.SegmentIndex) bool { return len(o.Draft.ListSuspectingCandidates(segment)) > 0 })
	return dependent == nil || hasSuspect && !slices.ContainsFunc(dependent, e.IsSensedLive)
}

// dropEvents calls shortenRecord for each of switches, and logs the extents of the failed tests around them.
func (o *Observer) dropEvents(switches []grid.SwitchIndex, keptCount int) {
	o.putChangedTests(o.ListTestExtents(o.listSides(switches)))
	for _, sw := range switches {
		o.shortenRecord(sw, keptCount)
	}
}

// shortenRecord keeps the latest keptCount events of sw, and those around the start of a present outage.
func (o *Observer) shortenRecord(sw grid.SwitchIndex, keptCount int) {
	logged := o.Draft.Observation(sw)
	kept := estimate.Observation{CompleteUntil: logged.CompleteUntil}
	losses := [2]int{findPresentLoss(logged.Events, grid.From), findPresentLoss(logged.Events, grid.To)}
	for index, event := range logged.Events {
		if index >= len(logged.Events)-keptCount || slices.ContainsFunc(losses[:], func(loss int) bool { return loss >= 0 && index >= loss-lossLead && index < loss+lossTail }) {
			kept.Events = append(kept.Events, event)
		}
	}
	if len(kept.Events) == 1 {
		// Without its arrival, only a later contact with another switch would order this state before that one's events.
		if index := slices.IndexFunc(logged.Anchors, func(anchor estimate.Anchor) bool {
			return anchor.IsArrival && anchor.CabinetTime >= kept.Events[0].Time
		}); index >= 0 {
			kept.Anchors = []estimate.Anchor{logged.Anchors[index]}
		}
		kept.CompleteUntil = o.Links.Link(sw).Status.Time
		o.putObservation(sw, kept, true)
		return
	}
	kept.Anchors = slices.DeleteFunc(slices.Clone(logged.Anchors), func(anchor estimate.Anchor) bool { return anchor.CabinetTime < kept.Events[0].Time-compactionDelay })
	o.Draft.PutObservation(sw, kept, true)
}

// findPresentLoss returns the index of the first event of the outage in which events end on a side, or -1.
func findPresentLoss(events []switchio.Event, side grid.Side) int {
	last := &events[len(events)-1]
	return slices.IndexFunc(events, func(event switchio.Event) bool {
		return !last.Live[side] && !event.Live[side] && event.LossCounts[side] == last.LossCounts[side]
	})
}
