package stories

import (
	"errors"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// silentTieEvents silence the tie tba and the breaker cbb beyond it. The third shot of cba lasts from 30.96 to 31.04 s.
const silentTieEvents = `{"at_s": 1, "type": "radio_down", "switches": ["cbb", "tba"]},
	{"at_s": 13, "type": "fault", "bus": "a1"}`

// listSilentTieViolations plays events with recloseS as the reclose_s of cbb.
func listSilentTieViolations(t *testing.T, recloseS []float64, events string, seed uint64) []audit.Violation {
	t.Helper()
	var network grid.Network
	if err := readJSON("testdata/networks/three-reclosing-feeders.json", &network); err != nil {
		t.Fatal(err)
	}
	index := slices.IndexFunc(network.Switches, func(sw grid.SwitchRecord) bool { return sw.ID == "cbb" })
	network.Switches[index].RecloseS = recloseS
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	summary, _ := playEvents(t, model, events, seed, func(played *scenario.Scenario) { played.DurationS = 150 })
	return summary.Violations
}

// Only cbb can reclose through tba, so the longer sequences of cba and cbc must not delay the open of sa.
func TestOpenBesideSilentTieAwaitsOnlySequenceBeyondIt(t *testing.T) {
	for seed := uint64(1); seed <= *seedCount; seed++ {
		if violations := listSilentTieViolations(t, []float64{0.5, 2}, silentTieEvents, seed); len(violations) > 0 {
			t.Errorf("seed %d: the violations are %v, expected none", seed, violations)
		}
	}
}

// A crew closes tba during a shot of cba, and sa misses the fault current of cbb. So a record of sa with no passage
// does not prove that tba is open.
func TestOpenBesideSilentTieAwaitsHiddenSequence(t *testing.T) {
	const events = silentTieEvents + `, {"at_s": 0, "type": "indicator_fail", "switches": ["sa"], "mode": "miss"},
		{"at_s": 30.97, "type": "manual_switch", "switches": ["tba"], "position": "closed"}`
	for _, recloseS := range [][]float64{{0.5, 2}, {0.5, 5.5}, {2, 15, 30}} {
		for seed := uint64(1); seed <= *seedCount; seed++ {
			violations := listSilentTieViolations(t, recloseS, events, seed)
			if unsafe := slices.DeleteFunc(violations, audit.Violation.IsDelayOrRefusal); len(unsafe) > 0 {
				t.Errorf("reclose_s %v, seed %d: the safety violations are %v, expected none", recloseS, seed, unsafe)
			}
		}
	}
}

func TestLongSequenceBeyondSilentTieDelaysIsolation(t *testing.T) {
	knownbug.ExpectFailure(t, "silent-tie-delays-isolation", func() (err error) {
		for _, violation := range listSilentTieViolations(t, []float64{2, 15, 30}, silentTieEvents, 1) {
			if !violation.IsDelayOrRefusal() {
				t.Errorf("%v, expected only missed time limits", violation)
			}
			err = errors.Join(err, errors.New(violation.String()))
		}
		return err
	})
}
