package evidence_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/switchio"
)

// cabinet feeds a Tracker with the events of a closed switch that is supplied from its `from` side.
type cabinet struct {
	*evidence.Tracker
	event switchio.Event
}

func startCabinet() *cabinet {
	c := &cabinet{evidence.NewTracker(senseTime), switchio.Event{Closed: true, Live: [2]bool{true, true}}}
	c.AddEvent(1, c.event)
	return c
}

func (c *cabinet) addEvent(delay time.Duration, isLive bool, passage switchio.Direction, hasSag bool) {
	c.event.Sequence, c.event.Time = c.event.Sequence+1, c.event.Time+delay
	c.event.Live, c.event.Passage, c.event.HasSag = [2]bool{isLive, isLive}, passage, hasSag
	c.AddEvent(1, c.event)
}

// judge returns the reason of a zone with no other switch, on the `to` side.
func (c *cabinet) judge() evidence.Reason {
	now := c.event.Time + time.Second
	report := &evidence.Report{Counters: c.GetCounters(), SampledAt: now, SampledAfter: now, ReceivedAt: now}
	z := evidence.Zone{Settings: settings, Terminals: []evidence.Terminal{
		{Side: 1, Report: report, HasIndicator: true, ClosedUntil: now, SupplyUntil: now},
	}}
	return z.Assess(0, 0).Reason
}

func TestFlagWithoutSagIsNoPassage(t *testing.T) {
	for hasSag, expected := range map[bool]evidence.Reason{false: evidence.NoReason, true: evidence.EntryLeftOver} {
		c := startCabinet()
		c.addEvent(time.Minute, false, switchio.Forward, hasSag)
		if actual := c.judge(); actual != expected {
			t.Errorf("with hasSag %t, the reason is %v, expected %v", hasSag, actual, expected)
		}
	}
}

func TestReplayedEventCountsOnce(t *testing.T) {
	c := startCabinet()
	c.addEvent(time.Minute, true, switchio.Forward, true)
	c.AddEvent(1, c.event)
	c.addEvent(0, false, switchio.NoPassage, true)
	if count := len(c.GetCounters().Sides[1].Losses[1].Passages); count != 1 {
		t.Errorf("the passage count is %d, expected 1", count)
	}
}

func TestLostEventProvesNothing(t *testing.T) {
	c := startCabinet()
	c.event.Sequence++
	c.addEvent(time.Minute, false, switchio.NoPassage, true)
	if actual := c.judge(); actual != evidence.HistoryMissing {
		t.Errorf("after a gap in the sequence, the reason is %v, expected %v", actual, evidence.HistoryMissing)
	}
}

func TestOverflowOfLossesEndsNoRestriction(t *testing.T) {
	c := startCabinet()
	c.addEvent(time.Minute, false, switchio.Forward, true)
	first := c.GetCounters()
	for count := 1; count <= 2*evidence.HistoryLength; count++ {
		expected := evidence.EntryLeftOver
		if count >= evidence.HistoryLength {
			expected = evidence.HistoryMissing
		}
		if actual := c.judge(); actual != expected {
			t.Fatalf("after %d losses, the reason is %v, expected %v", count, actual, expected)
		}
		c.addEvent(time.Second, true, switchio.NoPassage, false)
		c.addEvent(tripTime, false, switchio.NoPassage, true)
	}
	if loss := first.Sides[1].Losses[1]; len(loss.Passages) != 1 {
		t.Errorf("later events changed the first loss of earlier counters to %+v", loss)
	}
}
