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
	sides, e, eventCount := o.Model.Switches[sw].Segments, o.NewEstimate(), len(o.Draft.Observation(sw).Events)
	if eventCount > maxEventCount {
		o.dropEvents(sw, recentEventCount, eventCount > 2*maxEventCount)
		o.compactions.Schedule(sw, o.Now+compactionDelay)
		return
	}
	if o.IsDeadSwitch(sw) {
		return
	}
	changedBefore := max(o.Times[sides[grid.From]].ChangedBefore, o.Times[sides[grid.To]].ChangedBefore)
	if o.Now < changedBefore+compactionDelay || slices.ContainsFunc(sides[:], func(segment grid.SegmentIndex) bool {
		return !o.Draft.IsDead(segment) && (len(o.Draft.FailedTestsOf(segment)) > 0 || !e.IsSettled(segment))
	}) {
		o.compactions.Schedule(sw, o.Now+compactionDelay)
		return
	}
	hasDeadSide := slices.ContainsFunc(sides[:], o.Draft.IsDead)
	switch hasLiveMark := !o.Model.Switches[sw].Remote && !hasDeadSide && o.Draft.Switch(sw).Inferred != nil; {
	case hasLiveMark && o.Draft.IsClosed(sw) && o.FindInterrupted(sw) == nil:
		o.compactions.Schedule(sw, o.Now+compactionDelay) // No supply depends on sw, so nothing shows that the crew has closed it yet.
	case hasLiveMark:
		findings := o.CarryFindings(o.listLoopDependents(e, sw))
		o.putFindings(findings)
		defer o.restoreChangedVerdicts(o.carryNearbyFindings(sw))
		defer o.freezeFindings(findings)
		nowMS := term.RoundUpMS(o.StampLogTime())
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Inferred, record.SightingDroppedMs = nil, nowMS })
	case !o.IsLogged(sw) || o.Contacts.IsSilent(sw):
	case e.IsMisaligned(sw):
		o.startRecord(sw)
	case !hasDeadSide && eventCount > 1 || eventCount > lossLead+lossTail+recentEventCount/2:
		o.dropEvents(sw, 1, false)
	}
}

// listLoopDependents returns the segments for whose trips a closed mark of sw is the sign of a possible loop: its section, and the neighbours of that.
func (o *Observer) listLoopDependents(e *estimate.Estimate, sw grid.SwitchIndex) []grid.SegmentIndex {
	return o.listAdjacentSegments(e.ListDependentSegments(o.Model.Switches[sw].Segments[:]))
}

// listAdjacentSegments returns both sides of every switch around members, with duplicates.
func (o *Observer) listAdjacentSegments(members []grid.SegmentIndex) (segments []grid.SegmentIndex) {
	for _, member := range members {
		for _, other := range o.Model.Segments[member].Switches {
			segments = append(segments, o.Model.Switches[other].Segments[:]...)
		}
	}
	return segments
}

// dropEvents keeps the latest keptCount events of sw, and those around the start of a present outage.
// Unless isForced is set, it postpones that while a verdict that rests on them awaits reports.
func (o *Observer) dropEvents(sw grid.SwitchIndex, keptCount int, isForced bool) {
	findings := o.carryFindingsAt(sw)
	if !isForced && slices.ContainsFunc(findings.Segments, isPending) {
		o.compactions.Schedule(sw, o.Now+compactionDelay)
		return
	}
	o.putFindings(findings)
	defer o.restoreChangedVerdicts(o.carryNearbyFindings(sw))
	defer o.freezeFindings(findings)
	logged := o.Draft.Observation(sw)
	kept := estimate.Observation{CompleteUntil: logged.CompleteUntil}
	losses := [2]int{findPresentLoss(logged.Events, grid.From), findPresentLoss(logged.Events, grid.To)}
	for index, event := range logged.Events {
		if index >= len(logged.Events)-keptCount || slices.ContainsFunc(losses[:], func(loss int) bool { return loss >= 0 && index >= loss-lossLead && index < loss+lossTail }) {
			kept.Events = append(kept.Events, event)
		}
	}
	if len(kept.Events) == 1 {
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
