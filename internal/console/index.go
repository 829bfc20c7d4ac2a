package console

import (
	"cmp"
	"runtime"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/changes"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
	"fenmark.example/fenmark/internal/util/workers"
)

const (
	// Each refresh also surveys the next rollingFeederCount feeders. Should findAffected ever miss a dependency, the
	// error then lasts under a minute at 25,000 feeders, and a small utility is always surveyed whole.
	rollingFeederCount = 64
	feedersPerTask     = 128
	// maxSurveyWorkers bounds the memory of the walkers.
	maxSurveyWorkers = 6
)

// feederLayout is what the console derives from a model.
type feederLayout struct {
	model         *grid.Model
	customerCount int
	controllers   []grid.SwitchIndex
	// ties holds, by feeder, its switches that belong to another feeder too.
	ties [][]grid.SwitchIndex
}

func newFeederLayout(model *grid.Model) *feederLayout {
	layout := &feederLayout{model: model, customerCount: report.CountCustomers(model)}
	layout.ties = make([][]grid.SwitchIndex, len(model.Feeders))
	for sw := range grid.SwitchIndex(len(model.Switches)) {
		device := &model.Switches[sw]
		if device.Remote {
			layout.controllers = append(layout.controllers, sw)
		}
		if device.NormallyOpen {
			changes.VisitFeeders(model, sw, func(feeder grid.FeederIndex) {
				layout.ties[feeder] = append(layout.ties[feeder], sw)
			})
		}
	}
	return layout
}

// feederIndex keeps the survey of each feeder of one state up to date.
type feederIndex struct {
	*feederLayout
	current *state.State
	tracker *changes.Tracker
	// walkers has one for each worker.
	walkers []*topology.Walker

	// parts is as of sequence and links. It is nil before the first refresh.
	parts    []*feederSurvey
	sequence uint64
	links    *linkSurvey
	// nextRolling is the feeder at which the next refresh's rolling survey begins.
	nextRolling, rollingCount int
	// surveyCount counts the calls of surveyFeeder.
	surveyCount   int
	finishedPlans map[grid.FeederIndex]finishedPlans
}

// finishedPlans holds those of one feeder, as of a sequence number of the tracker.
type finishedPlans struct {
	sequence uint64
	plans    []*statepb.Plan
}

func newFeederIndex(current *state.State, tracker *changes.Tracker) *feederIndex {
	index := &feederIndex{
		feederLayout: newFeederLayout(current.Model), current: current, tracker: tracker, rollingCount: rollingFeederCount,
		finishedPlans: map[grid.FeederIndex]finishedPlans{},
	}
	// Most cores stay free for the event loop and its workers, which wait for the slowest of them in each stage.
	for range min(max(1, 3*runtime.GOMAXPROCS(0)/8), maxSurveyWorkers) {
		index.walkers = append(index.walkers, topology.NewWalker(current.Model))
	}
	return index
}

// readIndex calls read with the recorder's state, of which s.index is then the index.
func (s *Service) readIndex(read func(*state.State)) {
	s.recorder.ReadChanges(func(current *state.State, tracker *changes.Tracker) {
		if s.index == nil || s.index.tracker != tracker {
			s.index = newFeederIndex(current, tracker)
		}
		read(current)
	})
}

// readFeeders is readIndex with the present survey of each feeder. read may retain the elements of parts.
func (s *Service) readFeeders(input surveyInput, read func(current *state.State, parts []*feederSurvey)) {
	s.readIndex(func(current *state.State) { read(current, s.index.refreshFeeders(input)) })
}

func (s *Service) getLayout() (layout *feederLayout) {
	s.readIndex(func(*state.State) { layout = s.index.feederLayout })
	return layout
}

func (x *feederIndex) getAdvisor(links *linkSurvey) *advice.Advisor {
	return links.newAdvisor(x.current, x.walkers[0])
}

// refreshFeeders surveys the feeders whose survey may be outdated, and returns the surveys of all.
func (x *feederIndex) refreshFeeders(input surveyInput) []*feederSurvey {
	input.links = input.links.matchModel(x.model)
	parts, affected := x.parts, x.newFeederSet()
	if x.parts = nil; parts == nil { // After a panic below, the next refresh starts again.
		parts = make([]*feederSurvey, len(x.model.Feeders))
	} else {
		affected = x.findAffected(x.listChanged(input.links))
	}
	// The members of a region share its reason, so a change at one outdates those of its earlier and its present region.
	outdated, regionMembers := x.listOutdated(parts, affected, input), x.newFeederSet()
	addRegions := func() {
		for _, feeder := range affected.feeders {
			regionMembers.addFeeders(parts[feeder].regionFeeders...)
		}
	}
	addRegions()
	x.surveyFeeders(parts, outdated, input)
	addRegions()
	regionMembers.completeGroups()
	x.surveyFeeders(parts, slices.DeleteFunc(regionMembers.feeders, func(feeder grid.FeederIndex) bool {
		_, isSurveyed := slices.BinarySearch(outdated, feeder)
		return isSurveyed
	}), input)
	x.parts, x.sequence, x.links = parts, x.tracker.GetSequence(), input.links
	return parts
}

// surveyFeeders replaces the elements of parts for feeders.
func (x *feederIndex) surveyFeeders(parts []*feederSurvey, feeders []grid.FeederIndex, input surveyInput) {
	tasks := slices.Collect(slices.Chunk(feeders, feedersPerTask))
	errs := make([]error, len(tasks))
	workers.Pool(len(x.walkers)).RunTasks(len(tasks), func(worker, task int) {
		// The maps of one task's advisor fit the processor's cache.
		advisor := input.links.newAdvisor(x.current, x.walkers[worker])
		_, errs[task] = recoverPanic(func() (any, error) {
			for _, feeder := range tasks[task] {
				parts[feeder] = surveyFeeder(x.current, advisor, input, feeder, x.ties[feeder])
			}
			return nil, nil
		})
	})
	if err := cmp.Or(errs...); err != nil {
		panic(err) // The caller's goroutine recovers it, which that of a worker would not.
	}
	x.surveyCount += len(feeders)
}

