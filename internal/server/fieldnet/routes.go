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
func (s *Socket) resolveGateways(model *grid.Model, logged map[string]string) (gateways []*net.UDPAddr, problems error) {
	gateways = make([]*net.UDPAddr, len(model.Substations))
	for index, substation := range model.Substations {
		name := cmp.Or(s.replica.Config.Gateways[substation.ID], logged[substation.ID], s.replica.Config.Gateway)
		if resolved, exists := s.resolvedGateways.Load(name); exists {
			gateways[index] = resolved.(*net.UDPAddr)
		} else if gateway, err := net.ResolveUDPAddr("udp", name); err != nil || gateway.Port == 0 {
			problems = errors.Join(problems, fmt.Errorf("gateway of substation %q is %q: %w", substation.ID, name, cmp.Or(err, errors.New("expected HOST:PORT"))))
		} else {
			gateways[index] = gateway
			s.resolvedGateways.Store(name, gateway)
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
	var routes []*net.UDPAddr
	if earlier := s.routes.Load(); earlier != nil {
		routes = slices.Clone(*earlier)
	}
	routes = append(routes, make([]*net.UDPAddr, max(0, model.GetAddressCount()-len(routes)))...)
	for sw := range model.Switches {
		address := model.GetAddress(grid.SwitchIndex(sw))
		routes[address] = cmp.Or(gateways[model.Switches[sw].Substation], routes[address])
	}
	s.routes.Store(&routes)
	s.filter.growSenders(len(routes))
	return err
}

// getRoute returns the gateway of the controller with that address, or nil.
func (s *Socket) getRoute(address int) *net.UDPAddr {
	if routes := *s.routes.Load(); address < len(routes) {
		return routes[address]
	}
	return nil
}
