package restore

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// The planner gives an allowance to the highest priority within one area. Where other areas may need it more, a
// decision only bids for its pickups, and plans those that an auction has awarded. journal/allowance-auctions.md has
// the alternatives.

// pickupBlock is a connected part of a planned pickup that is awarded as a whole.
type pickupBlock struct {
	segments []grid.SegmentIndex
	source   grid.SourceIndex
	// parent supplies it, or is nil if that is live.
	parent *pickupBlock
	// kw is what it adds to its source, and utilityKW to the utility. The priority is weight over nominalKW.
	kw, utilityKW, nominalKW, weight float64
	isAwarded                        bool
}

// minNominalKW gives a block with no load a priority.
const minNominalKW = 1e-3

func (b *pickupBlock) getPriority() float64 { return b.weight / max(b.nominalKW, minNominalKW) }

func getSegmentPriority(segment *grid.Segment) float64 {
	return segment.Weight / max(segment.KW, minNominalKW)
}

// bid is the pickups of one decision that await an auction.
type bid struct {
	// round is the number of the round that made the decision.
	round uint64
	// blocks is in descending order of priority, parents first.
	blocks []*pickupBlock
	// headroomKW holds what the allowance of each source of blocks has left.
	headroomKW map[grid.SourceIndex]float64
}

// rationPickups returns the part of best that needs no auction, or has won one, and sets d.bid to the rest.
func (r *Restorer) rationPickups(d *decision, best plan.Result) plan.Result {
	if len(d.Draft.Policy().Allowances) == 0 {
		return best
	}
	blocks := d.listBlocks(best.Steps)
	for _, block := range blocks {
		block.isAwarded = r.marks[block.segments[0]].isAwarded && (block.parent == nil || block.parent.isAwarded)
	}
	offer := &bid{blocks: mergeBlocks(blocks), headroomKW: d.computeHeadroom(blocks)}
	var permitted []grid.SegmentIndex
	isContested := r.findContestedSources(d, offer)
	offer.blocks = slices.DeleteFunc(offer.blocks, func(block *pickupBlock) bool {
		if !isContested[block.source] {
			permitted = append(permitted, block.segments...)
		}
		return !isContested[block.source]
	})
	if len(offer.blocks) == 0 {
		return best
	}
	segments := slices.Clone(d.segments)
	for index, segment := range d.area {
		if !r.marks[segment].isAwarded && !slices.Contains(permitted, segment) {
			d.segments[index].isExcluded = true
		}
	}
	rationed := d.preferNormalCloses(d.planInDeadTimes)
	d.segments = segments
	// An award that cannot be used by itself would win every later auction too.
	if len(rationed.Steps) == 0 && slices.ContainsFunc(blocks, func(block *pickupBlock) bool { return block.isAwarded }) {
		return best
	}
	d.bid, rationed.Limited = offer, true
	return rationed
}

// listBlocks divides the pickups of steps at each switch that can be opened. Parents precede their children.
func (v *planView) listBlocks(steps []plan.Step) (blocks []*pickupBlock) {
	blockOf := map[grid.SegmentIndex]*pickupBlock{}
	for closed, segments := range v.iteratePickups(steps) {
		for index, segment := range segments {
			entry := closed
			for _, sw := range v.Model.Segments[segment].Switches {
				if index > 0 && blockOf[v.Model.Switches[sw].Across(segment)] != nil && v.IsClosed(sw) &&
					!slices.Contains(steps, plan.Step{Switch: sw}) {
					entry = sw
				}
			}
			block := blockOf[v.Model.Switches[entry].Across(segment)]
			if block == nil {
				block = &pickupBlock{source: v.findPlannedSource(v.Model.Switches[entry].Across(segment))}
				blocks = append(blocks, block)
			} else if index == 0 || v.CanOpen(entry) {
				block = &pickupBlock{source: block.source, parent: block}
				blocks = append(blocks, block)
			}
			blockOf[segment] = block
			block.add(&pickupBlock{segments: segments[index : index+1], kw: v.GetKW(segment),
				utilityKW: v.SumAddedKW(segments[index : index+1]),
				nominalKW: max(0, v.Model.Segments[segment].KW), weight: max(0, v.Model.Segments[segment].Weight)})
		}
	}
	return blocks
}

