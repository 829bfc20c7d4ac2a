package device

import (
	"crypto/subtle"
	"encoding/gob"
	"io"
	"net/netip"
	"os"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/posix"
	"fenmark.example/fenmark/internal/sim/plant"
)

const (
	// redialPeriod separates attempts to reach a host that has not started yet.
	redialPeriod = 200 * time.Millisecond
	tokenTimeout = time.Minute
)

type feederProcess struct {
	*Loop
	setup       FeederSetup
	machine     *plant.Feeders
	switchLinks map[grid.SwitchIndex]*gob.Encoder
	peerLinks   map[int32]*gob.Encoder
}

// RunFeeders runs a feeder process.
func RunFeeders(l *Loop) error {
	p := &feederProcess{Loop: l, switchLinks: map[grid.SwitchIndex]*gob.Encoder{}, peerLinks: map[int32]*gob.Encoder{}}
	if err := l.commands.Decode(&p.setup); err != nil {
		return err
	}
	listener, err := posix.Inherit(firstInheritedFD)
	if err != nil {
		return err
	}
	p.machine = plant.NewFeeders(p.setup.Settings, p.setup.Feeders)
	for _, fault := range p.setup.Faults {
		p.machine.Submit(posix.ReadClock(), fault)
	}
	for position, switches := range p.setup.Links {
		link, err := posix.Inherit(firstInheritedFD + 1 + position)
		if err != nil {
			return err
		}
		encoder := newEncoder(link)
		for _, index := range switches {
			p.switchLinks[index] = encoder
		}
		go receiveValues(l, gob.NewDecoder(link), func(now time.Duration, operation *plant.Operation) { p.machine.Submit(now, *operation) })
	}
	go l.acceptConnections(listener, p.servePeer)
	return l.runMachine(p.handleCommand, p.flushMachine)
}

func (p *feederProcess) servePeer(connection *os.File) {
	token := make([]byte, len(p.setup.Token))
	if connection.SetReadDeadline(time.Now().Add(tokenTimeout)) != nil {
		return
	}
	if _, err := io.ReadFull(connection, token); err != nil || subtle.ConstantTimeCompare(token, p.setup.Token[:]) != 1 {
		return
	}
	if connection.SetReadDeadline(time.Time{}) == nil {
		receiveValues(p.Loop, gob.NewDecoder(connection), func(_ time.Duration, message *plant.Message) { p.machine.HandleMessage(*message) })
	}
}

func (p *feederProcess) handleCommand(now time.Duration, command *Command) {
	if command.TimeZero != 0 {
		p.machine.SetTimeZero(command.TimeZero)
	}
	for _, operation := range command.Effects.Operations {
		p.machine.Submit(now, operation)
	}
	if command.Finish {
		p.flushMachine(now)
		p.sendReport(Report{Final: true})
	}
}

func (p *feederProcess) flushMachine(now time.Duration) time.Duration {
	output := p.machine.Flush(now)
	if len(output.Records) > 0 {
		p.sendReport(Report{Records: output.Records, TripDelay: output.TripDelay})
	}
	for _, message := range output.Messages {
		process := p.setup.Processes[message.To]
		if p.peerLinks[process] == nil {
			p.peerLinks[process] = newEncoder(&peerConnection{address: p.setup.Addresses[process], token: p.setup.Token[:]})
		}
		p.sendValue(p.peerLinks[process], message)
	}
	for _, sense := range output.Senses {
		p.sendValue(p.switchLinks[sense.Switch], sense)
	}
	return p.machine.NextDeadline()
}

// peerConnection is a one-way stream to another feeder process. Its first Write connects.
type peerConnection struct {
	address netip.AddrPort
	token   []byte
	socket  *os.File
}

func (c *peerConnection) Write(data []byte) (int, error) {
	for c.socket == nil {
		var err error
		if c.socket, err = posix.DialTCP(c.address); err != nil {
			time.Sleep(redialPeriod)
		} else if _, err := c.socket.Write(c.token); err != nil {
			return 0, err
		}
	}
	return c.socket.Write(data)
}
