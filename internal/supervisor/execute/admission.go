package execute

import (
	"errors"
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/planted"
	"fenmark.example/fenmark/internal/supervisor/admit"
	"fenmark.example/fenmark/internal/supervisor/locate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// admissionView is the worst case that the log allows: every switch that may be closed is.
type admissionView struct {
	loadView
	purpose statepb.Purpose
	// opened and interrupted describe an open under load that is yet to happen.
	opened      grid.SwitchIndex
	interrupted []grid.SegmentIndex
}

func (v admissionView) IsClosed(sw grid.SwitchIndex) bool {
	if planted.IsActive(planted.NoReservation) || planted.IsActive(planted.InDoubtAsOpen) && v.isSilent(sw) {
		return sw != v.opened && v.draft.IsClosed(sw)
	}
	return sw != v.opened && v.draft.MayBeClosed(sw)
}

func (v admissionView) IsDead(segment grid.SegmentIndex) bool {
	return v.draft.IsDead(segment) || slices.Contains(v.interrupted, segment)
}

func (v admissionView) LoadScale(segment grid.SegmentIndex) float64 {
	if slices.Contains(v.interrupted, segment) {
		return max(v.InterruptedScale(segment), v.loadView.LoadScale(segment))
	}
	return v.loadView.LoadScale(segment)
}

func (v admissionView) CheckEnergize(sw grid.SwitchIndex, segments []grid.SegmentIndex) error {
	for _, segment := range segments {
		if cause := v.findObstacle(segment, v.Links.HasLineTest(sw), v.purpose); cause != "" {
			return fmt.Errorf("segment %s: %s", v.model.SegmentID(segment), causeDetails[cause])
		}
	}
	if v.purpose != statepb.Purpose_PURPOSE_PROBE && v.repeatsFailedTest(segments) {
		return errors.New("a line test of these segments has already failed")
	}
	if v.purpose != statepb.Purpose_PURPOSE_PROBE && v.repeatsUnreportedTest(segments) {
		return errors.New("a line test of these segments may have failed, and its controller is silent")
	}
	return v.checkSegmentModes(segments, v.purpose)
}

// The reasons, apart from limits and missing ties, for which a segment stays dead.
const (
	causeTagged         = "tagged"
	causeFaulted        = "faulted"
	causeZone           = "fault_zone"
	causeLocating       = "locating"
	causeUnproved       = "unproved"
	causeHeld           = "held"
	causeUnheard        = "unheard"
	causeMode           = "mode"
	causeStopped        = "closing_stopped"
	causeFailedTest     = "failed_line_test"
	causeUnreportedTest = "unreported_line_test"
	causeInDoubt        = "switch_in_doubt"
	causeRefused        = "close_refused"
	causeRestoring      = "restoring"
	causeApproval       = "awaiting_approval"
)

var causeDetails = map[string]string{
	causeTagged:         "it carries a do-not-energize tag",
	causeFaulted:        "it holds a fault",
	causeZone:           "it lies in a fault zone that silent or manual switches keep from being divided",
	causeLocating:       "the indications that would clear it have not arrived",
	causeUnproved:       "a silent switch or conflicting indications could hide a fault in it, and a switch that could energize it has no line test",
	causeHeld:           "a person opened its switch or rejected its plan",
	causeUnheard:        "log entries may have been lost, and a controller that may have witnessed its tag has not been heard since",
	causeMode:           "its feeder's mode forbids automatic restoration",
	causeStopped:        "automatic closing is stopped",
	causeFailedTest:     "a line test failed, and no operable switch divides the tested segments",
	causeUnreportedTest: "a close went unanswered and energized nothing, so its line test may have failed",
	causeInDoubt:        "a switch on its boundary may be closed, and its controller is silent",
	causeRestoring:      "a plan is restoring it",
	causeApproval:       "its plan waits for approval",
}

// findObstacle returns the cause that forbids energizing segment, or "".
func (l *Leader) findObstacle(segment grid.SegmentIndex, hasLineTest bool, purpose statepb.Purpose) string {
	record, verdict := l.draft.Segment(segment), l.verdicts[segment]
	switch {
	case l.draft.IsSegmentTagged(segment):
		return causeTagged
	case !record.Dead:
		return ""
	case !l.isTagLossExcluded(segment, l.isWitnessChecked):
		return causeUnheard
	case purpose == statepb.Purpose_PURPOSE_PROBE && hasLineTest && !record.Probed:
		return ""
	case record.Held && purpose != statepb.Purpose_PURPOSE_OPERATOR:
		return causeHeld
	case record.Condition == statepb.Condition_CONDITION_DOUBTFUL && hasLineTest:
		return ""
	case l.holdsFault(segment):
		return causeFaulted
	case verdict == locate.InZone:
		return causeZone
	case verdict.IsHealthy() || hasLineTest && (verdict == locate.Provisional || verdict == locate.Unproved):
		return ""
	case verdict == locate.Unproved:
		return causeUnproved
	default:
		return causeLocating
	}
}

// checkClose runs the admission check, and returns the segments that the close energizes. A line test
// draws on the supply, so a close waits until the one that supplies it has been read back.
func (l *Leader) checkClose(sw grid.SwitchIndex, purpose statepb.Purpose) ([]grid.SegmentIndex, error) {
	if l.isDeadSwitch(sw) {
		return nil, admit.ErrNoSupply
	}
	view := admissionView{loadView: l.newLoadView(), purpose: purpose, opened: grid.None}
	return l.admission.CheckClose(view, sw, view.peakScale)
}

// findInterrupted returns the segments that lose their path to a source if sw opens.
func (l *Leader) findInterrupted(sw grid.SwitchIndex) []grid.SegmentIndex {
	for _, segment := range l.model.Switches[sw].Segments {
		side := l.walker.WalkClosed(func(other grid.SwitchIndex) bool { return other != sw && l.draft.MayBeClosed(other) }, segment)
		if !side.IsSupplied() && len(side.Segments) > 0 {
			return side.Segments
		}
	}
	return nil
}
