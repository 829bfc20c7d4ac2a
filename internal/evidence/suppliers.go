package evidence

import "slices"

// narrowSuppliers returns terminals without the supplies that the reports rule out. The positions alone leave open
// whether a close that was under way came before the loss. isLoop means that the reports prove two supplies.
func (r *reference) narrowSuppliers(terminals []Terminal) (narrowed []Terminal, isLoop bool) {
	narrowed, certainCount := slices.Clone(terminals), 0
	for index := range terminals {
		if isPossible, isCertain := r.traceSource(&terminals[index]); !isPossible {
			narrowed[index].SupplyUntil = Never
		} else if isCertain {
			certainCount++
		}
	}
	return narrowed, certainCount > 1
}

// traceSource reports whether closed switches joined t to a source on its far side, at the loss or just before it.
func (r *reference) traceSource(t *Terminal) (isPossible, isCertain bool) {
	own := r.readTerminal(t, wholeZone)
	if own.supplierCount == 0 {
		return false, false
	}
	if own.loss == nil {
		return true, false // The search stays within the reported outage.
	}
	wasClosed, far := own.loss.WasClosed || len(own.tripAges) > 0, r.crossSwitch(t, &own)
	if far == nil {
		// A source whose bus shared the loss may have been lost before, and have had its voltage from this side.
		source := history{t, &t.Report.Sides[1-t.Side], r.settings}
		hasSharedLoss := t.IsAtSource && source.findLossAt(own.loss.LostAt) > 0
		return true, wasClosed && own.isFinal && !hasSharedLoss && !r.isExhausted()
	}
	beyond := t.ListBeyond()
	for index := range beyond {
		isNextPossible, isNextCertain := far.traceSource(&beyond[index])
		isPossible, isCertain = isPossible || isNextPossible, isCertain || isNextCertain
	}
	return isPossible, isCertain && wasClosed
}
