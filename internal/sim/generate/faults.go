package generate

import (
	"cmp"
	"fmt"
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// The random streams of a storm.
const (
	faultStream = iota + 1
	repairStream
	radioStream
	deviceStream
	replicaStream
	mastStream
	defectStream
	sourceStream
	lossGroupStream
)

// fault is a candidate bus, and once selected, its time.
type fault struct {
	atS      float64
	bus      grid.BusIndex
	feeder   grid.FeederIndex
	position complex128
	// passageCount is the number of closed switches up to the source.
	passageCount int
	// round counts the candidates of the same segment that are selected earlier.
	round int
	key   float64
}

func (f *fault) buildEvent(model *grid.Model, eventType string) scenario.Event {
	return scenario.Event{AtS: f.atS, Type: eventType, Bus: model.Buses[f.bus].ID}
}

func compareKeys(a, b fault) int {
	return cmp.Or(cmp.Compare(a.round, b.round), cmp.Compare(a.key, b.key))
}

func compareTimes(a, b fault) int { return cmp.Compare(a.atS, b.atS) }

// drawFaults returns the storm's faults by time, each on a different bus, and
// on a different segment as long as there are enough.
func drawFaults(model *grid.Model, options *StormOptions) ([]fault, error) {
	r := seeded.NewRandom(options.Seed, faultStream)
	candidates := listCandidates(r, model, options.MinPassage)
	if total := options.FaultCount + options.BurstFaultCount; total > len(candidates) {
		return nil, fmt.Errorf("fault count is %d, but the network has only %d buses behind %d or more closed switches",
			total, len(candidates), max(1, options.MinPassage))
	}
	if len(candidates) == 0 {
		return nil, nil
	}
	rankByExposure(r, candidates)
	faults, others := slices.Clone(candidates[:options.FaultCount]), candidates[options.FaultCount:]
	scheduleFront(r, faults, options.Duration.Seconds())
	faults = append(faults, drawBurst(r, model, others, options)...)
	slices.SortStableFunc(faults, compareTimes)
	if options.MinPassage > 0 {
		orderTowardSource(faults)
	}
	return faults, nil
}

// listCandidates sets each key to a random number that the buses of a segment share.
func listCandidates(r seeded.Random, model *grid.Model, minPassage int) []fault {
	var candidates []fault
	passageCounts := make([]int, len(model.Segments))
	for feederIndex, feeder := range model.Feeders {
		// Without coordinates, the feeders lie side by side.
		fallback := complex(float64(feederIndex), 0)
		for _, segmentIndex := range feeder.Segments {
			segment := &model.Segments[segmentIndex]
			// The parent comes first, and the children still have a count of 0.
			for _, switchIndex := range segment.Switches {
				if s := &model.Switches[switchIndex]; !s.NormallyOpen {
					passageCounts[segmentIndex] = max(passageCounts[segmentIndex], passageCounts[s.Across(segmentIndex)]+1)
				}
			}
			if passageCounts[segmentIndex] < minPassage {
				continue
			}
			key := r.ExpFloat64() / float64(len(segment.Buses))
			for round, offset := range r.Perm(len(segment.Buses)) {
				candidate := fault{
					bus: segment.Buses[offset], feeder: grid.FeederIndex(feederIndex), passageCount: passageCounts[segmentIndex],
					position: fallback + complex(0, float64(passageCounts[segmentIndex])), round: round, key: key,
				}
				if bus := &model.Buses[candidate.bus]; bus.HasCoordinates {
					candidate.position = complex(bus.X, bus.Y)
				}
				candidates = append(candidates, candidate)
			}
		}
	}
	return candidates
}

// rankByExposure sorts the candidates so that every prefix is a weighted sample,
// in which the center of a hot area is 13 times as likely as a calm one.
func rankByExposure(r seeded.Random, candidates []fault) {
	extentKM := 1e-9
	for _, candidate := range candidates {
		extentKM = max(extentKM, cmplx.Abs(candidate.position-candidates[0].position))
	}
	for range r.DrawInteger(3, 6) {
		center, radiusKM := seeded.DrawElement(r, candidates...).position, extentKM*r.DrawUniform(0.03, 0.07)
		for index := range candidates {
			if distance := cmplx.Abs(candidates[index].position-center) / radiusKM; distance < 3 {
				candidates[index].key /= 1 + 12*math.Exp(-distance*distance)
			}
		}
	}
	slices.SortStableFunc(candidates, compareKeys)
}

// scheduleFront times the faults in the order in which a ragged front reaches
// them. Intensity rises and falls, and 40% of the faults come in gusts.
func scheduleFront(r seeded.Random, faults []fault, durationS float64) {
	direction := cmplx.Rect(1, r.DrawUniform(0, 2*math.Pi))
	low, high := math.Inf(1), math.Inf(-1)
	for index := range faults {
		distance := real(faults[index].position * direction)
		faults[index].key, low, high = distance, min(low, distance), max(high, distance)
	}
	for index := range faults {
		faults[index].key += 0.04 * (high - low) * r.NormFloat64()
	}
	slices.SortStableFunc(faults, func(a, b fault) int { return cmp.Compare(a.key, b.key) })

	startS := min(2, durationS/10)
	drawTime := func() float64 { return startS + (durationS-startS)*(0.7*r.Float64()+0.3*r.Float64()) }
	var times []float64
	for gustTotal := len(faults) * 2 / 5; len(times) < gustTotal; {
		centerS, spreadS := drawTime(), min(durationS/20, r.DrawUniform(0.5, 3))
		for range min(r.DrawInteger(2, 4+len(faults)/25), gustTotal-len(times)) {
			times = append(times, min(durationS, centerS+spreadS*r.ExpFloat64()))
		}
	}
	for len(times) < len(faults) {
		times = append(times, drawTime())
	}
	slices.Sort(times)
	for index := range faults {
		faults[index].atS = times[index]
	}
}

// drawBurst selects faults under the substations nearest to a random point,
// on as many different feeders as those have, all within one second.
func drawBurst(r seeded.Random, model *grid.Model, candidates []fault, options *StormOptions) []fault {
	if options.BurstFaultCount == 0 {
		return nil
	}
	getSubstation := func(f fault) grid.SubstationIndex { return model.Sources[model.Feeders[f.feeder].Source].Substation }
	bySubstation := map[grid.SubstationIndex][]fault{}
	for _, candidate := range candidates {
		bySubstation[getSubstation(candidate)] = append(bySubstation[getSubstation(candidate)], candidate)
	}
	center := seeded.DrawElement(r, candidates...).position
	slices.SortStableFunc(candidates, func(a, b fault) int {
		return cmp.Compare(squareDistance(a.position, center), squareDistance(b.position, center))
	})
	var pool []fault
	substationCount := 0
	for _, candidate := range candidates {
		if substationCount >= options.BurstSubstationCount && len(pool) >= options.BurstFaultCount {
			break
		}
		if group, exists := bySubstation[getSubstation(candidate)]; exists {
			pool = append(pool, group...)
			delete(bySubstation, getSubstation(candidate))
			substationCount++
		}
	}
	countByFeeder := map[grid.FeederIndex]int{}
	for index := range pool {
		pool[index].round = countByFeeder[pool[index].feeder]
		countByFeeder[pool[index].feeder]++
	}
	slices.SortStableFunc(pool, compareKeys)
	pool = pool[:options.BurstFaultCount]
	startS := math.Floor(options.Duration.Seconds() * r.DrawUniform(0.3, 0.6))
	for index := range pool {
		pool[index].atS = startS + r.DrawUniform(0, 0.99)
	}
	return pool
}

func squareDistance(a, b complex128) float64 { return real(a-b)*real(a-b) + imag(a-b)*imag(a-b) }

// orderTowardSource permutes the faults of each feeder over their times, the
// farthest first. Otherwise a later fault could lie in a part that restoration
// has moved to a backup, behind fewer switches than requested.
func orderTowardSource(faults []fault) {
	byFeeder := map[grid.FeederIndex][]fault{}
	for _, f := range faults {
		byFeeder[f.feeder] = append(byFeeder[f.feeder], f)
	}
	for _, group := range byFeeder {
		slices.SortStableFunc(group, func(a, b fault) int { return cmp.Compare(b.passageCount, a.passageCount) })
	}
	for index, f := range faults {
		group := byFeeder[f.feeder]
		faults[index], byFeeder[f.feeder] = group[0], group[1:]
		faults[index].atS = f.atS
	}
}
