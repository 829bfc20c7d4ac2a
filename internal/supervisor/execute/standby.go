package execute

import (
	"os"
	"slices"
	"strconv"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

func envInt(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

var (
	minStandbySegments = envInt("ARM_MIN", 1000)
	standbyLead        = time.Duration(envInt("ARM_LEAD", 80)) * time.Millisecond
	noExpose = envInt("NOEXPOSE", 0)
	maxTestSections = envInt("SECTIONS", 12)
	standbyCopies      = envInt("ARM_COPIES", 1)
)

// getTestEnd returns an upper bound on the time from the loss of supply to the line test of the close of sw.
func (l *Leader) getTestEnd(sw grid.SwitchIndex) (time.Duration, bool) {
	pending, link := l.draft.Switch(sw).Pending, l.Links.Link(sw)
	if !pending.GetClose() || link.Status.Epoch != pending.Epoch || link.Status.ClosingMs == 0 {
		return 0, false
	}
	segment := grid.SegmentIndex(pending.Energizes[0])
	terminal, ok := l.getDeadTerminal(sw, segment)
	isSupplied := l.getTerminal(sw, l.model.Switches[sw].Across(segment)).Live
	return terminal.DeadFor - telemetry.FromMilliseconds(uint64(link.Status.ClosingMs)) + l.Settings.CloseTime, ok && isSupplied
}

func (l *Leader) armCuts(view *planView) {
	for _, segment := range view.area {
		for _, sw := range l.model.Segments[segment].Switches {
			pending := l.draft.Switch(sw).Pending
			if !pending.GetClose() || pending.Energizes[0] != int32(segment) || len(pending.Energizes) < minStandbySegments || !view.hasLineTests {
				continue
			}
			members := state.ConvertIndexes[grid.SegmentIndex](pending.Energizes)
			if _, ok := l.getTestEnd(sw); !ok || slices.ContainsFunc(members, func(member grid.SegmentIndex) bool {
				return !l.draft.IsDead(member) || l.draft.SegmentMode(member) != state.Automatic || slices.ContainsFunc(l.model.Segments[member].Switches, func(other grid.SwitchIndex) bool {
					return view.IsClosed(other) && !l.draft.MayBeClosed(other)
				})
			}) {
				continue
			}
			l.divideSections(view, l.findSections(view, members))
		}
	}
}

// scheduleOpen delays the open of sw so that its contacts part just after every line test that passes through it.
func (l *Leader) scheduleOpen(sw grid.SwitchIndex, command *statepb.Command) bool {
	side := l.model.Switches[sw].Segments[grid.From]
	terminal, ok := l.getDeadTerminal(sw, side)
	if !ok || !command.OnlyIfDead || minStandbySegments >= 1000 {
		return false
	}
	deadAtStamp := terminal.DeadFor + telemetry.FromMilliseconds(command.TimeMs-l.Links.Link(sw).Status.TimeMs)
	delay := time.Millisecond
	for _, boundary := range l.findDeadBoundary(sw) {
		if !l.isUnderWay(boundary) || !slices.ContainsFunc(l.model.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool {
			return slices.Contains(l.draft.Switch(boundary).Pending.Energizes, int32(side))
		}) {
			continue
		}
		testEnd, isKnown := l.getTestEnd(boundary)
		if !isKnown {
			return false
		}
		delay = max(delay, testEnd-standbyLead-deadAtStamp)
	}
	command.DelayMs = uint32(delay.Milliseconds())
	l.Counters["standby_cut"]++
	return delay < fieldlink.CommandLifetime-cascadeGap
}
