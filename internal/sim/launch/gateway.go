package launch

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/cluster"
)

const (
	gatewayProgram = "fenmark-gateway"
	// gatewayPortOffset is the offset of a host's first gateway from its base port.
	gatewayPortOffset = fleetPortOffset - cluster.MaxGateways
)

// Gateways puts gateway processes between the radios and the replicas.
type Gateways struct {
	// Count is the number on each host that has substations. With 0, each radio is its own gateway.
	Count int `json:"count"`
	// OutageS, unless 0, has the gateways killed in turn. Each stays down that long, after all have run that long.
	// The trace does not record this, so the auditor excuses nothing for it.
	OutageS float64 `json:"outage_s"`
}

// prepareGateways sets the gateways of every substation, and starts this host's.
func (h *host) prepareGateways(ctx context.Context) error {
	if h.Gateways.Count == 0 {
		return nil
	}
	shares := []HostShare{*h.share}
	if h.placement != nil {
		shares = h.placement.Hosts
	}
	h.gatewayAddresses = make([][]netip.AddrPort, len(h.Model.Substations))
	var own []netip.AddrPort
	var neighbours []string
	for _, share := range shares {
		for index := 0; index < h.Gateways.Count && len(share.Substations) > 0; index++ {
			address, err := h.chooseGatewayAddress(ctx, &share, index)
			if err != nil {
				return err
			}
			if share.Name == h.share.Name {
				own = append(own, address)
			} else {
				neighbours = append(neighbours, address.String())
			}
			for _, id := range share.Substations {
				addresses := &h.gatewayAddresses[h.Model.SubstationByID[id]]
				*addresses = append(*addresses, address)
			}
		}
	}
	for index, address := range own {
		if err := h.startGateway(index, address, neighbours); err != nil {
			return err
		}
	}
	return nil
}

// chooseGatewayAddress takes the address from the placement, or reserves a free one until ctx ends.
func (h *host) chooseGatewayAddress(ctx context.Context, share *HostShare, index int) (netip.AddrPort, error) {
	if h.placement != nil {
		return resolveAddress(ctx, share.formatAddress(gatewayPortOffset+index))
	}
	reservation, err := cluster.ReserveEndpoints(loopbackAddress)
	if err != nil {
		return netip.AddrPort{}, err
	}
	context.AfterFunc(ctx, reservation.Close)
	return netip.ParseAddrPort(reservation.Field)
}

func (h *host) startGateway(index int, address netip.AddrPort, neighbours []string) error {
	gateway := &process{
		name:      fmt.Sprint("gateway ", index),
		logPath:   filepath.Join(h.OutputDirectory, logDirectory, fmt.Sprintf("gateway-%d.log", index)),
		arguments: []string{filepath.Join(h.BinaryDirectory, gatewayProgram), "--listen", address.String(), "--replicas", h.cluster.Manifest.JoinFieldAddresses()},
		onExit:    func(err error) { h.postInput(func(p *player) { p.reportFailure(err) }) },
	}
	if len(neighbours) > 0 {
		gateway.arguments = append(gateway.arguments, "--neighbours", strings.Join(neighbours, ","))
	}
	h.gateways = append(h.gateways, gateway)
	return gateway.startProcess()
}

// listReplicaGateways returns, for each substation, the gateways as a replica's configuration lists them.
func (h *host) listReplicaGateways() (lists []string) {
	for substation, radio := range h.fleet.Gateways() {
		addresses := []netip.AddrPort{radio}
		if h.gatewayAddresses != nil {
			addresses = h.gatewayAddresses[substation]
		}
		var names []string
		for _, address := range addresses {
			names = append(names, address.String())
		}
		lists = append(lists, strings.Join(names, ","))
	}
	return lists
}

// killGateways kills and restarts this host's gateways in turn, until ctx ends.
func (h *host) killGateways(ctx context.Context) {
	ticks := time.Tick(time.Duration(h.Gateways.OutageS * float64(time.Second))) // It is nil for 0.
	for step := 0; len(h.gateways) > 0; step++ {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if gateway := h.gateways[step/2%len(h.gateways)]; step%2 == 0 {
			gateway.stopProcess()
			h.printProgress("%5.0f s: %s is killed for %g s", h.getTime().Seconds(), gateway.name, h.Gateways.OutageS)
		} else if err := gateway.startProcess(); err != nil {
			gateway.onExit(err)
		}
	}
}
