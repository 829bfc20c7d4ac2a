package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// A controller that the leader cannot hear may still talk to its peers, whose statuses tell what it may have
// done. That only decides whether a line test would be a repeat. It never counts as a read-back.

// getPeerActions combines the statuses, sampled after a time, of the controllers that have run
// throughout the outage of segment, and reports whether there is one.
func (l *Leader) getPeerActions(segment grid.SegmentIndex, after time.Duration) (actions telemetry.PeerActions, isKnown bool) {
	for _, sw := range l.model.Segments[segment].Switches {
		link := l.Links.Link(sw)
		terminal, isReported := l.getDeadTerminal(sw, segment)
		if !isReported || link.SampledAfter <= after || telemetry.FromMilliseconds(link.Status.TimeMs) < terminal.DeadFor {
			continue
		}
		reported := link.PeerActions(l.model.Switches[sw].SideOf(segment))
		actions.MayHaveOpened = actions.MayHaveOpened || reported.MayHaveOpened
		actions.IsAnyUnheard = (actions.IsAnyUnheard || !isKnown) && reported.IsAnyUnheard
		actions.HasStartedClose, isKnown = actions.HasStartedClose || reported.HasStartedClose, true
	}
	return actions, isKnown
}

// checkGrantUse reports whether a switch that has not reported since test may have opened under its grant before it.
// It needs the reports of all its peers to open, and they would then have drawn the same conclusion.
func (l *Leader) checkGrantUse(sw grid.SwitchIndex, test *statepb.FailedTest) (mayHaveOpened, isKnown bool) {
	testedAt, segments := l.getTestTime(test), l.model.Switches[sw].Segments
	if !l.model.Switches[sw].Remote || l.Links.Link(sw).SampledAfter > testedAt {
		return false, false
	}
	from, isFromKnown := l.getPeerActions(segments[grid.From], testedAt-l.Links.RoundTrip(sw))
	to, isToKnown := l.getPeerActions(segments[grid.To], testedAt-l.Links.RoundTrip(sw))
	mayHaveOpened = from.MayHaveOpened || to.MayHaveOpened
	// A controller that its peers on one side cannot hear does not hear those on the other.
	isDeaf := l.isSilent(sw) && (from.IsAnyUnheard && len(l.model.Segments[segments[grid.To]].Switches) > 1 ||
		to.IsAnyUnheard && len(l.model.Segments[segments[grid.From]].Switches) > 1)
	return mayHaveOpened, mayHaveOpened || isFromKnown && isToKnown || isDeaf
}

// mayHaveFailedTest reports whether a line test can explain why the close of a silent switch energized nothing.
// A controller that has neither answered the command nor announced it to its peers did not receive it.
func (l *Leader) mayHaveFailedTest(sw grid.SwitchIndex, command *statepb.Command) bool {
	if !l.model.Switches[sw].LineTest || l.draft.Switch(sw).Stuck {
		return false
	}
	peers, isKnown := l.getPeerActions(grid.SegmentIndex(command.Energizes[0]), l.getSettledTime(sw))
	// Load that a transfer interrupted was healthy moments ago.
	isTransfer := slices.ContainsFunc(l.draft.ActivePlan(command.Plan).GetSteps(), (*statepb.Step).GetUnderLoad)
	return l.Links.Link(sw).Status.Epoch == command.Epoch || !isTransfer && (!isKnown || peers.HasStartedClose)
}
