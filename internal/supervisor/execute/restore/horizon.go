package restore

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// A plan reserves capacity for the end of a chain of closes from its start. Behind slow switches, a segment that could have
// that capacity now would wait for the whole chain, which a hidden fault often ends early. journal/slow-switches.md has the measurements.

// reservationHorizon is the travel time of the closes in series for which an area that lacks capacity may reserve it.
const reservationHorizon = 6 * time.Second

// planWithinHorizon plans the pickups. If a limit leaves load dead, it plans them once more without the ends of long chains.
func (v *planView) planWithinHorizon() plan.Result {
	result := v.planWithFewNewCuts()
	if result.Limited && v.excludeBeyondHorizon(result.Steps) {
		return v.planWithFewNewCuts()
	}
	return result
}

// excludeBeyondHorizon excludes the segments whose close in steps could start only after reservationHorizon. It reports whether there are any.
func (v *planView) excludeBeyondHorizon(steps []plan.Step) (hasExcluded bool) {
	suppliedAfter := map[grid.SegmentIndex]time.Duration{}
	for sw, segments := range v.iteratePickups(steps) {
		device := &v.Model.Switches[sw]
		startsAfter := suppliedAfter[device.Across(segments[0])]
		for _, segment := range segments {
			suppliedAfter[segment] = startsAfter + device.GetCloseTime(v.Settings.CloseTime)
			if startsAfter > reservationHorizon {
				v.getSegment(segment).isExcluded, hasExcluded = true, true
			}
		}
	}
	return hasExcluded
}
