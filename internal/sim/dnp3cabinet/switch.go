package dnp3cabinet

import (
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/dnp3device"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/switchio"
)

// maxLabelCount exceeds the number of requests that a controller sends while its adapter holds one.
const maxLabelCount = 8

var flagsByPassage = map[switchio.Direction]pointmap.SignalName{
	switchio.Forward:    pointmap.FaultForward,
	switchio.Reverse:    pointmap.FaultReverse,
	switchio.Undirected: pointmap.Fault,
}

// Switch presents a switch of the plant as a DNP3 outstation. It has no deadline, no interlock and no counters.
//
// A control carries no epoch and no plan, which the trace needs. So the Switch also observes the link between the
// controller and the adapter, and copies those labels from it. They affect no move.
type Switch struct {
	*dnp3device.Device
	// plantEvent and plantCabinet are those of the plant's latest reading.
	plantEvent   switchio.Event
	plantCabinet uint32
	// moves holds the controller's latest moves, and currentID names the one that the adapter has taken.
	moves     []switchio.Request
	currentID uint64
	// lastMove is the request of the latest control.
	lastMove switchio.Request
	block    switchio.Request
	requests []switchio.Request

	behavior  scenario.DNP3Behavior
	indicator indicator
	// The position is intermediate while isTravelling, and until handTravelEnd unless that is never.
	isTravelling  bool
	handTravelEnd time.Duration
	responses     []delayedBytes
}

// NewSwitch returns the outstation of a switch. It needs a reading of the plant before its first poll.
func NewSwitch(points *pointmap.Map, behavior scenario.DNP3Behavior) *Switch {
	s := &Switch{behavior: behavior, indicator: indicator{riseAt: never, coveredUntil: -1}, handTravelEnd: never}
	s.Device = dnp3device.New(points, s.operateControl)
	return s
}

func convertState(isOn bool) pointmap.State {
	if isOn {
		return pointmap.On
	}
	return pointmap.Off
}

// HandlePlantReading sets the signals, and reports whether the cabinet's electronics have restarted.
func (s *Switch) HandlePlantReading(now time.Duration, sensed *plant.SwitchReading) (hasRestarted bool) {
	reading := &sensed.Reading
	s.followFaultFlow(now, sensed.FaultFlow)
	event, previous := reading.Event, s.plantEvent
	hasRestarted = reading.Cabinet != s.plantCabinet
	s.plantEvent, s.plantCabinet = event, reading.Cabinet
	if hasRestarted {
		s.ResetFlags(now)
	} else if event.Sequence != previous.Sequence {
		if event.Passage != switchio.NoPassage && now > s.indicator.coveredUntil {
			s.SetSignal(now, flagsByPassage[event.Passage], pointmap.On)
		}
		if previous.Closed && !event.Closed && event.Cause == switchio.CauseProtection {
			s.SetSignal(now, pointmap.Tripped, pointmap.On)
		}
	}
	s.followTravel(now, sensed, &previous)
	s.showPosition(now)
	s.SetSignal(now, pointmap.FromVoltage, convertState(event.Live[0]))
	s.SetSignal(now, pointmap.ToVoltage, convertState(event.Live[1]))
	s.SetSignal(now, pointmap.InSequence, convertState(reading.Reclose == switchio.RecloseInSequence))
	s.SetSignal(now, pointmap.Lockout, convertState(reading.Reclose == switchio.RecloseLockedOut))
	s.SetSignal(now, pointmap.ReclosingBlocked, convertState(reading.RecloseBlocked))
	s.SetSignal(now, pointmap.Local, convertState(reading.Local))
	s.SetSignal(now, pointmap.OnBattery, convertState(reading.OnBattery))
	s.SetCurrent(now, float64(reading.CurrentA))
	if hasRestarted {
		s.Restart()
	}
	return hasRestarted
}

// ObserveRequest follows each request of the controller to the adapter.
func (s *Switch) ObserveRequest(request switchio.Request) {
	if request.WritesBlock {
		s.block = request
	} else if !request.WritesInhibit && !request.Cancel {
		s.moves = append(s.moves[max(len(s.moves)+1-maxLabelCount, 0):], request)
	}
}

// ObserveReading follows each reading of the adapter.
func (s *Switch) ObserveReading(reading *switchio.Reading) {
	if !reading.IsReplay {
		s.currentID = reading.RequestID
	}
}

func (s *Switch) operateControl(now time.Duration, name pointmap.ControlName) {
	var request switchio.Request
	switch name {
	case pointmap.ResetFault:
		s.resetFlags(now)
		return
	case pointmap.BlockReclosing, pointmap.UnblockReclosing:
		request = s.block
		request.WritesBlock, request.RecloseBlocked = true, name == pointmap.BlockReclosing
	case pointmap.OpenControl, pointmap.CloseControl:
		request = s.takeMove(name == pointmap.CloseControl)
		request.Close, request.AwaitSupply, request.OnlyIfDead = name == pointmap.CloseControl, false, false
	}
	request.Deadline = never
	s.requests = append(s.requests, request)
}

// takeMove removes and returns the request that a control carries out. Between processes, the control can overtake the
// reading that sets currentID.
func (s *Switch) takeMove(isClose bool) switchio.Request {
	index := -1
	for candidate, move := range s.moves {
		if move.Close == isClose && (index < 0 || s.moves[index].ID != s.currentID) {
			index = candidate
		}
	}
	switch {
	case index >= 0:
		s.lastMove, s.moves = s.moves[index], s.moves[index+1:]
	case s.lastMove.ID == 0 || s.lastMove.ID != s.currentID:
		return switchio.Request{Cause: switchio.CauseManual} // Another master has sent it.
	}
	return s.lastMove // A repeated control keeps its epoch, so that the audit finds it.
}

// TakeRequests returns the requests for the plant's switch that controls have caused since the last call.
func (s *Switch) TakeRequests() []switchio.Request {
	requests := s.requests
	s.requests = nil
	return requests
}
