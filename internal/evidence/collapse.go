package evidence

import "slices"

// A bolted fault collapses the voltage behind it. So a terminal with MayCollapse reports a loss before the trip, and
// none at all for a supply that meets such a fault. Its segment can take fault current of its own in both cases.

// listUnfinishedSuppliers returns, if the loss of r is its terminal's last, the switches in contact that may have
// supplied it and have not reported beyond the latest trip.
func (r *reference) listUnfinishedSuppliers(histories []history) (switches []int) {
	if !r.mayBeCollapse || r.index == 0 || r.index != r.getLastIndex() || r.IsLive {
		return nil
	}
	for _, h := range histories {
		loss := &h.Losses[h.getLastIndex()]
		if !h.IsSilent && !h.IsLive && h.SupplyUntil >= r.since && loss.WasClosed && !loss.HasMoved &&
			h.Report.SampledAt-loss.LostAt <= h.settings.MaxTripTime+h.settings.getWindow() {
			switches = append(switches, h.Switch)
		}
	}
	return switches
}

// assessHiddenSupply judges the supplies that a silent switch may have passed to segment since the last loss that
// histories hold for it.
func (z *Zone) assessHiddenSupply(segment, section int, histories []history) Judgement {
	supplier := findOnlySupplier(z.Terminals)
	if supplier == nil || !supplier.IsSilent || supplier.SupplyUntil < z.EnergizedBy ||
		slices.ContainsFunc(histories, func(h history) bool {
			return h.Segment == segment && !h.IsSilent &&
				(!h.MayCollapse || h.boundLoss(h.getLastIndex()).last+h.settings.getWindow() >= z.EnergizedBy)
		}) {
		return Judgement{}
	}
	if inherited := z.assessBehindSilence(section); inherited.Reason > UnseenTrip {
		return inherited
	}
	return Judgement{}
}
