// Package generate draws synthetic utilities and storms. Equal options give equal results.
package generate

import (
	"fmt"
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/seeded"
)

const (
	minFeederSwitches = 3
	maxFeederSwitches = 40
	// minRuralSwitches is the smallest feeder whose trunk passes 20 closed switches.
	minRuralSwitches   = 28
	ruralShare         = 0.07
	maxFeederCount     = 250_000
	maxSwitchCount     = 2_000_000
	maxSectionalizerMS = 60_000

	nominalKV           = 12.47
	kvaPerAmp           = nominalKV * 1.7320508075688772
	substationSpacingKM = 6
)

// The random streams of a network.
const (
	networkStream  = 0
	lineTestStream = 100 // beyond the streams of a storm, which often has the same seed
)

// Family selects the shape and the equipment of a network. The empty family is FamilyReference.
type Family string

// The families.
const (
	FamilyReference Family = "reference"
	FamilySparse    Family = "sparse"   // long feeders with few ties and little headroom
	FamilyOrdinary  Family = "ordinary" // reclosing, motor switches, manual switches and fused laterals
)

// NetworkOptions sets the exact size and the equipment of a generated utility.
type NetworkOptions struct {
	FeederCount, SwitchCount int
	Seed                     uint64
	Family                   Family
	// LineTests defaults to LineTestsAll, or to LineTestsMixed in FamilySparse.
	LineTests LineTests
	// SectionalizerMS, unless 0, is the open_ms and close_ms of every sectionalizer and tie.
	SectionalizerMS float64
	// HasOneCollector puts every source in one substation.
	HasOneCollector bool
}

// networkBuilder holds positions as complex numbers, in km.
type networkBuilder struct {
	random  seeded.Random
	family  Family
	network *grid.Network
	sites   []busSite // parallel to network.Buses
	feeders []*feederLayout
}

// busSite is what tie placement needs to know about a bus.
type busSite struct {
	position complex128
	feeder   *feederLayout // nil for a source's bus
	segment  int
}

// Network draws a utility. The error describes an impossible option.
func Network(options NetworkOptions) (*grid.Network, error) {
	feederCount, switchCount := options.FeederCount, options.SwitchCount
	if feederCount < 2 || feederCount > maxFeederCount {
		return nil, fmt.Errorf("feeder count is %d, expected 2 to %d", feederCount, maxFeederCount)
	}
	low, high := feederCount*minFeederSwitches, min(feederCount*maxFeederSwitches, maxSwitchCount)
	if options.Family == FamilyOrdinary {
		if err := options.validateOrdinary(); err != nil {
			return nil, err
		}
	} else if switchCount < low || switchCount > high {
		return nil, fmt.Errorf("switch count is %d, expected %d to %d for %d feeders", switchCount, low, high, feederCount)
	}
	if !(options.SectionalizerMS >= 0 && options.SectionalizerMS <= maxSectionalizerMS) {
		return nil, fmt.Errorf("sectionalizer travel time is %g ms, expected 0 to %d", options.SectionalizerMS, maxSectionalizerMS)
	}
	b := &networkBuilder{random: seeded.NewRandom(options.Seed, networkStream), family: options.Family,
		network: &grid.Network{
			Format:       grid.Format,
			Name:         fmt.Sprintf("generated-%d-%d-seed-%d", feederCount, switchCount, options.Seed),
			MinVoltagePU: new(grid.DefaultMinVoltagePU),
		}}
	sizes := slices.Repeat([]int{ordinaryControllerCount}, feederCount)
	if b.family != FamilyOrdinary {
		sizes = drawFeederSizes(b.random, feederCount, switchCount, b.family == FamilySparse)
	}
	groups := groupFeeders(b.random, sizes)
	columnCount := int(math.Ceil(math.Sqrt(float64(len(groups)))))
	for index, sizes := range groups {
		cell := complex(float64(index%columnCount)+b.random.DrawUniform(0.8, 1.2), float64(index/columnCount)+b.random.DrawUniform(0.8, 1.2))
		b.addSubstation(index, cell*substationSpacingKM, sizes)
	}
	b.addTies()
	applyEquipment(b.network, &options)
	return b.network, nil
}

