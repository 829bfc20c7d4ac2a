package request

import "fenmark.example/fenmark/internal/grid"

// SetAllowance sets the load allowance of source or, with grid.None, of the whole utility. A kw of +Inf clears it.
func (h *Handler) SetAllowance(source grid.SourceIndex, kw float64) {
	h.Draft.SetAllowanceKW(source, kw)
	if source == grid.None {
		h.WakeAllAreas()
		return
	}
	h.WakeSupplied(h.Model.Sources[source].Segment)
	h.FreedSources = append(h.FreedSources, source)
}

// SumConnectedKW returns the load that counts against that allowance now.
func (h *Handler) SumConnectedKW(source grid.SourceIndex) float64 {
	return h.releaser.SumConnectedKW(source)
}
