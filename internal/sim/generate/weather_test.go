package generate

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func generateOrdinary(t *testing.T, feederCount int, seed uint64) *grid.Model {
	t.Helper()
	return generateModel(t, NetworkOptions{
		Family: FamilyOrdinary, FeederCount: feederCount, SwitchCount: 42 * feederCount, Seed: seed,
	})
}

func generateWeather(t *testing.T, model *grid.Model, kind StormKind, window time.Duration) *scenario.Scenario {
	t.Helper()
	return generateStorm(t, model, func(o *StormOptions) {
		*o = GetWeatherOptions(kind)
		o.Window, o.RadioOutageRate = window, 0
	})
}

func selectEvents(storm *scenario.Scenario, matches func(scenario.Event) bool) []scenario.Event {
	return slices.DeleteFunc(slices.Clone(storm.Events), func(e scenario.Event) bool { return !matches(e) })
}

func selectType(storm *scenario.Scenario, eventType string) []scenario.Event {
	return selectEvents(storm, func(e scenario.Event) bool { return e.Type == eventType })
}

func isPermanentFault(e scenario.Event) bool { return e.Type == scenario.Fault && e.ClearsAfter == 0 }

func expectCount(t *testing.T, name string, actual int, expected, tolerance float64) {
	t.Helper()
	if math.Abs(float64(actual)-expected) > tolerance {
		t.Errorf("%s: count is %d, expected %g within %g", name, actual, expected, tolerance)
	}
}

func TestOrdinaryFamilyHasItsEquipmentAndKeepsItsLimits(t *testing.T) {
	for seed := range uint64(40) {
		if limit := findBrokenLimit(generateOrdinary(t, 2+int(seed%9), seed)); limit != "" {
			t.Fatalf("seed %d: normal state breaks a limit of %s", seed, limit)
		}
	}
	model := generateOrdinary(t, 400, 1)
	for name, c := range map[string]struct {
		perFeeder, tolerance float64
		isCounted            func(grid.Switch) bool
	}{
		"fuses":       {30, 0, func(s grid.Switch) bool { return s.Kind == grid.Fuse }},
		"manual":      {4, 0, func(s grid.Switch) bool { return s.Kind == grid.Sectionalizer && !s.Remote }},
		"motor":       {5, 0, func(s grid.Switch) bool { return s.Interlock == grid.InterlockStart && *s.OpenMS >= 3000 }},
		"ties":        {1.5, 0, func(s grid.Switch) bool { return s.NormallyOpen }},
		"reclosing":   {3, 0, func(s grid.Switch) bool { return len(s.RecloseS) == 3 }},
		"batteries":   {8, 0, func(s grid.Switch) bool { return s.BatteryS >= 4*3600 && s.BatteryS <= 32*3600 }},
		"line tests":  {0.5, 40, func(s grid.Switch) bool { return s.Remote && s.LineTest }},
		"directional": {2.4, 80, func(s grid.Switch) bool { return s.Remote && s.Indicator == grid.IndicatorDirectional }},
	} {
		expectCount(t, name, countSwitches(model, c.isCounted), 400*c.perFeeder, c.tolerance)
	}
}

func TestHurricaneHasItsProportions(t *testing.T) {
	model := generateOrdinary(t, 400, 1)
	storm, substationCount := generateWeather(t, model, KindHurricane, 0), float64(len(model.Substations))
	if again := generateWeather(t, model, KindHurricane, 0); !bytes.Equal(storm.Marshal(), again.Marshal()) {
		t.Error("equal options gave different storms")
	}
	onTrunks := selectEvents(storm, func(e scenario.Event) bool {
		return isPermanentFault(e) && slices.ContainsFunc(model.Segments[model.GetSegmentOfBus(e.Bus)].Switches,
			func(s grid.SwitchIndex) bool { return model.Switches[s].Kind != grid.Fuse })
	})
	expectCount(t, "permanent faults", len(selectEvents(storm, isPermanentFault)), 4800, 0)
	expectCount(t, "all faults", len(selectFaults(storm)), 4*4800, 0)
	expectCount(t, "faults on trunks", len(onTrunks), 480, 100)
	expectCount(t, "lost substations", len(selectType(storm, scenario.SourceLoss)), 0.15*substationCount, 1)
	expectCount(t, "lost masts", len(selectType(storm, scenario.UplinkDown)), 0.4*substationCount, 1.5)
	expectCount(t, "substations with their own radio", len(storm.Radio.Substations), 0.5*substationCount, 2)
	expectCount(t, "stuck switches", len(selectType(storm, scenario.SwitchStuck)[0].Switches), 64, 0)
}

