package cli

import (
	"context"
	"fmt"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/generate"
)

func init() {
	register("generate", "Write a synthetic network or storm.", &generateCommand{})
}

type generateCommand struct {
	Network generateNetworkCommand `cmd:"" help:"Write a synthetic utility."`
	Storm   generateStormCommand   `cmd:"" help:"Write a storm scenario for a network."`
}

type generateNetworkCommand struct {
	Feeders         int                 `default:"1500" help:"Exact number of feeders."`
	Switches        *int                `placeholder:"N" help:"Exact number of switches, 3 to 40 a feeder (default: 8 a feeder, or 16 if sparse). An ordinary feeder always has 42."`
	Seed            uint64              `default:"1" help:"Random seed."`
	Family          *generate.Family    `enum:"reference,sparse,ordinary" placeholder:"NAME" xor:"family" help:"reference (the default), sparse, or ordinary: reclosing, motor and manual switches, and fused laterals."`
	Sparse          bool                `xor:"family" help:"The sparse family: long feeders with few ties, mixed line tests and little headroom."`
	LineTest        *generate.LineTests `enum:"all,mixed,protective,none" placeholder:"WHICH" help:"The switches that can test a line: all, mixed, protective or none (default: all, or mixed with --sparse)."`
	SectionalizerMS float64             `name:"sectionalizer-ms" placeholder:"MS" help:"Give every sectionalizer and tie this open_ms and close_ms."`
	OneCollector    bool                `help:"Put all sources in one substation, so that every controller shares its collector."`
	outputFileFlag
}

func (c *generateNetworkCommand) Run(_ context.Context, console *Console) error {
	options := generate.NetworkOptions{
		FeederCount: c.Feeders, Seed: c.Seed, SectionalizerMS: c.SectionalizerMS, HasOneCollector: c.OneCollector,
	}
	if c.Sparse {
		options.Family = generate.FamilySparse
	}
	applyFlag(&options.Family, c.Family)
	applyFlag(&options.LineTests, c.LineTest)
	options.SwitchCount = options.GetDefaultSwitchCount()
	applyFlag(&options.SwitchCount, c.Switches)
	network, err := generate.Network(options)
	if err != nil {
		return usageError("%w", err)
	}
	return c.writeOutput(console, network.Marshal(), describeNetwork(network))
}

// applyFlag sets option to the value of a flag that was given.
func applyFlag[T any](option, flag *T) {
	if flag != nil {
		*option = *flag
	}
}

type generateStormCommand struct {
	Network          string              `required:"" placeholder:"FILE" help:"Network file."`
	Kind             *generate.StormKind `enum:"hurricane,derecho,ice,grid-loss,grid-return" placeholder:"KIND" help:"hurricane, derecho, ice, grid-loss or grid-return: place faults by line length, with temporary faults, lost sources and lost masts."`
	Faults           *int                `placeholder:"N" help:"Number of permanent faults (default: 400, or the kind's)."`
	Duration         *time.Duration      `placeholder:"TIME" help:"Time in which the faults and failures begin (default: 90m, or the kind's)."`
	Worst            time.Duration       `placeholder:"TIME" help:"With --kind, keep only the worst part of this length, after 10 minutes that hold the earlier damage."`
	Tail             *time.Duration      `placeholder:"TIME" help:"Quiet time after the storm, in which restoration finishes (default: 30s, or 4m with --kind)."`
	Seed             uint64              `default:"1" help:"Random seed. It gives the same faults whichever failures are on."`
	MinPassage       int                 `placeholder:"N" help:"Put every fault behind N or more closed switches."`
	BurstFaults      int                 `placeholder:"N" help:"Add N faults within one second under neighboring substations."`
	BurstSubstations int                 `default:"3" help:"Number of substations under the burst."`
	RadioOutages     float64             `default:"0.1" help:"Radio outages per fault; 0 for none."`
	DeviceFailures   float64             `default:"0" help:"Controller kills, stuck switches and failed indicators per fault."`
	Repairs          *float64            `placeholder:"SHARE" help:"Share of faults that a crew is sent to (default: 0.25; 1 for ice, and 0 for the other kinds)."`
	ReplicaFailures  *int                `placeholder:"N" help:"Number of replica failures, one at a time; 0 for none (default: a leader kill, and one more failure every 10 minutes)."`
	KillLeaderAtPeak bool                `help:"Also kill the leader in the second with the most faults."`
	SlowMesh         bool                `help:"Use a slow mesh radio: uplink median 400 ms, p99 2 s, 10% loss."`
	CollectorKbitS   float64             `default:"256" help:"Bandwidth of each collector, each way."`
	Replicas         int                 `default:"3" help:"Number of supervisor replicas."`
	QueriesPerS      float64             `default:"20" help:"Switch-state queries per second."`
	outputFileFlag
}

func (c *generateStormCommand) Run(_ context.Context, console *Console) error {
	model, err := grid.Load(c.Network)
	if err != nil {
		return err
	}
	options := generate.DefaultStormOptions()
	if c.Kind != nil {
		options = generate.GetWeatherOptions(*c.Kind)
	}
	applyFlag(&options.FaultCount, c.Faults)
	applyFlag(&options.Duration, c.Duration)
	applyFlag(&options.Tail, c.Tail)
	applyFlag(&options.RepairShare, c.Repairs)
	applyFlag(&options.ReplicaFailureCount, c.ReplicaFailures)
	options.Seed, options.Window, options.MinPassage = c.Seed, c.Worst, c.MinPassage
	options.BurstFaultCount, options.BurstSubstationCount = c.BurstFaults, c.BurstSubstations
	options.RadioOutageRate, options.DeviceFailureRate = c.RadioOutages, c.DeviceFailures
	options.KillLeaderAtPeak, options.SlowMesh, options.CollectorKbitS = c.KillLeaderAtPeak, c.SlowMesh, c.CollectorKbitS
	options.ReplicaCount, options.QueriesPerS = c.Replicas, c.QueriesPerS
	storm, err := generate.Storm(model, options)
	if err != nil {
		return usageError("%w", err)
	}
	faultCount := 0
	for _, event := range storm.Events {
		if event.Type == scenario.Fault {
			faultCount++
		}
	}
	return c.writeOutput(console, storm.Marshal(),
		fmt.Sprintf("%d faults and %d other events in %v", faultCount, len(storm.Events)-faultCount, storm.Duration()))
}
