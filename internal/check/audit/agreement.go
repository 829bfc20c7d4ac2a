package audit

import (
	"maps"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// This file is the auditor's model of sensing. A switch senses its contacts, its
// two voltages, fault passage and its own line tests. An alternative history keeps
// every real episode, and so every voltage. It agrees with the trace if each episode
// is still possible in it, and only switches that are no witnesses sense anything else.

// isWitness reports whether what the switch sensed at time t binds another history. Only a
// failure ends that. A mode, a tag or an open by hand forbids moves, and has no effect on reports.
func (r *replay) isWitness(index grid.SwitchIndex, t time.Duration) bool {
	return r.couldReport(r.timeline.switches[index].failed, t)
}

// isSilentSince reports whether a move or a test of the switch at time t could still be unreported.
// That needs a lost uplink, since a switch that is only stuck or local answers its commands.
func (r *replay) isSilentSince(index grid.SwitchIndex, t time.Duration) bool {
	return !r.couldReport(r.timeline.switches[index].noUplink, t)
}

// couldReport reports whether a switch is outside failed now, or has had contactTime outside it, with a majority, since time t.
func (r *replay) couldReport(failed intervalSet, t time.Duration) bool {
	return !failed.contains(r.now) || unite(failed, r.timeline.majority.unreachable).findGapEnd(t, contactTime) <= r.now
}

// lacksPower reports a switch whose battery is empty at time t, so that only its protection can move it.
func (r *replay) lacksPower(index grid.SwitchIndex, t time.Duration) bool {
	return r.timeline.switches[index].batteryEmpty.contains(t)
}

// couldHaveOpened reports whether a switch that has been closed since time t could have been open instead, with the same voltages.
func (r *replay) couldHaveOpened(index grid.SwitchIndex, t time.Duration) bool {
	carriedSupply := func(e *episode) bool { return e.record.T > t && e.isEnergization() && e.crosses(index) }
	return r.switches[index].closed && r.switches[index].movedAt < t &&
		!slices.ContainsFunc(r.segments[r.model.Switches[index].Segments[grid.From]].episodes, carriedSupply)
}

// verifyAlternative reports whether a agrees with all that the witnesses have sensed, and completes it.
func (r *replay) verifyAlternative(a *alternative) bool {
	state := &r.segments[a.addedFault.segment]
	if a.addedFault.start <= state.repairedAt && !slices.Contains(a.earlierRepairs, a.addedFault.segment) {
		return false
	}
	if state.loopTrip != nil && state.loopTrip.t > a.addedFault.start { // The trace does not give the path of fault current in a loop.
		return false
	}
	a.positions = map[grid.SwitchIndex]bool{}
	affected := slices.Clone(state.episodes)
	for _, u := range a.unreported {
		isErased := a.kind == ReplacedCabinet && u.fact == FactLineTestFailed
		if u.fact != FactTrip && r.lacksPower(u.index, u.t) {
			return false
		}
		if r.isWitness(u.index, u.t) && !isErased || (u.fact != FactLineTestFailed && !r.couldHaveOpened(u.index, u.t)) {
			return false
		}
		if u.fact != FactLineTestFailed {
			a.positions[u.index] = false
			affected = append(affected, r.segments[r.model.Switches[u.index].Segments[grid.From]].episodes...)
		}
	}
	return r.verifySupplies(a) && !slices.ContainsFunc(affected, func(e *episode) bool { return e.isFailedTest() && !r.verifyFailedTest(a, e) })
}

// verifyFailedTest reports whether the real test e also fails in a, and adds it to a if it reaches less there.
func (r *replay) verifyFailedTest(a *alternative, e *episode) bool {
	tested := r.buildTree(e.root, e.segments[0], func(index grid.SwitchIndex) bool { return e.crosses(index) && !a.isOpenedBefore(index, e.record.T) })
	if len(tested.segments) == len(e.segments) {
		return true
	}
	a.addedTests = append(a.addedTests, r.newFailedTest(e.record.T, tested))
	isReached := func(f *fault) bool { return f.start <= e.record.T && tested.contains(f.segment) }
	return isReached(a.addedFault) || slices.ContainsFunc(e.faults, isReached)
}

// verifySupplies reports whether the added fault passes no line test, and
// whether each of its supplies ends no later than its protection would end it.
func (r *replay) verifySupplies(a *alternative) bool {
	f, energizedAt := a.addedFault, -forever
	state := &r.segments[f.segment]
	for _, e := range state.episodes {
		if e.isEnergization() {
			energizedAt = e.record.T
		}
		switch {
		case e.record.T < f.start || e.isFailedTest():
		case e.isEnergization() && (e.record.Cause == trace.CauseManual || e.isSourceChange()):
		case e.isEnergization() && r.hasLineTest[e.root]:
			return false
		case e.isEnergization():
			if e.record.Cause == trace.CauseCommand && e.record.T > state.repairReportedAt {
				f.energizationCount++
			}
		case !r.verifyLoss(a, e, energizedAt):
			return false
		}
	}
	return true
}

// verifyLoss checks the loss of supply e, of segments that had been live since energizedAt.
func (r *replay) verifyLoss(a *alternative, e *episode, energizedAt time.Duration) bool {
	f, t := a.addedFault, e.trip
	dueAt := max(f.start, energizedAt) + r.getTripTime()
	if t == nil || t.cause == nil {
		return e.record.T < dueAt
	}
	protection := t.findProtection(f.segment)
	tripsUnreported := dueAt <= t.t && slices.Contains(a.unreported, unreportedEvent{protection, dueAt, FactTrip})
	if !tripsUnreported && dueAt <= t.t && (protection != t.root || dueAt < t.dueAt) {
		return false
	}
	if tripsUnreported && dueAt > t.t-orderingStep {
		// One close energized all the faults. The real ones begin orderingStep after it, so that their trip comes second.
		for _, other := range e.faults {
			a.absentFaults = append(a.absentFaults, BusTime{other.bus, (energizedAt + orderingStep - TripWindow).Seconds()})
		}
	}
	n := r.deriveIndications(a, t, r.listTripFaults(a, e))
	if (tripsUnreported || protection == t.root) && r.assessShown(f, t, n) {
		r.removeBoundaryFailures(a, t)
	}
	return true
}

// removeBoundaryFailures removes the failures, modes and tags that would keep the added fault from being located,
// since no sensor shows them. A closed switch that has sent no status since the trip t keeps its failures.
func (r *replay) removeBoundaryFailures(a *alternative, t *trip) {
	for _, index := range a.addedFault.boundary {
		c := r.timeline.switches[index]
		if r.model.Switches[index].Remote && len(c.inoperable) > 0 && (!t.crosses(index) || c.noStatus.measureGaps(t.t, r.now) > 0) {
			a.addedFault.unfailed = append(a.addedFault.unfailed, index)
			a.facts = appendUnique(a.facts, SwitchFact{Switch: r.model.Switches[index].ID, T: t.t.Seconds(), Fact: FactOperable})
		}
	}
}

// listTripFaults returns the faults that a has during the real trip e.
func (r *replay) listTripFaults(a *alternative, e *episode) []*fault {
	faults := []*fault{a.addedFault}
	boundary, ownPath := r.listZoneBoundary(e.trip, a.addedFault.segment), e.listPath(a.addedFault.segment)
	isExit := func(index grid.SwitchIndex) bool {
		return slices.Contains(boundary, index) && !slices.Contains(ownPath, index)
	}
	for _, f := range e.faults {
		if e.trip == a.shownBy && slices.ContainsFunc(e.listPath(f.segment), isExit) {
			a.absentFaults = append(a.absentFaults, BusTime{f.bus, e.record.T.Seconds()})
		} else {
			faults = append(faults, f)
		}
	}
	return faults
}

// deriveIndications returns the indications of trip t with faults. Each witness
// flags what it really did, rightly or not, and every other indicator is correct.
func (r *replay) deriveIndications(a *alternative, t *trip, faults []*fault) indications {
	n := indications{t.tracePassage(faults), map[grid.SwitchIndex]bool{}}
	involved := maps.Clone(n.passed)
	maps.Copy(involved, t.passed)
	maps.Copy(involved, t.incorrect)
	for _, index := range slices.Sorted(maps.Keys(involved)) {
		if r.lacksIndicator(index, t.t) {
			continue
		}
		fact := FactIndicatorCorrect
		if r.isWitness(index, t.t) && t.isFlagged(index) != n.passed[index] && !r.isFlagMerged(index, t) &&
			(!n.passed[index] || !r.isFlaggedNear(index, t.t)) {
			if n.incorrect[index], fact = true, FactIndicatorFalse; n.passed[index] {
				fact = FactIndicatorMiss
			}
		}
		if c := r.timeline.switches[index]; n.incorrect[index] || c.indicatorMiss.contains(t.t) || c.indicatorFalse.contains(t.t) {
			a.facts = append(a.facts, SwitchFact{r.model.Switches[index].ID, t.t.Seconds(), fact})
		}
	}
	return n
}

// isFlaggedNear reports whether the switch flagged passage in any trip within TripWindow of time t, which it senses as one.
func (r *replay) isFlaggedNear(index grid.SwitchIndex, t time.Duration) bool {
	return slices.ContainsFunc(r.listTrips(t-TripWindow, t+TripWindow), func(other *trip) bool { return other.isFlagged(index) })
}

// GetMergeWindow returns for how long after one trip the latched flag that it has set also stands for another.
func GetMergeWindow(s *scenario.Scenario) time.Duration {
	return max(scenario.Milliseconds(s.Switching.SenseMS), TripWindow)
}

// isFlagMerged reports that the switch has flagged an earlier trip further out, so shortly before t that its flag shows
// nothing of t.
func (r *replay) isFlagMerged(index grid.SwitchIndex, t *trip) bool {
	since := t.t - GetMergeWindow(r.scenario)
	return r.model.Switches[index].LatchedFlags && slices.ContainsFunc(r.listTrips(since, t.t), func(other *trip) bool {
		return other != t && other.isFlagged(index) && slices.Contains(other.upstream, index) &&
			slices.Contains(other.upstream, t.root)
	})
}
