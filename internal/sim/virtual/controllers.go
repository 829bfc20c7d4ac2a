package virtual

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/controller"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/sim/schedule"
	"fenmark.example/fenmark/internal/switchio"
)

// controllerNode is one cabinet. Its clock and its disk outlive the controller.
type controllerNode struct {
	core *controller.Controller // nil while killed, and for a switch with no controller
	// timerAt is the earliest entry for this node in controllerTimers, at or before deadline.
	timerAt, deadline time.Duration
	isPaused          bool
	cabinet           uint32
	clock             clock
	disk              controllerDisk
	// Input that arrives during a pause.
	readings  []switchio.Reading
	datagrams [][]byte
}

// crashPoint says where a write is interrupted.
type crashPoint uint8

const (
	noCrash crashPoint = iota
	crashBeforeWrite
	crashAfterWrite // before anything is sent or actuated
	crashAfterFlush
	crashPointCount
)

func (s *simulation) drawCrashPoint() crashPoint {
	return crashPoint(1 + s.random.IntN(int(crashPointCount)-1))
}

// controllerDisk is a controller.Store in memory.
type controllerDisk struct {
	hasCrashed        bool
	crashPoint        crashPoint
	record, oldRecord []byte
}

// Load implements controller.Store.
func (d *controllerDisk) Load() ([]byte, error) { return d.record, nil }

// Save implements controller.Store.
func (d *controllerDisk) Save(record []byte) error {
	if d.crashPoint != crashBeforeWrite {
		d.record = record
	}
	d.hasCrashed = d.crashPoint != noCrash
	return nil
}

func (s *simulation) createControllers() {
	s.controllers = make([]controllerNode, len(s.model.Switches))
	for index := range s.controllers {
		s.controllers[index] = controllerNode{timerAt: schedule.Never, clock: clock{anchorLocal: s.drawDelay(1000 * time.Hour)}}
		s.startController(grid.SwitchIndex(index))
	}
}

func (s *simulation) startController(index grid.SwitchIndex) {
	if !s.model.Switches[index].Remote {
		return
	}
	node, address := &s.controllers[index], fieldlink.ControllerAddress(int(index))
	config := controller.Config{
		Address:      address,
		Key:          s.keys.ControllerKey(address),
		ReplicaCount: len(s.replicas),
		Boot:         max(s.random.Uint32(), 1),
		Seed:         s.random.Uint64(),
		Store:        &node.disk,
		Pacing:       s.Pacing,
		SenseTime:    scenario.Milliseconds(s.scenario.Switching.SenseMS),
		Logger:       s.logger.With("switch", s.model.Switches[index].ID),
	}
	var err error
	if node.core, err = controller.New(config, node.clock.convertToLocal(s.now)); err != nil {
		s.fail(err)
	}
	s.devices.Attach(s.now, index)
	s.isPlantDirty = true
}

func (s *simulation) stopController(index grid.SwitchIndex) {
	node := &s.controllers[index]
	if node.core != nil {
		s.addCounters("controller.", node.core.Counters())
	}
	node.core, node.readings, node.datagrams = nil, nil, nil
	node.disk.crashPoint, node.disk.hasCrashed = noCrash, false
}

func (s *simulation) deliverReading(index grid.SwitchIndex, reading switchio.Reading) {
	node := &s.controllers[index]
	switch {
	case node.core == nil:
	case node.isPaused:
		node.readings = append(node.readings, reading)
	default:
		s.handleReading(index, reading)
	}
}

func (s *simulation) deliverToController(index grid.SwitchIndex, data []byte) {
	node := &s.controllers[index]
	switch {
	case node.core == nil:
	case !node.isPaused:
		node.core.HandleDatagram(node.clock.convertToLocal(s.now), data)
		s.flushController(index)
	case len(node.datagrams) < maxBufferedDatagrams:
		node.datagrams = append(node.datagrams, data)
	}
}

func (s *simulation) fireControllerTimer(index grid.SwitchIndex) {
	switch node := &s.controllers[index]; {
	case node.timerAt > s.now:
	case node.deadline > s.now:
		node.timerAt = node.deadline
		s.controllerTimers.Push(node.deadline, index)
	default:
		node.timerAt = schedule.Never
		s.flushController(index)
	}
}

