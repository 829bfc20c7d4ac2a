package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/launch"
)

func init() {
	register("run", "Play a scenario against real processes in wall-clock time, and audit it.", &runCommand{})
}

// layoutFlag is shared by the commands that start field devices.
type layoutFlag struct {
	Layout string `enum:"process,packed" default:"packed" help:"process: each controller, switch and feeder is a process. packed: a process hosts many."`
}

// devicesFlag is shared by the commands that simulate switches.
type devicesFlag struct {
	Devices string `enum:"native,dnp3" default:"native" help:"dnp3: each switch is a DNP3 outstation behind an adapter, with no line test and a start interlock, and sense_ms is at least 250."`
}

// convertInputs returns the model to simulate, and changes played to match.
func (f *devicesFlag) convertInputs(model *grid.Model, played *scenario.Scenario) (*grid.Model, error) {
	if f.Devices != scenario.DevicesDNP3 {
		return model, nil
	}
	return played.ConvertToDNP3(model)
}

// gatewayFlags are shared by the commands that play a scenario on real processes.
type gatewayFlags struct {
	Gateways      int           `enum:"0,1,2" default:"0" help:"Gateway processes between the radios and the replicas. With 0, each radio is its own gateway."`
	GatewayOutage time.Duration `placeholder:"DURATION" help:"Kill the gateways in turn, each for this long, and run all for as long in between."`
}

func (f *gatewayFlags) buildGateways() (launch.Gateways, error) {
	if f.GatewayOutage < 0 || f.GatewayOutage > 0 && f.Gateways == 0 {
		return launch.Gateways{}, usageError("--gateway-outage is %v and --gateways is %d, expected a positive time and 1 or 2", f.GatewayOutage, f.Gateways)
	}
	return launch.Gateways{Count: f.Gateways, OutageS: f.GatewayOutage.Seconds()}, nil
}

// workloadFlags are shared by the commands that define a run on real processes.
type workloadFlags struct {
	Network  string `required:"" placeholder:"FILE" help:"Network file."`
	Scenario string `required:"" placeholder:"FILE" help:"Scenario file."`
	layoutFlag
	devicesFlag
	gatewayFlags
	Seed *uint64 `placeholder:"N" help:"Seed of the radio's draws and the client's queries (default: random)."`
}

func (f *workloadFlags) loadWorkload() (launch.Workload, error) {
	workload := launch.Workload{Seed: rand.Uint64(), Packed: f.Layout == "packed"}
	if f.Seed != nil {
		workload.Seed = *f.Seed
	}
	var err error
	if workload.Gateways, err = f.buildGateways(); err != nil {
		return workload, err
	}
	if workload.Model, err = grid.Load(f.Network); err == nil {
		workload.Scenario, err = scenario.Load(f.Scenario, workload.Model)
	}
	if err == nil {
		workload.Model, err = f.convertInputs(workload.Model, workload.Scenario)
	}
	return workload, err
}

func createEnvironment(console *Console, outputDirectory string) (launch.Environment, error) {
	binaries, err := launch.FindBinaries()
	return launch.Environment{BinaryDirectory: binaries, OutputDirectory: outputDirectory, Progress: console.Err}, err
}

type runCommand struct {
	workloadFlags
	Out string `required:"" placeholder:"DIR" help:"Directory for the inputs, trace, summary, resource figures and logs."`
}

func (c *runCommand) Run(ctx context.Context, console *Console) error {
	workload, err := c.loadWorkload()
	if err != nil {
		return err
	}
	environment, err := createEnvironment(console, c.Out)
	if err != nil {
		return err
	}
	console.warnOfOverloadedCollectors(workload.Model, workload.Scenario.Radio.CollectorKbitS)
	fmt.Fprintf(console.Err, "%d feeders, %d switches, %d events in %v, layout %s, seed %d\n", len(workload.Model.Feeders),
		len(workload.Model.Switches), len(workload.Scenario.Events), workload.Scenario.Duration(), c.Layout, workload.Seed)
	if err := launch.Run(ctx, workload, environment); err != nil {
		return err
	}
	return reportRun(ctx, console, c.Out, workload.Model)
}

// reportRun writes the storm report of a completed run, and audits it.
func reportRun(ctx context.Context, console *Console, directory string, model *grid.Model) error {
	if err := writeRunReport(directory, model); err != nil {
		return err
	}
	return (&auditCommand{Directory: directory}).Run(ctx, console)
}
