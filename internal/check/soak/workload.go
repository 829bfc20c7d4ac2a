package soak

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/sim/launch"
	"fenmark.example/fenmark/internal/sim/seeded"
	"fenmark.example/fenmark/internal/witnessset"
)

const (
	// tailDuration lets the last failures end, and the operators release their tags.
	tailDuration = 25 * time.Second
	// startDelayS shifts every event, so that the operators have connected before the first.
	startDelayS = 2
	// The storm repeats the reference peak: 400 faults in 2 minutes on 1,500 feeders.
	waveDuration        = 2 * time.Minute
	faultsPerFeederWave = 400.0 / 1500
	switchesPerFeeder   = 8
	// catchUpS separates a loss of a disk from the next failure, so that only a minority has lost data at a time.
	catchUpS = 6
	// quietS is long enough for the auditor's limits on refusals and on tag confirmation to apply.
	quietS = 25
	// snapshotEntries makes the replicas of a long run compact their logs every few seconds.
	snapshotEntries = 200
)

// isLongRun reports a storm that also has switching procedures, frequent compactions, corrupt disks, an unseen
// rollback, sites, changes of the group and takeovers.
func isLongRun(stormEnd time.Duration) bool { return stormEnd >= waveDuration }

// BuildWorkload draws the network and the scenario, and names the operators' tokens.
func BuildWorkload(options Options) (launch.Workload, error) {
	workload := launch.Workload{Seed: options.Seed, Packed: true, Scenario: scenario.Default(), TokenRoles: map[string]string{}}
	if options.Duration < 10*time.Second || options.ReplicaCount < 3 || options.OperatorCount < 2 {
		return workload, fmt.Errorf("duration is %v, with %d replicas and %d operators; expected at least 10s, 3 and 2",
			options.Duration, options.ReplicaCount, options.OperatorCount)
	}
	for index := range options.OperatorCount {
		workload.TokenRoles[getOperatorName(index)] = "operator"
	}
	workload.TokenRoles[administratorName] = "administrator"
	network, err := buildNetwork(options)
	if err != nil {
		return workload, err
	}
	if isLongRun(options.Duration) {
		workload.Scenario.SnapshotEntries = snapshotEntries
	}
	if workload.Model, err = network.Build(); err != nil {
		return workload, err
	}
	b := &scenarioBuilder{
		Random: seeded.NewRandom(options.Seed, 0), witnessRandom: seeded.NewRandom(options.Seed, witnessStream), model: workload.Model, replicaCount: options.ReplicaCount,
		endS: options.Duration.Seconds(), freeAtS: map[grid.SegmentIndex]float64{}, deviceFailureRate: options.DeviceFailureRate,
	}
	for start := time.Duration(0); start < options.Duration; start += waveDuration {
		if err := b.addWave(start.Seconds(), min(waveDuration, options.Duration-start)); err != nil {
			return workload, err
		}
	}
	if isLongRun(options.Duration) {
		b.drawSites(workload.Scenario)
	}
	b.addReplicaFailures(options.IsDistributed)
	if options.IsOrdinary {
		workload.Scenario.RestoreLimitS = ordinaryRestoreLimitS
		b.addOrdinaryEvents(options.Seed, workload.Scenario)
	}
	for _, events := range drawProcedures(workload.Model, options.Seed, options.Duration) {
		b.addProcedure(events)
	}
	slices.SortStableFunc(b.events, func(x, y scenario.Event) int { return cmp.Compare(x.AtS, y.AtS) })
	s := workload.Scenario
	s.Name, s.Events = fmt.Sprintf("soak-seed-%d", options.Seed), b.events
	s.DurationS, s.Replicas = (options.Duration + getTail(s)).Seconds(), options.ReplicaCount
	return workload, s.Validate(workload.Model)
}

func buildNetwork(options Options) (*grid.Network, error) {
	if options.IsOrdinary {
		return buildOrdinaryNetwork(options)
	}
	network, err := generate.Network(generate.NetworkOptions{
		FeederCount: options.FeederCount, SwitchCount: switchesPerFeeder * options.FeederCount,
		Seed: options.Seed, LineTests: options.LineTests,
	})
	if err == nil && isLongRun(options.Duration) {
		removeControllers(network, options.Seed)
	}
	return network, err
}