var errNoProgress = errors.New("its deadline does not advance")

func (s *simulation) flushController(index grid.SwitchIndex) {
	node := &s.controllers[index]
	if node.core == nil || node.isPaused {
		return
	}
	output := node.core.Flush(node.clock.convertToLocal(s.now))
	if !node.disk.hasCrashed || node.disk.crashPoint == crashAfterFlush {
		for _, datagram := range output.Datagrams {
			s.radio.Send(s.now, datagram.Data)
		}
		for _, request := range output.Requests {
			request.Deadline = node.clock.convertToGlobal(request.Deadline)
			s.devices.Request(s.now, index, request)
			s.isPlantDirty = true
		}
	}
	if node.disk.hasCrashed {
		s.counters["simulation.controller_crashes_at_write"]++
		s.stopController(index)
		return
	}
	node.deadline = node.clock.convertToGlobal(node.core.NextDeadline())
	if node.deadline <= s.now {
		s.fail(fmt.Errorf("controller of switch %q: %w", s.model.Switches[index].ID, errNoProgress))
	} else if node.deadline < node.timerAt {
		node.timerAt = node.deadline
		s.controllerTimers.Push(node.deadline, index)
	}
}

func (s *simulation) applyControllerAction(action driver.Action) {
	for i, index := range action.Switches {
		switch action.Event.Type {
		case scenario.ControllerKill:
			if action.End {
				s.restartController(index, action.Disks[i])
			} else {
				s.killController(index, action.Event.Disk)
			}
		case scenario.ControllerPause:
			s.setControllerPaused(index, !action.End)
		case scenario.CabinetReplace:
			s.replaceCabinet(index)
		case scenario.ClockSkew:
			s.controllers[index].clock.applySkew(s.now, action)
			s.flushController(index)
		}
	}
}

// cabinetIdleTime is how long before its replacement a cabinet must have had its last event, so that local isolation has ended.
const cabinetIdleTime = 3 * time.Second

// replaceCabinet skips a cabinet whose events are not all committed, since the auditor assumes that none is lost.
func (s *simulation) replaceCabinet(index grid.SwitchIndex) {
	node, leader := &s.controllers[index], s.replicas[s.leader].core
	if node.core == nil || node.isPaused || leader == nil || leader.GetActiveLeader() == nil {
		return
	}
	committed := leader.GetActiveLeader().Committed
	sw, exists := committed.Model.SwitchByID[s.model.Switches[index].ID]
	if exists && committed.Switch(sw).Cabinet == node.cabinet && s.plant.ReplaceCabinet(s.now, index, committed.Switch(sw).Sequence, s.now-cabinetIdleTime) {
		s.counters["simulation.cabinets_replaced"]++
		s.restartController(index, scenario.DiskKept)
	}
}

func (s *simulation) killController(index grid.SwitchIndex, disk string) {
	node := &s.controllers[index]
	if disk != scenario.DiskTorn || node.isPaused {
		s.stopController(index)
		return
	}
	node.disk.crashPoint = s.drawCrashPoint()
	core := node.core
	s.tasks.Push(s.now+crashWindow, func() {
		if node.core == core {
			s.stopController(index)
		}
	})
}

func (s *simulation) restartController(index grid.SwitchIndex, disk string) {
	s.stopController(index)
	s.ledger.observeControllerRestart(s.model, index, disk)
	switch d := &s.controllers[index].disk; {
	case disk == scenario.DiskEmpty:
		d.record = nil
	case disk == scenario.DiskOld:
		d.record = d.oldRecord
	case disk == scenario.DiskCorrupt && len(d.record) > 0:
		d.record = slices.Clone(d.record)
		d.record[s.random.IntN(len(d.record))] ^= 1 << s.random.IntN(8)
	}
	s.startController(index)
}

func (s *simulation) setControllerPaused(index grid.SwitchIndex, isPaused bool) {
	node := &s.controllers[index]
	node.isPaused = isPaused
	readings, datagrams := node.readings, node.datagrams
	node.readings, node.datagrams = nil, nil
	for _, reading := range readings {
		s.deliverReading(index, reading)
	}
	for _, data := range datagrams {
		s.deliverToController(index, data)
	}
	s.flushController(index)
}
