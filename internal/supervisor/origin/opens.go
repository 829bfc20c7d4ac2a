package origin

import (
	"slices"

	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// findOpen returns the open that the switch sensed together with its loss, or a zero event, and whether that is its
// latest move.
func (b *border) findOpen() (open switchio.Event, isLatest bool) {
	if b.OpenIndex == 0 {
		return switchio.Event{}, false
	}
	isClosed := func(later switchio.Event) bool { return later.Closed }
	return b.Events[b.OpenIndex], !slices.ContainsFunc(b.Events[b.OpenIndex:], isClosed)
}

// hasPersonOpen reports an open by hand, or at an operator's request, that the switch does not order after its loss.
func (b *border) hasPersonOpen() bool {
	open, isLatest := b.findOpen()
	return open.Cause == switchio.CauseManual ||
		open.Cause == switchio.CauseCommand && open.Epoch != 0 && open.Epoch == b.OperatorOpenEpoch ||
		b.IsHeldByOperator && (isLatest || b.hasUndatedPersonOpen() && b.Sighting != nil)
}

// hasAutomaticOpen reports that a plan's command opened the switch at its loss. After a later close, the log may no
// longer show that an operator asked for that. An open explains no loss that reached both sides of its switch.
func (b *border) hasAutomaticOpen() bool {
	open, isLatest := b.findOpen()
	return !b.IsHeld && (open.Cause == switchio.CauseCommand && isLatest && b.FarPhase == 0 ||
		b.mayHaveOpenedUnreported() && b.Sighting != nil && b.Sighting.IsByCommand)
}

// hasUndatedPersonOpen reports a switch that a person has opened, and that has not reported whether that was at the loss.
func (b *border) hasUndatedPersonOpen() bool {
	return b.IsHeld && b.mayHaveOpenedUnreported() && b.OpenIndex == 0 && !b.IsCloseInDoubt() && !b.wasClosedInOutage
}

// mayHaveEndedBackfeed reports that a person has opened the switch of b at an unknown time, and that another supply
// lies beyond it. That supply may have hidden the loss of a source until the open.
func (f *Finder) mayHaveEndedBackfeed(b *border) bool {
	if !b.hasUndatedPersonOpen() || b.far != nil && b.far.phase != 0 || f.IsSource(b.GetFarSegment()) {
		return false
	}
	_, hasSource := f.WalkUntilSource(b.GetFarSegment(), timeline.Terminal.MayBeClosed)
	return hasSource
}

// awaitsOperatorOpen reports a switch that may have carried out an operator's open at the loss.
func (b *border) awaitsOperatorOpen() bool {
	return b.Command != nil && b.Command.IsOperatorOpen && b.mayHaveOpenedUnreported()
}

// judgePersonOpens judges the persons' opens on the supply paths of m. It returns NoLoss if there is none.
func (f *Finder) judgePersonOpens(m *member) Origin {
	mayBeRequested := func(b *border) bool {
		return b.awaitsOperatorOpen() &&
			!f.AreApart(m.outage.moment, timeline.NewLogMoment(b.Command.ReleasedAt, b.Command.SettledAt), 0)
	}
	origin, paths, openedCount := NoLoss, f.listSupplyPaths(m), 0
	for _, path := range paths {
		// A trip needs a supply, so it preceded any open toward the source.
		if tripped := slices.IndexFunc(path, func(b *border) bool { return b.HasTripped }); tripped >= 0 {
			path = path[:tripped+1]
		}
		opened := slices.IndexFunc(path, (*border).hasPersonOpen)
		if opened >= 0 || slices.ContainsFunc(path, mayBeRequested) {
			origin = PossiblePerson
		}
		switch {
		case opened < 0 || mayHaveBeenCutBefore(m, path[:opened], path[opened]):
		case f.isProvedCut(path[len(path)-1]):
			return Person
		case path[opened].IsFinal == path[opened].isReported:
			openedCount++
		}
	}
	if openedCount > 0 && openedCount == len(paths) {
		return Person
	}
	return origin
}

// mayHaveBeenCutBefore reports whether a report may yet show that one of between, the switches from m to the one that
// a person opened, was open by then.
func mayHaveBeenCutBefore(m *member, between []*border, opened *border) bool {
	// A switch's answer to this leader bounds its clock from both sides, and may order the loss before the open.
	awaitsClockBound := func(b *border) bool {
		return b.isReported && !b.IsSilent && b.StatusAnchorCount < len(b.StatusAnchors)
	}
	hasFaultSign := opened.HasSag || opened.EntryCount+opened.ExitCount > 0
	return slices.ContainsFunc(between, func(b *border) bool {
		return !b.isReported && !b.IsKnownClosed() && b.IsCloseInDoubt() || b.mayHaveTrippedUnreported() &&
			(b.Device.Remote && hasFaultSign || awaitsClockBound(opened) || slices.ContainsFunc(m.borders, awaitsClockBound))
	})
}

// isProvedCut reports that the supply came through b. Until its report is final, its other side may only be late in
// sensing the loss.
func (f *Finder) isProvedCut(b *border) bool {
	if !b.hasCutSupply || b.IsFinal {
		return b.hasCutSupply
	}
	_, hasSource := f.Walk(b.GetFarSegment(), func(t timeline.Terminal) bool { return t.IsKnownClosed() })
	return hasSource
}
