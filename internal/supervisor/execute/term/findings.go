package term

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// CarryFindings returns the records that keep every verdict and failed set if the events of the switches around seeds are dropped. It changes nothing.
func (t *Term) CarryFindings(seeds []grid.SegmentIndex) state.Findings {
	e, now := t.NewEstimate(), FromMS(RoundUpMS(t.Draft.LogTime(t.Now)))
	var findings state.Findings
	for _, segment := range e.ListDependentSegments(seeds) {
		if !t.UsesCounts {
			findings.Segments = append(findings.Segments, state.SegmentFinding{
				Segment: segment, Finding: encodeFinding(e.CarryFinding(segment, now)),
				AwaitsReports: e.GetVerdict(segment) == estimate.Pending || len(e.ListMissingReports(segment)) > 0,
			})
		}
		for index, set := range e.ListFailedSets(segment) {
			if !slices.ContainsFunc(findings.Tests, func(test *statepb.FailedTest) bool { return test.Id == set.ID }) {
				test := t.Draft.FailedTestsOf(segment)[index].CloneVT()
				test.Segments, test.Certain, test.Passed = state.ConvertIndexes[int32](set.Possible), state.ConvertIndexes[int32](set.Reached), state.ConvertIndexes[int32](set.Exonerated)
				for _, member := range set.Certain { // A change of the model may have cut the set in two.
					if !slices.Contains(set.Reached, member) {
						test.Certain = append(test.Certain, int32(member))
					}
				}
				findings.Tests = append(findings.Tests, test)
			}
		}
	}
	return findings
}

func encodeFinding(f *estimate.CarriedFinding) *statepb.Finding {
	if f == nil {
		return nil
	}
	return &statepb.Finding{
		Verdict: statepb.Finding_Verdict(f.Verdict), FirstOutage: f.FirstOutage, LastOutage: f.LastOutage, SupplyCount: uint32(f.SupplyCount),
		CanRise: f.CanRise, CanClear: f.CanClear, LogTimeMs: RoundUpMS(f.LogTime), Trippers: append([]int32(nil), state.ConvertIndexes[int32](f.Trippers)...),
		HasSingleEntry: f.HasSingleEntry, UnreportedAddresses: f.UnreportedAddresses, HasNoTrip: f.HasNoTrip,
	}
}

func decodeFinding(f *statepb.Finding) *estimate.CarriedFinding {
	if f == nil {
		return nil
	}
	return &estimate.CarriedFinding{
		Verdict: estimate.Verdict(f.Verdict), FirstOutage: f.FirstOutage, LastOutage: f.LastOutage, SupplyCount: int(f.SupplyCount),
		CanRise: f.CanRise, CanClear: f.CanClear, LogTime: FromMS(f.LogTimeMs), Trippers: state.ConvertIndexes[grid.SwitchIndex](f.Trippers),
		PartialCount: estimate.PartialCount{HasSingleEntry: f.HasSingleEntry, UnreportedAddresses: f.UnreportedAddresses}, HasNoTrip: f.HasNoTrip,
	}
}
