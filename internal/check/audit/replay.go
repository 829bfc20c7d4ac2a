package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/schedule"
)

// replay rebuilds the plant's state from the trace, one moment at a time. It
// checks promises 1, 2, 3 and 5 and the time limits, and takes the measures.
type replay struct {
	// badIndicators lists the marks of indicators as bad that operators have sent so far.
	badIndicators []indicatorMark

	*runData
	now      time.Duration
	segments []segmentState
	switches []switchState
	timers   schedule.Queue[func()]

	faults  []*fault // in order of their start
	trips   []*trip  // in order of time
	outages []*outage
	// sequenceStates is in order of the first trips.
	sequenceStates []*sequenceState
	// longestFirstDeadTime is that of the devices of sequenceStates.
	longestFirstDeadTime time.Duration
	// isSelected accepts the outages whose blocking this replay measures, with their undecidability if findsUndecidable.
	isSelected                     outageSelector
	findsUndecidable, skipsRatings bool
	// isInformed: the replay's search is told every fault, and has no doubt. What it leaves unblocked is avoidable.
	isInformed bool
	// manualMoves is in order of time. recentMoves omits some that were reported long ago.
	manualMoves, recentMoves []*manualMove
	// operatorRequests lists each switch's operate_switch events that no move has been matched to.
	operatorRequests map[grid.SwitchIndex][]int
	// personMoves holds the moves so far that were made by hand or at an operator's request.
	personMoves map[*trace.Record]bool
	approvals   []*approval
	// announcedSwitches marks the switches with no controller that have had a mark or an order, if findsUndecidable.
	announcedSwitches map[grid.SwitchIndex]bool
	// refusedPlans holds the ids of the plans that operators have aborted or rejected.
	refusedPlans []string
	// inDoubtBySource lists the switches that have been in doubt beside each source's island.
	inDoubtBySource [][]grid.SwitchIndex
	// switchedFeeders marks the feeders to which a command or the return of a source has ever added load.
	switchedFeeders []bool
	// commandedSources marks the sources to which a commanded close has added load, live or dead.
	commandedSources []bool
	// coldLoadCheckedAt holds, by source, the last time at which a cold load ended on its island.
	coldLoadCheckedAt []time.Duration
	liveSourceCount   int
	// awaitingSource holds the segments that were evaluated while liveSourceCount was 0.
	awaitingSource []grid.SegmentIndex
	// pausedUntil is the time before which notified segments are not evaluated, or -forever.
	pausedUntil time.Duration
	// isLightLoadLimiting: less load can break a limit.
	isLightLoadLimiting bool

	watchers      watchers
	pathCaches    []pathCache // by source
	solver        *powerflow.Solver
	normalExcess  map[normalKey]map[element]float64
	componentMark int
	// collectedCount sums the results of collectSegments. It measures the replay's work.
	collectedCount int
}

type segmentState struct {
	// supplier is the feeder that supplies the segment, or None if it is dead or a source's.
	supplier grid.FeederIndex
	live     bool
	// parent is the switch toward the source. A dead segment keeps its last one.
	parent        grid.SwitchIndex
	energizedAt   time.Duration
	componentMark int
	// lastDependent is the latest cached path that has listed the segment as a dependency.
	lastDependent *cachedPath
	// supplyingMoves are the unreported closes by hand through which the segment was last energized.
	supplyingMoves []*manualMove
	episodes       []*episode
	// loopTrip is the last trip that left the segment with a second supply, or nil.
	loopTrip *trip
	// failedTests holds those whose first segment this is.
	failedTests []*failedTest

	outage     *outage // nil while live
	lostSupply bool
	// lastSource supplied the segment until its latest outage.
	lastSource grid.SourceIndex
	// suspendedHold is the hold of a plan that was aborted before the report of its close. It may apply if that supply trips at once.
	suspendedHold *hold
	coldLoads     []coldLoad
	// recloseDeadTime is 0, except during a load flow in which the segment has the cold load of a later reclose.
	recloseDeadTime time.Duration
	// loadChanges indexes the load_change failures that affect the segment.
	loadChanges []int

	// faults holds those that are present, or gone without a repair or re-energization.
	faults []*fault
	// repairPending: a repair was made while the segment held another fault.
	repairPending bool
	// clearedAt is when the segment was last repaired, or re-energized after a fault.
	clearedAt time.Duration
	// repairedAt is the time of the last repair, and repairReportedAt that of the last report of one.
	repairedAt, repairReportedAt time.Duration
	// reportSentAt is when an operator last sent a repair report, or 0.
	reportSentAt time.Duration
	// faultFoundAt is when a crew last repaired a fault that was still present.
	faultFoundAt time.Duration
	// reportsInFlight holds the reports that have been sent and need not have taken effect yet, in the order of their acknowledgements.
	reportsInFlight []*write
	// repairTimes holds the times of all repairs and reports.
	repairTimes    []time.Duration
	openOrderCount int
}

