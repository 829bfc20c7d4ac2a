package contact

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// A substation's backhaul is lost while none of its statuses arrives directly. Each message to one of its controllers
// then also takes a route, through a peer that is in contact. That peer has a working collector or a route of its own,
// so the routes grow as trees from the ties to other substations. Each report names the next hop of its controller.
// The leader keeps no other record of the trees, so a new leader has them too.

const (
	// The controller through whose uplink routes leave is their exit. Its radio carries them in both directions, with
	// the headers of the forwards, so each byte of a report or a poll may use exitByteTime of a radio of 64 kbit/s.
	exitByteTime = 300 * time.Microsecond
	// The routes use at most one part in exitCollectorDivisor of what another collector could carry.
	exitCollectorDivisor = 2
	// routeReviewInterval is how often the load of the exits is counted.
	routeReviewInterval = time.Second
	// The first presentRouteAttempts of a poll or a command keep the controller's route.
	presentRouteAttempts = 2
)

// observeBackhaul takes the newest status of sw. One that came directly ends the loss of its backhaul.
func (m *Manager) observeBackhaul(sw grid.SwitchIndex) {
	if collector := m.getCollector(sw); !m.Links.Link(sw).Flags.Has(fieldlink.FlagDetour) {
		if collector.directStatusAt = m.now; collector.isBackhaulLost {
			m.setBackhaulLost(sw, false)
		}
	}
}

// observeRoute follows checkAnswer for the newest status of sw.
func (m *Manager) observeRoute(sw grid.SwitchIndex) {
	c, hasRoute := m.getContact(sw), m.Links.Link(sw).Route.IsSet()
	wasRouted := c.isRouted
	switch c.isRouted = hasRoute && !c.isSilent; {
	case !hasRoute:
	case !m.getCollector(sw).isBackhaulLost:
		if m.now-c.sentAt >= m.getReplyTimeout(sw) {
			m.queueAnswer(sw, priorityAnswer) // Its schedule has no route.
		}
	case c.isSilent:
		m.retrySilent(sw)
	case !wasRouted || c.silentSince == m.now:
		// Its peers can now have routes through it. Those of other substations may belong to another shard.
		for _, peer := range m.listGrantPeers(sw) {
			if m.getCollector(peer) == m.getCollector(sw) && m.IsSilent(peer) {
				m.retrySilent(peer)
			}
		}
	}
}

// retrySilent polls a silent controller as often as a needed one, since a single attempt over several hops often fails.
func (m *Manager) retrySilent(sw grid.SwitchIndex) {
	c := m.getContact(sw)
	if m.now >= c.neededUntil {
		c.nextAttemptAt = m.now
	}
	c.routeExpectedUntil = m.now + neededTime
	c.neededUntil, c.isPolling = max(c.neededUntil, c.routeExpectedUntil), true
	m.markDue(sw)
}

// reviewBackhauls marks the substations from which no status has come directly
// for longer than a working link allows, and paces the routes of the marked ones.
func (m *Manager) reviewBackhauls() {
	for index := range m.collectors {
		collector, switches := &m.collectors[index], m.Model.Substations[index].Switches
		switch gap := m.now - collector.directStatusAt; {
		case collector.isBackhaulLost:
			if m.now >= collector.routeReviewAt {
				collector.routeReviewAt = m.now + routeReviewInterval
				m.paceRoutes(switches)
			}
		case collector.controllerCount > 0 && gap > collector.heartbeat && gap > m.GetHeartbeatTimeout(switches[0]):
			m.setBackhaulLost(switches[0], true)
			for _, sw := range switches {
				if m.Model.HasController(sw) {
					m.advanceOverdueTime(sw, m.now) // The poll brings its route.
				}
			}
		}
	}
}

// paceRoutes treats the collector of switches as so narrow that their routes fit the busiest exit and its collector.
// It never widens during one loss, since each new period has the controllers redraw the times of their heartbeats.
func (m *Manager) paceRoutes(switches []grid.SwitchIndex) {
	exitLoads, collectorLoads := map[grid.SwitchIndex]time.Duration{}, map[*collector]time.Duration{}
	var highest time.Duration
	for _, sw := range switches {
		if route := m.traceRoute(sw, m.getNextHop(sw)); route != nil {
			exit, collector := route[0], m.getCollector(route[0])
			exitLoads[exit] += exitByteTime
			collectorLoads[collector] += exitCollectorDivisor * collector.byteTime
			highest = max(highest, exitLoads[exit], collectorLoads[collector])
		}
	}
	collector := m.getCollector(switches[0])
	collector.routedByteTime = max(collector.routedByteTime, highest/time.Duration(collector.controllerCount))
	m.updateBandwidth(switches[0])
}

