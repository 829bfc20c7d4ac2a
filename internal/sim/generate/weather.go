package generate

import (
	"cmp"
	"fmt"
	"math"
	"math/cmplx"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// StormKind selects a kind of weather. The empty kind is the reference storm.
type StormKind string

// The kinds of weather.
const (
	KindHurricane  StormKind = "hurricane"
	KindDerecho    StormKind = "derecho"
	KindIce        StormKind = "ice"
	KindGridLoss   StormKind = "grid-loss"
	KindGridReturn StormKind = "grid-return"
)

const (
	// weatherRestoreLimitS allows for motor switches and slow radios.
	weatherRestoreLimitS = 180
	// ohmsPerKM estimates the length of a line whose buses have no coordinates.
	ohmsPerKM = 0.5
	// minExposureKM lets a bus with no line have a fault.
	minExposureKM = 0.001
)

// climate describes a kind of storm. Its times are fractions of the storm's duration.
type climate struct {
	duration time.Duration
	// faultsPerFeeder counts permanent faults, each of which comes with temporaryCount temporary ones.
	faultsPerFeeder, temporaryCount int
	// The damage ends at damageEnd. Within that time, the front takes crossingTime to
	// cross the map, and deviation is the standard deviation of the times at one place.
	damageEnd, crossingTime, deviation float64
	// sourceLossShare of the substations lose supply, and mastLossShare of the radio masts fail.
	sourceLossShare, mastLossShare float64
	// lossGroupCount is the number of groups of neighboring substations that lose supply together.
	lossGroupCount int
	// returnBlockCount, unless 0, has every source lost, and return in that many blocks.
	returnBlockCount int
	hasCrews         bool
}

var climates = map[StormKind]climate{
	KindHurricane: {
		duration: 12 * time.Hour, faultsPerFeeder: 12, temporaryCount: 3,
		damageEnd: 1, crossingTime: 0.3, deviation: 0.13, sourceLossShare: 0.15, mastLossShare: 0.5,
	},
	KindDerecho: {
		duration: time.Hour, faultsPerFeeder: 4, temporaryCount: 3,
		damageEnd: 1, crossingTime: 0.7, deviation: 0.05, sourceLossShare: 0.05, mastLossShare: 0.15,
	},
	KindIce: {
		duration: 72 * time.Hour, faultsPerFeeder: 6, temporaryCount: 1,
		damageEnd: 0.3, crossingTime: 0.2, deviation: 0.15, sourceLossShare: 0.05, mastLossShare: 0.2, hasCrews: true,
	},
	KindGridLoss:   {duration: 2 * time.Hour, temporaryCount: 3, damageEnd: 1, deviation: 0.2, lossGroupCount: 3},
	KindGridReturn: {duration: 10 * time.Minute, damageEnd: 1, deviation: 0.2, returnBlockCount: 50},
}

// GetWeatherOptions returns the usual storm of a kind.
func GetWeatherOptions(kind StormKind) StormOptions {
	options, c := DefaultStormOptions(), climates[kind]
	options.Kind, options.FaultCount, options.Duration = kind, AutomaticCount, c.duration
	options.Tail, options.RepairShare = (weatherRestoreLimitS+60)*time.Second, 0
	if c.hasCrews {
		options.RepairShare = 1
	}
	return options
}

// weather draws one storm of a kind.
type weather struct {
	climate
	model     *grid.Model
	options   *StormOptions
	durationS float64
	// progress holds, for each bus, how far the front has crossed the map when it is there, from 0 to 1.
	progress []float64
}

// addWeather gives s the field conditions and the damage of options.Kind. It returns the permanent faults, by time.
func addWeather(s *scenario.Scenario, model *grid.Model, options *StormOptions) ([]fault, error) {
	r := seeded.NewRandom(options.Seed, faultStream)
	w := &weather{climate: climates[options.Kind], model: model, options: options, durationS: options.Duration.Seconds()}
	w.drawFront(r)
	candidates, cumulativeKM := listExposures(model)
	if options.FaultCount == AutomaticCount {
		density := cmp.Or(options.FaultsPerFeeder, float64(w.faultsPerFeeder))
		options.FaultCount = min(int(math.Round(density*float64(len(model.Feeders)))), len(candidates)/3)
	}
	if options.FaultCount > len(candidates) {
		return nil, fmt.Errorf("fault count is %d, but the network has only %d buses on feeders",
			options.FaultCount, len(candidates))
	}
	var temporary []fault
	for range w.temporaryCount * options.FaultCount {
		index, _ := slices.BinarySearch(cumulativeKM, r.Float64()*cumulativeKM[len(cumulativeKM)-1])
		temporary = append(temporary, candidates[index])
	}
	for index := range candidates { // Every prefix of this order is a weighted sample.
		candidates[index].key = r.ExpFloat64() / candidates[index].key
	}
	slices.SortStableFunc(candidates, compareKeys)
	permanent := candidates[:options.FaultCount]
	for _, faults := range [][]fault{permanent, temporary} {
		for index := range faults {
			faults[index].atS = w.drawTime(r, faults[index].bus)
		}
		slices.SortStableFunc(faults, compareTimes)
	}
	for _, f := range temporary {
		event := f.buildEvent(model, scenario.Fault)
		event.ClearsAfter = seeded.DrawElement(r, 1, 1, 1, 1, 1, 1, 1, 2, 2, 3)
		s.Events = append(s.Events, event)
	}
	s.RestoreLimitS = weatherRestoreLimitS
	s.Events = slices.Concat(s.Events, w.drawRadios(&s.Radio), w.drawDefects(), w.drawSourceLosses(), w.drawLossGroups(),
		w.drawGridReturn())
	if w.hasCrews {
		s.Events = append(s.Events, w.drawCrews(permanent, temporary)...)
	} else {
		s.Events = append(s.Events, drawRepairs(model, permanent, options)...)
	}
	return permanent, nil
}

// listExposures returns the buses on feeders, each with half of the length of its lines as its key,
// and the running sum of those keys.
func listExposures(model *grid.Model) (candidates []fault, cumulativeKM []float64) {
	totalKM := 0.0
	for index := range model.Buses {
		bus := &model.Buses[index]
		candidate := fault{bus: grid.BusIndex(index), feeder: model.Segments[bus.Segment].Feeder, key: minExposureKM}
		for _, line := range bus.Lines {
			candidate.key += estimateLengthKM(model, &model.Lines[line]) / 2
		}
		if candidate.feeder != grid.None {
			totalKM += candidate.key
			candidates, cumulativeKM = append(candidates, candidate), append(cumulativeKM, totalKM)
		}
	}
	return candidates, cumulativeKM
}

func estimateLengthKM(model *grid.Model, line *grid.Line) float64 {
	from, to := &model.Buses[line.Buses[grid.From]], &model.Buses[line.Buses[grid.To]]
	if from.HasCoordinates && to.HasCoordinates {
		return math.Hypot(from.X-to.X, from.Y-to.Y)
	}
	return math.Hypot(line.ROhm, line.XOhm) / ohmsPerKM
}

// locateBus returns the coordinates of a bus. Without any, the feeders lie side by side, each with its source.
func locateBus(model *grid.Model, index grid.BusIndex) complex128 {
	bus := &model.Buses[index]
	segment := &model.Segments[bus.Segment]
	switch {
	case bus.HasCoordinates:
		return complex(bus.X, bus.Y)
	case segment.Feeder == grid.None && len(model.Sources[segment.Source].Feeders) > 0:
		return complex(float64(model.Sources[segment.Source].Feeders[0]), 0)
	}
	return complex(float64(segment.Feeder), 0)
}

func (w *weather) drawFront(r seeded.Random) {
	direction := cmplx.Rect(1, r.DrawUniform(0, 2*math.Pi))
	for index := range w.model.Buses {
		w.progress = append(w.progress, real(locateBus(w.model, grid.BusIndex(index))*direction))
	}
	low, high := slices.Min(w.progress), slices.Max(w.progress)
	for index, distance := range w.progress {
		w.progress[index] = (distance - low) / cmp.Or(high-low, 1)
	}
}

// drawTime returns the time of some damage at bus, in seconds.
func (w *weather) drawTime(r seeded.Random, bus grid.BusIndex) float64 {
	for {
		if share := 0.5 + w.crossingTime*(w.progress[bus]-0.5) + w.deviation*r.NormFloat64(); share > 0 && share < 1 {
			return share * w.damageEnd * w.durationS
		}
	}
}
