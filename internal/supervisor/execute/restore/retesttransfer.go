package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A suspect whose live neighbours have no tester on their supply paths can still be retested, once a transfer has
// moved one of them to a feeder that has one, or has reversed the supply of a tester in the moved load.

// transferToTester starts such a transfer for one of suspects.
func (r *Restorer) transferToTester(d *decision, suspects []grid.SegmentIndex) {
	suspect, pair := r.chooseTransferToTester(d, suspects, r.releaser.CanTransfer)
	if suspect == grid.None {
		return
	}
	r.Counters["transfer_to_tester_started"]++
	for _, displaced := range r.FindInterrupted(pair[0].Switch) {
		r.releaser.RecordDisplacement(suspect, displaced)
	}
	r.releaser.StartSequence(statepb.Purpose_PURPOSE_TRANSFER, pair, d.area)
	next := r.getPace(findPace(r.termView, selectTransfers, suspect).count+1, maxTransfersPerOutage)
	next.notBefore = max(next.notBefore, r.Now+term.TransferInterval)
	r.putPace(selectTransfers, suspect, next)
}

// transferCheck is the type of release.Releaser.CanTransfer.
type transferCheck func(opened, closed grid.SwitchIndex, authority release.Authority) bool

// chooseTransferToTester returns one of suspects and the steps of such a transfer for it, if their area has settled.
// Otherwise it returns grid.None.
func (r *Restorer) chooseTransferToTester(
	d *decision, suspects []grid.SegmentIndex, canTransfer transferCheck,
) (grid.SegmentIndex, []plan.Step) {
	if len(suspects) == 0 || len(d.steps) > 0 || d.Draft.Policy().ClosingStopped ||
		slices.ContainsFunc(d.area, func(segment grid.SegmentIndex) bool {
			return d.isUnsettled(segment) || d.isAwaitingInterruption(segment) || d.bordersStep(segment)
		}) {
		return grid.None, nil
	}
	for _, suspect := range suspects {
		if pace := findPace(r.termView, selectTransfers, suspect); r.Now < pace.notBefore {
			d.wakeAt = min(d.wakeAt, pace.notBefore)
		} else if opened, tie := d.findTransferToTester(suspect, canTransfer); opened != grid.None {
			return suspect, []plan.Step{{Switch: opened, UnderLoad: true}, {Switch: tie, Close: true}}
		}
	}
	return grid.None, nil
}

// findTransferToTester returns the open and the close of the smallest transfer after which suspect could be
// retested within the limits, or grid.None twice.
func (v *planView) findTransferToTester(
	suspect grid.SegmentIndex, canTransfer transferCheck,
) (opened, tie grid.SwitchIndex) {
	if !v.contains(suspect) || !v.getSegment(suspect).needsLineTest {
		return grid.None, grid.None
	}
	for _, joint := range v.Model.Segments[suspect].Switches {
		supply := v.Model.Switches[joint].Across(suspect)
		if v.Draft.IsDead(supply) || !v.isJoint(joint) || v.Draft.HasDefect(joint, true) ||
			len(v.listTesters(supply)) > 0 {
			continue
		}
		for _, opened := range slices.Clone(v.Walker.FindSupplyPath(v.Draft.IsClosed, supply)) {
			if tie := v.findTieToTester(opened, joint, supply, canTransfer); tie != grid.None {
				return opened, tie
			}
		}
	}
	return grid.None, grid.None
}

// findTieToTester returns a tie that can take the load behind opened, and then the dead side of joint in a retest.
// supply is the live side of joint.
func (v *planView) findTieToTester(
	opened, joint grid.SwitchIndex, supply grid.SegmentIndex, canTransfer transferCheck,
) grid.SwitchIndex {
	if !v.CanOpenUnderLoad(opened) {
		return grid.None
	}
	moved := slices.Clone(v.FindInterrupted(opened))
	retest := v.encloseRetest(retestCandidate{tester: opened, interrupted: moved}, []grid.SwitchIndex{joint})
	if !v.canRetest(retest.tested, moved) {
		return grid.None
	}
	for _, segment := range moved {
		for _, tie := range v.Model.Segments[segment].Switches {
			far := v.Model.Switches[tie].Across(segment)
			if v.Draft.MayBeClosed(tie) || v.Draft.IsDead(far) || slices.Contains(moved, far) || !v.CanClose(tie) {
				continue
			}
			after := movedView{v, map[grid.SwitchIndex]bool{opened: false, tie: true, joint: true}}
			for _, sw := range retest.opens {
				after.moves[sw] = false
			}
			isTester := func(sw grid.SwitchIndex) bool {
				return v.Links.HasLineTest(sw) && (sw == tie || v.CanOpenUnderLoad(sw))
			}
			path := slices.Clone(v.Walker.FindSupplyPath(after.IsClosed, supply))
			if slices.ContainsFunc(path, isTester) &&
				v.Limits.Check(after, v.Model.Switches[path[len(path)-1]].Heads, v.PeakScale) == nil &&
				canTransfer(opened, tie, release.Automatic) {
				return tie
			}
		}
	}
	return grid.None
}

// movedView is a planView after moves, which gives whether each of its switches is then closed.
type movedView struct {
	*planView
	moves map[grid.SwitchIndex]bool
}

// IsClosed implements limits.State.
func (v movedView) IsClosed(sw grid.SwitchIndex) bool {
	if isClosed, isMoved := v.moves[sw]; isMoved {
		return isClosed
	}
	return v.planView.IsClosed(sw)
}
