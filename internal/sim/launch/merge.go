package launch

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/util/input"
)

// ExternalFormat is the value of the `format` field of a file of external failures.
const ExternalFormat = "fenmark-external/1"

// externalFailures lists failures that something other than the hosts injected, such as a power cut.
type externalFailures struct {
	Format   string `json:"format" input:"required"`
	Failures []struct {
		Type       string                     `json:"type" input:"required"`
		StartUnixS float64                    `json:"start_unix_s" input:"required"`
		EndUnixS   float64                    `json:"end_unix_s"` // 0: it lasted to the end of the run
		Replicas   []scenario.ReplicaSelector `json:"replicas" input:"required"`
		Disk       string                     `json:"disk"`
		Direction  string                     `json:"direction"`
		Loss       *float64                   `json:"loss"`
		SyncMS     float64                    `json:"sync_ms"`
		DelayS     float64                    `json:"delay_s"`
	} `json:"failures"`
}

// runParts is the output of the hosts of one run.
type runParts struct {
	traces    [][]trace.Record
	resources Resources
	// incompleteHosts names those that the trace needs, and that did not complete the run.
	incompleteHosts []string
}

// collectParts reads each host's output from the first directory that has it.
func collectParts(directories []string, hosts []HostShare) (*runParts, error) {
	parts := new(runParts)
	for _, host := range hosts {
		isComplete := false
		if index := slices.IndexFunc(directories, func(d string) bool { return isPresent(getTracePath(d, host.Name)) }); index >= 0 {
			resourcesPath := getResourcesPath(directories[index], host.Name)
			isComplete = isPresent(resourcesPath)
			// The last line of a host that was killed may be cut short.
			records, err := trace.ReadFile(getTracePath(directories[index], host.Name))
			if isComplete && err == nil {
				err = parts.readResources(resourcesPath)
			}
			if isComplete && err != nil {
				return nil, fmt.Errorf("host %q: %w", host.Name, err)
			}
			parts.traces = append(parts.traces, records)
		}
		if !isComplete && (host.Client || len(host.Substations) > 0) {
			parts.incompleteHosts = append(parts.incompleteHosts, host.Name)
		}
	}
	return parts, nil
}

func (p *runParts) readResources(path string) error {
	var resources Resources
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &resources)
	}
	p.resources.addResources(&resources)
	return err
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (p *runParts) writeFiles(directory string) error {
	return errors.Join(
		trace.WriteFile(filepath.Join(directory, trace.FileName), trace.Merge(p.traces...)),
		os.WriteFile(filepath.Join(directory, ResourcesFile), input.EncodeJSON(&p.resources), 0o644))
}

// Merge combines the output directories of the bundle's hosts into output,
// ready for the auditor. externalPath is "" or a file of external failures.
// If a host did not complete, Merge writes what there is and returns an error.
func (b *Bundle) Merge(output string, hostDirectories []string, externalPath string) error {
	parts, err := collectParts(hostDirectories, b.placement.Hosts)
	if err != nil {
		return err
	}
	if externalPath != "" && parts.incompleteHosts == nil {
		if err := b.addExternalFailures(parts, externalPath); err != nil {
			return err
		}
	}
	if err := prepareOutput(output, &b.Workload); err != nil {
		return err
	}
	if err := parts.writeFiles(output); err != nil {
		return err
	}
	if parts.incompleteHosts != nil {
		return fmt.Errorf("these hosts did not complete the run, or their output is missing: %s", strings.Join(parts.incompleteHosts, ", "))
	}
	return nil
}

// addExternalFailures appends each failure to the scenario's events, and its start and end to the trace.
func (b *Bundle) addExternalFailures(parts *runParts, path string) error {
	var external externalFailures
	if err := decodeFile(path, &external); err != nil {
		return err
	}
	problems := &input.Error{File: path}
	if !strings.EqualFold(external.Format, ExternalFormat) {
		problems.Addf("format is %.80q, expected %q", external.Format, ExternalFormat)
	}
	var records []trace.Record
	for position, failure := range external.Failures {
		event := scenario.Event{
			AtS: failure.StartUnixS - parts.resources.TimeZeroUnixS, Type: failure.Type,
			Replicas: failure.Replicas, Disk: failure.Disk, Direction: failure.Direction,
			Loss: failure.Loss, SyncMS: failure.SyncMS, DelayS: failure.DelayS,
		}
		if event.AtS < 0 || event.AtS > b.Scenario.DurationS {
			problems.Addf("failures[%d]: start_unix_s is %.3f s from time 0, expected 0 to %g", position, event.AtS, b.Scenario.DurationS)
		}
		record := trace.Record{T: scenario.Seconds(event.AtS), Type: trace.TypeFailureStart, Event: len(b.Scenario.Events)}
		for _, replica := range failure.Replicas {
			if replica < 0 {
				problems.Addf(`failures[%d]: replicas holds a selector such as "leader", expected indexes`, position)
			}
			record.Replicas = append(record.Replicas, int(replica))
		}
		records = append(records, record)
		if failure.EndUnixS != 0 {
			if event.ForS = failure.EndUnixS - failure.StartUnixS; event.ForS <= 0 {
				problems.Addf("failures[%d]: end_unix_s is %.3f, expected more than start_unix_s", position, failure.EndUnixS)
			}
			record.T, record.Type = scenario.Seconds(event.AtS+event.ForS), trace.TypeFailureEnd
			if record.T < b.Scenario.Duration() {
				records = append(records, record)
			}
		}
		b.Scenario.Events = append(b.Scenario.Events, event)
	}
	parts.traces = append(parts.traces, records)
	if err := problems.Err(); err != nil {
		return err
	}
	return b.Scenario.Validate(b.Model)
}
