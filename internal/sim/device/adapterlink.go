package device

import (
	"io"
	"os"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/dnp3cabinet"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/posix"
)

// adapterLink is dnp3cabinet.Cabinets for one switch whose adapter is a process. It serves DNP3 over TCP, and relays
// the frames between the controller and the adapter, from which the trace takes its labels.
type adapterLink struct {
	*Loop
	plant      dnp3cabinet.Plant
	index      grid.SwitchIndex
	device     *dnp3cabinet.Switch
	socketPath string
	// master is the DNP3 stream, and adapter the adapter's switch socket. Each is nil until it is connected.
	master, adapter io.Writer
	attachment      uint32
	isAttachDue     bool
	readings        []plant.SwitchReading
}

func startAdapterLink(l *Loop, switches dnp3cabinet.Plant, setup *SwitchSetup) (*adapterLink, error) {
	index := setup.Switches[0].Index
	points, err := pointmap.Parse("the point map", setup.PointMaps[index])
	if err != nil {
		return nil, err
	}
	listener, err := posix.Inherit(firstInheritedFD + 1)
	if err != nil {
		return nil, err
	}
	a := &adapterLink{
		Loop:       l,
		plant:      switches,
		index:      index,
		device:     dnp3cabinet.NewSwitch(points, setup.Settings.Devices),
		socketPath: setup.AdapterSocketPath,
	}
	switches.Attach(0, index) // The first poll needs a reading.
	go l.acceptConnections(listener, a.serveMaster)
	return a, nil
}

func (a *adapterLink) serveMaster(connection *os.File) {
	writer := posix.NewQueuedWriter(connection)
	a.inputs <- func(time.Duration) {
		a.master = writer
		a.device.ResetStream()
	}
	for {
		data := make([]byte, 512)
		size, err := connection.Read(data)
		if err != nil {
			return
		}
		a.inputs <- func(now time.Duration) {
			if a.master == writer {
				a.device.Receive(now, data[:size])
			}
		}
	}
}

func (a *adapterLink) Attach(now time.Duration, index grid.SwitchIndex) {
	a.attachment++
	a.isAttachDue, a.readings = true, nil
	a.plant.Attach(now, index)
}

func (a *adapterLink) Request(_ time.Duration, _ grid.SwitchIndex, request switchio.Request) {
	a.device.ObserveRequest(request)
	a.sendFrame(switchio.ControllerFrame{Request: request})
}

func (a *adapterLink) sendFrame(frame switchio.ControllerFrame) {
	if a.adapter == nil {
		socket, err := posix.DialUnix(a.socketPath)
		if err != nil {
			a.err = err
			return
		}
		a.adapter = posix.NewQueuedWriter(socket)
		go receiveFrames(a.Loop, socket, a.handleFrame)
	}
	frame.Attachment = a.attachment
	_ = switchio.WriteFrame(a.adapter, frame) // It fails only after the adapter's exit, which the launcher reports.
}

func (a *adapterLink) handleFrame(_ time.Duration, frame switchio.SwitchFrame) {
	if frame.Attachment == a.attachment {
		a.device.ObserveReading(&frame.Reading)
		a.readings = append(a.readings, plant.SwitchReading{Switch: a.index, Reading: frame.Reading})
	}
}

func (a *adapterLink) HandlePlantReading(now time.Duration, r *plant.SwitchReading) {
	if r.Reading.IsReplay {
		return
	}
	if a.device.HandlePlantReading(now, r); a.isAttachDue {
		a.isAttachDue = false
		a.sendFrame(switchio.ControllerFrame{Attach: true})
	}
}

func (a *adapterLink) NextDeadline() time.Duration { return a.device.NextDeadline() }

func (a *adapterLink) Flush(now time.Duration) (readings []plant.SwitchReading, hasRequested bool) {
	if response := a.device.Flush(now); len(response) > 0 && a.master != nil {
		_, _ = a.master.Write(response) // The adapter opens another stream if this one has broken.
	}
	requests := a.device.TakeRequests()
	for _, request := range requests {
		a.plant.Request(now, a.index, request)
	}
	readings, a.readings = a.readings, nil
	return readings, len(requests) > 0
}
