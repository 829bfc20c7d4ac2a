package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// The extent of a failed line test is derived from events, so the entry that drops any first logs that extent.

func (o *Observer) putChangedTests(tests []*statepb.FailedTest) {
	for _, test := range tests {
		isSame := func(logged *statepb.FailedTest) bool {
			return logged.Id == test.Id && logged.CabinetMs == test.CabinetMs &&
				slices.Equal(logged.Passed, test.Passed) &&
				slices.Equal(logged.Segments, test.Segments) &&
				slices.Equal(logged.Certain, test.Certain)
		}
		if !slices.ContainsFunc(o.Draft.FailedTestsOf(grid.SegmentIndex(test.Segments[0])), isSame) {
			o.Draft.PutFailedTest(test)
		}
	}
}

// recordExtentsBeforeMark precedes a person's report of the position of sw. An unanswered test may have yet to happen,
// so no segment is logged as reached by it.
func (o *Observer) recordExtentsBeforeMark(sw grid.SwitchIndex) {
	tests := o.ListTestExtents(o.Model.Switches[sw].Segments[:])
	for _, test := range tests {
		if o.Draft.IsClosed(sw) &&
			!o.Draft.IsUnsettled(sw) { // Nothing dates that open, so it may have preceded the test.
			near := o.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
				return other != sw && slices.Contains(test.Certain, int32(far)) &&
					(o.Draft.IsClosed(other) || !o.Model.Switches[other].NormallyOpen)
			}, grid.SegmentIndex(test.Segments[0])).Segments
			test.Certain = state.ConvertIndexes[int32](near)
		}
	}
	o.putChangedTests(slices.DeleteFunc(tests, (*statepb.FailedTest).GetAssumed))
}

// recordExoneratedSegments follows a closed mark of sw, which may extend the failed tests beside it. The proofs for the
// added segments rest on time bounds that widen with age, so they are logged at once.
func (o *Observer) recordExoneratedSegments(sw grid.SwitchIndex) {
	for _, side := range o.Model.Switches[sw].Segments {
		tests := slices.Clone(o.Draft.FailedTestsOf(side))
		for index, set := range o.NewEstimate().ListFailedSets(side) {
			test := tests[index].CloneVT()
			for _, member := range set.Exonerated {
				if !slices.Contains(set.Segments, member) && !slices.Contains(set.Passed, member) {
					test.Passed = append(test.Passed, int32(member))
				}
			}
			if !test.Assumed && len(test.Passed) > len(tests[index].Passed) {
				o.Draft.PutFailedTest(test)
			}
		}
	}
}

// recordExtentsBeforeRestart precedes the replacement of the whole record of sw, and of its clock.
func (o *Observer) recordExtentsBeforeRestart(sw grid.SwitchIndex) {
	tests := o.ListTestExtents(o.Model.Switches[sw].Segments[:])
	if o.Draft.Switch(sw).Unverified &&
		(o.Draft.Policy().UnprovedFrom == 0 || o.MayTestLine(sw) && !o.IsLogProvedComplete()) {
		o.assumeLostTestBy(sw)
	}
	for _, test := range tests {
		if grid.SwitchIndex(test.Switch) == sw {
			test.CabinetMs = 0
		}
	}
	o.putChangedTests(tests)
}

// RecordPassedSegments logs, before a repair of segment, in which failed tests it has since had a lasting supply. Its
// repair does not explain those.
func (o *Observer) RecordPassedSegments(segment grid.SegmentIndex) {
	tests := o.Draft.FailedTestsOf(segment)
	for index, set := range o.NewEstimate().ListFailedSets(segment) {
		if slices.Contains(set.Exonerated, segment) && !slices.Contains(set.Passed, segment) {
			test := tests[index].CloneVT()
			test.Passed = append(test.Passed, int32(segment))
			o.Draft.PutFailedTest(test)
		}
	}
}

// listFinalFailedSets returns the ID and Possible of each failed set beside sw whose extent is final. It changes nothing.
func (o *Observer) listFinalFailedSets(sw grid.SwitchIndex) (sets []*estimate.FailedSet) {
	e := o.NewEstimate()
	for _, segment := range o.Model.Switches[sw].Segments {
		for _, set := range e.ListFailedSets(segment) {
			if e.IsExtentFinal(set) {
				sets = append(
					sets,
					&estimate.FailedSet{Test: estimate.Test{ID: set.ID}, Possible: slices.Clone(set.Possible)},
				)
			}
		}
	}
	return sets
}

// exonerateUnreachedSegments follows the replacement of a record, whose clock may have ordered a test against a close by hand.
// A segment that only the loss of that order adds to one of finalSets is logged as unable to have failed the test.
func (o *Observer) exonerateUnreachedSegments(finalSets []*estimate.FailedSet) {
	for _, final := range finalSets {
		tests := o.Draft.FailedTestsOf(final.Possible[0])
		index := slices.IndexFunc(tests, func(test *statepb.FailedTest) bool { return test.Id == final.ID })
		if index < 0 {
			continue
		}
		test := tests[index].CloneVT()
		for _, member := range o.NewEstimate().ListFailedSets(final.Possible[0])[index].Possible {
			if !slices.Contains(final.Possible, member) && !slices.Contains(test.Passed, int32(member)) {
				test.Passed = append(test.Passed, int32(member))
			}
		}
		if len(test.Passed) > len(tests[index].Passed) {
			o.Draft.PutFailedTest(test)
		}
	}
}

// listLocatedByTests returns the segments in which a failed test beside sw has located a fault. It changes nothing.
func (o *Observer) listLocatedByTests(sw grid.SwitchIndex) (located []grid.SegmentIndex) {
	e := o.NewEstimate()
	for _, side := range o.Model.Switches[sw].Segments {
		for _, set := range e.ListFailedSets(side) {
			for _, suspect := range set.Suspects {
				if !o.Draft.Laterals.Contains(suspect) && e.HasFailedAlone(suspect) {
					located = append(located, suspect)
				}
			}
		}
	}
	return located
}

// keepLocatedFaults follows the replacement of a record, whose loss may widen a failed test beyond one zone. Missing
// evidence lowers no located fault, so it imposes that verdict on each of located that has lost it.
func (o *Observer) keepLocatedFaults(located []grid.SegmentIndex) {
	for _, segment := range located {
		if e := o.NewEstimate(); e.IsSuspect(segment) && !e.HasFailedAlone(segment) {
			o.markInZone(segment)
		}
	}
}