func (b *pickupBlock) add(other *pickupBlock) {
	b.segments, b.utilityKW = append(b.segments, other.segments...), b.utilityKW+other.utilityKW
	b.kw, b.nominalKW, b.weight = b.kw+other.kw, b.nominalKW+other.nominalKW, b.weight+other.weight
}

// findPlannedSource returns the source that supplies segment once all other plans are done, or grid.None.
func (v *planView) findPlannedSource(segment grid.SegmentIndex) grid.SourceIndex {
	if supply := v.Walker.ListSupplySegments(v.IsClosed, segment); supply != nil {
		return v.Model.Segments[supply[len(supply)-1]].Source
	}
	return grid.None
}

// mergeBlocks returns the blocks that are not awarded, in descending order of priority. It merges each into its parent
// if it outranks that, since its supply must pass the parent.
func mergeBlocks(blocks []*pickupBlock) (merged []*pickupBlock) {
	pending := slices.DeleteFunc(slices.Clone(blocks), func(block *pickupBlock) bool { return block.isAwarded })
	for len(pending) > 0 {
		highest := 0
		for index, block := range pending {
			if block.getPriority() > pending[highest].getPriority() {
				highest = index
			}
		}
		block := pending[highest]
		if pending = slices.Delete(pending, highest, highest+1); !slices.Contains(pending, block.parent) {
			merged = append(merged, block)
			continue
		}
		block.parent.add(block)
		for _, other := range pending {
			if other.parent == block {
				other.parent = block.parent
			}
		}
	}
	return merged
}

// computeHeadroom returns what the allowance of each source of blocks has left beside the awarded ones. It may be +Inf.
func (v *planView) computeHeadroom(blocks []*pickupBlock) map[grid.SourceIndex]float64 {
	headroomKW := map[grid.SourceIndex]float64{}
	for _, block := range blocks {
		if _, exists := headroomKW[block.source]; !exists {
			headroomKW[block.source] = math.Inf(1)
			if allowedKW := v.Draft.GetAllowanceKW(block.source); block.source != grid.None && !math.IsInf(allowedKW, 1) {
				headroomKW[block.source] = allowedKW - v.Admission.SumSourceKW(v, block.source)
			}
		}
		if block.isAwarded {
			headroomKW[block.source] -= block.kw
		}
	}
	return headroomKW
}

// findContestedSources returns the sources of offer whose load may leave no room for a higher priority outside the
// area.
func (r *Restorer) findContestedSources(d *decision, offer *bid) map[grid.SourceIndex]bool {
	isContested := map[grid.SourceIndex]bool{}
	isUtilityContested := d.Draft.HasUtilityAllowance() && d.Draft.GetAllowanceKW(grid.None) <
		d.UtilityLoad.KW+d.UtilityLoad.DeadNominalKW*d.PeakScale*d.Settings.ColdLoad.Factor
	for source, headroomKW := range offer.headroomKW {
		if isContested[source] = isUtilityContested; isUtilityContested || math.IsInf(headroomKW, 1) {
			continue
		}
		lowest := math.Inf(1)
		for _, block := range offer.blocks {
			if block.source == source {
				headroomKW, lowest = headroomKW-block.kw, block.getPriority()
			}
		}
		rivals := slices.DeleteFunc(r.listRivals(source, lowest), d.contains)
		isContested[source] = len(rivals) > 0 && d.SumKW(rivals) > headroomKW
	}
	return isContested
}

// listRivals returns the dead segments with no known fault whose priority exceeds priority, and that may need the
// allowance of source or, with grid.None, of the whole utility.
func (r *Restorer) listRivals(source grid.SourceIndex, priority float64) (rivals []grid.SegmentIndex) {
	if source == grid.None {
		rivals = r.Draft.DeadSegments()
	} else {
		for _, feeder := range r.Model.Sources[source].Feeders {
			rivals = append(rivals, r.Model.Feeders[feeder].Segments...)
		}
		for _, anchor := range r.competitors[source] {
			if r.getNormalSource(anchor) != source {
				rivals = append(append(rivals, anchor), r.Draft.Laterals.ListSegments(anchor)...)
			}
		}
	}
	return slices.DeleteFunc(rivals, func(segment grid.SegmentIndex) bool {
		return getSegmentPriority(&r.Model.Segments[segment]) <= priority*(1+1e-9) || !r.Draft.IsDead(segment) ||
			r.Draft.HoldsKnownFault(segment)
	})
}
