package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/planted"
)

// actuator gives the switch one request at a time.
type actuator struct {
	// result belongs to the command of the highest accepted epoch.
	result fieldlink.Result
	// queued is an accepted command that waits for the mechanism.
	queued *switchio.Request
	// stamp is the Time of the latest accepted command.
	stamp time.Duration
	// active has gone to the switch and has no final outcome yet.
	active *switchio.Request
	// block is the unanswered write of the reclose block.
	block *switchio.Request
	// mayBeRefused is set when the mechanism moved for another reason while
	// active was unanswered. The switch does not record a refusal as busy.
	mayBeRefused bool
	// isCancelDue has the switch told to end the wait of active.
	isCancelDue  bool
	requestCount uint32
}

func (a *actuator) isBusy() bool { return a.queued != nil || a.active != nil }

// isQueuedOpenUnderWay reports that the queued open waits for an earlier one, such as the grant's. It does not
// expire before that travel has ended, since the travel's outcome is its own result.
func (a *actuator) isQueuedOpenUnderWay() bool {
	return !a.queued.Close && a.active != nil && !a.active.Close
}

func (a *actuator) getDeadline() time.Duration {
	deadline := Never
	if a.queued != nil && !a.isQueuedOpenUnderWay() {
		deadline = a.queued.Deadline + 1
	}
	if a.mayBeRefused {
		deadline = min(deadline, a.active.Deadline+1)
	}
	return deadline
}

// handleCommand fences a command, persists its epoch and queues it.
func (c *Controller) handleCommand(now time.Duration, command *fieldlink.Command) {
	switch {
	case command.Boot != c.boot:
		c.counters.add(commandsOfOtherBoot)
		return
	case planted.IsActive(planted.NoFencing):
	case command.Epoch < c.durable.epoch:
		c.counters.add(commandsOfOldEpoch)
		return
	case command.Epoch == c.durable.epoch:
		c.counters.add(commandsDuplicated)
		if command.Cancel {
			c.cancelCommand(now)
		}
		return
	}
	c.counters.add(commandsAccepted)
	c.logger.Debug("command accepted", "epoch", command.Epoch, "close", command.Close, "plan", command.Plan)
	if c.durable.epoch = command.Epoch; !command.WritesBlock {
		c.durable.commandCabinet, c.durable.commandSequence = c.sensor.Cabinet, c.sensor.Event.Sequence
	}
	if !command.WritesBlock && c.sensor.Event.Closed && !c.sensor.Moving && c.actuator.active == nil {
		c.durable.isOpenUnconditional = !command.Close && !command.OnlyIfDead
	}
	c.actuator.queued, c.actuator.result = nil, fieldlink.ResultRunning
	c.actuator.isCancelDue = true // A higher epoch replaces a close that waits for supply.

	// An open or a block proceeds on a failed disk: it is the safe direction, and the boot
	// ID fences every older command after a restart.
	if isSaved := c.saveState(now); !isSaved && (command.Close || command.WritesBlock && !command.Blocks) {
		c.endCommand(now, fieldlink.ResultDiskFailed)
		return
	}
	if command.Time > now {
		c.endCommand(now, fieldlink.ResultExpired) // The stamp is no lower bound on this clock.
		return
	}
	deadline := command.Time + fieldlink.GetStartTimeout(command.LifetimeExtension)
	if planted.IsActive(planted.NoExpiry) {
		deadline = now + time.Hour
	}
	c.actuator.stamp = command.Time
	c.actuator.queued = &switchio.Request{
		Close: command.Close, OnlyIfDead: command.OnlyIfDead, DeadClose: command.DeadClose, SupplySide: command.SupplySide, AwaitSupply: command.AwaitSupply,
		Deadline: deadline, Cause: switchio.CauseCommand, Epoch: command.Epoch, Plan: command.Plan, Probe: command.Probe,
		WritesBlock: command.WritesBlock, RecloseBlocked: command.Blocks,
	}
	if command.Cancel {
		c.cancelCommand(now)
	}
}

// cancelCommand ends the current command if it is queued, and otherwise has the switch end its wait for supply.
func (c *Controller) cancelCommand(now time.Duration) {
	if c.actuator.isCancelDue = true; c.actuator.queued != nil {
		c.endCommand(now, fieldlink.ResultCancelled)
	}
}

