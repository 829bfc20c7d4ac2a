package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/tools/internal/offline"
)

// The median delays under the reference conditions.
const (
	openTime  = 100 * time.Millisecond
	closeTime = 400 * time.Millisecond
	roundTrip = 140 * time.Millisecond
	// peerDelay runs from a trip to the start of the opens that isolate its fault.
	peerDelay   = 60 * time.Millisecond
	tick        = 20 * time.Millisecond
	maxDuration = 10 * time.Minute
)

// move is a step that has started.
type move struct {
	plan.Step
	end       time.Duration
	isDone    bool
	hasFailed bool
	// tested is the set that a failed line test reached.
	tested []grid.SegmentIndex
}

// outage is one case. It implements plan.View, in which the moves that have not been read back count as done.
type outage struct {
	*offline.Network
	planner *plan.Planner
	total   *statistics
	now     time.Duration
	// affected lists the segments that ever lost supply, and lossTimes when they last did.
	affected, hidden []grid.SegmentIndex
	lossTimes        map[grid.SegmentIndex]time.Duration
	failedTests      []plan.FailedTest
	isDeadClosed     map[grid.SwitchIndex]bool

	result plan.Result
	// started has the move of each step of result, or nil. unread lists the moves that have not been read back.
	started, unread []*move
	// replanTime is when the report of the latest trip arrives.
	replanTime time.Duration
}

// playCase adds one case to total, and returns network to its normal state.
func playCase(network *offline.Network, planner *plan.Planner, total *statistics, random *rand.Rand, fault grid.SegmentIndex) error {
	o := &outage{Network: network, planner: planner, total: total, lossTimes: map[grid.SegmentIndex]time.Duration{}, isDeadClosed: map[grid.SwitchIndex]bool{}}
	o.tripFault(fault)
	o.hidden = slices.DeleteFunc(slices.Clone(o.affected), func(segment grid.SegmentIndex) bool { return random.Float64() >= *hiddenShare && segment != fault })
	total.informedWeight += planner.Plan(informedView{o}, o.affected, plan.Options{PeakScale: 1}).RestoredWeight
	total.restoredWeight += o.sumDeadWeight()
	for ; len(o.unread) > 0 || o.now <= o.replanTime; o.now += tick {
		if o.now > maxDuration {
			return fmt.Errorf("switching has not ended after %v", maxDuration)
		}
		for _, m := range o.unread {
			if !m.isDone && m.end <= o.now {
				if err := o.finishMove(m); err != nil {
					return err
				}
			}
		}
		if o.readMoves() && o.now > o.replanTime || o.now == o.replanTime {
			o.makePlan()
		}
		o.startSteps()
	}
	total.restoredWeight -= o.sumDeadWeight()
	o.restoreNormalState()
	return nil
}

// informedView knows the hidden faults.
type informedView struct{ *outage }

func (v informedView) CanEnergize(segment grid.SegmentIndex) bool {
	return !slices.Contains(v.hidden, segment)
}

func (o *outage) sumDeadWeight() (weight float64) {
	for _, segment := range o.affected {
		if !o.IsLive(segment) {
			weight += o.Model.Segments[segment].Weight
		}
	}
	return weight
}

func (o *outage) restoreNormalState() {
	for _, isClosed := range []bool{false, true} {
		for _, segment := range o.affected {
			o.Located[segment] = false
			for _, index := range o.Model.Segments[segment].Switches {
				if o.Model.Switches[index].NormallyOpen != isClosed {
					o.MoveSwitch(index, isClosed)
				}
			}
		}
	}
}

// tripFault trips the protection above a fault, which shows it, and starts the opens around it.
func (o *outage) tripFault(fault grid.SegmentIndex) {
	for _, segment := range o.TripProtection(fault) {
		if !slices.Contains(o.affected, segment) {
			o.affected = append(o.affected, segment)
		}
		if _, isWaiting := o.lossTimes[segment]; !isWaiting {
			o.lossTimes[segment] = o.now
		}
	}
	o.total.operationCount++
	o.locateFault(fault)
	for _, index := range o.Model.Segments[fault].Switches {
		if o.Closed[index] && o.CanOpen(index) {
			o.unread = append(o.unread, &move{Step: plan.Step{Switch: index}, end: o.now + peerDelay + o.Model.Switches[index].GetOpenTime(openTime)})
		}
	}
	o.result, o.replanTime = plan.Result{}, o.now+roundTrip
}

func (o *outage) locateFault(fault grid.SegmentIndex) {
	o.Located[fault] = true
	o.failedTests = slices.DeleteFunc(o.failedTests, func(test plan.FailedTest) bool { return slices.Contains(test.Certain, fault) })
}

// listPickup returns the segments that closed switches join to the dead sides of a switch.
func (o *outage) listPickup(index grid.SwitchIndex) (segments []grid.SegmentIndex, deadSideCount int) {
	for _, side := range o.Model.Switches[index].Segments {
		if !o.IsLive(side) {
			deadSideCount++
			o.VisitTree(side, index, func(segment grid.SegmentIndex, _ grid.SwitchIndex) { segments = append(segments, segment) })
		}
	}
	return segments, deadSideCount
}

