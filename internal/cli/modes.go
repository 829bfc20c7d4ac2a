package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/util/enumname"
)

func init() {
	register("mode", "Show the modes in force, or set that of a feeder, a substation or the system.", &modeCommand{})
	register("closing", "Stop or resume all automatic closing.", &closingCommand{})
	register("forecast", "Show or set the load forecast.", &forecastCommand{})
}

type modeCommand struct {
	writeFlags
	Mode       *string `arg:"" optional:"" enum:"automatic,advisory,supply-only,disabled" help:"One of ${enum}. Without it, the modes are shown."`
	Feeder     *string `xor:"scope" placeholder:"ID" help:"Set this feeder's mode instead of the system's."`
	Substation *string `xor:"scope" placeholder:"ID" help:"Set this substation's mode instead of the system's."`
}

func (c *modeCommand) Run(ctx context.Context, console *Console) error {
	if c.Mode == nil {
		if c.Feeder != nil || c.Substation != nil {
			return usageError("--feeder and --substation need a mode to set; without them, all modes are shown")
		}
		return runQuery(ctx, console, &c.remoteFlags, &fenmarkv1.GetSettingsRequest{}, printModes)
	}
	mode := enumname.ParseKeyword[fenmarkv1.Mode](fenmarkv1.Mode_value, "MODE", *c.Mode)
	request := &fenmarkv1.SetModeRequest{Options: c.buildOptions(), Mode: mode}
	if c.Feeder != nil {
		request.Feeder = *c.Feeder
	} else if c.Substation != nil {
		request.Substation = *c.Substation
	}
	if (c.Feeder != nil || c.Substation != nil) && request.Feeder+request.Substation == "" {
		return usageError("--feeder or --substation is empty; expected an id, or neither flag to set the mode of the whole system")
	}
	return c.runWrite(ctx, console, request)
}

func printModes(table io.Writer, settings *fenmarkv1.GetSettingsResponse) {
	printRow(table, "AREA", "ID", "MODE")
	printRow(table, "system", "", formatEnum(settings.SystemMode))
	for _, area := range settings.AreaModes {
		if area.Feeder != "" {
			printRow(table, "feeder", area.Feeder, formatEnum(area.Mode))
		} else {
			printRow(table, "substation", area.Substation, formatEnum(area.Mode))
		}
	}
	if settings.ClosingStopped {
		printRow(table, strings.TrimSuffix("automatic closing is STOPPED: "+settings.StopReason, ": "))
	}
}

type closingCommand struct {
	writeFlags
	Action string `arg:"" enum:"stop,resume" help:"One of ${enum}."`
}

func (c *closingCommand) Run(ctx context.Context, console *Console) error {
	return c.runWrite(ctx, console, &fenmarkv1.SetClosingStoppedRequest{Options: c.buildOptions(), Stopped: c.Action == "stop"})
}

type forecastCommand struct {
	writeFlags
	Steps           []string `arg:"" optional:"" name:"time=scale" help:"Each step's time from now and load scale, such as 0s=0.8 90m=1.1. Without any, the forecast is shown."`
	DiscardMeasured bool     `help:"Discard the measured load of segments that have been dead for 5 minutes, such as a spike that has passed. It needs steps."`
}

func (c *forecastCommand) Run(ctx context.Context, console *Console) error {
	if len(c.Steps) == 0 && c.DiscardMeasured {
		return usageError("--discard-measured needs the steps of a forecast, such as 0s=1, which replace the one in force")
	}
	if len(c.Steps) == 0 {
		return runQuery(ctx, console, &c.remoteFlags, &fenmarkv1.GetSettingsRequest{}, printForecast)
	}
	request := &fenmarkv1.SetForecastRequest{Options: c.buildOptions(), DiscardMeasuredLoad: c.DiscardMeasured}
	for _, step := range c.Steps {
		timeText, scaleText, _ := strings.Cut(step, "=")
		at, timeErr := time.ParseDuration(timeText)
		scale, scaleErr := strconv.ParseFloat(scaleText, 64)
		if timeErr != nil || scaleErr != nil {
			return usageError("forecast step is %q, expected TIME=SCALE, such as 90m=1.1", step)
		}
		request.Profile = append(request.Profile, &fenmarkv1.SetForecastRequest_Step{AtS: at.Seconds(), Scale: scale})
	}
	return c.runWrite(ctx, console, request)
}

func printForecast(table io.Writer, settings *fenmarkv1.GetSettingsResponse) {
	fmt.Fprintf(table, "every close is checked at %g times nominal load, plus cold load\n", settings.PeakScale)
	if len(settings.Forecast) == 0 {
		fmt.Fprintln(table, "no forecast is set, so that is the configured peak scale, or a higher measured one")
		return
	}
	printRow(table, "FROM NOW", "SCALE")
	for _, step := range settings.Forecast {
		printRow(table, time.Duration(step.AtS)*time.Second, step.Scale)
	}
}