// getTail returns the time from the end of the storm to that of s. Slow switches need their restore_limit_s too.
func getTail(s *scenario.Scenario) time.Duration {
	return tailDuration + scenario.Seconds(s.RestoreLimitS)
}

// getStormEnd returns the Options.Duration of a scenario from BuildWorkload.
func getStormEnd(s *scenario.Scenario) time.Duration { return s.Duration() - getTail(s) }

func listFaults(s *scenario.Scenario) []scenario.Event {
	return slices.DeleteFunc(slices.Clone(s.Events), func(event scenario.Event) bool { return event.Type != scenario.Fault })
}

type scenarioBuilder struct {
	seeded.Random
	// witnessRandom is a stream of its own, so its draws shift no other failure.
	witnessRandom     seeded.Random
	model             *grid.Model
	replicaCount      int
	endS              float64
	deviceFailureRate float64
	events            []scenario.Event
	// freeAtS is when a segment may get its next fault. A repair is reported for a whole segment.
	freeAtS map[grid.SegmentIndex]float64
}

// addEvent cuts event short at the end of the storm, and returns when it ends.
func (b *scenarioBuilder) addEvent(event scenario.Event) float64 {
	event.AtS = math.Round(max(event.AtS, startDelayS)*1000) / 1000
	if event.ForS > 0 {
		event.ForS = max(0.001, math.Round(min(event.ForS, b.endS+startDelayS-event.AtS)*1000)/1000)
	}
	if event.AtS < b.endS+startDelayS {
		b.events = append(b.events, event)
	}
	return event.AtS + event.ForS
}

// addWave adds one generated storm with its radio outages. Each fault is repaired, so that the storm can last.
func (b *scenarioBuilder) addWave(startS float64, duration time.Duration) error {
	options := generate.DefaultStormOptions()
	options.Duration, options.Seed, options.RepairShare, options.ReplicaFailureCount = duration, b.Uint64(), 0, 0
	options.FaultCount = int(math.Ceil(faultsPerFeederWave * float64(len(b.model.Feeders)) * duration.Seconds() / waveDuration.Seconds()))
	options.DeviceFailureRate = b.deviceFailureRate
	storm, err := generate.Storm(b.model, options)
	if err != nil {
		return err
	}
	for _, event := range storm.Events {
		event.AtS += startS + startDelayS
		if event.Type != scenario.Fault {
			b.addEvent(event)
			continue
		}
		segment := b.model.GetSegmentOfBus(event.Bus)
		if event.AtS < b.freeAtS[segment] {
			continue
		}
		repair := scenario.Event{AtS: event.AtS + b.DrawUniform(20, 100), Type: scenario.Repair, Bus: event.Bus}
		b.addEvent(event)
		b.freeAtS[segment] = b.addEvent(repair) + 30
		if b.DrawBool(0.3) {
			b.addControllerFailure(event.AtS, b.model.Segments[segment].Feeder)
		}
	}
	return nil
}

// addControllerFailure kills or pauses controllers of feeder around the time of a fault.
func (b *scenarioBuilder) addControllerFailure(faultS float64, feeder grid.FeederIndex) {
	event := scenario.Event{AtS: faultS + b.DrawUniform(-2, 1.5), ForS: b.DrawLogUniform(0.1, 15), Type: scenario.ControllerPause}
	if b.DrawBool(0.8) {
		event.Type, event.Disk = scenario.ControllerKill, seeded.DrawElement(b.Random, scenario.DiskKept, scenario.DiskEmpty, scenario.DiskOld)
	}
	switches := slices.DeleteFunc(slices.Clone(b.model.Feeders[feeder].Switches), func(index grid.SwitchIndex) bool { return !b.model.Switches[index].Remote })
	for _, offset := range b.Perm(len(switches))[:min(len(switches), 1+b.IntN(3))] {
		event.Switches = append(event.Switches, b.model.Switches[switches[offset]].ID)
	}
	b.addEvent(event)
}

