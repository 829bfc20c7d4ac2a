package fieldnet

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// resolveGateways returns the gateway of each substation, or nil for those in the
// error. The config's entry for a substation comes first, then logged, then the
// config's default. Each name is resolved once in the life of the socket.
func (s *Socket) resolveGateways(model *grid.Model, logged map[string]string) (gateways []*gateway, problems error) {
	gateways = make([]*gateway, len(model.Substations))
	for index, substation := range model.Substations {
		name := cmp.Or(s.replica.Config.Gateways[substation.ID], logged[substation.ID], s.replica.Config.Gateway)
		if resolved, exists := s.resolvedGateways.Load(name); exists {
			gateways[index] = resolved.(*gateway)
		} else if address, err := net.ResolveUDPAddr("udp", name); err != nil || address.Port == 0 {
			problems = errors.Join(problems, fmt.Errorf("gateway of substation %q is %q: %w", substation.ID, name, cmp.Or(err, errors.New("expected HOST:PORT"))))
		} else {
			gateways[index] = newGateway(address)
			s.resolvedGateways.Store(name, gateways[index])
		}
	}
	return gateways, problems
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
	gateways, err := s.resolveGateways(model, logged)
	// A removed controller keeps its route, since a datagram for it may still be queued.
	var routes []*gateway
	if earlier := s.routes.Load(); earlier != nil {
		routes = slices.Clone(*earlier)
	}
	routes = append(routes, make([]*gateway, max(0, model.GetAddressCount()-len(routes)))...)
	for sw := range model.Switches {
		address := model.GetAddress(grid.SwitchIndex(sw))
		routes[address] = cmp.Or(gateways[model.Switches[sw].Substation], routes[address])
	}
	s.routes.Store(&routes)
	s.filter.growSenders(len(routes))
	return err
}

// getRoute returns the gateway of the controller with that address, or nil.
func (s *Socket) getRoute(address int) *gateway {
	if routes := *s.routes.Load(); address < len(routes) {
		return routes[address]
	}
	return nil
}