type switchState struct {
	closed    bool
	movedAt   time.Duration
	hasEpoch  bool
	lastEpoch uint64
	// manualMove is the last move, if that was by hand.
	manualMove *manualMove
	// hold is nil unless a person opened the switch.
	hold *hold
	// isMarkedOpen: the latest mark of its position says so.
	isMarkedOpen bool
	markedAt     time.Duration
	// releaseSentAt is when the latest accepted release of a segment beside the switch was sent, or 0.
	releaseSentAt time.Duration
	// isReportedOpen: the switch is a fuse, and the supervisor has accepted a report that it is open.
	isReportedOpen bool
	isDeadClosed   bool
	// connectedFaults holds the faults that the last move energized or joined, if that was a commanded close.
	connectedFaults []*fault
	// shots holds those that have passed the switch since it last opened, if it has a start interlock.
	shots            []shot
	isRecloseBlocked bool
	// sequence is the latest one, or nil.
	sequence *sequenceState
	// isLoadExempt: promise 3 does not cover the load that the last close added.
	isLoadExempt bool
	// isReturnExempt: promise 3 does not cover the load that the return of a source supplied through this breaker.
	isReturnExempt bool
	isOperable     bool
	// inDoubt: the switch became inoperable beside a dead segment, and still is.
	inDoubt bool
}

func newReplay(d *runData) *replay {
	r := &replay{
		runData:             d,
		segments:            make([]segmentState, len(d.model.Segments)),
		switches:            make([]switchState, len(d.model.Switches)),
		operatorRequests:    map[grid.SwitchIndex][]int{},
		personMoves:         map[*trace.Record]bool{},
		announcedSwitches:   map[grid.SwitchIndex]bool{},
		coldLoadCheckedAt:   make([]time.Duration, len(d.model.Sources)),
		isLightLoadLimiting: canReverseFlow(d.model) || canApproachMaxVoltage(d.model),
		switchedFeeders:     make([]bool, len(d.model.Feeders)),
		commandedSources:    make([]bool, len(d.model.Sources)),
		inDoubtBySource:     make([][]grid.SwitchIndex, len(d.model.Sources)),
		watchers:            newWatchers(d.model),
		pathCaches:          make([]pathCache, len(d.model.Sources)),
		liveSourceCount:     len(d.model.Sources),
		pausedUntil:         -forever,
		solver:              powerflow.NewSolver(d.model),
		normalExcess:        map[normalKey]map[element]float64{},
	}
	for index := range r.switches {
		r.switches[index] = switchState{closed: !d.model.Switches[index].NormallyOpen, movedAt: -forever, isOperable: d.model.Switches[index].Remote}
	}
	for index := range r.segments {
		r.segments[index] = segmentState{
			supplier: grid.None, parent: grid.None, live: true,
			energizedAt: -forever, clearedAt: -forever, repairedAt: -forever, repairReportedAt: -forever,
			faultFoundAt: -forever,
		}
	}
	for index := range d.model.Feeders {
		if breaker := d.model.Feeders[index].Breaker; r.switches[breaker].closed {
			r.assignSupplier(breaker)
		}
	}
	r.scheduleTimeline()
	return r
}

