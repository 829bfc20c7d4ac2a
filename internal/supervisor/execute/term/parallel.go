package term

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// RunOnWorkers calls run for each task below taskCount, concurrently. Each call gets a copy
// of t with its worker's own Tools, and must change nothing else that t refers to.
func (t *Term) RunOnWorkers(taskCount int, run func(own *Term, task int)) {
	if taskCount == 1 {
		run(t, 0)
		return
	}
	copies := make([]Term, min(taskCount, len(t.WorkerTools)))
	for worker := range copies {
		copies[worker] = *t
		copies[worker].Tools = t.WorkerTools[worker]
	}
	t.Workers.RunTasks(taskCount, func(worker, task int) { run(&copies[worker], task) })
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
