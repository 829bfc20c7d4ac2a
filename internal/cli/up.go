package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/launch"
	"fenmark.example/fenmark/internal/sim/panel"
)

func init() {
	register("up", "Run a lasting simulated utility with its console; a later up on the directory resumes it.", &upCommand{})
}

// listenFlag is shared by the commands that serve the console.
type listenFlag struct {
	Listen string `default:"127.0.0.1:0" placeholder:"HOST:PORT" help:"Address of the console, over plain HTTP (default: a free loopback port)."`
}

// serveConsole makes environment serve the console and print its address once
// the utility is ready. The caller must call the returned function afterward.
func (f *listenFlag) serveConsole(console *Console, environment *launch.Environment) (func(), error) {
	listener, err := net.Listen("tcp", f.Listen)
	if err != nil {
		return nil, usageError("--listen: %w", err)
	}
	stop := func() { listener.Close() }
	environment.OnReady = func(session *launch.Session) error {
		server, err := panel.Start(listener, session.Cluster, session)
		if err != nil {
			return err
		}
		urlPath := filepath.Join(environment.OutputDirectory, consoleFile)
		stop = func() {
			server.Close()
			os.Remove(urlPath)
		}
		if err := cluster.WriteSecret(urlPath, []byte(server.URL+"\n")); err != nil {
			return err
		}
		_, err = fmt.Fprintf(console.Out, "console: %s\nprofile: %s\nPress Ctrl-C to stop.\n", server.URL, session.Cluster.ProfilePath(cluster.AdminName))
		return err
	}
	return func() { stop() }, nil
}

// serveLasting calls run with an environment that has its state in directory, and serves the console.
func (f *listenFlag) serveLasting(console *Console, directory string, run func(launch.Environment) error) error {
	environment, err := createEnvironment(console, directory)
	if err != nil {
		return err
	}
	stop, err := f.serveConsole(console, &environment)
	if err != nil {
		return err
	}
	defer stop()
	return run(environment)
}

type upCommand struct {
	Network  string `required:"" placeholder:"FILE" help:"Network file."`
	Dir      string `required:"" placeholder:"DIR" help:"Directory that holds the utility's state."`
	Replicas int    `default:"3" help:"Number of supervisor replicas."`
	layoutFlag
	devicesFlag
	listenFlag
}

func (c *upCommand) Run(ctx context.Context, console *Console) error {
	model, err := grid.Load(c.Network)
	if err != nil {
		return err
	}
	conditions := scenario.Default()
	conditions.Replicas = c.Replicas
	if err := conditions.Validate(model); err != nil {
		return err
	}
	if model, err = c.convertInputs(model, conditions); err != nil {
		return err
	}
	return c.serveLasting(console, c.Dir, func(environment launch.Environment) error {
		return launch.Serve(ctx, launch.Workload{Model: model, Scenario: conditions, Seed: rand.Uint64(), Packed: c.Layout == "packed"}, environment)
	})
}
