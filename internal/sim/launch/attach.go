package launch

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/gateway"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/sim/fleet"
	"fenmark.example/fenmark/internal/util/input"
)

// silenceTimeout is how long Attach waits for a cluster to notice that an earlier field has stopped.
const silenceTimeout = 15 * time.Second

// Attachment describes the simulated field of a deployed cluster.
type Attachment struct {
	Cluster *cluster.Directory
	// Gateway, unless empty, replaces the gateways of the cluster directory's configuration.
	Gateway string
	Packed  bool
}

// Attach runs a simulated field for a deployed cluster, through that cluster's own gateways,
// until ctx ends. Its state is in the output directory, and a later Attach resumes it.
func Attach(ctx context.Context, attachment Attachment, environment Environment) error {
	directory := attachment.Cluster
	model, err := directory.LoadModel()
	if err != nil {
		return err
	}
	for index := range model.Switches {
		if address := model.GetAddress(grid.SwitchIndex(index)); address != index {
			return input.Errorf(directory.Path, "after a model change, switch %q has address %d and index %d; a simulated field needs them equal", model.Switches[index].ID, address, index)
		}
	}
	config, err := directory.LoadConfig()
	if err != nil {
		return err
	}
	h := &host{
		Workload:    Workload{Model: model, Scenario: buildConditions(config.Settings), Seed: mathrand.Uint64(), Packed: attachment.Packed},
		Environment: environment, cluster: directory, share: &HostShare{Name: localHostName, Client: true}, stateDirectory: environment.OutputDirectory,
	}
	h.Scenario.Replicas = len(directory.Manifest.Replicas)
	for _, substation := range model.Substations {
		addresses, err := gateway.ResolveAddresses(cmp.Or(attachment.Gateway, config.GetGateway(substation.ID)))
		if err != nil {
			return input.Errorf(directory.Path, "gateway of substation %q: %v", substation.ID, err)
		}
		h.share.Substations, h.gatewayAddresses = append(h.share.Substations, substation.ID), append(h.gatewayAddresses, addresses)
	}
	if h.attachedAddress, err = findSourceAddress(h.gatewayAddresses[0][0]); err != nil {
		return err
	}
	return h.runLasting(func() error {
		if err := waitForSilence(ctx, directory); err != nil {
			return err
		}
		return h.runShare(ctx)
	})
}

// buildConditions returns a plant that agrees with what settings tell the supervisor.
func buildConditions(settings cluster.Settings) *scenario.Scenario {
	s := scenario.Default()
	s.Switching.CloseMS, s.Switching.SenseMS, s.Switching.TripMS = settings.CloseMS, settings.SenseMS, max(s.Switching.TripMS, settings.TripMS)
	s.Switching.SourceLossDelayS = settings.SourceLossDelayS
	s.Radio.CollectorKbitS, s.Load.ColdLoad = settings.CollectorKbitS, scenario.ColdLoad(settings.ColdLoad)
	return s
}

// findSourceAddress returns this machine's address on the route to destination. It sends nothing.
func findSourceAddress(destination netip.AddrPort) (netip.Addr, error) {
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(destination))
	if err != nil {
		return netip.Addr{}, err
	}
	defer connection.Close()
	return connection.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
}

// waitForSilence fails unless the cluster hears no controller. The simulated
// controllers have the real ones' keys, and would report false positions in their names.
func waitForSilence(ctx context.Context, directory *cluster.Directory) error {
	api, err := client.Open(directory.ProfilePath(cluster.AdminName))
	if err != nil {
		return err
	}
	defer api.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*silenceTimeout)
	defer cancel()
	for start := time.Now(); ; sleepFor(ctx, statusPollPeriod) {
		switch heardCount, err := countHeardControllers(ctx, api, directory.Manifest); {
		case err != nil && ctx.Err() != nil:
			return fmt.Errorf("no replica that hears the field answers; start the replicas first: %w", err)
		case err != nil:
		case heardCount == 0:
			return nil
		case time.Since(start) > silenceTimeout:
			return input.Errorf(directory.Path, "the cluster hears %d controllers, expected none: a simulated field "+
				"must not run beside another field", heardCount)
		}
	}
}

// countHeardControllers returns the highest count of any replica, since one may be cut off from the field. The voter
// gets no statuses.
func countHeardControllers(ctx context.Context, api *client.Client, manifest *cluster.Manifest) (int32, error) {
	var counts []int32
	var failures []error
	for _, index := range manifest.ListAdmitted() {
		if index >= api.ReplicaCount() || manifest.Replicas[index].VotesOnly {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, driver.RequestTimeout)
		status, err := api.Replica(index).GetStatus(callContext, &fenmarkv1.GetStatusRequest{})
		if cancel(); err == nil {
			counts = append(counts, status.ControllersHeard)
		}
		failures = append(failures, err)
	}
	if len(counts) == 0 {
		return 0, cmp.Or(errors.Join(failures...), errors.New("the profile lists none"))
	}
	return slices.Max(counts), nil
}

// configureAttachedFleet has the radios bind an address from which they reach the gateways.
func (h *host) configureAttachedFleet(config *fleet.Config) {
	config.Token, config.Hosts = rand.Text(), []fleet.Host{{Address: h.attachedAddress}}
	for index := range h.Model.Substations {
		config.Hosts[0].Substations = append(config.Hosts[0].Substations, grid.SubstationIndex(index))
	}
}
