package server

import (
	"expvar"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestLoopCountersSumToTheElapsedTime(t *testing.T) {
	s, now := new(Server), time.Duration(0)
	for range 1000 {
		s.loopTimes.beginActivity(now, activityFlush)
		now += 1500 * time.Nanosecond
		s.loopTimes.beginActivity(now, activityIdle)
		now += 300 * time.Nanosecond
		s.publishLoopTimes()
	}
	s.loopTimes.beginActivity(now, activityIdle)
	s.publishLoopTimes()
	for name, expected := range map[string]int64{"loop_us_flush": 1500, "loop_us_idle": 300} {
		if total := s.counters.Get(name).(*expvar.Int).Value(); total != expected {
			t.Errorf("%s is %d, expected %d", name, total, expected)
		}
	}
}

// The input that wakes the loop may be the long one, such as a large read.
func TestATurnBeginsWithItsFirstInput(t *testing.T) {
	s := &Server{start: time.Now().Add(-time.Second)}
	s.runTask(task{ctx: t.Context(), run: func(now time.Duration) {
		s.beginActivity(activityFlush)
		if turnStart := time.Duration(s.stalls.turnStart.Load()); turnStart != now {
			t.Errorf("turnStart is %v, expected the task's start, %v", turnStart, now)
		}
	}})
}

func TestStackOfAStalledTurnIsListedOnce(t *testing.T) {
	var watch stallWatch
	watch.turnStart.Store(int64(time.Second))
	requests := []bool{watch.takeStackRequest(time.Second + stalledTurnTime/2),
		watch.takeStackRequest(time.Second + stalledTurnTime), watch.takeStackRequest(time.Second + 2*stalledTurnTime)}
	if !slices.Equal(requests, []bool{false, true, false}) {
		t.Errorf("the requests are %v, expected only the second", requests)
	}
	if stacks := listStacks(t.Name()); len(stacks) != 1 ||
		!strings.Contains(stacks[0], "server.listStacks < server."+t.Name()) {
		t.Errorf("the stacks are %q, expected this test's", stacks)
	}
}
