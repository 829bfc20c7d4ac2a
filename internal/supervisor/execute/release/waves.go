package release

import (
	"cmp"
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// The due plans advance in waves. Workers first check the closes of a wave against one draft, and the plans then
// advance one by one. A check counts only while nothing that it has read has changed, so it is the one that the leader
// would make at that point. Each release changes its switch, which every check has read that the close could affect:
// by a shared source, feeder, limit, allowance or dead section. Such a close waits for the next wave.

const (
	// One step advances at most maxPlansPerStep plans for which something has changed, and maxRetriesPerStep that only
	// wait. The cost of waiting would otherwise grow with a backlog.
	maxPlansPerStep, maxRetriesPerStep = 4096, 32
	// A check that no worker has made costs as much as advancing serialCheckCost plans.
	serialCheckCost = 8
	// minPlansPerWave is the number of plans that repays waking the workers.
	minPlansPerWave = 8
	// After maxPreparedWaves, the leader makes the checks of a step itself, so that no close waits for ever.
	maxPreparedWaves = 12
)

// preparedCheck is a closeCheck that a worker has made.
type preparedCheck struct {
	closeCheck
	authority Authority
	reads     *state.ReadSet
}

// Step advances the plans that are due, as far as its budget allows.
func (r *Releaser) Step() {
	r.budget = maxPlansPerStep
	for waveCount := 0; r.budget > 0 && r.DuePlans.GetDeadline() <= r.Now; waveCount++ {
		r.advanceWave(&r.DuePlans, r.budget, waveCount < maxPreparedWaves)
	}
	r.budget = maxRetriesPerStep * (1 + serialCheckCost)
	r.advanceWave(&r.waitingPlans, maxRetriesPerStep, true)
}

// advanceWave advances up to maxCount of the plans that are due in timers.
func (r *Releaser) advanceWave(timers *term.Timers[uint64], maxCount int, mayPrepare bool) {
	var ids []uint64
	timers.RunDue(r.Now, term.NewCountBudget(maxCount), func(id uint64) { ids = append(ids, id) })
	// Every close changes the load that counts toward the utility's allowance.
	if mayPrepare && len(ids) >= cmp.Or(r.Thresholds.MinPlansPerWave, minPlansPerWave) && !r.Draft.HasUtilityAllowance() {
		r.prepareChecks(ids)
	}
	for _, id := range ids {
		if timers.Cancel(id); r.budget <= 0 {
			timers.Schedule(id, r.Now-1) // It precedes those that have become due since.
			continue
		}
		r.budget--
		r.advancePlan(id)
	}
	r.preparedChecks = nil
}

// prepareChecks has workers check the closes of the plans with those ids that may be released now.
func (r *Releaser) prepareChecks(ids []uint64) {
	type waitingClose struct {
		active *statepb.Plan
		step   *statepb.Step
	}
	var closes []waitingClose
	for _, id := range ids {
		if active := r.Draft.ActivePlan(id); active != nil && active.Purpose == statepb.Purpose_PURPOSE_RESTORATION {
			for _, step := range active.Steps {
				if step.Close && !step.Dead && IsWaiting(step) {
					closes = append(closes, waitingClose{active, step})
				}
			}
		}
	}
	checks := make([]*preparedCheck, len(closes))
	reads := r.RunTracked(len(closes), func(own *term.Term, task int) {
		reader, active, step := r.CopyWithTerm(own), closes[task].active, closes[task].step
		sw := grid.SwitchIndex(step.Switch)
		if !reader.isPlanStale(active) && !IsAwaitingApproval(active, step) && !reader.isAwaitingOpen(active, sw) {
			authority := getAuthority(active, step)
			checks[task] = &preparedCheck{closeCheck: reader.computeCloseCheck(own.NewEstimate(), sw, authority), authority: authority}
		}
	})
	r.preparedChecks = make(map[grid.SwitchIndex]*preparedCheck, len(closes))
	for task, check := range checks {
		if check != nil && reads[task].IsBounded() {
			check.reads, r.preparedChecks[grid.SwitchIndex(closes[task].step.Switch)] = &reads[task], check
		}
	}
}

// deferOutdatedClose has active advanced in the next wave if the prepared check of the close of sw is outdated.
func (r *Releaser) deferOutdatedClose(active *statepb.Plan, sw grid.SwitchIndex) (isDeferred bool) {
	if check := r.preparedChecks[sw]; check == nil || r.Draft.IsUnchanged(check.reads) {
		return false
	}
	r.Counters["close_check_outdated"]++
	r.DuePlans.Schedule(active.Id, r.Now)
	return true
}

// getCloseCheck returns the check of the close of sw against the present draft. e is its estimate.
func (r *Releaser) getCloseCheck(e *estimate.Estimate, sw grid.SwitchIndex, authority Authority) closeCheck {
	check := r.preparedChecks[sw]
	if check == nil || check.authority != authority || !r.Draft.IsUnchanged(check.reads) {
		r.budget -= serialCheckCost
		return r.computeCloseCheck(e, sw, authority)
	}
	r.Counters["close_check_prepared"]++
	if r.Thresholds.VerifiesCloseChecks {
		r.verifyCheck(sw, check)
	}
	return check.closeCheck
}

func (r *Releaser) verifyCheck(sw grid.SwitchIndex, prepared *preparedCheck) {
	expected := r.computeCloseCheck(r.NewEstimate(), sw, prepared.authority)
	if fmt.Sprint(prepared.err) != fmt.Sprint(expected.err) || !slices.Equal(prepared.energized, expected.energized) ||
		!slices.Equal(prepared.lossTimes, expected.lossTimes) {
		panic(fmt.Sprintf("the prepared check of the close of %s is %+v, expected %+v",
			r.Model.Switches[sw].ID, prepared.closeCheck, expected))
	}
}
