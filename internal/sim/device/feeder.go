package device

import (
	"crypto/subtle"
	"encoding/gob"
	"io"
	"os"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/util/posix"
)

const (
	// redialPeriod separates attempts to reach a host that has not started yet.
	redialPeriod = 200 * time.Millisecond
	tokenTimeout = time.Minute
)

type feederProcess struct {
	*Loop
	setup        FeederSetup
	machine      *plant.Feeders
	maxTripDelay time.Duration
	switchLinks  map[grid.SwitchIndex]*gob.Encoder
	peerLinks    map[int32]*peerLink
}

// RunFeeders runs a feeder process.
func RunFeeders(l *Loop) error {
	p := &feederProcess{Loop: l, switchLinks: map[grid.SwitchIndex]*gob.Encoder{}, peerLinks: map[int32]*peerLink{}}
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
		received := layoutCache{}
		receiveValues(p.Loop, gob.NewDecoder(connection), func(_ time.Duration, message *plant.Message) {
			received.restoreLayouts(message)
			p.machine.HandleMessage(*message)
		})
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
		p.sendReport(Report{Final: true, TripDelay: p.maxTripDelay})
	}
}

func (p *feederProcess) flushMachine(now time.Duration) time.Duration {
	output := p.machine.Flush(now)
	p.maxTripDelay = max(p.maxTripDelay, output.TripDelay)
	if len(output.Records) > 0 {
		p.sendReport(Report{Records: output.Records, TripDelay: output.TripDelay})
	}
	for _, message := range output.Messages {
		process := p.setup.Processes[message.To]
		if p.peerLinks[process] == nil {
			p.peerLinks[process] = &peerLink{newEncoder(&peerConnection{address: p.setup.Addresses[process], token: p.setup.Token[:]}), layoutCache{}}
		}
		p.peerLinks[process].sent.omitLayouts(&message)
		p.sendValue(p.peerLinks[process].encoder, message)
	}
	for _, sense := range output.Senses {
		p.sendValue(p.switchLinks[sense.Switch], sense)
	}
	return p.machine.NextDeadline()
}
