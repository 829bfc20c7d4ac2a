package restore

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// A lost source still counts as a source, so the planner takes the segments that closed switches join to it as
// supplied, and leaves them alone. Once an open divides them from it, they are an ordinary dead area. The same
// planning closes the breakers after the return, as far as the source's rating allows with cold load.

// isolateLostSources opens the area's breakers whose sources have outlasted their delay. Where
// one cannot be opened, or is stuck, the nearest operable switches behind it open.
func (v *planView) isolateLostSources() {
	if !v.Draft.HasLostSource() {
		return
	}
	var heads []grid.SegmentIndex
	for _, segment := range v.area {
		for _, sw := range v.Model.Segments[segment].Switches {
			switch source := v.GetBreakerSource(sw); {
			case source == grid.None || !v.Draft.IsSourceLost(source) || !v.Draft.GetSourceLoss(source).Lasting:
			case !v.IsClosed(sw) && !v.Draft.Switch(sw).Stuck || !v.Draft.MayBeClosed(sw):
			case v.CanOpen(sw) && !v.Draft.Switch(sw).Stuck:
				v.addSteps(plan.Step{Switch: sw})
			case !v.awaitsReturn(segment):
				heads = append(heads, segment)
			}
		}
	}
	zone := v.encloseSegments(heads)
	for _, segment := range zone {
		v.getSegment(segment).isExcluded = true
	}
	v.retryStuckOpens(zone)
}

// awaitsSourceDelay reports a pending segment that closed switches join to a lost source whose delay has yet to pass.
// That loss explains its outage, so a controller that falls silent meanwhile is no reason to isolate it.
func (v *planView) awaitsSourceDelay(segment grid.SegmentIndex) bool {
	if s := v.getSegment(segment); !v.Draft.HasLostSource() || s.verdict != estimate.Pending || s.holdsFault {
		return false
	}
	path := v.Walker.FindSupplyPath(v.Draft.IsClosed, segment)
	if path == nil {
		return false
	}
	source := v.GetBreakerSource(path[len(path)-1])
	return source != grid.None && v.Draft.IsSourceLost(source) && !v.Draft.GetSourceLoss(source).Lasting
}

// awaitsBreakerOpen reports that segment heads a feeder whose breaker is closed, and has no command, although its
// source has outlasted its delay.
func (r *Restorer) awaitsBreakerOpen(segment grid.SegmentIndex) bool {
	if !r.Draft.HasLostSource() {
		return false
	}
	feeder := &r.Model.Feeders[r.Model.Segments[segment].Feeder]
	record := r.Draft.Switch(feeder.Breaker)
	return feeder.Segments[0] == segment && record.Closed && record.Pending == nil &&
		r.Draft.IsSourceLost(feeder.Source) && r.Draft.GetSourceLoss(feeder.Source).Lasting
}
