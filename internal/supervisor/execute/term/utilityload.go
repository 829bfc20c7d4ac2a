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
	for segment := range grid.SegmentIndex(len(t.Model.Segments)) {
		if !t.Draft.IsDead(segment) {
			load.KW += view.GetKW(segment)
			continue
		}
		load.DeadNominalKW += max(0, t.Model.Segments[segment].KW)
		if slices.ContainsFunc(t.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return t.Draft.MayConduct(sw) && !t.Draft.IsDead(t.Model.Switches[sw].Across(segment))
		}) {
			joined = append(joined, segment)
		}
	}
	load.KW += view.SumKW(t.ListJoinedDead(t.Draft.MayConduct, joined))
	t.UtilityLoad = load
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
