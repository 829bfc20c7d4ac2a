package evidence

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/util/planted"
)

// The trip that caused a loss has shown a fault in the judged segment only under this hypothesis:
//
//  1. its current entered the zone and did not leave it, so that each exit belongs to an earlier trip;
//  2. the indicators on the zone's boundary were correct; and
//  3. the nearest working protection on the supply path tripped.
//
// Each proof refutes that. An indicator further away may flag nothing, so only one that has flagged is a witness.

// judgeLoss judges the reference, whose zone has those terminals.
func (r *reference) judgeLoss(z *Zone) Judgement {
	reason, trippers := r.findReason(z.Terminals, z.IsEnclosed)
	if reason == NoReason && r.index > 0 {
		reason = r.traceExitsToSource(z.Terminals, true)
	}
	return Judgement{Reason: reason, Trippers: trippers, AwaitsReport: reason != NoReason && r.awaitsReport}
}

func (r *reference) findReason(terminals []Terminal, isEnclosed bool) (reason Reason, trippers []int) {
	if r.index == 0 && planted.IsActive(planted.NewCabinetProves) {
		return NoReason, nil
	} else if r.index == 0 {
		return HistoryMissing, nil
	}
	window, own := r.settings.getWindow(), r.sumFlows(terminals, ownSection)
	isLoop := false
	// With no entry, a supplier that is only possible would clear a zone that a switch with no controller has supplied.
	if own.supplierCount > 1 && !own.isBalanced(window) || !isEnclosed && own.supplierCount > 0 && !own.hasEntry {
		terminals, isLoop = r.narrowSuppliers(terminals)
		own = r.sumFlows(terminals, ownSection)
	}
	switch {
	case r.hasTrippedWithoutExit(terminals, &own):
		return EntryLeftOver, nil
	case own.supplierCount > 0 && own.isBalanced(window), own.supplierCount <= 1 && r.hasLossWithoutSag(terminals):
		return NoReason, nil
	case own.supplierCount == 0 && isEnclosed && own.gap == ReportMissing && !own.hasExit:
		return ReportMissing, nil // A supply that a person has added may have entered there.
	case own.supplierCount == 0 && isEnclosed && r.isBalancedForAnySupply(terminals):
		return NoReason, nil
	case own.supplierCount == 0:
		return Contradiction, nil
	case r.hasSurplusExit(terminals, &own), r.isBalancedByWitnesses(terminals, own):
		return NoReason, nil
	}
	if len(own.fuses) > 0 {
		if whole := r.sumFlows(terminals, wholeZone); whole.isBalanced(window) {
			return UnseenTrip, whole.fuses
		}
	}
	outer := r.sumFlows(terminals, outerZones)
	trippers, isTraced := r.traceSupplies(terminals, true, outer.isBalanced(window))
	// An entry beyond a switch with no indicator shows a supply path that the positions lack.
	switch isTraced = isTraced && !own.hasEntry; {
	case isTraced && len(trippers) == 0:
		return NoReason, nil
	case isTraced:
		return UnseenTrip, append(trippers, outer.fuses...)
	case outer.isBalanced(window):
		return OuterFlagsOnly, nil
	case outer.gap == SwitchSilent && outer.hasEntry, outer.gap == HistoryMissing && outer.hasEntry && !outer.hasExit:
		return EntryBesideSilence, nil
	case outer.gap != NoReason:
		return outer.gap, nil
	case !isLoop && outer.mayHavePassedThrough() &&
		slices.ContainsFunc(outer.crossings, func(c crossing) bool { return c.awaitsDirection }):
		r.awaitsReport = true
		return ReportMissing, nil
	case outer.hasExit && outer.findUncounted() >= 0 && r.hasUnexplainedExit(terminals),
		!isLoop && outer.mayHavePassedThrough():
		return EntriesUncounted, nil
	case r.isContradicted(terminals):
		return Contradiction, nil
	}
	return EntryLeftOver, nil
}

// traceExitsToSource follows the current that left through terminals toward another source. A breaker never fails, so
// current that passed one into the bus of a lost source, and did not trip it, belongs to a second fault. The fault of
// the loss's own trip then lies on the way, where that current masks it. isBoundary means that terminals bound the
// judged zone.
func (r *reference) traceExitsToSource(terminals []Terminal, isBoundary bool) (reason Reason) {
	for index := range terminals {
		t := &terminals[index]
		if t.SupplyUntil < r.since {
			continue
		}
		awaitsReport := r.awaitsReport
		own := r.readTerminal(t, wholeZone)
		r.awaitsReport = awaitsReport
		mayHaveLeft := own.hasExit || !isBoundary && (own.isUndirected || own.gap == IndicatorMissing)
		switch {
		case own.hasTripped, !isBoundary && own.gap == ReportMissing && r.hasStayedCollapsed(t):
		case !isBoundary && own.gap == ReportMissing, mayHaveLeft && t.IsProtective && !own.isFinal && !t.IsSilent:
			reason, r.awaitsReport = ReportMissing, true
		case own.hasExit && t.IsAtSource:
			reason = max(reason, EntryMasked)
		case mayHaveLeft:
			if far := r.crossSwitch(t, &own); far != nil {
				reason = max(reason, far.traceExitsToSource(t.ListBeyond(), false))
			}
		}
	}
	return reason
}

