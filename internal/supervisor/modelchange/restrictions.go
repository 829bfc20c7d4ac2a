package modelchange

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func getVerdict(restriction *statepb.Restriction) statepb.Restriction_Verdict {
	return max(restriction.GetCounted(), restriction.GetImposed())
}

// losesCounts reports that a segment of the base model, or one beside it, is reshaped, or that the equipment of a
// switch in its dead area changes. Its counts then mean nothing.
func (c *conversion) losesCounts(earlier grid.SegmentIndex) bool {
	return c.isRecounted[earlier] || slices.ContainsFunc(c.base.Segments[earlier].Switches, func(sw grid.SwitchIndex) bool {
		return slices.ContainsFunc(c.base.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool {
			return slices.ContainsFunc(c.successors[side], func(later grid.SegmentIndex) bool { return c.isReshaped[later] })
		})
	})
}

// checkRestriction refuses to drop the counts of a dead segment while missing reports could locate a fault in it.
func (c *conversion) checkRestriction(segment grid.SegmentIndex) {
	if !c.losesCounts(segment) {
		return
	}
	switch id := c.base.SegmentID(segment); c.current.Segment(segment).Restriction.GetCounted() {
	case statepb.Restriction_VERDICT_PENDING, statepb.Restriction_VERDICT_PROVISIONAL:
		c.addObstacle("the reports on the outage of segment %q are still arriving; try again in a few seconds", id)
	case statepb.Restriction_VERDICT_UNPROVED, statepb.Restriction_VERDICT_IN_ZONE:
		c.addObstacle("segment %q may hold a fault, and a switch around it is silent or has no controller; "+
			"report its repair first, or restore any failed radio", id)
	default:
	}
}

// convertRestriction gives merged, a copy of the record of the first predecessor of segment, the highest verdict of all
// predecessors. Where the counts are lost, that verdict is imposed.
func (c *conversion) convertRestriction(segment grid.SegmentIndex, merged *statepb.Segment) {
	predecessors := c.predecessors[segment]
	// The next leader would otherwise doubt the segment for a supply near it, which the dropped events have ruled out.
	clearMS := uint64(math.MaxUint64)
	for _, predecessor := range predecessors {
		clearMS = min(clearMS, c.events.GetClearTime(predecessor))
	}
	merged.ProvedMs = max(merged.ProvedMs, clearMS)
	if !c.isReshaped[segment] && !c.losesCounts(predecessors[0]) {
		for index, sw := range merged.Restriction.GetTrippers() {
			if merged.Restriction.Trippers[index] = int32(c.switches[sw]); c.switches[sw] == grid.None {
				merged.Restriction.Trippers = nil // The verdict then holds for every supply.
				break
			}
		}
		return
	}
	imposed := &statepb.Restriction{}
	for _, predecessor := range predecessors {
		record := c.current.Segment(predecessor)
		imposed.Imposed = max(imposed.Imposed, getVerdict(record.Restriction))
		imposed.ImposedMs = max(imposed.ImposedMs, record.Restriction.GetImposedMs(), record.Restriction.GetRaisedMs())
		if verdict, isDoubted := c.sensorVerdicts[predecessor]; isDoubted {
			imposed.Imposed = max(imposed.Imposed, verdict)
			imposed.ImposedMs = max(imposed.ImposedMs, record.DeadBeforeMs, record.ProvedMs, record.RepairedMs+1)
		}
		merged.UntestedSupplyCount = max(merged.UntestedSupplyCount, record.UntestedSupplyCount)
		merged.ProvedMs = max(merged.ProvedMs, record.ProvedMs)
	}
	merged.SettledOutage = max(merged.SettledOutage, merged.Restriction.GetLastOutage())
	if merged.Restriction = nil; imposed.Imposed != statepb.Restriction_VERDICT_CLEAR {
		merged.Restriction = imposed
	}
}
