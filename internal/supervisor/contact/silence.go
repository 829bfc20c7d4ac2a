package contact

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// A controller is silent once it has left a poll or a command unanswered, counted from the time at which
// that was sent. Silence decides only what to wait for, and which of two safe closes to choose.

const (
	// The silence timeout is the longer of these, plus one and a half burst times.
	minSilenceTimeout = 400 * time.Millisecond
	silenceRoundTrips = 2
	// It also takes minAttemptCount attempts, the last of them a round trip ago.
	minAttemptCount = 3
	// maxAnswerDelay is the slowest answer that shows a usable link, unless the silence timeout is longer.
	maxAnswerDelay = 1500 * time.Millisecond
	// UnreachableDelay is how long a controller must have been silent before a working link is ruled out.
	UnreachableDelay = 2 * time.Second
	// No link of a collector is ruled out within lossyDuration of a status that ended a long silence.
	lossyDuration = 10 * time.Second

	// Heartbeats are checked every sweepInterval. A sweep starts at most maxPollsPerSweep polls,
	// unless it would then take more than maxSweepsPerRound to poll every controller, as after a failover.
	maxSweepsPerRound = 40
	sweepInterval     = 100 * time.Millisecond
	maxPollsPerSweep  = 10_000
	// stallTime without a Begin means that the leader was paused or busy.
	stallTime = sweepInterval * 5 / 2
)

// IsSilent reports that plans should go around the controller of sw, or that it has none. It changes only in Begin.
func (m *Manager) IsSilent(sw grid.SwitchIndex) bool { return m.isSilent[sw] }

// MayBeSilent is IsSilent, but also holds while no status has arrived since the election, or since the return of the collector restarted the silence timeout.
func (m *Manager) MayBeSilent(sw grid.SwitchIndex) bool {
	c, link := m.getContact(sw), m.Links.Link(sw)
	return c.isSilent || !link.IsHeard() || link.ReceivedAt < max(m.since, c.silenceResetAt)
}

// GetSilentSince returns when a controller last became or stopped being silent, or state.Never for a switch with no controller.
func (m *Manager) GetSilentSince(sw grid.SwitchIndex) time.Duration {
	return m.getContact(sw).silentSince
}

// GetUnreachableTime returns the time from which the silence of a controller rules out a working link.
func (m *Manager) GetUnreachableTime(sw grid.SwitchIndex) time.Duration {
	return max(m.getContact(sw).silentSince+UnreachableDelay, m.getCollector(sw).lossyUntil)
}

// observeStatusGap notes a status that ends a long silence, which shows that a link can seem unreachable and yet work.
func (m *Manager) observeStatusGap(sw grid.SwitchIndex) {
	c := m.getContact(sw)
	if c.isSilent && m.now-max(c.statusAt, m.since) > m.GetHeartbeatTimeout(sw) {
		m.getCollector(sw).lossyUntil = m.now + lossyDuration
	}
	c.statusAt = m.now
}

// GetHeartbeatTimeout returns the longest gap that a working link leaves between statuses.
func (m *Manager) GetHeartbeatTimeout(sw grid.SwitchIndex) time.Duration {
	return m.getHeartbeatGap(sw) + sweepInterval + m.getSilenceTimeout(sw)
}

// getHeartbeatGap returns the time after a status at which the next heartbeat counts as lost.
func (m *Manager) getHeartbeatGap(sw grid.SwitchIndex) time.Duration {
	return m.getCollector(sw).heartbeat + max(m.Links.RoundTrip(sw)*5/2, m.GetBurstTime(sw))
}

// getReplyTimeout returns the time after which a message or its reply has probably been lost.
func (m *Manager) getReplyTimeout(sw grid.SwitchIndex) time.Duration {
	return 2*m.Links.RoundTrip(sw) + m.GetBurstTime(sw) + m.inputDelay
}

func (m *Manager) getSilenceTimeout(sw grid.SwitchIndex) time.Duration {
	return max(minSilenceTimeout, silenceRoundTrips*m.Links.RoundTrip(sw)) + m.GetBurstTime(sw)*3/2 + m.inputDelay
}

func (m *Manager) getMaxAnswerDelay(sw grid.SwitchIndex) time.Duration {
	return max(maxAnswerDelay+m.inputDelay, m.getSilenceTimeout(sw))
}

