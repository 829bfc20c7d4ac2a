package device

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/sim/radio"
	"fenmark.example/fenmark/internal/util/posix"
	"fenmark.example/fenmark/internal/util/udpbatch"
)

// radioProcess is one shard of the field network. It emulates the uplinks of its
// own controllers and whatever they send to peers. A peer datagram that has arrived
// goes to the sender's gateways or, if there are none, to the receiver's shard.
type radioProcess struct {
	*Loop
	setup   RadioSetup
	machine *radio.Radio
	sender  *udpbatch.Sender
	// controllers holds the address from which each controller last sent.
	controllers map[fieldlink.Address]netip.AddrPort
	// timeZero is 0 until the launcher has set it.
	timeZero time.Duration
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
	socket, err := posix.NewUDP(inherited)
	if err != nil {
		return err
	}
	p.machine, p.sender = radio.New(p.setup.Config), udpbatch.NewSender(udpbatch.Socket(socket.GetDescriptor()))
	go func() { l.stopLoop(socket.ReceiveDatagrams(udpbatch.MaxBundleBytes+1, p.queuePacket)) }()
	return l.runMachine(p.handleCommand, p.flushMachine)
}

func (p *radioProcess) queuePacket(packet []byte, source netip.AddrPort) {
	packet = bytes.Clone(packet)
	p.inputs <- func(now time.Duration) {
		for data := range udpbatch.SplitPacket(packet) {
			p.handleDatagram(now, source, data)
		}
	}
}

func (p *radioProcess) isLocal(controller fieldlink.Address) bool {
	return p.setup.Shards[controller.Index()] == p.setup.Shard
}

func (p *radioProcess) isGatewayOf(controller fieldlink.Address, address netip.AddrPort) bool {
	return slices.Contains(p.listGateways(controller), address)
}

// hasGatewayPort is isGatewayOf for a gateway that may have several addresses, and may send from any of them.
func (p *radioProcess) hasGatewayPort(controller fieldlink.Address, address netip.AddrPort) bool {
	return slices.ContainsFunc(p.listGateways(controller), func(gateway netip.AddrPort) bool {
		return gateway.Port() == address.Port()
	})
}

func (p *radioProcess) listGateways(controller fieldlink.Address) []netip.AddrPort {
	if p.setup.Gateways == nil {
		return nil
	}
	return p.setup.Gateways[p.setup.Config.Substations[controller.Index()]]
}

func (p *radioProcess) handleDatagram(now time.Duration, source netip.AddrPort, data []byte) {
	from, to, ok := p.machine.ParseHeader(data)
	switch {
	case !ok, from.IsReplica() && p.isLocal(to):
		p.machine.Send(now, data)
	case from.IsReplica():
		p.routeDatagram(to, data)
	case !to.IsReplica() && p.isLocal(to) && p.hasGatewayPort(to, source):
		if p.machine.CanReceive(from, to) {
			p.routeDatagram(to, data)
		}
	case p.isLocal(from) && p.isGatewayOf(from, source):
		// A damaged receiver address has brought it back. Learning the gateway as its sender would make a loop.
	case p.isLocal(from):
		p.controllers[from] = source
		p.machine.Send(now, data)
	case !to.IsReplica() && p.isLocal(to) && p.machine.CanReceive(from, to):
		p.routeDatagram(to, data)
	}
}

// routeArrival queues a datagram that has crossed the radio. Like a real
// collector, it gives each gateway a plain copy of all that its controllers send.
func (p *radioProcess) routeArrival(datagram fieldlink.Datagram) {
	from, _, _ := fieldlink.ParseHeader(datagram.Data) // The radio has accepted the header.
	if from.IsReplica() || p.setup.Gateways == nil {
		p.routeDatagram(datagram.To, datagram.Data)
		return
	}
	for _, gateway := range p.listGateways(from) {
		p.sender.AddDatagram(gateway, datagram.Data)
	}
}

// routeDatagram queues a datagram until the next flush. It bundles for the replicas as a gateway would.
func (p *radioProcess) routeDatagram(to fieldlink.Address, data []byte) {
	switch {
	case to.IsReplica():
		if to.Index() < len(p.setup.Replicas) {
			p.sender.AddToBundle(p.setup.Replicas[to.Index()], data)
		}
	case !p.isLocal(to):
		p.sender.AddToBundle(p.setup.Addresses[p.setup.Shards[to.Index()]], data)
	case p.controllers[to].IsValid():
		p.sender.AddDatagram(p.controllers[to], data)
	}
}

func (p *radioProcess) handleCommand(_ time.Duration, command *Command) {
	if command.TimeZero != 0 && p.timeZero == 0 {
		p.timeZero = command.TimeZero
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
		p.routeArrival(datagram)
	}
	p.sender.Flush()
	if slow := p.machine.ListSlowReports(now, p.timeZero); len(slow) > 0 && p.timeZero != 0 {
		p.sendReport(Report{SlowReports: slow})
	}
	return p.machine.NextDeadline()
}
