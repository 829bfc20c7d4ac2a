package plant

import (
	"slices"
	"strconv"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/switchio"
)

var traceCauses = map[switchio.Cause]trace.Cause{
	switchio.CauseProtection: trace.CauseProtection,
	switchio.CauseGrant:      trace.CauseGrant,
	switchio.CauseCommand:    trace.CauseCommand,
	switchio.CauseManual:     trace.CauseManual,
}

// startClose decides the interlock at the start of a close. A close that it refuses has no travel.
func (t *transaction) startClose(s *regionSwitch) {
	s.removeClose()
	isDeadClose, isDead := t.operation.Request.DeadClose, s.Live == [2]bool{}
	switch {
	case s.Closed:
		t.endTravel(s, switchio.OutcomeDone, t.time)
	case s.Live == [2]bool{true, true}, isDeadClose && !isDead:
		t.endTravel(s, switchio.OutcomeLive, t.time)
	case !isDeadClose && !s.Live[getSupplySide(&t.operation.Request)]:
		t.endTravel(s, switchio.OutcomeDead, t.time)
	default:
		state := s.feeder.State
		state.Closes = append(state.Closes, Close{Switch: s.ref.Index, TravelNumber: t.operation.TravelNumber, StartedAt: t.time, Live: s.Live})
	}
}

// findClose returns the switch's close in progress, or nil.
func (s *regionSwitch) findClose() *Close {
	for index := range s.feeder.State.Closes {
		if started := &s.feeder.State.Closes[index]; started.Switch == s.ref.Index {
			return started
		}
	}
	return nil
}

func (s *regionSwitch) removeClose() {
	s.feeder.State.Closes = slices.DeleteFunc(s.feeder.State.Closes, func(c Close) bool { return c.Switch == s.ref.Index })
}

// checkCloseSupply latches the first change of either voltage during a close.
func (s *regionSwitch) checkCloseSupply() {
	switch started := s.findClose(); {
	case started == nil, started.Live == s.Live, started.Refusal != switchio.OutcomeNone:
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
		}
	case request.Close:
		t.finishClose(s, startedAt)
	case request.OnlyIfDead && s.Closed && s.Live != [2]bool{}:
		t.endTravel(s, switchio.OutcomeLive, startedAt)
	default:
		t.endTravel(s, switchio.OutcomeDone, startedAt)
	}
}

// finishClose decides the end of a close's travel, unless startClose has already ended that travel. startedBy
// is the start as this operation dates it. Both operations arrive late, so the earlier date is the closer one.
func (t *transaction) finishClose(s *regionSwitch, startedBy time.Duration) {
	started := s.findClose()
	if started == nil || started.TravelNumber != t.operation.TravelNumber {
		return
	}
	testedSide := grid.From
	if started.Live[grid.From] {
		testedSide = grid.To
	}
	outcome := switchio.OutcomeDone
	switch {
	case s.Closed, t.operation.Request.DeadClose:
	case started.Refusal != switchio.OutcomeNone:
		outcome = started.Refusal
	case s.layout.LineTest && reachesFault(s.sides[testedSide]):
		outcome = switchio.OutcomeLineTestFailed
	}
	t.endTravel(s, outcome, min(started.StartedAt, startedBy))
	s.removeClose()
}

// endTravel answers the switch's request with outcome, moves the contacts if it is OutcomeDone, and writes the record.
func (t *transaction) endTravel(s *regionSwitch, outcome switchio.Outcome, startedAt time.Duration) {
	request := &t.operation.Request
	s.sense.Outcome, s.sense.TravelNumber = outcome, t.operation.TravelNumber
	record := trace.Record{Switch: s.layout.ID}
	if request.Cause == switchio.CauseCommand {
		record.Epoch, record.Plan, record.CommandT = request.Epoch, strconv.FormatUint(request.Plan, 10), max(startedAt, 0)
		record.Probe, record.Dead = request.Probe, request.Close && request.DeadClose
	}
	switch {
	case s.Closed == request.Close:
	case outcome == switchio.OutcomeDone:
		t.moveContacts(s, request.Cause, record)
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
	record.Type, record.Position, record.Cause = trace.TypeSwitch, trace.PositionOf(s.Closed), traceCauses[cause]
	t.addRecord(record)
}

// reachesFault reports whether closed switches join the dead segment start to a fault.
func reachesFault(start *regionSegment) bool {
	reached := []*regionSegment{start}
	for next := 0; next < len(reached); next++ {
		if len(reached[next].listFaults()) > 0 {
			return true
		}
		for _, s := range reached[next].boundary {
			if across := s.getAcross(reached[next]); s.Closed && !slices.Contains(reached, across) {
				reached = append(reached, across)
			}
		}
	}
	return false
}
