package advice

import (
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
	"fenmark.example/fenmark/internal/util/wording"
)

// ForecastPreview is what a new forecast would change.
type ForecastPreview struct {
	// PresentScale is the new forecast's scale in force, and ConfirmedScale is Policy.confirmed_scale.
	PresentScale, ConfirmedScale float64
	// PeakScale is the scale at which closes would be checked, and EarlierPeakScale that at which they are now.
	PeakScale, EarlierPeakScale float64
	// Measured lists the dead segments that would count above PeakScale, and Discarded those that no longer would.
	Measured, Discarded []grid.SegmentIndex
	// Violations holds the limits that would be broken on feeders with picked-up load. UncheckedCount such feeders were
	// left out.
	Violations     []limits.Violation
	UncheckedCount int
}

// PredictForecast returns the effects of a checked SetForecastRequest. limited lists the dead segments that wait for a
// limit.
func (a *Advisor) PredictForecast(
	request *fenmarkv1.SetForecastRequest,
	preview ForecastPreview,
	limited []grid.SegmentIndex,
) Effects {
	var scales []float64
	for _, step := range request.GetProfile() {
		scales = append(scales, step.GetScale())
	}
	effects := buildNote("This replaces the forecast with %s, from %g to %g times nominal load.",
		wording.FormatQuantity(len(scales), "step"), slices.Min(scales), slices.Max(scales))
	addNote := func(format string, values ...any) { effects = append(effects, buildNote(format, values...)...) }
	addWarning := func(format string, values ...any) { effects = append(effects, buildWarning(format, values...)...) }
	addNote("Closes are then checked at %.3g times nominal load, and now at %.3g.",
		preview.PeakScale, preview.EarlierPeakScale)
	if preview.ConfirmedScale > preview.PresentScale {
		addWarning("The feeders measure %.3g times nominal load, above the forecast's %g. "+
			"That counts until the measured load falls.", preview.ConfirmedScale, preview.PresentScale)
	}
	if len(preview.Measured) > 0 {
		addNote("The higher load measured before the outage still counts for %s.", a.nameLoad(preview.Measured))
	}
	if len(preview.Discarded) > 0 {
		addWarning("This discards the measured load of %s. Automation may energize them at once, "+
			"which overloads their supply if that load returns.", a.nameLoad(preview.Discarded))
	}
	if len(limited) > 0 && preview.PeakScale < preview.EarlierPeakScale {
		addWarning("A limit keeps %s out of supply. Automation energizes at once what then fits.", a.nameLoad(limited))
	} else if len(limited) > 0 && len(preview.Discarded) == 0 {
		addNote("A limit keeps %s out of supply, and this forecast does not lower the peak.", a.nameLoad(limited))
	}
	for _, violation := range preview.Violations[:min(len(preview.Violations), wording.MaxListedNames)] {
		addWarning("With the load that it has picked up, %s. Automation may move that load, which briefly interrupts it.",
			&violation)
	}
	if count := len(preview.Violations) - wording.MaxListedNames; count > 0 {
		addWarning("The forecast also breaks %s.", wording.FormatQuantity(count, "other limit"))
	}
	if preview.UncheckedCount > 0 {
		addNote("This check omits %s with picked-up load. Watch for the alarm overload_forecast.",
			wording.FormatQuantity(preview.UncheckedCount, "feeder"))
	}
	return effects
}
