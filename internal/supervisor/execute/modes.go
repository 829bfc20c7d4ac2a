package execute

import (
	"errors"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A mode can change at any time after a plan is made, so every release checks the modes in force.

var errMode = errors.New("a feeder's mode forbids the move")

// getModeLimit returns the most restrictive mode under which a plan of that purpose may interrupt or energize a segment.
func getModeLimit(purpose statepb.Purpose) state.Mode {
	switch purpose {
	case statepb.Purpose_PURPOSE_OPERATOR, statepb.Purpose_PURPOSE_PROBE:
		return state.Disabled
	case statepb.Purpose_PURPOSE_RESTORATION, statepb.Purpose_PURPOSE_RETURN_TO_NORMAL:
		return state.Advisory // An operator approves the first, and requests the second.
	default:
		return state.Automatic
	}
}

// checkSegmentModes returns errMode unless a plan of that purpose may interrupt or energize all of segments.
func (l *Leader) checkSegmentModes(segments []grid.SegmentIndex, purpose statepb.Purpose) error {
	if slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool { return l.draft.SegmentMode(segment) > getModeLimit(purpose) }) {
		return errMode
	}
	return nil
}

// checkSwitchModes returns errMode unless a plan of that purpose may move sw. A supply-only
// feeder may pick up the load of others, and hand it back in a return to normal.
func (l *Leader) checkSwitchModes(sw grid.SwitchIndex, closing bool, purpose statepb.Purpose) error {
	for _, side := range l.model.Switches[sw].Segments {
		mode := l.draft.SegmentMode(side)
		isBackup := mode == state.SupplyOnly && (closing || purpose == statepb.Purpose_PURPOSE_RETURN_TO_NORMAL)
		if mode > getModeLimit(purpose) && !isBackup {
			return errMode
		}
	}
	if closing || l.isDeadSwitch(sw) {
		return nil
	}
	return l.checkSegmentModes(l.findInterrupted(sw), purpose)
}
