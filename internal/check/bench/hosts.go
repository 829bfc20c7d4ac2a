package bench

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/sim/launch"
	"fenmark.example/fenmark/internal/util/input"
)

const (
	// settingsFileName is the file that makes a bundle that of a benchmark.
	settingsFileName = "bench.json"
	// consolesFileName is in the client host's output directory, if the workload has consoles.
	consolesFileName = "consoles.json"
)

// bundleSettings is the content of settingsFileName.
type bundleSettings struct {
	Workload string `json:"workload" input:"required"`
}

// consoleFigures is the content of consolesFileName.
type consoleFigures struct {
	LongestGapsS []float64 `json:"longest_gaps_s"`
}

// MarkBundle makes the bundle at path that of a run of workload.
func MarkBundle(path string, workload *Workload) error {
	return os.WriteFile(filepath.Join(path, settingsFileName), input.EncodeJSON(&bundleSettings{workload.Name}), 0o644)
}

// ReadBundleWorkload returns the workload that MarkBundle gave the bundle at path, or nil if there is none.
func ReadBundleWorkload(path string) (*Workload, error) {
	var settings bundleSettings
	if err := decodeOptionalFile(filepath.Join(path, settingsFileName), &settings); err != nil || settings.Workload == "" {
		return nil, err
	}
	return FindWorkload(settings.Workload)
}

// decodeOptionalFile leaves target as it is if the file does not exist.
func decodeOptionalFile(path string, target any) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return input.DecodeJSON(path, data, target)
}

// RunWithConsoles calls play, which plays one host's share of workload.
// On the client host it also runs consoleCount consoles, and records their figures.
func RunWithConsoles(
	ctx context.Context, consoleCount int, workload *launch.Workload,
	environment launch.Environment, play func(launch.Environment) error,
) error {
	var running *consoles
	environment.OnReady = func(session *launch.Session) (err error) {
		profilePath := session.Cluster.ProfilePath(cluster.AdminName)
		running, err = startConsoles(ctx, profilePath, workload.Model, consoleCount, workload.Scenario.Duration())
		return err
	}
	err := play(environment)
	if running == nil {
		return err
	}
	figures := input.EncodeJSON(&consoleFigures{running.stop()})
	return errors.Join(err, os.WriteFile(filepath.Join(environment.OutputDirectory, consolesFileName), figures, 0o644))
}

// addConsoleGap adds to result what RunWithConsoles recorded in any of hostDirectories.
func addConsoleGap(result *Result, hostDirectories []string) error {
	for _, directory := range hostDirectories {
		var figures consoleFigures
		if err := decodeOptionalFile(filepath.Join(directory, consolesFileName), &figures); err != nil {
			return err
		}
		for _, gapS := range figures.LongestGapsS {
			result.Metrics[metricConsoleGap] = max(result.Metrics[metricConsoleGap], gapS)
		}
	}
	return nil
}
