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
	return b.isFinal && b.conducts && len(b.passages) == 1 && len(b.reversed) == 0 && b.passages[0].age <= e.settings.SenseTime
}

// countReportedPassages returns the count at l, or the zero value if l may belong to a loop or to several trips.
func (e *Estimate) countReportedPassages(l *loss) (count PartialCount) {
	for i := range l.borders {
		switch b := &l.borders[i]; {
		case b.hasNoPassage():
		case b.device.Remote && !b.isReported:
			count.UnreportedAddresses = append(count.UnreportedAddresses, uint32(e.model.GetAddress(b.index)))
		case e.hasSinglePassage(b) && b.isLastEntry() && !count.HasSingleEntry:
			count.HasSingleEntry = true
		default:
			return PartialCount{}
		}
	}
	if l.phase == 0 || len(count.UnreportedAddresses) == 0 || e.mayHaveLoop(l) {
		return PartialCount{}
	}
	return count
}

// isClearedByLateReports reports that every switch that f lacked has reported l, and that
// current never entered the segment, or entered once and left. f may be nil.
func (e *Estimate) isClearedByLateReports(l *loss, f *CarriedFinding) bool {
	if f == nil || !f.CanClear || len(f.UnreportedAddresses) == 0 || !isFirstLoss(l, f) || len(l.segment.handCloses) > 0 {
		return false
	}
	hasEntry, hasExit, reportCount := f.HasSingleEntry, false, 0
	for i := range l.borders {
		b := &l.borders[i]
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
	return reportCount == len(f.UnreportedAddresses) && hasEntry == hasExit
}
