package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/controller"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/runreport"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/util/memory"
	"fenmark.example/fenmark/internal/util/workers"
)

const (
	countersFileName = "counters.json"
	// hugePageHeapBytes covers the heap of a run with 12,000 controllers.
	hugePageHeapBytes = 1 << 30
)

func init() {
	register("simulate", "Play a scenario in virtual time, in one process, and audit it.", &simulateCommand{})
}

type simulateCommand struct {
	Network   string            `required:"" placeholder:"FILE" help:"Network file."`
	Scenario  string            `required:"" placeholder:"FILE" help:"Scenario file."`
	Out       string            `required:"" placeholder:"DIR" help:"Output directory."`
	Seed      uint64            `default:"1" help:"Random seed. One seed gives one trace, byte for byte."`
	Perturb   bool              `help:"Also draw batching, replica link delays, snapshot intervals and forged datagrams from the seed."`
	Log       string            `placeholder:"FILE" help:"Write every node's debug log, in virtual time; - for standard error."`
	Datagrams bool              `help:"Add the field datagrams, but for heartbeats, to the log."`
	Pacing    map[string]string `placeholder:"NAME=VALUE" help:"Override a field of the controllers' transmission schedule, such as CopyGap=15ms (docs/field-link.md)."`
	devicesFlag
}

// Run implements the command.
func (c *simulateCommand) Run(ctx context.Context, console *Console) error {
	options := virtual.Options{Seed: c.Seed, Perturb: c.Perturb, LogDatagrams: c.Datagrams, Workers: workers.Pool(runtime.GOMAXPROCS(0))}
	var err error
	if options.Pacing, err = parsePacing(c.Pacing); err != nil {
		return usageError("--pacing: %w", err)
	}
	memory.ReserveHugePages(hugePageHeapBytes)
	model, err := grid.Load(c.Network)
	if err != nil {
		return err
	}
	played, err := scenario.Load(c.Scenario, model)
	if err != nil {
		return err
	}
	if model, err = c.convertInputs(model, played); err != nil {
		return err
	}
	console.warnOfOverloadedCollectors(model, played.Radio.CollectorKbitS)
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return usageError("--out: %w", err)
	}
	if c.Log == "-" {
		options.Log = console.Err
	} else if c.Log != "" {
		file, err := os.Create(c.Log)
		if err != nil {
			return usageError("--log: %w", err)
		}
		defer file.Close()
		buffered := bufio.NewWriter(file)
		defer buffered.Flush()
		options.Log = buffered
	}
	result, runErr := virtual.Run(ctx, model, played, options)
	if err := errors.Join(runErr, writeSimulation(c.Out, model, played, result)); err != nil {
		return err
	}
	summary := audit.Check(model, played, result.Records)
	if err := summary.WriteFile(c.Out); err != nil {
		return err
	}
	summary.Print(console.Out)
	if len(summary.Violations) > 0 {
		return errViolation
	}
	return nil
}

// writeSimulation writes a simulation's inputs, trace and counters, and removes any earlier summary.
func writeSimulation(directory string, model *grid.Model, played *scenario.Scenario, result *virtual.Result) error {
	counters, err := json.MarshalIndent(result.Counters, "", " ")
	return errors.Join(err,
		os.MkdirAll(directory, 0o755),
		os.RemoveAll(filepath.Join(directory, runfile.SummaryFileName)),
		os.WriteFile(filepath.Join(directory, runfile.NetworkFileName), model.Network().Marshal(), 0o644),
		os.WriteFile(filepath.Join(directory, runfile.ScenarioFileName), played.Marshal(), 0o644),
		os.WriteFile(filepath.Join(directory, countersFileName), append(counters, '\n'), 0o644),
		trace.WriteFile(filepath.Join(directory, trace.FileName), result.Records),
		runreport.WriteFiles(directory, model, result.Records))
}

// parsePacing applies overrides, keyed by field name, to the default schedule.
func parsePacing(overrides map[string]string) (controller.Pacing, error) {
	pacing := controller.DefaultPacing()
	for name, text := range overrides {
		var err error
		switch field := reflect.ValueOf(&pacing).Elem().FieldByName(name); {
		case !field.IsValid():
			err = errors.New("no such field")
		case field.Type() == reflect.TypeFor[time.Duration]():
			*field.Addr().Interface().(*time.Duration), err = time.ParseDuration(text)
		default:
			err = json.Unmarshal([]byte(text), field.Addr().Interface())
		}
		if err != nil {
			return pacing, fmt.Errorf("%s=%s: %w", name, text, err)
		}
	}
	return pacing, pacing.Validate()
}
