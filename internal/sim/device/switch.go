package device

import (
	"encoding/gob"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/dnp3cabinet"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/sim/schedule"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/posix"
)

type switchProcess struct {
	*Loop
	reportReadings bool
	machine        *plant.Switches
	feederLink     *gob.Encoder
	attachments    map[grid.SwitchIndex]attachment
	// cabinets is nil unless the devices are DNP3. Controllers attach to devices, which is cabinets or else machine.
	cabinets cabinets
	devices  dnp3cabinet.Plant
}

// cabinets is implemented by dnp3cabinet.Cabinets and by adapterLink.
type cabinets interface {
	dnp3cabinet.Plant
	HandlePlantReading(now time.Duration, reading *plant.SwitchReading)
	Flush(now time.Duration) (readings []plant.SwitchReading, hasRequested bool)
	NextDeadline() time.Duration
}

// directSwitches is the dnp3cabinet.Plant of a plant.Switches.
type directSwitches struct{ *plant.Switches }

func (s directSwitches) Attach(_ time.Duration, index grid.SwitchIndex) { s.Switches.Attach(index) }

func (s directSwitches) Request(now time.Duration, index grid.SwitchIndex, request switchio.Request) {
	s.HandleRequest(now, index, request)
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
	if err := p.connectDevices(&setup); err != nil {
		return err
	}
	go receiveValues(l, gob.NewDecoder(feederLink), func(now time.Duration, sense *plant.Sense) { p.machine.HandleSense(now, *sense) })
	go l.acceptConnections(listener, p.serveControllers)
	return l.runMachine(p.handleCommand, p.flushMachine)
}

func (p *switchProcess) connectDevices(setup *SwitchSetup) (err error) {
	switch p.devices = (directSwitches{p.machine}); {
	case setup.AdapterSocketPath != "":
		p.cabinets, err = startAdapterLink(p.Loop, p.devices, setup)
	case len(setup.PointMaps) > 0:
		p.cabinets, err = dnp3cabinet.New(
			p.devices, setup.PointMaps, setup.Settings.Devices, setup.AdapterSenseTime, rand.Uint64())
	default:
		return nil
	}
	p.devices = p.cabinets
	return err
}

func (p *switchProcess) serveControllers(connection *os.File) {
	writer := posix.NewQueuedWriter(connection)
	receiveFrames(p.Loop, connection, func(now time.Duration, frame switchio.ControllerFrame) {
		p.handleFrame(now, frame, writer)
	})
}

// receiveFrames hands each frame on a stream to the loop, until the stream ends.
func receiveFrames[F switchio.Frame](l *Loop, stream io.Reader, handle func(time.Duration, F)) {
	for buffer := make([]byte, switchio.GetFrameSize[F]()); ; {
		if _, err := io.ReadFull(stream, buffer); err != nil {
			return
		}
		frame, err := switchio.DecodeFrame[F](buffer)
		if err != nil {
			return
		}
		l.inputs <- func(now time.Duration) { handle(now, frame) }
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
		p.devices.Attach(now, index)
	case p.attachments[index] == sender:
		p.devices.Request(now, index, frame.Request)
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
	readings, deadline := output.Readings, schedule.Never
	if p.cabinets != nil {
		for index := range readings {
			p.cabinets.HandlePlantReading(now, &readings[index])
		}
		var hasRequested bool
		readings, hasRequested = p.cabinets.Flush(now)
		if deadline = p.cabinets.NextDeadline(); hasRequested {
			deadline = now
		}
	}
	for _, r := range readings {
		to, ok := p.attachments[r.Switch]
		if ok && switchio.WriteFrame(to.writer, switchio.SwitchFrame{Switch: uint32(r.Switch), Attachment: to.id, Reading: r.Reading}) != nil {
			delete(p.attachments, r.Switch)
		}
	}
	if p.reportReadings && len(output.Readings) > 0 {
		p.sendReport(Report{Readings: output.Readings})
	}
	return min(deadline, p.machine.NextDeadline())
}
