package migrate

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// getSeverity orders conditions by how much they forbid.
func getSeverity(condition statepb.Condition) int {
	return slices.Index([]statepb.Condition{
		statepb.Condition_CONDITION_REPAIRED, statepb.Condition_CONDITION_NONE, statepb.Condition_CONDITION_DOUBTFUL,
		statepb.Condition_CONDITION_SUSPECT, statepb.Condition_CONDITION_FAULTED,
	}, condition)
}

// mergeSegments gives a segment the most restrictive value, field by field, of its
// predecessors, which are all dead or all live.
func (c *conversion) mergeSegments(segment grid.SegmentIndex) *statepb.Segment {
	predecessors := c.predecessors[segment]
	if len(predecessors) == 0 {
		return &statepb.Segment{Index: int32(segment)}
	}
	merged := c.current.Segment(predecessors[0]).CloneVT()
	merged.Index = int32(segment)
	for _, predecessor := range predecessors[1:] {
		other := c.current.Segment(predecessor)
		if getSeverity(other.Condition) > getSeverity(merged.Condition) {
			merged.Condition = other.Condition
		}
		if other.DeadSinceWallMs < merged.DeadSinceWallMs {
			merged.DeadSinceWallMs, merged.Incident = other.DeadSinceWallMs, other.Incident
		}
		merged.Held, merged.Probed = merged.Held || other.Held, merged.Probed || other.Probed
		merged.Generation, merged.TripCount = max(merged.Generation, other.Generation), max(merged.TripCount, other.TripCount)
		merged.ColdLoads = mergeColdLoads(merged.ColdLoads, other.ColdLoads)
		merged.AdmittedColdFactor = max(merged.AdmittedColdFactor, other.AdmittedColdFactor)
		merged.MeasuredFactor = max(merged.MeasuredFactor, other.MeasuredFactor)
		merged.RepairedMs, merged.RepairedWallMs = min(merged.RepairedMs, other.RepairedMs), min(merged.RepairedWallMs, other.RepairedWallMs)
		merged.TestedEventMs, merged.PassedTests = min(merged.TestedEventMs, other.TestedEventMs), nil
		merged.RepairedVersion = min(merged.RepairedVersion, other.RepairedVersion)
	}
	if !c.isReshaped[segment] {
		return merged
	}
	// A generation above 0 voids the statuses sampled before the change as evidence.
	merged.Generation++
	merged.SuspectLosses = nil
	// The controllers of one predecessor did not measure the outages of the others.
	merged.Losses, merged.RepairClocks = nil, nil
	for i, cold := range merged.ColdLoads {
		merged.ColdLoads[i] = &statepb.ColdLoad{Factor: cold.Factor, UntilMs: cold.UntilMs}
	}
	if merged.Condition == statepb.Condition_CONDITION_SUSPECT {
		// Indications can withdraw a suspicion, but those of the new boundary are not about this fault.
		merged.Condition = statepb.Condition_CONDITION_FAULTED
	}
	if merged.Condition == statepb.Condition_CONDITION_FAULTED {
		c.addNote("segment %q counts as faulted until its repair is reported", c.next.SegmentID(segment))
	}
	return merged
}

// mergeColdLoads keeps the multipliers that no other exceeds in both factor and duration.
func mergeColdLoads(a, b []*statepb.ColdLoad) (merged []*statepb.ColdLoad) {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y *statepb.ColdLoad) int {
		return cmp.Or(cmp.Compare(y.Factor, x.Factor), cmp.Compare(y.UntilMs, x.UntilMs))
	})
	for _, cold := range all {
		if len(merged) == 0 || cold.UntilMs > merged[len(merged)-1].UntilMs {
			merged = append(merged, cold)
		}
	}
	return merged
}
