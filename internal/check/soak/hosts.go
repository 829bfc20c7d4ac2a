package soak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"fenmark.example/fenmark/internal/sim/launch"
	"fenmark.example/fenmark/internal/util/input"
)

// settingsFileName is the file that makes a bundle that of a soak test.
const settingsFileName = "operators.json"

// bundleSettings is the content of settingsFileName.
type bundleSettings struct {
	OperatorCount int `json:"operator_count" input:"required"`
}

// MarkBundle makes the bundle at path, which holds a workload from BuildWorkload, that of a soak test.
func MarkBundle(path string, operatorCount int) error {
	return os.WriteFile(filepath.Join(path, settingsFileName), input.EncodeJSON(&bundleSettings{operatorCount}), 0o644)
}

// IsBundle reports whether the bundle at path is that of a soak test.
func IsBundle(path string) bool { return isPresent(filepath.Join(path, settingsFileName)) }

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// RunHost calls play, which plays one host's share of the bundle at path. On
// the client host it also runs the operators, and records their calls.
func RunHost(ctx context.Context, path string, workload launch.Workload, environment launch.Environment, play func(launch.Environment) error) error {
	var settings bundleSettings
	path = filepath.Join(path, settingsFileName)
	data, err := input.ReadFile(path)
	if err != nil {
		return err
	}
	if err := input.DecodeJSON(path, data, &settings); err != nil {
		return err
	}
	return recordClients(ctx, settings.OperatorCount, workload, environment, play)
}

// Merge combines the output directories of a soak test's hosts into the input
// of CheckDirectory. The other parameters are those of launch.Bundle.Merge.
func Merge(bundle *launch.Bundle, output string, hostDirectories []string, externalPath string) error {
	if err := bundle.Merge(filepath.Join(output, RunDirectoryName), hostDirectories, externalPath); err != nil {
		return err
	}
	for _, name := range []string{HistoryFileName, EventsFileName} {
		index := slices.IndexFunc(hostDirectories, func(directory string) bool { return isPresent(filepath.Join(directory, name)) })
		if index < 0 {
			return fmt.Errorf("none of the directories %q holds %s, which the client host writes", hostDirectories, name)
		}
		if err := copyFile(filepath.Join(output, name), filepath.Join(hostDirectories[index], name)); err != nil {
			return err
		}
	}
	return nil
}

// copyFile writes through a temporary file, so destination may be source.
func copyFile(destination, source string) error {
	reader, err := os.Open(source)
	if err != nil {
		return err
	}
	defer reader.Close()
	writer, err := os.Create(destination + ".tmp")
	if err != nil {
		return err
	}
	_, err = io.Copy(writer, reader)
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	return os.Rename(writer.Name(), destination)
}
