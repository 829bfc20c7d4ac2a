package origin

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// A fault sags the voltage of its whole source, so a sag alone does not tell a trip from a person's open of a switch
// with no controller. A trip needs fault current on the supply path, or the proof that no other fault explains the sag.

// supplyChain lists the switches between a loss and its source, nearest first. Each terminal is on the load side.
type supplyChain []timeline.Terminal

func (chain supplyChain) containsSwitch(s *timeline.Switch) bool {
	return slices.ContainsFunc(chain, func(t timeline.Terminal) bool { return t.Switch == s })
}

// currentEvidence is what the indicators of a supplyChain show about fault current toward its loss.
type currentEvidence uint8

const (
	// currentAbsent: a working indicator has recorded that time, and branches of the chain explain all that it flagged.
	currentAbsent currentEvidence = iota
	// currentUnknown: every indicator is silent, is marked bad, or has lost its events.
	currentUnknown
	// currentAwaited: an indicator in contact has yet to report.
	currentAwaited
	currentPresent
)

// judgeSag returns the origin of the loss of m, which came with a sag or a trip. It returns NoLoss if only an adapter
// has added that sag, and only switches with a controller can have cut the supply.
func (f *Finder) judgeSag(m *member, p *part) Origin {
	chains, moment := f.listUncontrolledChains(m, p), m.outage.moment
	evidence := f.judgeCurrent(moment, chains)
	if evidence == currentPresent && f.hasLossWithoutCurrent(p, chains) {
		evidence = currentUnknown
	}
	switch {
	case len(chains) == 0 && !containsBorder(p.members, f.hasMeasuredFaultSign):
		return NoLoss
	case len(chains) == 0 || evidence == currentPresent:
		return Trip
	case evidence == currentAwaited:
		return Unreported
	}
	hasOtherFault, mayHaveOtherFault := f.checkOtherFault(moment, chains)
	isSagMeasured := containsBorder(p.members, (*border).hasMeasuredSag)
	switch isUnrelated := hasOtherFault || !isSagMeasured || slices.ContainsFunc(p.members, (*member).hasNoSag); {
	case isUnrelated && evidence == currentAbsent && f.isCutByManualSwitch(m.outage, p):
		return Person
	case isUnrelated && evidence == currentAbsent:
		return PossiblePerson
	case isUnrelated || mayHaveOtherFault && !containsBorder(p.members, f.hasSagOnEnergizing):
		return Unreported
	}
	return Trip
}

// hasSagOnEnergizing reports that a measured sag ended the supply of b within a trip time of its start, as after a
// reclose onto a fault. A person's open would have to coincide with both that close and an unreported fault.
func (f *Finder) hasSagOnEnergizing(b *border) bool {
	if !b.isReported || !b.hasMeasuredSag() {
		return false
	}
	start := b.FindPhaseStart(b.GetPhase(b.Index) - 1)
	first, _, _ := b.FindRun(b.Index)
	return start > first && b.Events[b.Index].Time-b.Events[start].Time <= f.Settings.MaxTripTime
}

// hasLossWithoutCurrent reports a reported loss of p with which no switch of chains has flagged fault current. A new
// cabinet leaves the outage with no earliest time, so the current of an earlier fault can match the outage as a whole.
func (f *Finder) hasLossWithoutCurrent(p *part, chains []supplyChain) bool {
	terminals := slices.Concat(chains...)
	return containsBorder(p.members, func(b *border) bool {
		return b.isReported && !slices.ContainsFunc(terminals, func(t timeline.Terminal) bool {
			return f.CountFaultCurrents(t.Switch, f.DateEvent(b.Switch, b.Index), 0) > 0
		})
	})
}

// hasMeasuredSag is false for a device with latched flags. Those sense no sag, so its adapter adds one to every loss.
func (b *border) hasMeasuredSag() bool { return b.HasSag && !b.Device.LatchedFlags }

// hasMeasuredFaultSign reports that a measured sag, fault current or a trip came with the loss of b.
func (f *Finder) hasMeasuredFaultSign(b *border) bool {
	return b.hasMeasuredSag() || b.HasTripped || b.hasUndatedTrip() ||
		b.isReported && f.CountFaultCurrents(b.Switch, f.DateEvent(b.Switch, b.Index), 0) > 0
}

// hasUndatedTrip reports a record that lacks the loss, and ends in a trip.
func (b *border) hasUndatedTrip() bool {
	return !b.isReported && len(b.Events) > 0 && b.Events[len(b.Events)-1].Cause == switchio.CauseProtection
}

// listUncontrolledChains returns the supplies of m that a switch with no controller may have cut, unless a switch of p
// has reported a cut or fault current.
func (f *Finder) listUncontrolledChains(m *member, p *part) (chains []supplyChain) {
	isUncontrolled := func(b *border) bool { return !b.Device.Remote }
	if !p.hasUncontrolledBorder || containsBorder(p.members, func(b *border) bool {
		return b.HasTripped || b.hasCutSupply ||
			b.EntryCount+b.ExitCount > 0 && f.HadUsableIndicator(b.Switch, m.outage.moment)
	}) {
		return nil
	}
	for _, path := range f.listSupplyPaths(m) {
		start := len(path) - 1
		for start > 0 && path[start-1].far.phase == 0 {
			start--
		}
		if !slices.ContainsFunc(path[start:], isUncontrolled) {
			continue
		}
		var chain supplyChain
		for _, b := range path[start:] {
			chain = append(chain, b.Terminal)
		}
		chains = append(chains, append(chain, f.findSourcePath(chain[len(chain)-1], m.outage.moment)...))
	}
	return chains
}

