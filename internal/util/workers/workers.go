// Package workers runs the independent tasks of one step of a state machine on several cores.
// The caller waits for all of them, so its results depend on neither the size of the pool nor the schedule.
package workers

import (
	"sync"
	"sync/atomic"
)

// Pool is the number of goroutines, the caller's included, that run tasks. With 0 or 1, the caller runs them in order.
type Pool int

// RunTasks calls run once for each task below taskCount, and returns when all calls have.
// Concurrent calls differ in worker, which is below max(1, min(p, taskCount)).
func (p Pool) RunTasks(taskCount int, run func(worker, task int)) {
	if min(int(p), taskCount) <= 1 {
		for task := range taskCount {
			run(0, task)
		}
		return
	}
	var nextTask atomic.Int64
	var unfinished sync.WaitGroup // It counts tasks, so the caller does not wait for a goroutine that starts too late to get one.
	runWorker := func(worker int) {
		for task := int(nextTask.Add(1)) - 1; task < taskCount; task = int(nextTask.Add(1)) - 1 {
			run(worker, task)
			unfinished.Done()
		}
	}
	unfinished.Add(taskCount)
	for worker := 1; worker < min(int(p), taskCount); worker++ {
		go runWorker(worker)
	}
	runWorker(0)
	unfinished.Wait()
}

// LimitSize returns a pool of at most maxSize workers. Waking one costs about 20 µs, so each should have many times that to do.
func (p Pool) LimitSize(maxSize int) Pool { return min(p, Pool(maxSize)) }

// rangeLength is the number of indexes in one task of RunRanges.
const rangeLength = 1 << 14

// RunRanges calls run for consecutive ranges that together cover the indexes below count.
func (p Pool) RunRanges(count int, run func(start, end int)) {
	p.RunTasks((count+rangeLength-1)/rangeLength, func(_, task int) { run(task*rangeLength, min((task+1)*rangeLength, count)) })
}

// SelectElements returns, in their order, the elements of list for which matches holds.
func SelectElements[E any](p Pool, list []E, matches func(E) bool) (selected []E) {
	for _, index := range SelectIndexes(p, len(list), func(index int32) bool { return matches(list[index]) }) {
		selected = append(selected, list[index])
	}
	return selected
}

// SelectIndexes returns, in ascending order, the indexes below count for which matches holds.
func SelectIndexes[I ~int32](p Pool, count int, matches func(I) bool) (selected []I) {
	parts := make([][]I, count/rangeLength+1)
	p.RunRanges(count, func(start, end int) {
		for index := I(start); index < I(end); index++ {
			if matches(index) {
				parts[start/rangeLength] = append(parts[start/rangeLength], index)
			}
		}
	})
	for _, part := range parts {
		selected = append(selected, part...)
	}
	return selected
}
