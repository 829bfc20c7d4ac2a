package term

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// RunOnWorkers calls run for each task below taskCount, concurrently. Each call gets a copy
// of t with its worker's own Tools, and must change nothing else that t refers to.
func (t *Term) RunOnWorkers(taskCount int, run func(own *Term, task int)) {
	if taskCount <= 1 {
		for task := range taskCount {
			run(t, task)
		}
		return
	}
	copies := t.copyForWorkers(taskCount)
	t.Workers.RunTasks(taskCount, func(worker, task int) { run(&copies[worker], task) })
}

// RunInChunks is RunOnWorkers for calls that are too short to repay a task each. A task has chunkLength of them.
func (t *Term) RunInChunks(count, chunkLength int, run func(own *Term, index int)) {
	t.RunOnWorkers((count+chunkLength-1)/chunkLength, func(own *Term, task int) {
		for index := task * chunkLength; index < min((task+1)*chunkLength, count); index++ {
			run(own, index)
		}
	})
}

// RunByFeeder is RunOnWorkers with a task for each feeder of seeds, since those often share a result. run takes the
// index of a seed, and returns the segments that its result covers. It is not called for a seed that its feeder's earlier results cover.
func (t *Term) RunByFeeder(seeds []grid.SegmentIndex, run func(own *Term, seedIndex int) []grid.SegmentIndex) {
	var groups [][]int
	groupByFeeder := map[grid.FeederIndex]int{}
	for index, seed := range seeds {
		group, exists := groupByFeeder[t.Model.Segments[seed].Feeder]
		if !exists {
			group, groups = len(groups), append(groups, nil)
			groupByFeeder[t.Model.Segments[seed].Feeder] = group
		}
		groups[group] = append(groups[group], index)
	}
	t.RunOnWorkers(len(groups), func(own *Term, task int) {
		var covered []grid.SegmentIndex
		for _, index := range groups[task] {
			if !slices.Contains(covered, seeds[index]) {
				covered = append(covered, run(own, index)...)
			}
		}
	})
}

// RunTracked is RunOnWorkers for results that the leader uses while it changes the draft. It returns what each task has
// read. A result is that of the present draft for as long as Draft.IsUnchanged holds for its reads. Of Times, a task may
// read only what SetLossTime writes, unless the caller changes none of it meanwhile.
func (t *Term) RunTracked(taskCount int, run func(own *Term, task int)) []state.ReadSet {
	reads := make([]state.ReadSet, taskCount)
	t.Draft.StartReads()
	copies := t.copyForWorkers(taskCount)
	t.Workers.RunTasks(taskCount, func(worker, task int) {
		own := &copies[worker]
		if own.Draft == t.Draft {
			own.Draft = own.readTracker.Attach(t.Draft)
		}
		run(own, task)
		reads[task] = own.readTracker.TakeReads()
	})
	return reads
}

// copyForWorkers returns a copy of t for each worker of taskCount tasks.
func (t *Term) copyForWorkers(taskCount int) []Term {
	copies := make([]Term, min(taskCount, len(t.WorkerTools)))
	for worker := range copies {
		copies[worker] = *t
		copies[worker].Tools, copies[worker].areaEstimates = t.WorkerTools[worker], nil // An estimate serves one goroutine.
	}
	return copies
}
