package contact

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// A collector is a plain FIFO. The leader therefore holds messages in its own queues, by
// priority, and passes them on only as fast as the collector transmits them.

// priority orders the messages of one collector.
type priority uint8

// The priorities, lowest first.
const (
	priorityNone priority = iota
	prioritySilentPoll
	priorityOverduePoll
	priorityAnswer
	priorityPoll
	priorityUrgentAnswer
	priorityUrgentPoll
	priorityCommandRepeat
	priorityCommand
	priorityCount
)

const (
	// reportBytes is the usual size of a report on the air.
	reportBytes = 68
	// maxBacklog is the transmission time that the leader lets a collector's queue hold ahead of a message.
	maxBacklog = 5 * time.Millisecond
	// The replies to polls that are not urgent use at most pollShare of a collector, in bursts of up to pollBurst of that rate.
	pollShare = 0.35
	pollBurst = 200 * time.Millisecond
	// An urgent poll waits while the uplink's backlog exceeds maxUrgentBacklog, but at most
	// urgentPollSpacing air times after the last poll. A requested one waits from maxPollBacklog on, and the others at any backlog.
	maxUrgentBacklog  = 200 * time.Millisecond
	maxPollBacklog    = maxUrgentBacklog / 3
	urgentPollSpacing = 4
	// The polls of all silent controllers together are at least silentPollGap apart on average, in bursts of up to silentPollBurst.
	silentPollGap   = 200 * time.Microsecond
	silentPollBurst = time.Second
)

// tokenBucket limits a rate. Its tokens are measured in time.
type tokenBucket struct{ fullAt time.Duration }

func (b *tokenBucket) spendTokens(now, cost time.Duration) { b.fullAt = max(b.fullAt, now) + cost }

// collector is the leader's model of one substation's radio collector.
type collector struct {
	// Each Flush reads the first fields of every collector whose messages wait, so they are adjacent.
	isBusy bool
	// queuedMask has a bit for each of queues that is not empty, and staleMask for each that may list a contact whose
	// priority is another.
	queuedMask, staleMask uint16
	downlink, polls       tokenBucket
	uplink                uplinkQueue
	// A restoration is probably using the collector until activeUntil.
	activeUntil time.Duration
	// polledAt is when the last poll left.
	polledAt time.Duration
	// byteTime is the air time of one byte.
	byteTime  time.Duration
	heartbeat time.Duration
	probedAt  time.Duration
	// directStatusAt is when a status last came through it. The backhaul counts as lost some time after that.
	directStatusAt time.Duration
	isBackhaulLost bool
	// routedByteTime is the least byteTime while routes replace the backhaul, or 0.
	routedByteTime time.Duration
	routeReviewAt  time.Duration
	// answeredAt is when one of its controllers last answered a poll or a command.
	answeredAt                   time.Duration
	controllerCount, silentCount int
	// silenceEndedAt is when one of its controllers last stopped being silent, or state.Never.
	silenceEndedAt time.Duration
	// Until lossyUntil, its links are known to lose so much that silence rules out no working one.
	lossyUntil time.Duration
	queues     [priorityCount][]grid.SwitchIndex
}

func newCollectors(config Config, now time.Duration) []collector {
	collectors := make([]collector, len(config.Model.Substations))
	for i := range collectors {
		collectors[i].controllerCount = config.Links.CountControllers(grid.SubstationIndex(i))
		collectors[i].answeredAt, collectors[i].directStatusAt, collectors[i].probedAt = now, now, state.Never
		collectors[i].silenceEndedAt = state.Never
	}
	return collectors
}

func (m *Manager) getCollector(sw grid.SwitchIndex) *collector {
	return &m.collectors[m.Model.GetSubstation(sw)]
}

// queueMessage queues one message to sw, or raises the priority of the queued one. Its content is decided when it leaves.
func (m *Manager) queueMessage(sw grid.SwitchIndex, p priority) {
	c, collector := m.getContact(sw), m.getCollector(sw)
	if p <= c.priority {
		return
	}
	s := m.getShard(sw)
	s.queuedCount++
	collector.queuedMask, collector.staleMask = collector.queuedMask|1<<p, collector.staleMask|1<<c.priority
	c.priority, collector.queues[p], s.drainAt = p, append(collector.queues[p], sw), m.now
	if !collector.isBusy {
		collector.isBusy, s.busyCollectors = true, append(s.busyCollectors, collector)
	}
}

func (m *Manager) drainCollectors(s *shard) {
	s.drainAt = noDeadline
	busy := s.busyCollectors[:0]
	for _, collector := range s.busyCollectors {
		dueAt := m.drainCollector(s, collector)
		if collector.isBusy = dueAt != noDeadline; collector.isBusy {
			busy, s.drainAt = append(busy, collector), min(s.drainAt, dueAt)
		}
	}
	s.busyCollectors = busy
}

// drainCollector sends the queued messages for which there is bandwidth. It returns when the next can leave, or noDeadline.
func (m *Manager) drainCollector(s *shard, collector *collector) time.Duration {
	dueAt := noDeadline
	for p := priorityCommand; p > priorityNone; p-- {
		if collector.queuedMask&(1<<p) == 0 {
			continue
		}
		if allowedAt := m.getAllowedTime(s, collector, p); allowedAt > m.now && collector.staleMask&(1<<p) == 0 {
			dueAt = min(dueAt, allowedAt)
			continue
		}
		queue := collector.queues[p]
		for ; len(queue) > 0; queue = queue[1:] {
			if m.getContact(queue[0]).priority != p {
				continue
			}
			if allowedAt := m.getAllowedTime(s, collector, p); allowedAt > m.now {
				dueAt = min(dueAt, allowedAt)
				break
			}
			m.getContact(queue[0]).priority = priorityNone
			m.sendMessage(queue[0])
		}
		if len(queue) == 0 {
			queue = collector.queues[p][:0]
			collector.queuedMask, collector.staleMask = collector.queuedMask&^(1<<p), collector.staleMask&^(1<<p)
		}
		collector.queues[p] = queue
	}
	return dueAt
}

// getAllowedTime returns the earliest time at which a message of priority p may leave.
func (m *Manager) getAllowedTime(s *shard, collector *collector, p priority) time.Duration {
	allowedAt := collector.downlink.fullAt - maxBacklog
	switch p {
	case priorityCommand:
		return m.now
	case priorityUrgentPoll:
		return max(allowedAt, min(collector.uplink.fullAt-maxUrgentBacklog, collector.polledAt+urgentPollSpacing*reportBytes*collector.byteTime))
	case priorityPoll:
		return max(allowedAt, collector.uplink.fullAt-maxPollBacklog, collector.polls.fullAt-pollBurst)
	case priorityOverduePoll:
		return max(allowedAt, collector.uplink.fullAt, collector.polls.fullAt-pollBurst, collector.activeUntil)
	case prioritySilentPoll: // Half of the burst is kept for controllers that are likely to answer.
		return max(allowedAt, collector.uplink.fullAt, collector.polls.fullAt-pollBurst/2, s.silentPolls.fullAt-silentPollBurst)
	}
	return allowedAt
}
