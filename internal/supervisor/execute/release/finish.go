package release

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/switchio"
)

// A plan is applied when the log shows that every step's position was reached, by whatever means. No wait
// can rule out that a grant or a person is moving a switch as its step fails, or that a silent controller
// has yet to report a close. So a plan ends at once, and a later event can still make it applied.

// completionWindow is how long after its end a failed or cancelled plan can become applied.
const completionWindow = 5 * time.Minute

const (
	// failureNoticeTime is how long a client takes to see a committed failure. A trip until then completes an
	// operator's open.
	failureNoticeTime = 400 * time.Millisecond
	// uncommittedTailTime bounds the span of the entries that a leader appends and fails to commit, before it steps
	// down.
	uncommittedTailTime = 3 * time.Second
)

// finishPlan logs the final state of a plan that has no unfinished step.
func (r *Releaser) finishPlan(active *statepb.Plan) {
	finished := active.CloneVT()
	markReached(finished, func(step *statepb.Step) bool {
		sw := grid.SwitchIndex(step.Switch)
		return r.Draft.IsClosed(sw) == step.Close && !r.Draft.MayReclose(sw) || r.findPlannedMove(step, math.MaxUint64) != nil
	})
	if finished.State != statepb.PlanState_PLAN_STATE_APPLIED {
		finished.State, finished.FailedMs = statepb.PlanState_PLAN_STATE_FAILED, max(1, term.RoundUpMS(r.Draft.LogTime(r.Now)))
		if len(finished.Steps) == 0 || finished.Cancelled {
			finished.State = statepb.PlanState_PLAN_STATE_CANCELLED
		}
		r.watchPlan(finished)
		if finished.Purpose == statepb.Purpose_PURPOSE_OPERATOR {
			r.failureCommitTimes[finished.Id] = term.NoDeadline
		}
	}
	r.putFinishedPlan(finished)
	delete(r.blockedSince, finished.Id)
	delete(r.requestDeadlines, finished.Id)
	r.WakeSegments(finished.Segments)
}

// markReached makes the failed steps that isReached accepts done, and the plan applied if that leaves no failed one.
func markReached(finished *statepb.Plan, isReached func(*statepb.Step) bool) {
	for _, step := range finished.Steps {
		if isFailed(step) && isReached(step) {
			step.State, step.Failure = statepb.StepState_STEP_STATE_DONE, ""
		}
	}
	if len(finished.Steps) > 0 && !slices.ContainsFunc(finished.Steps, isFailed) {
		finished.State = statepb.PlanState_PLAN_STATE_APPLIED
	}
}

// findPlannedMove returns a move to the position of step that was logged after the step, and before any move
// by a command with an epoch from endVersion on, or nil. After a failed line test, no close is the planned one.
func (r *Releaser) findPlannedMove(step *statepb.Step, endVersion uint64) *switchio.Event {
	if step.Failure == failureReasons[fieldlink.ResultLineTestFailed] {
		return nil
	}
	events := r.Draft.Observation(grid.SwitchIndex(step.Switch)).Events
	for index := 1; index < len(events) && events[index].Epoch < endVersion; index++ {
		if event := &events[index]; event.Sequence > step.AfterSequence && event.Closed == step.Close &&
			events[index-1].Closed != step.Close &&
			!r.isDeadTime(grid.SwitchIndex(step.Switch), events[index:]) {
			return event
		}
	}
	return nil
}

// isDeadTime reports that events, the last of sw, begin with a trip that a reclose has undone, or still may.
func (r *Releaser) isDeadTime(sw grid.SwitchIndex, events []switchio.Event) bool {
	if events[0].Cause != switchio.CauseProtection {
		return false
	}
	if index := slices.IndexFunc(events, func(event switchio.Event) bool { return event.Closed }); index >= 0 {
		return events[index].Cause == switchio.CauseReclose
	}
	return r.Draft.MayReclose(sw)
}

// replacedRecord is what the draft held of a switch before the first events of a new cabinet.
type replacedRecord struct {
	cabinet uint32
	// version is that of the entry that replaced the record.
	version uint64
	events  []switchio.Event
	pending *statepb.Command
	// nextEvent is the first event of the new record, or nil until that is logged.
	nextEvent *switchio.Event
}

// RetainReplacedRecord runs before a status of sw is logged. It saves the record of sw if the status has another cabinet id and a failed plan awaits sw.
func (r *Releaser) RetainReplacedRecord(sw grid.SwitchIndex) {
	if record := r.Draft.Switch(sw); record.Cabinet != r.Links.Link(sw).Status.Cabinet && len(r.failedPlans[sw]) > 0 {
		r.replacedRecords[sw] = &replacedRecord{cabinet: record.Cabinet, version: r.Draft.Version, events: r.Draft.Observation(sw).Events, pending: record.Pending}
	}
}

// findMoveAcrossCabinets is findPlannedMove for a record that was replaced from endVersion on. The move may lie between the two
// records, and step.AfterSequence does not order the new cabinet's events, so the switch must have the position of step now.
func (r *Releaser) findMoveAcrossCabinets(step *statepb.Step, endVersion uint64) *switchio.Event {
	sw := grid.SwitchIndex(step.Switch)
	replaced := r.replacedRecords[sw]
	if replaced == nil || replaced.nextEvent == nil || replaced.version < endVersion ||
		r.Draft.IsClosed(sw) != step.Close || step.Failure == failureReasons[fieldlink.ResultLineTestFailed] {
		return nil
	}
	if max(replaced.pending.GetEpoch(), replaced.nextEvent.Epoch) >= endVersion ||
		slices.ContainsFunc(replaced.events, func(event switchio.Event) bool { return event.Epoch >= endVersion }) {
		return nil
	}
	if count := len(replaced.events); replaced.nextEvent.Closed == step.Close && (count == 0 || replaced.events[count-1].Closed != step.Close) {
		return replaced.nextEvent
	}
	return r.findPlannedMove(&statepb.Step{Switch: step.Switch, Close: step.Close}, endVersion)
}

