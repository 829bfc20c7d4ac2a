// Package locate decides, from fault-passage indications, which dead segments
// may hold a fault. A segment is faulted when current entered it through one
// boundary switch and left through none. That rule needs only adjacency, so it
// holds in any switching state.
package locate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// Passage is what one switch shows about a segment's present loss of supply.
type Passage uint8

// The indications. Silence is never evidence.
const (
	// Awaited: no status shows this loss yet, and one is expected.
	Awaited Passage = iota
	// Unavailable: the controller is silent or absent, or its indicator is marked bad.
	Unavailable
	NoPassage
	In
	Out
)

// Evidence supplies the indications.
type Evidence interface {
	GetPassage(grid.SwitchIndex, grid.SegmentIndex) Passage
	IsDead(grid.SegmentIndex) bool
	IsClosed(grid.SwitchIndex) bool
	IsInDoubt(grid.SwitchIndex) bool
	// IsUnlikelyEntry reports that nothing points to fault current entering the segment
	// through the switch, whose indication is unavailable and no longer expected.
	IsUnlikelyEntry(grid.SwitchIndex, grid.SegmentIndex) bool
	// IsSupplyTraced reports that the segment was supplied through a switch that has reported the loss.
	IsSupplyTraced(grid.SegmentIndex) bool
	// IsBarrier reports that no wrong indication can have crossed the switch: it was
	// open before the segment lost supply, or it tripped.
	IsBarrier(grid.SwitchIndex, grid.SegmentIndex) bool
	// MayFollowTrip reports that the protective switch may have tripped too long before
	// the present loss of supply for HasPriorPassage to show it.
	MayFollowTrip(grid.SwitchIndex) bool
	// HasPriorPassage reports that fault current passed the switch shortly before the present loss of supply.
	HasPriorPassage(grid.SwitchIndex) bool
	// IsRepaired reports that a crew has cleared the segment since it lost supply.
	IsRepaired(grid.SegmentIndex) bool
	// IsRepairedSinceClose is IsRepaired, unless the repair preceded the pending close of the switch.
	IsRepairedSinceClose(grid.SwitchIndex, grid.SegmentIndex) bool
	// LostSimultaneously is LostTogether for segments that may belong to different incidents.
	LostSimultaneously(a, b grid.SegmentIndex) bool
	// LostTogether reports that two segments may have lost supply in the same trip.
	LostTogether(a, b grid.SegmentIndex) bool
}

// Verdict is the conclusion about one dead segment.
type Verdict uint8

// The verdicts.
const (
	// Pending: awaited indications could still place a fault here.
	Pending Verdict = iota
	// Healthy: the indications place no fault here.
	Healthy
	// Traversed: as Healthy, and its own boundary shows the current leaving it.
	Traversed
	// Provisional: its own indications are awaited, but those around it show that
	// no fault current entered, or that it passed through. Only a switch with a line test may energize it.
	Provisional
	// Unproved: no indication places a fault here, but a silent switch may
	// hide one, or a crew repaired another part of the zone. Only a switch
	// with a line test may energize it.
	Unproved
	// Faulted: its own boundary indications place a fault here.
	Faulted
	// Doubtful: as Faulted, but one wrong indicator nearby would explain that.
	Doubtful
	// InZone: a fault lies in a zone that unavailable indications cannot divide.
	InZone
)

// IsHealthy reports that the indications place no fault in the segment.
func (v Verdict) IsHealthy() bool { return v == Healthy || v == Traversed }

// Locator evaluates dead segments.
type Locator struct {
	model  *grid.Model
	walker *topology.Walker
}

// NewLocator returns a Locator for model.
func NewLocator(model *grid.Model) *Locator {
	return &Locator{model: model, walker: topology.NewWalker(model)}
}

// tally counts the indications around a segment or a zone.
type tally struct {
	in, out, awaited, unavailable int
	// unseenEntries counts switches through which fault current may have entered unreported.
	unseenEntries int
	// zoneEntries and zoneExits count the passages that cross the edge of the zone.
	zoneEntries, zoneExits int
	silentControllers      int
	// unreportedCloses counts silent switches that may have energized the segment since its repair.
	unreportedCloses int
	// blindSpots counts silent switches that may have moved, and so may hide a fault that tripped by itself.
	blindSpots int
	// awaitedReclosers and silentReclosers can have tripped only if current has entered the zone, at this loss or by a prior passage.
	awaitedReclosers, silentReclosers int
	hasPriorPassage                   bool
	repaired                          bool
	// isSupplyTraced means that the supply, and so any fault current, came through a reporting switch.
	isSupplyTraced bool
	// bordersRepair means that an in-doubt switch may join a repaired segment to this one.
	bordersRepair bool
}

