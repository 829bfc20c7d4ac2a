// Package release is the leader's last stage. It keeps the plans in the log, and releases each
// step as a command when that is safe. Every close passes its one admission check, against the draft
// with all earlier closes.
package release

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/blocking"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Releaser carries out the plans.
type Releaser struct {
	*termView
	// Blocker releases the commands that block reclosing.
	Blocker      *blocking.Blocker
	blockedSince map[uint64]time.Duration // by plan
	// waitingPlans holds the next attempt of each plan with a step that is not ready.
	waitingPlans term.Timers[uint64]
	stepFailures map[grid.SwitchIndex]stepFailure
	// requestDeadlines holds, for each operator's plan that this leader accepted, the last time at which its command may be released.
	requestDeadlines map[uint64]time.Duration
	// failedPlans holds, for each switch, the finished plans in which its step failed, oldest first.
	failedPlans map[grid.SwitchIndex][]*statepb.Plan
	// failureCommitTimes holds when the failure of an operator's plan committed in this term, or term.NoDeadline until
	// it has.
	failureCommitTimes map[uint64]time.Duration
	// replacedRecords holds the last record that a new cabinet replaced while its switch was in failedPlans.
	replacedRecords map[grid.SwitchIndex]*replacedRecord
	pacer           pacer
	// preparedChecks holds those of the present wave, and budget what is left of the step's.
	preparedChecks map[grid.SwitchIndex]*preparedCheck
	budget         int
}

// stepFailure is the latest failure of a switch's step.
type stepFailure struct {
	failureSeries
	// refusal is why admission last refused its close.
	refusal   error
	refusedAt time.Duration
	// cancelledEpoch is that of its latest close that was withdrawn while it waited for supply.
	cancelledEpoch uint64
}

// New returns the Releaser of a term.
func New(t *term.Term) *Releaser {
	return &Releaser{
		pacer:    pacer{},
		termView: newTermView(t), Blocker: blocking.New(t),
		blockedSince: map[uint64]time.Duration{}, requestDeadlines: map[uint64]time.Duration{},
		stepFailures: map[grid.SwitchIndex]stepFailure{}, replacedRecords: map[grid.SwitchIndex]*replacedRecord{},
		failedPlans: map[grid.SwitchIndex][]*statepb.Plan{}, failureCommitTimes: map[uint64]time.Duration{},
	}
}

// CopyWithTerm returns the Releaser through which a worker reads.
func (r *Releaser) CopyWithTerm(own *term.Term) *Releaser {
	releaser := *r
	releaser.termView = newTermView(own)
	return &releaser
}

// NextDeadline returns when Step is next due.
func (r *Releaser) NextDeadline() time.Duration {
	return min(r.DuePlans.GetDeadline(), r.waitingPlans.GetDeadline())
}

// IsOperable reports whether a command to sw can be expected to work.
func (r *Releaser) IsOperable(sw grid.SwitchIndex) bool {
	return !r.Contacts.IsSilent(sw) && !r.Draft.Switch(sw).Local && !r.Draft.IsSwitchTagged(sw) && !r.MayHaveLostTag(sw) && r.Now >= r.GetRetryTime(sw)
}

// ClearStepFailure lets sw be planned with at once.
func (r *Releaser) ClearStepFailure(sw grid.SwitchIndex) { delete(r.stepFailures, sw) }

// GetRefusal returns why admission has lately refused a close of sw, or nil.
func (r *Releaser) GetRefusal(sw grid.SwitchIndex) error {
	if s := r.stepFailures[sw]; r.Now-s.refusedAt < term.TransferInterval {
		return s.refusal
	}
	return nil
}

// ExplainRefusal is GetRefusal, but lasts as long as the pause that the refusal has caused.
func (r *Releaser) ExplainRefusal(sw grid.SwitchIndex) error {
	if s := r.stepFailures[sw]; r.Now < s.retryAt && s.lastFailedAt-s.refusedAt < term.TransferInterval {
		return s.refusal
	}
	return r.GetRefusal(sw)
}

// failureReasons names the results after which a step fails. After any other, it is tried again.
var failureReasons = map[fieldlink.Result]string{
	fieldlink.ResultLocal:          "the switch is in local mode",
	fieldlink.ResultNoMotion:       "the mechanism did not move",
	fieldlink.ResultLive:           "the switch found an unexpected voltage",
	fieldlink.ResultLineTestFailed: "the line test found a fault",
	fieldlink.ResultDiskFailed:     "the controller cannot write its state",
}

// isPickupOfTransfer reports that the step of sw supplies load which its plan has interrupted to move it.
// Repeating it without supply would keep restoration from using another switch.
func (r *Releaser) isPickupOfTransfer(sw grid.SwitchIndex) bool {
	active, _ := r.Draft.FindStep(sw)
	return active != nil && active.Purpose != statepb.Purpose_PURPOSE_RETEST && active.Steps[0].UnderLoad
}

// HandleOutcome finishes, or repeats, the step of a command that has ended.
func (r *Releaser) HandleOutcome(outcome observe.Outcome) {
	sw, command := outcome.Switch, outcome.Command
	r.wakeNextCloses(command)
	if outcome.Result == fieldlink.ResultNoMotion && !outcome.IsReached {
		r.Blocker.EndBlocksOfMove(command.Plan, sw)
	}
	failure, hasFailed := failureReasons[outcome.Result]
	switch {
	case outcome.IsReached:
		r.endFailureSeries(sw)
		r.setStepState(sw, statepb.StepState_STEP_STATE_DONE, "")
	case outcome.IsInferred:
		r.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, "the controller did not answer, and the switch is open")
	case outcome.Result == fieldlink.ResultLineTestFailed:
		r.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, failure)
	case outcome.Result == fieldlink.ResultLive && command.OnlyIfDead:
		r.setStepState(sw, statepb.StepState_STEP_STATE_WAITING, "") // The status that says so has the area planned again.
	case outcome.Result == fieldlink.ResultDead && r.isPickupOfTransfer(sw):
		r.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, "the switch had no supply")
	case hasFailed:
		r.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, failure)
		r.avoidSwitch(sw)
	default:
		r.retryStep(sw, command)
	}
}