// findSourcePath returns the switches that supplied the far side of end at moment, or nil.
// It prefers those that are still closed.
func (f *Finder) findSourcePath(end timeline.Terminal, moment timeline.Moment) (path supplyChain) {
	for _, includesOpen := range []bool{false, true} {
		parents, source := map[grid.SegmentIndex]timeline.Terminal{}, grid.SegmentIndex(grid.None)
		f.Walk(end.GetFarSegment(), func(t timeline.Terminal) bool {
			if source != grid.None || t.Switch == end.Switch || !includesOpen && !t.MayBeClosed() ||
				!position.MayBeClosedAt(f.Timeline, t.Switch, moment) {
				return false
			}
			if parents[t.GetFarSegment()] = t; f.IsSource(t.GetFarSegment()) {
				source = t.GetFarSegment()
			}
			return true
		})
		for t, hasParent := parents[source]; hasParent; t, hasParent = parents[t.GetNearSegment()] {
			path = append(path, t)
		}
		if slices.Reverse(path); path != nil {
			break
		}
	}
	return path
}

// judgeCurrent returns the highest evidence of chains.
func (f *Finder) judgeCurrent(moment timeline.Moment, chains []supplyChain) (highest currentEvidence) {
	for _, chain := range chains {
		isRecorded := false
		for index, t := range chain {
			switch {
			case !f.HadUsableIndicator(t.Switch, moment):
			case f.CountFaultCurrents(t.Switch, moment, 0) > 0:
				isRecorded, highest = true, max(highest, f.traceCurrent(moment, chain, index))
			case !t.IsSilent && !f.IsCompleteBeyond(t.Switch, moment):
				highest = max(highest, currentAwaited)
			case f.IsRecordedAround(t.Switch, moment):
				isRecorded = true
			}
		}
		if !isRecorded {
			highest = max(highest, currentUnknown)
		}
	}
	return highest
}

// traceCurrent compares the fault currents that chain[index] flagged at moment with those that branches on its load
// side explain.
func (f *Finder) traceCurrent(moment timeline.Moment, chain supplyChain, index int) currentEvidence {
	entry, isAwaited := chain[index], false
	unexplainedCount := f.CountFaultCurrents(entry.Switch, moment, 0)
	f.Walk(entry.GetNearSegment(), func(t timeline.Terminal) bool {
		switch count := f.CountFaultCurrents(t.Switch, moment, 0); {
		case index == 0:
		case chain.containsSwitch(t.Switch):
			return t.Switch != entry.Switch && t.Switch != chain[0].Switch
		case count > 0:
			unexplainedCount -= count
		case !t.IsSilent && f.HadUsableIndicator(t.Switch, moment):
			isAwaited = isAwaited || t.MayBeClosed() && !f.IsCompleteBeyond(t.Switch, moment)
		case t.Device.IsProtective() && f.MayHaveJoined(t.Switch) && f.hasLossWithSag(t.GetFarSegment(), moment):
			unexplainedCount--
		default:
			return t.MayBeClosed()
		}
		return false
	})
	switch {
	case unexplainedCount <= 0:
		return currentAbsent
	case isAwaited:
		return currentAwaited
	}
	return currentPresent
}

// hasLossWithSag reports that a closed switch of segment sensed a sag with a loss that may have come at moment.
func (f *Finder) hasLossWithSag(segment grid.SegmentIndex, moment timeline.Moment) bool {
	s := f.GetSegment(segment)
	for phase := range s.IterateOutages {
		if !f.AreApart(f.DatePhase(s, phase), moment, 0) &&
			slices.ContainsFunc(s.Terminals, func(t timeline.Terminal) bool {
				loss, _ := f.ReadLoss(t, phase)
				return loss.WasClosed && loss.HasSag
			}) {
			return true
		}
	}
	return false
}

// checkOtherFault reports whether a switch outside chains, on a feeder of their source, sensed fault current whose sag
// may have been sensed at moment, and whether the record of another breaker there leaves that possible.
func (f *Finder) checkOtherFault(moment timeline.Moment, chains []supplyChain) (hasFault, mayHaveFault bool) {
	isOther := func(t timeline.Terminal) bool {
		return !slices.ContainsFunc(chains, func(chain supplyChain) bool { return chain.containsSwitch(t.Switch) })
	}
	// A sag is sensed up to one window late, and then counts for another.
	hasCurrent := func(t timeline.Terminal) bool {
		return isOther(t) && f.CountFaultCurrents(t.Switch, moment, 2*f.Window) > 0
	}
	for _, chain := range chains {
		end := &f.Model.Segments[chain[len(chain)-1].GetFarSegment()]
		source := end.Source
		if end.Feeder != grid.None {
			source = f.Model.Feeders[end.Feeder].Source
		}
		for _, breaker := range f.GetSegment(f.Model.Sources[source].Segment).Terminals {
			supplied, _ := f.Walk(breaker.GetFarSegment(), timeline.Terminal.MayBeClosed)
			hasFault = hasFault ||
				slices.ContainsFunc(
					supplied,
					func(s *timeline.Segment) bool { return slices.ContainsFunc(s.Terminals, hasCurrent) },
				)
			mayHaveFault = mayHaveFault || isOther(breaker) && breaker.Device.Remote &&
				(breaker.MayBeClosed() || !breaker.IsSilent || breaker.Sighting != nil) &&
				!f.IsRecordedAround(breaker.Switch, moment)
		}
	}
	return hasFault, mayHaveFault
}
