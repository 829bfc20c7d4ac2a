package modelchange

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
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
			merged.LastInterruption = other.LastInterruption.CloneVT()
		}
		if merged.HeldMs = max(merged.HeldMs, other.HeldMs); other.Origin == statepb.Origin_ORIGIN_UNEXPLAINED || other.Origin == statepb.Origin_ORIGIN_HOLD_SUSPENDED {
			merged.Origin = other.Origin
		}
		merged.Held, merged.Probed = merged.Held || other.Held, merged.Probed || other.Probed
		merged.Unpatrolled = merged.Unpatrolled || other.Unpatrolled
		merged.DeadBeforeMs = max(merged.DeadBeforeMs, other.DeadBeforeMs)
		merged.FaultFound = merged.FaultFound && other.FaultFound
		merged.RepairedWithoutFault = merged.RepairedWithoutFault && other.RepairedWithoutFault
		merged.ColdLoads = mergeColdLoads(merged.ColdLoads, other.ColdLoads)
		merged.MeasuredFactor = max(merged.MeasuredFactor, other.MeasuredFactor)
		merged.AssumedSupplyMs = max(merged.AssumedSupplyMs, other.AssumedSupplyMs)
		merged.MeasuredScale = max(merged.MeasuredScale, other.MeasuredScale)
		if other.LowLoad != nil && (merged.LowLoad == nil || other.LowLoad.Scale < merged.LowLoad.Scale) {
			merged.LowLoad = other.LowLoad.CloneVT()
		}
		merged.LossClocks = nil // Those of one predecessor may follow the loss of another.
		merged.RepairedMs = min(merged.RepairedMs, other.RepairedMs)
		merged.LostTestBeforeMs = max(merged.LostTestBeforeMs, other.LostTestBeforeMs)
		merged.LostTestAfterMs = min(merged.LostTestAfterMs, other.LostTestAfterMs)
		merged.RetestInterruptions = slices.Concat(merged.RetestInterruptions, other.RetestInterruptions)
	}
	c.convertRestriction(segment, merged)
	if !c.isReshaped[segment] {
		// A measurement is of power, so a higher nominal load does not raise it. A lower one lowers it only where it can be measured again.
		earlier, later := &c.base.Segments[predecessors[0]], &c.next.Segments[segment]
		if earlierKVA, laterKVA := math.Hypot(earlier.KW, earlier.KVAR), math.Hypot(later.KW, later.KVAR); laterKVA > earlierKVA || merged.Dead && laterKVA > 0 {
			merged.MeasuredScale *= earlierKVA / laterKVA
			if merged.LowLoad != nil {
				merged.LowLoad.Scale *= earlierKVA / laterKVA
			}
		}
		return merged
	}
	if merged.LowLoad != nil {
		merged.LowLoad.Scale *= c.getNominalLoadRatio(predecessors)
	}
	if getSeverity(merged.Condition) >= getSeverity(statepb.Condition_CONDITION_SUSPECT) {
		c.addNote("segment %q counts as faulted until its repair is reported", c.next.SegmentID(segment))
	}
	return merged
}

// getNominalLoadRatio returns the nominal load of predecessors over that of all their successors, or 1 if that is
// lower.
func (c *conversion) getNominalLoadRatio(predecessors []grid.SegmentIndex) float64 {
	var earlierKVA, laterKVA float64
	for _, segment := range predecessors {
		earlierKVA += math.Hypot(c.base.Segments[segment].KW, c.base.Segments[segment].KVAR)
	}
	for _, segment := range c.listSuccessors(state.ConvertIndexes[int32](predecessors)) {
		laterKVA += math.Hypot(c.next.Segments[segment].KW, c.next.Segments[segment].KVAR)
	}
	if laterKVA <= earlierKVA {
		return 1
	}
	return earlierKVA / laterKVA
}

// getLatestOutage returns the number of a segment's present outage or, if it is live, of its last.
func getLatestOutage(record *statepb.Segment) uint32 {
	if record.Dead {
		return record.OutageCount + 1
	}
	return record.OutageCount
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
