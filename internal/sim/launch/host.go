package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/fleet"
	"fenmark.example/fenmark/internal/util/input"
)

const (
	logDirectory = "logs"
	// fieldDirectory holds the state of the field devices. It tells a simulated utility's cluster directory from a deployment's.
	fieldDirectory = "field"
	// inboxSize bounds the inputs that wait for the host's loop. Past it, their sources block.
	inboxSize = 1 << 14
)

// host is one machine's share of a run.
type host struct {
	Workload
	Environment
	share   *HostShare
	cluster *cluster.Directory
	// stateDirectory holds the directories of the local replicas and field devices.
	stateDirectory string
	// placement and token are set in a run on several hosts.
	placement *Placement
	token     string
	// lasting keeps the plant's state for a later start, and outlives failures of the run itself.
	lasting bool
	// isRejoining is set if the host started after time 0.
	isRejoining bool
	// gatewayAddresses holds the gateways of each substation. It is nil if the radios send straight to the replicas.
	gatewayAddresses [][]netip.AddrPort
	// attachedAddress is this machine's, if it runs only the field of a deployed cluster.
	attachedAddress netip.Addr
	// absentControllerCount is the result of countAbsentControllers, once it is known.
	absentControllerCount *int32

	timeZero     atomic.Pointer[time.Time]
	inbox        chan func(*player)
	stopping     <-chan struct{}
	replicaExits chan error // has room for every local replica
	workers      sync.WaitGroup
	api          *replicaClients
	statuses     statusWatcher
	exchange     *exchange
	fleet        *fleet.Fleet
	replicas     map[int]*replicaProcess
	gateways     []*process
	relays       []*relay
	recorder     *recorder
	resources    Resources
	// injectedEvents follow the events of the scenario.
	injectedEvents []scenario.Event

	progressMutex sync.Mutex
}

// runShare starts the host's processes, plays the scenario, and stops them.
// It writes the host's trace and, if the run completes, its resource figures.
func (h *host) runShare(ctx context.Context) (err error) {
	if err := os.MkdirAll(filepath.Join(h.OutputDirectory, logDirectory), 0o755); err != nil {
		return err
	}
	if h.recorder, err = createRecorder(getTracePath(h.OutputDirectory, h.share.Name)); err != nil {
		return err
	}
	workContext, cancel := context.WithCancel(ctx)
	h.inbox, h.stopping = make(chan func(*player), inboxSize), workContext.Done()
	if err = h.startProcesses(workContext); err == nil {
		err = h.playScenario(workContext)
	}
	cancel()
	h.workers.Wait()
	if stopErr := h.stopProcesses(err == nil); err == nil {
		err = stopErr
	}
	if err := errors.Join(err, h.recorder.close()); err != nil {
		return err
	}
	return os.WriteFile(getResourcesPath(h.OutputDirectory, h.share.Name), input.EncodeJSON(&h.resources), 0o644)
}

func (h *host) startProcesses(ctx context.Context) (err error) {
	if h.api, err = openReplicaClients(h.cluster.ProfilePath(cmp.Or(h.ClientName, cluster.AdminName))); err != nil {
		return err
	}
	if err := h.prepareGateways(ctx); err != nil {
		return err
	}
	if err := h.listenFleet(ctx); err != nil {
		return err
	}
	h.replicas, h.replicaExits = map[int]*replicaProcess{}, make(chan error, len(h.share.Replicas))
	for _, index := range h.share.Replicas {
		if h.replicas[index], err = h.configureReplica(index); err != nil {
			return err
		}
	}
	h.printProgress("starting %d replicas, and the field devices of %d substations", len(h.replicas), len(h.share.Substations))
	h.watchStatuses(ctx)
	if h.isRejoining { // the scenario's failures in force decide whether the replicas start
		return nil
	}
	if err := h.reconcileReplicas(); err != nil {
		return err
	}
	if err := h.startFleet(ctx); err != nil {
		return err
	}
	return h.awaitTimeZero(ctx)
}

func (h *host) listenFleet(ctx context.Context) (err error) {
	config := fleet.Config{
		Model: h.Model, Scenario: h.Scenario, Seed: h.Seed, Keys: h.cluster.Keyring(),
		Directory: filepath.Join(h.stateDirectory, fieldDirectory), BinaryDirectory: h.BinaryDirectory,
		Packed: h.Packed, Persistent: h.lasting, OnRecord: h.handlePlantRecord, Gateways: h.gatewayAddresses,
	}
	if h.attachedAddress.IsValid() {
		h.configureAttachedFleet(&config)
	}
	if h.placement != nil {
		config.HostIndex, config.Token = h.placement.findHost(h.share.Name), h.token
		if config.Hosts, err = h.placement.resolveFleetHosts(ctx, h.Model); err != nil {
			return err
		}
	}
	h.fleet, err = fleet.Listen(config)
	return err
}

func (h *host) startFleet(ctx context.Context) error {
	var fieldAddresses []netip.AddrPort
	for _, member := range h.cluster.Manifest.Replicas {
		address, err := resolveAddress(ctx, member.Endpoints.Field)
		if err != nil {
			return err
		}
		fieldAddresses = append(fieldAddresses, address)
	}
	return h.fleet.Start(ctx, fieldAddresses)
}

