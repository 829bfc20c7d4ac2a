package term

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTimerQueuePopsByDueTimeAndSequence(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue timerQueue[int32]
	var expected []timer[int32]
	for sequence := range uint64(20_000) {
		// Phases of growth and of shrinking alternate, and most due times ascend.
		if pushCount := 7 - 4*int(sequence/2000%2); len(expected) == 0 || random.IntN(10) < pushCount {
			added := timer[int32]{due: time.Duration(sequence/50) + time.Duration(random.IntN(2)*random.IntN(40)),
				sequence: sequence}
			index := slices.IndexFunc(expected, func(other timer[int32]) bool { return other.due > added.due })
			if index < 0 {
				index = len(expected)
			}
			queue.pushTimer(added)
			expected = slices.Insert(expected, index, added)
			continue
		}
		first := *queue.peekTimer()
		if popped := queue.popTimer(); first != expected[0] || popped != first {
			t.Fatalf("peekTimer and popTimer return %v and %v, expected %v", first, popped, expected[0])
		}
		if expected = expected[1:]; len(expected) == 0 && queue.peekTimer() != nil {
			t.Fatal("peekTimer returns a timer of an empty queue")
		}
	}
}
