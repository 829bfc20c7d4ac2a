package evidence

import (
	"slices"

	"fenmark.example/fenmark/internal/util/planted"
)

// assessBehindSilence judges a section whose outages no terminal has reported, by the losses of the nearest segment on
// its supply path that reports. Those are its own losses only if the silent switches between them have stayed closed,
// so each of these is a tripper, and the best result is UnseenTrip.
func (z *Zone) assessBehindSilence(section int) (result Judgement) {
	terminals, isProtected := z.Terminals, false
	for {
		supplier := findOnlySupplier(terminals)
		if supplier == nil {
			return Judgement{Reason: SwitchSilent}
		}
		if supplier.Section != section {
			result.Trippers, isProtected = append(result.Trippers, supplier.Fuse), true
		}
		witness := slices.IndexFunc(terminals, func(t Terminal) bool {
			return t.Segment == supplier.Segment && t.Report != nil && z.showsOutage(t.getHistory(z.Settings))
		})
		switch {
		case witness >= 0 && len(result.Trippers) > 0:
			result.Reason = UnseenTrip
			result.add(z.judgeInheritedLosses(terminals, &terminals[witness], isProtected))
			result.LossReason = NoReason
			return result
		case !supplier.IsSilent || supplier.ListBeyond == nil:
			return Judgement{Reason: SwitchSilent, AwaitsReport: !supplier.IsSilent}
		}
		result.Trippers, isProtected = append(result.Trippers, supplier.Switch), isProtected || supplier.IsProtective
		terminals = supplier.ListBeyond()
	}
}

// findOnlySupplier returns the one terminal that may ever have supplied, or nil.
func findOnlySupplier(terminals []Terminal) (supplier *Terminal) {
	for index := range terminals {
		if terminals[index].SupplyUntil == Never {
			continue
		} else if supplier != nil {
			return nil
		}
		supplier = &terminals[index]
	}
	return supplier
}

// judgeInheritedLosses judges the losses of witness, one of terminals, for a segment that this zone supplied.
// isProtected means that a tripper between them can trip.
func (z *Zone) judgeInheritedLosses(terminals []Terminal, witness *Terminal, isProtected bool) (result Judgement) {
	h := witness.getHistory(z.Settings)
	for index := h.findFirstUnsettled(); index < len(h.Losses); index++ {
		r := newReference(h, index)
		if index == 0 {
			return Judgement{Reason: SwitchSilent}
		}
		outer := r.sumFlows(terminals, outerZones)
		isBalanced := outer.supplierCount > 0 && outer.isBalanced(z.getWindow())
		if outer.supplierCount <= 1 && r.hasLossWithoutSag(terminals) ||
			isBalanced && (isProtected || planted.IsActive(planted.InheritedBalanceProves)) {
			continue
		}
		trippers, isTraced := r.traceSupplies(terminals, false, isBalanced)
		if !isTraced {
			return Judgement{Reason: SwitchSilent, AwaitsReport: r.awaitsReport}
		}
		result.Trippers = append(result.Trippers, trippers...)
	}
	return result
}
