// Package controller is the field controller of one switch, as a pure state
// machine. It reports the switch to the supervisor, carries out fenced and
// expiring commands, and isolates an adjacent faulted segment with its peers
// under a grant.
//
// The runtime calls Flush after each batch of inputs and at NextDeadline. It
// must deliver every pending switch reading before a datagram or a Flush, since
// a status asserts that its reading was current at `now`. All times are on the
// cabinet clock, which the switch shares.
package controller

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

// Never is the deadline of a timer that is not running.
const Never = time.Duration(math.MaxInt64)

// Config describes one boot of a controller.
type Config struct {
	Address      fieldlink.Address
	Key          fieldlink.ControllerKey
	ReplicaCount int
	// Boot is random and nonzero, and is drawn afresh at each boot.
	Boot uint32
	// Seed drives the jitter.
	Seed  uint64
	Store Store
	// WitnessSaveDelay bounds how long a witness stays unsaved. It is at least 30 s.
	WitnessSaveDelay time.Duration
	// SenseTime is the longest delay with which a switch senses a change. A longer one in the grant replaces it.
	SenseTime time.Duration
	// Pacing defaults to DefaultPacing.
	Pacing Pacing
	// Logger may be nil.
	Logger *slog.Logger
}

// Output is the work that a Flush releases. The state that it depends on is
// already durable. It is valid until the next call on the controller.
type Output struct {
	Datagrams []fieldlink.Datagram
	Requests  []switchio.Request
}

// Controller is one boot of a field controller. It is not safe for concurrent use.
type Controller struct {
	boot         uint32
	bootTime     time.Duration
	replicaCount int
	endpoint     fieldlink.ControllerEndpoint
	random       rand.PCG
	output       Output
	// linkIdleAt estimates when the radio's transmit queue drains.
	linkIdleAt time.Duration
	// isSilent means that the last Flush had no current reading, so that only another reading can give it work.
	isSilent bool

	sensor  sensor
	uplink  uplink
	changes changeReport
	history reportHistory
	durable durableState
	// A status of this boot whose time is after witnessChangedAt has the present witness.
	witnessChangedAt time.Duration
	storage          storage
	actuator         actuator
	isolation        isolation
	inhibit          inhibit
	forwarding       forwarding

	pacing   *Pacing
	counters counters
	logger   *slog.Logger
}

// New boots a controller from its store. It sends nothing before its first reading.
func New(config Config, now time.Duration) (*Controller, error) {
	if config.Boot == 0 {
		return nil, errors.New("controller Boot is 0; expected a random nonzero ID")
	}
	if config.ReplicaCount < 1 || config.ReplicaCount > fieldlink.MaxReplicas {
		return nil, fmt.Errorf("controller ReplicaCount is %d; expected 1 to %d", config.ReplicaCount, fieldlink.MaxReplicas)
	}
	endpoint, err := fieldlink.NewControllerEndpoint(config.Address, config.Key)
	if err != nil {
		return nil, fmt.Errorf("%v: %w", config.Address, err)
	}
	c := &Controller{
		boot:         config.Boot,
		bootTime:     now,
		replicaCount: config.ReplicaCount,
		endpoint:     *endpoint,
		sensor:       sensor{ownSenseTime: config.SenseTime.Round(time.Microsecond)},
		storage:      storage{witnessDelay: max(config.WitnessSaveDelay, lazySaveDelay), store: config.Store, address: config.Address, saveAt: Never},
		isolation:    isolation{deadline: Never, waitEnd: Never},
		pacing:       &defaultPacing,
		logger:       config.Logger,
	}
	if pacing := config.Pacing; pacing != (Pacing{}) && pacing != defaultPacing {
		c.pacing = &pacing
	}
	if err := c.pacing.Validate(); err != nil {
		return nil, err
	}
	if c.logger == nil {
		c.logger = slog.New(slog.DiscardHandler)
	}
	c.random.Seed(config.Seed, uint64(config.Address))
	if err := c.loadState(now, config.Key); err != nil {
		return nil, fmt.Errorf("%v: %w", config.Address, err)
	}
	c.startUplink(now)
	return c, nil
}

// HandleReading takes the switch's next reading.
func (c *Controller) HandleReading(now time.Duration, reading switchio.Reading) {
	s := &c.sensor
	if s.retainEvent(reading.Event); reading.IsReplay {
		return
	}
	previous := s.Reading
	if reading.Cabinet != previous.Cabinet {
		if s.attachTime = 0; reading.Event.Live != [2]bool{true, true} {
			s.attachTime = now.Truncate(time.Millisecond) + time.Millisecond
		}
	}
	if s.Reading = reading; !s.isAttached {
		s.isAttached, s.bootNumber = true, reading.Number
		c.isolation.isGrantUnchecked = c.durable.grant != nil || s.isInhibitUnknown()
		c.resetIsolation(now)
		return
	}
	c.observeOutcome(now)
	c.observeChange(now, &previous)
	c.observeSegments(now, &previous.Event)
}

// HandleDatagram takes a datagram from the radio. It does not retain data.
func (c *Controller) HandleDatagram(now time.Duration, data []byte) {
	if c.sensor.isCurrent(now) {
		echo := c.uplink.echo
		c.handleSealedDatagram(now, data)
		if c.uplink.echo != echo {
			c.uplink.lastHop, _, _ = fieldlink.ParseHeader(data)
		}
	}
}

