package contact

import (
	"time"

	"golang.org/x/sys/cpu"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/util/prefetch"
)

// shard holds the pending work of the substations of one telemetry shard. While the shards run
// concurrently, each changes only itself and its own contacts and collectors.
type shard struct {
	received, updates, due []grid.SwitchIndex
	timers                 timerHeap
	// deadSided holds those of received whose status shows a dead side.
	deadSided []grid.SwitchIndex
	// changedCurrents holds those of received whose current differs from that of the status before.
	changedCurrents []grid.SwitchIndex
	// busyCollectors have queued messages, of which the first is due at drainAt.
	busyCollectors []*collector
	drainAt        time.Duration
	// queuedCount counts the messages queued since the last Flush.
	queuedCount int
	// silentPolls bounds the polls of the shard's silent controllers together.
	silentPolls tokenBucket
	// message is reused, so that sending does not allocate.
	message fieldlink.Downlink
	// shared holds the messages that are sent after the shards have run, since they are logged or may use other shards' collectors.
	shared []sharedMessage
	// These are not yet in Config.Counters.
	pollCount, silenceCount, lostBackhaulCount uint64
	_                                          cpu.CacheLinePad
}

// sharedMessage is a command, a poll with detours, or any message that takes a route.
type sharedMessage struct {
	fieldlink.Downlink
	sw                     grid.SwitchIndex
	detourCount, byteCount int
	isFirstCopy            bool
}

func (m *Manager) getShard(sw grid.SwitchIndex) *shard { return &m.shards[m.Links.GetShard(sw)] }

// runShards calls run for each shard, on as many workers as the sum of countWork repays.
func (m *Manager) runShards(countWork func(*shard) int, run func(*Manager, *shard)) {
	workCount := 0
	for index := range m.shards {
		workCount += countWork(&m.shards[index])
	}
	if pool := m.Workers.LimitSize(workCount / telemetry.StatusesPerWorker); pool > 1 {
		pool.RunTasks(len(m.shards), func(_, index int) { run(m, &m.shards[index]) })
		return
	}
	for index := range m.shards {
		run(m, &m.shards[index])
	}
}

// prefetchDistance is how many statuses ahead of the present one memory is loaded.
const prefetchDistance = 4

func (m *Manager) beginShard(s *shard) {
	for index, sw := range s.received {
		if index+prefetchDistance < len(s.received) {
			next := s.received[index+prefetchDistance]
			prefetch.LoadObject(m.Draft.Switch(next))
			prefetch.LoadObject(&m.overdueAt[m.Model.GetControllerIndex(next)])
		}
		m.takeStatus(sw)
		if m.Links.Link(sw).Status.Live != [2]bool{true, true} {
			s.deadSided = append(s.deadSided, sw)
		}
		if c, currentA := m.getContact(sw), m.Links.Link(sw).Status.CurrentA; c.currentA != currentA {
			c.currentA, s.changedCurrents = currentA, append(s.changedCurrents, sw)
		}
	}
	s.received = s.received[:0]
	m.runTimers(s)
}

// countFlushWork estimates the work of flushShard in statuses, each of which costs about a quarter of a message.
func (m *Manager) countFlushWork(s *shard) int {
	count := len(s.due) + s.queuedCount
	if s.drainAt <= m.now {
		count += len(s.busyCollectors)
	}
	return 4 * count
}

func (m *Manager) flushShard(s *shard) {
	for i := 0; i < len(s.due); i++ {
		m.serviceContact(s.due[i])
		m.getContact(s.due[i]).isDue = false
	}
	s.due, s.queuedCount = s.due[:0], 0
	if s.drainAt <= m.now {
		m.drainCollectors(s)
	}
}

// finishShard does the part of a shard's Flush that cannot run concurrently.
func (m *Manager) finishShard(s *shard) {
	for index := range s.shared {
		message := &s.shared[index]
		if message.isFirstCopy {
			m.Logger.Info(MessageCommandSent, "switch", m.Model.Switches[message.sw].ID, "epoch", message.Command.Epoch)
		}
		var detours []Detour
		if m.getCollector(message.sw).isBackhaulLost {
			detours = m.routeMessage(message)
		} else if message.UsesDetours {
			detours = m.chooseDetours(message.sw, message.detourCount, message.byteCount)
		}
		m.Field.Send(message.sw, &message.Downlink, detours...)
	}
	if s.pollCount > 0 {
		m.Counters["poll_sent"] += s.pollCount
	}
	if s.silenceCount > 0 {
		m.Counters["controller_silent"] += s.silenceCount
	}
	if s.lostBackhaulCount > 0 {
		m.Counters["backhaul_lost"] += s.lostBackhaulCount
	}
	s.shared, s.pollCount, s.silenceCount, s.lostBackhaulCount = s.shared[:0], 0, 0, 0
}

// PrefetchContact starts to load what HandleStatus will need for sw.
func (m *Manager) PrefetchContact(sw grid.SwitchIndex) { prefetch.LoadObject(m.getContact(sw)) }
