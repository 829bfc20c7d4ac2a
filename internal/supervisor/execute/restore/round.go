package restore

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// round is a set of disjoint areas that are decided at the same time, from the same draft. No decision
// sees what the others reserve, so one whose inputs an earlier one has changed is made again.
type round struct {
	areas                         [][]grid.SegmentIndex
	segmentCount, maxSegmentCount int
}

func (r *round) isFull() bool { return r.segmentCount >= r.maxSegmentCount }

// listLargestFirst returns the indexes of the areas. A large one that started last would keep the round waiting.
func (r *round) listLargestFirst() []int {
	indexes := make([]int, len(r.areas))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return len(r.areas[b]) - len(r.areas[a]) })
	return indexes
}

// startRound ends the claims of the last round.
func (r *Restorer) startRound() *round {
	r.roundCount++
	return &round{maxSegmentCount: cmp.Or(r.Thresholds.MaxSegmentsPerRound, maxSegmentsPerRound)}
}

func (r *Restorer) isClaimed(segment grid.SegmentIndex) bool {
	return r.marks[segment].round == r.roundCount
}

// addArea claims the segments of area, and marks them as planned. It returns false if another area has claimed any.
func (r *Restorer) addArea(current *round, area []grid.SegmentIndex) bool {
	if slices.ContainsFunc(area, r.isClaimed) {
		return false
	}
	for _, segment := range area {
		r.marks[segment].round = r.roundCount
		r.MarkPlanned(segment, r.Now)
		r.backlog.Cancel(segment)
	}
	current.areas, current.segmentCount = append(current.areas, area), current.segmentCount+len(area)
	return true
}

// copyWithTerm returns the Restorer through which a worker reads.
func (r *Restorer) copyWithTerm(own *term.Term) *Restorer {
	restorer := *r
	restorer.termView, restorer.surveyor = newTermView(own), observe.NewSurveyor(own)
	restorer.releaser = r.releaser.CopyWithTerm(own)
	return &restorer
}

// preparation is what applying a decision needs beyond its steps. A worker derives it too, so that little is left to do serially.
type preparation struct {
	// isContested means that the area is to be planned again together with its competitors.
	isContested bool
	proposals   []release.Proposal
	polls       []poll
	// wakeAt is when a timeout changes what the area can be planned with, or term.NoDeadline.
	wakeAt time.Duration
	// answersDueAt is when the first of the answers to polls is due that wake no area, or term.NoDeadline.
	answersDueAt time.Duration
	transfer     *transferChoice
	// isSearchDeferred means that an overload has kept the search for a transfer from being made.
	isSearchDeferred bool
	// isSearchPaused means that wakeAt is no later than the time from which that search may be made.
	isSearchPaused bool
	// loadedSources are those to which the decision may add load.
	loadedSources []grid.SourceIndex
	// mayRetest is the result of mayStartRetest.
	mayRetest bool
	// needsReview means that time alone may change the decision. The next timed review is then at reviewLevel.
	needsReview bool
	reviewLevel int
	// watchedSources are those under which a change has the area reviewed.
	watchedSources []grid.SourceIndex
}

// decideAreas returns the decisions of a round, in the order of its areas.
func (r *Restorer) decideAreas(current *round, mayJoin bool) []*decision {
	decisions := make([]*decision, len(current.areas))
	if len(decisions) > 0 {
		r.refreshReservations()
	}
	order := current.listLargestFirst()
	r.RunOnWorkers(len(decisions), func(own *term.Term, position int) {
		task, reader := order[position], r.copyWithTerm(own)
		d := reader.decide(current.areas[task])
		if d.isContested = mayJoin && reader.findJointArea(d) != nil; !d.isContested && !d.survey.ChangesInputs() {
			d.proposals, d.wakeAt = d.listProposals(), d.choosePolls()
			d.transfer = reader.chooseTransfer(d)
			reader.prepareReview(d)
			d.loadedSources = d.listLoadedSources()
			d.mayRetest = reader.mayStartRetest(d)
		}
		decisions[task] = d
	})
	segmentCount, plannerRunCount := 0, 0
	for _, d := range decisions {
		r.AdoptLoadView(&d.LoadView)
		d.termServices, d.releaser = r.termServices, r.releaser
		r.workInStep += d.work + workPerSegment*len(d.area)
		segmentCount, plannerRunCount = segmentCount+len(d.area), plannerRunCount+d.plannerRunCount
	}
	r.Counters["area_decided"] += uint64(len(decisions))
	r.Counters["area_segments_decided"] += uint64(segmentCount)
	r.Counters["planner_run"] += uint64(plannerRunCount)
	return decisions
}

// isOutdated reports that applying another decision of the round has changed the area of d, or has
// reserved capacity of a source on which d may reserve some. usedSources lists those sources.
func (r *Restorer) isOutdated(d *decision, usedSources map[grid.SourceIndex]bool) bool {
	return slices.ContainsFunc(d.area, func(segment grid.SegmentIndex) bool { return !r.Draft.IsDead(segment) || r.IsStale(segment) }) ||
		d.reservesCapacity() && slices.ContainsFunc(d.loadedSources, func(source grid.SourceIndex) bool { return usedSources[source] })
}

// listLoadedSources returns the sources from which the closes of d draw their supply. Load that another decision adds
// to its other backups only makes the alternatives worse. Where that is not known, it returns all of the backups.
func (d *decision) listLoadedSources() (sources []grid.SourceIndex) {
	if d.transfer != nil && len(d.transfer.Steps) > 0 {
		return d.backups
	}
	for _, step := range d.steps {
		if !step.Close {
			continue
		}
		supply := d.Walker.WalkRadial(topology.MaxMeshedCount, func(sw grid.SwitchIndex, _ grid.SegmentIndex) bool {
			return d.IsClosed(sw)
		}, d.Model.Switches[step.Switch].Segments[:]...)
		if len(supply.Breakers) != 1 {
			return d.backups
		}
		if source := d.GetBreakerSource(supply.Breakers[0]); !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	return sources
}

// reservesCapacity reports that d has a close which no logged plan holds yet.
func (d *decision) reservesCapacity() bool {
	return d.transfer != nil && len(d.transfer.Steps) > 0 || slices.ContainsFunc(d.steps, func(step plan.Step) bool { return step.Close && !d.Draft.IsReserved(step.Switch) })
}

// applyDecisions applies the decisions of one round in order, and has the outdated ones made again.
func (r *Restorer) applyDecisions(decisions []*decision) {
	usedSources := map[grid.SourceIndex]bool{}
	r.sortByPriority(decisions)
	for _, d := range decisions {
		if r.isOutdated(d, usedSources) || !r.reserveUtilityLoad(d) {
			r.Counters["decision_outdated"]++
			r.recheckArea(d.area)
			continue
		}
		if d.reservesCapacity() {
			for _, source := range d.loadedSources {
				usedSources[source] = true
			}
		}
		r.applyDecision(d)
	}
}

func (r *Restorer) wakeArea(area []grid.SegmentIndex) {
	for _, segment := range area {
		r.WakeSegment(segment)
	}
}

// recheckArea has a decision made again that could not be applied.
func (r *Restorer) recheckArea(area []grid.SegmentIndex) {
	for _, segment := range area {
		r.RecheckSegment(segment)
	}
}
