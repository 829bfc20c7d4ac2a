package restore

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// maxSearchTime bounds how long the search after a failed retest keeps the interrupted customers without supply.
const maxSearchTime = 30 * time.Second

// divideFailedSets decides the opens that divide a failed set where the planner's equal suspicion of its members would
// not.
func (v *planView) divideFailedSets() {
	for _, set := range v.failedSets {
		interrupted := slices.DeleteFunc(slices.Clone(set.Suspects), func(segment grid.SegmentIndex) bool {
			_, wasInterrupted := v.findInterruptionTime(segment)
			return !wasInterrupted
		})
		switch {
		// A cut would undo a dead close of the running retest.
		case slices.ContainsFunc(set.Suspects, v.isAwaitingInterruption):
		case len(interrupted) > 0 && !set.IsUnanswered && set.Switch != grid.None:
			v.continueSearch(set, interrupted)
		case set.IsOpen():
			v.reopenJoints(set)
		}
	}
}

// findInterruptionTime returns when the retest was released that began the outage of segment, if one did.
func (v *planView) findInterruptionTime(segment grid.SegmentIndex) (releasedAt time.Duration, wasInterrupted bool) {
	searches := v.Draft.Segment(segment).RetestInterruptions
	if len(searches) == 0 {
		return 0, false
	}
	releasedAt = v.ToLocalTime(searches[len(searches)-1].ReleasedMs)
	return releasedAt, releasedAt+maxSearchTime > v.getLossTime(segment)
}

// continueSearch follows a failed retest. It cuts off the farthest suspect, so that the first test to pass locates the
// fault and ends the interruption. If another round would exceed maxSearchTime, it cuts off all of them.
func (v *planView) continueSearch(set *estimate.FailedSet, interrupted []grid.SegmentIndex) {
	// Any other cut would leave some of the interrupted customers, or all of the suspects, to another retest.
	awaitsCut := slices.ContainsFunc(set.Suspects, v.awaitsLateOpen)
	for _, segment := range set.Suspects {
		s := v.getSegment(segment)
		s.awaitsEvidence, s.isExcluded = false, s.isExcluded || awaitsCut
	}
	if awaitsCut {
		return
	}
	tree := v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return v.IsClosed(sw) && slices.Contains(set.Suspects, far)
	}, interrupted...)
	if len(tree.Segments) < len(set.Suspects) {
		return // It is divided.
	}
	cuts := slices.DeleteFunc(tree.Parents, func(entry grid.SwitchIndex) bool {
		return entry == grid.None || !v.CanOpen(entry)
	})
	if len(cuts) == 0 {
		return
	}
	farthest := cuts[len(cuts)-1]
	roundTime := v.getOpenTime(farthest) + v.Model.Switches[set.Switch].GetCloseTime(v.Settings.CloseTime) +
		2*v.Links.RoundTrip(farthest)
	if releasedAt, _ := v.findInterruptionTime(interrupted[0]); v.Now+2*roundTime < releasedAt+maxSearchTime {
		cuts = []grid.SwitchIndex{farthest}
	} else {
		nearest := v.Walker.Walk(func(sw grid.SwitchIndex, _ grid.SegmentIndex) bool {
			return v.IsClosed(sw) && !slices.Contains(cuts, sw) && v.IsDeadSwitch(sw)
		}, interrupted...).Segments
		cuts = slices.DeleteFunc(cuts, func(sw grid.SwitchIndex) bool {
			return !slices.ContainsFunc(v.Model.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool {
				return slices.Contains(nearest, side)
			})
		})
	}
	for _, sw := range cuts {
		v.addSteps(plan.Step{Switch: sw})
	}
}

// awaitsLateOpen reports an unanswered open at segment, whose controller has only just fallen silent.
func (v *planView) awaitsLateOpen(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(v.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		pending := v.Draft.Switch(sw).Pending
		return pending != nil && !pending.Close && v.Contacts.IsSilent(sw) &&
			v.Now-v.Contacts.GetSilentSince(sw) < term.BlockedTimeout
	})
}

// reopenJoints opens each switch with no line test that divides the suspects of set into those that were suspect
// before it, and the others. The others then get their supply back in one close.
func (v *planView) reopenJoints(set *estimate.FailedSet) {
	for _, segment := range set.Suspects {
		for _, sw := range v.Model.Segments[segment].Switches {
			far := v.Model.Switches[sw].Across(segment)
			if !v.MayTestLine(sw) && slices.Contains(set.Suspects, far) &&
				v.wasSuspectBefore(segment, set) && !v.wasSuspectBefore(far, set) && v.IsClosed(sw) && v.CanOpen(sw) {
				v.addSteps(plan.Step{Switch: sw})
			}
		}
	}
}

// wasSuspectBefore reports a reason, other than the set later, to expect a fault in segment.
func (v *planView) wasSuspectBefore(segment grid.SegmentIndex, later *estimate.FailedSet) bool {
	return v.getSegment(segment).verdict == estimate.Unproved || v.estimate.HasHadBriefSupply(segment) ||
		slices.ContainsFunc(v.failedSets, func(set *estimate.FailedSet) bool {
			return set.ID < later.ID && slices.Contains(set.Suspects, segment)
		})
}
