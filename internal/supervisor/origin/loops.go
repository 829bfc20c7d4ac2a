package origin

import (
	"slices"

	"fenmark.example/fenmark/internal/switchio"
)

// The trips of a loop can leave a section with its second supply. An unmarked open that cuts that supply within the
// sensing time then seems to belong to those trips. The fault current tells them apart: it came through the opened
// switch, whose other side has kept its voltage.

// judgeSecondSupply returns the origin of m, a member of p that a trip would otherwise explain.
func (f *Finder) judgeSecondSupply(m *member, p *part) Origin {
	if !p.hasUncontrolledBorder || !m.outage.hasPossibleLoop && !slices.ContainsFunc(p.boundary, isUnmarkedJoint) {
		return Trip
	}
	if p.secondSupplyOrigins == nil {
		p.secondSupplyOrigins = f.findCutSections(p)
	}
	return max(Trip, p.secondSupplyOrigins[m])
}

// findCutSections returns the origin of each member of p that no tripped switch divides from a zone for which judgeZone
// finds one.
func (f *Finder) findCutSections(p *part) map[*member]Origin {
	origins, isJudged := map[*member]Origin{}, map[*member]bool{}
	for _, start := range p.members {
		if isJudged[start] || !slices.ContainsFunc(start.borders, isUnmarkedJoint) {
			continue
		}
		zone := listJoinedMembers(start, func(b *border) bool { return !b.Device.Remote })
		for _, m := range zone {
			isJudged[m] = true
		}
		if origin := f.judgeZone(zone); origin > origins[start] {
			for _, m := range listJoinedMembers(start, func(b *border) bool { return !b.HasTripped }) {
				origins[m] = origin
			}
		}
	}
	return origins
}

// judgeZone returns Person if fault current has entered zone through a manual switch that has since opened, and
// PossiblePerson while the reports that would show this are awaited, or if zone lost voltage beside such a switch with
// no sag. Otherwise it returns NoLoss.
func (f *Finder) judgeZone(zone []*member) Origin {
	o := zone[0].outage
	isCut := containsBorder(zone, func(b *border) bool {
		return isUnmarkedJoint(b) && b.far == nil && !f.mayExtendBeyond(o, b)
	})
	isAwaited := func(b *border) bool {
		return b.Device.Remote && !b.IsSilent && !b.IsFinal && (b.isReported || !f.IsCompleteBeyond(b.Switch, o.moment))
	}
	mayBeEntry := func(b *border) bool {
		if !b.Device.Remote {
			return !isUnmarkedJoint(b) // It may have tripped, or have brought the current.
		}
		return !b.IsFinal || b.EntryCount > 0 || b.HasTripped && !f.hasRecentExit(b) ||
			!f.HadUsableIndicator(b.Switch, o.moment)
	}
	switch {
	case (isCut || o.hasPossibleLoop) && containsBorder(zone, isAwaited):
		return PossiblePerson
	case isCut && !containsBorder(zone, mayBeEntry) && containsBorder(zone, f.hasRecentExit):
		return Person
	case isCut && slices.ContainsFunc(zone, (*member).hasNoSag):
		return PossiblePerson
	}
	return NoLoss
}

// hasRecentExit reports fault current that left the member of b so shortly before its loss that the sag counts for it.
func (f *Finder) hasRecentExit(b *border) bool {
	for index := b.Index; index > 0; index-- {
		if b.Events[b.Index].Time-b.Events[index].Time > switchio.PassageWindow+2*f.Window {
			break
		}
		if b.GetOpposite().IsEntry(index) {
			return true
		}
	}
	return false
}

// isUnmarkedJoint reports a switch that only a person can open, and that has no mark.
func isUnmarkedJoint(b *border) bool {
	return !b.Device.Remote && !b.Device.IsProtective() && b.Sighting == nil
}

// listJoinedMembers returns start, and the members of its part that borders for which isJoint holds lead to.
func listJoinedMembers(start *member, isJoint func(*border) bool) []*member {
	joined, isListed := []*member{start}, map[*member]bool{start: true}
	for next := 0; next < len(joined); next++ {
		for _, b := range joined[next].borders {
			if b.far != nil && b.far.part == start.part && !isListed[b.far] && isJoint(b) {
				joined, isListed[b.far] = append(joined, b.far), true
			}
		}
	}
	return joined
}
