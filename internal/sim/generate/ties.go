package generate

import (
	"fmt"
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// busGrid lists, for each square km, the feeder buses that are behind no fuse.
type busGrid map[[2]int][]int

func locateCell(position complex128) [2]int {
	return [2]int{int(math.Floor(real(position))), int(math.Floor(imag(position)))}
}

// addTies gives each feeder its normally open switches to nearby feeders.
func (b *networkBuilder) addTies() {
	cells := busGrid{}
	for bus, site := range b.sites {
		if f := site.feeder; f != nil && (!f.hasFuses || site.segment < f.trunkCount) {
			cell := locateCell(site.position)
			cells[cell] = append(cells[cell], bus)
		}
	}
	n := b.network
	for _, f := range b.feeders {
		for index, bus := range f.selectTieBuses() {
			target := b.findTieTarget(cells, bus, index == 0 && b.random.DrawBool(0.5))
			other := b.sites[target].feeder
			f.tiedFeeders, other.tiedFeeders = append(f.tiedFeeders, other), append(other.tiedFeeders, f)
			tie := grid.SwitchRecord{RatingA: 630}
			if b.family == FamilyOrdinary {
				tie = drawMotorSwitch(b.random)
			}
			tie.ID, tie.NormallyOpen = fmt.Sprintf("%s-tie%d", f.id, index+1), true
			tie.From, tie.To = n.Buses[bus].ID, n.Buses[target].ID
			n.Switches = append(n.Switches, tie)
		}
	}
}

// selectTieBuses returns the trunk's end, then the laterals' ends, then points along the trunk.
func (f *feederLayout) selectTieBuses() []int {
	var buses []int
	for _, segment := range f.segments {
		if segment.isLeaf && len(buses) < f.tieCount {
			buses = append(buses, segment.lastBus)
		}
	}
	remaining := f.tieCount - len(buses)
	for index := range remaining {
		buses = append(buses, f.segments[(index+1)*(f.trunkCount-1)/(remaining+1)].lastBus)
	}
	return buses
}

// findTieTarget returns the nearest bus of another feeder, after penalties in km
// that spread the ties over several backups and favor their dead ends.
func (b *networkBuilder) findTieTarget(cells busGrid, bus int, prefersOtherSubstation bool) int {
	origin := b.sites[bus]
	center := locateCell(origin.position)
	best, bestCost := -1, math.Inf(1)
	for radius := 0; float64(radius-1) < bestCost; radius++ {
		for dx := -radius; dx <= radius; dx++ {
			step := 2 * radius // only the ring's top and bottom cells
			if dx == -radius || dx == radius {
				step = 1
			}
			for dy := -radius; dy <= radius; dy += step {
				for _, candidate := range cells[[2]int{center[0] + dx, center[1] + dy}] {
					site := b.sites[candidate]
					if site.feeder == origin.feeder {
						continue
					}
					cost := cmplx.Abs(site.position - origin.position)
					if slices.Contains(origin.feeder.tiedFeeders, site.feeder) {
						cost += 1.5
					}
					if prefersOtherSubstation && site.feeder.substation == origin.feeder.substation {
						cost += 1.5
					}
					if !site.feeder.segments[site.segment].isLeaf {
						cost += 0.4
					}
					if cost < bestCost {
						best, bestCost = candidate, cost
					}
				}
			}
		}
	}
	return best
}