// isBalancedForAnySupply is for a loss that the positions do not explain: a person has closed some switch.
func (r *reference) isBalancedForAnySupply(terminals []Terminal) bool {
	terminals = slices.Clone(terminals)
	for index := range terminals {
		t := &terminals[index]
		t.ClosedUntil, t.SupplyUntil, t.ProtectionUntil, t.ListBeyond = -Never, -Never, -Never, nil
	}
	sum := r.sumFlows(terminals, ownSection)
	return sum.isBalanced(r.settings.getWindow())
}

// hasLossWithoutSag reports that a switch of the segment stayed closed and sensed no sag, so that no trip caused the
// loss. That needs a single supply, since a switch in a loop may sense none.
func (r *reference) hasLossWithoutSag(terminals []Terminal) bool {
	for index := range terminals {
		t := &terminals[index]
		if t.Segment != r.Segment {
			continue
		}
		own := r.readTerminal(t, ownSection)
		if own.loss == nil || own.loss.HasSag || !own.loss.WasClosed {
			continue
		}
		if own.isFinal && !own.loss.HasMoved || planted.IsActive(planted.MovedSwitchSensesSag) {
			return true
		}
		r.awaitsReport = r.awaitsReport || !own.isFinal && !t.IsSilent
	}
	return false
}

// hasSurplusExit reports more exits through one switch than protection beyond it can have had trips, so that one
// belongs to the loss's own. sum is the flow through terminals.
func (r *reference) hasSurplusExit(terminals []Terminal, sum *flow) bool {
	if !sum.hasExit || sum.supplierCount > 1 {
		return false
	}
	return slices.ContainsFunc(terminals, func(t Terminal) bool {
		own := r.readTerminal(&t, ownSection)
		if own.gap == IndicatorMissing {
			far := r.crossSwitch(&t, &own)
			return far != nil && far.hasSurplusExit(t.ListBeyond(), sum)
		}
		exitCount := min(countUpTo(own.exitAges, r.settings.getWindow()), own.supplyExitCount)
		return exitCount > 0 && own.lead == 0 && exitCount > r.boundTripCount(&t)
	})
}

// hasTrippedWithoutExit reports that the only supplier has tripped, and that reported trips beyond the zone need every
// exit. That holds also if a latched flag has counted the entries as one. sum is the flow through terminals.
func (r *reference) hasTrippedWithoutExit(terminals []Terminal, sum *flow) bool {
	hasTripped := slices.ContainsFunc(sum.crossings, func(c crossing) bool { return c.mayBeEntry && c.hasTripped })
	return hasTripped && sum.supplierCount == 1 && sum.hasExit && sum.gap == NoReason && !sum.hasOwnExit &&
		sum.isBalanced(r.settings.getWindow()) && !r.hasUnexplainedExit(terminals)
}

// hasUnexplainedExit reports an exit that may belong to the loss's own trip, since no reported trip beyond it needs it.
func (r *reference) hasUnexplainedExit(terminals []Terminal) bool {
	return slices.ContainsFunc(terminals, func(t Terminal) bool {
		own := r.readTerminal(&t, wholeZone)
		if far := r.crossSwitch(&t, &own); own.gap != NoReason && far != nil {
			return far.hasUnexplainedExit(t.ListBeyond())
		}
		return own.hasExit && len(own.exitAges) > countUpTo(r.listTripAges(&t), 3*r.settings.getWindow())
	})
}

// unbounded stands for a count that has no upper bound. Sums of it do not overflow.
const unbounded = 1 << 20

// boundTripCount returns the most trips that t and the protection on its far side can have had shortly before the loss.
func (r *reference) boundTripCount(t *Terminal) (count int) {
	if t.ProtectionUntil < r.since {
		return 0
	}
	own := r.readTerminal(t, ownSection)
	if t.IsProtective {
		r.awaitsReport = r.awaitsReport || own.loss != nil && !own.isFinal && !t.IsSilent
		if !own.isFinal || own.recordedAge <= 3*r.settings.getWindow() {
			return unbounded
		}
	}
	if !t.IsFarZoneUnfused && !planted.IsActive(planted.FuseBeyondIgnored) || t.ListBeyond == nil {
		return unbounded
	}
	far, beyond := r.crossSwitch(t, &own), t.ListBeyond()
	for index := range beyond {
		if far != nil && len(own.tripAges) == 0 {
			count += far.boundTripCount(&beyond[index])
		} else if beyond[index].ProtectionUntil >= r.since {
			return unbounded
		}
	}
	return count + len(own.tripAges)
}

