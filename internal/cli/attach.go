package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/sim/launch"
)

const (
	// consoleFile holds the console's URL while up or attach runs on a directory.
	consoleFile   = "console.url"
	injectTimeout = 5 * time.Second
)

func init() {
	register("attach", "Run a simulated field for a deployed cluster, through its gateways.", &attachCommand{})
	register("inject", "Inject a fault, a repair or another event into a running up or attach.", &injectCommand{})
}

type attachCommand struct {
	Cluster string `required:"" env:"FENMARK_CLUSTER" placeholder:"DIR" help:"The cluster directory, from init."`
	Dir     string `required:"" placeholder:"DIR" help:"Directory that holds the field's state."`
	Gateway string `placeholder:"HOST:PORT" help:"The gateway of every substation, or two with a comma between them. Default: as given to init."`
	layoutFlag
	listenFlag
}

func (c *attachCommand) Run(ctx context.Context, console *Console) error {
	directory, err := cluster.Open(c.Cluster)
	if err != nil {
		return err
	}
	return c.serveLasting(console, c.Dir, func(environment launch.Environment) error {
		return launch.Attach(ctx, launch.Attachment{Cluster: directory, Gateway: c.Gateway, Packed: c.Layout == "packed"}, environment)
	})
}

type injectCommand struct {
	Dir     string        `required:"" placeholder:"DIR" help:"The --dir of the running up or attach."`
	Type    string        `arg:"" enum:"fault,repair,event" help:"One of ${enum}."`
	Target  string        `arg:"" help:"The bus of a fault or repair, or an event in the JSON of a scenario, whose at_s counts from now."`
	Timeout time.Duration `default:"30s" help:"How long to wait for the simulator to become ready."`
}

func (c *injectCommand) Run(ctx context.Context, console *Console) error {
	event := []byte(c.Target)
	if c.Type != "event" {
		event, _ = json.Marshal(map[string]any{"at_s": 0, "type": c.Type, "bus": c.Target}) // It has no type that can fail.
	}
	url, err := c.waitForURL(ctx)
	if err != nil {
		return err
	}
	base, token, _ := strings.Cut(url, "/#token=")
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, base+"/simulator/events", bytes.NewReader(event))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Client{Timeout: injectTimeout}).Do(request)
	if err != nil {
		return fmt.Errorf("the simulator of %s does not answer: %w", c.Dir, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusAccepted {
		reason, _ := io.ReadAll(response.Body) // It only adds detail.
		return usageError("%s", bytes.TrimSpace(reason))
	}
	_, err = fmt.Fprintln(console.Out, "injected", c.Type, c.Target)
	return err
}

func (c *injectCommand) waitForURL(ctx context.Context) (string, error) {
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		url, err := os.ReadFile(filepath.Join(c.Dir, consoleFile))
		if err == nil {
			return strings.TrimSpace(string(url)), nil
		}
		if time.Since(start) > c.Timeout || ctx.Err() != nil {
			return "", fmt.Errorf("no up or attach is ready in %s: %w", c.Dir, err)
		}
	}
}
