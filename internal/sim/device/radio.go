package device

import (
	"bytes"
	"net/netip"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/posix"
	"fenmark.example/fenmark/internal/sim/radio"
)

// radioProcess is one shard of the field network. It emulates the uplinks of its
// own controllers and whatever they send to peers, and hands a peer datagram
// that has arrived to the receiver's shard.
type radioProcess struct {
	*Loop
	setup   RadioSetup
	machine *radio.Radio
	socket  *posix.UDP
	// controllers holds the address from which each controller last sent.
	controllers map[fieldlink.Address]netip.AddrPort
	hasTimeZero bool
}

// RunRadio runs a radio process.
func RunRadio(l *Loop) error {
	p := &radioProcess{Loop: l, controllers: map[fieldlink.Address]netip.AddrPort{}}
	err := l.commands.Decode(&p.setup)
	if err != nil {
		return err
	}
	inherited, err := posix.Inherit(firstInheritedFD)
	if err != nil {
		return err
	}
	if p.socket, err = posix.NewUDP(inherited); err != nil {
		return err
	}
	p.machine = radio.New(p.setup.Config)
	go func() { l.stopLoop(p.socket.ReceiveDatagrams(fieldlink.MaxDatagramBytes+1, p.queueDatagram)) }()
	return l.runMachine(p.handleCommand, p.flushMachine)
}

func (p *radioProcess) queueDatagram(data []byte, source netip.AddrPort) {
	data = bytes.Clone(data)
	p.inputs <- func(now time.Duration) { p.handleDatagram(now, source, data) }
}

func (p *radioProcess) isLocal(controller fieldlink.Address) bool {
	return p.setup.Shards[controller.Index()] == p.setup.Shard
}

func (p *radioProcess) handleDatagram(now time.Duration, source netip.AddrPort, data []byte) {
	from, to, ok := p.machine.ParseHeader(data)
	switch {
	case !ok, from.IsReplica() && p.isLocal(to):
		p.machine.Send(now, data)
	case from.IsReplica():
		p.routeDatagram(to, data)
	case p.isLocal(from):
		p.controllers[from] = source
		p.machine.Send(now, data)
	case !to.IsReplica() && p.isLocal(to) && p.machine.CanReceive(from, to):
		p.routeDatagram(to, data)
	}
}

func (p *radioProcess) routeDatagram(to fieldlink.Address, data []byte) {
	var address netip.AddrPort
	switch {
	case to.IsReplica():
		if to.Index() < len(p.setup.Replicas) {
			address = p.setup.Replicas[to.Index()]
		}
	case p.isLocal(to):
		address = p.controllers[to]
	default:
		address = p.setup.Addresses[p.setup.Shards[to.Index()]]
	}
	if address.IsValid() {
		p.socket.Send(data, address)
	}
}

func (p *radioProcess) handleCommand(_ time.Duration, command *Command) {
	if command.TimeZero != 0 && !p.hasTimeZero {
		p.hasTimeZero = true
		p.machine.ResetReportCount()
	}
	if command.BeginFailure != nil {
		p.machine.BeginFailure(*command.BeginFailure)
	}
	if command.EndFailure != nil {
		p.machine.EndFailure(*command.EndFailure)
	}
	if command.Finish {
		p.sendReport(Report{Final: true, ReportCount: p.machine.ReportCount(), Counters: p.machine.GetCounters()})
	}
}

func (p *radioProcess) flushMachine(now time.Duration) time.Duration {
	for _, datagram := range p.machine.Flush(now) {
		p.routeDatagram(datagram.To, datagram.Data)
	}
	return p.machine.NextDeadline()
}
