package estimate

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// Refusal is the counterexample to a close: a history that agrees with the records, in which Segment holds a fault.
type Refusal struct {
	Segment grid.SegmentIndex
	// Verdict tells how that fault was indicated. If it is Clear, Set is the line test that found it.
	Verdict Verdict
	Set     *FailedSet
	name    string
}

func (r *Refusal) Error() string {
	switch {
	case r.Verdict >= InZone:
		return fmt.Sprintf("segment %s: the indications place a fault in it", r.name)
	case r.Verdict == Pending:
		return fmt.Sprintf("segment %s: the indications that would clear it have not arrived", r.name)
	case r.Verdict != Clear:
		return fmt.Sprintf(
			"segment %s: the indications cannot rule out a fault in it, and the switch has no line test",
			r.name,
		)
	case r.Set.IsUnanswered:
		return fmt.Sprintf(
			"segment %s: a line test of these segments may have failed, and its controller is silent",
			r.name,
		)
	}
	return fmt.Sprintf("segment %s: a line test that reached it has failed", r.name)
}

// CheckEnergize returns a Refusal if, in some history that agrees with the records, closing sw onto segments,
// the adjacent one first, energizes a shown fault, tests a located one, or repeats a failed line test.
// A switch that reports no line test may not energize any suspect of a failed or unanswered test either.
// That rule accepts a line test that the model denies. The verdicts do not.
func (e *Estimate) CheckEnergize(sw grid.SwitchIndex, segments []grid.SegmentIndex) error {
	hasLineTest := e.Timeline.GetSwitch(sw).HasLineTest
	for _, segment := range segments {
		isOnPath := func(s *timeline.Switch) bool {
			// Only its anchor supplies an ordinary lateral. FindPath misses that behind the open joints of a retest.
			if e.Timeline.HasSwitchAbove(segment, func(above *timeline.Switch) bool { return above == s }) &&
				s.MayBeClosed() && slices.Contains(segments, e.Timeline.Settings.Laterals.GetAnchor(segment)) {
				return true
			}
			path, _ := e.Timeline.FindPath(segments, segment, grid.None)
			return slices.Contains(path, s)
		}
		if verdict := e.getVerdictThrough(
			segment,
			isOnPath,
		); verdict != Clear &&
			(!hasLineTest || !verdict.AllowsLineTest()) {
			return &Refusal{Segment: segment, Verdict: verdict, name: e.Timeline.Model.SegmentID(segment)}
		}
		if e.isReachedPastBlownFuse(segment, isOnPath) {
			return &Refusal{Segment: segment, Verdict: InZone, name: e.Timeline.Model.SegmentID(segment)}
		}
	}
	if set, segment := e.FindForbiddingSet(sw, segments); set != nil {
		return &Refusal{Segment: segment, Set: set, name: e.Timeline.Model.SegmentID(segment)}
	}
	return nil
}

// CheckJoin returns a Refusal if a dead close that joins segments could join a shown fault.
func (e *Estimate) CheckJoin(segments []grid.SegmentIndex) error {
	isInLateral := func(s *timeline.Switch) bool { return e.Timeline.Settings.Laterals.ContainsSwitch(s.Device) }
	for _, segment := range segments {
		r := e.records.GetSegmentRecord(segment).Restriction
		verdict := max(r.Counted, r.Imposed)
		if e.mayHoldLateralFault(segment, isInLateral) {
			verdict = max(verdict, Unproved)
		}
		if verdict != Clear {
			return &Refusal{Segment: segment, Verdict: verdict, name: e.Timeline.Model.SegmentID(segment)}
		}
	}
	return nil
}

// NeedsLineTest reports that no switch without a line test may energize segment.
func (e *Estimate) NeedsLineTest(segment grid.SegmentIndex) bool {
	return e.getVerdictThrough(segment, includeSwitch) != Clear || e.IsSuspect(segment)
}