// isBalancedByWitnesses completes sum, the flow through terminals, by switches further away. One on the supply path
// that has flagged the loss's trip counts the entries, and each reported trip beyond the zone stands for an exit.
func (r *reference) isBalancedByWitnesses(terminals []Terminal, sum flow) bool {
	if sum.supplierCount > 1 {
		return false
	}
	window := r.settings.getWindow()
	if index := sum.findUncounted(); index >= 0 {
		if !sum.hasRecentExit {
			return false
		}
		sum.crossings = slices.Clone(sum.crossings)
		sum.crossings[index] = r.findEntryWitness(terminals)
		return sum.isBalanced(window)
	}
	sum = flow{}
	for index := range terminals {
		t := &terminals[index]
		own := r.readTerminal(t, ownSection)
		if len(own.entryAges) == 0 { // Otherwise it has supplied, whatever the positions say.
			own.countTripsAsExits(slices.Sorted(slices.Values(r.listTripAges(t))), window)
		}
		sum.add(&own.indications, own.crossing)
	}
	return sum.isBalanced(window)
}

// findEntryWitness returns the crossing of the nearest switch on the only supply path that has counted its entries.
// The search ends at protection that may have tripped, since the loss before it may belong to a later trip.
func (r *reference) findEntryWitness(terminals []Terminal) crossing {
	uncounted := crossing{uncountedAge: Never, mayBeEntry: true}
	witness, supplierCount := uncounted, 0
	for index := range terminals {
		t := &terminals[index]
		own := r.readTerminal(t, wholeZone)
		switch supplierCount += own.supplierCount; {
		case supplierCount > 1:
			return uncounted
		case own.supplierCount == 0, len(own.fuses) > 0 && !planted.IsActive(planted.WitnessBeforeFuse):
		case own.uncountedAge != Never && own.hasEntry && !own.isEntryInferred:
			witness = own.crossing
		case !t.IsProtective || own.isFinal && !own.loss.HasTripped:
			if far := r.crossSwitch(t, &own); far != nil {
				witness = far.findEntryWitness(t.ListBeyond())
			}
		}
	}
	return witness
}

// listTripAges returns the ages of the reported trips of t and of the switches on its far side, if t supplied nothing.
func (r *reference) listTripAges(t *Terminal) []time.Duration {
	if t.ProtectionUntil < r.since || t.SupplyUntil >= r.since || t.ListBeyond == nil {
		return nil
	}
	own := r.readTerminal(t, ownSection)
	if own.isEntryInferred {
		return nil
	}
	if len(own.tripAges) > 0 || own.loss == nil {
		return own.tripAges
	}
	var ages []time.Duration
	if far := r.crossSwitch(t, &own); far != nil {
		for _, next := range t.ListBeyond() {
			ages = append(ages, far.listTripAges(&next)...)
		}
	}
	return ages
}

// traceSupplies follows each supply path through terminals to its nearest protection. ok means that each has reported
// neither a trip nor a flag, or is among trippers. isBoundary means that terminals bound the judged zone.
// Silent protection is a tripper only with isOuterBalanced, since otherwise it may have failed to open.
func (r *reference) traceSupplies(terminals []Terminal, isBoundary, isOuterBalanced bool) (trippers []int, ok bool) {
	for index := range terminals {
		t := &terminals[index]
		own := r.readTerminal(t, wholeZone)
		if own.supplierCount == 0 {
			continue
		}
		trippers, ok = append(trippers, own.fuses...), true
		switch {
		case own.hasEntry:
			return nil, false
		case !isBoundary && t.IsProtective && own.loss != nil && !own.isFinal:
			// It may have tripped with no flag, together with protection before it, and not have sensed that yet.
			r.awaitsReport = r.awaitsReport || !t.IsSilent
			return nil, false
		case own.gap == NoReason && (isBoundary || t.IsProtective || planted.IsActive(planted.SectionalizerProtects)):
		case t.IsProtective && own.gap == SwitchSilent && isOuterBalanced:
			trippers = append(trippers, t.Switch)
		case t.IsProtective && own.gap != IndicatorMissing:
			return nil, false
		default:
			far := r.crossSwitch(t, &own)
			if far == nil && own.isFinal && own.loss.HasMoved && own.gap == NoReason && !r.isExhausted() {
				continue // Its own open cut the supply.
			} else if far == nil {
				return nil, false
			}
			further, isTraced := far.traceSupplies(
				t.ListBeyond(),
				isBoundary && own.gap == IndicatorMissing,
				isOuterBalanced,
			)
			if !isTraced {
				return nil, false
			}
			trippers = append(trippers, further...)
		}
	}
	return trippers, ok
}
