package launch

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/util/input"
)

// The names in a bundle, besides the network and the scenario.
const (
	placementFile    = "placement.json"
	settingsFile     = "run.json"
	clusterDirectory = "cluster"
	bundleFormat     = "fenmark-bundle/1"
)

// bundleSettings is the content of settingsFile.
type bundleSettings struct {
	Format   string   `json:"format" input:"required"`
	Seed     string   `json:"seed" input:"required"`
	Packed   bool     `json:"packed"`
	Gateways Gateways `json:"gateways,omitzero"`
	// Token authenticates the hosts, and the plant's processes, to each other.
	Token string `json:"token" input:"required"`
}

// Bundle is a directory that holds all that the hosts of one run need, keys included.
type Bundle struct {
	Workload
	path      string
	placement *Placement
	token     string
}

// Prepare writes a bundle with new keys into path, which must be absent or empty.
func Prepare(path string, workload Workload, placement *Placement) error {
	if entries, _ := os.ReadDir(path); len(entries) > 0 {
		return input.Errorf(path, "the directory is not empty, expected a new one for the bundle")
	}
	if err := workload.checkEvents(); err != nil {
		return err
	}
	if err := workload.writeInputs(path); err != nil {
		return err
	}
	settings := bundleSettings{Format: bundleFormat, Seed: fmt.Sprint(workload.Seed), Packed: workload.Packed, Gateways: workload.Gateways, Token: rand.Text()}
	_, err := workload.initializeCluster(filepath.Join(path, clusterDirectory), placement.listReplicaEndpoints(workload.Scenario.Replicas))
	return errors.Join(err,
		os.WriteFile(filepath.Join(path, placementFile), input.EncodeJSON(placement), 0o644),
		cluster.WriteSecret(filepath.Join(path, settingsFile), input.EncodeJSON(&settings)))
}

// OpenBundle reads the bundle at path.
func OpenBundle(path string) (*Bundle, error) {
	var settings bundleSettings
	settingsPath := filepath.Join(path, settingsFile)
	err := decodeFile(settingsPath, &settings)
	if err != nil {
		return nil, err
	}
	b := &Bundle{path: path, token: settings.Token, Workload: Workload{Packed: settings.Packed, Gateways: settings.Gateways}}
	if _, err := fmt.Sscan(settings.Seed, &b.Seed); err != nil || settings.Format != bundleFormat {
		return nil, input.Errorf(settingsPath, "format is %.80q and seed is %.80q, expected %q and an integer", settings.Format, settings.Seed, bundleFormat)
	}
	if b.Model, err = grid.Load(filepath.Join(path, runfile.NetworkFileName)); err != nil {
		return nil, err
	}
	if b.Scenario, err = scenario.Load(filepath.Join(path, runfile.ScenarioFileName), b.Model); err != nil {
		return nil, err
	}
	b.placement, err = LoadPlacement(filepath.Join(path, placementFile), b.Model, b.Scenario.Replicas)
	return b, err
}

func decodeFile(path string, target any) error {
	data, err := input.ReadFile(path)
	if err != nil {
		return err
	}
	return input.DecodeJSON(path, data, target)
}

// RunHost plays the share of the host with that name. stateDirectory holds its
// replicas' and controllers' disks. A host that has only replicas can be
// started again during the run, and rejoins with whatever its disk holds.
func (b *Bundle) RunHost(ctx context.Context, name, stateDirectory string, environment Environment) (err error) {
	index := b.placement.findHost(name)
	if index < 0 {
		return input.Errorf(filepath.Join(b.path, placementFile), "there is no host %.80q", name)
	}
	h := &host{
		Workload: b.Workload, Environment: environment, stateDirectory: filepath.Join(stateDirectory, "fenmark-"+name),
		share: &b.placement.Hosts[index], placement: b.placement, token: b.token,
	}
	if h.cluster, err = cluster.Open(filepath.Join(b.path, clusterDirectory)); err != nil {
		return err
	}
	if h.exchange, err = startExchange(h.share.formatAddress(0), h.token, &h.timeZero); err != nil {
		return err
	}
	defer h.exchange.close()
	if err := h.joinRun(ctx); err != nil {
		return err
	}
	if err := os.RemoveAll(getResourcesPath(environment.OutputDirectory, name)); err != nil {
		return err
	}
	return h.runShare(ctx)
}

// joinRun learns from the client host whether the run has begun, and sets up the state directory accordingly.
func (h *host) joinRun(ctx context.Context) error {
	for start, isWaiting := time.Now(), false; !h.share.Client; sleepFor(ctx, exchangeRetryDelay) {
		_, err := h.synchronizeClock(ctx)
		if err == nil {
			break
		}
		if ctx.Err() != nil || time.Since(start) > multiHostReadyTimeout {
			return fmt.Errorf("wait for the client host: %w", err)
		}
		if !isWaiting {
			isWaiting = true
			h.printProgress("waiting for the client host: %v", err)
		}
	}
	h.isRejoining = h.timeZero.Load() != nil
	if h.isRejoining && len(h.share.Substations) > 0 {
		return fmt.Errorf("the run began %.0f s ago, and host %q cannot rejoin: the plant's state was in its memory", h.getTime().Seconds(), h.share.Name)
	}
	if !h.isRejoining {
		if err := os.RemoveAll(h.stateDirectory); err != nil {
			return err
		}
	}
	for _, index := range h.share.Replicas {
		directory := h.getReplicaDirectory(index)
		if _, err := os.Stat(directory); err == nil {
			continue
		}
		if err := copyDurably(directory, h.cluster.ReplicaDirectory(index)); err != nil {
			return err
		}
		// A replaced machine has lost its log, and must not pass for a first start.
		if h.isRejoining {
			if err := os.RemoveAll(filepath.Join(directory, dataDirectory)); err != nil {
				return err
			}
		}
	}
	return nil
}
