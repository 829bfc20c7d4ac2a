package execute

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A transfer moves live load to another feeder, to make room for a pickup.

// transferPace limits how often live customers are interrupted for one dead segment.
type transferPace struct {
	count     int
	notBefore time.Duration
}

// After maxTransfersPerOutage transfers, or one that interrupted customers in vain, the next waits for
// transferPause. Each further one waits twice as long, up to maxTransferPauseDoublings times.
const (
	maxTransfersPerOutage     = 4
	transferPause             = time.Minute
	maxTransferPauseDoublings = 6
)

// getTransferPace returns the pace after transferCount transfers for one outage.
func (l *Leader) getTransferPace(transferCount int) transferPace {
	if transferCount < maxTransfersPerOutage {
		return transferPace{count: transferCount}
	}
	return transferPace{transferCount, l.now + transferPause<<min(transferCount-maxTransfersPerOutage, maxTransferPauseDoublings)}
}

// pauseTransfers follows a transfer that interrupted customers and did not move them.
func (l *Leader) pauseTransfers(transfer *statepb.Plan) {
	for _, segment := range state.ConvertIndexes[grid.SegmentIndex](transfer.Segments) {
		if l.draft.IsDead(segment) {
			l.transfers[segment] = l.getTransferPace(max(l.transfers[segment].count, maxTransfersPerOutage))
		}
	}
}

// makeRoom starts the next transfer of live load that lets more of a settled area
// be picked up. The pickup is planned when it is done, so the interrupted customers
// can always return to their own feeder.
func (l *Leader) makeRoom(view *planView) {
	transferCount := 0
	for _, segment := range view.area {
		if view.isUnsettled(segment) || l.now < l.transfers[segment].notBefore || slices.ContainsFunc(l.draft.PlansServing(segment), func(id uint64) bool {
			return !l.isStalled(l.draft.ActivePlan(id))
		}) {
			return
		}
		transferCount = max(transferCount, l.transfers[segment].count)
	}
	view.allowsApproval = false
	next := transferPace{notBefore: l.now + transferInterval}
	steps := l.runPlanner(view, plan.Options{MoveLiveLoad: true}).Steps
	index := slices.IndexFunc(steps, func(step plan.Step) bool { return step.UnderLoad && !step.Close })
	if index >= 0 && l.checkTransfer(steps[index].Switch, steps[index+1].Switch, statepb.Purpose_PURPOSE_TRANSFER) == nil {
		l.startSequence(statepb.Purpose_PURPOSE_TRANSFER, steps[index:index+2], view.area)
		// An earlier request for the normal configuration would undo the transfer before the pickup.
		l.cancelReturn(steps[index].Switch)
		l.cancelReturn(steps[index+1].Switch)
		next = l.getTransferPace(transferCount + 1)
	}
	next.count = max(next.count, transferCount)
	for _, segment := range view.area {
		l.transfers[segment] = next
	}
}

// excludeAwaitingTransfer keeps out of the plan the segments for which a transfer is making
// room. It reports whether the area has others, which need not wait for that.
func (l *Leader) excludeAwaitingTransfer(view *planView) (hasOthers bool) {
	for _, segment := range view.area {
		if slices.ContainsFunc(l.draft.PlansServing(segment), func(id uint64) bool {
			active := l.draft.ActivePlan(id)
			return active.Purpose == statepb.Purpose_PURPOSE_TRANSFER && !l.isStalled(active)
		}) {
			view.excluded[segment] = true
		} else {
			hasOthers = true
		}
	}
	return hasOthers
}

// prepareTransfer allows an interruption only when the pickup would be admitted
// and both controllers have just answered.
func (l *Leader) prepareTransfer(opened, closed grid.SwitchIndex, purpose statepb.Purpose) error {
	if l.draft.Policy().ClosingStopped {
		return errors.New(causeDetails[causeStopped])
	}
	if !l.isOperable(closed) || l.draft.Switch(closed).Stuck {
		return errors.New("the switch that would pick up the load is not operable")
	}
	if err := l.checkTransfer(opened, closed, purpose); err != nil {
		return err
	}
	maxContactAge := minSilenceTimeout + 2*max(l.Links.RoundTrip(opened), l.Links.RoundTrip(closed))
	if openReady, closeReady := l.ensureStamp(opened, maxContactAge), l.ensureStamp(closed, maxContactAge); !openReady || !closeReady {
		return errAwaitingStatus
	}
	return nil
}

// checkTransfer checks that closing one switch would be admitted after opening another under load.
func (l *Leader) checkTransfer(opened, closed grid.SwitchIndex, purpose statepb.Purpose) error {
	if err := cmp.Or(l.checkSwitchModes(opened, false, purpose), l.checkSwitchModes(closed, true, purpose)); err != nil {
		return err
	}
	view := admissionView{loadView: l.newLoadView(), purpose: purpose, opened: opened, interrupted: l.findInterrupted(opened)}
	if !l.Links.HasLineTest(closed) && slices.ContainsFunc(view.interrupted, l.hasSilentRecloser) {
		return errors.New(causeDetails[causeUnproved])
	}
	energized, err := l.admission.CheckClose(view, closed, view.peakScale)
	if err == nil && (len(energized) != len(view.interrupted) || l.draft.IsDead(l.model.Switches[closed].Across(energized[0]))) {
		return errors.New("the close would not energize exactly the interrupted segments")
	}
	return err
}

func (l *Leader) hasSilentRecloser(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		return l.model.Switches[sw].IsProtective() && l.draft.IsClosed(sw) && l.isSilent(sw) && !l.locator.IsLateralTap(sw)
	})
}

// canTransfer reports whether a transfer of live load may be planned now.
func (l *Leader) canTransfer(opened, closed grid.SwitchIndex, purpose statepb.Purpose) bool {
	for _, sw := range []grid.SwitchIndex{opened, closed} {
		if !l.isOperable(sw) || l.draft.IsReserved(sw) || l.draft.Switch(sw).Stuck || l.checkOperable(sw, sw == closed, purpose) != nil {
			return false
		}
	}
	for _, segment := range l.findInterrupted(opened) {
		if slices.ContainsFunc(l.model.Segments[segment].Switches, l.draft.IsReserved) {
			return false
		}
	}
	return l.checkTransfer(opened, closed, purpose) == nil
}
