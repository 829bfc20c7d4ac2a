package generate

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// LineTests selects the switches that can test a line.
type LineTests string

// The values of LineTests.
const (
	LineTestsAll        LineTests = "all"
	LineTestsNone       LineTests = "none"
	LineTestsProtective LineTests = "protective" // breakers and reclosers
	LineTestsMixed      LineTests = "mixed"      // 80% of breakers and reclosers, and half of the others
)

// getProbability returns the probability that a switch has a line test.
func (l LineTests) getProbability(isProtective bool) float64 {
	switch {
	case l == LineTestsNone, l == LineTestsProtective && !isProtective:
		return 0
	case l == LineTestsMixed && isProtective:
		return 0.8
	case l == LineTestsMixed:
		return 0.5
	}
	return 1
}

// applyEquipment applies the options that leave the shape of the network unchanged.
func applyEquipment(network *grid.Network, options *NetworkOptions) {
	r, lineTests := seeded.NewRandom(options.Seed, lineTestStream), options.LineTests
	if lineTests == "" && options.Family == FamilySparse {
		lineTests = LineTestsMixed
	}
	for index := range network.Switches {
		record := &network.Switches[index]
		isProtective := record.Kind == grid.Breaker.String() || record.Kind == grid.Recloser.String()
		if !r.DrawBool(lineTests.getProbability(isProtective)) {
			record.LineTest = new(false)
		}
		if options.SectionalizerMS > 0 && !isProtective {
			record.OpenMS, record.CloseMS = new(options.SectionalizerMS), new(options.SectionalizerMS)
		}
	}
	if options.HasOneCollector {
		for index := range network.Sources {
			network.Sources[index].Substation = network.Sources[0].Substation
		}
	}
}

// GetDefaultSwitchCount returns the usual number of switches for o.FeederCount feeders of the family.
func (o *NetworkOptions) GetDefaultSwitchCount() int {
	switch o.Family {
	case FamilySparse:
		return 16 * o.FeederCount
	case FamilyOrdinary:
		return ordinarySwitchCount * o.FeederCount
	}
	return 8 * o.FeederCount
}