// getSilenceDeadline returns when the controller becomes silent unless it answers, or noDeadline.
func (m *Manager) getSilenceDeadline(sw grid.SwitchIndex) time.Duration {
	c := m.getContact(sw)
	if c.attemptCount < m.getMinAttemptCount(sw) || c.isSilent {
		return noDeadline
	}
	return max(max(c.firstAttemptAt, m.resumedAt)+m.getSilenceTimeout(sw), c.lastCountedAt+m.Links.RoundTrip(sw)+m.GetBurstTime(sw)+m.inputDelay)
}

func (m *Manager) setSilent(sw grid.SwitchIndex, isSilent bool) {
	c := m.getContact(sw)
	if c.isSilent == isSilent {
		return
	}
	m.addUpdate(sw)
	if c.isSilent, m.isSilent[sw], c.silentSince = isSilent, isSilent, m.now; isSilent {
		m.getShard(sw).silenceCount++
		m.getCollector(sw).silentCount++
	} else {
		m.getCollector(sw).silentCount--
		m.getCollector(sw).silenceEndedAt = m.now
	}
}

// inheritSilence starts the controller of sw as silent, and has it polled in the first sweep. Its last status would
// otherwise count as that of a sensor in contact, until the silence timeout has passed again.
func (m *Manager) inheritSilence(sw grid.SwitchIndex) {
	c := m.getContact(sw)
	c.isSilent, m.isSilent[sw], c.silentSince = true, true, m.now-1 // The silence has not changed in this step.
	m.getCollector(sw).silentCount++
	m.setOverdueTime(sw, m.now)
}

// observeCollectorAnswer detects a collector that works again, and gives all of its controllers a new
// timeout. Otherwise the first to answer would be planned around the others, which answer moments later.
func (m *Manager) observeCollectorAnswer(sw grid.SwitchIndex) {
	collector, c := m.getCollector(sw), m.getContact(sw)
	hasReturned := c.isSilent && collector.answeredAt < c.silentSince && 2*collector.silentCount > collector.controllerCount
	if collector.answeredAt = m.now; !hasReturned {
		return
	}
	for _, other := range m.Model.Substations[m.Model.GetSubstation(sw)].Switches {
		if c := m.getContact(other); c.isSilent && m.Model.HasController(other) {
			c.firstAttemptAt, c.attemptCount, c.nextAttemptAt = state.Never, 0, m.now
			m.setOverdueTime(other, m.now+m.getHeartbeatGap(other))
			if m.setSilent(other, false); other != sw {
				c.silenceResetAt = m.now
			}
			m.markDue(other)
		}
	}
}

func (m *Manager) setOverdueTime(sw grid.SwitchIndex, overdueAt time.Duration) {
	m.overdueAt[m.Model.GetControllerIndex(sw)] = overdueAt
}

// advanceOverdueTime has a sweep poll the controller of sw from overdueAt on, or earlier.
func (m *Manager) advanceOverdueTime(sw grid.SwitchIndex, overdueAt time.Duration) {
	m.setOverdueTime(sw, min(m.overdueAt[m.Model.GetControllerIndex(sw)], overdueAt))
}

// pollOverdueHeartbeats polls the controllers whose heartbeat was lost. After a failover, that also redirects them.
func (m *Manager) pollOverdueHeartbeats() {
	if m.now < m.sweepAt {
		return
	}
	if m.sweepAt = m.now + sweepInterval; m.now-m.resumedAt < stallTime {
		return
	}
	m.reviewBackhauls()
	start, count, limit, pollCount := m.sweepStart, len(m.overdueAt), m.now-m.inputDelay, 0
	for _, span := range [2][2]int{{start, count}, {0, start}} {
		for offset, overdueAt := range m.overdueAt[span[0]:span[1]] {
			if overdueAt > limit {
				continue
			}
			m.sweepStart = span[0] + offset
			m.pollOverdueController(m.Model.Controllers[m.sweepStart])
			if pollCount++; pollCount == max(maxPollsPerSweep, count/maxSweepsPerRound) {
				return
			}
		}
	}
}

// pollOverdueController polls sw until it answers or, if it is already silent, once. Heartbeats
// take no detour, so only a poll finds a controller whose peers work again while its uplink does not.
func (m *Manager) pollOverdueController(sw grid.SwitchIndex) {
	m.setOverdueTime(sw, noDeadline)
	if c := m.getContact(sw); c.isSilent {
		m.queueAnswer(sw, prioritySilentPoll)
	} else {
		c.neededUntil = max(c.neededUntil, m.now+neededTime)
		m.startPolling(sw, 0)
	}
}
