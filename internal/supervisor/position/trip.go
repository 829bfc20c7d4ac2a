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
			return t.Switch != entry.Switch && (mayHaveTripped || t.Command != nil || !isUnmovedSince(l, t.Switch, at) ||
				!slices.Contains(region, l.GetSegment(t.GetFarSegment())) && mayHaveLeftThrough(l, t, at))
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

// mayHaveLeftThrough reports that the switch of t, which is recorded as open, has not reported the moment at, and that
// a switch beyond it has sensed fault current then, or may yet report that. A crew may have closed it, unless its far
// side lacks the supply that such a close would have left there.
func mayHaveLeftThrough(l *timeline.Timeline, t timeline.Terminal, at timeline.Moment) bool {
	if !t.Device.Remote || l.IsSource(t.GetFarSegment()) || l.IsCompleteBeyond(t.Switch, at) {
		return false
	}
	if far := l.GetSegment(t.GetFarSegment()); timeline.IsDeadPhase(far.Phase) && l.IsKnownBeyond(far, at) {
		return false
	}
	beyond, _ := l.Walk(t.GetFarSegment(), func(other timeline.Terminal) bool { return other.IsKnownClosed() })
	return slices.ContainsFunc(beyond, func(member *timeline.Segment) bool {
		return slices.ContainsFunc(member.Terminals, func(other timeline.Terminal) bool {
			for index := range other.Events {
				if (other.IsPassage(index) || other.IsTrip(index)) &&
					!l.AreApart(l.DateEvent(other.Switch, index), at, l.Settings.MaxTripTime) {
					return true
				}
			}
			return !other.IsSilent && !l.IsCompleteBeyond(other.Switch, at)
		})
	})
}
