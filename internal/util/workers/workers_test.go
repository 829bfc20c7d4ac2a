package workers

import (
	"slices"
	"sync/atomic"
	"testing"
)

func TestEachTaskRunsOnceOnAnIdleWorker(t *testing.T) {
	for _, pool := range []Pool{0, 1, 3, 64} {
		runCounts, isBusy := make([]int, 1000), make([]atomic.Bool, max(1, pool))
		pool.RunTasks(len(runCounts), func(worker, task int) {
			if isBusy[worker].Swap(true) {
				t.Errorf("pool of %d: worker %d runs two tasks at once", pool, worker)
			}
			runCounts[task]++
			isBusy[worker].Store(false)
		})
		if task := slices.IndexFunc(runCounts, func(count int) bool { return count != 1 }); task >= 0 {
			t.Errorf("pool of %d: task %d ran %d times, expected once", pool, task, runCounts[task])
		}
	}
}

func TestSelectIndexesKeepsTheOrder(t *testing.T) {
	for _, count := range []int{0, 1, rangeLength, 3*rangeLength + 1} {
		var expected []int32
		for index := int32(0); index < int32(count); index += 3 {
			expected = append(expected, index)
		}
		if selected := SelectIndexes(4, count, func(index int32) bool { return index%3 == 0 }); !slices.Equal(selected, expected) {
			t.Errorf("count %d: got %d indexes, expected the %d multiples of 3 in order", count, len(selected), len(expected))
		}
	}
}
