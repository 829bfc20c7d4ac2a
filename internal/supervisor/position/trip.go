package position

import (
	"slices"

	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// Fault current that passed a switch and left it live was cleared further out. If only one protective switch there has
// not reported that time, it has tripped. Where nothing measures behind it, that is the only sign of the outage.

// hasOnlyTrip reports fault current that no switch but s can have cleared.
func hasOnlyTrip(l *timeline.Timeline, s *timeline.Switch) bool {
	if !s.Device.IsProtective() || !s.IsKnownClosed() || s.Command != nil {
		return false
	}
	for _, side := range s.Device.Segments {
		supply := l.GetTerminal(s.Index, side)
		upstream, _ := l.Walk(side, func(t timeline.Terminal) bool {
			return t.Switch != s && t.IsSilent && t.IsKnownClosed()
		})
		for _, member := range upstream {
			for _, entry := range member.Terminals {
				for index := 1; index < len(entry.Events) && entry.Switch != s; index++ {
					if isLiveEntry(l, entry, index) &&
						isOnlyProtection(l, entry, supply, l.DateEvent(entry.Switch, index)) {
						return true
					}
				}
			}
		}
	}
	return false
}

// isLiveEntry reports fault current into the segment of t, in an event after which t stayed closed and live for as
// long as it takes to sense a loss.
func isLiveEntry(l *timeline.Timeline, t timeline.Terminal, index int) bool {
	return t.IsEntry(index) && l.HadUsableIndicator(t.Switch, l.DateEvent(t.Switch, index)) &&
		l.HasOutlastedEvent(t, index)
}

// isOnlyProtection reports that the switch of supply, and no other, can have cleared the current through entry.
func isOnlyProtection(l *timeline.Timeline, entry, supply timeline.Terminal, at timeline.Moment) bool {
	if l.IsCompleteBeyond(supply.Switch, at) {
		return false
	}
	region, hasSource := l.Walk(entry.GetNearSegment(), func(t timeline.Terminal) bool {
		return t.Switch != entry.Switch && t.MayBeClosed()
	})
	if !slices.Contains(region, l.GetSegment(supply.GetNearSegment())) {
		return false // The current flowed away from it.
	}
	for _, member := range region {
		if len(l.Settings.Laterals.ListSegments(member.Index)) > 0 {
			return false // One of their fuses may have cleared it.
		}
		if slices.ContainsFunc(member.Terminals, func(t timeline.Terminal) bool {
			mayHaveTripped := t.Switch != supply.Switch && t.Device.IsProtective() && t.IsKnownClosed() &&
				!l.IsCompleteBeyond(t.Switch, at)
			return t.Switch != entry.Switch && (mayHaveTripped || t.Command != nil || !isUnmovedSince(l, t.Switch, at))
		}) {
			return false
		}
	}
	cutOff, _ := l.Walk(supply.GetFarSegment(), func(t timeline.Terminal) bool {
		return t.Switch != supply.Switch && t.MayBeClosed()
	})
	return !hasSource && !slices.ContainsFunc(cutOff, func(s *timeline.Segment) bool {
		return timeline.IsLivePhase(s.Phase) && l.IsKnownBeyond(s, at)
	})
}
