package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/launch"
)

// failoverPhaseS is the length of the phase that the first failure of the leader begins.
const failoverPhaseS = 10

// Phase shows where the time went in one part of a run on real processes.
type Phase struct {
	Name   string  `json:"name"`
	StartS float64 `json:"start_s"`
	EndS   float64 `json:"end_s"`
	// RestoreS covers the outages that began in the phase, and QueryMS its answered queries.
	RestoreS            Spread  `json:"restore_s"`
	QueryMS             Spread  `json:"query_ms"`
	RefusedQueryPercent float64 `json:"refused_query_percent"`
	ElectionCount       int     `json:"elections"`
	// LongestTurnMS is that of the leader's turns which were logged as slow, or 0.
	LongestTurnMS float64     `json:"longest_turn_ms"`
	Leader        ReplicaLoad `json:"leader"`
	Followers     ReplicaLoad `json:"followers"`
}

// Spread holds the 50th, 90th, 99th and 100th percentiles, or nothing if there is no value.
type Spread []float64

func measureSpread(values []float64) (spread Spread) {
	for _, permille := range []int{500, 900, 990, 1000} {
		if len(values) > 0 {
			spread = append(spread, getPercentile(values, permille))
		}
	}
	return spread
}

// String returns the percentiles, separated by slashes.
func (s Spread) String() string {
	var texts []string
	for _, value := range s {
		texts = append(texts, fmt.Sprintf("%.1f", value))
	}
	return strings.Join(texts, " / ")
}

// ReplicaLoad summarizes samples of replicas.
type ReplicaLoad struct {
	MeanCores float64 `json:"mean_cores"`
	MaxRSSMiB float64 `json:"max_rss_mib"`
	// LoopPercent divides the event loop's time by activity. LogWritePercent is the share of it in which the log was
	// written.
	LoopPercent     map[string]float64 `json:"loop_percent"`
	LogWritePercent float64            `json:"log_write_percent"`
}

func summarizeLoad(samples []launch.ReplicaSample) ReplicaLoad {
	load, totalS := ReplicaLoad{LoopPercent: map[string]float64{}}, 0.0
	for _, sample := range samples {
		load.MeanCores, load.MaxRSSMiB = load.MeanCores+sample.Cores/float64(len(samples)), max(load.MaxRSSMiB, sample.RSSMiB)
		for _, seconds := range sample.LoopS {
			totalS += seconds
		}
	}
	if totalS == 0 {
		return load
	}
	for _, sample := range samples {
		load.LogWritePercent += 100 * sample.LogWriteS / totalS
		for activity, seconds := range sample.LoopS {
			load.LoopPercent[activity] += 100 * seconds / totalS
		}
	}
	return load
}

// listPhases divides a scenario at the start of its measurement, its leader's first failure and its last fault.
func listPhases(played *scenario.Scenario) (phases []Phase) {
	lastFaultS, lossS := 0.0, played.DurationS
	for index := range played.Events {
		switch event := &played.Events[index]; {
		case event.Type == scenario.Fault:
			lastFaultS = max(lastFaultS, event.AtS)
		case isLeaderFailure(event) && event.AtS >= played.MeasureFromS:
			lossS = min(lossS, event.AtS)
		}
	}
	startS := 0.0
	addPhase := func(name string, endS float64) {
		if endS = min(endS, played.DurationS); endS > startS {
			phases, startS = append(phases, Phase{Name: name, StartS: startS, EndS: endS}), endS
		}
	}
	addPhase("build-up", played.MeasureFromS)
	if lossS < played.DurationS {
		addPhase("storm", lossS)
		addPhase("failover", lossS+failoverPhaseS)
	}
	addPhase("storm", lastFaultS)
	addPhase("quiet", played.DurationS)
	return phases
}

func (r *Run) measurePhases(resources *launch.Resources, samples []Sample) []Phase {
	phases := listPhases(r.Scenario)
	for index := range phases {
		phase := &phases[index]
		phase.measureRequests(r.Records, samples)
		phase.measureReplicas(resources, &r.Log)
	}
	return phases
}

func (p *Phase) containsTime(t float64) bool { return t >= p.StartS && t < p.EndS }

