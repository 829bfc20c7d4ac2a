// Package contact is the leader's side of the radio link. It acknowledges reports, polls,
// sends commands and grants within each collector's bandwidth, and decides which controllers
// are silent. It reads the replicated state, and never changes it.
//
// The leader calls Begin, makes its decisions, and then calls Flush.
package contact

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/util/memory"
	"fenmark.example/fenmark/internal/util/planted"
	"fenmark.example/fenmark/internal/util/workers"
)

// noDeadline is later than every event.
const noDeadline = time.Duration(math.MaxInt64)

// Field is the radio link to the controllers.
type Field interface {
	// Send transmits message, after adding the replica's clock, and a copy through each of detours. It retains neither.
	// Calls for different telemetry shards may be concurrent, unless they have a command or a detour. So may those of GetPeer.
	Send(sw grid.SwitchIndex, message *fieldlink.Downlink, detours ...Detour)
	// GetPeer returns how holder addresses and authenticates peer.
	GetPeer(holder, peer grid.SwitchIndex) *fieldpb.Peer
	// GetKeyringDigest identifies the keyring from which GetPeer derives its keys.
	GetKeyringDigest() uint64
}

// Settings describes the field equipment.
type Settings struct {
	// CollectorKbitS is the bandwidth of one substation's radio collector, each way. A much lower measured one replaces it.
	CollectorKbitS float64
	// SenseTime is the longest sensing delay. OpenTime and CloseTime apply to a switch with no times of its own.
	SenseTime, OpenTime, CloseTime time.Duration
	// MaxSequenceTime bounds every reclosing sequence in which no reclose holds. It is 0 if no switch recloses.
	MaxSequenceTime time.Duration
}

// Config connects a Manager to its leader.
type Config struct {
	Model *grid.Model
	// Draft is Committed with the leader's uncommitted changes.
	Committed, Draft *state.State
	Links            *telemetry.Table
	Field            Field
	Settings         Settings
	// Counters counts rare events by name.
	Counters map[string]uint64
	Logger   *slog.Logger
	// History is the id of the history to which Term belongs, or 0.
	Term, History uint64
	Workers       workers.Pool
	Tables        *memory.Recycler
	// MinRecoveryTime is the least time from a replica's restart to an unproved vote of it.
	MinRecoveryTime time.Duration
	// IsEntryLost reports that the log lacks a committed entry. Concurrent calls of it are safe.
	IsEntryLost func(term, index, history uint64) bool
	// InitialWitnesses is the set of witnesses of a log that has logged none.
	InitialWitnesses []uint32
}

// contact is the exchange with one controller.
type contact struct {
	// statusAt is when its last status was taken.
	statusAt time.Duration
	// silenceResetAt is when the return of its collector last ended its silence.
	silenceResetAt time.Duration
	// sentAt is when the last message left, and firstAttemptAt when the oldest unanswered poll or command did. Each may be state.Never.
	sentAt, firstAttemptAt time.Duration
	// changeCount is the link's ChangeCount that the leader has been told of.
	changeCount uint32
	// currentA is that of the last status taken in this term.
	currentA uint32
	// isRequested makes the next status an update. isPolling has polls sent until one is answered.
	isRequested, isPolling bool
	// wasRequested is isRequested as of the newest status.
	wasRequested bool
	// hasChanged means that the newest status differs from the previous one.
	hasChanged bool
	// isUrgent puts those polls ahead of the others.
	isUrgent    bool
	isSilent    bool
	needsAnswer bool
	// isRouted means that the last status taken in this term named a route, and left it in contact.
	isRouted bool
	// needsWitness makes polls ask for a saved witness.
	needsWitness bool
	// isReceived, hasUpdate and isDue mark membership of the Manager's lists.
	isReceived, hasUpdate, isDue bool
	// flags accumulates those of the reports since the last Begin.
	flags fieldlink.Flags
	// priority is the collector's queue that holds the contact, or priorityNone.
	priority priority
	// attemptCount counts the polls or the copies of a command since the last answer.
	attemptCount int32
	// burstSize caches getBurstSize, which every status needs.
	burstSize int32
	// nextAttemptAt is when the next of them is due, and timerAt is the contact's earliest entry in the timers.
	nextAttemptAt, timerAt time.Duration
	silentSince            time.Duration
	// lastCountedAt is when the last of the first getMinAttemptCount attempts was sent.
	lastCountedAt time.Duration
	// A silent controller is asked often until neededUntil.
	neededUntil time.Duration
	// Until routeExpectedUntil a silent controller is likely to answer over a route, which raises its polls' priority.
	routeExpectedUntil time.Duration
	// requestDueAt is when a requested status is polled for. Until then, a poll has only the priority of a lost heartbeat.
	requestDueAt time.Duration
	// savedWitness is the highest log index that the controller has reported as on its disk.
	savedWitness uint64
	// grantVersion is that of the committed grant for as long as the highest of all is maxGrantVersion.
	grantVersion, maxGrantVersion uint64
	// sentGrantVersion is that of the last grant sent.
	sentGrantVersion uint64
	// higherVersion is nil unless the controller reports a version above that of the committed grant.
	higherVersion *higherVersion
	// answeredSequence is the sequence of the last acknowledgement.
	answeredSequence uint64
	// epoch is the command being sent, and cancelledEpoch the last that was cancelled.
	epoch, cancelledEpoch uint64
	isAccepted            bool
	// The command of epoch was not sent before this local time and this wall time.
	sendableAt     time.Duration
	sendableWallMS int64
	peerCache      peerCache
}

