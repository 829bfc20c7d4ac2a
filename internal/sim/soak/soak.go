// Package soak runs real processes through a storm and random failures while
// concurrent operators use the public API, records every call, and checks the
// record. It shares no logic with the supervisor. docs/guarantees.md lists the checks.
package soak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/sim/launch"
)

// The names in the output directory, besides those of a run.
const (
	HistoryFileName = "history.jsonl"
	// RunDirectoryName holds the launcher's output, which lacks the operators' tags.
	RunDirectoryName = "run"
)

// Options defines a soak test.
type Options struct {
	// Duration holds every fault and failure. The run lasts tailDuration longer.
	Duration                                 time.Duration
	FeederCount, ReplicaCount, OperatorCount int
	// Seed determines the network, the storm and the failures. The operators also depend on timing.
	Seed uint64
}

// Run plays workload, from BuildWorkload, and leaves the input of CheckDirectory in directory.
func Run(ctx context.Context, options Options, workload launch.Workload, binaryDirectory, directory string, progress io.Writer) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(directory, HistoryFileName))
	if err != nil {
		return err
	}
	history := newHistoryWriter(file)
	operatorContext, cancel := context.WithCancel(ctx)
	var operators sync.WaitGroup
	err = launch.Run(ctx, workload, launch.Environment{
		BinaryDirectory: binaryDirectory, OutputDirectory: filepath.Join(directory, RunDirectoryName), Progress: progress,
		OnReady: func(session *launch.Session) error {
			names, err := addOperatorTokens(ctx, session.Cluster, options.OperatorCount)
			if err != nil {
				return fmt.Errorf("add the operators' tokens: %w", err)
			}
			for index, name := range names {
				api, err := client.Open(session.Cluster.ProfilePath(name))
				if err != nil {
					return err
				}
				o := newOperator(index, options, workload, &connection{api: api, caller: name, getTime: session.GetTime, history: history})
				operators.Go(func() {
					defer api.Close()
					o.run(operatorContext)
				})
			}
			return nil
		},
	})
	cancel()
	operators.Wait()
	return errors.Join(err, history.getError(), file.Close())
}

// administratorName is the one operator who may override another's tag.
const administratorName = "shift-lead"

// addOperatorTokens gives each operator its own identity, as `fenmark admin token add` does.
func addOperatorTokens(ctx context.Context, directory *cluster.Directory, count int) ([]string, error) {
	names := []string{administratorName}
	err := directory.AddToken(administratorName, "administrator")
	for index := 1; index < count; index++ {
		names = append(names, fmt.Sprintf("operator-%d", index))
		err = errors.Join(err, directory.AddToken(names[index], "operator"))
	}
	if err := errors.Join(err, directory.Save()); err != nil {
		return nil, err
	}
	api, err := client.Open(directory.ProfilePath(cluster.AdminName))
	if err != nil {
		return nil, err
	}
	defer api.Close()
	for index := range api.ReplicaCount() {
		if _, err := api.Replica(index).InstallManifest(ctx, &fenmarkv1.InstallManifestRequest{Manifest: directory.Manifest.Marshal()}); err != nil {
			return nil, err
		}
	}
	return names, nil
}