// resumeRoutes takes the backhaul of sw as lost at the start of a term, if its controller already has a route.
func (m *Manager) resumeRoutes(sw grid.SwitchIndex) {
	link := m.Links.Link(sw)
	if link.Route.IsSet() && link.Flags.Has(fieldlink.FlagDetour) && !m.getCollector(sw).isBackhaulLost {
		m.setBackhaulLost(sw, true)
	}
}

// setBackhaulLost sets the state of the backhaul of the substation of sw.
func (m *Manager) setBackhaulLost(sw grid.SwitchIndex, isLost bool) {
	collector := m.getCollector(sw)
	collector.isBackhaulLost, collector.routedByteTime = isLost, 0
	if m.updateBandwidth(sw); isLost {
		m.getShard(sw).lostBackhaulCount++
	}
}

// traceRoute returns the detour to sw through nextHop and the routes that
// the controllers have reported, or nil if it does not reach a working collector.
func (m *Manager) traceRoute(sw, nextHop grid.SwitchIndex) Detour {
	var detour Detour
	for hop := nextHop; hop != grid.None && hop != sw && !m.IsSilent(hop) && len(detour) < fieldlink.MaxRouteHops; {
		if detour = append(detour, hop); !m.getCollector(hop).isBackhaulLost {
			slices.Reverse(detour)
			return detour
		}
		hop = m.getNextHop(hop)
	}
	return nil
}

// getNextHop returns the switch whose controller that of sw has reported as its next hop, or grid.None.
func (m *Manager) getNextHop(sw grid.SwitchIndex) grid.SwitchIndex {
	if route := m.Links.Link(sw).Route; route.IsSet() {
		return m.Model.FindSwitchAt(route.NextHop.Index())
	}
	return grid.None
}

// routeMessage returns the route of a message to a controller whose backhaul is
// lost, if there is one. It charges that to its collector, and puts it in the schedule.
func (m *Manager) routeMessage(message *sharedMessage) []Detour {
	route := m.chooseRoute(message.sw, message.Poll || message.Command.Epoch != 0)
	if route == nil {
		return nil
	}
	exit := m.getCollector(route[0])
	exit.downlink.spendTokens(m.now, time.Duration(message.byteCount+len(route)*forwardBytes)*exit.byteTime)
	if message.Schedule.Heartbeat != 0 {
		nextHop := fieldlink.ControllerAddress(m.Model.GetAddress(route.getLastHop()))
		message.Schedule.Route = fieldlink.Route{NextHop: nextHop, HopCount: uint8(len(route))}
	}
	// A controller may have no route, or no key for its next hop. Its reply then retraces the last hop.
	message.UsesDetours = m.IsSilent(message.sw) || m.getNextHop(message.sw) != route.getLastHop()
	return []Detour{route}
}

// chooseRoute returns the route of the next message to sw, or nil. The present one has worked, so it takes the first
// attempts, and all then take turns. Only an acknowledgement, whose loss costs a poll, tries a shorter one before that.
func (m *Manager) chooseRoute(sw grid.SwitchIndex, isAttempt bool) Detour {
	var routes []Detour
	for _, peer := range m.listGrantPeers(sw) {
		if route := m.traceRoute(sw, peer); route != nil {
			routes = append(routes, route)
		}
	}
	if len(routes) == 0 {
		return nil
	}
	getCost := func(route Detour) int {
		switch {
		case route.getLastHop() != m.getNextHop(sw):
			return 2 * len(route)
		case isAttempt:
			return 0
		}
		return 2*len(route) - 1
	}
	slices.SortStableFunc(routes, func(a, b Detour) int { return cmp.Compare(getCost(a), getCost(b)) })
	if !isAttempt {
		return routes[0]
	}
	return routes[max(int(m.getContact(sw).attemptCount)-presentRouteAttempts, 0)%len(routes)]
}

// getMinAttemptCount returns how many attempts must go unanswered before sw is silent. Each hop can lose one.
func (m *Manager) getMinAttemptCount(sw grid.SwitchIndex) int32 {
	return minAttemptCount + int32(m.Links.Link(sw).GetHopCount())
}
