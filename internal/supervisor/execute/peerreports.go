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

// getPeerActions combines the statuses of the outage of segment that were sampled after a time, and reports whether there is one.
func (l *Leader) getPeerActions(segment grid.SegmentIndex, after time.Duration) (actions telemetry.PeerActions, isKnown bool) {
	for _, sw := range l.model.Segments[segment].Switches {
		link := l.Links.Link(sw)
		if _, isReported := l.getDeadTerminal(sw, segment); isReported && link.SampledAfter > after {
			reported := link.PeerActions(l.model.Switches[sw].SideOf(segment))
			actions.MayHaveOpened = actions.MayHaveOpened || reported.MayHaveOpened
			actions.MayHaveFailedTest = actions.MayHaveFailedTest || reported.MayHaveFailedTest
			isKnown = true
		}
	}
	return actions, isKnown
}

// checkGrantUse reports whether a silent switch may have opened under its grant before test.
// It needs the reports of all its peers to open, and they would then have drawn the same conclusion.
func (l *Leader) checkGrantUse(sw grid.SwitchIndex, test *statepb.FailedTest) (mayHaveOpened, isKnown bool) {
	if !l.model.Switches[sw].Remote || !l.isSilent(sw) {
		return false, false
	}
	after, segments := l.getTestTime(test)-l.Links.RoundTrip(sw), l.model.Switches[sw].Segments
	from, isFromKnown := l.getPeerActions(segments[grid.From], after)
	to, isToKnown := l.getPeerActions(segments[grid.To], after)
	mayHaveOpened = from.MayHaveOpened || to.MayHaveOpened
	return mayHaveOpened, mayHaveOpened || isFromKnown && isToKnown
}

// mayHaveFailedTest reports whether a line test can explain why the close of a silent switch energized nothing.
// A controller that has neither answered the command nor told its peers of a failure did not receive it.
func (l *Leader) mayHaveFailedTest(sw grid.SwitchIndex, command *statepb.Command) bool {
	if !l.model.Switches[sw].LineTest {
		return false
	}
	peers, isKnown := l.getPeerActions(grid.SegmentIndex(command.Energizes[0]), l.getSettledTime(sw))
	if l.draft.Switch(sw).Stuck {
		return isKnown && peers.MayHaveFailedTest
	}
	// Load that a transfer interrupted was healthy moments ago.
	isTransfer := slices.ContainsFunc(l.draft.ActivePlan(command.Plan).GetSteps(), (*statepb.Step).GetUnderLoad)
	return l.Links.Link(sw).Status.Epoch == command.Epoch || !isTransfer && (!isKnown || peers.MayHaveFailedTest)
}
