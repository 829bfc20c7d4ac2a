package adapter

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/dnp3/master"
	"fenmark.example/fenmark/internal/switchio"
)

// resetInterval separates the attempts to reset fault flags that stay set.
const resetInterval = 10 * time.Second

// operation is one control. It is operated at most once.
type operation struct {
	Request switchio.Request
	Control pointmap.ControlName
	// IsOperated is saved before the operate leaves. The device then acts by StartBy, or not at all.
	IsOperated bool
	StartBy    time.Duration
	// IsAnswered means that the device has handled the operate, and HasMoved that the contacts have followed it.
	IsAnswered, HasMoved bool
}

// GetSelectBound returns the select timeout, with a margin for the device's timer.
func GetSelectBound(points *pointmap.Map) time.Duration {
	const marginDivisor = 20
	return points.SelectTimeout + points.SelectTimeout/marginDivisor
}

// getExpiry returns when an operation becomes too late to operate.
func (a *Adapter) getExpiry(o *operation) time.Duration {
	if o == nil || o.IsOperated {
		return math.MaxInt64
	}
	return o.Request.Deadline - GetSelectBound(a.points)
}

// isCommanded reports that the move under way can explain c, a change of the position.
func (a *Adapter) isCommanded(c change) bool {
	move := a.durable.Move
	return move != nil && move.IsOperated && !move.HasMoved && move.Request.Close == c.isOn
}

// HandleRequest takes a request of the attached controller.
func (a *Adapter) HandleRequest(now time.Duration, request switchio.Request) {
	r, move := &a.durable.Reading, a.durable.Move
	switch {
	case !a.isAttached:
	case request.WritesInhibit:
		r.InhibitVersion = request.InhibitVersion
		a.emitReading()
	case request.WritesBlock && (a.durable.Block != nil || !a.points.HasControl(pointmap.BlockReclosing)):
		r.BlockRequestID, r.BlockOutcome = request.ID, switchio.OutcomeLocal
		if a.durable.Block != nil {
			r.BlockOutcome = switchio.OutcomeExpired
		}
		a.advanceReading()
	case request.WritesBlock:
		a.durable.Block = &operation{Request: request, Control: pointmap.UnblockReclosing}
		if request.RecloseBlocked {
			a.durable.Block.Control = pointmap.BlockReclosing
		}
	case request.Cancel && move != nil && !move.IsOperated && move.Request.ID == request.ID:
		a.endOperation(move, switchio.OutcomeCancelled)
	case request.Cancel || r.Moving:
		a.emitReading()
	default:
		move = &operation{Request: request, Control: pointmap.OpenControl}
		if request.Close {
			move.Control = pointmap.CloseControl
		}
		a.durable.Move, r.RequestID, r.Moving = move, request.ID, true
		a.setOutcome(move, a.checkInterlocks(now, move))
	}
}

// isReached reports whether the reading shows what o asks for. An open must also have ended any reclosing sequence.
func (a *Adapter) isReached(o *operation) bool {
	r := &a.durable.Reading
	if o.Request.WritesBlock {
		state := a.points.GetCommonState(pointmap.ReclosingBlocked, a.image.values)
		return state != pointmap.Undetermined && (state == pointmap.On) == o.Request.RecloseBlocked
	}
	return r.Event.Closed == o.Request.Close && (o.Request.Close || r.Reclose != switchio.RecloseInSequence)
}

// checkInterlocks returns OutcomeMoving if o may be operated, and otherwise its outcome.
func (a *Adapter) checkInterlocks(now time.Duration, o *operation) switchio.Outcome {
	request, r := &o.Request, &a.durable.Reading
	live, supplySide := r.Event.Live, min(request.SupplySide, 1)
	switch {
	case r.Local:
		return switchio.OutcomeLocal
	case now >= a.getExpiry(o) || !a.hasLease(now):
		return switchio.OutcomeExpired
	case o == a.reset:
	case a.isReached(o):
		return switchio.OutcomeDone
	case request.WritesBlock:
	case request.Close && request.DeadClose, !request.Close && request.OnlyIfDead && r.Event.Closed:
		if live != [2]bool{} || r.Event.Closed && a.carriesCurrent() {
			return switchio.OutcomeLive
		}
	case !request.Close:
	case live == [2]bool{true, true}:
		return switchio.OutcomeLive
	case !live[supplySide] && request.AwaitSupply:
		return switchio.OutcomeWaiting
	case !live[supplySide]:
		return switchio.OutcomeDead
	}
	return switchio.OutcomeMoving
}

// setOutcome publishes the outcome of an operation, which ends it unless it is moving or waiting.
func (a *Adapter) setOutcome(o *operation, outcome switchio.Outcome) {
	switch r := &a.durable.Reading; {
	case outcome != switchio.OutcomeMoving && outcome != switchio.OutcomeWaiting:
		a.endOperation(o, outcome)
	case o == a.durable.Move && r.Outcome != outcome:
		r.Outcome = outcome
		a.advanceReading()
	}
}

