package audit

import "fenmark.example/fenmark/internal/grid"

// excludeExemptLoad returns the opens that remove the load of replaced fuses and of exempt returns from the island of
// source. isChecked is false if any other exempt close has added load to that island.
func (r *replay) excludeExemptLoad(source grid.SourceIndex) (positions map[grid.SwitchIndex]bool, isChecked bool) {
	positions = map[grid.SwitchIndex]bool{}
	for index := range grid.SwitchIndex(len(r.switches)) {
		switch state := &r.switches[index]; {
		case !state.closed, !state.isLoadExempt && !state.isReturnExempt:
		case r.getSupplyingSource(r.model.Switches[index].Segments[grid.From]) != source:
		case state.isLoadExempt && !r.isFuse(index):
			return nil, false
		default:
			positions[index] = false
		}
	}
	return positions, true
}

// endReturnExemption follows a checked close on feeder, which answers for all of the feeder's load.
func (r *replay) endReturnExemption(feeder grid.FeederIndex) {
	r.switches[r.model.Feeders[feeder].Breaker].isReturnExempt = false
}
