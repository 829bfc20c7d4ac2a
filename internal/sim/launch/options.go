// Package launch runs a simulated utility as real processes, in wall-clock time.
//
// A run is a set of hosts. Each host starts its own share of the replicas and
// field devices, and plays its share of the scenario. One of them, the client
// host, also runs the API client and keeps the run's clock. Run and Serve are
// the case of a single host; Prepare, RunHost and Merge are that of several.
package launch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/util/input"
)

const loopbackAddress = "127.0.0.1"

var programs = []string{"fenmark-adapter", "fenmark-controller", "fenmark-feeder", gatewayProgram, "fenmark-radio",
	"fenmark-replica", "fenmark-switch"}

// Workload is what every host of a run must agree on.
type Workload struct {
	Model    *grid.Model
	Scenario *scenario.Scenario
	// Seed determines the radio's draws and the client's queries.
	Seed uint64
	// Packed selects the layout in which one process hosts many devices.
	Packed   bool
	Gateways Gateways
	// TokenRoles maps the name of each further API token of a new cluster to its role.
	TokenRoles map[string]string
	// ClientName names the token with which the scenario is played. The default is the administrator's.
	ClientName string
}

// Environment is what each host chooses for itself.
type Environment struct {
	// BinaryDirectory holds the programs; see FindBinaries.
	BinaryDirectory string
	// OutputDirectory receives the trace, the resource figures and the logs.
	OutputDirectory string
	// Progress receives a line for each phase and, unless OnRecord is set, one every few seconds.
	Progress io.Writer
	// OnReady, if set, is called at time 0, on the client host only.
	OnReady func(*Session) error
	// OnRecord, if set, gets each trace record as it arises, with its event
	// if it is a failure record. It must not block.
	OnRecord func(trace.Record, *scenario.Event)
}

// FindBinaries returns the directory of the running executable, after checking
// that the other programs are there too.
func FindBinaries() (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	directory := filepath.Dir(executable)
	for _, program := range programs {
		if _, err := os.Stat(filepath.Join(directory, program)); err != nil {
			return "", fmt.Errorf("%s is not in %s, beside this program; build all programs with: go build -o bin/ ./cmd/... && bin/fenmark", program, directory)
		}
	}
	return directory, nil
}

// checkEvents refuses the events that only virtual time can play.
func (w *Workload) checkEvents() error {
	problems := &input.Error{File: "scenario"}
	for index, event := range w.Scenario.Events {
		if event.Type == scenario.ClockSkew {
			problems.Addf("events[%d]: type %q needs `fenmark simulate`; real processes use the machine's clock", index, event.Type)
		}
		if event.Type == scenario.CabinetReplace || event.Type == scenario.ModelEdit {
			problems.Addf("events[%d]: type %q needs `fenmark simulate`", index, event.Type)
		}
		if event.ClockStopped {
			problems.Addf("events[%d] (%s): clock_stopped needs `fenmark simulate`; real processes use the machine's clock", index, event.Type)
		}
		if (event.Disk == scenario.DiskCorrupt && event.Type != scenario.ReplicaKill) || event.Disk == scenario.DiskTorn {
			problems.Addf("events[%d] (%s): disk %q needs `fenmark simulate`; real processes take kept, empty or old, and replicas also corrupt", index, event.Type, event.Disk)
		}
	}
	return problems.Err()
}

func (w *Workload) writeInputs(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(directory, runfile.NetworkFileName), w.Model.Network().Marshal(), 0o644),
		os.WriteFile(filepath.Join(directory, runfile.ScenarioFileName), w.Scenario.Marshal(), 0o644))
}

func (w *Workload) buildSettings() cluster.Settings {
	s, settings := w.Scenario, cluster.DefaultSettings()
	settings.CloseMS, settings.TripMS, settings.PeakScale = s.Switching.CloseMS, cmp.Or(s.Switching.MinTripMS, s.Switching.TripMS), s.Load.PeakScaleFrom(0)
	settings.SenseMS, settings.SourceLossDelayS = s.Switching.SenseMS, s.Switching.SourceLossDelayS
	settings.CommandLifetimeS, settings.SubstationCommandLifetimeS = s.ListCommandLifetimes()
	settings.CollectorKbitS, settings.ColdLoad = s.Radio.CollectorKbitS, cluster.ColdLoad(s.Load.ColdLoad)
	return settings
}

// initializeCluster creates a cluster in path. Every replica's manifest holds
// the workload's tokens, so a replaced machine accepts them too.
func (w *Workload) initializeCluster(path string, endpoints []cluster.Endpoints) (*cluster.Directory, error) {
	spec := w.buildSpec(endpoints)
	directory, err := cluster.Initialize(path, spec)
	if err != nil || len(w.TokenRoles) == 0 {
		return directory, err
	}
	for name, role := range w.TokenRoles {
		if err := directory.AddToken(name, role); err != nil {
			return nil, err
		}
	}
	return directory, directory.Relocate(spec)
}

// buildSpec describes the cluster. Its gateway is provisional: each host
// configures its replicas' gateways when it starts them.
func (w *Workload) buildSpec(endpoints []cluster.Endpoints) cluster.Spec {
	spec := cluster.Spec{Model: w.Model, Gateway: endpoints[0].Field, Settings: w.buildSettings()}
	for _, site := range w.Scenario.ReplicaSites {
		spec.Sites = append(spec.Sites, fmt.Sprint("site-", site))
	}
	for _, listen := range endpoints {
		spec.Replicas = append(spec.Replicas, cluster.ReplicaSpec{Listen: listen})
	}
	return spec
}
