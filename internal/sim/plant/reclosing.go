package plant

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/switchio"
)

// Reclosing is the state of a switch's own reclosing. It belongs to the feeder, like
// protection, so it needs no controller, mechanism or battery.
type Reclosing struct {
	State     switchio.RecloseState
	IsBlocked bool
	// IsClosing holds from the end of a dead time until the contacts would meet.
	IsClosing bool
	// SupplySide supplied the switch at its latest trip.
	SupplySide grid.Side
	// ShotCount is the number of dead times that the sequence has begun.
	ShotCount uint8
	// TimerNumber identifies the one timer that is still valid.
	TimerNumber uint64
	// LockoutUntil ends the time after a commanded or manual close in which a trip locks out.
	LockoutUntil time.Duration
}

func (s *regionSwitch) hasReclosing() bool { return len(s.layout.DeadTimes) > 0 }

func (s *regionSwitch) isInSequence() bool { return s.Reclosing.State == switchio.RecloseInSequence }

// hasShot reports whether a reclose would follow a trip, or a failed test, at time now.
func (s *regionSwitch) hasShot(now time.Duration) bool {
	r := &s.Reclosing
	return int(r.ShotCount) < len(s.layout.DeadTimes) && !r.IsBlocked && now >= r.LockoutUntil
}

// hasRecloseVoltages reports whether the side that supplied the switch is live, and the other dead.
func (s *regionSwitch) hasRecloseVoltages() bool {
	return s.Live[s.Reclosing.SupplySide] && !s.Live[s.Reclosing.SupplySide.Opposite()]
}

// setRecloseTimer schedules an operation on s, and cancels its earlier timer.
func (t *transaction) setRecloseTimer(s *regionSwitch, kind OperationKind, delay time.Duration) {
	s.cancelRecloseTimer()
	operation := Operation{Kind: kind, Target: s.ref, TimerNumber: s.Reclosing.TimerNumber}
	t.timers = append(t.timers, timer{t.time + delay, operation})
}

func (s *regionSwitch) cancelRecloseTimer() {
	s.Reclosing.TimerNumber++
	s.Reclosing.IsClosing = false
}

// startDeadTime follows a trip or a failed test. It locks s out if no shot is left.
func (t *transaction) startDeadTime(s *regionSwitch) {
	r := &s.Reclosing
	if !s.hasShot(t.time) {
		t.lockOut(s, "")
		return
	}
	t.setRecloseTimer(s, OperationStartReclose, s.layout.DeadTimes[r.ShotCount])
	r.State, r.ShotCount = switchio.RecloseInSequence, r.ShotCount+1
}

// lockOut ends the sequence of s. cause is empty unless a person has done that with no move.
func (t *transaction) lockOut(s *regionSwitch, cause trace.Cause) {
	if !s.hasReclosing() {
		return
	}
	s.cancelRecloseTimer()
	s.Reclosing.State, s.Reclosing.ShotCount = switchio.RecloseLockedOut, 0
	t.addRecord(trace.Record{Type: trace.TypeLockout, Switch: s.layout.ID, Cause: cause})
}

// cancelShot locks s out if it is open in a sequence.
func (t *transaction) cancelShot(s *regionSwitch) {
	if s.isInSequence() && !s.Closed {
		t.lockOut(s, "")
	}
}

// followRequestedMove updates the reclosing of s after a controller or a person has moved it.
func (t *transaction) followRequestedMove(s *regionSwitch) {
	switch r := &s.Reclosing; {
	case !s.Closed:
		t.lockOut(s, "")
	case s.hasReclosing():
		r.LockoutUntil = t.time + s.layout.ResetTime
		t.setRecloseTimer(s, OperationEndSequence, s.layout.ResetTime)
		if r.State == switchio.RecloseLockedOut {
			r.State = switchio.RecloseIdle
		}
	}
}

// fireRecloseTimer carries out the operation of setRecloseTimer, unless it was cancelled.
func (t *transaction) fireRecloseTimer(s *regionSwitch) {
	switch r := &s.Reclosing; {
	case t.operation.TimerNumber != r.TimerNumber:
	case t.operation.Kind == OperationEndSequence:
		r.State, r.ShotCount = switchio.RecloseIdle, 0
	case t.operation.Kind == OperationReclose:
		t.finishReclose(s)
	case s.hasRecloseVoltages():
		t.setRecloseTimer(s, OperationReclose, s.layout.CloseTime)
		r.IsClosing = true
	default:
		t.lockOut(s, "")
	}
}

func (t *transaction) finishReclose(s *regionSwitch) {
	if faulted := s.testLine(s.Reclosing.SupplySide.Opposite()); len(faulted) > 0 {
		s.sense.HasFailedRecloseTest = true
		t.addRecord(trace.Record{Type: trace.TypeLineTestFailed, Switch: s.layout.ID, Reclose: true})
		t.ageTemporaryFaults(faulted, 1)
		t.startDeadTime(s)
		return
	}
	t.moveContacts(s, switchio.CauseReclose, trace.Record{Switch: s.layout.ID})
	t.setRecloseTimer(s, OperationEndSequence, s.layout.ResetTime)
}

// checkRecloseSupply is the continuous interlock of a reclose.
func (t *transaction) checkRecloseSupply(s *regionSwitch) {
	if s.Reclosing.IsClosing && !s.layout.HasStartInterlock && !s.hasRecloseVoltages() {
		t.lockOut(s, "")
	}
}

// writeBlock carries out a request with WritesBlock.
func (t *transaction) writeBlock(s *regionSwitch) {
	request := &t.operation.Request
	s.sense.IsBlockWritten, s.sense.BlockRequestID = true, request.ID
	if s.Reclosing.IsBlocked == request.RecloseBlocked {
		return
	}
	s.Reclosing.IsBlocked = request.RecloseBlocked
	t.addRecord(trace.Record{Type: trace.TypeRecloseBlock, Switch: s.layout.ID, Blocked: request.RecloseBlocked})
	if request.RecloseBlocked {
		t.cancelShot(s)
	}
}

// requestBlock applies the switch's own checks to a request with WritesBlock, and passes it to the feeder.
func (s *Switches) requestBlock(now time.Duration, h *hostedSwitch, request switchio.Request) {
	if refusal := h.checkRequest(now, &request); refusal != switchio.OutcomeNone {
		h.Reading.BlockRequestID, h.Reading.BlockOutcome = request.ID, refusal
		s.advanceReading(h)
		return
	}
	s.output.Operations = append(s.output.Operations, Operation{Kind: OperationBlock, Target: h.Ref, Request: request})
}
