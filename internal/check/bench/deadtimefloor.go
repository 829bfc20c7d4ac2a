package bench

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// minFailureCount counts the trips and the failed tests of a sequence after which switching may use its dead time.
const minFailureCount = 3

// deadTime is the first of a sequence that switching may use.
type deadTime struct {
	recloser grid.SwitchIndex
	startT   float64
}

// indexDeadTimes returns, by the time of a trip, the deadTime of a sequence that begins with it.
func indexDeadTimes(model *grid.Model, records []trace.Record) map[float64]deadTime {
	failureTimes, byTripT := map[grid.SwitchIndex][]float64{}, map[float64]deadTime{}
	for index := range records {
		record := &records[index]
		sw := model.SwitchByID[record.Switch]
		if record.Cause != trace.CauseProtection && !record.Reclose ||
			len(model.Switches[sw].ListDeadTimes()) < minFailureCount {
			continue
		}
		failureTimes[sw] = append(failureTimes[sw], record.T.Seconds())
		if first := len(failureTimes[sw]) - minFailureCount; first >= 0 {
			byTripT[failureTimes[sw][first]] = deadTime{sw, record.T.Seconds()}
		}
	}
	return byTripT
}

// getDeadTimePickup returns the seconds in which start can be cut off and supplied in a dead time of recloser, or
// infinity if it has no other supply or the next shot must pass it.
func (r *floorReplay) getDeadTimePickup(start grid.SegmentIndex, recloser grid.SwitchIndex) float64 {
	path := r.listFaultPaths(recloser, start)
	if len(path) == 0 || r.isClosed[recloser] {
		return math.Inf(1)
	}
	for _, segment := range path {
		r.faultCounts[segment]++
	}
	defer func() {
		for _, segment := range path {
			r.faultCounts[segment]--
		}
	}()
	closingS, closeCount := r.findFastestPath(start)
	if closeCount == 0 {
		return math.Inf(1)
	}
	return r.getIsolationTime(start) + closingS
}

// listFaultPaths returns the zones through which recloser reaches the faults that closed switches join to start.
func (r *floorReplay) listFaultPaths(recloser grid.SwitchIndex, start grid.SegmentIndex) (path []grid.SegmentIndex) {
	joined := r.foldClosedPaths(start, 0, func(float64, grid.SwitchIndex) float64 { return 0 })
	var visit func(segment grid.SegmentIndex, entry grid.SwitchIndex) (zone []grid.SegmentIndex, isOnPath bool)
	visit = func(segment grid.SegmentIndex, entry grid.SwitchIndex) (zone []grid.SegmentIndex, isOnPath bool) {
		delete(joined, segment)
		zone, isOnPath = []grid.SegmentIndex{segment}, r.faultCounts[segment] > 0
		for _, sw := range r.model.Segments[segment].Switches {
			far := r.model.Switches[sw].Across(segment)
			if _, isUnvisited := joined[far]; isUnvisited && r.isClosed[sw] {
				rest, isFarOnPath := visit(far, sw)
				zone, isOnPath = append(zone, rest...), isOnPath || isFarOnPath
			}
		}
		if !r.model.Switches[entry].Remote {
			return zone, isOnPath
		}
		if isOnPath {
			path = append(path, zone...)
		}
		return nil, isOnPath
	}
	sides := r.model.Switches[recloser].Segments
	if index := slices.IndexFunc(sides[:], func(side grid.SegmentIndex) bool {
		_, isJoined := joined[side]
		return isJoined
	}); index >= 0 {
		visit(sides[index], recloser)
	}
	return path
}
