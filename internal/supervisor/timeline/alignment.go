package timeline

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// misalignmentMargin is how long after a change a switch must still lack it to count as misaligned.
const misalignmentMargin = time.Second

// IsCurrent reports that the record of sw shows the latest phase that any switch has recorded for segment, one of its
// sides.
func (l *Timeline) IsCurrent(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	return l.IsSource(segment) || l.GetTerminal(sw, segment).GetLastPhase() == l.GetSegment(segment).Phase
}

// IsMisaligned reports that the outage numbers of sw have fallen behind its neighbours', which only a wrong start of
// its record explains.
func (l *Timeline) IsMisaligned(sw grid.SwitchIndex) bool {
	for _, segment := range l.Model.Switches[sw].Segments {
		t := l.GetTerminal(sw, segment)
		if len(t.Events) == 0 || l.IsCurrent(sw, segment) {
			continue
		}
		missedAt := l.DatePhase(l.GetSegment(segment), t.GetLastPhase()+1)
		if l.IsBeforeBy(missedAt, l.DateRecordEnd(t.Switch), misalignmentMargin) {
			return true
		}
	}
	return false
}
