package timeline_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/supervisor/timeline/timelinetest"
	"fenmark.example/fenmark/internal/switchio"
)

func startStory(t *testing.T, seed uint64) *timelinetest.Story {
	return timelinetest.New(t, seed, "s-a:breaker", "a-b", "b-c", "s-d:breaker", "d-e")
}

func dateLastEvent(l *timeline.Timeline, id string) timeline.Moment {
	s := l.GetSwitch(l.Model.SwitchByID[id])
	return l.DateEvent(s, len(s.Events)-1)
}

func TestOrderOfTwoCabinetsIsProvedOrUnknown(t *testing.T) {
	for seed := range uint64(100) {
		story := startStory(t, seed)
		story.Trip("c")
		story.Move("d-e", false, switchio.CauseManual)
		l := story.NewTimeline()
		trip, sameTrip, open := dateLastEvent(l, "s-a"), dateLastEvent(l, "b-c"), dateLastEvent(l, "d-e")
		if !l.IsBeforeBy(trip, open, 700*time.Millisecond) || l.IsBeforeBy(trip, open, time.Second) ||
			l.IsBefore(open, trip) {
			t.Errorf("seed %d: expected a proved delay of 0.7 to 1 s from the trip to the open", seed)
		}
		if l.AreApart(trip, sameTrip, 0) {
			t.Errorf("seed %d: two readings of one trip are proved apart", seed)
		}
	}
}

// The log clock may have stopped between two anchors, so it bounds no time from above.
func TestLogClockGivesNoUpperBound(t *testing.T) {
	l := startStory(t, 1).NewTimeline()
	if l.IsBeforeBy(timeline.NewLogInstant(2*time.Second), timeline.NewLogInstant(time.Second), -time.Hour) {
		t.Error("two log times 1 s apart are proved to lie within an hour")
	}
}

func TestSharedLossRelatesTwoClocksWithoutAnchors(t *testing.T) {
	story := startStory(t, 1)
	story.Trip("c")
	story.Move("a-b", false, switchio.CauseGrant)
	story.Move("b-c", false, switchio.CauseGrant)
	story.GetRecord("a-b").Anchors = nil
	l, b := story.NewTimeline(), story.GetSegment("b")
	first, second := dateLastEvent(l, "a-b"), dateLastEvent(l, "b-c")
	related := l.Relate(first, l.GetTerminal(l.Model.SwitchByID["a-b"], b), l.GetTerminal(l.Model.SwitchByID["b-c"], b))
	if l.IsBefore(first, second) || !l.IsBefore(related, second) || l.IsBeforeBy(related, second, time.Second) {
		t.Error("expected only the related moment to precede the second open, by less than 1 s")
	}
}

func TestGapWidensThePhaseThatBeganInIt(t *testing.T) {
	story := startStory(t, 1)
	story.Silence("b-c")
	lostAt := story.Now
	story.Trip("a")
	story.Wait(time.Minute)
	story.GetRecord("b-c").IsSilent = false
	story.Move("b-c", false, switchio.CauseManual)
	l := story.NewTimeline()
	c := l.GetSegment(story.GetSegment("c"))
	if _, isRecorded := l.ReadLoss(c.Terminals[0], c.Phase); isRecorded || c.Phase != 1 {
		t.Errorf("isRecorded is %t in phase %d, expected false in phase 1", isRecorded, c.Phase)
	}
	if l.AreApart(l.DatePhase(c, 1), timeline.NewLogInstant(lostAt), 0) {
		t.Error("the moment of the loss excludes its true time")
	}
}

func TestSupplyIsLastingOnceARecordOutlastsATrip(t *testing.T) {
	story := startStory(t, 1)
	story.Trip("a")
	story.Move("s-a", true, switchio.CauseCommand)
	for _, test := range []struct {
		recorded time.Duration
		expected bool
	}{{500 * time.Millisecond, false}, {600 * time.Millisecond, true}} {
		record := story.GetRecord("b-c")
		record.CompleteUntil = record.Events[len(record.Events)-1].Time + test.recorded
		if l := story.NewTimeline(); l.IsSettled(l.GetSegment(story.GetSegment("c"))) != test.expected {
			t.Errorf("IsSettled after a supply of %v is %t", test.recorded, !test.expected)
		}
	}
}