// Manager runs the exchanges of one term.
type Manager struct {
	Config
	wallMS int64
	now    time.Duration
	since  time.Duration // the start of the term
	// resumedAt is the end of the last interval in which the leader took in no statuses.
	resumedAt                 time.Duration
	commitLatency, inputDelay time.Duration
	// areBreakersPrompt is the argument of SetBreakersPrompt.
	areBreakersPrompt bool
	minMatch          uint64
	// announcedGrantVersion is the highest committed grant version whose controllers have been scheduled for a poll.
	announcedGrantVersion uint64
	// peerEpoch is above 0, and rises with each change of the peers of any grant.
	peerEpoch uint32

	// contacts is indexed by grid.Model.GetControllerIndex, and so is overdueAt. Nothing changes the last contact.
	contacts []contact
	// isSilent repeats contact.isSilent by switch. It is dense, since every walk of a plan reads it.
	isSilent []bool
	// overdueAt holds when each controller's next heartbeat counts as lost. It is dense, since sweeps scan it.
	overdueAt  []time.Duration
	sweepAt    time.Duration
	sweepStart int
	collectors []collector // by substation
	shards     []shard
	// updates, deadSided and changedCurrents join those of the shards.
	updates, deadSided, changedCurrents []grid.SwitchIndex
	witnessRounds                       witnessRounds
}

// NewManager starts a term. The first Begin returns every switch whose status is ahead of the log.
func NewManager(config Config, now time.Duration) *Manager {
	count := len(config.Model.Controllers)
	m := &Manager{
		Config: config, now: now, since: now, resumedAt: state.Never, sweepAt: now, announcedGrantVersion: config.Committed.GetMaxGrantVersion(),
		contacts:   memory.MakeSlice[contact](config.Tables, count+1),
		isSilent:   memory.RepeatValue(config.Tables, true, len(config.Model.Switches)),
		overdueAt:  memory.MakeSlice[time.Duration](config.Tables, count),
		collectors: newCollectors(config, now),
		peerEpoch:  1,
	}
	m.contacts[count] = contact{isSilent: true, silentSince: state.Never, firstAttemptAt: state.Never}
	m.shards = slices.Repeat([]shard{{drainAt: noDeadline}}, config.Links.ShardCount)
	m.Workers.RunTasks(len(m.shards), func(_, shardIndex int) {
		for _, substation := range m.Model.Substations {
			if switches := substation.Switches; len(switches) > 0 && m.Links.GetShard(switches[0]) == shardIndex {
				m.updateBandwidth(switches[0])
				for _, sw := range switches {
					if m.Model.HasController(sw) {
						m.startContact(sw)
					}
				}
			}
		}
	})
	return m
}

func (m *Manager) getContact(sw grid.SwitchIndex) *contact {
	return &m.contacts[m.Model.GetControllerIndex(sw)]
}

func (m *Manager) startContact(sw grid.SwitchIndex) {
	m.discardUnprovedCabinet(sw)
	c, link, record := m.getContact(sw), m.Links.Link(sw), m.Draft.Switch(sw)
	*c = contact{sentAt: state.Never, firstAttemptAt: state.Never, timerAt: noDeadline, changeCount: link.ChangeCount, answeredSequence: record.Sequence}
	c.peerCache.isIndicatorBad = record.IndicatorBad
	c.burstSize, m.isSilent[sw] = m.getBurstSize(sw), false
	m.setOverdueTime(sw, m.now+m.getHeartbeatGap(sw))
	switch {
	case link.IsHeard():
		m.resumeRoutes(sw)
		m.setOverdueTime(sw, link.ReceivedAt+m.getHeartbeatGap(sw))
		m.scheduleGrant(sw)
		if link.Status.Cabinet != record.Cabinet || link.Status.Sequence > record.Sequence ||
			m.Draft.GetUnresolvedCommand(sw) != nil {
			m.addUpdate(sw)
			m.markDue(sw)
		}
	case m.Draft.GetUnresolvedCommand(sw) != nil:
		m.markDue(sw)
	}
	if record.Silent && !planted.IsActive(planted.SilenceForgotten) {
		m.inheritSilence(sw)
	}
}

