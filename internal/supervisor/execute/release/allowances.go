package release

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// GetAllowanceKW implements admit.Allowances.
func (v admissionView) GetAllowanceKW(source grid.SourceIndex) float64 {
	return v.Draft.GetAllowanceKW(source)
}

// GetUtilityKW implements admit.Allowances. A segment that is about to be interrupted adds only its cold load.
func (v admissionView) GetUtilityKW(energized []grid.SegmentIndex) float64 {
	v.term.RefreshUtilityLoad(0)
	kw := v.UtilityLoad.KW + v.SumKW(v.term.ListUnreserved(func(sw grid.SwitchIndex) bool {
		return v.Draft.MayAddLoad(sw) && !slices.Contains(v.assumedOpen, sw)
	}, energized))
	for _, segment := range energized {
		kw += max(0, v.Model.Segments[segment].KW)*v.LoadScale(segment) - v.GetKW(segment)
	}
	return kw
}

// SumConnectedKW returns the load that counts against the allowance of source or, with grid.None, of the whole utility.
func (r *Releaser) SumConnectedKW(source grid.SourceIndex) float64 {
	if source != grid.None {
		return r.Admission.SumSourceKW(WorstCase{r.NewLoadView(r.Now), grid.None}, source)
	}
	r.RefreshUtilityLoad(0)
	return r.UtilityLoad.KW
}
