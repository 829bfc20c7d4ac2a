package fuzz

import (
	"math"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/sim/seeded"
)

func (d *drawer) drawNetwork() (*grid.Network, error) {
	feederCount := 2 + d.IntN(4)
	return generate.Network(generate.NetworkOptions{
		FeederCount: feederCount,
		SwitchCount: 4*feederCount + d.IntN(4*feederCount+1),
		Seed:        d.Uint64(),
	})
}

// tightenRatings leaves each feeder the headroom for part of a neighbour's
// load, so that concurrent restorations compete for it.
func (d *drawer) tightenRatings(network *grid.Network) {
	model, err := network.Build()
	if err != nil {
		return // Draw reports it
	}
	loadKVA, meanKVA := make([]float64, len(model.Feeders)), 0.0
	for index := range model.Feeders {
		loadKVA[index] = sumFeederKVA(model, grid.FeederIndex(index))
		meanKVA += loadKVA[index] / float64(len(loadKVA))
	}
	for index := range network.Feeders {
		network.Feeders[index].RatingKVA = math.Ceil(1.1*loadKVA[index] + d.drawUniform(0.1, 1)*meanKVA)
	}
}

// removeLineTests leaves fault location as the only barrier against a close onto a fault.
func (d *drawer) removeLineTests(network *grid.Network) {
	share := seeded.DrawElement(d, 1, 1, 0.5)
	for index := range network.Switches {
		if d.DrawBool(share) {
			network.Switches[index].LineTest = new(false)
		}
	}
}

// separateSubstations gives each source a collector of its own.
func (d *drawer) separateSubstations(network *grid.Network) {
	for index := range network.Sources {
		network.Sources[index].Substation = network.Sources[index].ID
	}
}

func (d *drawer) removeControllers(network *grid.Network) {
	for range d.drawCount(4) {
		if record := &network.Switches[d.IntN(len(network.Switches))]; record.Kind != grid.Breaker.String() {
			record.Remote = new(false)
		}
	}
}

// removeBreakerControllers leaves about half of the breakers that do not reclose with no controller.
func (d *drawer) removeBreakerControllers(network *grid.Network) {
	for index := range network.Switches {
		record := &network.Switches[index]
		if record.Kind == grid.Breaker.String() && len(record.RecloseS) == 0 && d.DrawBool(0.5) {
			record.Remote = new(false)
		}
	}
}

// drawSegment returns a segment that a feeder supplies.
func (d *drawer) drawSegment() grid.SegmentIndex {
	return seeded.DrawElement(d, seeded.DrawElement(d, d.model.Feeders...).Segments...)
}

func (d *drawer) drawBus(segment grid.SegmentIndex) string {
	return d.model.Buses[seeded.DrawElement(d, d.model.Segments[segment].Buses...)].ID
}

// listFeederSwitches returns the switches around the segments of the segment's feeder, and its ties apart.
func (d *drawer) listFeederSwitches(segment grid.SegmentIndex) (all, ties []grid.SwitchIndex) {
	feeder := d.model.Segments[segment].Feeder
	for index := range d.model.Switches {
		s := &d.model.Switches[index]
		if d.model.Segments[s.Segments[grid.From]].Feeder == feeder || d.model.Segments[s.Segments[grid.To]].Feeder == feeder {
			all = append(all, grid.SwitchIndex(index))
			if s.NormallyOpen {
				ties = append(ties, grid.SwitchIndex(index))
			}
		}
	}
	return all, ties
}

// drawBackupSegment returns a segment of a feeder that is tied to the segment's own, if there is one.
func (d *drawer) drawBackupSegment(segment grid.SegmentIndex) grid.SegmentIndex {
	if _, ties := d.listFeederSwitches(segment); len(ties) > 0 {
		for _, side := range d.model.Switches[seeded.DrawElement(d, ties...)].Segments {
			if feeder := d.model.Segments[side].Feeder; feeder != d.model.Segments[segment].Feeder && feeder != grid.None {
				return seeded.DrawElement(d, d.model.Feeders[feeder].Segments...)
			}
		}
	}
	return d.drawSegment()
}

// drawSwitchNear returns a switch that a fault in the segment is likely to involve.
func (d *drawer) drawSwitchNear(segment grid.SegmentIndex) grid.SwitchIndex {
	all, ties := d.listFeederSwitches(segment)
	switch choice := d.IntN(10); {
	case choice < 4:
		return seeded.DrawElement(d, d.model.Segments[segment].Switches...)
	case choice < 7 && len(ties) > 0:
		return seeded.DrawElement(d, ties...)
	case choice < 9:
		return seeded.DrawElement(d, all...)
	}
	return grid.SwitchIndex(d.IntN(len(d.model.Switches)))
}
