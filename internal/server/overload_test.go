package server

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/server/peernet"
)

func TestRelayQueueDropsOldestAndDrainsInOrder(t *testing.T) {
	queue, droppedCount := relayQueue{maxByteCount: 35}, 0
	for from := range 5 {
		droppedCount += queue.add(peernet.Message{From: from, Data: make([]byte, 10)})
	}
	var senders []int
	queue.drain(11, func(message peernet.Message) { senders = append(senders, message.From) })
	if droppedCount != 2 || !slices.Equal(senders, []int{2, 3}) || queue.byteCount != 10 {
		t.Errorf("dropped %d, drained %v and kept %d bytes, expected 2, [2 3] and 10", droppedCount, senders, queue.byteCount)
	}
}

func TestBusyNoticesStopWhenTheirBudgetIsSpent(t *testing.T) {
	var watch stallWatch
	now := time.Minute
	measureCoveredTime := func() (covered time.Duration) {
		watch.turnStart.Store(int64(now - slowTurnTime)) // Notices begin at twice slowTurnTime.
		if watch.takeNotice(now+slowTurnTime/2, 0) {
			t.Error("a short turn gave a notice")
		}
		for now += slowTurnTime; watch.takeNotice(now, 0); now += slowTurnTime {
			covered += slowTurnTime
		}
		return covered
	}
	if watch.takeNotice(now, 0) {
		t.Error("an idle loop gave a notice")
	}
	for range 2 {
		if covered := measureCoveredTime(); covered < maxBusyTime || covered > maxBusyTime*6/5 {
			t.Errorf("notices covered %v of a hung turn, expected about %v", covered, maxBusyTime)
		}
		if covered := measureCoveredTime(); covered > slowTurnTime {
			t.Errorf("notices covered %v with the budget spent, expected at most %v", covered, slowTurnTime)
		}
		now += maxBusyTime * busyRefillDivisor
	}
}

func TestBusyNoticesCoverRepeatedTurnsOfComputation(t *testing.T) {
	const turnTime, turnCount = 15 * slowTurnTime, 20
	countMissedNotices := func(cpuDivisor time.Duration) (missedCount int) {
		var watch stallWatch
		for turn := 1; turn <= turnCount; turn++ {
			start := time.Duration(turn) * turnTime
			watch.turnStart.Store(int64(start))
			for now := start + 2*slowTurnTime; now < start+turnTime; now += slowTurnTime {
				if !watch.takeNotice(now, now/cpuDivisor) {
					missedCount++
				}
			}
		}
		return missedCount
	}
	if missedCount := countMissedNotices(1); missedCount > 0 {
		t.Errorf("a leader with a whole core missed %d notices, expected 0", missedCount)
	}
	if countMissedNotices(10) == 0 {
		t.Error("a leader with a tenth of a core missed no notice")
	}
}

func TestBusyNoticesStopInAnInfiniteLoop(t *testing.T) {
	const start, expected = time.Minute, maxComputeTime + maxBusyTime
	var watch stallWatch
	watch.takeNotice(start, start)
	watch.turnStart.Store(int64(start))
	covered := 2 * slowTurnTime
	for covered < time.Minute && watch.takeNotice(start+covered, start+covered) {
		covered += slowTurnTime
	}
	if covered < expected || covered > expected+maxBusyTime/4 {
		t.Errorf("notices covered %v of an infinite loop, expected about %v", covered, expected)
	}
}

func TestBusyNoticesCoverTheFirstTurnOfATermOnce(t *testing.T) {
	const switchCount, termStartTime = 1_000_000, 5 * time.Second
	var watch stallWatch
	now := time.Duration(0)
	for _, turn := range []struct {
		wonTerm    uint64
		hasStarted bool
		expected   time.Duration
	}{
		{0, false, maxBusyTime}, {7, false, termStartTime + maxBusyTime}, {7, true, maxBusyTime},
		{7, false, maxBusyTime}, {8, false, termStartTime + maxBusyTime}, {0, false, maxBusyTime},
	} {
		now += time.Minute
		watch.observeTerm(turn.wonTerm, turn.hasStarted, switchCount)
		watch.turnStart.Store(int64(now))
		covered := 2 * slowTurnTime
		for watch.takeNotice(now+covered, 0) {
			covered += slowTurnTime
		}
		if covered < turn.expected || covered > turn.expected+maxBusyTime/4 {
			t.Errorf("%+v: notices covered %v of the next turn", turn, covered)
		}
	}
}
