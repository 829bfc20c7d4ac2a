package fieldnet

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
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

// followList returns the names of a substation's gateways. They resolve in the background, so that no lookup delays or stops the replica.
func (s *Socket) followList(list string) ([]*gateway.Name, error) {
	if names, exists := s.gatewayLists.Load(list); exists {
		return names.([]*gateway.Name), nil
	}
	names, err := parseList(list)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		name.StartLookups(s.lookupContext, slog.New(slog.DiscardHandler)) // The alarm of ListUnresolvedGateways is logged.
	}
	s.gatewayLists.Store(list, names)
	return names, nil
}

// checkList requires a list that is not yet in use to resolve now, so that a mistyped name is refused.
func (s *Socket) checkList(list string) ([]*gateway.Name, error) {
	names, err := parseList(list)
	if _, exists := s.gatewayLists.Load(list); !exists && err == nil {
		_, err = gateway.ResolveAddresses(list)
	}
	return names, err
}

func parseList(list string) ([]*gateway.Name, error) {
	names, err := gateway.ParseNames(list)
	if len(names) > cluster.MaxGateways {
		return nil, fmt.Errorf("expected at most %d addresses", cluster.MaxGateways)
	}
	return names, err
}

// resolveGateways returns the route of each substation, or nil for those in the error. The
// config's entry for a substation comes first, then logged, then the config's default.
func (s *Socket) resolveGateways(model *grid.Model, logged map[string]string, resolveList func(string) ([]*gateway.Name, error)) (routes []*substationRoute, problems error) {
	routes = make([]*substationRoute, len(model.Substations))
	for index, substation := range model.Substations {
		list := cmp.Or(s.replica.Config.Gateways[substation.ID], logged[substation.ID], s.replica.Config.Gateway)
		if addresses, err := resolveList(list); err != nil {
			problems = errors.Join(problems, fmt.Errorf("gateway of substation %q is %q: %w", substation.ID, list, err))
		} else {
			lifetime := s.replica.Config.Settings.GetCommandLifetime(substation.ID)
			routes[index] = &substationRoute{addresses: addresses, maxUsefulDelay: lifetime - deliveryMargin}
		}
	}
	return routes, problems
}

// CheckGateways returns the error that SetModel would, or that of a new name that does not resolve.
func (s *Socket) CheckGateways(model *grid.Model, logged map[string]string) error {
	_, err := s.resolveGateways(model, logged, s.checkList)
	return err
}

// SetModel accepts and routes the controllers of model. logged holds the gateways that
// were committed with it. An error names the substations that keep their earlier
// routes, if any. Only the goroutine that calls Send may call it.
func (s *Socket) SetModel(model *grid.Model, logged map[string]string) error {
	substations, err := s.resolveGateways(model, logged, s.followList)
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
// none of a substation's datagrams, delivered them late, or failed toward the field, compared with its other gateway.
func (s *Socket) ListSilentGateways() (silent []netip.AddrPort) {
	for _, route := range s.routes.Load().substations {
		for index, address := range route.addresses {
			if route.isFailing(index) && address.GetAddress().IsValid() {
				silent = append(silent, address.GetAddress())
			}
		}
	}
	slices.SortFunc(silent, netip.AddrPort.Compare)
	return slices.Compact(silent)
}

// ListUnresolvedGateways returns, in order, the gateways whose names have failed every lookup so far.
func (s *Socket) ListUnresolvedGateways() (unresolved []string) {
	for _, route := range s.routes.Load().substations {
		for _, name := range route.addresses {
			if name.GetProblem() != nil {
				unresolved = append(unresolved, name.String())
			}
		}
	}
	slices.Sort(unresolved)
	return slices.Compact(unresolved)
}
