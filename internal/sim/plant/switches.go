package plant

import (
	"math/rand/v2"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/schedule"
	"fenmark.example/fenmark/internal/switchio"
)

// Condition is an injected defect or setting of a switch.
type Condition uint8

// The conditions.
const (
	ConditionStuck Condition = iota
	ConditionLocal
	ConditionIndicatorMiss
	ConditionIndicatorFalse
	conditionCount
)

// ConditionChange begins or ends one hold of a condition. Holds are counted.
type ConditionChange struct {
	Switch    grid.SwitchIndex
	Condition Condition
	Begin     bool
}

// SwitchSetup is the initial state of one switch.
type SwitchSetup struct {
	Index                         grid.SwitchIndex
	Ref                           Ref
	OpenTime, CloseTime           time.Duration
	Indicator                     grid.Indicator
	HasStartInterlock, HasBattery bool
	Reading                       switchio.Reading
	// Events holds the retained events, once there is one after the initial state.
	Events []switchio.Event
	// IsResumed means that Reading and Events continue those of an earlier process.
	IsResumed bool
}

// SwitchReading is a new reading of one switch.
type SwitchReading struct {
	Switch  grid.SwitchIndex
	Reading switchio.Reading
	// FaultFlow is what the indicator would flag of the fault current that flows now, with no delay.
	FaultFlow switchio.Direction
}

// SwitchOutput is the result of Switches.Flush.
type SwitchOutput struct {
	Readings   []SwitchReading
	Operations []Operation // for the feeder of each Operation.Target
}

// Switches is the state machine of the switches that one process hosts: their
// mechanisms, sensors and latches. Its clock is the cabinet clock.
type Switches struct {
	settings Settings
	hosted   map[grid.SwitchIndex]*hostedSwitch
	travels  schedule.Queue[travel]
	expiries schedule.Queue[*hostedSwitch] // of closes that wait for supply
	changes  schedule.Queue[change]
	output   SwitchOutput
}

type hostedSwitch struct {
	SwitchSetup
	holds [conditionCount]int
	// random is the switch's own stream, so that what happens at one switch shifts no other's draws.
	random rand.PCG
	// actual is the electrical truth, which Reading follows.
	actual SwitchState
	// sensedAt holds, for each quantity, when its latest change is sensed.
	sensedAt [quantityCount]time.Duration
	// saggedAt is when the latest sag was sensed.
	saggedAt time.Duration
	// batteryEmptyAt is when the battery runs out, if it is draining.
	batteryEmptyAt time.Duration
	// isAttachDeferred means that a controller attached while the battery was empty, and gets no reading yet.
	isAttachDeferred bool

	// The latest travel.
	travelNumber uint64
	request      switchio.Request
	isDecided    bool
	startedAt    time.Duration
	jammed       bool // the switch was stuck when the mechanism started
}

// travel is one run of a switch's mechanism.
type travel struct {
	hosted *hostedSwitch
	number uint64
}

// NewSwitches returns the state machine of the given switches. Its methods
// must be called only for those.
func NewSwitches(settings Settings, setups []SwitchSetup) *Switches {
	s := &Switches{settings: settings, hosted: make(map[grid.SwitchIndex]*hostedSwitch, len(setups))}
	for _, setup := range setups {
		r := &setup.Reading
		if !setup.IsResumed {
			startEventLog(r, settings.Seed, setup.Index)
		}
		actual := SwitchState{Closed: r.Event.Closed, Live: r.Event.Live}
		actual.Reclosing = Reclosing{State: r.Reclose, IsBlocked: r.RecloseBlocked}
		actual.Battery.IsDraining = setup.HasBattery && actual.Live == [2]bool{}
		random := rand.NewPCG(settings.Seed, 0x7365_6e73<<32|uint64(setup.Index))
		s.hosted[setup.Index] = &hostedSwitch{SwitchSetup: setup, actual: actual, random: *random}
		s.hosted[setup.Index].senseBattery()
	}
	return s
}

// HasSwitch reports whether the switch is hosted here.
func (s *Switches) HasSwitch(index grid.SwitchIndex) bool { return s.hosted[index] != nil }

// ListSetups returns, in no order, the setups with which the switches resume. A request in progress is cancelled in them.
func (s *Switches) ListSetups() (setups []SwitchSetup) {
	for _, h := range s.hosted {
		setup := h.SwitchSetup
		if setup.Reading.Moving {
			setup.Reading.Outcome = switchio.OutcomeCancelled
		}
		setup.Reading.Moving, setup.Reading.Local, setup.Reading.CurrentA = false, false, 0
		setups = append(setups, setup)
	}
	return setups
}

func (s *Switches) emitReading(h *hostedSwitch) {
	if !h.isAttachDeferred {
		s.output.Readings = append(s.output.Readings, SwitchReading{h.Index, h.Reading, h.getFlaggedFlow()})
	}
}

func (s *Switches) advanceReading(h *hostedSwitch) {
	h.Reading.Number++
	s.emitReading(h)
}

