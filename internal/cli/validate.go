package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/importer"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/util/input"
)

func init() {
	register("validate", "Check network, scenario, trace, pandapower, MATPOWER and OpenDSS files.", &validateCommand{})
}

type validateCommand struct {
	Files    []string `arg:"" optional:"" name:"file" help:"Files of any kind. A scenario is checked against the last network before it."`
	Network  string   `placeholder:"FILE" help:"Network file, checked first."`
	Scenario string   `placeholder:"FILE" help:"Scenario file, checked last."`

	model *grid.Model
	// collectors holds each valid network, with the collector of its last scenario or else the reference one.
	collectors []collectorCheck
}

type collectorCheck struct {
	model *grid.Model
	kbitS float64
}

// scenarioPattern recognizes a scenario without decoding it, so that a file with
// a syntax error still reaches the decoder that can describe it.
var scenarioPattern = regexp.MustCompile(`(?i)"fenmark-scenario/|"(duration_s|events)"\s*:`)

func (c *validateCommand) Run(_ context.Context, console *Console) error {
	if c.Network == "" && c.Scenario == "" && len(c.Files) == 0 {
		return usageError("expected a file, --network or --scenario")
	}
	var problems []error
	validateFile := func(path string, check func(path string, text []byte) (string, error)) {
		if path == "" {
			return
		}
		description := ""
		data, err := input.ReadFile(path)
		if err == nil {
			description, err = check(path, data)
		}
		if err == nil {
			_, err = fmt.Fprintf(console.Out, "%s: %s\n", path, description)
		}
		problems = append(problems, err)
	}
	validateFile(c.Network, c.checkNetwork)
	for _, path := range c.Files {
		validateFile(path, c.checkAnyKind)
	}
	validateFile(c.Scenario, c.checkScenario)
	for _, check := range c.collectors {
		console.warnOfOverloadedCollectors(check.model, check.kbitS)
	}
	return errors.Join(problems...)
}

func (c *validateCommand) setCollector(model *grid.Model, kbitS float64) {
	c.collectors = slices.DeleteFunc(c.collectors, func(check collectorCheck) bool { return check.model == model })
	c.collectors = append(c.collectors, collectorCheck{model, kbitS})
}

func (c *validateCommand) checkAnyKind(path string, data []byte) (string, error) {
	text, err := input.DecodeText(path, data)
	switch extension := strings.ToLower(filepath.Ext(path)); {
	case err != nil:
		return "", err
	case extension == ".jsonl":
		records, err := trace.ReadFile(path)
		if err != nil {
			return "", usageError("%w", err)
		}
		return fmt.Sprintf("valid trace: %d records", len(records)), nil
	case extension == ".m" || grid.IsImportable(text) || importer.IsOpenDSS(path, text) ||
		importer.DetectUnsupportedFormat(path, text) != "":
		result, err := importer.Import(path, text, importer.Options{})
		if err != nil {
			return "", err
		}
		c.setCollector(result.Model, scenario.Default().Radio.CollectorKbitS)
		return "valid for import: " + describeNetwork(result.Network), nil
	case scenarioPattern.Match(text):
		return c.checkScenario(path, text)
	}
	return c.checkNetwork(path, text)
}

func (c *validateCommand) checkNetwork(path string, data []byte) (description string, err error) {
	if c.model, err = grid.Parse(path, data); err != nil {
		return "", err
	}
	summary, err := powerflow.SummarizeNormalState(c.model)
	if err != nil {
		return "", input.Errorf(path, "%v", err)
	}
	c.setCollector(c.model, scenario.Default().Radio.CollectorKbitS)
	description = "valid network: " + describeNetwork(c.model.Network())
	if summary.MinVoltagePU < c.model.MinVoltagePU {
		description += fmt.Sprintf("; bus %q starts at %.4f pu, below min_voltage_pu", summary.MinVoltageBus, summary.MinVoltagePU)
	}
	return description, nil
}

func (c *validateCommand) checkScenario(path string, data []byte) (string, error) {
	s, err := scenario.Parse(path, data, c.model)
	if err != nil {
		return "", err
	}
	description := fmt.Sprintf("valid scenario: %d events in %v", len(s.Events), s.Duration())
	if c.model == nil {
		description += "; ids not checked, since no valid network was given"
	} else {
		c.setCollector(c.model, s.Radio.CollectorKbitS)
	}
	return description, nil
}
