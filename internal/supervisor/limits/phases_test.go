package limits_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// pickupNetwork lets f2 pick up p, and q behind it, through a coupled line that is rated 100 A.
const pickupNetwork = `{"format": "fenmark-network/1", "min_voltage_pu": %g,
 "sources": [{"id": "s1", "bus": "s1", "kv": 12.47}, {"id": "s2", "bus": "s2", "kv": 12.47}],
 "feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}],
 "buses": [{"id": "s1"}, {"id": "s2"}, {"id": "a"}, {"id": "b"}, {"id": "p", %s},
  {"id": "q", "loads": [{"phases": "b", "kw": 300}, {"phases": "c", "kw": 300}]}],
 "lines": [{"id": "backup", "from": "a", "to": "b", "r_ohm": 0, "x_ohm": 0, "rating_a": 100,
   "r_matrix_ohm": [[6, 3, 3], [3, 6, 3], [3, 3, 6]]}],
 "switches": [{"id": "cb1", "kind": "breaker", "from": "s1", "to": "p"},
  {"id": "cb2", "kind": "breaker", "from": "s2", "to": "a"}, {"id": "inner", "from": "p", "to": "q"},
  {"id": "tie", "from": "b", "to": "p", "normally_open": true, "phases": %q}]}`

// pickupState has every switch but cb1 closed.
type pickupState struct {
	limits.ExactForecast
	model      *grid.Model
	closingIDs []string
}

func (s pickupState) IsClosed(sw grid.SwitchIndex) bool { return s.model.Switches[sw].ID != "cb1" }
func (s pickupState) MayBeOpen(sw grid.SwitchIndex) bool {
	return slices.Contains(s.closingIDs, s.model.Switches[sw].ID)
}
func (pickupState) LoadScale(grid.SegmentIndex) float64 { return 1 }
func (pickupState) WarmScale(grid.SegmentIndex) float64 { return 1 }
func (pickupState) ForecastScales() []float64           { return nil }

func TestEachPhaseKeepsItsLimits(t *testing.T) {
	const heavyPhase, lightPhase = `"loads": [{"phases": "a", "kw": 750}]`, `"loads": [{"phases": "a", "kw": 300}]`
	for name, c := range map[string]struct {
		minVoltagePU    float64
		load, tiePhases string
		closingIDs      []string
		expected        limits.Kind
	}{
		"balanced load":                {0.8, `"kw": 750`, "abc", []string{"tie"}, 0},
		"the same load on one phase":   {0.8, heavyPhase, "abc", []string{"tie"}, limits.LineRating},
		"a tie with two phases":        {0.8, `"kw": 750`, "ab", []string{"tie"}, limits.MissingPhase},
		"load that balances the phase": {0.975, lightPhase, "abc", []string{"tie"}, 0},
		"the same load, still closing": {0.975, lightPhase, "abc", []string{"tie", "inner"}, limits.LowVoltage},
	} {
		model, err := grid.Parse(name, fmt.Appendf(nil, pickupNetwork, c.minVoltagePU, c.load, c.tiePhases))
		if err != nil {
			t.Fatal(err)
		}
		violation := limits.NewChecker(model).Check(pickupState{model: model, closingIDs: c.closingIDs}, 1, 1)
		if (violation == nil) != (c.expected == 0) || violation != nil && violation.Kind != c.expected {
			t.Errorf("%s: violation is %v, expected kind %d", name, violation, c.expected)
		}
	}
}

// coldState doubles the load of the segments of coldBuses.
type coldState struct {
	pickupState
	coldBuses []string
}

func (s coldState) LoadScale(segment grid.SegmentIndex) float64 {
	if slices.Contains(s.coldBuses, s.model.SegmentID(segment)) {
		return 2
	}
	return 1
}

// The cold load of q balances that of p, and can end first.
func TestCheckCoversColdLoadThatEndsEarlier(t *testing.T) {
	text := fmt.Sprintf(pickupNetwork, 0.96, `"loads": [{"phases": "a", "kw": 300}]`, "abc")
	model, err := grid.Parse("test", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	checker, state := limits.NewChecker(model), pickupState{model: model, closingIDs: []string{"tie"}}
	if checker.Check(coldState{state, []string{"p"}}, 1, 1) == nil {
		t.Fatal("the cold load of p alone breaks no limit")
	}
	if checker.Check(coldState{state, []string{"p", "q"}}, 1, 1) == nil {
		t.Error("the pickup of p and q was admitted")
	}
}

// Six closes have too many outcomes to solve. The voltage is too low only while just those on phase a have completed.
func TestManyClosesAreCheckedAtTheirWorst(t *testing.T) {
	model, err := grid.Parse("test", fmt.Appendf(nil, pickupNetwork, 0.965, `"kw": 3`, "abc"))
	if err != nil {
		t.Fatal(err)
	}
	network := model.Network()
	network.Buses[5] = grid.BusRecord{ID: "q"}
	var closingIDs []string
	for index, phases := range []string{"a", "b", "c", "a", "b", "c"} {
		id, load := fmt.Sprint("lateral", index), grid.LoadRecord{Phases: phases, KW: 200}
		bus := grid.BusRecord{ID: id, BusPhaseFields: grid.BusPhaseFields{Loads: []grid.LoadRecord{load}}}
		network.Buses, closingIDs = append(network.Buses, bus), append(closingIDs, id)
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: id, From: "q", To: id})
	}
	for minVoltagePU, isAdmitted := range map[float64]bool{0.965: false, 0.9: true} {
		network.MinVoltagePU = &minVoltagePU
		if model, err = network.Build(); err != nil {
			t.Fatal(err)
		}
		checker := limits.NewChecker(model)
		if violation := checker.Check(pickupState{model: model}, 1, 1); violation != nil {
			t.Fatalf("the final state is refused: %v", violation)
		}
		if violation := checker.Check(
			pickupState{model: model, closingIDs: closingIDs},
			1,
			1,
		); (violation == nil) != isAdmitted {
			t.Errorf("with min_voltage_pu %g, the violation is %v", minVoltagePU, violation)
		}
	}
}

// The load of q balances that of p, so a trip of the switch between them lowers a voltage.
func TestCheckCoversLaterOpens(t *testing.T) {
	text := fmt.Appendf(nil, pickupNetwork, 0.975, `"loads": [{"phases": "a", "kw": 300}]`, "abc")
	model, err := grid.Parse("test", text)
	if err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "open-unbalances-phases", func() error {
		if limits.NewChecker(model).Check(pickupState{model: model, closingIDs: []string{"tie"}}, 1, 1) == nil {
			return errors.New("the pickup is admitted, although an open of inner breaks min_voltage_pu")
		}
		return nil
	})
}