// finishMove moves the contacts, unless an interlock or a line test stops them. A repeated test is an error.
func (o *outage) finishMove(m *move) error {
	m.isDone = true
	pickup, deadSideCount := o.listPickup(m.Switch)
	faultIndex := slices.IndexFunc(pickup, func(segment grid.SegmentIndex) bool { return slices.Contains(o.hidden, segment) })
	isEnergizing := m.Close && !m.Dead
	m.hasFailed = isEnergizing && (deadSideCount != 1 || faultIndex >= 0)
	if *printsMoves {
		fmt.Printf("%v: %+v beside %d dead segments; failed %t\n", o.now, m.Step, len(pickup), m.hasFailed)
	}
	switch {
	case isEnergizing && deadSideCount != 1:
		return nil
	case m.hasFailed && o.Model.Switches[m.Switch].LineTest:
		m.tested = pickup
		o.total.failedCount++
		for _, test := range o.failedTests {
			if !slices.ContainsFunc(test.Certain, func(segment grid.SegmentIndex) bool { return !slices.Contains(pickup, segment) }) {
				return fmt.Errorf("switch %s repeats a failed line test", o.Model.Switches[m.Switch].ID)
			}
		}
		return nil
	}
	o.total.operationCount++
	o.isDeadClosed[m.Switch] = m.Dead
	o.MoveSwitch(m.Switch, m.Close)
	if m.hasFailed {
		o.total.energizedCount++
		o.tripFault(pickup[faultIndex])
	}
	for _, segment := range pickup {
		if o.IsLive(segment) {
			seconds := (o.now - o.lossTimes[segment]).Seconds()
			if o.total.restoreTimes = append(o.total.restoreTimes, seconds); len(o.hidden) > 1 {
				o.total.delayedTimes = append(o.total.delayedTimes, seconds)
			}
			delete(o.lossTimes, segment)
			delete(o.isDeadClosed, o.Supply[segment])
		}
	}
	return nil
}

// readMoves removes the moves whose results have arrived, and reports whether a new plan is due.
func (o *outage) readMoves() (isPlanDue bool) {
	o.unread = slices.DeleteFunc(o.unread, func(m *move) bool {
		if m.end+roundTrip > o.now {
			return false
		}
		if len(m.tested) == 1 {
			o.locateFault(m.tested[0])
		} else if m.tested != nil {
			o.failedTests = append(o.failedTests, plan.FailedTest{Certain: m.tested, Possible: m.tested})
		}
		isPlanDue = isPlanDue || m.hasFailed || *alwaysReplans
		return true
	})
	return isPlanDue
}

func (o *outage) findUnread(index grid.SwitchIndex) *move {
	for _, m := range o.unread {
		if m.Switch == index {
			return m
		}
	}
	return nil
}

func (o *outage) IsClosed(index grid.SwitchIndex) bool {
	if m := o.findUnread(index); m != nil {
		return m.Close
	}
	return o.Closed[index]
}

func (o *outage) CanOpen(index grid.SwitchIndex) bool {
	return o.Network.CanOpen(index) && o.findUnread(index) == nil
}

func (o *outage) CanClose(index grid.SwitchIndex) bool { return o.CanOpen(index) }

func (o *outage) getRemainingTime(index grid.SwitchIndex) time.Duration {
	if m := o.findUnread(index); m != nil {
		return m.end + roundTrip - o.now
	}
	return 0
}

func (o *outage) makePlan() {
	options := plan.Options{PeakScale: 1, IsClosing: func(index grid.SwitchIndex) bool { return o.findUnread(index) != nil }}
	if *equalSections > 0 {
		o.cutEqualSections(*equalSections)
	} else {
		options.Conditions = &plan.Conditions{
			OpenTime: openTime, CloseTime: closeTime, RoundTrip: roundTrip, SupplyDelay: *supplyDelay,
			FailedTests: o.failedTests, EliminatesSuspects: *eliminates, GetRemainingTime: o.getRemainingTime,
			GetFaultProbability: func(grid.SegmentIndex) float64 { return *assumedShare },
			CanCloseDead:        func(grid.SwitchIndex) bool { return *closesDead },
			IsDeadClosed:        func(index grid.SwitchIndex) bool { return o.isDeadClosed[index] },
		}
	}
	start := time.Now()
	o.result = o.planner.Plan(o, o.affected, options)
	if len(o.result.Steps) > 0 {
		o.total.planCount, o.total.planTime = o.total.planCount+1, o.total.planTime+time.Since(start)
	}
	o.started = make([]*move, len(o.result.Steps))
}

// startSteps starts each step whose prerequisites are done, unless an earlier plan's move could still change what it closes onto.
func (o *outage) startSteps() {
	for i, step := range o.result.Steps {
		if o.started[i] == nil && !slices.ContainsFunc(o.result.Prerequisites[i], func(earlier int) bool {
			return o.started[earlier] == nil || !o.started[earlier].isDone || o.started[earlier].hasFailed
		}) && (!step.Close || o.canStartClose(step)) {
			o.started[i] = o.startMove(step)
		}
	}
}

func (o *outage) startMove(step plan.Step) *move {
	sw := &o.Model.Switches[step.Switch]
	m := &move{Step: step, end: o.now + sw.GetOpenTime(openTime)}
	if step.Close {
		m.end = o.now + sw.GetCloseTime(closeTime)
	}
	o.unread, o.isDeadClosed[step.Switch] = append(o.unread, m), step.Dead
	return m
}

func (o *outage) canStartClose(step plan.Step) bool {
	pickup, deadSideCount := o.listPickup(step.Switch)
	if step.Dead != (deadSideCount == 2) {
		return false
	}
	for _, side := range o.Model.Switches[step.Switch].Segments {
		for ; o.Supply[side] != grid.None; side = o.Model.Switches[o.Supply[side]].Across(side) {
			if m := o.findUnread(o.Supply[side]); m != nil && m.end+*supplyDelay > o.now {
				return false
			}
		}
	}
	return !slices.ContainsFunc(o.unread, func(m *move) bool {
		sides := o.Model.Switches[m.Switch].Segments
		return slices.Contains(pickup, sides[grid.From]) || slices.Contains(pickup, sides[grid.To])
	})
}
