package term

import "fenmark.example/fenmark/internal/grid"

// GetReservedScale is LoadScale with the cold load that a later reclose may add. No admission
// precedes a reclose, so every close leaves room for it. That is about 1% with the default settings.
func (v LoadView) GetReservedScale(segment grid.SegmentIndex) float64 {
	scale := v.LoadScale(segment)
	if !v.term.HasReclosing() || scale == 0 || v.Model.Segments[segment].Source != grid.None {
		return scale
	}
	return max(scale, v.WarmScale(segment)*v.Settings.ColdLoad.GetFactor(v.Contacts.Settings.MaxSequenceTime))
}
