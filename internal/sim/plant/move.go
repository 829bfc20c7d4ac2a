package plant

import (
	"slices"
	"strconv"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/switchio"
)

// TraceCauses names each cause of a move as the trace does.
var TraceCauses = map[switchio.Cause]trace.Cause{
	switchio.CauseProtection: trace.CauseProtection,
	switchio.CauseGrant:      trace.CauseGrant,
	switchio.CauseCommand:    trace.CauseCommand,
	switchio.CauseManual:     trace.CauseManual,
	switchio.CauseReclose:    trace.CauseReclose,
}

// startMove decides the interlock at the start of a close, or of an open that isCheckedAtStart.
// A move that it refuses has no travel.
func (t *transaction) startMove(s *regionSwitch) {
	s.removeTravel()
	request := &t.operation.Request
	hasInterlock, needsDeadSides := !t.settings.HasNoInterlocks, !request.Close || request.DeadClose
	switch {
	case s.Closed == request.Close:
		t.endTravel(s, switchio.OutcomeDone, t.time)
	case hasInterlock && (s.Live == [2]bool{true, true} || needsDeadSides && s.Live != [2]bool{}):
		t.endTravel(s, switchio.OutcomeLive, t.time)
	case hasInterlock && !needsDeadSides && !s.Live[getSupplySide(request)]:
		t.endTravel(s, switchio.OutcomeDead, t.time)
	default:
		state := s.feeder.State
		state.Travels = append(state.Travels, Travel{
			Switch: s.ref.Index, TravelNumber: t.operation.TravelNumber, StartedAt: t.time, Live: s.Live,
		})
	}
}

// isCheckedAtStart reports whether a switch with that interlock checks its voltages as request starts.
func isCheckedAtStart(request *switchio.Request, hasStartInterlock bool) bool {
	return request.Close || request.OnlyIfDead && hasStartInterlock
}

// findTravel returns the switch's travel in progress, or nil.
func (s *regionSwitch) findTravel() *Travel {
	for index := range s.feeder.State.Travels {
		if started := &s.feeder.State.Travels[index]; started.Switch == s.ref.Index {
			return started
		}
	}
	return nil
}

func (s *regionSwitch) removeTravel() {
	state := s.feeder.State
	state.Travels = slices.DeleteFunc(state.Travels, func(c Travel) bool { return c.Switch == s.ref.Index })
}

// checkCloseSupply latches the first change of either voltage during a close.
func (s *regionSwitch) checkCloseSupply() {
	switch started := s.findTravel(); {
	case started == nil, s.layout.HasStartInterlock, started.Live == s.Live, started.Refusal != switchio.OutcomeNone:
	case s.Live == [2]bool{true, true}:
		started.Refusal = switchio.OutcomeLive
	default:
		started.Refusal = switchio.OutcomeDead
	}
}

// moveSwitch decides the end of a mechanism's travel, or a move by hand, which
// has no interlock and no line test.
func (t *transaction) moveSwitch(s *regionSwitch) {
	request, startedAt := &t.operation.Request, t.operation.SubmittedAt-t.operation.Elapsed
	switch {
	case request.Cause == switchio.CauseManual:
		if s.Closed != request.Close {
			t.moveContacts(s, request.Cause, trace.Record{Switch: s.layout.ID})
			t.followRequestedMove(s)
		} else if s.isInSequence() && !s.Closed {
			t.lockOut(s, trace.CauseManual)
		}
	case s.Battery.IsEmpty: // The switch cancels its travel when it learns of that.
	case isCheckedAtStart(request, s.layout.HasStartInterlock):
		t.finishTravel(s, startedAt)
	case request.OnlyIfDead && s.Closed && s.Live != [2]bool{}:
		t.endTravel(s, switchio.OutcomeLive, startedAt)
	default:
		t.endTravel(s, switchio.OutcomeDone, startedAt)
	}
}

// finishTravel decides the end of a travel that startMove has checked, unless that has ended it. startedBy
// is the start as this operation dates it. Both operations arrive late, so the earlier date is the closer one.
func (t *transaction) finishTravel(s *regionSwitch, startedBy time.Duration) {
	started := s.findTravel()
	if started == nil || started.TravelNumber != t.operation.TravelNumber {
		return
	}
	testedSide := grid.From
	if started.Live[grid.From] {
		testedSide = grid.To
	}
	outcome := switchio.OutcomeDone
	switch {
	case s.Closed, !t.operation.Request.Close, t.operation.Request.DeadClose:
	case started.Refusal != switchio.OutcomeNone:
		outcome = started.Refusal
	case len(s.testLine(testedSide)) > 0:
		outcome = switchio.OutcomeLineTestFailed
	}
	t.endTravel(s, outcome, min(started.StartedAt, startedBy))
	s.removeTravel()
}

// endTravel answers the switch's request with outcome, moves the contacts if it is OutcomeDone, and writes the record.
func (t *transaction) endTravel(s *regionSwitch, outcome switchio.Outcome, startedAt time.Duration) {
	request := &t.operation.Request
	s.sense.Outcome, s.sense.TravelNumber = outcome, t.operation.TravelNumber
	record := trace.Record{Switch: s.layout.ID}
	if request.Cause == switchio.CauseCommand {
		record.Epoch, record.Plan, record.CommandT = request.Epoch, strconv.FormatUint(request.Plan, 10), max(startedAt, 0)
		record.Probe, record.Dead = request.Probe, request.Close && request.DeadClose
	} else if s.layout.HasStartInterlock {
		record.CommandT = max(startedAt, 0)
	}
	switch {
	case s.Closed == request.Close:
		t.cancelShot(s)
	case outcome == switchio.OutcomeDone:
		t.moveContacts(s, request.Cause, record)
		t.followRequestedMove(s)
	case outcome == switchio.OutcomeLineTestFailed:
		record.Type = trace.TypeLineTestFailed
		t.addRecord(record)
	case request.Close:
		record.Type, record.Reason, record.CommandT = trace.TypeCloseRefused, trace.ReasonDead, 0
		if outcome == switchio.OutcomeLive {
			record.Reason = trace.ReasonLive
		}
		t.addRecord(record)
	}
}

func (t *transaction) moveContacts(s *regionSwitch, cause switchio.Cause, record trace.Record) {
	s.Closed, s.sense.Moved = !s.Closed, cause
	record.Type, record.Position, record.Cause = trace.TypeSwitch, trace.PositionOf(s.Closed), TraceCauses[cause]
	t.addRecord(record)
}

// testLine returns the segments with a fault that closed switches join to a dead side of s,
// or none if s has no line test.
func (s *regionSwitch) testLine(side grid.Side) (faulted []*regionSegment) {
	if !s.layout.LineTest || s.Live[side] {
		return nil
	}
	reached := []*regionSegment{s.sides[side]}
	for next := 0; next < len(reached); next++ {
		if len(reached[next].listFaults()) > 0 {
			faulted = append(faulted, reached[next])
		}
		for _, boundary := range reached[next].boundary {
			if across := boundary.getAcross(reached[next]); boundary.Closed && !slices.Contains(reached, across) {
				reached = append(reached, across)
			}
		}
	}
	return faulted
}
