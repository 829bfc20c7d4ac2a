package replica

import (
	"math"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica/linkscore"
	"fenmark.example/fenmark/internal/replica/relaypb"
)

// probePace bounds the rate of probes: in all, and as a share of each collector.
type probePace struct {
	minInterval    time.Duration
	collectorShare float64
}

var (
	routinePace = probePace{50 * time.Millisecond, 0.02}
	suspectPace = probePace{5 * time.Millisecond, 0.4}
)

const (
	// probeBytes is the size of a reply on the air.
	probeBytes = 80
	// probeLifetime is how long the leader accepts the result of a probe.
	probeLifetime = 5 * time.Second
	// maxTargetDraws bounds the search for a controller to probe.
	maxTargetDraws = 8
)

// prober has every replica poll the controllers that the leader chooses, and collects the results at the leader.
type prober struct {
	*Replica
	// history holds the probes of the leader of term.
	history linkscore.History
	term    uint64
	leader  int
	// drawCount rotates the choice of controllers.
	drawCount, lastSequence uint64
	probedAt                time.Duration
	// roundTrip is a moving average over the collectors that are probed.
	roundTrip time.Duration
	// byteTime is the air time of one byte at the collector that was probed last.
	byteTime time.Duration
	// answers is due to the leader.
	answers relaypb.Probes
	// reply is reused for decoding.
	reply fieldlink.Report
}

func (p *prober) followLeader(leader int, term uint64) {
	if p.term != term {
		p.leader, p.term, p.history, p.answers = leader, term, nil, relaypb.Probes{}
	}
}

func (p *prober) getProbeDeadline(pace probePace) time.Duration {
	share := pace.collectorShare * float64(len(p.Model().Substations))
	return p.probedAt + max(pace.minInterval, time.Duration(float64(probeBytes*p.config.Count)*float64(p.byteTime)/share))
}

// startProbe polls the next controller, and asks the followers to do the same.
func (p *prober) startProbe() {
	p.probedAt = p.now
	sw := p.chooseTarget()
	if sw == grid.None {
		return
	}
	p.roundTrip += (p.supervisor.Links.RoundTrip(sw) - p.roundTrip) / time.Duration(min(len(p.history)+1, 16))
	p.byteTime = p.supervisor.Links.GetByteTime(sw, p.config.Settings.CollectorKbitS)
	p.requestProbe(sw, &p.history)
}

// requestProbe has every replica poll the controller of sw, and adds that probe to history.
func (p *prober) requestProbe(sw grid.SwitchIndex, history *linkscore.History) {
	address, asked := uint32(p.Model().GetAddress(sw)), p.health.getListenerMask()
	p.lastSequence++
	p.sendProbe(history, linkscore.Probe{Sequence: p.lastSequence, Address: address, Polled: asked})
	p.sendToPeers(asked, kindProbes, &relaypb.Probes{Term: p.term, Sequences: []uint64{p.lastSequence}, Addresses: []uint32{address}})
}

// chooseTarget rotates over the substations. It skips a controller whose last probe may still be answered.
func (p *prober) chooseTarget() grid.SwitchIndex {
	model := p.Model()
	substationCount := uint64(len(model.Substations))
	for range maxTargetDraws {
		p.drawCount++
		switches := model.Substations[p.drawCount%substationCount].Switches
		if len(switches) == 0 {
			continue
		}
		sw := drawSwitch(switches, p.drawCount/substationCount)
		if model.Switches[sw].Remote && p.findProbeOf(uint32(model.GetAddress(sw)), 2*p.roundTrip) == nil {
			return sw
		}
	}
	return grid.None
}

// drawSwitch returns the element for a draw's number. Multiples of the golden ratio spread evenly over any range.
func drawSwitch(switches []grid.SwitchIndex, number uint64) grid.SwitchIndex {
	_, fraction := math.Modf(float64(number) * math.Phi)
	return switches[int(fraction*float64(len(switches)))]
}

// findProbe is linkscore.History.FindProbe over the probes of the whole link, and those of the route to address.
func (p *prober) findProbe(address uint32, since time.Duration, matches func(*linkscore.Probe) bool) *linkscore.Probe {
	probe := p.history.FindProbe(since, matches)
	if route := p.routes.getRoute(p.Model().FindSwitchAt(int(address))); probe == nil && route != nil {
		return route.probes.FindProbe(since, matches)
	}
	return probe
}

func (p *prober) findProbeOf(address uint32, maxAge time.Duration) *linkscore.Probe {
	return p.history.FindProbe(p.now-maxAge, func(probe *linkscore.Probe) bool { return probe.Address == address })
}

func (p *prober) sendProbe(history *linkscore.History, probe linkscore.Probe) {
	if sw := p.Model().FindSwitchAt(int(probe.Address)); sw != grid.None {
		probe.SentAt = p.now
		history.AddProbe(probe)
		p.supervisor.Counters["field_probe_sent"]++
		p.gateway.sendLeaderlessPoll(sw)
	}
}

// matchReply marks the probe whose stamp a full reply echoes. Replies to other polls would favour the replica that polls most.
func (p *prober) matchReply(address uint32, payload []byte) {
	if p.reply.Decode(payload, &fieldlink.Status{}) != nil || p.reply.Clock != p.supervisor.Links.Clocks.Local {
		return
	}
	probe := p.findProbe(address, p.reply.Stamp-1, func(probe *linkscore.Probe) bool {
		return probe.Address == address && probe.SentAt.Truncate(time.Millisecond) == p.reply.Stamp
	})
	if own := uint32(1) << p.config.Index; probe != nil && probe.Answered&own == 0 {
		if probe.Answered |= own; p.leader != p.config.Index {
			p.answers.Sequences, p.answers.AnsweredAddresses = append(p.answers.Sequences, probe.Sequence), append(p.answers.AnsweredAddresses, address)
		}
	}
}

func (p *prober) sendAnswers() {
	if len(p.answers.Sequences) > 0 {
		p.answers.Term = p.term
		p.sendToPeers(1<<p.leader, kindProbes, &p.answers)
		p.answers = relaypb.Probes{}
	}
}

func (p *prober) handleMessage(from int, data []byte) {
	var message relaypb.Probes
	switch err := message.UnmarshalVTUnsafe(data); {
	case err != nil || len(message.Addresses) > len(message.Sequences):
		p.supervisor.Counters["peer_message_malformed"]++
	case p.status.Leading && message.Term == p.term:
		for i, sequence := range message.Sequences {
			var address uint32 // An older release sends none.
			if i < len(message.AnsweredAddresses) {
				address = message.AnsweredAddresses[i]
			}
			if probe := p.findProbe(address, p.now-probeLifetime, func(probe *linkscore.Probe) bool { return probe.Sequence == sequence }); probe != nil {
				probe.Answered |= 1 << from
			}
		}
	case !p.status.Leading && len(message.Addresses) > 0:
		p.followLeader(from, message.Term)
		for i, address := range message.Addresses {
			p.sendProbe(&p.history, linkscore.Probe{Sequence: message.Sequences[i], Address: address})
		}
	}
}
