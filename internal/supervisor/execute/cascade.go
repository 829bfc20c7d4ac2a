package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// A chain of closes, each supplied by the one before, is released at once, with
// starts staggered so that the mechanisms overlap and finish in order. Each switch
// then tests only its own section, and the chain takes about one close time.
//
// The timing is for speed alone. Admission counts the earlier closes as closed,
// and a switch whose two sides are still dead at the end of its travel stays open.
// journal/hidden-faults.md has the measurements.

const (
	// cascadeGap separates the starts of consecutive closes.
	cascadeGap = 10 * time.Millisecond
	// Within this share of a round trip, in percent, some copy of a command has almost always arrived.
	// Each copy beyond commandCopies lowers it by arrivalPercentPerCopy.
	arrivalPercent        = 85
	arrivalPercentPerCopy = 7
)

// findEnergizingClose returns the released close that is about to energize a dead segment, or nil.
func (l *Leader) findEnergizingClose(segment grid.SegmentIndex) *statepb.Command {
	for _, sw := range l.walker.FindSupplyPath(l.draft.MayBeClosed, segment) {
		if pending := l.draft.Switch(sw).Pending; pending.GetClose() && pending.StartAfterLossMs != 0 && !l.isSilent(sw) {
			return pending
		}
		if l.draft.IsInDoubt(sw) || l.isSectionalizing(sw) {
			break
		}
	}
	return nil
}

// wakeNextCloses advances the plans whose steps a released close is about to supply.
func (l *Leader) wakeNextCloses(command *statepb.Command) {
	for _, segment := range command.Energizes {
		for _, sw := range l.model.Segments[segment].Switches {
			if next, step := l.draft.FindStep(sw); step != nil && isWaitingStep(step) {
				l.planTimers.schedule(next.Id, l.now)
			}
		}
	}
}

// scheduleClose sets when the close of sw starts. It returns false if that needs a newer status.
//
// Two consecutive switches border one dead section and saw it lose voltage at the
// same instant, which relates their clocks to a millisecond.
func (l *Leader) scheduleClose(sw grid.SwitchIndex, energized grid.SegmentIndex, command *statepb.Command) bool {
	link, roundTrip := l.Links.Link(sw), l.Links.RoundTrip(sw)
	// start counts from the status's timestamp. By then the command has almost always arrived.
	start := l.now - link.SampledAfter + roundTrip*time.Duration(arrivalPercent-arrivalPercentPerCopy*(l.getCopyCount(sw)-commandCopies))/100
	if supply := l.model.Switches[sw].Across(energized); l.draft.IsDead(supply) {
		terminal, ok := l.getTerminal(sw, supply), l.Links.ShowsLatestLoss(sw, supply)
		delay := telemetry.FromMilliseconds(l.findEnergizingClose(supply).StartAfterLossMs) - terminal.DeadFor + cascadeGap
		// The earlier close may have been timed from an earlier loss, if its controller had yet to report this one.
		delay = min(delay, start+roundTrip+l.Settings.CloseTime/2)
		if !ok || delay > fieldlink.CommandLifetime-cascadeGap {
			l.requestStatus(sw, 0)
			return false
		}
		if delay+l.Settings.CloseTime < l.now-link.SampledAfter {
			return false // The earlier close has ended. If it failed, this one would hold the switch for a close time in vain.
		}
		start, command.DelayMs = max(start, delay), uint32(max(0, delay).Milliseconds())
	}
	if l.Links.ShowsLatestLoss(sw, energized) {
		command.StartAfterLossMs = uint64((l.getTerminal(sw, energized).DeadFor + start).Milliseconds())
	}
	return true
}

// reversesClose reports that supplying energized, which is in breadth-first order, would reach
// a close under way from its load side. That close would then test the other side of its
// switch, and a failure would be blamed on the wrong segments.
func (l *Leader) reversesClose(energized []grid.SegmentIndex) bool {
	for index, segment := range energized {
		for _, sw := range l.model.Segments[segment].Switches {
			if pending := l.draft.Switch(sw).Pending; pending.GetClose() && pending.Energizes[0] == int32(segment) && l.isTestUnresolved(sw) &&
				slices.Contains(energized[index+1:], l.model.Switches[sw].Across(segment)) {
				return true
			}
		}
	}
	return false
}

// isTestUnresolved reports that the pending close of sw is under way, or has energized nothing so far. The
// next heartbeats will then prove the switch open, and the close will count as a failed test.
func (l *Leader) isTestUnresolved(sw grid.SwitchIndex) bool {
	return l.isUnderWay(sw) || l.hasEnergizedNothing(l.draft.Switch(sw).Pending) && l.now < l.getSettledTime(sw)+l.getHeartbeatTimeout(sw)
}
