// Package radio emulates the field network as a pure state machine: delay,
// loss, duplication, bandwidth and injected outages. It routes by the cleartext
// header of each datagram, and holds no key.
package radio

import (
	"math"
	"math/rand/v2"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/schedule"
	"fenmark.example/fenmark/internal/util/prefetch"
)

const (
	// controllerKbitS bounds all that one controller sends.
	controllerKbitS = 64
	// overheadBytes is the size of the IP and UDP headers.
	overheadBytes = 28
	// queueCapacity is the transmission time that a queue holds.
	queueCapacity = time.Second
	// normalP99 is the 99th percentile of the standard normal distribution.
	normalP99 = 2.3263478740408408
	// maxDelayMS keeps the tail of a very wide distribution within time.Duration.
	maxDelayMS = 1e11
)

// Config describes the field network.
type Config struct {
	Settings scenario.Radio
	// Overrides replaces Settings for the controllers of some substations.
	Overrides map[grid.SubstationIndex]SubstationSettings
	// Substations gives the collector of each switch's controller.
	Substations     []grid.SubstationIndex
	SubstationCount int
	Seed            uint64
}

// SubstationSettings describes the uplinks of one substation's controllers, and the links from them to their peers.
type SubstationSettings struct {
	scenario.Radio
	// HasPeers is false if the controllers have no peer link in either direction.
	HasPeers bool
}

// NewConfig returns the field network of a model under a scenario.
func NewConfig(model *grid.Model, s *scenario.Scenario, seed uint64) Config {
	config := Config{Settings: s.Radio, SubstationCount: len(model.Substations), Seed: seed}
	config.Settings.Substations, config.Overrides = nil, map[grid.SubstationIndex]SubstationSettings{}
	for id := range s.Radio.Substations {
		config.Overrides[model.SubstationByID[id]] = SubstationSettings{s.Radio.ResolveSubstation(id), s.Radio.HasPeers(id)}
	}
	for index := range model.Switches {
		config.Substations = append(config.Substations, model.Switches[index].Substation)
	}
	return config
}

// Counters counts the datagrams that entered the radio, and those dropped by cause.
type Counters struct {
	Sent, Malformed, Outage, ControllerOverflow, CollectorOverflow, Lost int
	// CollectorBytes sums what the collectors carried, headers included, by direction.
	CollectorBytes [2]int
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.Sent += other.Sent
	c.Malformed += other.Malformed
	c.Outage += other.Outage
	c.ControllerOverflow += other.ControllerOverflow
	c.CollectorOverflow += other.CollectorOverflow
	c.Lost += other.Lost
	c.CollectorBytes[Up] += other.CollectorBytes[Up]
	c.CollectorBytes[Down] += other.CollectorBytes[Down]
}

// Radio holds the datagrams in flight. Several instances can share one network
// if each substation's traffic enters only one of them.
type Radio struct {
	config          Config
	random          *rand.Rand
	controllerPages []*controllerPage
	hasFailures     []bool // by controller; dense, so it stays in the cache
	substations     []substation
	inFlight        schedule.Queue[*packet]
	freePackets     []*packet
	delivered       []fieldlink.Datagram
	replicaLosses   []ReplicaLoss
	reportCount     int
	slowReports     []SlowReport
	counters        Counters
}

type substation struct {
	SubstationSettings
	coherence time.Duration
	collector [2]transmitter // by direction
}

func (r *Radio) getSubstation(controller fieldlink.Address) *substation {
	return &r.substations[r.config.Substations[controller.Index()]]
}

type controller struct {
	transmitter      transmitter
	uplinks          [2]link    // by direction
	peerLinks        []peerLink // from this controller
	failures         []Effect
	reportedSequence uint64
	// deliveredSequence is that of the last event report that the uplink did not lose.
	deliveredSequence uint64
}

const controllersPerPage = 64

// controllerPage is allocated on first use, since a shard of a large utility serves few of its controllers.
type controllerPage [controllersPerPage]controller