// advanceCommand applies the interlocks to the queued command and starts it.
// The switch checks the deadline and the interlocks again.
func (c *Controller) advanceCommand(now time.Duration) {
	a, s := &c.actuator, &c.sensor
	if a.mayBeRefused && now > a.active.Deadline {
		isCurrent := c.isCurrentCommand(a.active)
		a.active, a.mayBeRefused = nil, false
		if isCurrent {
			c.endCommand(now, fieldlink.ResultExpired)
		}
	}
	if a.isCancelDue && a.active != nil && a.active.AwaitSupply {
		c.output.Requests = append(c.output.Requests, switchio.Request{ID: a.active.ID, Cancel: true})
	}
	a.isCancelDue = false
	c.advanceBlock(now)
	request := a.queued
	if request == nil {
		return
	}
	isIdle := a.active == nil && !s.Moving
	// A switch that is open in a sequence still needs the open, which locks it out.
	staysOpen := !s.Event.Closed && s.Reclose != switchio.RecloseInSequence
	switch {
	case isIdle && !request.Close && staysOpen:
		c.endCommand(now, fieldlink.ResultDone)
	case now > request.Deadline && !a.isQueuedOpenUnderWay(), c.hasUnadmittedLoss(request):
		c.endCommand(now, fieldlink.ResultExpired)
	case !isIdle:
	case s.Local:
		c.endCommand(now, fieldlink.ResultLocal)
	case request.Close && !s.Event.Closed && s.Event.Live == [2]bool{true, true},
		!request.Close && request.OnlyIfDead && !s.isDead():
		c.endCommand(now, fieldlink.ResultLive)
	default:
		a.queued = nil
		c.actuate(request)
	}
}

// hasUnadmittedLoss reports a loss of voltage that the admission of request has not counted. For a close, a loss of its
// supply adds cold load; the leader cancels it for one that it logs later. For the open of a dead switch that cannot
// abort, a loss may begin a reclosing sequence.
func (c *Controller) hasUnadmittedLoss(request *switchio.Request) bool {
	if request.Close {
		return !request.DeadClose && c.isLossUnadmitted(int(request.SupplySide))
	}
	return request.OnlyIfDead && c.durable.grant.GetHasStartInterlock() && c.sensor.Event.Closed &&
		!c.actuator.isQueuedOpenUnderWay() && (c.isLossUnadmitted(fromSide) || c.isLossUnadmitted(toSide))
}

// isLossUnadmitted reports that the last loss of side followed the command's stamp, or that no leader has acknowledged
// it.
func (c *Controller) isLossUnadmitted(side int) bool {
	events := c.sensor.events
	for index := len(events) - 1; index > 0; index-- {
		if switchio.IsLoss(events, index, side) {
			return events[index].Time > c.actuator.stamp || events[index].Sequence > c.history.acknowledgedSequence
		}
	}
	return false
}

// endCommand ends the current command without moving the switch.
func (c *Controller) endCommand(now time.Duration, result fieldlink.Result) {
	c.actuator.queued = nil
	c.recordResult(now, result)
}

func (c *Controller) recordResult(now time.Duration, result fieldlink.Result) {
	c.actuator.result = result
	c.scheduleReport(now, urgencyMove)
	c.counters.results[result]++
	c.logger.Debug("command finished", "epoch", c.durable.epoch, "result", result)
}

func (c *Controller) allocateRequestID() uint64 {
	c.actuator.requestCount++
	return uint64(c.boot)<<32 | uint64(c.actuator.requestCount)
}

func (c *Controller) actuate(request *switchio.Request) {
	request.ID = c.allocateRequestID()
	c.actuator.active = request
	c.output.Requests = append(c.output.Requests, *request)
}

func (c *Controller) isCurrentCommand(request *switchio.Request) bool {
	return request.Cause == switchio.CauseCommand && request.Epoch == c.durable.epoch
}

var resultByOutcome = map[switchio.Outcome]fieldlink.Result{
	switchio.OutcomeDone:           fieldlink.ResultDone,
	switchio.OutcomeExpired:        fieldlink.ResultExpired,
	switchio.OutcomeLocal:          fieldlink.ResultLocal,
	switchio.OutcomeBusy:           fieldlink.ResultExpired,
	switchio.OutcomeNoMotion:       fieldlink.ResultNoMotion,
	switchio.OutcomeLive:           fieldlink.ResultLive,
	switchio.OutcomeCancelled:      fieldlink.ResultCancelled,
	switchio.OutcomeDead:           fieldlink.ResultDead,
	switchio.OutcomeLineTestFailed: fieldlink.ResultLineTestFailed,
}

// observeOutcome ends the active request if the latest reading answers it.
func (c *Controller) observeOutcome(now time.Duration) {
	c.observeBlockOutcome(now)
	a, s := &c.actuator, &c.sensor
	if a.active == nil {
		return
	}
	if s.RequestID != a.active.ID {
		a.mayBeRefused = a.mayBeRefused || s.Moving
		return
	}
	a.mayBeRefused = false
	result, isFinal := resultByOutcome[s.Outcome]
	if !isFinal {
		return
	}
	if c.isCurrentCommand(a.active) {
		c.recordResult(now, result)
	} else if result == fieldlink.ResultNoMotion && a.queued != nil && a.queued.Close == a.active.Close {
		c.endCommand(now, result) // A second attempt would delay the wider isolation by another travel time.
	}
	a.active = nil
}