func (t *tally) add(other tally) {
	t.in, t.out = t.in+other.in, t.out+other.out
	t.awaited, t.unavailable = t.awaited+other.awaited, t.unavailable+other.unavailable
	t.unseenEntries += other.unseenEntries
	t.zoneEntries, t.zoneExits = t.zoneEntries+other.zoneEntries, t.zoneExits+other.zoneExits
	t.blindSpots, t.silentControllers = t.blindSpots+other.blindSpots, t.silentControllers+other.silentControllers
	t.awaitedReclosers, t.silentReclosers = t.awaitedReclosers+other.awaitedReclosers, t.silentReclosers+other.silentReclosers
	t.isSupplyTraced = t.isSupplyTraced || other.isSupplyTraced
	t.repaired = t.repaired || other.repaired || other.bordersRepair
}

func (t tally) isComplete() bool { return t.awaited+t.unavailable == 0 }

// Locate returns a verdict for each of the dead segments in area, which must
// include every dead neighbour of its members.
func (l *Locator) Locate(evidence Evidence, area []grid.SegmentIndex) map[grid.SegmentIndex]Verdict {
	tallies := make(map[grid.SegmentIndex]tally, len(area))
	for _, segment := range area {
		tallies[segment] = l.countIndications(evidence, segment)
	}
	// The indicator at a zone's entry can miss a prior passage, so one anywhere in area counts for every zone.
	hasPriorPassage := slices.ContainsFunc(area, func(segment grid.SegmentIndex) bool { return tallies[segment].hasPriorPassage })
	verdicts := make(map[grid.SegmentIndex]Verdict, len(area))
	for _, segment := range area {
		if _, decided := verdicts[segment]; decided {
			continue
		}
		zone := l.findZone(evidence, segment)
		total := tally{hasPriorPassage: hasPriorPassage}
		for _, member := range zone {
			total.add(tallies[member])
		}
		for _, member := range zone {
			verdicts[member] = judgeSegment(tallies[member], total)
		}
	}
	for _, segment := range area {
		if tallies[segment].zoneEntries > 0 && verdicts[segment] == Pending {
			l.markFaultPaths(evidence, segment, tallies, verdicts)
		}
		if own := tallies[segment]; own.isComplete() && own.out > 0 && own.in == 0 {
			l.markDoubtful(evidence, segment, tallies, verdicts)
		}
	}
	return verdicts
}

func (l *Locator) countIndications(evidence Evidence, segment grid.SegmentIndex) tally {
	counts := tally{repaired: evidence.IsRepaired(segment), isSupplyTraced: evidence.IsSupplyTraced(segment)}
	for _, sw := range l.model.Segments[segment].Switches {
		passage := evidence.GetPassage(sw, segment)
		isOnEdge := passage > NoPassage && !l.joinsZone(evidence, sw, l.model.Switches[sw].Across(segment))
		switch passage {
		case In:
			counts.in++
			if isOnEdge {
				counts.zoneEntries++
			}
		case Out:
			counts.out++
			if isOnEdge {
				counts.zoneExits++
			}
		case Awaited:
			counts.awaited++
		case Unavailable:
			counts.unavailable++
			if l.model.Switches[sw].Remote {
				counts.silentControllers++
			}
		}
		if passage > Unavailable {
			counts.hasPriorPassage = counts.hasPriorPassage || evidence.HasPriorPassage(sw)
			continue
		}
		if passage == Unavailable && evidence.IsInDoubt(sw) {
			counts.unreportedCloses++
			far := l.model.Switches[sw].Across(segment)
			counts.bordersRepair = counts.bordersRepair || evidence.IsDead(far) && evidence.IsRepairedSinceClose(sw, far)
		}
		device := &l.model.Switches[sw]
		switch far := device.Across(segment); {
		case l.IsLateralTap(sw) && evidence.IsDead(far) && evidence.IsClosed(sw):
		case passage == Unavailable && evidence.IsDead(far) && evidence.IsInDoubt(sw) && l.isOnlyEntry(evidence, far, sw):
			counts.zoneExits++
			counts.blindSpots++
		case passage == Unavailable && evidence.IsDead(far) && evidence.IsInDoubt(sw) && !l.mayHaveFed(evidence, far, sw):
			counts.blindSpots++
		// An awaited recloser may have tripped for a fault of its own before this loss.
		case !evidence.IsDead(far) || !evidence.IsClosed(sw) || passage == Awaited && device.IsProtective() && evidence.MayFollowTrip(sw):
			if passage == Unavailable && evidence.IsUnlikelyEntry(sw, segment) {
				counts.blindSpots++
			} else {
				counts.unseenEntries++
			}
		case device.IsProtective() && passage == Awaited:
			counts.awaitedReclosers++
		case device.IsProtective() && evidence.MayFollowTrip(sw):
			counts.blindSpots++
		case device.IsProtective():
			counts.silentReclosers++
		}
	}
	return counts
}

// scanOtherSwitches reports whether fault current may have entered segment, and whether
// it has left segment, through a switch other than except.
func (l *Locator) scanOtherSwitches(evidence Evidence, segment grid.SegmentIndex, except grid.SwitchIndex) (mayHaveEntered, hasLeft bool) {
	for _, sw := range l.model.Segments[segment].Switches {
		switch passage := evidence.GetPassage(sw, segment); {
		case sw == except:
		case passage == Out:
			hasLeft = true
		case passage != NoPassage:
			mayHaveEntered = true
		}
	}
	return mayHaveEntered, hasLeft
}

