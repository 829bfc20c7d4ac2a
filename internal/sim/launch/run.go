package launch

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/util/input"
)

const localHostName = "local"

// Run plays a workload on this machine. It leaves the network, the scenario,
// the trace and the resource figures in the output directory, ready for the
// auditor. After a failure the trace holds what happened until then.
func Run(ctx context.Context, workload Workload, environment Environment) error {
	output := environment.OutputDirectory
	if err := workload.checkEvents(); err != nil {
		return err
	}
	if err := prepareOutput(output, &workload); err != nil {
		return err
	}
	state, err := os.MkdirTemp(output, "state-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(state)
	h := &host{Workload: workload, Environment: environment, stateDirectory: state}
	runErr := h.runAlone(ctx)
	if h.injectedEvents != nil { // the trace refers to them
		workload.Scenario.Events = append(workload.Scenario.Events, h.injectedEvents...)
		runErr = errors.Join(runErr, workload.writeInputs(output))
	}
	parts, err := collectParts([]string{output}, []HostShare{*h.share})
	if err == nil {
		err = parts.writeFiles(output)
	}
	for _, path := range []string{getTracePath(output, localHostName), getResourcesPath(output, localHostName)} {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return errors.Join(runErr, err)
}

// prepareOutput writes the inputs, and removes the results of any earlier run.
func prepareOutput(directory string, workload *Workload) error {
	err := workload.writeInputs(directory)
	for _, name := range []string{trace.FileName, runfile.SummaryFileName, ResourcesFile} {
		if err == nil {
			err = os.RemoveAll(filepath.Join(directory, name))
		}
	}
	return err
}

// runAlone makes h the only host, with a cluster on free loopback ports. It
// resumes the cluster in the state directory if there is one.
func (h *host) runAlone(ctx context.Context) (err error) {
	h.share = &HostShare{Name: localHostName, Client: true}
	for _, substation := range h.Model.Substations {
		h.share.Substations = append(h.share.Substations, substation.ID)
	}
	var endpoints []cluster.Endpoints
	for index := range h.Scenario.Replicas {
		reservation, err := cluster.ReserveEndpoints(loopbackAddress)
		if err != nil {
			return err
		}
		defer reservation.Close()
		h.share.Replicas, endpoints = append(h.share.Replicas, index), append(endpoints, reservation.Endpoints)
	}
	if err := h.prepareCluster(endpoints); err != nil {
		return err
	}
	return h.runShare(ctx)
}

// prepareCluster creates the cluster, or moves that of an earlier start to endpoints.
func (h *host) prepareCluster(endpoints []cluster.Endpoints) (err error) {
	if entries, _ := os.ReadDir(h.stateDirectory); len(entries) == 0 {
		return h.createCluster(endpoints)
	}
	if _, err := os.Stat(filepath.Join(h.stateDirectory, fieldDirectory)); err != nil {
		return input.Errorf(h.stateDirectory, "this cluster directory was not created by `up`, which would replace its addresses and certificates; give another --dir")
	}
	if h.cluster, err = cluster.Open(h.stateDirectory); err != nil {
		return err
	}
	return h.cluster.Relocate(h.buildSpec(endpoints))
}

// createCluster initializes the cluster beside the state directory, and then renames it, so that an interrupted start can be repeated.
func (h *host) createCluster(endpoints []cluster.Endpoints) error {
	stagingPath, err := os.MkdirTemp(h.OutputDirectory, ".cluster-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(stagingPath)
	if h.cluster, err = h.initializeCluster(stagingPath, endpoints); err != nil {
		return err
	}
	h.cluster.Path = h.stateDirectory
	_ = os.Remove(h.stateDirectory) // It is empty or absent, or else the rename fails.
	if err := os.Mkdir(filepath.Join(stagingPath, fieldDirectory), 0o700); err != nil {
		return err
	}
	return cluster.RenameDurably(stagingPath, h.stateDirectory)
}
