package peernet

import (
	"slices"
	"testing"
	"time"
)

// bottleneck is a link with a FIFO queue, in virtual time.
type bottleneck struct {
	bytesPerSecond int
	roundTrip      time.Duration
	now, idleAt    time.Duration
	flows          []*flow
}

// flow is a sender that always has data.
type flow struct {
	window sendWindow
	// acknowledgedAt has the time for each of window.parts.
	acknowledgedAt []time.Duration
}

// runFor returns the longest wait in the queue, and the share of the link's capacity that was used.
func (b *bottleneck) runFor(duration time.Duration) (longestWait time.Duration, utilization float64) {
	deliveredBytes := 0
	for end := b.now + duration; b.now < end; b.now += time.Millisecond {
		for _, f := range b.flows {
			for ; len(f.acknowledgedAt) > 0 && f.acknowledgedAt[0] <= b.now; f.acknowledgedAt = f.acknowledgedAt[1:] {
				deliveredBytes += f.window.parts[0].unacknowledgedBytes
				f.window.recordAcknowledgement(b.now, f.window.parts[0].unacknowledgedBytes)
			}
			for byteCount := f.window.getAllowance(32 << 10); byteCount > 0; byteCount = f.window.getAllowance(32 << 10) {
				f.window.recordWrite(b.now, byteCount)
				b.idleAt = max(b.idleAt, b.now) + time.Duration(byteCount)*time.Second/time.Duration(b.bytesPerSecond)
				f.acknowledgedAt = append(f.acknowledgedAt,
					slices.Max(append([]time.Duration{b.idleAt + b.roundTrip}, f.acknowledgedAt...)))
			}
		}
		longestWait = max(longestWait, b.idleAt-b.now)
	}
	return longestWait, float64(deliveredBytes) / float64(b.bytesPerSecond) / duration.Seconds()
}

func (b *bottleneck) expectShortQueue(t *testing.T, duration time.Duration) {
	t.Helper()
	b.runFor(10 * time.Second)
	wait, utilization := b.runFor(duration)
	t.Logf("%d B/s, %v, %d flows: longest wait %v, utilization %.2f", b.bytesPerSecond, b.roundTrip, len(b.flows), wait,
		utilization)
	if wait > 150*time.Millisecond || utilization < 0.6 {
		t.Errorf("the longest wait is %v and the utilization %.2f, expected at most 150 ms and at least 0.6", wait,
			utilization)
	}
}

func TestWindowFillsALinkAndKeepsItsQueueShort(t *testing.T) {
	for _, bytesPerSecond := range []int{32_000, 250_000, 2_000_000} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 200 * time.Millisecond} {
			link := &bottleneck{bytesPerSecond: bytesPerSecond, roundTrip: roundTrip, flows: []*flow{{}}}
			link.expectShortQueue(t, 30*time.Second)
		}
	}
}

func TestLaterFlowsDoNotLengthenTheQueue(t *testing.T) {
	link := &bottleneck{bytesPerSecond: 32_000, roundTrip: 20 * time.Millisecond}
	for range 4 {
		link.flows = append(link.flows, &flow{})
		link.expectShortQueue(t, 5*time.Minute)
	}
}

func TestWindowFollowsAChangeOfTheLink(t *testing.T) {
	link := &bottleneck{bytesPerSecond: 1_000_000, roundTrip: time.Millisecond, flows: []*flow{{}}}
	link.expectShortQueue(t, 10*time.Second)
	link.bytesPerSecond = 32_000
	link.expectShortQueue(t, 10*time.Second)
	link.bytesPerSecond, link.roundTrip = 250_000, 200*time.Millisecond
	link.expectShortQueue(t, 10*time.Second)
}
