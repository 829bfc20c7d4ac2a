package main

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/study"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// variants measures what joint planning and transfers gain, each by itself.
type variants struct {
	outage  *study.Outage
	planner *plan.Planner
	// weights holds the total restored weight, indexed by joint planning and then by transfers.
	weights [2][2]float64
}

// addCase reports whether a limit binds, and adds the case to the totals unless -binding excludes it.
func (v *variants) addCase(model *grid.Model, faults []grid.SegmentIndex) (isBinding bool, err error) {
	for _, joint := range [...]int{1, 0} {
		for transfers := range 2 {
			if err := v.outage.TripFaults(faults); err != nil {
				return false, err
			}
			v.outage.IsolateFaults()
			parts := [][]grid.SegmentIndex{v.outage.Dead}
			if joint == 0 {
				parts = splitByFeeder(model, faults, v.outage.Dead)
			}
			for _, part := range parts {
				result := v.planner.Plan(v.outage, part, plan.Options{PeakScale: 1, MoveLiveLoad: transfers == 1, WorkLimit: *workLimit})
				if joint == 1 && transfers == 0 {
					if isBinding = result.Limited; !isBinding && *onlyBinding {
						return false, nil
					}
				}
				v.outage.ApplySteps(result.Steps)
				v.weights[joint][transfers] += result.RestoredWeight
			}
		}
	}
	return isBinding, nil
}

// splitByFeeder returns the dead segments that are known after each fault: those
// of its feeder and of the earlier faults' feeders. The earlier plans are final
// except that they can be extended.
func splitByFeeder(model *grid.Model, faults, dead []grid.SegmentIndex) [][]grid.SegmentIndex {
	var parts [][]grid.SegmentIndex
	var feeders []grid.FeederIndex
	for _, fault := range faults {
		if feeder := model.Segments[fault].Feeder; !slices.Contains(feeders, feeder) {
			feeders = append(feeders, feeder)
			parts = append(parts, slices.DeleteFunc(slices.Clone(dead), func(segment grid.SegmentIndex) bool {
				return !slices.Contains(feeders, model.Segments[segment].Feeder)
			}))
		}
	}
	return parts
}
