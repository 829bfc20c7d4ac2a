package contact

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// A heartbeat enters the collector's queue whatever else waits there. Where heartbeats cannot keep
// the states fresh anyway, they are therefore rare, and the leader polls instead while the uplink is idle.

const (
	// RefreshAge is the age of a status at which its controller is polled under such a collector.
	RefreshAge = 3500 * time.Millisecond
	// For queriedTime after a query about a switch, those polls precede the others.
	queriedTime = 10 * time.Second
)

var (
	xRefresh = fieldlink.GetSetting("REFRESH", 1)
	xYield   = fieldlink.GetSetting("YIELD", 1)
	xShare   = fieldlink.GetSetting("SHARE", 0.55)
)

// HandleQuery notes that an operator has asked for the position of sw.
func (m *Manager) HandleQuery(sw grid.SwitchIndex) {
	c := &m.contacts[sw]
	if c.queriedUntil = m.now + queriedTime; c.isPolling {
		m.markDue(sw)
	} else if link := m.Links.Link(sw); link.ReceivedAt != state.Never && m.now-link.ReceivedAt >= RefreshAge {
		m.startPolling(sw, 0)
	} else if link.ReceivedAt != state.Never {
		m.overdueAt[sw] = min(m.overdueAt[sw], link.ReceivedAt+RefreshAge)
	}
}

// getRefreshDelay returns the time after a status of sw at which it is polled for the next.
func (m *Manager) getRefreshDelay(sw grid.SwitchIndex) time.Duration {
	if fieldlink.IsPolled(m.getCollector(sw).heartbeat) && (xRefresh > 0 || m.now < m.contacts[sw].queriedUntil) {
		return RefreshAge
	}
	return m.getHeartbeatGap(sw)
}

// getPollShare returns the share of a collector that the replies to polls that are not urgent may use.
func (c *collector) getPollShare() float64 {
	if fieldlink.IsPolled(c.heartbeat) {
		return xShare
	}
	return pollShare
}
