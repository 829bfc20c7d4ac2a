package feeders

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// extrapolateScales gives the segments of live that have no entry in nearestMeters, as behind a silent breaker, the excess
// that the metered segments of their normal feeder share. No scale falls below its floor.
func (r *Reviewer) extrapolateScales(live liveFeeder, nearestMeters map[grid.SegmentIndex]grid.SwitchIndex) {
	var unmetered []grid.SegmentIndex
	meteredByFeeder := map[grid.FeederIndex][]grid.SegmentIndex{}
	for _, segment := range live.Segments {
		switch _, isMetered := nearestMeters[segment]; {
		case r.Draft.IsDead(segment):
		case isMetered:
			feeder := r.Model.Segments[segment].Feeder
			meteredByFeeder[feeder] = append(meteredByFeeder[feeder], segment)
		default:
			unmetered = append(unmetered, segment)
		}
	}
	for _, segment := range unmetered {
		metered := meteredByFeeder[r.Model.Segments[segment].Feeder]
		if scale, hasLoad := r.findMedianScale(metered); hasLoad {
			r.logMeasuredScale(live.feeder, segment, max(scale, r.getScaleFloor(segment)))
		}
	}
}

// scaleFloor is the scale that a segment had when this term found meter missing from its zone.
type scaleFloor struct {
	meter grid.SwitchIndex
	scale float64
	// isShared means that another meter was already missing, or may have been in an earlier term, so scale may include the excess of other segments.
	isShared bool
}

// updateScaleFloors gives segment one floor for each switch of missingInZone, and removes those of meters that have returned.
// A shared floor also stays while its meter is in missingAtHead, since no other meter then reports the other segments' excess.
func (r *Reviewer) updateScaleFloors(segment grid.SegmentIndex, missingInZone, missingAtHead []grid.SwitchIndex) {
	logged := r.Draft.Segment(segment).MeasuredScale
	if !r.hasFloorUpdate[segment] && logged > 0 {
		for _, meter := range missingAtHead {
			r.scaleFloors[segment] = append(r.scaleFloors[segment], scaleFloor{meter, logged, true})
		}
	}
	r.hasFloorUpdate[segment] = true
	isShared := len(r.scaleFloors[segment]) > 0
	floors := slices.DeleteFunc(r.scaleFloors[segment], func(floor scaleFloor) bool {
		return !slices.Contains(missingInZone, floor.meter) && (!floor.isShared || !slices.Contains(missingAtHead, floor.meter))
	})
	for i := range floors {
		floors[i].scale = min(floors[i].scale, logged) // A new forecast may have discarded it.
	}
	for _, meter := range missingInZone {
		if !slices.ContainsFunc(floors, func(floor scaleFloor) bool { return floor.meter == meter }) {
			floors = append(floors, scaleFloor{meter, logged, isShared})
		}
	}
	if r.scaleFloors[segment] = floors; len(floors) == 0 {
		delete(r.scaleFloors, segment)
	}
}

// getScaleFloor returns the highest floor of segment, or 0.
func (r *Reviewer) getScaleFloor(segment grid.SegmentIndex) (scale float64) {
	for _, floor := range r.scaleFloors[segment] {
		scale = max(scale, floor.scale)
	}
	return scale
}

// findMedianScale returns the median of the measured scales of segments, weighted by nominal load. It sorts segments.
func (r *Reviewer) findMedianScale(segments []grid.SegmentIndex) (scale float64, hasLoad bool) {
	slices.SortStableFunc(segments, func(a, b grid.SegmentIndex) int {
		return cmp.Compare(r.Draft.Segment(b).MeasuredScale, r.Draft.Segment(a).MeasuredScale)
	})
	totalKVA, cumulativeKVA := 0.0, 0.0
	for _, segment := range segments {
		totalKVA += r.getNominalKVA(segment)
	}
	for _, segment := range segments {
		if cumulativeKVA += r.getNominalKVA(segment); cumulativeKVA > 0 && cumulativeKVA >= totalKVA/2 {
			return r.Draft.Segment(segment).MeasuredScale, true
		}
	}
	return 0, false
}

func (r *Reviewer) getNominalKVA(segment grid.SegmentIndex) float64 {
	return math.Hypot(r.Model.Segments[segment].KW, r.Model.Segments[segment].KVAR)
}
