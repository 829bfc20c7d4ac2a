package lateral

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// mayBeUnmarkedSupply reports a tie with no controller, one side of which was live at moment although the recorded
// positions gave it no source. A crew may have closed it with no mark.
func (x Examiner) mayBeUnmarkedSupply(s *timeline.Switch, moment timeline.Moment) bool {
	if s.Device.Remote || !s.Device.NormallyOpen {
		return false
	}
	l := x.timeline
	isLiveWithoutSource := func(side grid.Side) bool {
		segment := s.Device.Segments[side]
		if !l.WasLiveAt(l.GetSegment(segment), moment) {
			return false
		}
		_, hasSource := l.WalkUntilSource(segment, func(t timeline.Terminal) bool {
			return position.MayBeClosedAt(l, t.Switch, moment)
		})
		return !hasSource
	}
	return isLiveWithoutSource(grid.From) || isLiveWithoutSource(grid.To)
}
