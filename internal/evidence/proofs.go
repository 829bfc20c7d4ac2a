package evidence

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/planted"
)

// The trip that caused a loss has shown a fault in the judged segment only under this hypothesis:
//
//  1. its current entered the zone and did not leave it, so that each exit belongs to an earlier trip;
//  2. the indicators on the zone's boundary were correct; and
//  3. the nearest working protection on the supply path tripped.
//
// Each proof refutes that. An indicator further away may flag nothing, so only one that has flagged is a witness.

// judgeLoss judges the reference, whose zone has those terminals.
func (r *reference) judgeLoss(terminals []Terminal) Judgement {
	reason, trippers := r.findReason(terminals)
	return Judgement{Reason: reason, Trippers: trippers, AwaitsReport: reason != NoReason && r.awaitsReport}
}

func (r *reference) findReason(terminals []Terminal) (reason Reason, trippers []int) {
	if r.index == 0 && planted.IsActive(planted.NewCabinetProves) {
		return NoReason, nil
	} else if r.index == 0 {
		return HistoryMissing, nil
	}
	window, own := r.settings.getWindow(), r.sumFlows(terminals, ownSection)
	switch {
	case own.supplierCount > 0 && own.isBalanced(window), own.supplierCount <= 1 && r.hasLossWithoutSag(terminals):
		return NoReason, nil
	case own.supplierCount == 0:
		return Contradiction, nil
	case r.hasExitWithoutTripBeyond(terminals, &own), r.isBalancedByWitnesses(terminals, own):
		return NoReason, nil
	}
	if len(own.fuses) > 0 {
		if whole := r.sumFlows(terminals, wholeZone); whole.isBalanced(window) {
			return UnseenTrip, whole.fuses
		}
	}
	outer := r.sumFlows(terminals, outerZones)
	trippers, isTraced := r.traceSupplies(terminals, true, outer.isBalanced(window))
	switch {
	case isTraced && len(trippers) == 0:
		return NoReason, nil
	case isTraced:
		return UnseenTrip, trippers
	case outer.isBalanced(window):
		return OuterFlagsOnly, nil
	case outer.gap == SwitchSilent && outer.hasEntry:
		return EntryBesideSilence, nil
	case outer.gap != NoReason:
		return outer.gap, nil
	case outer.hasExit && outer.uncountedAge == Never:
		return EntriesUncounted, nil
	case r.isContradictedBeyond(terminals):
		return Contradiction, nil
	}
	return EntryLeftOver, nil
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

// hasExitWithoutTripBeyond reports an exit that belongs to the loss's own trip, since all protection beyond it has
// reported that it stayed closed. sum is the flow through terminals.
func (r *reference) hasExitWithoutTripBeyond(terminals []Terminal, sum *flow) bool {
	if !sum.hasExit || sum.supplierCount > 1 {
		return false
	}
	return slices.ContainsFunc(terminals, func(t Terminal) bool {
		own := r.readTerminal(&t, ownSection)
		if own.gap == IndicatorMissing && t.ListBeyond != nil {
			return r.hasExitWithoutTripBeyond(t.ListBeyond(), sum)
		}
		return own.hasExit && own.lead == 0 && !r.mayHaveTrippedBeyond(&t)
	})
}

// mayHaveTrippedBeyond reports that t, or protection on its far side, may have tripped shortly before the loss.
func (r *reference) mayHaveTrippedBeyond(t *Terminal) bool {
	if t.ProtectionUntil < r.getSince() {
		return false
	}
	if t.ListBeyond == nil || !t.IsFarZoneUnfused && !planted.IsActive(planted.FuseBeyondIgnored) {
		return true
	}
	if t.IsProtective {
		own := r.readTerminal(t, ownSection)
		r.awaitsReport = r.awaitsReport || own.loss != nil && !own.isFinal && !t.IsSilent
		if !own.isFinal || len(own.tripAges) > 0 || len(own.loss.Passages) == MaxPassageCount {
			return true
		}
	}
	return slices.ContainsFunc(t.ListBeyond(), func(next Terminal) bool { return r.mayHaveTrippedBeyond(&next) })
}

// isBalancedByWitnesses completes sum, the flow through terminals, by switches further away. One on the supply path
// that has flagged the loss's trip counts the entries, and each reported trip beyond the zone stands for an exit.
func (r *reference) isBalancedByWitnesses(terminals []Terminal, sum flow) bool {
	if sum.supplierCount > 1 {
		return false
	}
	window := r.settings.getWindow()
	if sum.uncountedAge == Never {
		if !sum.hasExit {
			return false
		}
		witness := r.findEntryWitness(terminals)
		sum.entryAges, sum.uncountedAge = witness.entryAges, witness.uncountedAge
		return sum.isBalanced(window)
	}
	sum.exitAges = nil
	for index := range terminals {
		t := &terminals[index]
		own := r.readTerminal(t, ownSection)
		exitAges := slices.Concat(own.exitAges...)
		if tripAges := r.listTripAges(t); len(tripAges) > len(exitAges) {
			exitAges, sum.hasExit = slices.Sorted(slices.Values(tripAges)), true
		}
		sum.exitAges = append(sum.exitAges, exitAges)
	}
	return sum.isBalanced(window)
}

// findEntryWitness returns the flow through the nearest switch on the only supply path that has counted its entries.
// The search ends at protection that may have tripped, since the loss before it may belong to a later trip.
func (r *reference) findEntryWitness(terminals []Terminal) flow {
	witness, supplierCount := flow{uncountedAge: Never}, 0
	for index := range terminals {
		t := &terminals[index]
		own := r.readTerminal(t, wholeZone)
		switch supplierCount += own.supplierCount; {
		case supplierCount > 1:
			return flow{uncountedAge: Never}
		case own.supplierCount == 0, len(own.fuses) > 0 && !planted.IsActive(planted.WitnessBeforeFuse):
		case own.uncountedAge != Never &&
			(own.hasEntry && !own.isEntryInferred || planted.IsActive(planted.UnflaggedWitnessCounts)):
			witness = own.flow
		case t.ListBeyond != nil && (!t.IsProtective || own.isFinal && !own.loss.HasTripped):
			witness = r.findEntryWitness(t.ListBeyond())
		}
	}
	return witness
}

// listTripAges returns the ages of the reported trips of t and of the switches on its far side, if t supplied nothing.
func (r *reference) listTripAges(t *Terminal) []time.Duration {
	if t.ProtectionUntil < r.getSince() || t.SupplyUntil >= r.getSince() || t.ListBeyond == nil {
		return nil
	}
	own := r.readTerminal(t, ownSection)
	if len(own.tripAges) > 0 || own.loss == nil {
		return own.tripAges
	}
	var ages []time.Duration
	for _, next := range t.ListBeyond() {
		ages = append(ages, r.listTripAges(&next)...)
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
		case own.gap == NoReason && (isBoundary || t.IsProtective || planted.IsActive(planted.SectionalizerProtects)):
		case t.IsProtective && own.gap == SwitchSilent && isOuterBalanced:
			trippers = append(trippers, t.Switch)
		case t.ListBeyond == nil, t.IsProtective && own.gap != IndicatorMissing:
			return nil, false
		default:
			further, isTraced := r.traceSupplies(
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

// isContradictedBeyond reports that no switch before the terminals confirms any of their entries, or that one of them
// has flagged nothing although a switch after it has flagged an exit.
func (r *reference) isContradictedBeyond(terminals []Terminal) bool {
	isEntryPossible := false
	for index := range terminals {
		t := &terminals[index]
		own, beyond := r.readTerminal(t, wholeZone), flow{gap: ReportMissing}
		if t.ListBeyond != nil && t.ClosedUntil >= r.getSince() {
			beyond = r.sumFlows(t.ListBeyond(), wholeZone)
		}
		hasTripped := own.loss != nil && own.loss.HasTripped
		isDenied := !hasTripped && len(beyond.entryAges) == 0 && beyond.gap == NoReason && r.hasSharedLoss(t)
		isEntryPossible = isEntryPossible || own.mayHaveEntry && !isDenied
		if own.loss != nil && own.loss.WasClosed && t.HasIndicator && own.supplierCount == 0 && beyond.hasExit &&
			len(own.loss.Passages) == 0 {
			return true
		}
	}
	return !isEntryPossible
}

// hasSharedLoss reports that each supplier on the far side of t has reported the same loss, and so its flags.
func (r *reference) hasSharedLoss(t *Terminal) bool {
	return !slices.ContainsFunc(t.ListBeyond(), func(next Terminal) bool {
		own := r.readTerminal(&next, wholeZone)
		return own.supplierCount > 0 && own.loss == nil
	})
}