// HandleRequest takes a request from the switch's controller.
func (s *Switches) HandleRequest(now time.Duration, index grid.SwitchIndex, request switchio.Request) {
	s.senseChanges(now)
	h := s.hosted[index]
	r := &h.Reading
	if h.actual.Battery.IsEmpty {
		return
	}
	if request.WritesBlock {
		s.requestBlock(now, h, request)
		return
	}
	if request.WritesInhibit {
		r.InhibitVersion = request.InhibitVersion
	}
	if request.Cancel && request.ID == r.RequestID && h.isWaiting() {
		s.endWait(h, switchio.OutcomeCancelled)
		return
	}
	if request.WritesInhibit || request.Cancel || r.Moving {
		s.emitReading(h)
		return
	}
	s.startRequest(now, h, request)
}

// checkRequest returns the outcome that refuses request, or OutcomeNone.
func (h *hostedSwitch) checkRequest(now time.Duration, request *switchio.Request) switchio.Outcome {
	switch {
	case h.Reading.Local:
		return switchio.OutcomeLocal
	case now > request.Deadline:
		return switchio.OutcomeExpired
	}
	return switchio.OutcomeNone
}

// startRequest applies the switch's own checks to request, and starts its travel or its wait for supply.
func (s *Switches) startRequest(now time.Duration, h *hostedSwitch, request switchio.Request) {
	r := &h.Reading
	r.RequestID, r.Moving = request.ID, false
	switch refusal := h.checkRequest(now, &request); {
	case refusal != switchio.OutcomeNone:
		r.Outcome = refusal
	case r.Event.Closed == request.Close && (request.Close || r.Reclose != switchio.RecloseInSequence):
		r.Outcome = switchio.OutcomeDone
	case request.Close && request.AwaitSupply && !request.DeadClose && !r.Event.Live[getSupplySide(&request)]:
		r.Outcome, r.Moving, h.request = switchio.OutcomeWaiting, true, request
		s.expiries.Push(request.Deadline, h)
	default:
		r.Outcome, r.Moving = switchio.OutcomeMoving, true
		s.startTravel(now, h, request)
	}
	s.advanceReading(h)
}

func (s *Switches) startTravel(now time.Duration, h *hostedSwitch, request switchio.Request) {
	h.travelNumber++
	h.request, h.startedAt, h.jammed, h.isDecided = request, now, h.holds[ConditionStuck] > 0, false
	travelTime := h.OpenTime
	if request.Close {
		travelTime = h.CloseTime
	}
	travelTime -= h.drawDelay(time.Duration(float64(travelTime) * s.settings.TravelSpread))
	s.travels.Push(now+travelTime, travel{h, h.travelNumber})
	if isCheckedAtStart(&request, h.HasStartInterlock) && !h.jammed {
		s.submitOperation(now, h, OperationStartMove)
	}
}

func (s *Switches) submitOperation(now time.Duration, h *hostedSwitch, kind OperationKind) {
	s.output.Operations = append(s.output.Operations, Operation{
		Kind: kind, Target: h.Ref, Request: h.request, TravelNumber: h.travelNumber, Elapsed: now - h.startedAt,
	})
}

// isTravelling reports whether the travel with that number still has no outcome.
func (h *hostedSwitch) isTravelling(number uint64) bool {
	return number == h.travelNumber && !h.isDecided
}

// drawDelay returns a uniform duration from 0 to limit.
func (h *hostedSwitch) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(rand.New(&h.random).Int64N(int64(limit) + 1))
}

// ChangeCondition begins or ends a condition.
func (s *Switches) ChangeCondition(change ConditionChange) {
	h := s.hosted[change.Switch]
	if change.Begin {
		h.holds[change.Condition]++
	} else if h.holds[change.Condition] > 0 {
		h.holds[change.Condition]--
	}
	if local := h.holds[ConditionLocal] > 0; local != h.Reading.Local {
		h.Reading.Local = local
		s.advanceReading(h)
	} else if h.actual.FaultFlow != switchio.NoPassage {
		s.emitReading(h)
	}
}

// NextDeadline returns the time at which the next travel ends or the next change is sensed.
func (s *Switches) NextDeadline() time.Duration {
	return min(s.travels.NextDeadline(), s.expiries.NextDeadline(), s.changes.NextDeadline())
}

// Flush senses the changes and ends the travels that are due. A switch stays
// Moving until it senses how its feeder has decided the move.
func (s *Switches) Flush(now time.Duration) SwitchOutput {
	s.senseChanges(now)
	s.expireWaits(now)
	for due, ok := s.travels.PopDue(now); ok; due, ok = s.travels.PopDue(now) {
		switch h := due.hosted; {
		case !h.isTravelling(due.number):
		case h.jammed || h.holds[ConditionStuck] > 0:
			h.isDecided, h.Reading.Outcome, h.Reading.Moving = true, switchio.OutcomeNoMotion, false
			s.advanceReading(h)
		default:
			s.submitOperation(now, h, OperationMove)
		}
	}
	output := s.output
	s.output = SwitchOutput{}
	return output
}
