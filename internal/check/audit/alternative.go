package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// orderingStep separates an added event from the real one that it precedes or follows.
const orderingStep = TripWindow / 5

// maxStatusAge is how long after its last status a controller may still start a command. Promise 7 counts a status as fresh for that long.
const maxStatusAge = 5 * time.Second

// alternative is a candidate for another history, in which a healthy dead segment holds a
// fault or a tag. This file only proposes candidates; verifyAlternative decides whether they are possible.
type alternative struct {
	kind string
	// variant is the present state in that history. A proposal sets its addedFault, and any unreported test.
	variant
	// shownBy, if not nil, is a trip during which the real faults that would mask the added one are absent.
	shownBy *trip
	// unreported holds the moves and tests that are not in the trace.
	unreported []unreportedEvent
	// reordered holds switches that are open only during the test at the given time.
	reordered []unreportedEvent
	// taggedAt is when the added tag is confirmed.
	taggedAt time.Duration

	// Verification derives these.
	absentFaults []BusTime
	facts        []SwitchFact
}

type unreportedEvent struct {
	index grid.SwitchIndex
	t     time.Duration
	fact  string
}

// isOpenedBefore reports whether the switch opens unreported before a test at time t, or is reordered around it.
func (a *alternative) isOpenedBefore(index grid.SwitchIndex, t time.Duration) bool {
	return slices.Contains(a.reordered, unreportedEvent{index, t, FactMoveTime}) ||
		slices.ContainsFunc(a.unreported, func(u unreportedEvent) bool { return u.index == index && u.t < t && u.fact != FactLineTestFailed })
}

func (d *runData) getTripTime() time.Duration {
	return scenario.Milliseconds(d.scenario.Switching.TripMS)
}

func (r *replay) proposeFault(kind string, segment grid.SegmentIndex, start time.Duration) *alternative {
	return &alternative{kind: kind, variant: variant{addedFault: newFault(r.model.SegmentID(segment), segment, start)}}
}

// listAlternatives returns the possible histories in which the dead segment holds a
// fault that promise 1 protects: one that was shown, tested, or energized too often.
func (r *replay) listAlternatives(segment grid.SegmentIndex) []*alternative {
	var candidates []*alternative
	episodes, energizedAt := r.listRecentEpisodes(segment)
	for i, e := range episodes {
		switch {
		case e.isEnergization():
			energizedAt = e.record.T
			candidates = append(candidates, r.proposeFault(EnergizationLimit, segment, e.record.T-orderingStep))
		case e.isFailedTest():
			a := r.proposeFault(UndividedFailedTest, segment, e.record.T-orderingStep)
			r.narrowTest(a, e.tree, e.record.T)
			r.reorderRepairs(a, e.segments, e.record.T)
			candidates = append(candidates, a)
		default:
			if e.trip != nil && !r.isContradicted(segment, e.trip) {
				a := r.proposeShownFault(segment, e.trip, energizedAt)
				r.reorderRepairs(a, []grid.SegmentIndex{segment}, e.record.T)
				candidates = append(candidates, a)
			}
			dead := interval{e.record.T, r.now}
			if next := slices.IndexFunc(episodes[i:], (*episode).isEnergization); next >= 0 {
				dead.end = episodes[i+next].record.T
			}
			candidates = append(candidates, r.proposeUnreportedTests(segment, e, dead)...)
		}
	}
	return slices.DeleteFunc(candidates, func(a *alternative) bool {
		return !r.verifyAlternative(a) || (a.shownBy != nil && !a.addedFault.isShown()) ||
			(a.kind == EnergizationLimit && a.addedFault.energizationCount < maxEnergizationCount)
	})
}

// listRecentEpisodes returns the segment's episodes from the end of its last lasting supply, and the
// start of that supply.
// Protection would have ended that supply if the segment had held a fault from an earlier episode.
func (r *replay) listRecentEpisodes(segment grid.SegmentIndex) (episodes []*episode, energizedAt time.Duration) {
	episodes = r.segments[segment].episodes
	for i := len(episodes) - 1; i > 0; i-- {
		supply := episodes[i-1]
		if supply.isEnergization() && episodes[i].record.T-supply.record.T > r.getTripTime()+maxTripLateness {
			return episodes[i:], supply.record.T
		}
	}
	return episodes, -forever
}