func (r *Releaser) putFinishedPlan(finished *statepb.Plan) {
	r.Draft.PutPlan(finished)
	for _, step := range finished.Steps {
		if feeder := r.Model.Switches[step.Switch].Feeder; feeder != grid.None && finished.State == statepb.PlanState_PLAN_STATE_APPLIED {
			r.DueFeeders.Schedule(feeder, r.Now)
		}
	}
}

// watchPlan adds finished to the plans that a move of one of its failed steps' switches can complete.
func (r *Releaser) watchPlan(finished *statepb.Plan) {
	for _, step := range finished.Steps {
		if sw := grid.SwitchIndex(step.Switch); isFailed(step) {
			r.unwatchPlan(sw, finished)
			r.failedPlans[sw] = append(r.failedPlans[sw], finished)
		}
	}
}

// unwatchPlan removes finished, and every plan whose completionWindow has passed, from failedPlans[sw].
func (r *Releaser) unwatchPlan(sw grid.SwitchIndex, finished *statepb.Plan) {
	r.failedPlans[sw] = slices.DeleteFunc(r.failedPlans[sw], func(other *statepb.Plan) bool { return other.Id == finished.Id || !r.mayBeCompleted(other) })
}

// Resume watches the plans that failed in earlier terms, and completes those whose events this term has logged already.
func (r *Releaser) Resume() {
	for _, finished := range r.Draft.FinishedPlans(0) {
		if !r.mayBeCompleted(finished) {
			continue
		}
		r.watchPlan(finished)
		// The last entries of an earlier term may have committed only in this one.
		if finished.Purpose == statepb.Purpose_PURPOSE_OPERATOR &&
			term.FromMS(finished.FailedMs)+uncommittedTailTime > term.FromMS(r.Committed.GetEntryTimeMS()) {
			r.failureCommitTimes[finished.Id] = r.Now
		}
	}
	for _, sw := range slices.Sorted(maps.Keys(r.failedPlans)) {
		r.CompleteFailedPlan(sw)
	}
}

func (r *Releaser) mayBeCompleted(finished *statepb.Plan) bool {
	return finished.FailedMs != 0 && r.Now < r.ToLocalTime(finished.FailedMs)+completionWindow
}

// HandleCommit dates the failures of operators' plans that entry holds.
func (r *Releaser) HandleCommit(entry *statepb.Entry) {
	for _, committed := range entry.Plans {
		if committed.FailedMs != 0 && r.failureCommitTimes[committed.Id] == term.NoDeadline {
			r.failureCommitTimes[committed.Id] = r.Now
			maps.DeleteFunc(r.failureCommitTimes, func(_ uint64, at time.Duration) bool {
				return at < r.Now-completionWindow
			})
		}
	}
}

// isUnrelatedMove reports a trip, or an open under a grant, that no status dates yet, or that provably
// followed the time from which the operator could see the failure of failed.
func (r *Releaser) isUnrelatedMove(sw grid.SwitchIndex, move *switchio.Event, failed *statepb.Plan) bool {
	link := r.Links.Link(sw)
	if move.Cause != switchio.CauseProtection && move.Cause != switchio.CauseGrant {
		return false
	}
	if link.SampledAfter == state.Never {
		return true
	}
	committedAt := max(r.ToLocalTime(failed.FailedMs), cmp.Or(r.failureCommitTimes[failed.Id], state.Never))
	movedAfter := link.SampledAfter - telemetry.Lengthen(link.Status.Time-move.Time) - r.Settings.SenseTime
	return movedAfter-failureNoticeTime > committedAt
}

// CompleteFailedPlan follows new events of sw. If they supply the last missing move of a failed plan, it logs that plan as applied.
func (r *Releaser) CompleteFailedPlan(sw grid.SwitchIndex) {
	if replaced := r.replacedRecords[sw]; replaced != nil && replaced.nextEvent == nil && replaced.cabinet != r.Draft.Switch(sw).Cabinet {
		replaced.nextEvent = new(r.Draft.Observation(sw).Events[0])
	}
	for _, failed := range slices.Clone(r.failedPlans[sw]) {
		r.completePlan(sw, failed)
	}
}

func (r *Releaser) completePlan(sw grid.SwitchIndex, failed *statepb.Plan) {
	if !r.mayBeCompleted(failed) {
		r.unwatchPlan(sw, failed)
		return
	}
	completed := failed.CloneVT()
	isReached := func(step *statepb.Step) bool {
		move := cmp.Or(r.findPlannedMove(step, failed.Version), r.findMoveAcrossCabinets(step, failed.Version))
		return move != nil && (failed.Purpose != statepb.Purpose_PURPOSE_OPERATOR ||
			!r.isUnrelatedMove(grid.SwitchIndex(step.Switch), move, failed))
	}
	if markReached(completed, isReached); completed.State != statepb.PlanState_PLAN_STATE_APPLIED {
		return
	}
	r.Counters["plan_completed_after_failure"]++
	r.putFinishedPlan(completed)
	// An operator's open that shows as applied holds its switch, whatever moved it.
	if completed.Purpose == statepb.Purpose_PURPOSE_OPERATOR && !completed.Steps[0].Close && !r.Draft.IsClosed(sw) && !r.Draft.Switch(sw).Held {
		r.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Held, record.HeldByOperator = true, true })
		r.WakeSwitch(sw)
	}
	for _, step := range failed.Steps {
		r.unwatchPlan(grid.SwitchIndex(step.Switch), failed)
	}
}
