package evidence

import (
	"cmp"
	"slices"
)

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

// hasStayedCollapsed reports that t was dead throughout the loss, which it will thus never report. Fault current through
// it would have given it that loss.
func (r *reference) hasStayedCollapsed(t *Terminal) bool {
	if !t.MayCollapse || t.Report == nil || !t.HasIndicator {
		return false
	}
	h := t.getHistory(r.settings)
	return h.findOutage(func(outage interval) bool { return outage.contains(r.bound) }) > 0
}

// assessHiddenSupply judges the supplies that may have reached segment since the last loss that histories hold for it.
// Only the switch that passed such a supply senses its fault current.
func (z *Zone) assessHiddenSupply(segment, section int, histories []history) (result Judgement) {
	if slices.ContainsFunc(histories, func(h history) bool {
		return h.Segment == segment && !h.IsSilent && (!h.MayCollapse || z.mayEndLatestSupply(h))
	}) {
		return Judgement{}
	}
	if supplier := findOnlySupplier(z.Terminals); supplier != nil && supplier.IsSilent {
		if supplier.SupplyUntil < z.EnergizedBy {
			return Judgement{}
		} else if inherited := z.assessBehindSilence(section); inherited.Reason > UnseenTrip {
			return inherited
		}
		return Judgement{}
	}
	if z.showsLatestSupply(segment, histories) {
		return Judgement{} // That switch has fallen silent since.
	}
	for index := range z.Terminals {
		result.add(z.judgeHiddenEntry(&z.Terminals[index], false))
	}
	return result
}

// showsLatestSupply reports that a terminal of the dead segment holds the end of its latest possible supply. Otherwise
// that supply may have shown only at another segment of the section, whose losses then count for this one too.
func (z *Zone) showsLatestSupply(segment int, histories []history) bool {
	return slices.ContainsFunc(histories, func(h history) bool {
		return h.Segment == segment && z.showsOutage(h) && (!h.MayCollapse || z.mayEndLatestSupply(h))
	})
}

// mayEndLatestSupply reports that the last loss of h may have followed z.EnergizedBy.
func (z *Zone) mayEndLatestSupply(h history) bool {
	return h.boundLoss(h.getLastIndex()).last+z.getWindow() >= z.EnergizedBy
}

// judgeHiddenEntry returns why fault current may have entered through t with the latest supply, although the judged
// segment shows no loss. isBeyond means that a switch with no indicator lies between t and that segment.
func (z *Zone) judgeHiddenEntry(t *Terminal, isBeyond bool) (result Judgement) {
	switch {
	case t.SupplyUntil < z.EnergizedBy:
	case t.Report == nil || cmp.Or(t.Continuation, t.Report).SampledAfter <= z.EnergizedBy+z.getWindow():
		if t.IsSilent {
			return Judgement{Reason: SwitchSilent}
		}
		return Judgement{Reason: ReportMissing, AwaitsReport: true}
	case isBeyond && z.mayEndLatestSupply(t.getHistory(z.Settings)):
		return Judgement{Reason: IndicatorMissing}
	case !t.HasIndicator && !t.IsProtective && t.ListBeyond != nil:
		beyond := t.ListBeyond()
		for index := range beyond {
			result.add(z.judgeHiddenEntry(&beyond[index], true))
		}
	}
	return result
}