func (r *Radio) getController(index int) *controller {
	page := &r.controllerPages[index/controllersPerPage]
	if *page == nil {
		*page = new(controllerPage)
	}
	return &(*page)[index%controllersPerPage]
}

type packet struct {
	from, to fieldlink.Address
	data     []byte
	sentAt   time.Duration
	// sequence is the result of countReport for a datagram to a replica.
	sequence uint64
	// extraDelay and replayDelay come from the failures in force when it was sent.
	extraDelay, replayDelay time.Duration
	// arrived is false while the packet waits in its controller's queue.
	arrived bool
}

// transmitter is a first-in, first-out queue that drains at a fixed rate.
type transmitter struct{ idleAt time.Duration }

// enqueuePacket returns when the packet's last bit leaves, or false if the queue is full.
func (t *transmitter) enqueuePacket(now time.Duration, p *packet, kbitS float64) (time.Duration, bool) {
	sentAt := max(now, t.idleAt) + scenario.Milliseconds(float64(8*(len(p.data)+overheadBytes))/kbitS)
	if t.idleAt > now && sentAt-now > queueCapacity {
		return 0, false
	}
	t.idleAt = sentAt
	return sentAt, true
}

// New returns an idle radio.
func New(config Config) *Radio {
	substations := make([]substation, config.SubstationCount)
	for index := range substations {
		settings, isOverridden := config.Overrides[grid.SubstationIndex(index)]
		if !isOverridden {
			settings = SubstationSettings{config.Settings, true}
		}
		coherence := scenario.Milliseconds(settings.CoherenceMS)
		substations[index] = substation{SubstationSettings: settings, coherence: coherence}
	}
	return &Radio{
		config:          config,
		random:          rand.New(rand.NewPCG(config.Seed, 0x7261_6469_6f)),
		controllerPages: make([]*controllerPage, 1+len(config.Substations)/controllersPerPage),
		hasFailures:     make([]bool, len(config.Substations)),
		substations:     substations,
	}
}

// ParseHeader returns the addresses of a datagram, if it names a link of this network.
func (r *Radio) ParseHeader(data []byte) (from, to fieldlink.Address, ok bool) {
	from, to, ok = fieldlink.ParseHeader(data)
	isKnown := func(a fieldlink.Address) bool { return a.IsReplica() || a.Index() < len(r.config.Substations) }
	return from, to, ok && isKnown(from) && isKnown(to) && (!from.IsReplica() || !to.IsReplica())
}

// PrefetchSender starts to load the state that Send needs for a switch's controller.
func (r *Radio) PrefetchSender(index grid.SwitchIndex) {
	prefetch.LoadObject(r.getController(int(index)))
}

// Send takes a datagram from any node, and retains data.
func (r *Radio) Send(now time.Duration, data []byte) {
	r.counters.Sent++
	from, to, ok := r.ParseHeader(data)
	if !ok {
		r.counters.Malformed++
		return
	}
	p := &packet{from: from, to: to, data: data, sentAt: now}
	if to.IsReplica() {
		p.sequence = r.countReport(r.getController(from.Index()), data)
	}
	isPeerLink := classifyLink(from, to) == LinkPeers
	if isPeerLink && (!r.getSubstation(from).HasPeers || !r.getSubstation(to).HasPeers) || !r.applyFailures(p) {
		r.counters.Outage++
		return
	}
	if from.IsReplica() {
		r.transmitPacket(now, p)
	} else if sentAt, ok := r.getController(from.Index()).transmitter.enqueuePacket(now, p, controllerKbitS); ok {
		r.schedulePacket(sentAt, p)
	} else {
		r.counters.ControllerOverflow++
	}
}