func (p *Phase) measureRequests(records []trace.Record, samples []Sample) {
	var restoreSeconds, queryMilliseconds []float64
	for index := range samples {
		if p.containsTime(samples[index].LossT) {
			restoreSeconds = append(restoreSeconds, samples[index].RestoreS)
		}
	}
	refusedCount := 0
	for index := range records {
		switch record := &records[index]; {
		case record.Type != trace.TypeQuery || !p.containsTime(record.SentT.Seconds()):
		case record.Refused:
			refusedCount++
		default:
			queryMilliseconds = append(queryMilliseconds, 1000*(record.T-record.SentT).Seconds())
		}
	}
	p.RestoreS, p.QueryMS = measureSpread(restoreSeconds), measureSpread(queryMilliseconds)
	p.RefusedQueryPercent = 100 * float64(refusedCount) / float64(max(1, refusedCount+len(queryMilliseconds)))
}

func (p *Phase) measureReplicas(resources *launch.Resources, log *CommandLog) {
	samplesByLeadership := map[bool][]launch.ReplicaSample{}
	for _, replica := range resources.Replicas {
		for _, sample := range replica.Samples {
			if p.containsTime(sample.T) {
				samplesByLeadership[sample.Leader] = append(samplesByLeadership[sample.Leader], sample)
			}
		}
	}
	p.Leader, p.Followers = summarizeLoad(samplesByLeadership[true]), summarizeLoad(samplesByLeadership[false])
	for _, t := range log.electionTimes {
		if p.containsTime(t) {
			p.ElectionCount++
		}
	}
	for _, turn := range log.slowTurns {
		if p.containsTime(turn.end) {
			p.LongestTurnMS = max(p.LongestTurnMS, 1000*(turn.end-turn.start))
		}
	}
}

// printPhases prints one column for each phase of a run on real processes.
func printPhases(w io.Writer, result *Result) {
	if len(result.Phases) == 0 {
		return
	}
	printRow := func(label, format string, getValue func(*Phase) any) {
		fmt.Fprint(w, label)
		for index := range result.Phases {
			fmt.Fprintf(w, "\t"+format, getValue(&result.Phases[index]))
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "\nSeed %d was ready after %.1f s. Its replicas answered after %.1f s.\n",
		result.Seed, result.StartUp.ReadyS, result.StartUp.AnsweredS)
	fmt.Fprintf(w, "Half, 90%% and all of the controllers held grants after %.1f s.\n", result.StartUp.GrantedS)
	printRow("phase", "%s", func(p *Phase) any { return fmt.Sprintf("%s, to %.0f s", p.Name, p.EndS) })
	printRow("restore_s p50 / p90 / p99 / max", "%v", func(p *Phase) any { return p.RestoreS })
	printRow("query ms p50 / p90 / p99 / max", "%v", func(p *Phase) any { return p.QueryMS })
	printRow("queries refused, %", "%.1f", func(p *Phase) any { return p.RefusedQueryPercent })
	printRow("elections", "%d", func(p *Phase) any { return p.ElectionCount })
	printRow("leader's longest slow turn, ms", "%.0f", func(p *Phase) any { return p.LongestTurnMS })
	printRow("leader's cores", "%.2f", func(p *Phase) any { return p.Leader.MeanCores })
	printRow("leader's MiB", "%.0f", func(p *Phase) any { return p.Leader.MaxRSSMiB })
	activities := map[string]float64{}
	for _, phase := range result.Phases {
		maps.Copy(activities, phase.Leader.LoopPercent)
	}
	for _, activity := range slices.Sorted(maps.Keys(activities)) {
		printRow("leader's loop, %: "+activity, "%.1f", func(p *Phase) any { return p.Leader.LoopPercent[activity] })
	}
	printRow("leader's log writes, %", "%.1f", func(p *Phase) any { return p.Leader.LogWritePercent })
	printRow("a follower's cores", "%.2f", func(p *Phase) any { return p.Followers.MeanCores })
	printRow("a follower's loop, %: idle", "%.1f", func(p *Phase) any { return p.Followers.LoopPercent["idle"] })
}
