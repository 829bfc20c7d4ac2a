package release

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A chain of closes, each supplied by the one before, is released at once. Each waits at its switch until its
// supply side is live, so no round trip lies between them. Admission counts the earlier closes as closed, and
// every other outcome of them leaves a subtree of that state. journal/waiting-closes.md has the measurements.

// isSupplyComing reports that released closes should energize a dead segment within startTimeout.
func (r *Releaser) isSupplyComing(segment grid.SegmentIndex, startTimeout time.Duration) bool {
	suppliedAt, hasClose := state.Never, false
	for _, sw := range slices.Backward(r.Walker.FindSupplyPath(r.Draft.MayBeClosed, segment)) {
		record := r.Draft.Switch(sw)
		if !r.Draft.IsInDoubt(sw) {
			continue
		}
		if record.Unverified || r.Draft.HasDefect(sw, true) || r.Contacts.IsSilent(sw) || !r.IsUnderWay(sw) || r.hasNoPossibleSupply(sw) {
			return false
		}
		arrivesAt := r.ToLocalTime(record.Pending.ReleasedMs) + r.Progress.CommitLatency + r.Links.RoundTrip(sw)
		suppliedAt, hasClose = max(suppliedAt, arrivesAt)+r.Model.Switches[sw].GetCloseTime(r.Settings.CloseTime)+r.Settings.SenseTime, true
	}
	return hasClose && suppliedAt < r.Now+startTimeout-term.ExpiryMargin
}

// wakeNextCloses advances the plans whose steps a close supplies.
func (r *Releaser) wakeNextCloses(command *statepb.Command) {
	for _, segment := range command.Energizes {
		for _, sw := range r.Model.Segments[segment].Switches {
			r.WakePlanOfSwitch(sw)
		}
	}
}

// hasNoPossibleSupply reports a close that waits for a supply which no switch can bring any more.
func (r *Releaser) hasNoPossibleSupply(sw grid.SwitchIndex) bool {
	pending := r.Draft.Switch(sw).Pending
	if !pending.GetAwaitsSupply() {
		return false
	}
	conducts := func(other grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return other != sw && r.Draft.MayBeClosed(other)
	}
	return !r.Walker.WalkToSource(conducts, r.Model.Switches[sw].Segments[pending.SupplySide]).IsSupplied()
}

// cancelUnsuppliedCloses withdraws the waiting closes of a plan that have lost their supply, or that an operator has cancelled or stopped.
func (r *Releaser) cancelUnsuppliedCloses(active *statepb.Plan) {
	for _, step := range active.Steps {
		sw := grid.SwitchIndex(step.Switch)
		pending := r.Draft.Switch(sw).Pending
		if pending.GetAwaitsSupply() && pending.Plan == active.Id && (active.Cancelled || r.Draft.Policy().ClosingStopped || r.hasNoPossibleSupply(sw) ||
			slices.ContainsFunc(state.ConvertIndexes[grid.SegmentIndex](pending.Energizes), r.Draft.IsSegmentTagged)) {
			r.cancelClose(sw)
		}
	}
}

func (r *Releaser) cancelClose(sw grid.SwitchIndex) {
	if s := r.stepFailures[sw]; !r.IsCancelled(sw) {
		s.cancelledEpoch = r.Draft.Switch(sw).Pending.Epoch
		r.stepFailures[sw] = s
		r.Contacts.CancelCommand(sw)
		r.WakeSwitch(sw)
	}
}

// IsCancelled reports that the pending close of sw is being withdrawn. The switch stays in doubt until it confirms that.
func (r *Releaser) IsCancelled(sw grid.SwitchIndex) bool {
	pending := r.Draft.Switch(sw).Pending
	return pending.GetAwaitsSupply() && r.stepFailures[sw].cancelledEpoch == pending.Epoch
}

// GetRemainingTime returns the expected time until the pending command of sw is read back, or 0.
func (r *Releaser) GetRemainingTime(sw grid.SwitchIndex) time.Duration {
	pending, device := r.Draft.Switch(sw).Pending, &r.Model.Switches[sw]
	if pending == nil {
		return 0
	}
	travelTime := device.GetOpenTime(r.Settings.GetOpenTime())
	if pending.Close {
		travelTime = device.GetCloseTime(r.Settings.CloseTime)
	}
	return max(time.Millisecond, r.ToLocalTime(pending.ReleasedMs)+r.Links.RoundTrip(sw)+travelTime-r.Now)
}

// IsClosing implements admit.View.
func (v admissionView) IsClosing(sw grid.SwitchIndex) bool {
	return v.Draft.Switch(sw).Pending.GetClose() && !v.Draft.IsClosed(sw) && !v.Contacts.IsSilent(sw)
}
