package migrate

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
	merged.Index, merged.Finding = int32(segment), c.convertTrippers(c.getFinding(predecessors[0]))
	for _, predecessor := range predecessors[1:] {
		other := c.current.Segment(predecessor)
		if getSeverity(other.Condition) > getSeverity(merged.Condition) {
			merged.Condition = other.Condition
		}
		if other.DeadSinceWallMs < merged.DeadSinceWallMs {
			merged.DeadSinceWallMs, merged.Incident = other.DeadSinceWallMs, other.Incident
		}
		if merged.HeldMs = max(merged.HeldMs, other.HeldMs); other.Origin == statepb.Origin_ORIGIN_UNEXPLAINED || other.Origin == statepb.Origin_ORIGIN_HOLD_SUSPENDED {
			merged.Origin = other.Origin
		}
		merged.Held, merged.Probed = merged.Held || other.Held, merged.Probed || other.Probed
		merged.Unpatrolled = merged.Unpatrolled || other.Unpatrolled
		merged.FaultFound = merged.FaultFound && other.FaultFound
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
	if merged.Finding = c.mergeFindings(predecessors, merged); getSeverity(merged.Condition) >= getSeverity(statepb.Condition_CONDITION_SUSPECT) {
		c.addNote("segment %q counts as faulted until its repair is reported", c.next.SegmentID(segment))
	}
	return merged
}

// getNominalLoadRatio returns the nominal load of predecessors over that of all their successors, or 1 if that is lower.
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

func (c *conversion) getFinding(earlier grid.SegmentIndex) *statepb.Finding {
	if finding, isCarried := c.findings[earlier]; isCarried {
		return finding
	}
	return c.current.Segment(earlier).Finding
}

// convertTrippers returns finding with the indexes of the next model. If one of its switches is removed, the verdict holds for every supply.
func (c *conversion) convertTrippers(finding *statepb.Finding) *statepb.Finding {
	finding = finding.CloneVT()
	for index, sw := range finding.GetTrippers() {
		if finding.Trippers[index] = int32(c.switches[sw]); c.switches[sw] == grid.None {
			finding.Trippers = nil
			break
		}
	}
	return finding
}

// getLatestOutage returns the number of a segment's present outage or, if it is live, of its last.
func getLatestOutage(record *statepb.Segment) uint32 {
	if record.Dead {
		return record.OutageCount + 1
	}
	return record.OutageCount
}

// mergeFindings returns the finding of a reshaped segment. No event reaches back to its outage, so none can clear it.
func (c *conversion) mergeFindings(predecessors []grid.SegmentIndex, record *statepb.Segment) *statepb.Finding {
	if !record.Dead || c.current.Policy().HasRestrictions {
		return c.findRetainedFinding(predecessors)
	}
	merged := &statepb.Finding{FirstOutage: getLatestOutage(record), LastOutage: getLatestOutage(record)}
	for _, predecessor := range predecessors {
		finding := c.getFinding(predecessor)
		if finding == nil { // No loss of voltage explains its outage.
			finding = &statepb.Finding{Verdict: statepb.Finding_VERDICT_UNPROVED, CanRise: true, LogTimeMs: c.Entry.LogTimeMs + 1}
		}
		merged.Verdict, merged.SupplyCount = max(merged.Verdict, finding.Verdict), max(merged.SupplyCount, finding.SupplyCount)
		merged.CanRise, merged.LogTimeMs = merged.CanRise || finding.CanRise, max(merged.LogTimeMs, finding.LogTimeMs)
	}
	return merged
}

// findRetainedFinding returns the latest unrepaired finding that a closed mark has left on one of the live predecessors, or nil.
func (c *conversion) findRetainedFinding(predecessors []grid.SegmentIndex) (latest *statepb.Finding) {
	for _, predecessor := range predecessors {
		if f := c.getFinding(predecessor); f.GetVerdict() == statepb.Finding_VERDICT_UNPROVED && f.LastOutage == 0 && !f.HasNoTrip &&
			f.LogTimeMs > max(latest.GetLogTimeMs(), c.current.Segment(predecessor).RepairedMs) {
			latest = &statepb.Finding{Verdict: f.Verdict, LogTimeMs: f.LogTimeMs}
		}
	}
	return latest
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