func (a *Adapter) endOperation(o *operation, outcome switchio.Outcome) {
	r := &a.durable.Reading
	if a.selected == o {
		a.selected = nil
	}
	switch o {
	case a.reset:
		if a.reset = nil; outcome == switchio.OutcomeExpired {
			a.nextResetAt = 0
		}
		return
	case a.durable.Block:
		if outcome != switchio.OutcomeDone && outcome != switchio.OutcomeLocal {
			outcome = switchio.OutcomeExpired
		}
		a.durable.Block, r.BlockRequestID, r.BlockOutcome = nil, o.Request.ID, outcome
		a.updateStatus()
	default:
		a.durable.Move, r.Outcome, r.Moving = nil, outcome, false
	}
	a.advanceReading()
}

func (a *Adapter) listOperations() []*operation {
	return slices.DeleteFunc(
		[]*operation{a.durable.Move, a.durable.Block, a.reset},
		func(o *operation) bool { return o == nil },
	)
}

// advanceOperations applies the interlocks before the operate. After it, only the read-back decides the outcome.
func (a *Adapter) advanceOperations(now time.Duration) {
	a.scheduleReset(now)
	for _, o := range a.listOperations() {
		provedAt := a.evidence.provedAt
		switch {
		case !o.IsOperated:
			a.setOutcome(o, a.checkInterlocks(now, o))
		case !a.hasLease(now) || !o.IsAnswered && provedAt <= o.StartBy: // The operate may yet arrive.
		case o == a.reset || a.isReached(o) || o.HasMoved && o.Request.Close:
			a.endOperation(o, switchio.OutcomeDone)
		case provedAt > o.StartBy+a.points.TravelTime:
			a.endOperation(o, switchio.OutcomeNoMotion)
		}
	}
}

// scheduleReset clears latched flags, which would hide the next passage or trip.
func (a *Adapter) scheduleReset(now time.Duration) {
	isFlagged := slices.ContainsFunc(flagSignals, func(name pointmap.SignalName) bool { return a.evidence.isOn[name] })
	if isFlagged && a.reset == nil && now >= a.nextResetAt && a.points.HasControl(pointmap.ResetFault) &&
		a.hasLease(now) && !a.durable.Reading.Local {
		a.reset = &operation{Request: switchio.Request{Deadline: now + resetInterval}, Control: pointmap.ResetFault}
		a.nextResetAt = now + resetInterval
	}
}

// sendControl sends the select or the operate that is due, if any.
func (a *Adapter) sendControl(now time.Duration) bool {
	operations, function := a.listOperations(), application.Operate
	isReady := func(o *operation) bool { return !o.IsOperated && a.checkInterlocks(now, o) == switchio.OutcomeMoving }
	isSettled := len(a.evidence.pending) == 0 && a.problem == ""
	switch index := slices.IndexFunc(operations, isReady); {
	case a.selected != nil && (!isSettled || !isReady(a.selected)):
		a.selected = nil // It is selected again, if its deadline allows that.
		return false
	case a.selected != nil:
		a.selected.IsOperated, a.isStateDue = true, true
	case index < 0 || !isSettled || a.association.hasSelected && now >= a.getPollTime():
		return false // A poll that is due keeps the lease. On a slow link one always is, so the two take turns.
	default:
		a.selected, a.association.hasSelected, function = operations[index], true, application.Select
	}
	a.master.SendRequest(now, function, application.EncodeControl(a.points.Controls[a.selected.Control]))
	return true
}

// handleSelectResponse bounds the start: the device's timer began before this answer.
func (a *Adapter) handleSelectResponse(now time.Duration, response *master.Response) {
	switch o := a.selected; {
	case o == nil:
	case slices.Equal(response.Controls, []application.Control{a.points.Controls[o.Control]}):
		o.StartBy = now + GetSelectBound(a.points)
	case len(response.Controls) == 1 && response.Controls[0].Status == application.StatusLocal:
		a.endOperation(o, switchio.OutcomeLocal)
	default:
		a.endOperation(o, switchio.OutcomeNoMotion)
	}
}

// handleOperateResponse ends an operation that the device has refused. A later move is then not taken for its own.
func (a *Adapter) handleOperateResponse(response *master.Response) {
	o := a.selected
	if o.IsAnswered, a.selected = true, nil; len(response.Controls) != 1 || o.HasMoved {
		return
	}
	// Any other status may come from a device that has acted in part.
	switch response.Controls[0].Status {
	case application.StatusLocal:
		a.endOperation(o, switchio.OutcomeLocal)
	case application.StatusTimeout, application.StatusNoSelect:
		a.endOperation(o, switchio.OutcomeExpired)
	default:
	}
}
