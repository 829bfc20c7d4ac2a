package console

import (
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
	// Each refresh also surveys the next rollingFeederCount feeders. Should listAffected ever miss a dependency, the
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
	// The event loop keeps a core, and the field's sockets another.
	for range min(max(1, runtime.GOMAXPROCS(0)-2), maxSurveyWorkers) {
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
	outdated, parts := x.listOutdated(input), x.parts
	if x.parts = nil; parts == nil { // After a panic below, the next refresh starts again.
		parts = make([]*feederSurvey, len(x.model.Feeders))
	}
	advisors, errs := make([]*advice.Advisor, len(x.walkers)), make([]error, len(x.walkers))
	tasks := slices.Collect(slices.Chunk(outdated, feedersPerTask))
	workers.Pool(len(x.walkers)).RunTasks(len(tasks), func(worker, task int) {
		if advisors[worker] == nil {
			advisors[worker] = input.links.newAdvisor(x.current, x.walkers[worker])
		}
		if errs[worker] == nil {
			_, errs[worker] = recoverPanic(func() (any, error) {
				for _, feeder := range tasks[task] {
					parts[feeder] = surveyFeeder(x.current, advisors[worker], input, feeder)
				}
				return nil, nil
			})
		}
	})
	for _, err := range errs {
		if err != nil {
			panic(err) // The caller's goroutine recovers it, which that of a worker would not.
		}
	}
	x.parts, x.sequence, x.links, x.surveyCount = parts, x.tracker.GetSequence(), input.links, x.surveyCount+len(outdated)
	return parts
}

// listOutdated returns feeders in ascending order.
func (x *feederIndex) listOutdated(input surveyInput) (outdated []grid.FeederIndex) {
	feederCount := len(x.model.Feeders)
	isOutdated := make([]bool, feederCount)
	if x.parts != nil {
		for _, feeder := range x.listAffected(x.listChanged(input.links)) {
			isOutdated[feeder] = true
		}
	}
	for range min(x.rollingCount, feederCount) {
		isOutdated[x.nextRolling], x.nextRolling = true, (x.nextRolling+1)%feederCount
	}
	for feeder := range grid.FeederIndex(feederCount) {
		if x.parts == nil || isOutdated[feeder] || x.parts[feeder].hasExpired(input, feeder) {
			outdated = append(outdated, feeder)
		}
	}
	return outdated
}

// listChanged returns the feeders with a changed record or radio link. It may repeat one.
func (x *feederIndex) listChanged(links *linkSurvey) (changed []grid.FeederIndex) {
	for feeder := range grid.FeederIndex(len(x.model.Feeders)) {
		if x.tracker.HasChanged(feeder, x.sequence) {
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

// listAffected returns the feeders whose survey may read something of changed.
//
// A survey follows supply paths and dead areas, which stay within a group of feeders that joining ties connect. From a
// dead segment it also looks across any other tie, and follows the supply path there. A change that ends a join touches
// both sides of the tie, so the present groups cover the earlier ones.
func (x *feederIndex) listAffected(changed []grid.FeederIndex) (affected []grid.FeederIndex) {
	isAffected := map[grid.FeederIndex]bool{}
	addFeeder := func(feeder grid.FeederIndex) {
		if !isAffected[feeder] {
			isAffected[feeder], affected = true, append(affected, feeder)
		}
	}
	next := 0
	completeGroups := func() {
		for ; next < len(affected); next++ {
			for _, tie := range x.ties[affected[next]] {
				if x.isJoining(tie) {
					changes.VisitFeeders(x.model, tie, addFeeder)
				}
			}
		}
	}
	for _, feeder := range changed {
		addFeeder(feeder)
	}
	completeGroups()
	for _, feeder := range affected {
		for _, tie := range x.ties[feeder] {
			for _, side := range x.model.Switches[tie].Segments {
				if x.current.IsDead(side) {
					addFeeder(x.model.Segments[side].Feeder)
				}
			}
		}
	}
	completeGroups()
	for _, feeder := range changed { // The alarm off_normal of a displaced feeder waits for the end of this one's outage.
		for _, id := range x.current.Feeder(feeder).DisplacedFeeders {
			if displaced, exists := x.model.FeederByID[id]; exists {
				addFeeder(displaced)
			}
		}
	}
	return affected
}

// isJoining reports a tie that may conduct, that a tag reaches across, or that lies within a dead area.
func (x *feederIndex) isJoining(tie grid.SwitchIndex) bool {
	device := &x.model.Switches[tie]
	return x.current.MayBeClosed(tie) || x.current.IsUnsettled(tie) || device.Kind == grid.Fuse ||
		x.current.IsDead(device.Segments[grid.From]) && x.current.IsDead(device.Segments[grid.To])
}

// listFinishedPlans returns the retained plans with a step in the detail of feeder, ascending by version.
func (x *feederIndex) listFinishedPlans(feeder grid.FeederIndex) []*statepb.Plan {
	cached, exists := x.finishedPlans[feeder]
	if !exists || x.tracker.HasChanged(feeder, cached.sequence) ||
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
