package audit

import (
	"runtime/debug"
	"slices"
	"sync"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/schedule"
)

// The shard count follows from the trace alone, so that the result does not depend on the machine.
const (
	faultsPerShard = 2000
	maxShardCount  = 6
	// In a widespread loss of sources, each replay also holds an outage for most segments.
	widespreadShardCount = 4
)

// Each replay has tables for the whole model. From largeSwitchCount on, they fill so much of a
// machine that garbage is collected when the heap has grown by largeGCPercent.
const (
	largeSwitchCount = 500_000
	largeGCPercent   = 30
)

// outageSelector selects outages by their index in replay.outages, which is the same in every replay of a trace.
type outageSelector func(index int, segment grid.SegmentIndex) bool

func countShards(d *runData) int {
	if d.isWidespreadLoss {
		return widespreadShardCount
	}
	return min(1+d.summary.Faults/faultsPerShard, maxShardCount)
}

// playShards replays the trace, and returns the replay with every outage measured. Path searches take
// nearly all the time, so shardCount concurrent replays each make those of one range of segments.
func playShards(d *runData, shardCount int) *replay {
	if len(d.model.Switches) >= largeSwitchCount {
		defer debug.SetGCPercent(debug.SetGCPercent(largeGCPercent))
	}
	replays := make([]*replay, shardCount)
	getShard := func(segment grid.SegmentIndex) int { return int(segment) * shardCount / len(d.model.Segments) }
	avoidableMinutes := make([]float64, shardCount)
	var workers sync.WaitGroup
	for shard := range replays {
		isSelected := func(_ int, segment grid.SegmentIndex) bool { return getShard(segment) == shard }
		workers.Go(func() { replays[shard] = playShard(d, isSelected, shard == 0) })
		workers.Go(func() { avoidableMinutes[shard] = measureAvoidableMinutes(d, isSelected) })
	}
	workers.Wait()
	for _, minutes := range avoidableMinutes {
		d.summary.AvoidableCustomerMinutes += minutes
	}
	first := replays[0]
	for _, r := range replays[1:] {
		d.summary.SearchesAbandoned += r.summary.SearchesAbandoned
	}
	for i, o := range first.outages {
		*o = *replays[getShard(o.segment)].outages[i]
	}
	return first
}

// playShard measures the selected outages. Only the first shard reports violations, and keeps its final state.
func playShard(d *runData, isSelected outageSelector, isFirst bool) *replay {
	create := newMeasuringReplay
	if isFirst {
		create = newReplay
	}
	r := create(d)
	r.isSelected = isSelected
	r.playRecords()
	// The second replay needs the memory.
	r.watchers, r.pathCaches, r.timers = watchers{}, nil, schedule.Queue[func()]{}
	if !isFirst {
		r.segments, r.switches = nil, nil
	}
	r.measureUndecidable()
	return r
}

// newMeasuringReplay returns a replay that changes nothing in d, and whose violations are discarded.
func newMeasuringReplay(d *runData) *replay {
	data := *d
	data.summary = &Summary{}
	data.timeline = buildTimeline(&data)
	r := newReplay(&data)
	r.skipsRatings = true
	return r
}

// measureAvoidableMinutes returns the customer-minutes of the selected outages in which an informed
// search finds a path.
func measureAvoidableMinutes(d *runData, isSelected outageSelector) (minutes float64) {
	r := newMeasuringReplay(d)
	r.isInformed = true
	r.isSelected = func(index int, segment grid.SegmentIndex) bool {
		return d.model.Segments[segment].Customers > 0 && isSelected(index, segment)
	}
	r.playRecords()
	for _, o := range r.outages {
		if o.isEvaluated {
			minutes += float64(d.model.Segments[o.segment].Customers) * o.unblocked.Minutes()
		}
	}
	return minutes
}

// measureUndecidable replays the trace a second time, for the selected outages that
// are late or stranded, and fills in their undecidability. Most runs have none.
func (r *replay) measureUndecidable() {
	isCandidate := func(o *outage) bool {
		limit, _ := r.getRestorationLimit(o)
		return o.isEvaluated && ((o.isMeasured && o.unblocked > limit) || (o.restoredBy == nil && o.blockedBy == ""))
	}
	if !slices.ContainsFunc(r.outages, isCandidate) {
		return
	}
	second := newMeasuringReplay(r.runData)
	second.isSelected = func(index int, _ grid.SegmentIndex) bool { return isCandidate(r.outages[index]) }
	second.findsUndecidable = true
	second.playRecords()
	r.summary.SearchesAbandoned += second.summary.SearchesAbandoned
	for i, o := range r.outages {
		o.undecidability = second.outages[i].undecidability
	}
}