// mayHaveFed reports whether the other switches of a dead segment leave it possible
// that fault current entered it and left only through the switch except.
func (l *Locator) mayHaveFed(evidence Evidence, segment grid.SegmentIndex, except grid.SwitchIndex) bool {
	mayHaveEntered, hasLeft := l.scanOtherSwitches(evidence, segment, except)
	return mayHaveEntered && !hasLeft
}

// isOnlyEntry reports that fault current left a dead segment, and can have entered it only through entry.
func (l *Locator) isOnlyEntry(evidence Evidence, segment grid.SegmentIndex, entry grid.SwitchIndex) bool {
	mayHaveEntered, hasLeft := l.scanOtherSwitches(evidence, segment, entry)
	return hasLeft && !mayHaveEntered && evidence.LostSimultaneously(segment, l.model.Switches[entry].Across(segment))
}

// findZone returns the dead segments that missing indications join to segment.
func (l *Locator) findZone(evidence Evidence, segment grid.SegmentIndex) []grid.SegmentIndex {
	return l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool { return l.joinsZone(evidence, sw, far) }, segment).Segments
}

func (l *Locator) joinsZone(evidence Evidence, sw grid.SwitchIndex, far grid.SegmentIndex) bool {
	return evidence.IsDead(far) && evidence.IsClosed(sw) &&
		min(evidence.GetPassage(sw, l.model.Switches[sw].Across(far)), evidence.GetPassage(sw, far)) <= Unavailable
}

func judgeSegment(own, zone tally) Verdict {
	if zone.isSupplyTraced && zone.awaited == 0 {
		zone.blindSpots, zone.unseenEntries = zone.blindSpots+zone.unseenEntries, 0
	}
	entered := zone.in+zone.unseenEntries+zone.out-zone.zoneExits > 0 || zone.hasPriorPassage && zone.awaitedReclosers > 0
	if entered || zone.hasPriorPassage {
		zone.blindSpots += zone.silentReclosers
	}
	isFaultZone := entered && zone.zoneExits < max(1, zone.zoneEntries)
	switch {
	case own.repaired && own.unreportedCloses > 0:
		return Unproved
	case own.out > 0:
		return Traversed
	case own.repaired || own.isComplete() && own.in == 0:
		return Healthy
	case own.isComplete():
		return Faulted
	case zone.awaited > 0 && entered:
		return Pending
	case zone.awaited > 0:
		return Provisional
	case isFaultZone && !zone.repaired:
		return InZone
	// A second fault of the same trip may lie on a branch behind a silent controller.
	case isFaultZone || zone.blindSpots > 0 || entered && own.in == 0 && zone.silentControllers > 0:
		return Unproved
	default:
		return Healthy
	}
}

// markFaultPaths handles a segment that current entered. If it left the zone beyond sectionalizers
// whose reports are awaited, it passed through them, and the segments between need not wait.
func (l *Locator) markFaultPaths(evidence Evidence, entry grid.SegmentIndex, tallies map[grid.SegmentIndex]tally, verdicts map[grid.SegmentIndex]Verdict) {
	// An awaited recloser may have tripped earlier, for the fault beyond it.
	tree := l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return l.joinsZone(evidence, sw, far) && !l.model.Switches[sw].IsProtective()
	}, entry)
	for _, segment := range tree.Segments {
		if tallies[segment].zoneExits == 0 || !evidence.LostTogether(entry, segment) {
			continue
		}
		for _, sw := range l.walker.TracePath(tree, segment) {
			if segment = l.model.Switches[sw].Across(segment); verdicts[segment] == Pending {
				verdicts[segment] = Provisional
			}
		}
	}
}

// markDoubtful handles a segment that current left but never entered. Either the
// indicators toward the source missed it, or one away from the source is false.
// Each error fakes a fault at the nearest segment that shows current entering.
func (l *Locator) markDoubtful(evidence Evidence, origin grid.SegmentIndex, tallies map[grid.SegmentIndex]tally, verdicts map[grid.SegmentIndex]Verdict) {
	unflagged := l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return evidence.IsDead(far) && !evidence.IsBarrier(sw, far) && evidence.LostTogether(origin, far) && tallies[far].in+tallies[far].out == 0
	}, origin).Segments
	for segment, verdict := range verdicts {
		if verdict != Faulted && verdict != InZone || !evidence.LostTogether(origin, segment) ||
			!slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
				return !evidence.IsBarrier(sw, segment) && slices.Contains(unflagged, l.model.Switches[sw].Across(segment))
			}) {
			continue
		}
		if verdict == Faulted {
			verdicts[segment] = Doubtful
			continue
		}
		for _, member := range l.findZone(evidence, segment) {
			if verdicts[member] == InZone {
				verdicts[member] = Unproved
			}
		}
	}
}
