package fuzz

import (
	"fmt"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// ordinaryFeatures are drawn only by DrawOrdinary, because about 4% of their cases fail, mostly by load that stays
// dead.
var ordinaryFeatures = []feature{
	{name: "fuses", probability: 0.5, changeNetwork: (*drawer).addFuses},
	{name: "reclosing", probability: 0.6, changeNetwork: (*drawer).addReclosing},
	{name: "long-dead-times", probability: 0.1, changeNetwork: (*drawer).addLongDeadTimes},
	{name: "indicator-kinds", probability: 0.4, changeNetwork: (*drawer).drawIndicatorKinds},
	{name: "start-interlocks", probability: 0.3, changeNetwork: (*drawer).drawStartInterlocks},
	{name: "batteries", probability: 0.2, changeNetwork: (*drawer).addBatteries},
	{name: "clearing-faults", probability: 0.5, changeScenario: (*drawer).drawClearingFaults},
	{name: "source-losses", probability: 0.25, changeScenario: (*drawer).drawSourceLosses},
	{name: "protection-failures", probability: 0.15, changeScenario: (*drawer).drawProtectionFailures},
	{name: "live-line-tags", probability: 0.15, changeScenario: (*drawer).drawLiveLineTags},
	{name: "substation-radios", probability: 0.2, changeScenario: (*drawer).drawSubstationRadio},
	{name: "sites", probability: 0.2, changeScenario: (*drawer).drawSites},
}

// DrawOrdinary is Draw with ordinaryFeatures too.
func DrawOrdinary(seed uint64, excluded []string) (*Case, error) {
	return (&Search{Excluded: excluded, IsOrdinary: true}).DrawCase(seed)
}

func listAllFeatures() []feature {
	return slices.Concat(features, ordinaryFeatures, practiceFeatures, deviceFeatures)
}

// IsOrdinaryFeature reports whether only DrawOrdinary draws the feature with that name.
func IsOrdinaryFeature(name string) bool {
	return slices.ContainsFunc(ordinaryFeatures, func(f feature) bool { return f.name == name })
}

// addFuses moves the load of some buses onto fused laterals, which can be in series.
// Sometimes it also turns a switch into a fuse, which can then have controllers and ties behind it.
func (d *drawer) addFuses(network *grid.Network) {
	s := &network.Switches[d.IntN(len(network.Switches))]
	if d.DrawBool(0.3) && s.Kind != grid.Breaker.String() && !s.NormallyOpen {
		*s = grid.SwitchRecord{ID: s.ID, Kind: grid.Fuse.String(), From: s.From, To: s.To}
	}
	for number := range d.DrawInteger(2, 12) {
		bus := &network.Buses[d.IntN(len(network.Buses))]
		if bus.KW <= 0 || len(bus.Loads) > 0 {
			continue
		}
		lateral := grid.BusRecord{ID: fmt.Sprint("lateral", number), KW: bus.KW / 2, KVAR: bus.KVAR / 2, Customers: 1}
		bus.KW, bus.KVAR = lateral.KW, lateral.KVAR
		fuse := grid.SwitchRecord{ID: fmt.Sprint("fuse", number), Kind: grid.Fuse.String(), From: bus.ID, To: lateral.ID}
		network.Buses, network.Switches = append(network.Buses, lateral), append(network.Switches, fuse)
	}
}

// sampleControlled returns some or all of the switches with a controller.
func (d *drawer) sampleControlled(network *grid.Network) (records []*grid.SwitchRecord) {
	share := seeded.DrawElement(d, 0.3, 0.7, 1)
	for index := range network.Switches {
		if s := &network.Switches[index]; s.Remote == nil && s.Kind != grid.Fuse.String() && d.DrawBool(share) {
			records = append(records, s)
		}
	}
	return records
}

func isProtective(s *grid.SwitchRecord) bool {
	return s.Kind == grid.Breaker.String() || s.Kind == grid.Recloser.String()
}

func (d *drawer) addReclosing(network *grid.Network) {
	for _, s := range d.sampleControlled(network) {
		if !isProtective(s) {
			continue
		}
		for range d.DrawInteger(1, grid.MaxDeadTimeCount) {
			s.RecloseS = append(s.RecloseS, math.Round(1000*d.DrawLogUniform(0.1, 6))/1000)
		}
		s.ResetS, s.FuseSaving = seeded.DrawElement(d, 0.0, 2, 10), d.DrawBool(0.4)
	}
}

// addLongDeadTimes gives every breaker and recloser with a controller a third dead time, and perhaps a fourth, in
// which a switch may have time to open.
func (d *drawer) addLongDeadTimes(network *grid.Network) {
	for index := range network.Switches {
		s := &network.Switches[index]
		if !isProtective(s) || s.Remote != nil {
			continue
		}
		s.RecloseS = []float64{d.DrawLogUniform(0.1, 1), d.DrawLogUniform(0.5, 3), d.DrawUniform(3, 12)}
		if d.DrawBool(0.2) {
			s.RecloseS = append(s.RecloseS, d.DrawLogUniform(0.5, 12))
		}
		for shot, seconds := range s.RecloseS {
			s.RecloseS[shot] = math.Round(1000*seconds) / 1000
		}
		if d.DrawBool(0.7) {
			s.LineTest = new(false)
		}
	}
}

func (d *drawer) drawIndicatorKinds(network *grid.Network) {
	for _, s := range d.sampleControlled(network) {
		s.Indicator = seeded.DrawElement(d, grid.IndicatorUndirected, grid.IndicatorUndirected, grid.IndicatorNone).String()
	}
}

func (d *drawer) drawStartInterlocks(network *grid.Network) {
	for _, s := range d.sampleControlled(network) {
		if !isProtective(s) {
			s.Interlock, s.LineTest = grid.InterlockStart.String(), new(false)
		}
	}
}

func (d *drawer) addBatteries(network *grid.Network) {
	for _, s := range d.sampleControlled(network) {
		s.BatteryS = math.Round(1000*d.DrawLogUniform(0.3, 20)) / 1000
	}
}

// getSequenceAllowance returns the seconds that reclosing and the restart of a cabinet add to a case.
func (d *drawer) getSequenceAllowance() (seconds float64) {
	const restartS = 10
	for index := range d.model.Switches {
		s, switchS := &d.model.Switches[index], 0.0
		for _, deadS := range s.RecloseS {
			switchS += deadS + 1
		}
		if s.BatteryS > 0 {
			switchS += restartS
		}
		seconds = max(seconds, math.Ceil(switchS))
	}
	return seconds
}

// drawClearingFaults gives faults a clears_after, and adds more of that kind, in other faults' sequences too.
func (d *drawer) drawClearingFaults() {
	for _, f := range d.faults {
		if d.DrawBool(0.4) {
			d.scenario.Events[f.event].ClearsAfter = d.drawCount(4)
		}
	}
	for range d.IntN(3) {
		e, near := d.placeEvent(scenario.Fault)
		e.Bus, e.ForS, e.ClearsAfter = d.drawBusOnFeederOf(near), 0, d.drawCount(4)
		d.addEvent(e)
	}
}

func (d *drawer) drawBusOnFeederOf(segment grid.SegmentIndex) string {
	return d.drawBus(seeded.DrawElement(d, d.model.Feeders[d.model.Segments[segment].Feeder].Segments...))
}

// drawSourceLosses takes the source of a faulted feeder or of its backup, for less or more than the delay.
func (d *drawer) drawSourceLosses() {
	d.scenario.Switching.SourceLossDelayS = seeded.DrawElement(d, nil, new(1.0))
	for range d.drawCount(2) {
		e, near := d.placeEvent(scenario.SourceLoss)
		if d.DrawBool(0.5) {
			near = d.drawBackupSegment(near)
		}
		source := &d.model.Sources[d.model.Feeders[d.model.Segments[near].Feeder].Source]
		if e.ForS *= seeded.DrawElement(d, 0.0, 1, 1, 3); d.DrawBool(0.3) {
			e.Substation = d.model.Substations[source.Substation].ID
		} else {
			e.Sources = []string{source.ID}
		}
		d.addEvent(e)
	}
}

func (d *drawer) drawProtectionFailures() {
	e, near := d.placeEvent(scenario.ProtectionFail)
	switches, _ := d.listFeederSwitches(near)
	for _, index := range switches {
		if s := &d.model.Switches[index]; (s.Kind == grid.Recloser || s.Kind == grid.Fuse) && d.DrawBool(0.7) {
			e.Switches = append(e.Switches, s.ID)
		}
	}
	if d.DrawBool(0.7) {
		e.After, e.AtS, e.ForS = nil, 0, 0
	}
	if len(e.Switches) > 0 {
		d.addEvent(e)
	}
}

func (d *drawer) drawLiveLineTags() {
	for range d.drawCount(2) {
		e, near := d.placeEvent(scenario.Tag)
		e.Bus, e.Kind = d.drawBusOnFeederOf(near), scenario.TagLiveLine
		d.addEvent(e)
	}
}

// drawSubstationRadio gives one substation a slow radio with a longer command lifetime, or no peer links, or both.
func (d *drawer) drawSubstationRadio() {
	radio := scenario.RadioOverride{Peers: new(d.DrawBool(0.3))}
	if d.DrawBool(0.7) {
		medianMS := float64(d.DrawInteger(100, 800))
		radio.UplinkMS = scenario.DelayOverride{Median: &medianMS, P99: new(5 * medianMS)}
		radio.CommandLifetimeS = float64(d.DrawInteger(scenario.DefaultCommandLifetimeS, scenario.MaxCommandLifetimeS))
	}
	substation := seeded.DrawElement(d, d.model.Substations...)
	d.scenario.Radio.Substations = map[string]scenario.RadioOverride{substation.ID: radio}
}

// drawSites spreads the replicas over two or three sites, and often fails the leader's.
func (d *drawer) drawSites() {
	siteCount := d.DrawInteger(2, 3)
	for replica := range d.scenario.Replicas {
		d.scenario.ReplicaSites = append(d.scenario.ReplicaSites, replica%siteCount)
	}
	if d.scenario.SiteRoundTripMS = float64(d.DrawInteger(1, 100)); d.DrawBool(0.6) {
		e, _ := d.placeEvent(seeded.DrawElement(d, scenario.ReplicaKill, scenario.ReplicaPartition))
		e.Replicas = []scenario.ReplicaSelector{scenario.LeaderSite}
		d.addEvent(e)
	}
}
