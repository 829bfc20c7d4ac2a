package server

import (
	"testing"
	"time"
)

// One item arrives and one leaves each millisecond, so the head of a queue of 100 has waited 100 ms.
func TestQueueAgeBoundsTheWaitInAQueueThatNeverEmpties(t *testing.T) {
	var q queueAge
	for step := range 1000 {
		age := q.measureAge(time.Duration(step)*time.Millisecond, max(step-100, 0), min(step, 100))
		if step >= 100 && (age < 100*time.Millisecond || age > 200*time.Millisecond) {
			t.Fatalf("age at step %d is %v, expected 100 to 200 ms", step, age)
		}
	}
	if age := q.measureAge(time.Second, 1000, 0); age != 0 {
		t.Errorf("age of an empty queue is %v, expected 0", age)
	}
}
