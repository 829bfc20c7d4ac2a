package bench

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/schedule"
)

// Floor compares one sample with the fastest switching that could have restored its segment.
type Floor struct {
	// RestoreS is the least restore_s at median delays, for a supervisor that knows
	// every fault and meets no rating and no inoperable switch.
	RestoreS float64 `json:"restore_s"`
	// LeastCloseCount is the number of closes in series in that switching.
	LeastCloseCount int `json:"least_closes"`
	// CloseCount is the number of switches on the restored supply path that closed during the wait.
	CloseCount int `json:"closes"`
}

// floorReplay follows the positions and the faults through a trace.
type floorReplay struct {
	model       *grid.Model
	played      *scenario.Scenario
	pending     []trace.Record
	isClosed    []bool
	movedT      []float64 // by switch
	faultCounts []int     // by segment; a lost source counts as a fault on its bus
}

func newFloorReplay(model *grid.Model, played *scenario.Scenario, records []trace.Record) *floorReplay {
	r := &floorReplay{
		model: model, played: played, pending: records, isClosed: make([]bool, len(model.Switches)),
		movedT: make([]float64, len(model.Switches)), faultCounts: make([]int, len(model.Segments)),
	}
	for index := range model.Switches {
		r.isClosed[index] = !model.Switches[index].NormallyOpen
	}
	return r
}

// assignFloors sets the Floor of every sample.
func assignFloors(model *grid.Model, played *scenario.Scenario, records []trace.Record, samples []Sample) {
	r := newFloorReplay(model, played, records)
	type visit struct {
		t   float64
		run func()
	}
	var visits []visit
	deadTimes := indexDeadTimes(model, records)
	for index := range samples {
		sample := &samples[index]
		sequenceS := sample.RestoreS - sample.RestoreFromLockoutS // No supervisor can shorten reclosing.
		segment, startT := model.GetSegmentOfBus(sample.Segment), sample.LossT+sample.BlockedS+sequenceS
		// A sample can beat the median delays, and a blocked spell can hide part of a travel.
		sample.Floor.RestoreS = sample.RestoreS
		if dead, exists := deadTimes[sample.LossT]; exists && dead.startT < sample.LossT+sequenceS && sample.BlockedS == 0 {
			visits = append(visits, visit{dead.startT, func() {
				pickupS := dead.startT - sample.LossT + r.getDeadTimePickup(segment, dead.recloser)
				sample.Floor.RestoreS = min(sample.Floor.RestoreS, pickupS)
			}})
		}
		visits = append(visits, visit{startT, func() {
			closingS, closeCount := r.findFastestPath(segment)
			sample.Floor.RestoreS = min(sequenceS+r.getIsolationTime(segment)+closingS, sample.Floor.RestoreS)
			sample.Floor.LeastCloseCount = closeCount
		}}, visit{sample.EndT, func() { sample.Floor.CloseCount = r.countCloses(segment, startT) }})
	}
	slices.SortFunc(visits, func(a, b visit) int { return cmp.Compare(a.t, b.t) })
	for _, v := range visits {
		r.applyRecords(v.t)
		v.run()
	}
}

// applyRecords applies the pending records up to and including untilT.
func (r *floorReplay) applyRecords(untilT float64) {
	for ; len(r.pending) > 0 && r.pending[0].T.Seconds() <= untilT; r.pending = r.pending[1:] {
		switch record := &r.pending[0]; record.Type {
		case trace.TypeSwitch:
			index := r.model.SwitchByID[record.Switch]
			r.isClosed[index], r.movedT[index] = record.Position == trace.Closed, record.T.Seconds()
		case trace.TypeFault:
			r.faultCounts[r.model.GetSegmentOfBus(record.Bus)]++
		case trace.TypeFaultCleared:
			r.faultCounts[r.model.GetSegmentOfBus(record.Bus)]--
		case trace.TypeSource:
			segment := r.model.Sources[r.model.SourceByID[record.Source]].Segment
			if r.faultCounts[segment] = 0; !record.Live {
				r.faultCounts[segment] = 1
			}
		}
	}
}

