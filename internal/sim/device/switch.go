package device

import (
	"encoding/gob"
	"io"
	"os"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/posix"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/switchio"
)

type switchProcess struct {
	*Loop
	reportReadings bool
	machine        *plant.Switches
	feederLink     *gob.Encoder
	attachments    map[grid.SwitchIndex]attachment
}

type attachment struct {
	id     uint32
	writer io.Writer
}

// RunSwitches runs a switch process.
func RunSwitches(l *Loop) error {
	var setup SwitchSetup
	if err := l.commands.Decode(&setup); err != nil {
		return err
	}
	feederLink, err := posix.Inherit(firstInheritedFD)
	if err != nil {
		return err
	}
	listener, err := posix.ListenUnix(setup.SocketPath)
	if err != nil {
		return err
	}
	p := &switchProcess{
		Loop: l, reportReadings: setup.ReportReadings, machine: plant.NewSwitches(setup.Settings, setup.Switches),
		feederLink: newEncoder(feederLink), attachments: map[grid.SwitchIndex]attachment{},
	}
	go receiveValues(l, gob.NewDecoder(feederLink), func(now time.Duration, sense *plant.Sense) { p.machine.HandleSense(now, *sense) })
	go l.acceptConnections(listener, p.serveControllers)
	return l.runMachine(p.handleCommand, p.flushMachine)
}

func (p *switchProcess) serveControllers(connection *os.File) {
	writer := posix.NewQueuedWriter(connection)
	buffer := make([]byte, switchio.GetFrameSize[switchio.ControllerFrame]())
	for {
		if _, err := io.ReadFull(connection, buffer); err != nil {
			return
		}
		frame, err := switchio.DecodeFrame[switchio.ControllerFrame](buffer)
		if err != nil {
			return
		}
		p.inputs <- func(now time.Duration) { p.handleFrame(now, frame, writer) }
	}
}

func (p *switchProcess) handleFrame(now time.Duration, frame switchio.ControllerFrame, writer io.Writer) {
	index, sender := grid.SwitchIndex(frame.Switch), attachment{frame.Attachment, writer}
	switch {
	case !p.machine.HasSwitch(index):
	case frame.Attach:
		p.flushMachine(now) // earlier readings belong to the earlier attachment
		if earlier, exists := p.attachments[index]; exists && earlier != sender {
			// A write fails only if that controller's link has broken, which ends it too.
			_ = switchio.WriteFrame(earlier.writer, switchio.SwitchFrame{Switch: frame.Switch, Attachment: earlier.id})
		}
		p.attachments[index] = sender
		p.machine.Attach(index)
	case p.attachments[index] == sender:
		p.machine.HandleRequest(now, index, frame.Request)
	}
}

func (p *switchProcess) handleCommand(now time.Duration, command *Command) {
	for _, change := range command.Effects.Conditions {
		p.machine.ChangeCondition(change)
	}
	if command.Finish {
		p.flushMachine(now)
		report := Report{Final: true}
		if p.reportReadings {
			report.Switches = p.machine.ListSetups()
		}
		p.sendReport(report)
	}
}

func (p *switchProcess) flushMachine(now time.Duration) time.Duration {
	output := p.machine.Flush(now)
	for _, operation := range output.Operations {
		p.sendValue(p.feederLink, operation)
	}
	for _, r := range output.Readings {
		to, ok := p.attachments[r.Switch]
		if ok && switchio.WriteFrame(to.writer, switchio.SwitchFrame{Switch: uint32(r.Switch), Attachment: to.id, Reading: r.Reading}) != nil {
			delete(p.attachments, r.Switch)
		}
	}
	if p.reportReadings && len(output.Readings) > 0 {
		p.sendReport(Report{Readings: output.Readings})
	}
	return p.machine.NextDeadline()
}
