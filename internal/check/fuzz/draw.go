package fuzz

import (
	"fmt"
	"hash/fnv"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// quietTailS follows the end of the last failure, so that progress can be judged.
const quietTailS = 35

// feature is one kind of difficulty. Each case enables a random subset, since
// a case with all of them would rarely get far enough to close a switch.
type feature struct {
	name        string
	probability float64
	// singleFaultProbability replaces probability in DrawSingleFault. It is 0 for a failure.
	singleFaultProbability float64
	// Network features run first, and change the network file.
	changeNetwork  func(*drawer, *grid.Network)
	changeScenario func(*drawer)
}

var features = []feature{
	{name: "tight-ratings", probability: 0.5, singleFaultProbability: 0.5, changeNetwork: (*drawer).tightenRatings},
	{name: "tight-sources", probability: 0.1, changeNetwork: (*drawer).tightenSources},
	{name: "capacitors", probability: 0.1, changeNetwork: (*drawer).addCapacitors},
	{name: "generation", probability: 0.1, changeNetwork: (*drawer).addGeneration},
	{name: "unbalanced", probability: 0.15, changeNetwork: (*drawer).unbalancePhases},
	{name: "no-line-test", probability: 0.3, singleFaultProbability: 0.6, changeNetwork: (*drawer).removeLineTests},
	{name: "no-controller", probability: 0.1, singleFaultProbability: 0.15, changeNetwork: (*drawer).removeControllers},
	{name: "switch-times", probability: 0.15, singleFaultProbability: 0.15, changeNetwork: (*drawer).drawSwitchTimes},
	{name: "five-replicas", probability: 0.3, changeScenario: func(d *drawer) { d.scenario.Replicas = 5 }},
	{name: "storm", probability: 0.7, changeScenario: (*drawer).drawStorm},
	{name: "hidden-faults", probability: 0.3, changeScenario: (*drawer).drawHiddenFaults},
	{name: "second-wave", probability: 0.15, changeScenario: (*drawer).drawSecondWave},
	{
		name: "lost-backhaul", probability: 0.06,
		changeNetwork: (*drawer).separateSubstations, changeScenario: (*drawer).drawLostBackhaul,
	},
	{name: "temporary-faults", probability: 0.1, changeScenario: (*drawer).makeFaultsTemporary},
	{name: "repairs", probability: 0.3, changeScenario: (*drawer).drawRepairs},
	{name: "tags", probability: 0.25, changeScenario: (*drawer).drawTags},
	{name: "load", probability: 0.25, changeScenario: (*drawer).drawLoad},
	{name: "light-load", probability: 0.1, changeScenario: (*drawer).drawLightLoad},
	{name: "excess-load", probability: 0.1, changeScenario: (*drawer).drawExcessLoad},
	{name: "forecasts", probability: 0.1, changeScenario: (*drawer).drawForecasts},
	{name: "timing", probability: 0.15, singleFaultProbability: 0.8, changeScenario: (*drawer).drawTiming},
	{name: "sensing", probability: 0.6, singleFaultProbability: 0.9, changeScenario: (*drawer).drawSenseTime},
	{name: "slow-sensors", probability: 0.03, singleFaultProbability: 0.05, changeScenario: (*drawer).drawSlowSensors},
	{name: "slow-protection", probability: 0.1, singleFaultProbability: 0.2, changeScenario: (*drawer).drawSlowProtection},
	{name: "short-travel", probability: 0.5, singleFaultProbability: 0.5, changeScenario: (*drawer).shortenTravels},
	{name: "coherence", probability: 0.2, singleFaultProbability: 0.5, changeScenario: (*drawer).drawCoherence},
	{name: "line-test-mismatch", probability: 0.1, changeScenario: (*drawer).drawLineTestMismatch},
	{name: "indicators", probability: 0.2, changeScenario: (*drawer).drawIndicatorFailures},
	{name: "stuck-switches", probability: 0.2, changeScenario: (*drawer).drawStuckSwitches},
	{name: "freed-switches", probability: 0.1, changeScenario: (*drawer).drawFreedSwitches},
	{name: "crews", probability: 0.12, changeScenario: (*drawer).drawCrews},
	{name: "mark-timing", probability: 0.4, changeScenario: (*drawer).drawMarkTiming},
	{name: "manual-backup", probability: 0.04, changeNetwork: (*drawer).removeTieController, changeScenario: (*drawer).drawManualBackup},
	{name: "operators", probability: 0.2, changeScenario: (*drawer).drawOperatorActions},
	{name: "procedures", probability: 0.12, changeScenario: (*drawer).drawProcedure},
	{name: "approvals", probability: 0.06, changeScenario: (*drawer).drawApprovals},
	{name: "modes-and-returns", probability: 0.04, changeScenario: (*drawer).drawReturnsUnderModes},
	{name: "indicator-marks", probability: 0.1, changeScenario: (*drawer).drawIndicatorMarks},
	{name: "zone-reports", probability: 0.12, changeScenario: (*drawer).drawZoneReports},
	{name: "new-cabinets", probability: 0.1, changeScenario: (*drawer).drawNewCabinets},
	{name: "event-overflow", probability: 0.03, changeScenario: (*drawer).drawEventOverflow},
	{name: "model-edits", probability: 0.1, changeScenario: (*drawer).drawModelEdits},
	{name: "radio-outages", probability: 0.35, changeScenario: (*drawer).drawRadioOutages},
	{name: "late-datagrams", probability: 0.35, changeScenario: (*drawer).drawLateDatagrams},
	{name: "controller-failures", probability: 0.3, changeScenario: (*drawer).drawControllerFailures},
	{name: "replica-failures", probability: 0.4, changeScenario: (*drawer).drawReplicaFailures},
	{name: "replica-field", probability: 0.15, changeScenario: (*drawer).drawReplicaFieldLoss},
	{name: "slow-disks", probability: 0.12, changeScenario: (*drawer).drawSlowDisks},
	{name: "replica-delay", probability: 0.12, changeScenario: (*drawer).drawReplicaDelay},
	{name: "suspend", probability: 0.12, changeScenario: (*drawer).drawSuspend},
	{name: "majority-suspend", probability: 0.04, changeScenario: (*drawer).drawMajoritySuspend},
	{name: "majority-loss", probability: 0.2, changeScenario: (*drawer).drawMajorityLoss},
	{name: "disk-loss", probability: 0.2, changeScenario: (*drawer).drawDiskLoss},
	{name: "silent-restart", probability: 0.05, changeScenario: (*drawer).drawSilentRestart},
	{name: "unseen-rollback", probability: 0.08, changeScenario: (*drawer).drawUnseenRollback},
	{name: "clocks", probability: 0.25, changeScenario: (*drawer).drawClockSkew},
	{name: "perturb", probability: 0.6, singleFaultProbability: 0.3, changeScenario: func(d *drawer) { d.options.Perturb = true }},
	// Only Search.Required draws the following ones.
	{name: "manual-breakers", changeNetwork: (*drawer).removeBreakerControllers},
	{name: "small-thresholds", changeScenario: (*drawer).drawThresholds},
	{name: "long-repairs", changeScenario: (*drawer).drawLongRepairs},
	{name: "successors", changeScenario: func(d *drawer) { d.options.ChecksSuccessors = true }},
}

// ListFeatures returns the names that Draw can exclude.
func ListFeatures() []string {
	var names []string
	for _, f := range listAllFeatures() {
		names = append(names, f.name)
	}
	return names
}

// drawer builds one case. Each feature has its own random stream, so excluding
// one changes the draws of the others as little as possible.
type drawer struct {
	seeded.Random
	model    *grid.Model
	scenario *scenario.Scenario
	options  virtual.Options
	faults   []fault
}

// Draw returns the case of a seed, without the excluded features.
func Draw(seed uint64, excluded []string) (*Case, error) {
	return (&Search{Excluded: excluded}).DrawCase(seed)
}

// DrawSingleFault is Draw for one fault and no other failure, with the equipment and the radio varied more often.
func DrawSingleFault(seed uint64, excluded []string) (*Case, error) {
	return (&Search{Excluded: excluded, IsSingleFault: true}).DrawCase(seed)
}

func drawFeatures(seed uint64, excluded []string, getProbability func(feature) float64) (*Case, error) {
	features := listAllFeatures()
	d := &drawer{scenario: scenario.Default(), options: virtual.Options{Seed: seed}}
	isEnabled := func(f feature) bool {
		d.selectStream(f.name)
		return d.DrawBool(getProbability(f)) && !slices.Contains(excluded, f.name)
	}
	d.selectStream("network")
	network, err := d.drawNetwork()
	if err != nil {
		return nil, err
	}
	for _, f := range features {
		if f.changeNetwork != nil && isEnabled(f) {
			f.changeNetwork(d, network)
		}
	}
	if d.model, err = network.Build(); err != nil {
		return nil, err
	}
	d.selectStream("first fault")
	d.addFault(d.drawUniform(1, 8), d.drawSegment())
	for _, f := range features {
		if f.changeScenario != nil && isEnabled(f) {
			f.changeScenario(d)
		}
	}
	d.scenario.Name = fmt.Sprintf("fuzz seed %d", seed)
	d.scenario.DurationS = d.findQuietTime() + d.getQuietDuration()
	if err := d.scenario.Validate(d.model); err != nil {
		return nil, err
	}
	return &Case{Model: d.model, Scenario: d.scenario, Options: d.options}, nil
}

func (d *drawer) selectStream(name string) {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	d.Random = seeded.NewRandom(d.options.Seed, hash.Sum64())
}

// getQuietDuration returns how long a case lasts after its last event.
func (d *drawer) getQuietDuration() float64 {
	return d.getSlowTravelAllowance() + d.getSequenceAllowance() + quietTailS
}

// findQuietTime estimates when the last event ends. A triggered one counts from the last fault.
func (d *drawer) findQuietTime() float64 {
	var lastFaultS, quietS float64
	for _, f := range d.faults {
		lastFaultS = max(lastFaultS, f.atS)
	}
	for _, e := range d.scenario.Events {
		endS := e.AtS + e.ForS + e.DelayS
		if e.After != nil {
			endS += lastFaultS + 2
		}
		quietS = max(quietS, endS)
	}
	return math.Ceil(quietS)
}

// addEvent rounds times to milliseconds, which keeps the scenario file readable.
func (d *drawer) addEvent(e scenario.Event) {
	if e.Type == scenario.Fault {
		d.faults = append(d.faults, fault{e.AtS, d.model.GetSegmentOfBus(e.Bus), len(d.scenario.Events)})
	}
	for _, seconds := range []*float64{&e.AtS, &e.ForS, &e.DelayS} {
		*seconds = math.Round(max(*seconds, 0)*1000) / 1000
	}
	d.scenario.Events = append(d.scenario.Events, e)
}

// drawUniform is DrawUniform rounded to three decimals.
func (d *drawer) drawUniform(low, high float64) float64 {
	return math.Round(d.DrawUniform(low, high)*1000) / 1000
}

// drawCount returns 1 to limit, with smaller counts more likely.
func (d *drawer) drawCount(limit int) int { return 1 + d.IntN(1+d.IntN(limit)) }