// isContradicted reports whether a witness on the boundary of the segment's zone would be wrong if trip t had shown a fault there.
func (r *replay) isContradicted(segment grid.SegmentIndex, t *trip) bool {
	path := t.listPath(segment)
	return slices.ContainsFunc(r.listZoneBoundary(t, segment), func(index grid.SwitchIndex) bool {
		return t.isFlagged(index) != slices.Contains(path, index) && r.isWitness(index, t.t) && !r.isFlagMerged(index, t)
	})
}

// proposeShownFault adds a fault that trips its protection at t, on a segment that has been live since energizedAt.
func (r *replay) proposeShownFault(segment grid.SegmentIndex, t *trip, energizedAt time.Duration) *alternative {
	if protection := t.findProtection(segment); protection != t.root && protection != grid.None {
		a := r.proposeFault(SilentRecloser, segment, t.t-orderingStep-r.getTripTime())
		a.shownBy, a.unreported = t, []unreportedEvent{{protection, max(t.t-orderingStep, energizedAt+r.getTripTime()), FactTrip}}
		return a
	}
	a := r.proposeFault(SilentBoundary, segment, max(t.t-r.getTripTime(), energizedAt+orderingStep))
	a.shownBy = t
	if slices.ContainsFunc(r.listZoneBoundary(t, segment), func(index grid.SwitchIndex) bool { return t.incorrect[index] && !r.isSilentSince(index, t.t) }) {
		a.kind = WrongIndicator
	} else if slices.ContainsFunc(r.listZoneBoundary(t, segment), func(index grid.SwitchIndex) bool { return r.isFlagMerged(index, t) }) {
		a.kind = MergedFlag
	} else if slices.ContainsFunc(t.causes, (*fault).isGone) {
		a.kind = PartlyRepairedZone
	}
	return a
}

// narrowTest opens, just before a test at time t, each switch inside tested that could
// have opened unnoticed, apart from those between the testing switch and the added fault.
func (r *replay) narrowTest(a *alternative, tested *tree, t time.Duration) {
	path, openedAt := tested.listPath(a.addedFault.segment), t-orderingStep
	for _, segment := range tested.segments {
		switch entry := tested.entries[segment]; {
		case slices.Contains(path, entry):
		case r.model.Switches[entry].Remote && r.isSilentSince(entry, openedAt) && r.couldHaveOpened(entry, openedAt) &&
			!r.lacksPower(entry, openedAt):
			a.unreported = append(a.unreported, unreportedEvent{entry, openedAt, FactOpen})
		default:
			r.reorderMove(a, entry, t)
		}
	}
}

// proposeUnreportedTests returns failed line tests of segment while it was dead, by the
// switches around loss that a plan was to close and that cannot report. Each reaches a different set of segments.
func (r *replay) proposeUnreportedTests(segment grid.SegmentIndex, loss *episode, dead interval) (candidates []*alternative) {
	for _, first := range loss.segments {
		for _, index := range r.model.Segments[first].Switches {
			if !r.hasLineTest[index] {
				continue
			}
			if r.timeline.operations.closePlannedAt[index] > dead.start && r.isSilentSince(index, dead.end) {
				candidates = append(candidates, r.proposeTests(UnreportedLineTest, segment, attempt{index: index, target: first}, r.listPossibleTestTimes(index, first, loss, dead))...)
			}
			candidates = append(candidates, r.proposeTests(ReplacedCabinet, segment, attempt{index: index, target: first}, r.listErasedTestTimes(index, first, dead))...)
		}
	}
	return candidates
}

