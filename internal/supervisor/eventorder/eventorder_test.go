package eventorder

import (
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

func TestSharedChangeOrdersTwoCabinetsBeyondTheSensingDelay(t *testing.T) {
	var clocks Clocks
	a, b, loss := clocks.AddClock(false), clocks.AddClock(false), clocks.AddInstant()
	clocks.AddConstraint(loss, Stamp{a, 5000 * ms}, 0, 40*ms)
	clocks.AddConstraint(loss, Stamp{b, 90 * ms}, 0, 40*ms)
	for later, expected := range map[time.Duration]Order{145 * ms: Before, 135 * ms: Unknown, 65 * ms: Unknown, 55 * ms: After} {
		if actual := clocks.CompareStamps(Stamp{a, 5100 * ms}, Stamp{b, 90*ms + later}); actual != expected {
			t.Errorf("100 ms and %v after the loss have order %d, expected %d", later, actual, expected)
		}
	}
}

func TestClockThatCanStopBoundsNoTimeBackward(t *testing.T) {
	for canStop, expected := range map[bool]Order{false: Before, true: Unknown} {
		var clocks Clocks
		replica, a, b := clocks.AddClock(canStop), clocks.AddClock(false), clocks.AddClock(false)
		clocks.AddConstraint(Stamp{a, 0}, Stamp{replica, 100 * ms}, 0, Unbounded)
		clocks.AddConstraint(Stamp{replica, 0}, Stamp{b, 0}, 0, Unbounded)
		if actual := clocks.CompareStamps(Stamp{a, 0}, Stamp{b, time.Second}); actual != expected {
			t.Errorf("with canStop %t the order is %d, expected %d", canStop, actual, expected)
		}
	}
}

// trueClock drifts, and may all but stand still from stoppedAt for stoppedFor. Nothing reads a clock that has really stopped.
type trueClock struct {
	id                            ClockID
	offset, stoppedAt, stoppedFor time.Duration
	rate                          float64
}

func (c trueClock) readAt(at time.Duration) Stamp {
	running := at - min(max(at-c.stoppedAt, 0), c.stoppedFor)*999/1000
	return Stamp{c.id, c.offset + time.Duration(float64(running)*c.rate)}
}

func TestNoBoundExceedsTheTrueDelay(t *testing.T) {
	provedCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawTime := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		var clocks Clocks
		truths := make([]trueClock, 6)
		for i := range truths {
			truths[i] = trueClock{id: clocks.AddClock(i == 0), offset: drawTime(time.Hour), rate: 1 + (random.Float64()-0.5)/500}
		}
		truths[0].stoppedAt, truths[0].stoppedFor = drawTime(10*time.Second), drawTime(5*time.Second)
		drawClock := func() trueClock { return truths[random.IntN(len(truths))] }
		for range 12 {
			at, delay := drawTime(10*time.Second), drawTime(100*ms)
			clocks.AddConstraint(drawClock().readAt(at), drawClock().readAt(at+delay), 0, []time.Duration{100 * ms, Unbounded}[random.IntN(2)])
		}
		for range 50 {
			from, to := drawTime(10*time.Second), drawTime(10*time.Second)
			a, b := drawClock().readAt(from), drawClock().readAt(to)
			delay, isBounded := clocks.GetMinDelay(a, b)
			if isBounded && delay > to-from || clocks.IsBefore(a, b, to-from+1) {
				t.Fatalf("seed %d: the delay from %v to %v is bounded by %v, but is %v", seed, a, b, delay, to-from)
			}
			if clocks.CompareStamps(a, b) != Unknown {
				provedCount++
			}
		}
	}
	if provedCount < 300*50/2 {
		t.Errorf("%d orders were proved, expected at least half of them", provedCount)
	}
}