// scheduleTimeline sets a timer for every change that no plant record announces.
func (r *replay) scheduleTimeline() {
	for index, c := range r.timeline.switches {
		for _, period := range slices.Concat(c.inoperable, c.noUplink) {
			r.setTimer(period.start, func() { r.updateOperability(grid.SwitchIndex(index)) })
			r.setTimer(period.end, func() { r.updateOperability(grid.SwitchIndex(index)) })
		}
	}
	profile := r.scenario.Load.Profile
	for i := 1; i < len(profile); i++ {
		r.setTimer(scenario.Seconds(profile[i].AtS), func() {
			r.checkForecastStep(profile[i-1].Scale, profile[i].Scale)
			r.notifyAll()
		})
	}
	r.scheduleLoadChanges()
	r.scheduleRepairs()
	r.scheduleOperations()
	r.scheduleMarks()
	r.scheduleTags()
	r.scheduleOrders()
}

func (r *replay) playRecords() {
	for next := 0; next < len(r.records); {
		r.now = min(r.records[next].T, r.timers.NextDeadline())
		for ; next < len(r.records) && r.records[next].T == r.now; next++ {
			r.handleRecord(&r.records[next])
		}
		for handle, isDue := r.timers.PopDue(r.now); isDue; handle, isDue = r.timers.PopDue(r.now) {
			handle()
		}
		r.evaluateNotified()
	}
	for _, o := range r.outages {
		if o.restoredBy == nil {
			r.watchers.enqueue(o.segment)
		}
	}
	r.evaluateNotified()
}

func (r *replay) handleRecord(record *trace.Record) {
	switch record.Type {
	case trace.TypeFault:
		r.handleFault(record)
	case trace.TypeFaultCleared:
		r.handleFaultCleared(record)
	case trace.TypeSwitch:
		r.handleMove(record)
	case trace.TypeLockout:
		r.handleLockout(record)
	case trace.TypeSource:
		r.handleSource(record)
	case trace.TypeLineTestFailed:
		r.handleFailedTest(record)
	case trace.TypeCloseRefused:
		r.checkEpoch(r.model.SwitchByID[record.Switch], record)
	case trace.TypeTagConfirmed, trace.TypeTagReleased:
		r.handleTagRecord(record)
	case trace.TypeRecloseBlock:
		r.handleRecloseBlock(record)
	case trace.TypeRepairReported:
		r.handleRepairReport(r.model.GetSegmentOfBus(record.Bus), r.now)
	case trace.TypeTagLost:
		r.summary.addViolation(CloseOntoFault, record.T, []string{record.Bus}, "the confirmed tag on bus %q was lost", record.Bus)
	}
}

func (r *replay) isOperable(index grid.SwitchIndex) bool { return r.switches[index].isOperable }

// updateOperability follows a change in the switch's conditions.
func (r *replay) updateOperability(index grid.SwitchIndex) {
	state, isOperable := &r.switches[index], !r.timeline.switches[index].inoperable.contains(r.now)
	state.inDoubt = !r.isInformed && !isOperable && (state.inDoubt || (state.isOperable && r.countLiveSides(index) < 2))
	state.isOperable = isOperable
	r.trackDoubt(index)
	r.notifySwitch(index)
}

// trackDoubt lists a switch that is in doubt under the sources that now supply its sides.
func (r *replay) trackDoubt(index grid.SwitchIndex) {
	if !r.switches[index].inDoubt {
		return
	}
	for _, side := range r.model.Switches[index].Segments {
		if source := r.getSupplyingSource(side); source != grid.None {
			r.inDoubtBySource[source] = appendUnique(r.inDoubtBySource[source], index)
		}
	}
	r.notifySwitch(index)
}

// setTimer calls handle at time due, after the records of that moment.
func (r *replay) setTimer(due time.Duration, handle func()) {
	if due > -forever && due <= r.end {
		r.timers.Push(due, handle)
	}
}
