package estimate

import "slices"

// PartialCount holds the passages around one segment at a loss that some of its switches have not reported.
// Their reports can then complete the count without the events of the others. The zero value allows no count.
type PartialCount struct {
	// HasSingleEntry means that the other switches flagged one entry. Otherwise they flagged no passage.
	HasSingleEntry bool
	// UnreportedAddresses identifies the missing switches, whose indexes a change of the model may shift.
	UnreportedAddresses []uint32
}

// hasNoPassage reports a border that certainly carried no fault current.
func (b *border) hasNoPassage() bool {
	return (b.isFinal || !b.device.Remote) && b.isIndicated() && len(b.passages) == 0 && !b.hasJustTripped
}

// hasSinglePassage reports a full report with one passage, which the switch of b sensed together with its loss.
func (e *Estimate) hasSinglePassage(b *border) bool {
	return len(b.passages) == 1 && e.hasSingleRecentPassage(b)
}

// hasSingleRecentPassage is hasSinglePassage, apart from passages that preceded the loss by more than getRecentTripTime.
func (e *Estimate) hasSingleRecentPassage(b *border) bool {
	return b.isFinal && b.conducts && len(b.passages) > 0 && len(b.reversed) == 0 && b.passages[0].age <= e.settings.SenseTime &&
		(len(b.passages) == 1 || b.passages[1].age > e.getRecentTripTime())
}

// listCountedLosses returns the losses whose borders a count for l covers. An unmeasured segment
// has no indicator, so it shares those of the segments that unmoved switches with no controller join to it.
func (e *Estimate) listCountedLosses(l *loss) []*loss {
	node, _ := e.collectZone(l, func(b *border) bool {
		return l.segment.phase == unmeasured && !b.device.Remote && b.Sighting == nil && !b.MayHaveTripped && e.isUnmovedSince(b.switchState, e.getLossStamp(l))
	})
	return node
}

// countReportedPassages returns the count at l, or the zero value if l may belong to a loop or to several trips.
func (e *Estimate) countReportedPassages(l *loss) (count PartialCount) {
	node := e.listCountedLosses(l)
	// If no switch inside can trip, all of node stayed live after any earlier passage.
	canTripInside := containsBorder(node, func(b border) bool { return b.device.IsProtective() && b.leadsInto(node) })
	for _, member := range node {
		for i := range member.borders {
			switch b := &member.borders[i]; {
			case b.hasNoPassage(), !b.device.Remote && b.leadsInto(node):
			case b.device.Remote && !b.isReported:
				count.UnreportedAddresses = append(count.UnreportedAddresses, uint32(e.model.GetAddress(b.index)))
			case (e.hasSinglePassage(b) || !canTripInside && e.hasSingleRecentPassage(b)) && b.isLastEntry() && !count.HasSingleEntry:
				count.HasSingleEntry = true
			default:
				return PartialCount{}
			}
		}
	}
	if l.phase == 0 && (l.segment.phase != unmeasured || l.origin == nil) || len(count.UnreportedAddresses) == 0 || e.mayHaveLoop(l) {
		return PartialCount{}
	}
	return count
}

// isClearedByLateReports reports that every switch that f lacked has reported l, and that
// current never entered the counted segments, or entered once and left. f may be nil.
func (e *Estimate) isClearedByLateReports(l *loss, f *CarriedFinding) bool {
	if f == nil || !f.CanClear || len(f.UnreportedAddresses) == 0 || len(l.segment.handCloses) > 0 {
		return false
	}
	hasEntry, hasExit, reportCount := f.HasSingleEntry, false, 0
	for _, member := range e.listCountedLosses(l) {
		// Only the finding that was carried together with f numbers the outage that f counted.
		if own := e.records.GetSegmentRecord(member.segment.index).Carried; own == nil || own.LogTime != f.LogTime || !isFirstLoss(member, own) {
			continue
		}
		for i := range member.borders {
			b := &member.borders[i]
			switch {
			case !b.device.Remote || !slices.Contains(f.UnreportedAddresses, uint32(e.model.GetAddress(b.index))):
				continue
			case b.hasNoPassage():
			case !e.hasSinglePassage(b) || b.isLastEntry() && hasEntry:
				return false
			case b.isLastEntry():
				hasEntry = true
			default:
				hasExit = true
			}
			reportCount++
		}
	}
	return reportCount == len(f.UnreportedAddresses) && hasEntry == hasExit
}