// proposeTests returns a failure of test on a fault in segment for each of times at which it reaches a different set of segments.
func (r *replay) proposeTests(kind string, segment grid.SegmentIndex, test attempt, times []time.Duration) (candidates []*alternative) {
	var previous []grid.SegmentIndex
	for _, t := range times {
		isClosed := func(other grid.SwitchIndex) bool { return r.history.isClosedAt(other, t) }
		tested := r.buildTree(test.index, test.target, isClosed)
		if !tested.contains(segment) || slices.Equal(tested.segments, previous) {
			continue
		}
		a := r.proposeFault(kind, segment, t-orderingStep)
		r.narrowTest(a, tested, t)
		narrowed := r.buildTree(test.index, test.target, func(other grid.SwitchIndex) bool { return isClosed(other) && !a.isOpenedBefore(other, t) })
		a.unreported = append(a.unreported, unreportedEvent{test.index, t, FactLineTestFailed})
		a.addedTests = []*failedTest{r.newFailedTest(t, narrowed)}
		candidates, previous = append(candidates, a), tested.segments
	}
	return candidates
}

// listPossibleTestTimes returns, latest first, the last moment of each state of loss's
// switches in which a line test by the switch onto target could have ended unreported.
func (r *replay) listPossibleTestTimes(index grid.SwitchIndex, target grid.SegmentIndex, loss *episode, dead interval) []time.Duration {
	closeTime, supply := r.getCloseTime(index), r.model.Switches[index].Across(target)
	commandLifetime := r.getCommandLifetime(index)
	noStatus, noRadio := r.timeline.switches[index].noStatus, r.timeline.switches[index].noRadio
	times := []time.Duration{dead.end}
	for _, period := range slices.Concat(noStatus, noRadio) {
		times = append(times, period.start+commandLifetime+closeTime, period.start+maxStatusAge+closeTime)
	}
	for _, e := range r.segments[supply].episodes {
		times = append(times, e.record.T)
	}
	for _, segment := range loss.segments {
		for _, move := range r.history.moves[loss.entries[segment]] {
			times = append(times, move.T)
		}
	}
	for i := range times {
		times[i] -= TripWindow
	}
	slices.Sort(times)
	slices.Reverse(times)
	return slices.DeleteFunc(times, func(t time.Duration) bool {
		travel := interval{t - closeTime, t}
		// A command needs a status from the commandLifetime before its start, or an older one that shows this loss.
		// A peer can relay both, and the result too unless the radio has failed since.
		sampledFrom := min(travel.start-commandLifetime, max(travel.start-maxStatusAge, dead.start))
		couldBeCommanded := noStatus.measureGaps(sampledFrom, travel.start) > 0 || noRadio.measureGaps(sampledFrom, travel.start) > 0 && !r.couldReport(noRadio, t)
		return travel.start < dead.start || t >= dead.end || !couldBeCommanded || !r.isSilentSince(index, t) ||
			!r.keptSupplyState(supply, true, travel) || !r.keptSupplyState(target, false, travel)
	})
}

// listLostTags returns the history, if there is one, in which the segment's tag was lost with the majority. That
// needs a restarted replica, a boundary controller that has been silent since, and a restart of every other one.
// No switch senses a tag, so there is nothing to verify.
func (r *replay) listLostTags(segment grid.SegmentIndex) []*alternative {
	for _, lost := range r.timeline.majority.lost {
		hasRestart := slices.ContainsFunc(r.timeline.failures, func(f failure) bool {
			return f.event.Type == scenario.ReplicaKill && f.end > lost.start && f.end <= min(lost.end, r.now)
		})
		hasSilentWitness, hasIntactWitness := false, false
		for _, index := range r.model.Segments[segment].Switches {
			switch {
			case !r.model.Switches[index].Remote:
			case r.isSilentSince(index, lost.end):
				hasSilentWitness = true
			case !slices.ContainsFunc(r.timeline.switches[index].restarts, func(t time.Duration) bool { return t <= r.now }):
				hasIntactWitness = true
			}
		}
		if hasRestart && hasSilentWitness && !hasIntactWitness {
			return []*alternative{{kind: LostTag, variant: variant{addedTags: []grid.SegmentIndex{segment}}, taggedAt: lost.start}}
		}
	}
	return nil
}
