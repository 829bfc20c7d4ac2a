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
	o.assumeLostTestInUnloggedOutages(beforeMS)
	for _, segment := range o.Draft.DeadSegments() {
		if o.assumeLostTest(segment, beforeMS); !isRestore {
			o.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.LostTestAfterMs = 0 })
		}
	}
}

// assumeLostTestInUnloggedOutages has startOutage call assumeLostTest for each outage that may precede beforeMS.
func (o *Observer) assumeLostTestInUnloggedOutages(beforeMS uint64) {
	if o.Draft.Policy().LostTestBeforeMs < beforeMS {
		o.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.LostTestBeforeMs = beforeMS })
	}
}

const (
	// maxAssumedFeederCount bounds the extent of the test that is assumed for a silent recloser.
	maxAssumedFeederCount = 8
	// lostTestMarginMS lets the reclosers that fall silent together share one change of each record.
	lostTestMarginMS = 10_000
)

// limitAssumedExtent ends a wide test at the unverified switches, and assumes a lost test in the segments beyond them.
// After a restore, silent ties can join a whole outage, and each of its silent reclosers would need a test of all of it.
func (o *Observer) limitAssumedExtent(test *statepb.FailedTest) {
	extent, feeders := map[grid.SegmentIndex]bool{}, map[grid.FeederIndex]bool{}
	for _, member := range test.Segments {
		extent[grid.SegmentIndex(member)], feeders[o.Model.Segments[member].Feeder] = true, true
	}
	if len(feeders) <= maxAssumedFeederCount {
		return
	}
	kept := o.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		record := o.Draft.Switch(sw)
		return extent[far] && int32(sw) != test.Switch && (record.Closed || !record.Unverified)
	}, grid.SegmentIndex(test.Segments[0])).Segments
	for _, segment := range kept {
		delete(extent, segment)
	}
	isKept := func(member int32) bool { return !extent[grid.SegmentIndex(member)] }
	whole := test.Segments
	test.Segments = nil
	for _, member := range whole {
		switch segment := grid.SegmentIndex(member); {
		case isKept(member):
			test.Segments = append(test.Segments, member)
		case !o.Draft.IsDead(segment):
			o.assumeLostTestInUnloggedOutages(test.SettledMs)
		case o.Draft.Segment(segment).LostTestBeforeMs < test.SettledMs || o.revocableLostTests[segment]:
			o.assumeLostTest(segment, test.SettledMs+lostTestMarginMS)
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
