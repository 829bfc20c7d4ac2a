package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/planted"
	"fenmark.example/fenmark/internal/switchio"
)

// actuator gives the switch one request at a time.
type actuator struct {
	// result belongs to the command of the highest accepted epoch.
	result fieldpb.Result
	// queued is an accepted command that waits for the mechanism.
	queued *switchio.Request
	// active has gone to the switch and has no final outcome yet.
	active *switchio.Request
	// mayBeRefused is set when the mechanism moved for another reason while
	// active was unanswered. The switch does not record a refusal as busy.
	mayBeRefused bool
	requestCount uint32
}

func (a *actuator) isBusy() bool { return a.queued != nil || a.active != nil }

func (a *actuator) getDeadline() time.Duration {
	deadline := Never
	if a.queued != nil {
		deadline = a.queued.Deadline + 1
	}
	if a.mayBeRefused {
		deadline = min(deadline, a.active.Deadline+1)
	}
	return deadline
}

// handleCommand fences a command, persists its epoch and queues it.
func (c *Controller) handleCommand(now time.Duration, command *fieldpb.Command) {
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
		return
	}
	c.counters.add(commandsAccepted)
	c.logger.Debug("command accepted", "epoch", command.Epoch, "close", command.Close, "plan", command.Plan)
	c.durable.epoch, c.durable.commandReading = command.Epoch, c.sensor.Number
	c.actuator.queued, c.actuator.result = nil, fieldpb.Result_RESULT_RUNNING

	// An open proceeds on a failed disk: it is the safe direction, and the boot
	// ID fences every older command after a restart.
	if isSaved := c.saveState(now); !isSaved && command.Close {
		c.endCommand(now, fieldpb.Result_RESULT_DISK_FAILED)
		return
	}
	if command.TimeMs > toMilliseconds(now-c.bootTime) {
		c.endCommand(now, fieldpb.Result_RESULT_EXPIRED) // no status carried this timestamp
		return
	}
	stamp := c.bootTime + time.Duration(command.TimeMs)*time.Millisecond
	deadline := stamp + fieldlink.CommandLifetime
	if planted.IsActive(planted.NoExpiry) {
		deadline = now + time.Hour
	}
	c.actuator.queued = &switchio.Request{
		Close:      command.Close,
		OnlyIfDead: command.OnlyIfDead,
		Deadline:   deadline,
		Cause:      switchio.CauseCommand,
		Epoch:      command.Epoch,
		Plan:       command.Plan,
		Probe:      command.Probe,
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
			c.endCommand(now, fieldpb.Result_RESULT_EXPIRED)
		}
	}
	request := a.queued
	if request == nil {
		return
	}
	isIdle := a.active == nil && !s.Moving
	switch {
	case isIdle && !request.Close && !s.Closed:
		c.endCommand(now, fieldpb.Result_RESULT_DONE)
	case now > request.Deadline:
		c.endCommand(now, fieldpb.Result_RESULT_EXPIRED)
	case !isIdle:
	case s.Local:
		c.endCommand(now, fieldpb.Result_RESULT_LOCAL)
	case request.Close && !s.Closed && s.Terminals[fromSide].Live && s.Terminals[toSide].Live,
		!request.Close && request.OnlyIfDead && !s.isDead():
		c.endCommand(now, fieldpb.Result_RESULT_LIVE)
	default:
		a.queued = nil
		c.actuate(request)
	}
}

// endCommand ends the current command without moving the switch.
func (c *Controller) endCommand(now time.Duration, result fieldpb.Result) {
	c.actuator.queued = nil
	c.recordResult(result)
	c.reportEvent(now, c.getReportCopies(c.pacing.UrgentCopies))
}

func (c *Controller) recordResult(result fieldpb.Result) {
	c.actuator.result = result
	c.counters.results[result]++
	c.logger.Debug("command finished", "epoch", c.durable.epoch, "result", result)
}

func (c *Controller) actuate(request *switchio.Request) {
	c.actuator.requestCount++
	request.ID = uint64(c.boot)<<32 | uint64(c.actuator.requestCount)
	c.actuator.active = request
	c.output.Requests = append(c.output.Requests, *request)
}

func (c *Controller) isCurrentCommand(request *switchio.Request) bool {
	return request.Cause == switchio.CauseCommand && request.Epoch == c.durable.epoch
}

var resultByOutcome = map[switchio.Outcome]fieldpb.Result{
	switchio.OutcomeDone:           fieldpb.Result_RESULT_DONE,
	switchio.OutcomeExpired:        fieldpb.Result_RESULT_EXPIRED,
	switchio.OutcomeLocal:          fieldpb.Result_RESULT_LOCAL,
	switchio.OutcomeBusy:           fieldpb.Result_RESULT_EXPIRED,
	switchio.OutcomeNoMotion:       fieldpb.Result_RESULT_NO_MOTION,
	switchio.OutcomeLive:           fieldpb.Result_RESULT_LIVE,
	switchio.OutcomeDead:           fieldpb.Result_RESULT_DEAD,
	switchio.OutcomeLineTestFailed: fieldpb.Result_RESULT_LINE_TEST_FAILED,
}

// observeOutcome ends the active request if the latest reading answers it.
func (c *Controller) observeOutcome() {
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
		c.recordResult(result)
	}
	a.active = nil
}
