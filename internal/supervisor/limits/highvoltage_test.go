package limits_test

import (
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// closingState is a testState with one forecast scale, in which the switches of closing have yet to close.
type closingState struct {
	*testState
	closing []string
	scales  []float64
}

func (s closingState) ForecastScales() []float64 { return s.scales }

func (s closingState) MayBeOpen(index grid.SwitchIndex) bool {
	return slices.Contains(s.closing, s.model.Switches[index].ID)
}

func TestCloseKeepsTheMaximumVoltage(t *testing.T) {
	// The line of feeder a drops 0.01 pu for each 1,000 kW, and rises as much for each 1,000 kvar of capacitors.
	setRatio := func(ratio float64) func(*grid.Network) {
		return func(n *grid.Network) { n.Lines[0].Ratio = ratio }
	}
	addCapacitor := func(kvar float64) func(*grid.Network) {
		return func(n *grid.Network) { n.Buses[6].KVAR, n.MaxVoltagePU = -kvar, new(1.02) }
	}
	for _, test := range []struct {
		name, moved, closing string
		edit                 func(*grid.Network)
		lowestScale, cold    float64
		expected             string // the start of the violation's text
	}{
		{"regulator", "sb tie", "tie", setRatio(1.15), 1, 1, "bus b2 would rise to 1.1"},
		{"regulator whose load keeps the limit", "sb tie", "tie", setRatio(1.12), 1, 1, ""},
		{"the same at a later light load", "sb tie", "tie", setRatio(1.12), 0.5, 1, "bus b2"},
		{"cold load gives no help", "sb tie", "tie", setRatio(1.15), 1, 2, "bus b2"},
		{"capacitor", "sb tie", "tie", addCapacitor(6000), 1, 1, "bus a1"},
		{"smaller capacitor", "sb tie", "tie", addCapacitor(4000), 1, 1, ""},
		{"the same with cold load", "sb tie", "tie", addCapacitor(4000), 1, 1.6, "bus a1"},
		{"normal overvoltage, restored at once", "", "cba", setRatio(1.15), 0.5, 1.2, ""},
		{"normal overvoltage, worsened", "sa", "cba", setRatio(1.15), 1, 1, "bus a1"},
		{"a second close that may fail gives no help", "", "cba sa", setRatio(1.12), 1, 1, "bus a1"},
		{"a close lowers an existing overvoltage", "", "sa", setRatio(1.12), 1, 1, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			network := newNetwork()
			test.edit(network)
			state := closingState{
				&testState{buildModel(t, network), strings.Fields(test.moved), 1, test.cold},
				strings.Fields(test.closing), slices.Compact([]float64{test.lowestScale, 1}),
			}
			actual := ""
			if violation := limits.NewChecker(state.model).Check(state, 0, 1); violation != nil {
				actual = violation.String()
			}
			if !strings.HasPrefix(actual, test.expected) || (actual == "") != (test.expected == "") {
				t.Errorf("violation is %q, expected %q", actual, test.expected)
			}
		})
	}
}