// listOutdated returns, in ascending order, the feeders that are affected, have expired, or are next in rotation.
func (x *feederIndex) listOutdated(
	parts []*feederSurvey, affected *feederSet, input surveyInput,
) (outdated []grid.FeederIndex) {
	isOutdated := slices.Clone(affected.isMember)
	if x.links != nil && x.links != input.links {
		input.links.visitBatteryChanges(x.links, func(sw grid.SwitchIndex) {
			isOutdated[x.model.Switches[sw].Feeder] = true
		})
	}
	for range min(x.rollingCount, len(parts)) {
		isOutdated[x.nextRolling], x.nextRolling = true, (x.nextRolling+1)%len(parts)
	}
	for feeder := range grid.FeederIndex(len(parts)) {
		if parts[feeder] == nil || isOutdated[feeder] || parts[feeder].hasExpired(input, feeder) {
			outdated = append(outdated, feeder)
		}
	}
	return outdated
}

// listChanged returns the feeders with a changed record or radio link. It may repeat one.
func (x *feederIndex) listChanged(links *linkSurvey) (changed []grid.FeederIndex) {
	for feeder := range grid.FeederIndex(len(x.model.Feeders)) {
		if x.tracker.HasChangedBesidesLimits(feeder, x.sequence) {
			changed = append(changed, feeder)
		}
	}
	if links != x.links {
		links.visitChanges(x.links, func(sw grid.SwitchIndex) {
			changes.VisitFeeders(x.model, sw, func(feeder grid.FeederIndex) { changed = append(changed, feeder) })
		})
	}
	return changed
}

// feederSet is a set of the feeders of index, in the order of their addition.
type feederSet struct {
	index    *feederIndex
	feeders  []grid.FeederIndex
	isMember []bool
	// completedCount of feeders have their group in the set.
	completedCount int
}

func (x *feederIndex) newFeederSet() *feederSet {
	return &feederSet{index: x, isMember: make([]bool, len(x.model.Feeders))}
}

func (s *feederSet) addFeeders(feeders ...grid.FeederIndex) {
	for _, feeder := range feeders {
		if !s.isMember[feeder] {
			s.isMember[feeder], s.feeders = true, append(s.feeders, feeder)
		}
	}
}

// completeGroups adds the feeders that joining ties connect to the members.
func (s *feederSet) completeGroups() {
	for ; s.completedCount < len(s.feeders); s.completedCount++ {
		for _, tie := range s.index.ties[s.feeders[s.completedCount]] {
			if s.index.isJoining(tie) {
				changes.VisitFeeders(s.index.model, tie, func(feeder grid.FeederIndex) { s.addFeeders(feeder) })
			}
		}
	}
}

// findAffected returns the feeders whose survey may read something of changed, other than through a dead region.
//
// A survey follows supply paths and the closes of plans, which stay within the feeders that joining ties connect.
// From a dead segment it also looks across any other tie, and follows the supply path there. A change that ends a join
// touches both sides of the tie, so the present groups cover the earlier ones.
func (x *feederIndex) findAffected(changed []grid.FeederIndex) *feederSet {
	affected := x.newFeederSet()
	affected.addFeeders(changed...)
	affected.completeGroups()
	for _, feeder := range affected.feeders {
		for _, tie := range x.ties[feeder] {
			for _, side := range x.model.Switches[tie].Segments {
				if x.current.IsDead(side) {
					affected.addFeeders(x.model.Segments[side].Feeder)
				}
			}
		}
	}
	affected.completeGroups()
	for _, feeder := range changed { // The alarm off_normal of a displaced feeder waits for the end of this one's outage.
		for _, id := range x.current.Feeder(feeder).DisplacedFeeders {
			if displaced, exists := x.model.FeederByID[id]; exists {
				affected.addFeeders(displaced)
			}
		}
	}
	return affected
}

// isJoining reports a tie that may conduct, that a tag reaches across, or that a plan moves.
func (x *feederIndex) isJoining(tie grid.SwitchIndex) bool {
	_, step := x.current.FindStep(tie)
	return x.current.MayBeClosed(tie) || x.current.IsUnsettled(tie) || x.model.Switches[tie].Kind == grid.Fuse ||
		step != nil
}

// listFinishedPlans returns the retained plans with a step in the detail of feeder, ascending by version.
func (x *feederIndex) listFinishedPlans(feeder grid.FeederIndex) []*statepb.Plan {
	cached, exists := x.finishedPlans[feeder]
	if !exists || x.tracker.HasChangedBesidesLimits(feeder, cached.sequence) ||
		len(cached.plans) > 0 && cached.plans[0].Version <= x.current.PrunedVersion() {
		cached = finishedPlans{sequence: x.tracker.GetSequence()}
		switches := listDrawnSwitches(x.model, feeder)
		for _, plan := range x.current.FinishedPlans(0) {
			if slices.ContainsFunc(plan.Steps, func(step *statepb.Step) bool {
				_, isDrawn := slices.BinarySearch(switches, grid.SwitchIndex(step.Switch))
				return isDrawn
			}) {
				cached.plans = append(cached.plans, plan)
			}
		}
		x.finishedPlans[feeder] = cached
	}
	return cached.plans
}
