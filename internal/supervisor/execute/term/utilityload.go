package term

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// UtilityLoad bounds the load that may be connected in the whole utility, as an allowance counts it.
type UtilityLoad struct {
	KW float64
	// DeadNominalKW is the load of the dead segments at a scale of 1.
	DeadNominalKW float64
	// IsReserved holds the dead segments that KW counts.
	IsReserved map[grid.SegmentIndex]bool
	// summedAt and version identify the step that computed KW. Each close that is released since has added to it.
	summedAt time.Duration
	version  uint64
}

// RefreshUtilityLoad computes UtilityLoad, unless this step has, or an earlier one less than maxAge ago.
// That visits every segment, so it is done only under an allowance for the whole utility.
func (t *Term) RefreshUtilityLoad(maxAge time.Duration) {
	if last := &t.UtilityLoad; last.version != 0 &&
		(t.Now-last.summedAt < maxAge || last.summedAt == t.Now && last.version == t.Draft.Version) {
		return
	}
	view, load := t.NewLoadView(t.Now), UtilityLoad{summedAt: t.Now, version: t.Draft.Version}
	var joined []grid.SegmentIndex
	parts := make([]loadPart, len(t.Model.Segments)/loadPartLength+1)
	t.Workers.RunTasks(len(parts), func(_, task int) {
		parts[task] = view.sumPart(task*loadPartLength, min((task+1)*loadPartLength, len(t.Model.Segments)))
	})
	for _, part := range parts {
		load.KW, load.DeadNominalKW = load.KW+part.liveKW, load.DeadNominalKW+part.deadNominalKW
		joined = append(joined, part.joined...)
	}
	load.IsReserved = map[grid.SegmentIndex]bool{}
	t.UtilityLoad = load
	t.ReserveUtilityLoad(joined)
}

// ReserveUtilityLoad adds the segments of ListUnreserved to UtilityLoad, which must have been refreshed.
func (t *Term) ReserveUtilityLoad(energized []grid.SegmentIndex) {
	view := t.NewLoadView(t.Now)
	for _, segment := range t.ListUnreserved(t.Draft.MayAddLoad, energized) {
		t.UtilityLoad.KW += view.GetKW(segment)
		t.UtilityLoad.IsReserved[segment] = true
	}
}

// ListUnreserved returns the dead segments of ListJoinedDead that UtilityLoad lacks.
func (t *Term) ListUnreserved(isClosed func(grid.SwitchIndex) bool, energized []grid.SegmentIndex) []grid.SegmentIndex {
	return slices.DeleteFunc(t.ListJoinedDead(isClosed, energized), func(segment grid.SegmentIndex) bool {
		return !t.Draft.IsDead(segment) || t.UtilityLoad.IsReserved[segment]
	})
}

// SumAddedKW returns what a pickup of segments adds to UtilityLoad.
func (v LoadView) SumAddedKW(segments []grid.SegmentIndex) (kw float64) {
	for _, segment := range segments {
		if !v.UtilityLoad.IsReserved[segment] {
			kw += v.GetKW(segment)
		}
	}
	return kw
}

// loadPartLength is the number of segments that one task sums. It is fixed, so that no sum depends on the workers.
const loadPartLength = 8192

// loadPart is the load of a range of segments.
type loadPart struct {
	liveKW, deadNominalKW float64
	// joined lists the dead ones that a switch may join to a live one.
	joined []grid.SegmentIndex
}

// sumPart covers the segments from start to end. It uses no Tools.
func (v LoadView) sumPart(start, end int) (part loadPart) {
	for segment := grid.SegmentIndex(start); int(segment) < end; segment++ {
		if !v.Draft.IsDead(segment) {
			part.liveKW += v.GetKW(segment)
			continue
		}
		part.deadNominalKW += max(0, v.Model.Segments[segment].KW)
		if slices.ContainsFunc(v.Model.GetAdjacency().ListEdges(segment), func(edge grid.Edge) bool {
			return !v.Draft.IsDead(edge.Far) && v.Draft.MayAddLoad(edge.Switch)
		}) {
			part.joined = append(part.joined, segment)
		}
	}
	return part
}

// GetKW returns the load of segment at its LoadScale.
func (v LoadView) GetKW(segment grid.SegmentIndex) float64 {
	return max(0, v.Model.Segments[segment].KW) * v.LoadScale(segment)
}

// SumKW totals GetKW.
func (v LoadView) SumKW(segments []grid.SegmentIndex) (kw float64) {
	for _, segment := range segments {
		kw += v.GetKW(segment)
	}
	return kw
}

// ListJoinedDead returns starts, and the dead segments that closed switches join to them.
func (t *Term) ListJoinedDead(isClosed func(grid.SwitchIndex) bool, starts []grid.SegmentIndex) []grid.SegmentIndex {
	return t.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return t.Draft.IsDead(far) && isClosed(sw)
	}, starts...).Segments
}