// addReplicaFailures plays every kind of episode once in each round, in random order.
func (b *scenarioBuilder) addReplicaFailures(isDistributed bool) {
	episodes := []func(startS float64) (endS float64){
		b.addMinorityFailure, b.addMinorityFailure, b.addMinorityFailure, b.addOverlappingFailures,
		b.addMajorityFailure, b.addDiskLoss, b.addDiskLossWithLaggingReplica, b.addPartialFailures,
	}
	startS := float64(startDelayS)
	if isLongRun(scenario.Seconds(b.endS)) {
		startS = b.addUnseenRollback()
		if episodes = append(episodes, b.addSiteLoss); !isDistributed {
			episodes = append(episodes, b.addGroupChange, b.addTakeover)
		}
	}
	for nowS := startS; nowS < b.endS; nowS += quietS {
		for _, index := range b.Perm(len(episodes)) {
			nowS = episodes[index](nowS + b.DrawUniform(0.2, 4))
		}
	}
}

// drawFailure returns a failure of count replicas that loses no synced data.
func (b *scenarioBuilder) drawFailure(startS float64, count int) scenario.Event {
	event := scenario.Event{AtS: startS, ForS: b.DrawLogUniform(0.1, 10), Replicas: b.drawReplicas(count)}
	event.Type = seeded.DrawElement(b.Random, scenario.ReplicaKill, scenario.ReplicaKill, scenario.ReplicaPause, scenario.ReplicaPause,
		scenario.ReplicaPartition, scenario.ReplicaPartition, scenario.ReplicaPartition, scenario.ReplicaDiskFull)
	if event.Type == scenario.ReplicaPartition {
		event.Direction = seeded.DrawElement(b.Random, scenario.DirectionBoth, scenario.DirectionIn, scenario.DirectionOut)
	}
	return event
}

func (b *scenarioBuilder) drawReplicas(count int) []scenario.ReplicaSelector {
	if b.DrawBool(0.3) {
		return b.shuffleReplicas()[:count]
	}
	return append([]scenario.ReplicaSelector{scenario.Leader}, slices.Repeat([]scenario.ReplicaSelector{scenario.Follower}, count-1)...)
}

func (b *scenarioBuilder) shuffleReplicas() (replicas []scenario.ReplicaSelector) {
	for _, index := range b.Perm(b.replicaCount) {
		replicas = append(replicas, scenario.ReplicaSelector(index))
	}
	return replicas
}

func (b *scenarioBuilder) getMinority() int { return (b.replicaCount - 1) / 2 }

func (b *scenarioBuilder) addMinorityFailure(startS float64) float64 {
	return b.addEvent(b.drawFailure(startS, 1+b.IntN(b.getMinority())))
}

func (b *scenarioBuilder) addOverlappingFailures(startS float64) float64 {
	endS := startS
	for range 3 {
		endS = max(endS, b.addMinorityFailure(startS+b.DrawUniform(0, 2)))
	}
	return endS
}

// addPartialFailures overlaps a lost field link, slow disks and slow links between replicas.
func (b *scenarioBuilder) addPartialFailures(startS float64) (endS float64) {
	for _, event := range []scenario.Event{
		{
			Type: scenario.ReplicaFieldDown, Replicas: b.drawReplicas(1 + b.IntN(b.replicaCount-1)), Loss: new(seeded.DrawElement(b.Random, 1, 1, 0.8)),
			Direction: seeded.DrawElement(b.Random, scenario.DirectionBoth, scenario.DirectionIn, scenario.DirectionOut),
		},
		{Type: scenario.ReplicaDiskSlow, Replicas: b.drawReplicas(1 + b.IntN(b.replicaCount)), SyncMS: float64(b.DrawInteger(20, 500))},
		{Type: scenario.ReplicaDelay, Replicas: b.drawReplicas(1 + b.IntN(b.replicaCount)), DelayS: b.DrawUniform(0.005, 0.1)},
	} {
		event.AtS, event.ForS = startS+b.DrawUniform(0, 6), b.DrawUniform(2, 10)
		endS = max(endS, b.addEvent(event))
	}
	return endS
}

