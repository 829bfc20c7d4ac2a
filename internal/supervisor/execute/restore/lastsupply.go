package restore

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// lastSupplyDeadTime is how long a segment stays dead in a storm before the supply that one more trip would make its last.
// Faults cluster in time, so a later supply is less likely to be cut short by another segment's fault.
const lastSupplyDeadTime = 15 * time.Second

// minStormIncidents exceeds the number of trips that one fault can cause.
const minStormIncidents = 5

// deferLastSupplies keeps untested closes off the segments that no retest could release from a lockout, for lastSupplyDeadTime.
func (v *planView) deferLastSupplies() {
	for index, segment := range v.area {
		feeder := v.Model.Segments[segment].Feeder
		if feeder != grid.None && !v.Links.HasLineTest(v.Model.Feeders[feeder].Breaker) &&
			v.Now < v.segments[index].lostAfter+lastSupplyDeadTime && v.estimate.HasOneSupplyLeft(segment) {
			v.segments[index].needsLineTest = true
		}
	}
}