// findFastestPath returns the time and the number of the closes in series that
// join start to a source soonest, past no fault. Both are 0 if there is no path.
func (r *floorReplay) findFastestPath(start grid.SegmentIndex) (seconds float64, closeCount int) {
	type step struct {
		segment    grid.SegmentIndex
		closeCount int
	}
	closeTime, senseTime := scenario.Milliseconds(r.played.Switching.CloseMS), scenario.Milliseconds(r.played.Switching.SenseMS/2)
	var queue schedule.Queue[step]
	isReached := map[grid.SegmentIndex]bool{}
	for queue.Push(0, step{segment: start}); queue.NextDeadline() != schedule.Never; {
		elapsed := queue.NextDeadline()
		next, _ := queue.PopDue(elapsed)
		if isReached[next.segment] || r.faultCounts[next.segment] > 0 {
			continue
		}
		if r.model.Segments[next.segment].Source != grid.None {
			return max(elapsed-senseTime, 0).Seconds(), next.closeCount // the last close need not be sensed
		}
		isReached[next.segment] = true
		for _, index := range r.model.Segments[next.segment].Switches {
			if s := &r.model.Switches[index]; r.isClosed[index] {
				queue.Push(elapsed, step{s.Across(next.segment), next.closeCount})
			} else if s.Remote {
				queue.Push(elapsed+s.GetCloseTime(closeTime)+senseTime, step{s.Across(next.segment), next.closeCount + 1})
			}
		}
	}
	return 0, 0
}

// foldClosedPaths returns a value for each segment that closed switches join to
// start: initial, extended by each switch on the path. A path ends at a source.
func (r *floorReplay) foldClosedPaths(start grid.SegmentIndex, initial float64, extend func(float64, grid.SwitchIndex) float64) map[grid.SegmentIndex]float64 {
	values := map[grid.SegmentIndex]float64{start: initial}
	for queue := []grid.SegmentIndex{start}; len(queue) > 0; queue = queue[1:] {
		segment := &r.model.Segments[queue[0]]
		for _, index := range segment.Switches {
			across := r.model.Switches[index].Across(queue[0])
			if _, isReached := values[across]; !isReached && r.isClosed[index] && segment.Source == grid.None {
				values[across], queue = extend(values[queue[0]], index), append(queue, across)
			}
		}
	}
	return values
}

// getIsolationTime returns the seconds before the first close can start: the open that
// separates start from the faults joined to it, with a sensing delay and a peer hop on each side.
func (r *floorReplay) getIsolationTime(start grid.SegmentIndex) (seconds float64) {
	openTime := scenario.Milliseconds(r.played.Switching.OpenMS)
	for segment, openS := range r.foldClosedPaths(start, math.Inf(1), func(fastestS float64, index grid.SwitchIndex) float64 {
		if !r.model.Switches[index].Remote {
			return fastestS
		}
		return min(fastestS, r.model.Switches[index].GetOpenTime(openTime).Seconds())
	}) {
		if r.faultCounts[segment] > 0 && !math.IsInf(openS, 1) {
			seconds = max(seconds, openS+(r.played.Switching.SenseMS+2*r.played.Radio.PeerMS.Median)/1000)
		}
	}
	return seconds
}

// countCloses returns how many switches on the supply path of start have closed after sinceT.
func (r *floorReplay) countCloses(start grid.SegmentIndex, sinceT float64) (closeCount int) {
	for segment, count := range r.foldClosedPaths(start, 0, func(count float64, index grid.SwitchIndex) float64 {
		if r.movedT[index] > sinceT {
			return count + 1
		}
		return count
	}) {
		if r.model.Segments[segment].Source != grid.None {
			closeCount = max(closeCount, int(count))
		}
	}
	return closeCount
}
