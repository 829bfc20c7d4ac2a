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
	maxCompactionsPerStep = 128
	// Compactions are due at multiples of compactionInterval, so that those of one section share its estimate.
	compactionInterval = 500 * time.Millisecond
	// The cost of an estimate grows faster than its events. So a switch with more than maxEventCount keeps only
	// its latest recentEventCount, at a moment when no verdict awaits reports, or at once beyond twice that many.
	maxEventCount    = 32
	recentEventCount = 12
	// The events from lossLead before the start of a present outage to lossTail after it are kept too.
	lossLead, lossTail = 4, 8
)

func (o *Observer) scheduleCompaction(sw grid.SwitchIndex) {
	o.compactions.Schedule(sw, (o.Now + compactionDelay + compactionInterval - 1).Truncate(compactionInterval))
}

// compaction is what the compactions of one step share.
type compaction struct {
	estimate *estimate.Estimate
	// settled lists the switches whose events are to be dropped.
	settled []grid.SwitchIndex
}

// compactEvents drops the events that no estimate needs any more, of the switches that are due.
func (o *Observer) compactEvents() {
	if o.compactions.GetDeadline() > o.Now {
		return
	}
	c, hasCount, hasWork := compaction{estimate: o.NewEstimate()}, term.NewCountBudget(maxCompactionsPerStep),
		o.StartEstimateBudget()
	o.compactions.RunDue(o.Now, func() bool { return hasCount() && hasWork() },
		func(sw grid.SwitchIndex) { o.reviewRecord(&c, sw) })
	if len(c.settled) > 0 {
		o.dropEvents(c.settled, 1)
	}
}

// reviewRecord ends the mark of sw, or adds sw to c.settled, if no estimate needs the mark or the events any more.
func (o *Observer) reviewRecord(c *compaction, sw grid.SwitchIndex) {
	if o.Draft.Laterals.ContainsSwitch(&o.Model.Switches[sw]) {
		o.reviewLateralMark(sw)
		c.estimate = o.NewEstimate()
		return
	}
	sides, e, eventCount := o.Model.Switches[sw].Segments, c.estimate, len(o.Draft.Observation(sw).Events)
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
		o.scheduleCompaction(sw)
	case hasLiveMark:
		o.putChangedTests(o.ListTestExtents(sides[:]))
		o.dropSighting(sw)
		c.estimate = o.NewEstimate()
	case !o.IsLogged(sw) || o.Contacts.IsSilent(sw):
	case e.IsMisaligned(sw):
		o.startRecord(sw)
		c.estimate = o.NewEstimate()
	case !hasDeadSide && eventCount > 1 || eventCount > lossLead+lossTail+recentEventCount/2:
		if o.Judge.IsInput(sw) || o.holdsRevisablePassage(sw) {
			o.postponeCompaction(sw, changedBefore)
		} else {
			c.settled = append(c.settled, sw)
		}
	}
}

// postponeCompaction has sw examined again. After recheckWindow only a mark is, since events can stay until the next.
func (o *Observer) postponeCompaction(sw grid.SwitchIndex, changedBefore time.Duration) {
	if o.Now < changedBefore+recheckWindow || !o.Model.Switches[sw].Remote && o.Draft.Switch(sw).Inferred != nil {
		o.scheduleCompaction(sw)
	}
}

func (o *Observer) dropSighting(sw grid.SwitchIndex) {
	if o.Draft.IsOpenUnproved(sw) { // The mark of an earlier format has only its sighting.
		o.setOpenMark(sw, statepb.Switch_OPEN_MARK_UNPROVED)
	}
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
		o.scheduleCompaction(sw)
		if eventCount := len(o.Draft.Observation(sw).Events); eventCount > 2*maxEventCount ||
			eventCount > maxEventCount && !o.Judge.IsInput(sw) {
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

// dropEvents calls shortenRecord for each of switches, after it has logged the extents of the failed tests around them,
// and examined the passages that their events may explain.
func (o *Observer) dropEvents(switches []grid.SwitchIndex, keptCount int) {
	o.putChangedTests(o.ListTestExtents(o.listSides(switches)))
	for _, sw := range switches {
		o.examineNeighbourPassages(sw)
	}
	for _, sw := range switches {
		o.shortenRecord(sw, keptCount)
	}
}

// shortenRecord keeps the latest keptCount events of sw, and those around the start of a present outage. Unless
// keptCount is 1, it also keeps those of a reclosing sequence.
func (o *Observer) shortenRecord(sw grid.SwitchIndex, keptCount int) {
	logged := o.Draft.Observation(sw)
	if keptCount > 1 {
		keptCount = max(keptCount, o.countSequenceEvents(sw))
	}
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

// countSequenceEvents returns the number of events of sw from the last lasting supply of a side on, if a record can
// keep them, or else 0. The shots of a sequence are matched between two segments by counting from that supply.
func (o *Observer) countSequenceEvents(sw grid.SwitchIndex) (eventCount int) {
	l := o.NewTimeline()
	for _, side := range o.Model.Switches[sw].Segments {
		t, phase := l.GetTerminal(sw, side), l.FindLastingSupply(l.GetSegment(side))
		count := 0
		for index := len(t.Events) - 1; index >= 0 && t.GetPhase(index) >= phase && !l.IsSource(side); index-- {
			count++
		}
		if count < maxEventCount {
			eventCount = max(eventCount, count)
		}
	}
	return eventCount
}

// findPresentLoss returns the index of the first event of the outage in which events end on a side, or -1.
func findPresentLoss(events []switchio.Event, side grid.Side) int {
	last := &events[len(events)-1]
	return slices.IndexFunc(events, func(event switchio.Event) bool {
		return !last.Live[side] && !event.Live[side] && event.LossCounts[side] == last.LossCounts[side]
	})
}
