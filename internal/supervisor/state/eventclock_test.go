package state

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestEventClockOfANewLeader(t *testing.T) {
	const startMS, appliedAt, electedAt = 1_800_000_000_000, 3 * time.Second, 13 * time.Second
	start := time.UnixMilli(startMS)
	for name, c := range map[string]struct {
		isPrompt                 bool
		wallAtElection, expected time.Duration
	}{
		"a follower ignores a later jump of its wall clock":       {true, time.Hour, 10 * time.Second},
		"a follower ignores a later step back":                    {true, -time.Hour, 10 * time.Second},
		"a replica that replayed the entry adds its downtime":     {false, 70 * time.Second, 70 * time.Second},
		"a wall clock that is behind does not turn the time back": {false, -time.Hour, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			committed := New(testModel, 0)
			committed.Apply(appliedAt, &statepb.Entry{WallMs: startMS, EventMs: startMS})
			if c.isPrompt {
				committed.MarkEntryPrompt()
			}
			draft := NewDraft(committed)
			draft.Begin(electedAt, start.Add(c.wallAtElection), 2)
			if actual, expected := draft.ToEventMS(electedAt)-startMS, c.expected.Milliseconds(); actual != expected {
				t.Errorf("the event clock has advanced by %d ms, expected %d", actual, expected)
			}
		})
	}
}

func TestEventClockIgnoresAnEntryThatIsAppliedLate(t *testing.T) {
	committed := New(testModel, 0)
	committed.Apply(time.Second, &statepb.Entry{WallMs: 1000, EventMs: 1000})
	committed.MarkEntryPrompt()
	committed.Apply(6*time.Second, &statepb.Entry{WallMs: 1100, EventMs: 1100})
	draft := NewDraft(committed)
	draft.Begin(6*time.Second, time.UnixMilli(0), 3)
	if actual := draft.ToEventMS(6 * time.Second); actual != 5990 {
		t.Errorf("the event clock reads %d ms, expected 6000 less 10 of drift", actual)
	}
}
