package repair

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// evaluateOrder replaces the figures of entries with what their repairs restore in this projection, in that order.
func (p *projection) evaluateOrder(entries []Entry) {
	for index := 0; index < len(entries); index++ {
		entry := &entries[index]
		repaired := slices.Clone(p.state.Faults[entry.Fault])
		if entry.Partner != grid.None {
			repaired = append(repaired, p.state.Faults[entry.Partner]...)
		}
		p.countFault(entry.Fault, -1)
		p.countFault(entry.Partner, -1)
		outage := p.walker.Walk(p.isRestorable, repaired...).Segments
		own := p.applyPlan(p.planOutage(outage))
		other := p.restoreHealthy(p.listAffected(outage))
		entry.Weight, entry.KW = own.Weight+other.Weight, own.KW+other.KW
		entry.Customers = own.Customers + other.Customers
		if entry.Partner != grid.None {
			index++
			entries[index].Weight, entries[index].KW, entries[index].Customers = entry.Weight, entry.KW, entry.Customers
		}
	}
}

// assignWaiting follows the last repair. It gives each dead segment that no repair has restored to the nearest fault,
// by normally closed switches where those reach one.
func (p *projection) assignWaiting(entries []Entry) {
	owners := map[grid.SegmentIndex]*Entry{}
	var reached []grid.SegmentIndex
	for index := range entries {
		for _, segment := range p.state.Faults[entries[index].Fault] {
			owners[segment], reached = &entries[index], append(reached, segment)
		}
	}
	for _, crossesTies := range []bool{false, true} {
		joined := p.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
			return !p.initiallyLive[far] && (crossesTies || !p.model.Switches[sw].NormallyOpen)
		}, reached...)
		for index, segment := range joined.Segments {
			if sw := joined.Parents[index]; sw != grid.None {
				owners[segment] = owners[p.model.Switches[sw].Across(segment)]
			}
		}
		reached = joined.Segments
	}
	for _, segment := range slices.Sorted(slices.Values(reached)) {
		switch owner := owners[segment]; {
		case p.initiallyLive[segment]:
		case !p.live[segment]:
			owner.Unrestored = append(owner.Unrestored, segment)
		case p.liveBeforeRepairs[segment]:
			owner.Pending = append(owner.Pending, segment)
		}
	}
}
