// Package soak runs real processes through a storm and random failures while
// concurrent operators use the public API, records every call, and checks the
// record. It shares no logic with the supervisor. docs/soak.md describes it.
package soak

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/sim/launch"
)

// The names in the output directory, besides those of a run.
const (
	HistoryFileName = "history.jsonl"
	EventsFileName  = "events.jsonl"
	// RunDirectoryName holds the launcher's output, which lacks the operators' writes.
	RunDirectoryName = "run"
)

// Options defines a soak test.
type Options struct {
	// Duration holds every fault and failure. The run lasts longer, by getTail.
	Duration                                 time.Duration
	FeederCount, ReplicaCount, OperatorCount int
	LineTests                                generate.LineTests
	// IsOrdinary selects the ordinary family of networks, with its events, switching orders and live-line tags.
	IsOrdinary bool
	// IsDistributed omits takeovers and changes of the group, which need every replica's directory on one machine.
	IsDistributed bool
	// DeviceFailureRate is the number of stuck switches, failed indicators and further controller kills for each fault.
	DeviceFailureRate float64
	// Seed determines the network, the storm and the failures. The operators also depend on timing.
	Seed uint64
}

// Run plays workload, from BuildWorkload, on this machine. It leaves the input
// of CheckDirectory in the environment's output directory.
func Run(ctx context.Context, operatorCount int, workload launch.Workload, environment launch.Environment) error {
	return recordClients(ctx, operatorCount, workload, environment, func(environment launch.Environment) error {
		environment.OutputDirectory = filepath.Join(environment.OutputDirectory, RunDirectoryName)
		return launch.Run(ctx, workload, environment)
	})
}

// recordClients calls play, and runs the operators and the event readers from time 0 until it returns.
func recordClients(ctx context.Context, operatorCount int, workload launch.Workload, environment launch.Environment, play func(launch.Environment) error) error {
	ctx, cancel := context.WithCancel(ctx)
	c := &clients{workload: workload, operatorCount: operatorCount, directory: environment.OutputDirectory}
	c.binaryDirectory = environment.BinaryDirectory
	environment.OnReady = func(session *launch.Session) error { return c.startClients(ctx, session) }
	err := play(environment)
	cancel()
	c.workers.Wait()
	err = errors.Join(err, c.adminErr)
	for _, writer := range c.writers {
		err = errors.Join(err, writer.close())
	}
	return err
}

// clients holds the API clients of one soak test, and the files that they record to.
type clients struct {
	workload      launch.Workload
	operatorCount int
	directory     string
	writers       []*lineWriter
	workers       sync.WaitGroup
	// binaryDirectory holds the administrator's program, and adminErr is the result of that work.
	binaryDirectory string
	adminErr        error
}

func (c *clients) startClients(ctx context.Context, session *launch.Session) error {
	for _, name := range []string{HistoryFileName, EventsFileName} {
		writer, err := createLineWriter(filepath.Join(c.directory, name))
		if err != nil {
			return err
		}
		c.writers = append(c.writers, writer)
	}
	history, events := c.writers[0], c.writers[1]
	startClient := func(name string, run func(*client.Client)) error {
		api, err := client.Open(session.Cluster.ProfilePath(name))
		if err == nil {
			c.workers.Go(func() {
				defer api.Close()
				run(api)
			})
		}
		return err
	}
	err := startClient(administratorName, func(api *client.Client) {
		(&eventRecorder{api, session.GetTime, events}).recordStreams(ctx, getStormEnd(c.workload.Scenario)+finishDuration/2)
	})
	if s := c.workload.Scenario; len(listGroupTasks(s)) > 0 {
		err = errors.Join(err, startClient(administratorName, func(api *client.Client) {
			calls := &connection{api: api, caller: administratorName, getTime: session.GetTime, history: history}
			c.adminErr = runGroupTasks(ctx, s, session, calls, c.binaryDirectory, c.directory)
		}))
	}
	for index := range c.operatorCount {
		name := getOperatorName(index)
		err = errors.Join(err, startClient(name, func(api *client.Client) {
			newOperator(index, c.operatorCount, c.workload, &connection{api: api, caller: name, getTime: session.GetTime, history: history}).run(ctx)
		}))
	}
	return err
}