// drawFeederSizes splits switchCount into a few long rural feeders and many short ones.
// If isSparse, the sizes differ less.
func drawFeederSizes(r seeded.Random, feederCount, switchCount int, isSparse bool) []int {
	sizes := make([]int, feederCount)
	remaining := switchCount - feederCount*minFeederSwitches
	ruralCount := int(math.Round(ruralShare * float64(feederCount)))
	// A feeder is in lottery once for each unit of its weight.
	var lottery []int
	for index := range sizes {
		sizes[index] = minFeederSwitches
		if isSparse {
			lottery = append(lottery, slices.Repeat([]int{index}, r.DrawInteger(2, 6))...)
			continue
		}
		extra := r.DrawInteger(minRuralSwitches+2, maxFeederSwitches) - minFeederSwitches
		if index < ruralCount && remaining-extra >= feederCount {
			sizes[index] += extra
			remaining -= extra
			continue
		}
		for range 1 + int(2*r.ExpFloat64()) {
			lottery = append(lottery, index)
		}
	}
	for remaining > 0 {
		index := seeded.DrawElement(r, lottery...)
		for sizes[index] == maxFeederSwitches {
			index = r.IntN(feederCount)
		}
		sizes[index]++
		remaining--
	}
	r.Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
	return sizes
}

// groupFeeders splits sizes into substations of about 100 switches, and at
// least two substations from four feeders up.
func groupFeeders(r seeded.Random, sizes []int) [][]int {
	var groups [][]int
	maxGroupLength := max(2, (len(sizes)+1)/2)
	for len(sizes) > 0 {
		target, total, length := r.DrawInteger(70, 120), 0, 0
		for length < len(sizes) && (total < target && length < maxGroupLength || length == len(sizes)-1) {
			total += sizes[length]
			length++
		}
		groups, sizes = append(groups, sizes[:length]), sizes[length:]
	}
	return groups
}

// addSubstation adds up to two transformers. They take the feeders in turn, so
// that neighboring feeders have different sources.
func (b *networkBuilder) addSubstation(index int, position complex128, sizes []int) {
	n := b.network
	sources := make([]grid.SourceRecord, min(2, len(sizes)))
	for offset := range sources {
		id := fmt.Sprintf("t%d", len(n.Sources)+offset+1)
		b.addBus(id+"-bus", busSite{position: position + complex(0.05*float64(offset), 0)})
		sources[offset] = grid.SourceRecord{ID: id, Bus: id + "-bus", Substation: fmt.Sprintf("sub%d", index+1), KV: nominalKV, VoltagePU: 1.03}
	}
	loadKVA := make([]float64, len(sources))
	rotation := b.random.DrawUniform(0, 2*math.Pi)
	for offset, size := range sizes {
		heading := cmplx.Rect(1, rotation+2*math.Pi*float64(offset)/float64(len(sizes)))
		source := offset % len(sources)
		if b.family == FamilyOrdinary {
			loadKVA[source] += b.addOrdinaryFeeder(index, sources[source].Bus, position, heading)
		} else {
			loadKVA[source] += b.addFeeder(index, sources[source].Bus, position, heading, size)
		}
	}
	for offset := range sources {
		headroomKVA := max(b.random.DrawUniform(0.4, 0.8)*loadKVA[offset], 8000)
		if b.random.DrawBool(0.12) {
			headroomKVA = max(0.2*loadKVA[offset], 2500)
		}
		sources[offset].RatingKVA = 500 * math.Ceil((loadKVA[offset]+headroomKVA)/500)
	}
	n.Sources = append(n.Sources, sources...)
}

func (b *networkBuilder) addBus(id string, site busSite) int {
	b.sites = append(b.sites, site)
	b.network.Buses = append(b.network.Buses, grid.BusRecord{
		ID: id, X: new(roundDecimals(real(site.position), 3)), Y: new(roundDecimals(imag(site.position), 3)),
	})
	return len(b.sites) - 1
}

func roundDecimals(value float64, decimalCount int) float64 {
	scale := math.Pow10(decimalCount)
	return math.Round(value*scale) / scale
}
