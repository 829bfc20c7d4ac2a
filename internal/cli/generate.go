package cli

import (
	"context"
	"fmt"
	"time"

	"fenmark.example/fenmark/internal/grid"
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
	Switches        *int                `placeholder:"N" help:"Exact number of switches, 3 to 40 a feeder (default: 8 a feeder, or 16 with --sparse)."`
	Seed            uint64              `default:"1" help:"Random seed."`
	Sparse          bool                `help:"Draw long feeders with few ties, mixed line tests and little headroom."`
	LineTest        *generate.LineTests `enum:"all,mixed,protective,none" placeholder:"WHICH" help:"The switches that can test a line: all, mixed, protective or none (default: all, or mixed with --sparse)."`
	SectionalizerMS float64             `name:"sectionalizer-ms" placeholder:"MS" help:"Give every sectionalizer and tie this open_ms and close_ms."`
	OneCollector    bool                `help:"Put all sources in one substation, so that every controller shares its collector."`
	outputFileFlag
}

func (c *generateNetworkCommand) Run(_ context.Context, console *Console) error {
	options := generate.NetworkOptions{
		FeederCount: c.Feeders, Seed: c.Seed, IsSparse: c.Sparse, SectionalizerMS: c.SectionalizerMS, HasOneCollector: c.OneCollector,
	}
	if c.LineTest != nil {
		options.LineTests = *c.LineTest
	}
	options.SwitchCount = options.GetDefaultSwitchCount()
	if c.Switches != nil {
		options.SwitchCount = *c.Switches
	}
	network, err := generate.Network(options)
	if err != nil {
		return usageError("%w", err)
	}
	return c.writeOutput(console, network.Marshal(), describeNetwork(network))
}

type generateStormCommand struct {
	Network          string        `required:"" placeholder:"FILE" help:"Network file."`
	Faults           int           `default:"400" help:"Number of faults."`
	Duration         time.Duration `default:"90m" help:"Time in which the faults and failures begin."`
	Tail             time.Duration `default:"30s" help:"Quiet time after the storm, in which restoration finishes."`
	Seed             uint64        `default:"1" help:"Random seed. It gives the same faults whichever failures are on."`
	MinPassage       int           `placeholder:"N" help:"Put every fault behind N or more closed switches."`
	BurstFaults      int           `placeholder:"N" help:"Add N faults within one second under neighboring substations."`
	BurstSubstations int           `default:"3" help:"Number of substations under the burst."`
	RadioOutages     float64       `default:"0.1" help:"Radio outages per fault; 0 for none."`
	DeviceFailures   float64       `default:"0" help:"Controller kills, stuck switches and failed indicators per fault."`
	Repairs          float64       `default:"0.25" help:"Share of faults that a crew is sent to; 0 for none."`
	ReplicaFailures  *int          `placeholder:"N" help:"Number of replica failures, one at a time; 0 for none (default: a leader kill, and one more failure every 10 minutes)."`
	KillLeaderAtPeak bool          `help:"Also kill the leader in the second with the most faults."`
	SlowMesh         bool          `help:"Use a slow mesh radio: uplink median 400 ms, p99 2 s, 10% loss."`
	CollectorKbitS   float64       `default:"256" help:"Bandwidth of each collector, each way."`
	Replicas         int           `default:"3" help:"Number of supervisor replicas."`
	QueriesPerS      float64       `default:"20" help:"Switch-state queries per second."`
	outputFileFlag
}

func (c *generateStormCommand) Run(_ context.Context, console *Console) error {
	model, err := grid.Load(c.Network)
	if err != nil {
		return err
	}
	options := generate.StormOptions{
		FaultCount: c.Faults, Duration: c.Duration, Tail: c.Tail, Seed: c.Seed, MinPassage: c.MinPassage,
		BurstFaultCount: c.BurstFaults, BurstSubstationCount: c.BurstSubstations,
		RadioOutageRate: c.RadioOutages, DeviceFailureRate: c.DeviceFailures, RepairShare: c.Repairs,
		ReplicaFailureCount: generate.AutomaticCount, KillLeaderAtPeak: c.KillLeaderAtPeak,
		SlowMesh: c.SlowMesh, CollectorKbitS: c.CollectorKbitS, ReplicaCount: c.Replicas, QueriesPerS: c.QueriesPerS,
	}
	if c.ReplicaFailures != nil {
		options.ReplicaFailureCount = *c.ReplicaFailures
	}
	storm, err := generate.Storm(model, options)
	if err != nil {
		return usageError("%w", err)
	}
	faultCount := c.Faults + c.BurstFaults
	return c.writeOutput(console, storm.Marshal(),
		fmt.Sprintf("%d faults and %d other events in %v", faultCount, len(storm.Events)-faultCount, storm.Duration()))
}
