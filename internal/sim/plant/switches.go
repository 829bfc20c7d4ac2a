package plant

import (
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
	Index   grid.SwitchIndex
	Ref     Ref
	Reading switchio.Reading
}

// SwitchReading is a new reading of one switch.
type SwitchReading struct {
	Switch  grid.SwitchIndex
	Reading switchio.Reading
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
	travels  schedule.Queue[*hostedSwitch]
	output   SwitchOutput
}

type hostedSwitch struct {
	SwitchSetup
	holds     [conditionCount]int
	flow      switchio.Direction
	request   switchio.Request
	startedAt time.Duration
	jammed    bool // the switch was stuck when the mechanism started
}

// ListSwitches returns the initial state of the feeder's switches.
func (f Feeder) ListSwitches() []SwitchSetup {
	setups := make([]SwitchSetup, len(f.Layout.Switches))
	for index, state := range f.State.Switches {
		setups[index] = SwitchSetup{
			Index: f.Layout.Switches[index].Index,
			Ref:   Ref{f.Layout.Index, int32(index)},
			Reading: switchio.Reading{
				Number: 1, Closed: state.Closed, Terminals: [2]switchio.Terminal{{Live: state.Live[0]}, {Live: state.Live[1]}},
			},
		}
	}
	return setups
}

// NewSwitches returns the state machine of the given switches. Its methods
// must be called only for those.
func NewSwitches(settings Settings, setups []SwitchSetup) *Switches {
	s := &Switches{settings: settings, hosted: make(map[grid.SwitchIndex]*hostedSwitch, len(setups))}
	for _, setup := range setups {
		s.hosted[setup.Index] = &hostedSwitch{SwitchSetup: setup}
	}
	return s
}

// HasSwitch reports whether the switch is hosted here.
func (s *Switches) HasSwitch(index grid.SwitchIndex) bool { return s.hosted[index] != nil }

func (s *Switches) emitReading(h *hostedSwitch) {
	s.output.Readings = append(s.output.Readings, SwitchReading{h.Index, h.Reading})
}

func (s *Switches) advanceReading(h *hostedSwitch) {
	h.Reading.Number++
	s.emitReading(h)
}

// Attach connects a controller that has just booted.
func (s *Switches) Attach(index grid.SwitchIndex) { s.advanceReading(s.hosted[index]) }

// HandleRequest takes a request from the switch's controller.
func (s *Switches) HandleRequest(now time.Duration, index grid.SwitchIndex, request switchio.Request) {
	h := s.hosted[index]
	r := &h.Reading
	if request.WritesInhibit {
		r.InhibitVersion = request.InhibitVersion
	}
	if request.WritesInhibit || r.Moving {
		s.emitReading(h)
		return
	}
	r.RequestID = request.ID
	switch {
	case r.Local:
		r.Outcome = switchio.OutcomeLocal
	case now > request.Deadline:
		r.Outcome = switchio.OutcomeExpired
	case r.Closed == request.Close:
		r.Outcome = switchio.OutcomeDone
	case request.Close && r.Terminals[grid.From].Live && r.Terminals[grid.To].Live:
		r.Outcome = switchio.OutcomeLive
	default:
		r.Outcome, r.Moving = switchio.OutcomeMoving, true
		h.request, h.startedAt, h.jammed = request, now, h.holds[ConditionStuck] > 0
		travelTime := s.settings.OpenTime
		if request.Close {
			travelTime = s.settings.CloseTime
		}
		s.travels.Push(now+travelTime, h)
	}
	s.advanceReading(h)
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
	}
}

// HandleSense takes an update from the switch's feeder, and turns it into one reading.
func (s *Switches) HandleSense(now time.Duration, sense Sense) {
	h := s.hosted[sense.Switch]
	r, before := &h.Reading, h.Reading
	number := r.Number + 1
	if sense.Sag {
		r.SagCount++
	}
	if sense.Outcome != switchio.OutcomeNone {
		r.Outcome, r.Moving = sense.Outcome, false
	}
	if sense.Outcome == switchio.OutcomeLineTestFailed {
		r.FailedTestEpoch, r.FailedTestTime = h.request.Epoch, now
	}
	if sense.Moved != switchio.CauseNone {
		r.Cause, r.MoveNumber, r.MoveTime = sense.Moved, number, now
	}
	if sense.State != nil {
		h.updateSensors(now, number, sense)
	}
	if *r != before {
		r.Number = number
	}
	if sense.State != nil {
		r.CurrentA = sense.State.CurrentA
	}
	if *r != before {
		s.emitReading(h)
	}
}

func (h *hostedSwitch) updateSensors(now time.Duration, number uint64, sense Sense) {
	r := &h.Reading
	passage := sense.Passage
	if h.holds[ConditionIndicatorMiss] > 0 {
		passage = switchio.NoPassage
	}
	for side, live := range sense.State.Live {
		terminal := &r.Terminals[side]
		if terminal.Live && !live {
			terminal.LossNumber, terminal.LossTime = number, now
			if passage == switchio.NoPassage && h.holds[ConditionIndicatorFalse] > 0 {
				passage = h.getFalsePassage(grid.Side(side))
			}
		}
		if live && !terminal.Live && terminal.LossNumber != 0 {
			terminal.OutageDuration = now - terminal.LossTime
		}
		terminal.Live = live
	}
	if passage != switchio.NoPassage {
		r.Passage, r.PassageNumber, r.PassageTime = passage, number, now
	}
	r.Closed, h.flow = sense.State.Closed, sense.State.Flow
}

// getFalsePassage returns what a defective indicator flags when a side loses
// voltage: the direction of the load current, or with none, away from that side.
func (h *hostedSwitch) getFalsePassage(lost grid.Side) switchio.Direction {
	switch {
	case h.flow != switchio.NoPassage:
		return h.flow
	case lost == grid.From:
		return switchio.Forward
	}
	return switchio.Reverse
}

// NextDeadline returns the time at which the next mechanism ends its travel.
func (s *Switches) NextDeadline() time.Duration { return s.travels.NextDeadline() }

// Flush ends the travels that are due. The switch stays Moving until its
// feeder has decided the move.
func (s *Switches) Flush(now time.Duration) SwitchOutput {
	for h, ok := s.travels.PopDue(now); ok; h, ok = s.travels.PopDue(now) {
		if h.jammed || h.holds[ConditionStuck] > 0 {
			h.Reading.Outcome, h.Reading.Moving = switchio.OutcomeNoMotion, false
			s.advanceReading(h)
			continue
		}
		s.output.Operations = append(s.output.Operations, Operation{Kind: OperationMove, Target: h.Ref, Request: h.request, Elapsed: now - h.startedAt})
	}
	output := s.output
	s.output = SwitchOutput{}
	return output
}
