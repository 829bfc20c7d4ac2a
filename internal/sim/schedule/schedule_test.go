package schedule

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestQueueOrdersByTimeThenInsertion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue Queue[int]
	var expected, actual []int
	times := make([]time.Duration, 500)
	for index := range times {
		times[index] = time.Duration(1 + random.IntN(40))
		queue.Push(times[index], index)
		expected = append(expected, index)
	}
	slices.SortStableFunc(expected, func(a, b int) int { return cmp.Compare(times[a], times[b]) })
	if value, ok := queue.PopDue(0); ok {
		t.Fatalf("value %d is due at time 0, expected none", value)
	}
	for queue.NextDeadline() != Never {
		peeked := *queue.Peek()
		value, _ := queue.PopDue(queue.NextDeadline())
		if peeked != value {
			t.Fatalf("Peek returned %d, expected %d", peeked, value)
		}
		actual = append(actual, value)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("order is %v, expected %v", actual, expected)
	}
}
