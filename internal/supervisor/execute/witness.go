package execute

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// isTagLossExcluded reports that isChecked holds for enough boundary controllers of
// segment, each of which has witnessed any tag confirmed on it. One that cannot
// have forgotten its witness is enough. Otherwise all of them are needed.
func (l *Leader) isTagLossExcluded(segment grid.SegmentIndex, isChecked func(grid.SwitchIndex) bool) bool {
	isEveryChecked := true
	for _, sw := range l.model.Segments[segment].Switches {
		switch record := l.draft.Switch(sw); {
		case !l.model.Switches[sw].Remote:
		case !isChecked(sw):
			isEveryChecked = false
		case !record.WitnessInDoubt && record.Boot == l.Links.Link(sw).Status.Boot:
			return true
		}
	}
	return isEveryChecked
}

// isWitnessRenewed reports that a leader has replaced the controller's witness since the last
// unproved election. It has then checked the earlier one, and committed any stop that it caused.
func (l *Leader) isWitnessRenewed(sw grid.SwitchIndex) bool {
	term := l.Links.Link(sw).Status.WitnessTerm
	return term >= l.draft.Policy().UnprovedTerm && term <= l.Term
}

// recordBoot logs a controller's restart. An old disk looks like an intact one, so every restart
// puts the witness in doubt, until both adjacent segments are known to have lost no tag.
func (l *Leader) recordBoot(sw grid.SwitchIndex, boot uint32) {
	record, sides := l.draft.Switch(sw), l.model.Switches[sw].Segments
	if record.Boot == boot && !record.WitnessInDoubt {
		return
	}
	isInDoubt := !l.isTagLossExcluded(sides[grid.From], l.isWitnessRenewed) || !l.isTagLossExcluded(sides[grid.To], l.isWitnessRenewed)
	if record.Boot != boot || !isInDoubt {
		l.draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Boot, record.WitnessInDoubt = boot, isInDoubt })
	}
}

// isWitnessChecked reports that a leader has compared the controller's witness with
// the log since the last unproved election. An entry is lost only if it was proposed
// before the restart of a voter, so a status from that voter's recovery is late enough.
func (l *Leader) isWitnessChecked(sw grid.SwitchIndex) bool {
	link := l.Links.Link(sw)
	return l.isWitnessRenewed(sw) || link.Status.WitnessTerm <= l.Term && link.SampledAfter >= l.since-l.MinRecoveryTime
}