// transmitPacket passes an uplink packet through its collector, then draws the
// fate of any packet. A packet that is lost has used its bandwidth.
func (r *Radio) transmitPacket(now time.Duration, p *packet) {
	end, direction := p.from, Up
	if p.from.IsReplica() {
		end, direction = p.to, Down
	}
	settings := r.getSubstation(end)
	delay := settings.PeerMS
	var l *link
	if p.from.IsReplica() || p.to.IsReplica() {
		var ok bool
		if now, ok = settings.collector[direction].enqueuePacket(now, p, settings.CollectorKbitS); !ok {
			r.counters.CollectorOverflow++
			return
		}
		r.counters.CollectorBytes[direction] += len(p.data) + overheadBytes
		l, delay = &r.getController(end.Index()).uplinks[direction], settings.UplinkMS
	} else {
		l = r.getController(p.from.Index()).getPeerLink(p.to)
	}
	arrival, isDelivered := r.crossLink(now, l, settings, delay)
	if !isDelivered {
		r.counters.Lost++
		return
	}
	r.noteDelivery(p, arrival-now)
	p.arrived = true
	arrival += p.extraDelay
	r.schedulePacket(arrival, p)
	if r.random.Float64() < settings.Duplicate {
		duplicateArrival := now + p.extraDelay + r.drawDelay(delay)
		if settings.coherence > 0 {
			duplicateArrival = max(duplicateArrival, arrival) // a duplicate does not escape the link's delay
		}
		r.schedulePacket(duplicateArrival, p)
	}
	if p.replayDelay > 0 {
		r.schedulePacket(arrival+p.replayDelay, p)
	}
}

// schedulePacket queues a copy of p. The queue holds pointers, which are cheaper to sort.
func (r *Radio) schedulePacket(at time.Duration, p *packet) {
	if len(r.freePackets) == 0 {
		r.freePackets = append(r.freePackets, new(packet))
	}
	last := len(r.freePackets) - 1
	queued := r.freePackets[last]
	*queued, r.freePackets = *p, r.freePackets[:last]
	r.inFlight.Push(at, queued)
}

func (r *Radio) drawDelay(delay scenario.Delay) time.Duration {
	if delay.Median == 0 {
		return 0
	}
	sigma := math.Log(delay.P99/delay.Median) / normalP99
	return scenario.Milliseconds(min(delay.Median*math.Exp(sigma*r.random.NormFloat64()), maxDelayMS))
}

// NextDeadline returns the time at which Flush is next needed.
func (r *Radio) NextDeadline() time.Duration { return r.inFlight.NextDeadline() }

// PredictDatagram returns the datagram that Flush is likely to handle after skipCount
// others. It returns false if that is unknown, or if the datagram has not been transmitted yet.
func (r *Radio) PredictDatagram(skipCount int) (fieldlink.Datagram, bool) {
	p := r.inFlight.PredictValue(skipCount)
	if p == nil || !(*p).arrived {
		return fieldlink.Datagram{}, false
	}
	return fieldlink.Datagram{To: (*p).to, Data: (*p).data}, true
}

// Flush returns the datagrams that have arrived. The slice is valid until the next Flush.
func (r *Radio) Flush(now time.Duration) []fieldlink.Datagram {
	r.delivered, r.slowReports = r.delivered[:0], r.slowReports[:0]
	for {
		due := r.inFlight.NextDeadline()
		p, ok := r.inFlight.PopDue(now)
		switch {
		case !ok:
			return r.delivered
		case !p.arrived:
			r.transmitPacket(due, p)
		case r.CanReceive(p.from, p.to):
			r.delivered = append(r.delivered, fieldlink.Datagram{To: p.to, Data: p.data})
		default:
			r.counters.Outage++
		}
		p.data, r.freePackets = nil, append(r.freePackets, p)
		if upcoming := r.inFlight.PredictValue(schedule.MaxSkipCount); upcoming != nil {
			prefetch.LoadObject(*upcoming)
		}
	}
}

// GetCounters returns the datagram counts since New, and the collectors' bytes since ResetReportCount.
func (r *Radio) GetCounters() Counters { return r.counters }