func (c *Controller) handleSealedDatagram(now time.Duration, received []byte) {
	data := fieldlink.UnpackDatagram(received)
	isEnvelope := len(data) < len(received)
	if isEnvelope && c.forwardReply(now, received, data) {
		return
	}
	from, payload, err := c.endpoint.Open(data)
	if isEnvelope && err == nil && from.IsReplica() {
		c.uplink.lastForwarder, _, _ = fieldlink.ParseHeader(received)
	}
	switch {
	case err != nil:
	case fieldlink.IsForward(data):
		if c.forwarding.recordForward(received) {
			err = c.handleForward(now, from, payload)
		}
	case !from.IsReplica():
		var report fieldlink.PeerReport
		if err = report.Decode(payload); err == nil {
			c.handlePeerReport(now, from, &report)
		}
	case c.endpoint.HasOlderGeneration(data): // It changes nothing, and the reply shows a replica the generation to use.
		var downlink fieldlink.Downlink
		if err = downlink.Decode(payload); err == nil {
			// A retired key must not date a status.
			c.queueLeaderlessReply(from.Index(), leaderlessPoll{c.uplink.echo, downlink.UsesDetours})
		}
	default:
		var downlink fieldlink.Downlink
		if err = downlink.Decode(payload); err == nil {
			c.handleDownlink(now, from.Index(), &downlink)
		}
	}
	if err != nil {
		c.counters.countDrop(err)
	}
}

// Flush runs the timers that are due, persists, and returns what to send and actuate.
func (c *Controller) Flush(now time.Duration) *Output {
	c.output.Datagrams, c.output.Requests = c.output.Datagrams[:0], c.output.Requests[:0]
	if c.isSilent = !c.sensor.isCurrent(now); c.isSilent {
		return &c.output
	}
	c.advanceCommand(now)
	if c.inhibit.effectiveVersion != c.durable.grant.GetVersion() || c.sensor.isInhibitUnknown() {
		c.updateInhibit()
	}
	c.isolateIfFaulted(now)
	if now >= c.storage.saveAt {
		c.saveState(now)
	}
	// Peer evidence is on the critical path of a restoration, and a report of a
	// loss of voltage is not. A finished move is, and no evidence is due then.
	c.sendPeerReports(now)
	c.sendReport(now)
	c.sendForwards(now)
	return &c.output
}

// NextDeadline returns when Flush must next be called, or Never. It is valid after a Flush.
func (c *Controller) NextDeadline() time.Duration {
	if c.isSilent || !c.sensor.isAttached {
		return Never
	}
	return min(c.getUplinkDeadline(), c.isolation.deadline, c.isolation.waitEnd, c.getGrantCheckDeadline(),
		c.actuator.getDeadline(), c.storage.saveAt, c.getForwardDeadline())
}

func (c *Controller) handleDownlink(now time.Duration, replica int, m *fieldlink.Downlink) {
	if m.IsProbe {
		c.uplink.observeProbe(now, m)
		return
	}
	if m.WitnessTerm == 0 {
		if m.Poll {
			c.queueLeaderlessReply(replica, leaderlessPoll{newReceivedStamp(now, m), m.UsesDetours})
		}
		return
	}
	if m.WitnessTerm < c.durable.witnessTerm {
		c.refuseOldTerm(now, replica, m)
		return
	}
	if c.isUninformedSkip(m) {
		c.refuseSkip(now, replica, m)
		return
	}
	c.observeWitness(now, m)
	u, hasCommand := &c.uplink, m.Command.Epoch != 0
	if c.followLeader(now, replica, m) && !hasCommand {
		c.isolation.isGrantUnchecked = false
	}
	isNewGrant, isNewCommand := m.Grant != nil && c.acceptGrant(now, m), m.Command.Boot == c.boot && m.Command.Epoch > c.durable.epoch
	if hasCommand {
		c.handleCommand(now, &m.Command)
	}
	// One reply answers every copy of a message, and every earlier message.
	asked := newReceivedStamp(now, m)
	if !isNewGrant && (!m.Poll && !hasCommand || asked.clock == u.asked.clock && asked.stamp <= u.asked.stamp) {
		return
	}
	replyAt := max(now, u.replyAfter)
	switch {
	case isNewCommand:
		replyAt += c.getCommandReplyDelay()
		u.commandReplyAfter = replyAt + u.schedule.RoundTrip
	case hasCommand && now < u.commandReplyAfter: // The repeat has crossed the reply, or precedes it.
		return
	case !isNewGrant && !m.SaveWitness && m.HasAcknowledgement && c.isChangeInFlight(now, m.Backlog):
		return
	}
	u.asked, u.replyAt, u.replyUsesDetours = asked, min(u.replyAt, replyAt), m.UsesDetours
}

// getCommandReplyDelay returns how long the reply to a new command waits for the result. On a narrow collector that covers a close too.
func (c *Controller) getCommandReplyDelay() time.Duration {
	const maxExtraDelay = 350 * time.Millisecond
	return c.pacing.CommandReplyDelay + min(fieldlink.GetMaxDeferral(c.uplink.schedule.BurstTime)/5, maxExtraDelay)
}

func (c *Controller) transmit(now time.Duration, datagram fieldlink.Datagram) {
	bits := float64(8 * (len(datagram.Data) + fieldlink.TransportBytes))
	c.linkIdleAt = max(c.linkIdleAt, now) + time.Duration(bits/c.pacing.RadioKbitS*float64(time.Millisecond))
	c.output.Datagrams = append(c.output.Datagrams, datagram)
}

// drawDelay returns a uniform duration from low to high.
func (c *Controller) drawDelay(low, high time.Duration) time.Duration {
	if high <= low {
		return low
	}
	return low + time.Duration(c.random.Uint64()%uint64(high-low))
}
