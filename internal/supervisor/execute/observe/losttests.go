package observe

import (
	"maps"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A failed line test changes no voltage, so only the log and one event of its switch record it. If the entry is lost,
// that event may be overwritten, on a replaced cabinet, or behind a silent controller.

// AssumeLostTests follows a known loss of entries. Each outage that may have begun by now needs a line test or a later repair report.
// markDead applies that to the outages that are not logged yet.
// Only a restore shows where the lost entries begin.
func (o *Observer) AssumeLostTests(isRestore bool) {
	beforeMS := term.RoundUpMS(o.StampLogTime() + max(0, o.Since+o.GetCloseDelay()-o.Now))
	o.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.LostTestBeforeMs = beforeMS })
	for _, segment := range o.Draft.DeadSegments() {
		if o.assumeLostTest(segment, beforeMS); !isRestore {
			o.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.LostTestAfterMs = 0 })
		}
	}
}

// assumeLostTestBy covers the dead areas beside an unverified switch whose events cannot be read.
func (o *Observer) assumeLostTestBy(sw grid.SwitchIndex) {
	for _, side := range o.Model.Switches[sw].Segments {
		if !o.Draft.IsDead(side) {
			continue
		}
		for _, segment := range o.Walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return o.Draft.IsDead(far) }, side).Segments {
			isRevocable := o.Draft.Segment(segment).LostTestBeforeMs == 0 || o.revocableLostTests[segment]
			if o.assumeLostTest(segment, term.RoundUpMS(o.StampLogTime())); isRevocable {
				o.revocableLostTests[segment] = true
			}
		}
	}
}

// assumeLostTest logs that a line test of a dead segment may have failed before the log time beforeMS.
func (o *Observer) assumeLostTest(segment grid.SegmentIndex, beforeMS uint64) {
	delete(o.revocableLostTests, segment)
	o.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
		record.LostTestBeforeMs = max(record.LostTestBeforeMs, beforeMS)
		if record.Condition == statepb.Condition_CONDITION_REPAIRED && record.RepairedMs < beforeMS {
			record.Condition = statepb.Condition_CONDITION_NONE
		}
	})
	o.WakeSegment(segment)
}

// revokeLostTests ends this term's results of assumeLostTestBy once the log is proved to have lost no entry.
func (o *Observer) revokeLostTests() {
	if len(o.revocableLostTests) == 0 || !o.IsLogProvedComplete() {
		return
	}
	for _, segment := range slices.Sorted(maps.Keys(o.revocableLostTests)) {
		o.Draft.UpdateSegment(segment, clearLostTest)
		o.WakeSegment(segment)
	}
	clear(o.revocableLostTests)
}

func clearLostTest(record *statepb.Segment) { record.LostTestAfterMs, record.LostTestBeforeMs = 0, 0 }
