package bench

import (
	"context"
	"math"
	"path/filepath"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// The auditor counts a segment as blocked while its switches have no uplink, so it gives no samples for a lost
// backhaul. The run is instead compared with a simulation of the same storm in which the backhaul works.

const (
	// lateLoadS is the outage from which load counts as late.
	lateLoadS = 30
	// maxTripSkewS is the most by which two runs differ in the time of one trip.
	maxTripSkewS = 1
)

// cutBusiestBackhaul cuts the uplink of the substation with the most faults, from its first fault to the end.
func cutBusiestBackhaul(model *grid.Model, s *scenario.Scenario) {
	faultTimes := make([][]float64, len(model.Substations))
	for _, e := range s.Events {
		if e.Type == scenario.Fault {
			substation := getSubstation(model, model.GetSegmentOfBus(e.Bus))
			faultTimes[substation] = append(faultTimes[substation], e.AtS)
		}
	}
	busiest := 0
	for index := range faultTimes {
		if len(faultTimes[index]) > len(faultTimes[busiest]) {
			busiest = index
		}
	}
	if times := faultTimes[busiest]; len(times) > 0 {
		s.Events = append(s.Events, scenario.Event{
			AtS: slices.Min(times), Type: scenario.UplinkDown, Substation: model.Substations[busiest].ID,
		})
	}
}

// getSubstation returns the substation that normally supplies segment.
func getSubstation(model *grid.Model, segment grid.SegmentIndex) grid.SubstationIndex {
	source := model.Segments[segment].Source
	if source == grid.None {
		source = model.Feeders[model.Segments[segment].Feeder].Source
	}
	return model.Sources[source].Substation
}

func isLostBackhaul(e scenario.Event) bool {
	return e.Type == scenario.UplinkDown && e.Substation != "" && e.ForS == 0
}

// MeasureLateLoad compares the run in directory with one whose backhaul works, if played loses one for good.
// It sets metricLateLoad, for the load of that substation which the other run supplies lateLoadS after a trip.
func (r *Result) MeasureLateLoad(
	ctx context.Context, model *grid.Model, played *scenario.Scenario, directory string,
) error {
	index := slices.IndexFunc(played.Events, isLostBackhaul)
	if index < 0 {
		return nil
	}
	records, err := trace.ReadFile(filepath.Join(directory, trace.FileName))
	if err != nil {
		return err
	}
	control := *played
	control.Events = slices.Delete(slices.Clone(played.Events), index, index+1)
	simulated, err := virtual.Run(ctx, model, &control, virtual.Options{Seed: r.Seed})
	if err != nil {
		return err
	}
	substation := model.SubstationByID[played.Events[index].Substation]
	r.restorableKW, r.lateKW = compareOutages(model, substation, simulated.Records, records)
	r.storeLateLoad(r.Metrics)
	return nil
}

func (d *Distribution) storeLateLoad(metrics map[string]float64) {
	if d.restorableKW > 0 {
		metrics[metricLateLoad] = 100 * d.lateKW / d.restorableKW
	}
}

// compareOutages returns the load of substation that control supplies again
// lateLoadS after a trip, and the part of it that is dead for all that time in records.
func compareOutages(
	model *grid.Model, substation grid.SubstationIndex, control, records []trace.Record,
) (restorableKW, lateKW float64) {
	outages := listOutages(model, records)
	for segment, expected := range listOutages(model, control) {
		if getSubstation(model, grid.SegmentIndex(segment)) != substation {
			continue
		}
		for _, restored := range expected {
			dueT := restored.lossT + lateLoadS
			isDeadThen := func(o outage) bool { return o.lossT <= dueT && o.endT > dueT }
			if !restored.isTrip || slices.ContainsFunc(expected, isDeadThen) {
				continue
			}
			restorableKW += model.Segments[segment].KW
			if slices.ContainsFunc(outages[segment], func(o outage) bool {
				return o.lossT <= restored.lossT+maxTripSkewS && isDeadThen(o)
			}) {
				lateKW += model.Segments[segment].KW
			}
		}
	}
	return restorableKW, lateKW
}

// outage is a time in which no closed switches join a segment to a source. endT is infinite if it lasts to the end.
type outage struct {
	lossT, endT float64
	isTrip      bool
}

// listOutages returns the outages of each segment.
func listOutages(model *grid.Model, records []trace.Record) [][]outage {
	replay, outages := newFloorReplay(model, nil, records), make([][]outage, len(model.Segments))
	for _, record := range records {
		if record.Type != trace.TypeSwitch {
			continue
		}
		t := record.T.Seconds()
		replay.applyRecords(t)
		for _, side := range model.Switches[model.SwitchByID[record.Switch]].Segments {
			island := replay.foldClosedPaths(side, 0, func(float64, grid.SwitchIndex) float64 { return 0 })
			isLive := false
			for segment := range island {
				isLive = isLive || model.Segments[segment].Source != grid.None
			}
			for segment := range island {
				list := outages[segment]
				switch wasLive := len(list) == 0 || !math.IsInf(list[len(list)-1].endT, 1); {
				case wasLive && !isLive:
					outages[segment] = append(list, outage{t, math.Inf(1), record.Cause == trace.CauseProtection})
				case isLive && !wasLive:
					list[len(list)-1].endT = t
				}
			}
		}
	}
	return outages
}
