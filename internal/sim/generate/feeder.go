package generate

import (
	"fmt"
	"math"
	"math/cmplx"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// conductor is an overhead line type.
type conductor struct{ rOhmPerKM, xOhmPerKM, ratingA float64 }

// conductors ascend by rating. Trunks use the last one.
var conductors = []conductor{{0.37, 0.41, 340}, {0.19, 0.38, 500}, {0.12, 0.35, 630}}

// feederLayout is a feeder's tree of segments: the trunk from the breaker, then the laterals.
type feederLayout struct {
	id         string
	substation int
	segments   []segmentLayout
	trunkCount int
	tieCount   int
	// hasFuses means that a fuse supplies each lateral.
	hasFuses bool
	// tiedFeeders lists the far end of each tie that touches this feeder.
	tiedFeeders []*feederLayout
}

type segmentLayout struct {
	parent int // -1 for the first
	// loadKVA is the segment's own; throughKVA includes all that it supplies.
	loadKVA, throughKVA float64
	isLeaf              bool
	heading             complex128
	firstBus, lastBus   int
}

// addFeeder adds all of a feeder but its ties, and returns its load in kVA.
func (b *networkBuilder) addFeeder(substation int, sourceBus string, origin, heading complex128, switchCount int) float64 {
	r, n := b.random, b.network
	f := drawFeederLayout(r, switchCount, b.family == FamilySparse)
	ratingA, utilization, trunkKM := seeded.DrawElement[float64](r, 400, 500, 600, 600), r.DrawUniform(0.25, 0.55), r.DrawUniform(2.2, 3.6)
	switch {
	case b.family == FamilySparse:
		ratingA, utilization, trunkKM = r.DrawUniform(120, 240), r.DrawUniform(0.55, 0.85), r.DrawUniform(7, 13)
	case switchCount >= minRuralSwitches:
		ratingA, utilization, trunkKM = 400, r.DrawUniform(0.25, 0.5), r.DrawUniform(7, 11)
	case r.DrawBool(0.15):
		utilization = r.DrawUniform(0.65, 0.8)
	}
	b.registerFeeder(f, substation, ratingA, utilization)

	recloserInterval := min(9, max(2, (f.trunkCount+1)/2))
	for index := range f.segments {
		segment := &f.segments[index]
		device := grid.SwitchRecord{ID: f.id + "-cb", Kind: grid.Breaker.String(), From: sourceBus, RatingA: 630}
		start, lengthKM := origin, trunkKM/float64(f.trunkCount)
		segment.heading = heading
		if index > 0 {
			parent := &f.segments[segment.parent]
			bus, turn, kind := parent.lastBus, r.DrawUniform(-0.2, 0.2), grid.Sectionalizer
			if index >= f.trunkCount && segment.parent < f.trunkCount {
				bus, turn = r.DrawInteger(parent.firstBus, parent.lastBus), seeded.DrawElement[float64](r, -1, 1)*r.DrawUniform(0.8, 1.4)
			}
			if index >= f.trunkCount {
				lengthKM = r.DrawUniform(0.3, 0.8)
			} else if index%recloserInterval == 0 {
				kind = grid.Recloser
			}
			device.ID, device.Kind, device.From = fmt.Sprintf("%s-s%d", f.id, index), kind.String(), n.Buses[bus].ID
			start, segment.heading = b.sites[bus].position, parent.heading*cmplx.Rect(1, turn)
		}
		b.addSegment(f, index, start, lengthKM)
		device.To = n.Buses[segment.firstBus].ID
		n.Switches = append(n.Switches, device)
	}
	return f.segments[0].throughKVA
}

// registerFeeder names f, draws its segments' loads, and adds its record.
func (b *networkBuilder) registerFeeder(f *feederLayout, substation int, ratingA, utilization float64) {
	n := b.network
	f.id, f.substation = fmt.Sprintf("f%d", len(n.Feeders)+1), substation
	f.spreadLoad(b.random, utilization*ratingA*kvaPerAmp)
	record := grid.FeederRecord{ID: f.id, Breaker: f.id + "-cb", RatingKVA: 10 * math.Round(ratingA*kvaPerAmp/10)}
	b.feeders, n.Feeders = append(b.feeders, f), append(n.Feeders, record)
}

func drawFeederLayout(r seeded.Random, switchCount int, isSparse bool) *feederLayout {
	f := &feederLayout{tieCount: 1 + (switchCount+3)/9}
	lateralShare := 0.3
	if isSparse {
		f.tieCount, lateralShare = r.DrawRounded(0.5+float64(switchCount)/40), 0.5
	}
	segmentCount := switchCount - f.tieCount
	lateralCount := r.DrawRounded(lateralShare * float64(segmentCount-2))
	if switchCount >= minRuralSwitches && !isSparse {
		lateralCount = min(r.DrawInteger(1, 4), segmentCount-22)
	}
	f.trunkCount = segmentCount - lateralCount
	for index := range segmentCount {
		parent := index - 1
		if index == f.trunkCount || index > f.trunkCount && r.DrawBool(0.65) {
			parent = r.IntN(f.trunkCount - 1)
		}
		if parent >= 0 {
			f.segments[parent].isLeaf = false
		}
		f.segments = append(f.segments, segmentLayout{parent: parent, isLeaf: true})
	}
	return f
}

// spreadLoad divides totalKVA unevenly, with less on laterals.
func (f *feederLayout) spreadLoad(r seeded.Random, totalKVA float64) {
	weightSum := 0.0
	for index := range f.segments {
		weight := math.Exp(0.5 * r.NormFloat64())
		if index >= f.trunkCount {
			weight *= 0.6
		}
		f.segments[index].loadKVA = weight
		weightSum += weight
	}
	for index := len(f.segments) - 1; index >= 0; index-- {
		segment := &f.segments[index]
		segment.loadKVA *= totalKVA / weightSum
		segment.throughKVA += segment.loadKVA
		if index > 0 {
			f.segments[segment.parent].throughKVA += segment.throughKVA
		}
	}
}

// addSegment adds a chain of 2 to 4 buses, each with load.
func (b *networkBuilder) addSegment(f *feederLayout, index int, start complex128, lengthKM float64) {
	r, n, segment := b.random, b.network, &f.segments[index]
	wire := conductors[len(conductors)-1]
	for _, candidate := range conductors {
		if index >= f.trunkCount && segment.throughKVA < 0.6*candidate.ratingA*kvaPerAmp {
			wire = candidate
			break
		}
	}
	weights, weightSum := make([]float64, r.DrawInteger(2, 4)), 0.0
	for offset := range weights {
		weights[offset] = r.DrawUniform(0.3, 1.7)
		weightSum += weights[offset]
	}
	segment.firstBus = len(n.Buses)
	position := start + 0.04*segment.heading
	for offset, weight := range weights {
		busNumber := len(n.Buses) - f.segments[0].firstBus + 1
		id := fmt.Sprintf("%s-b%d", f.id, busNumber)
		if offset > 0 {
			spanKM := lengthKM / float64(len(weights)-1) * r.DrawUniform(0.7, 1.3)
			position += segment.heading * cmplx.Rect(spanKM, r.DrawUniform(-0.25, 0.25))
			n.Lines = append(n.Lines, grid.LineRecord{
				ID: fmt.Sprintf("%s-l%d", f.id, busNumber), From: n.Buses[segment.lastBus].ID, To: id,
				ROhm: roundDecimals(spanKM*wire.rOhmPerKM, 4), XOhm: roundDecimals(spanKM*wire.xOhmPerKM, 4), RatingA: wire.ratingA,
			})
		}
		segment.lastBus = b.addBus(id, busSite{position: position, feeder: f, segment: index})
		assignLoad(r, &n.Buses[segment.lastBus], segment.loadKVA*weight/weightSum)
	}
}

// assignLoad makes the bus residential, or now and then a hospital or a water works.
func assignLoad(r seeded.Random, bus *grid.BusRecord, kva float64) {
	powerFactor := r.DrawUniform(0.93, 0.98)
	bus.KW, bus.KVAR = roundDecimals(kva*powerFactor, 1), roundDecimals(kva*math.Sqrt(1-powerFactor*powerFactor), 1)
	bus.Customers = 1 + int(bus.KW/r.DrawUniform(3, 6))
	if r.DrawBool(0.04) {
		bus.Priority, bus.Customers = new(seeded.DrawElement[float64](r, 2, 2, 3, 5, 10)), 1+bus.Customers/10
	}
}