func TestWindowKeepsTheWorstPartAndTheEarlierDamage(t *testing.T) {
	model := generateOrdinary(t, 100, 1)
	storm := generateWeather(t, model, KindHurricane, 2*time.Hour)
	earlier := selectEvents(storm, func(e scenario.Event) bool {
		return e.Type == scenario.Fault && e.AtS < storm.MeasureFromS
	})
	if storm.DurationS != 600+7200+240 || len(earlier) < 200 || earlier[len(earlier)-1].AtS > 420 ||
		slices.ContainsFunc(earlier, func(e scenario.Event) bool { return e.ClearsAfter > 0 }) {
		t.Errorf("duration_s is %g, with %d earlier faults; expected 8040, and permanent ones by 420 s",
			storm.DurationS, len(earlier))
	}
	expectCount(t, "permanent faults in the window", len(selectEvents(storm, isPermanentFault))-len(earlier), 520, 80)
}

func TestIceEndsWithEverythingRepaired(t *testing.T) {
	storm := generateWeather(t, generateOrdinary(t, 30, 1), KindIce, 0)
	faulted := map[string]bool{}
	for _, e := range storm.Events {
		switch e.Type {
		case scenario.Fault:
			faulted[e.Bus] = true
		case scenario.Repair:
			delete(faulted, e.Bus)
		}
		isFailure := e.ForS > 0 && len(e.Replicas) == 0
		if (isFailure || e.Type == scenario.Repair) && e.AtS+e.ForS > 0.93*72*3600 {
			t.Errorf("%+v ends after the return to normal begins", e)
		}
	}
	expectCount(t, "faults left", len(faulted), 0, 0)
	expectCount(t, "tags", len(selectType(storm, scenario.Tag)), 180, 0)
}

func TestGridLossStaysBelowTheThreshold(t *testing.T) {
	for _, feederCount := range []int{2, 1000} {
		model := generateModel(t, NetworkOptions{FeederCount: feederCount, SwitchCount: 8 * feederCount, Seed: 1})
		losses := selectType(generateWeather(t, model, KindGridLoss, 0), scenario.SourceLoss)
		expectCount(t, "groups", len(losses), 3, 0)
		for index, loss := range losses {
			count := len(loss.Sources)
			if count > max(10, len(model.Sources)/10) || index > 0 && loss.AtS-losses[index-1].AtS <= 60 {
				t.Errorf("%d feeders: the loss of %d sources at %g s would stop closing", feederCount, count, loss.AtS)
			}
		}
	}
}

func TestFaultsFollowImpedanceWithoutCoordinates(t *testing.T) {
	model, err := grid.Parse("network", []byte(`{"format": "fenmark-network/1",
	 "sources": [{"id": "t", "bus": "s", "kv": 10}], "feeders": [{"id": "f", "breaker": "cb"}],
	 "buses": [{"id": "s"}, {"id": "short"}, {"id": "b"}, {"id": "long"}],
	 "lines": [{"id": "l1", "from": "short", "to": "b", "r_ohm": 0.001, "x_ohm": 0},
	  {"id": "l2", "from": "b", "to": "long", "r_ohm": 50, "x_ohm": 0}],
	 "switches": [{"id": "cb", "kind": "breaker", "from": "s", "to": "short"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(20) {
		storm := generateStorm(t, model, func(o *StormOptions) { o.Kind, o.FaultCount, o.Seed = KindDerecho, 2, seed })
		if slices.ContainsFunc(storm.Events, func(e scenario.Event) bool { return e.Bus == "short" }) {
			t.Fatalf("seed %d: a fault is at the end of the short line", seed)
		}
	}
}
