package audit

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// findWorseRadios returns, by substation index, whether a radio setting is worse than its default.
func findWorseRadios(model *grid.Model, s *scenario.Scenario) []bool {
	isWorse, reference := make([]bool, len(model.Substations)), scenario.Default().Radio
	for index := range isWorse {
		id := model.Substations[index].ID
		actual := s.Radio.ResolveSubstation(id)
		isWorse[index] = actual.UplinkMS.Median > reference.UplinkMS.Median ||
			actual.UplinkMS.P99 > reference.UplinkMS.P99 ||
			actual.PeerMS.Median > reference.PeerMS.Median || actual.PeerMS.P99 > reference.PeerMS.P99 ||
			actual.Loss > reference.Loss || actual.Duplicate > reference.Duplicate || !s.Radio.HasPeers(id) ||
			actual.CoherenceMS > reference.CoherenceMS || actual.CollectorKbitS < reference.CollectorKbitS
	}
	return isWorse
}

// hasReferenceRadio reports whether the radio of each of the switches' substations is as good as the reference.
func (d *runData) hasReferenceRadio(switches ...grid.SwitchIndex) bool {
	return !slices.ContainsFunc(switches, func(index grid.SwitchIndex) bool {
		return d.hasWorseRadio[d.model.Switches[index].Substation]
	})
}

// hasReferenceRadioAround is hasReferenceRadio for the switches around segments.
func (d *runData) hasReferenceRadioAround(segments ...grid.SegmentIndex) bool {
	return !slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
		return !d.hasReferenceRadio(d.model.Segments[segment].Switches...)
	})
}