func (b *scenarioBuilder) addMajorityFailure(startS float64) float64 {
	event := b.drawFailure(startS, seeded.DrawElement(b.Random, b.replicaCount-b.getMinority(), b.replicaCount))
	event.Type, event.Direction = seeded.DrawElement(b.Random, scenario.ReplicaKill, scenario.ReplicaKill, scenario.ReplicaPause), ""
	return b.addEvent(event)
}

func (b *scenarioBuilder) loseDisks(startS float64, replicas []scenario.ReplicaSelector) float64 {
	disks := []string{scenario.DiskEmpty, scenario.DiskOld}
	if isLongRun(scenario.Seconds(b.endS)) {
		disks = append(disks, scenario.DiskCorrupt)
	}
	return catchUpS + b.addEvent(scenario.Event{
		AtS: startS, ForS: b.DrawLogUniform(0.05, 3), Type: scenario.ReplicaKill, Replicas: replicas,
		Disk: seeded.DrawElement(b.Random, disks...),
	})
}

// addDiskLoss first waits, so that the replicas that keep their disks have recovered from the previous episode.
func (b *scenarioBuilder) addDiskLoss(startS float64) float64 {
	return b.loseDisks(startS+1, b.drawReplicas(b.getMinority()))
}

// addDiskLossWithLaggingReplica leaves the newest entries only on replicas that are unreachable.
func (b *scenarioBuilder) addDiskLossWithLaggingReplica(startS float64) float64 {
	replicas, minority, lagS := b.shuffleReplicas(), b.getMinority(), b.DrawUniform(1, 4)
	lossS := b.addEvent(scenario.Event{AtS: startS, ForS: lagS + 0.01, Type: scenario.ReplicaPartition, Replicas: replicas[:minority]}) - 0.01
	b.cutWitnessesAround(startS, lossS)
	holdersReturnS := b.addEvent(scenario.Event{
		AtS: lossS, ForS: b.DrawUniform(2, 8), Replicas: replicas[2*minority:],
		Type: seeded.DrawElement(b.Random, scenario.ReplicaKill, scenario.ReplicaPartition),
	})
	return max(holdersReturnS+catchUpS, b.loseDisks(lossS, replicas[minority:2*minority]))
}

// addUnseenRollback starts at time 0, so that no replica remembers the writes that the old disks lack. Only the witnesses show them.
func (b *scenarioBuilder) addUnseenRollback() float64 {
	replicas, minority, lossS := b.shuffleReplicas(), b.getMinority(), startDelayS+b.DrawUniform(2, 6)
	b.events = append(b.events, scenario.Event{ForS: lossS + 0.1, Type: scenario.ReplicaKill, Replicas: replicas[:minority]})
	b.cutWitnessesAround(startDelayS, lossS)
	b.addEvent(scenario.Event{AtS: lossS, ForS: 0.5, Type: scenario.ReplicaKill, Replicas: replicas[minority : 2*minority], Disk: scenario.DiskOld})
	return catchUpS + b.addEvent(scenario.Event{AtS: lossS, ForS: b.DrawUniform(5, 8), Type: scenario.ReplicaKill, Replicas: replicas[2*minority:]})
}

// cutWitnessesAround cuts off up to five witness controllers from startS to lossS, and as many others for 3 s from then on.
func (b *scenarioBuilder) cutWitnessesAround(startS, lossS float64) {
	members := witnessset.ChooseInitial(b.model)
	var ids []string
	for _, index := range b.witnessRandom.Perm(len(members)) {
		ids = append(ids, b.model.Switches[b.model.FindSwitchAt(int(members[index]))].ID)
	}
	count := 1 + b.witnessRandom.IntN(len(ids)/2+1)
	b.addEvent(scenario.Event{AtS: startS, ForS: max(lossS-startS, 0.001), Type: scenario.RadioDown, Switches: ids[:count]})
	b.addEvent(scenario.Event{AtS: lossS, ForS: 3, Type: scenario.RadioDown, Switches: ids[len(ids)-count:]})
}