// configureReplica writes the addresses of the gateways, and of any relays, into a replica's configuration.
func (h *host) configureReplica(index int) (*replicaProcess, error) {
	directory := h.getReplicaDirectory(index)
	members := h.cluster.Manifest.Replicas
	config := cluster.Config{
		Format: cluster.ConfigFormat, Index: index, Peers: make([]string, len(members)), Gateways: map[string]string{},
		Settings: h.buildSettings(), SnapshotEntries: h.Scenario.SnapshotEntries,
	}
	for substation, gateways := range h.listReplicaGateways() {
		config.Gateways[h.Model.Substations[substation].ID] = gateways
	}
	for peer, member := range members {
		siteDelay := h.Scenario.GetSiteDelay(index, peer)
		if peer != index && (siteDelay > 0 || h.hasEvent(scenario.ReplicaPartition) || h.hasEvent(scenario.ReplicaDelay)) {
			r, err := startRelay(index, peer, member.Endpoints.Peer)
			if err != nil {
				return nil, err
			}
			r.delay.Store(int64(siteDelay))
			h.relays = append(h.relays, r)
			config.Peers[peer] = r.listener.Addr().String()
		}
	}
	replica := &replicaProcess{index: index, directory: directory, process: process{
		name:      fmt.Sprint("replica ", index),
		logPath:   filepath.Join(h.OutputDirectory, logDirectory, fmt.Sprintf("replica-%d.log", index)),
		arguments: []string{filepath.Join(h.BinaryDirectory, "fenmark-replica"), "--dir", directory},
		onExit:    func(err error) { h.replicaExits <- err },
	}}
	if h.hasEvent(scenario.ReplicaDiskSlow) {
		replica.arguments = append(replica.arguments, "--simulate-disk-slow")
	}
	if h.hasEvent(scenario.ReplicaDiskFull) {
		replica.arguments = append(replica.arguments, "--simulate-disk-full")
	}
	return replica, cluster.WriteSecret(filepath.Join(directory, replicaConfigFile), input.EncodeJSON(&config))
}

func (h *host) getReplicaDirectory(index int) string {
	return filepath.Join(h.stateDirectory, filepath.Base(h.cluster.ReplicaDirectory(index)))
}

func (h *host) hasEvent(eventType string) bool {
	return slices.ContainsFunc(h.Scenario.Events, func(e scenario.Event) bool { return e.Type == eventType })
}

func (h *host) reconcileReplicas() error {
	var exits sync.WaitGroup // No kill waits for the exit of another replica.
	for _, replica := range h.replicas {
		if replica.killed {
			exits.Go(replica.stopProcess)
		}
	}
	exits.Wait()
	for _, replica := range h.replicas {
		if err := replica.reconcile(); err != nil {
			return err
		}
	}
	return nil
}

func (h *host) watchStatuses(ctx context.Context) {
	h.statuses.startedAt, h.statuses.expected = time.Now(), h.cluster.Manifest.ListAdmitted()
	for index := range replication.MaxReplicas {
		if h.share.Client || h.replicas[index] != nil {
			h.workers.Go(func() { h.statuses.pollReplica(ctx, index, h.api) })
		}
	}
}

// stopProcesses ends every process and socket that startProcesses created.
func (h *host) stopProcesses(isComplete bool) (err error) {
	for _, replica := range h.replicas {
		if replica != nil {
			replica.stopProcess()
		}
	}
	for _, gateway := range h.gateways {
		gateway.stopProcess()
	}
	for _, r := range h.relays {
		r.close()
	}
	if h.fleet != nil {
		processCount := h.fleet.ProcessCount() + len(h.replicas) + len(h.gateways)
		reportCount, stopErr := h.fleet.Stop()
		h.resources.Radio, h.resources.MaxTripDelayS = h.fleet.GetRadioCounters(), roundFigure(h.fleet.GetMaxTripDelay().Seconds())
		// After the end, a device may fail because its peers on other hosts have stopped.
		if h.placement == nil {
			err = stopErr
		}
		if end := h.Scenario.Duration(); isComplete {
			h.recorder.writeRecord(trace.Record{T: end, Type: trace.TypeReports, Count: reportCount})
			h.recorder.writeRecord(trace.Record{T: end, Type: trace.TypeProcesses, Count: processCount})
		}
	}
	if h.api != nil {
		h.api.close()
	}
	return err
}

// handlePlantRecord takes a record of the local plant, on any goroutine.
func (h *host) handlePlantRecord(record trace.Record) {
	if record.T > h.Scenario.Duration() {
		return
	}
	h.recorder.writeRecord(record)
	if h.exchange != nil && !h.share.Client {
		h.exchange.publishRecord(record)
	}
	h.observeRecord(record)
}

// observeRecord hands a record of the plant, or of another host, to the loop.
func (h *host) observeRecord(record trace.Record) {
	h.postInput(func(p *player) {
		p.driver.ObserveRecord(h.getTime(), record)
		p.announceRecord(record)
	})
}

// postInput has the host's loop call handle, unless the host stops first.
func (h *host) postInput(handle func(*player)) {
	select {
	case h.inbox <- handle:
	case <-h.stopping:
	}
}

// getTime returns the time since time 0, which must be set.
func (h *host) getTime() time.Duration { return time.Since(*h.timeZero.Load()) }

func (h *host) printProgress(format string, arguments ...any) {
	h.progressMutex.Lock()
	defer h.progressMutex.Unlock()
	fmt.Fprintf(h.Progress, format+"\n", arguments...)
}
