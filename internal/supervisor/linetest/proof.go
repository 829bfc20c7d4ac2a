package linetest

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// hadNoSupply reports that the supply side of the switch of set was dead for as long as its command could run, so that
// it tested nothing.
func (x *Sets) hadNoSupply(set *FailedSet) bool {
	if set.Switch == grid.None {
		return false
	}
	l, command := x.timeline, timeline.NewLogMoment(set.ReleasedAt, set.SettledAt)
	s := l.GetSegment(l.Model.Switches[set.Switch].Across(set.Segments[0]))
	for phase := range s.IterateOutages {
		if l.IsBefore(l.DatePhase(s, phase), command) && l.IsBefore(command, l.DatePhase(s, phase+1)) {
			return true
		}
	}
	return false
}

// hasProofSince is hasOwnProofSince for s or, if nothing measures it, for the segments whose voltage it has. A fault
// behind a fuse would have failed their test, or blown its fuse.
func (x *Sets) hasProofSince(s *timeline.Segment, set *FailedSet, isJoinedByHand bool) bool {
	l := x.timeline
	if l.HasDisturbedSwitchAbove(s.Index, func(above *timeline.Switch) bool {
		return above.Sighting != nil || !above.IsKnownClosed()
	}) {
		return false
	}
	hasOwnProof := func(sensor *timeline.Segment) bool { return x.hasOwnProofSince(sensor, set, isJoinedByHand) }
	s = l.GetSegment(l.Settings.Laterals.GetAnchor(s.Index))
	return hasOwnProof(s) || l.AreJoinedSensors(s, hasOwnProof) || l.AreFusedSensors(s, hasOwnProof)
}

// hasOwnProofSince reports that s has had a lasting supply, or has passed a line test, since the test of set.
// A supply that had not ended at the release of the test proves s too: the test then did not reach it, unless a close
// by hand has joined it to the admitted segments.
func (x *Sets) hasOwnProofSince(s *timeline.Segment, set *FailedSet, isJoinedByHand bool) bool {
	l, start := x.timeline, timeline.NewLogInstant(set.ReleasedAt)
	// No entry dates the start of a reclose, or of a close whose entry is lost.
	if set.ReleasedAt == 0 || isJoinedByHand ||
		set.IsUnanswered && set.Switch != grid.None && l.Model.Switches[set.Switch].HasReclosing() {
		start = set.moment
	}
	lasting := l.FindLastingSupply(s)
	if lasting != timeline.Unmeasured && l.IsBefore(start, l.DatePhase(s, lasting+1)) {
		return true
	}
	for phase := (s.Phase - 1) &^ 1; phase > max(lasting, s.FirstPhase); phase -= 2 {
		if x.beganWithLineTest([]grid.SegmentIndex{s.Index}, phase) {
			return l.IsBefore(set.moment, l.DatePhase(s, phase+1))
		}
	}
	return false
}

// beganWithLineTest reports that a command or a reclose with a line test began a live phase of the last segment of
// path.
// The search follows the switches that were closed at that moment, and enters no other segment of path.
func (x *Sets) beganWithLineTest(path []grid.SegmentIndex, phase int) bool {
	return slices.ContainsFunc(x.timeline.GetSegment(path[len(path)-1]).Terminals, func(near timeline.Terminal) bool {
		before, after, isRecorded := x.findPhaseStartWindow(near, phase)
		far := near.GetOpposite()
		if !isRecorded || slices.Contains(path, near.GetFarSegment()) || !near.Events[after].Closed ||
			!timeline.IsLivePhase(far.GetPhase(after)) {
			return false
		}
		var moves []int
		for index := before + 1; index <= after; index++ {
			if near.IsMove(index) {
				moves = append(moves, index)
			}
		}
		if len(moves) == 0 {
			return far.GetPhase(before) == far.GetPhase(after)-1 && !x.timeline.IsSource(near.GetFarSegment()) &&
				x.beganWithLineTest(append(path, near.GetFarSegment()), far.GetPhase(after))
		}
		// HasLineTest describes the present cabinet, which a gap in the events may separate from the one that closed.
		_, runEnd, _ := near.FindRun(after)
		isTested := near.Events[moves[0]].Epoch != 0 || near.Events[moves[0]].Cause == switchio.CauseReclose
		return len(moves) == 1 && isTested && near.HasLineTest && runEnd == len(near.Events) &&
			far.GetPhase(before) == far.GetPhase(after)
	})
}

