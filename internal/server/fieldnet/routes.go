package fieldnet

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/gateway"
	"fenmark.example/fenmark/internal/grid"
)

// routingTable holds the routes of one model.
type routingTable struct {
	controllers []controllerRoute // by address
	substations []*substationRoute
}

// resolveList returns the addresses of a substation's gateways. Each list is resolved once in the life of the socket.
func (s *Socket) resolveList(list string) ([]netip.AddrPort, error) {
	if resolved, exists := s.resolvedLists.Load(list); exists {
		return resolved.([]netip.AddrPort), nil
	}
	addresses, err := gateway.ResolveAddresses(list)
	if len(addresses) > cluster.MaxGateways {
		return nil, fmt.Errorf("expected at most %d addresses", cluster.MaxGateways)
	}
	if err == nil {
		s.resolvedLists.Store(list, addresses)
	}
	return addresses, err
}

// resolveGateways returns the route of each substation, or nil for those in the error. The
// config's entry for a substation comes first, then logged, then the config's default.
func (s *Socket) resolveGateways(model *grid.Model, logged map[string]string) (routes []*substationRoute, problems error) {
	routes = make([]*substationRoute, len(model.Substations))
	for index, substation := range model.Substations {
		list := cmp.Or(s.replica.Config.Gateways[substation.ID], logged[substation.ID], s.replica.Config.Gateway)
		if addresses, err := s.resolveList(list); err != nil {
			problems = errors.Join(problems, fmt.Errorf("gateway of substation %q is %q: %w", substation.ID, list, err))
		} else {
			routes[index] = &substationRoute{addresses: addresses}
		}
	}
	return routes, problems
}

// CheckGateways returns the error that SetModel would.
func (s *Socket) CheckGateways(model *grid.Model, logged map[string]string) error {
	_, err := s.resolveGateways(model, logged)
	return err
}

// SetModel accepts and routes the controllers of model. logged holds the gateways that
// were committed with it. An error names the substations that keep their earlier
// routes, if any. Only the goroutine that calls Send may call it.
func (s *Socket) SetModel(model *grid.Model, logged map[string]string) error {
	substations, err := s.resolveGateways(model, logged)
	earlier := cmp.Or(s.routes.Load(), &routingTable{}).controllers
	controllers := make([]controllerRoute, max(model.GetAddressCount(), len(earlier)))
	for address := range earlier { // A removed controller keeps its route, since a datagram for it may still be queued.
		controllers[address].substation = earlier[address].substation
	}
	for sw := range model.Switches {
		route := &controllers[model.GetAddress(grid.SwitchIndex(sw))]
		route.substation = cmp.Or(substations[model.Switches[sw].Substation], route.substation)
	}
	s.routes.Store(&routingTable{controllers, slices.DeleteFunc(substations, func(route *substationRoute) bool { return route == nil })})
	s.filter.growSenders(len(controllers))
	return err
}

// getRoute returns the route of a controller, or nil.
func (s *Socket) getRoute(address fieldlink.Address) *controllerRoute {
	if routes := s.routes.Load().controllers; !address.IsReplica() && address.Index() < len(routes) && routes[address.Index()].substation != nil {
		return &routes[address.Index()]
	}
	return nil
}

// ListSilentGateways returns, in order, the gateways that have for some seconds delivered
// none of a substation's datagrams, or delivered them late, compared with its other gateway.
func (s *Socket) ListSilentGateways() (silent []netip.AddrPort) {
	for _, route := range s.routes.Load().substations {
		for index, address := range route.addresses {
			if route.isFailing(index) {
				silent = append(silent, address)
			}
		}
	}
	slices.SortFunc(silent, netip.AddrPort.Compare)
	return slices.Compact(silent)
}
