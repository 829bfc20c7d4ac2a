package cli

import (
	"context"
	"fmt"
	"os"
	"strings"

	"fenmark.example/fenmark/internal/importer"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/util/input"
)

func init() {
	register("import", "Convert a pandapower JSON file, a MATPOWER case or an OpenDSS script to a network.",
		&importCommand{})
}

type importCommand struct {
	File       string   `arg:"" help:"pandapower .json, MATPOWER .m or OpenDSS master .dss file."`
	Remote     []string `default:"all" placeholder:"all|file|ID" help:"Switches with a controller: all (the default, which adds one to each line without, except in OpenDSS), file (those that the file lists), or a list of ids. Feeder breakers always have one."`
	LineTest   string   `default:"none" enum:"none,protective,all" help:"Switches that can test a line: none (the default), protective (breakers and reclosers) or all."`
	MinVoltage *float64 `placeholder:"PU" help:"Lowest allowed voltage (default: the file's limit, or else 0.92)."`
	PerPhase   *bool    `negatable:"" help:"Whether a MATPOWER case lists one phase's powers (default: yes if baseKV is a round number over sqrt(3))."`
	OpenLoops  bool     `help:"Open one branch in each loop, instead of refusing a meshed network."`

	Devices      string `placeholder:"FILE" help:"CSV table that sets each switch's kind, controller and other equipment."`
	WriteDevices string `placeholder:"FILE" help:"Also write that table, as a template. The file must not exist."`
	outputFileFlag
}

var lineTestModes = map[string]importer.LineTestMode{
	"none": importer.LineTestNone, "protective": importer.LineTestProtective, "all": importer.LineTestAll,
}

func (c *importCommand) Run(_ context.Context, console *Console) error {
	options := importer.Options{LineTest: lineTestModes[c.LineTest], MinVoltagePU: c.MinVoltage, PerPhase: c.PerPhase, OpensLoops: c.OpenLoops}
	switch strings.ToLower(strings.Join(c.Remote, ",")) {
	case "all":
	case "file":
		options.Remote = importer.RemoteFile
	default:
		options.Remote, options.RemoteSwitches = importer.RemoteList, c.Remote
	}
	data, err := input.ReadFile(c.File)
	if err != nil {
		return err
	}
	result, err := importer.Import(c.File, data, options)
	if err != nil {
		return err
	}
	if err := c.exchangeDevices(result); err != nil {
		return err
	}
	if _, err := fmt.Fprintln(console.Out, strings.Join(result.Notes, "\n")); err != nil {
		return err
	}
	console.warnOfOverloadedCollectors(result.Model, scenario.Default().Radio.CollectorKbitS)
	return c.writeOutput(console, result.Network.Marshal(), describeNetwork(result.Network))
}

// exchangeDevices applies --devices, and then writes --write-devices.
func (c *importCommand) exchangeDevices(result *importer.Result) error {
	if c.Devices != "" {
		data, err := input.ReadFile(c.Devices)
		if err != nil {
			return err
		}
		if err := result.ApplyDevices(c.Devices, data); err != nil {
			return err
		}
	}
	if c.WriteDevices == "" {
		return nil
	}
	if info, err := os.Stat(c.WriteDevices); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		return usageError("--write-devices: %s exists, and may hold edits; remove it or name another file", c.WriteDevices)
	}
	return writeOutputFile("--write-devices", c.WriteDevices, importer.FormatDevices(result.Model))
}
