package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// In a loop, one recloser can be in a dead time while another locks out, and no peer tells a controller of the first.
// A switch with a start interlock cannot abort its open, so its grant lets it isolate only outside a loop.

// noteLoopChange follows a close of sw by hand, or the proof that it stays open. Only a close by hand can begin a loop.
func (o *Observer) noteLoopChange(sw grid.SwitchIndex, isClosedByHand bool) {
	if o.HasReclosing() && (isClosedByHand || o.Draft.BordersLoopFeeder(sw)) {
		o.loopChanges = append(o.loopChanges, o.Model.Switches[sw].Segments[:]...)
	}
}

// reviewLoops logs Feeder.InLoop where loopChanges may have changed it, and reissues the grants of those feeders.
func (o *Observer) reviewLoops() {
	if len(o.loopChanges) == 0 {
		return
	}
	conducts := func(sw grid.SwitchIndex) bool { return o.Draft.IsClosed(sw) || o.Draft.MayReclose(sw) }
	isInLoop := func(segment grid.SegmentIndex) bool {
		joined := o.Walker.WalkClosed(conducts, segment)
		return joined.HasLoop || len(joined.Breakers) > 1
	}
	isChanged := map[grid.FeederIndex]bool{}
	for _, segment := range o.Walker.WalkClosed(conducts, o.loopChanges...).Segments {
		isChanged[o.Model.Segments[segment].Feeder] = true
	}
	o.loopChanges = nil
	for feeder := range grid.FeederIndex(len(o.Model.Feeders)) {
		wasInLoop := o.Draft.Feeder(feeder).InLoop
		if (wasInLoop || isChanged[feeder]) &&
			slices.ContainsFunc(o.Model.Feeders[feeder].Segments, isInLoop) != wasInLoop {
			o.Draft.UpdateFeeder(feeder, func(record *statepb.Feeder) {
				record.InLoop, record.GrantVersion = !wasInLoop, o.Draft.Version
			})
		}
	}
}
