package cli

import (
	"context"
	"strconv"
	"strings"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/enumname"
)

func init() {
	register("mode", "Set the mode of a feeder, a substation or the system.", &modeCommand{})
	register("closing", "Stop or resume all automatic closing.", &closingCommand{})
	register("forecast", "Set the load forecast.", &forecastCommand{})
}

type modeCommand struct {
	writeFlags
	Mode       string `arg:"" enum:"automatic,advisory,supply-only,disabled" help:"One of ${enum}."`
	Feeder     string `xor:"scope" placeholder:"ID" help:"Set this feeder's mode instead of the system's."`
	Substation string `xor:"scope" placeholder:"ID" help:"Set this substation's mode instead of the system's."`
}

func (c *modeCommand) Run(ctx context.Context, console *Console) error {
	mode := enumname.ParseKeyword[fenmarkv1.Mode](fenmarkv1.Mode_value, "MODE", c.Mode)
	return c.runWrite(ctx, console, &fenmarkv1.SetModeRequest{Options: c.buildOptions(), Mode: mode, Feeder: c.Feeder, Substation: c.Substation})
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
	Steps []string `arg:"" name:"time=scale" help:"Each step's time from now and load scale, such as 0s=0.8 90m=1.1."`
}

func (c *forecastCommand) Run(ctx context.Context, console *Console) error {
	request := &fenmarkv1.SetForecastRequest{Options: c.buildOptions()}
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
