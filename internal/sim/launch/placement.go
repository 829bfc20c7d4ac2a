package launch

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/fleet"
	"fenmark.example/fenmark/internal/util/input"
)

// PlacementFormat is the value of a placement file's `format` field.
const PlacementFormat = "fenmark-placement/1"

// A host's ports, as offsets from its base port. The observation server has offset 0.
const (
	replicaPortOffset = 1
	portsPerReplica   = 3
	fleetPortOffset   = 32
	maxBasePort       = 60000
)

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

// Placement is the placement file, which puts the parts of a run on hosts.
type Placement struct {
	Format string      `json:"format" input:"required"`
	Hosts  []HostShare `json:"hosts" input:"required"`
}

// HostShare is one host, and the parts that it runs.
type HostShare struct {
	Name string `json:"name" input:"required"`
	// Address is the IPv4 address or name that the host binds and that others dial.
	Address  string `json:"address" input:"required"`
	BasePort int    `json:"base_port" input:"required"`
	// Client marks the one host that runs the API client and keeps the run's clock.
	Client   bool  `json:"client,omitzero"`
	Replicas []int `json:"replicas,omitempty"`
	// Substations lists those whose feeders, switches, controllers and radio run here.
	Substations []string `json:"substations,omitempty"`
	// Field gives the host an even share of the substations that no host lists.
	Field bool `json:"field,omitzero"`
}

// LoadPlacement reads and validates a placement file. In the result, every
// substation is listed by one host. The error is an *input.Error.
func LoadPlacement(path string, model *grid.Model, replicaCount int) (*Placement, error) {
	data, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	problems, p := &input.Error{File: path}, new(Placement)
	if problems.DecodeJSON(data, p) {
		p.checkHosts(problems)
		p.checkReplicas(problems, replicaCount)
		p.assignSubstations(problems, model)
	}
	return p, problems.Err()
}

func (p *Placement) checkHosts(problems *input.Error) {
	if !strings.EqualFold(p.Format, PlacementFormat) {
		problems.Addf("format is %.80q, expected %q", p.Format, PlacementFormat)
	}
	clientCount := 0
	for index, host := range p.Hosts {
		if !hostNamePattern.MatchString(host.Name) {
			problems.Addf("hosts[%d]: name is %.80q, expected 1 to 63 letters, digits, dots, dashes or underscores", index, host.Name)
		}
		if p.findHost(host.Name) != index {
			problems.Addf("hosts[%d]: duplicate name %.80q", index, host.Name)
		}
		if host.BasePort < 1 || host.BasePort > maxBasePort {
			problems.Addf("host %.80q: base_port is %d, expected 1 to %d", host.Name, host.BasePort, maxBasePort)
		}
		if host.Client {
			clientCount++
		}
	}
	if clientCount != 1 {
		problems.Addf("%d hosts have client set, expected 1", clientCount)
	}
}

func (p *Placement) checkReplicas(problems *input.Error, replicaCount int) {
	hostCounts := make([]int, replicaCount)
	for _, host := range p.Hosts {
		for _, replica := range host.Replicas {
			if replica < 0 || replica >= replicaCount {
				problems.Addf("host %.80q: replicas holds index %d, expected 0 to %d", host.Name, replica, replicaCount-1)
			} else {
				hostCounts[replica]++
			}
		}
	}
	for replica, count := range hostCounts {
		if count != 1 {
			problems.Addf("replica %d is listed %d times, expected once", replica, count)
		}
	}
}

// assignSubstations gives each unlisted substation, largest first, to the field host with the fewest switches.
func (p *Placement) assignSubstations(problems *input.Error, model *grid.Model) {
	listed := map[string]bool{}
	switchCounts := make([]int, len(p.Hosts))
	var fieldHosts []int
	for index, host := range p.Hosts {
		if host.Field {
			fieldHosts = append(fieldHosts, index)
		}
		for _, id := range host.Substations {
			substation, exists := model.SubstationByID[id]
			switch {
			case !exists:
				problems.Addf("host %.80q: substation %.80q is not in the network", host.Name, id)
			case listed[id]:
				problems.Addf("host %.80q: substation %q is already listed", host.Name, id)
			default:
				listed[id] = true
				switchCounts[index] += len(model.Substations[substation].Switches)
			}
		}
	}
	var unlisted []grid.SubstationIndex
	for index, substation := range model.Substations {
		if !listed[substation.ID] {
			unlisted = append(unlisted, grid.SubstationIndex(index))
		}
	}
	if len(unlisted) > 0 && len(fieldHosts) == 0 {
		problems.Addf("%d substations, such as %q, have no host: list them, or set field on a host", len(unlisted), model.Substations[unlisted[0]].ID)
		return
	}
	var fieldCounts []int
	for _, index := range fieldHosts {
		fieldCounts = append(fieldCounts, switchCounts[index])
	}
	for part, substations := range fleet.PartitionSubstations(model, unlisted, fieldCounts) {
		host := &p.Hosts[fieldHosts[part]]
		for _, substation := range substations {
			host.Substations = append(host.Substations, model.Substations[substation].ID)
		}
	}
}

// findHost returns the index of the host with that name, or -1.
func (p *Placement) findHost(name string) int {
	return slices.IndexFunc(p.Hosts, func(host HostShare) bool { return host.Name == name })
}

func (p *Placement) getClientHost() *HostShare {
	return &p.Hosts[slices.IndexFunc(p.Hosts, func(host HostShare) bool { return host.Client })]
}

func (p *Placement) listReplicaEndpoints(replicaCount int) []cluster.Endpoints {
	endpoints := make([]cluster.Endpoints, replicaCount)
	for _, host := range p.Hosts {
		for position, replica := range host.Replicas {
			endpoints[replica] = cluster.NewEndpoints(host.Address, host.BasePort+replicaPortOffset+portsPerReplica*position)
		}
	}
	return endpoints
}

func (p *Placement) resolveFleetHosts(ctx context.Context, model *grid.Model) ([]fleet.Host, error) {
	hosts := make([]fleet.Host, len(p.Hosts))
	for index, host := range p.Hosts {
		address, err := resolveAddress(ctx, host.formatAddress(fleetPortOffset))
		if err != nil {
			return nil, fmt.Errorf("host %q: %w", host.Name, err)
		}
		hosts[index] = fleet.Host{Address: address.Addr(), BasePort: int(address.Port())}
		for _, id := range host.Substations {
			hosts[index].Substations = append(hosts[index].Substations, model.SubstationByID[id])
		}
	}
	return hosts, nil
}

func (h *HostShare) formatAddress(portOffset int) string {
	return net.JoinHostPort(h.Address, strconv.Itoa(h.BasePort+portOffset))
}

// resolveAddress turns HOST:PORT into an IPv4 address and port.
func resolveAddress(ctx context.Context, address string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.ParseAddrPort(net.JoinHostPort(addresses[0].Unmap().String(), port))
}
