package schedule

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"
)

func TestQueueMatchesASortedList(t *testing.T) {
	// The delays give equal times, full slots, sparse slots, and times beyond the wheel's span.
	maxDelays := []time.Duration{5, time.Millisecond, 50 * time.Millisecond, 3 * time.Second, time.Minute}
	type timer struct {
		at time.Duration
		id int
	}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		var queue Queue[int]
		var expected []timer
		now, id := -time.Second, 0
		for range 30 {
			maxDelay := maxDelays[random.IntN(len(maxDelays))]
			for range random.IntN(4 * minWheelEntries) {
				id++
				at := now - 1 + time.Duration(random.Int64N(int64(maxDelay)))
				queue.Push(at, id)
				expected = slices.Insert(expected, sort.Search(len(expected), func(i int) bool { return expected[i].at > at }), timer{at, id})
			}
			for range min(random.IntN(5*minWheelEntries), len(expected)) {
				now = queue.NextDeadline()
				if value, ok := queue.PopDue(now - 1); ok {
					t.Fatalf("seed %d: value %d is due before the deadline %v", seed, value, now)
				}
				if value, _ := queue.PopDue(now); (timer{now, value}) != expected[0] {
					t.Fatalf("seed %d: popped %v, expected %v", seed, timer{now, value}, expected[0])
				}
				expected = expected[1:]
			}
			if isEmpty := queue.NextDeadline() == Never; isEmpty != (len(expected) == 0) {
				t.Fatalf("seed %d: the deadline is %v with %d values", seed, queue.NextDeadline(), len(expected))
			}
		}
	}
}

func TestLongPeriodicQueuePredictsItsValues(t *testing.T) {
	const timerCount, spacing = 1000, 100 * time.Microsecond
	var queue Queue[int]
	for index := range 3 * timerCount {
		now := time.Duration(index) * spacing
		queue.PopDue(now)
		queue.Push(now+timerCount*spacing, index)
	}
	for skipCount := range MaxSkipCount + 1 {
		if value, expected := queue.PredictValue(skipCount), 2*timerCount+skipCount; value == nil || *value != expected {
			t.Errorf("PredictValue(%d) is not %d", skipCount, expected)
		}
	}
}