// SetDelays gives the supervisor's own delays: from a proposal to its commit, and from
// the arrival of a report to HandleStatus. Neither is taken for a controller's silence.
func (m *Manager) SetDelays(commitLatency, inputDelay time.Duration) {
	m.commitLatency, m.inputDelay = commitLatency, inputDelay
}

// SetBreakersPrompt tells whether the breakers' statuses bypass the input delay. Their commands are then repeated
// without it.
func (m *Manager) SetBreakersPrompt(arePrompt bool) { m.areBreakersPrompt = arePrompt }

// HandleStatus notes that the telemetry table has a newer status for sw, or needs a full one.
func (m *Manager) HandleStatus(sw grid.SwitchIndex) {
	m.discardUnprovedCabinet(sw)
	c, link := m.getContact(sw), m.Links.Link(sw)
	if link.NeedsFull {
		m.startPolling(sw, 0)
		m.queueAnswer(sw, priorityAnswer)
		return
	}
	if c.flags |= link.Flags; !c.isReceived {
		s := m.getShard(sw)
		c.isReceived, s.received = true, append(s.received, sw)
	}
}

// HandleCommit has the commands that entry releases and the grants that it changes sent, and the events that it logs acknowledged.
func (m *Manager) HandleCommit(entry *statepb.Entry) {
	for _, record := range entry.Switches {
		m.markDue(grid.SwitchIndex(record.Index))
		m.outdatePeers(record)
	}
	m.announceGrants(entry)
}

// Begin takes in the statuses and the timeouts since the last call. It returns the switches about which
// something has changed, in a slice that is valid until the next call. minMatch is the highest index that every replica holds.
func (m *Manager) Begin(now time.Duration, minMatch uint64) []grid.SwitchIndex {
	m.SetTime(now)
	m.minMatch = minMatch
	m.runShards(func(s *shard) int { return len(s.received) }, (*Manager).beginShard)
	m.pollOverdueHeartbeats()
	m.updates, m.deadSided, m.changedCurrents = m.updates[:0], m.deadSided[:0], m.changedCurrents[:0]
	for index := range m.shards {
		s := &m.shards[index]
		m.updates, s.updates = append(m.updates, s.updates...), s.updates[:0]
		m.deadSided, s.deadSided = append(m.deadSided, s.deadSided...), s.deadSided[:0]
		m.changedCurrents, s.changedCurrents = append(m.changedCurrents, s.changedCurrents...), s.changedCurrents[:0]
	}
	for _, sw := range m.updates {
		m.getContact(sw).hasUpdate = false
	}
	return m.updates
}

// ListDeadSided returns the switches of which the last Begin took in a status with a dead side, changed or not.
func (m *Manager) ListDeadSided() []grid.SwitchIndex { return m.deadSided }

// ListChangedCurrents returns the switches of which the last Begin took in a new current. That alone is an update only for a breaker.
func (m *Manager) ListChangedCurrents() []grid.SwitchIndex { return m.changedCurrents }

// SetWallTime sets the wall time of the present step.
func (m *Manager) SetWallTime(wall time.Time) { m.wallMS = wall.UnixMilli() }

// SetTime takes the place of Begin before a Flush that follows only commits.
func (m *Manager) SetTime(now time.Duration) {
	if now-m.now > stallTime {
		m.resumedAt = now
	}
	m.now = now
}

// Flush sends what is due.
func (m *Manager) Flush() {
	m.spreadWitness()
	m.runShards(m.countFlushWork, (*Manager).flushShard)
	for index := range m.shards {
		m.finishShard(&m.shards[index])
	}
}

// NextDeadline returns when Begin and Flush are next due.
func (m *Manager) NextDeadline() time.Duration {
	deadline := min(m.sweepAt, m.witnessRounds.getDeadline())
	for index := range m.shards {
		s := &m.shards[index]
		if len(s.received)+len(s.updates)+len(s.due) > 0 {
			return m.now
		}
		deadline = min(deadline, s.timers.getDeadline(), s.drainAt)
	}
	return deadline
}

func (m *Manager) addUpdate(sw grid.SwitchIndex) {
	if c := m.getContact(sw); !c.hasUpdate {
		s := m.getShard(sw)
		c.hasUpdate, s.updates = true, append(s.updates, sw)
	}
}

// markDue has the next Flush service the contact of sw.
func (m *Manager) markDue(sw grid.SwitchIndex) {
	if c := m.getContact(sw); !c.isDue && m.Model.HasController(sw) {
		s := m.getShard(sw)
		c.isDue, s.due = true, append(s.due, sw)
	}
}