// findPhaseStartWindow returns the indexes of the events that hold the state of t just before and just after all that
// it may have sensed together with the start of phase. isRecorded is false if that window is incomplete, or holds
// another phase.
func (x *Sets) findPhaseStartWindow(t timeline.Terminal, phase int) (before, after int, isRecorded bool) {
	start := t.FindPhaseStart(phase)
	if start < 0 {
		return 0, 0, false
	}
	first, end, completeUntil := t.FindRun(start)
	startedAt, window := t.Events[start].Time, x.timeline.Window+time.Millisecond
	for before = start - 1; before > first && startedAt-t.Events[before].Time <= window; {
		before--
	}
	for after = start; after+1 < end && t.Events[after+1].Time-startedAt <= window; {
		after++
	}
	return before, after, startedAt-t.Events[before].Time > window && completeUntil-startedAt > window &&
		t.GetPhase(before) == phase-1 && t.GetPhase(after) == phase
}

// IsLostTestRefuted reports that no line test can have failed on segment before the log time lostBefore, and after
// either its last lasting supply or, unless that is 0, the log time lostAfter. A segment with no controller shares the
// outages of those to which closed switches join it.
func IsLostTestRefuted(l *timeline.Timeline, segment grid.SegmentIndex, lostAfter, lostBefore time.Duration) bool {
	end := timeline.NewLogInstant(lostBefore)
	if lostAfter != 0 && isRecordedUntested(l, l.Settings.Laterals.GetAnchor(segment),
		timeline.NewMomentBetween(timeline.NewLogInstant(lostAfter), end)) {
		return true
	}
	hasController := func(s *timeline.Segment) bool {
		return slices.ContainsFunc(s.Terminals, func(t timeline.Terminal) bool { return t.Device.Remote })
	}
	sensed := []*timeline.Segment{l.GetSegment(segment)}
	if !hasController(sensed[0]) {
		isJoint := func(t timeline.Terminal) bool { return !t.Device.Remote && isRecordedClosed(t) }
		sensed = l.WalkWithLaterals(segment, isJoint)
		sensed = slices.DeleteFunc(slices.Clone(sensed), func(s *timeline.Segment) bool { return !hasController(s) })
	}
	return len(sensed) > 0 && !slices.ContainsFunc(sensed, func(s *timeline.Segment) bool {
		lasting := l.FindLastingSupply(s)
		return lasting == timeline.Unmeasured ||
			!isRecordedUntested(l, s.Index, timeline.NewMomentBetween(l.DatePhase(s, lasting+1), end))
	})
}

func isRecordedClosed(t timeline.Terminal) bool {
	if t.Sighting != nil {
		return t.Sighting.IsClosed
	}
	return t.IsClosed
}

// isRecordedUntested reports that no line test can have failed on segment during doubt. Every controller that may have
// made or conducted such a test must have a gap-free record of that time, with no failed test. A switch with no
// controller makes none, but may have conducted one whatever its record shows, since its marks may be lost too.
func isRecordedUntested(l *timeline.Timeline, segment grid.SegmentIndex, doubt timeline.Moment) bool {
	reached, _ := l.Walk(segment, func(t timeline.Terminal) bool {
		return !t.Device.Remote || slices.ContainsFunc(listEventsSince(l, t.Switch, doubt),
			func(event switchio.Event) bool { return event.Closed })
	})
	mayHaveTested := func(t timeline.Terminal) bool {
		return t.Device.Remote && (!l.IsRecordedAround(t.Switch, doubt) ||
			slices.ContainsFunc(listEventsSince(l, t.Switch, doubt)[1:],
				func(event switchio.Event) bool { return event.TestFailed }))
	}
	return !slices.ContainsFunc(reached, func(member *timeline.Segment) bool {
		return slices.ContainsFunc(member.Terminals, mayHaveTested)
	})
}

// listEventsSince returns the events of s from the last one that provably precedes moment, or all if none does.
func listEventsSince(l *timeline.Timeline, s *timeline.Switch, moment timeline.Moment) []switchio.Event {
	for index := len(s.Events) - 1; index > 0; index-- {
		if l.IsBefore(l.DateEvent(s, index), moment) {
			return s.Events[index:]
		}
	}
	return s.Events
}
