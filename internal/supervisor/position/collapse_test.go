package position_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline/timelinetest"
	"fenmark.example/fenmark/internal/switchio"
)

func TestCollapseProvesNoOpenBeforeItsTripIsDue(t *testing.T) {
	s := timelinetest.New(t, 1, "s-a:breaker", "a-b", "b-c")
	sw := s.Model.SwitchByID["a-b"]
	s.Silence("a-b")
	s.Move("a-b", false, switchio.CauseManual) // A bolted fault in b gives the same voltages.
	expectOpen := func(isLatched, expected bool) {
		t.Helper()
		s.Model.Switches[sw].LatchedFlags = isLatched
		if actual := position.Infer(s.NewTimeline(), sw).Position == position.Open; actual != expected {
			t.Errorf("with LatchedFlags %t, the proof of an open is %t, expected %t", isLatched, actual, expected)
		}
	}
	const lag = 450 * time.Millisecond
	breaker := s.GetRecord("s-a")
	breaker.CompleteUntil, breaker.Age = breaker.CompleteUntil-lag, breaker.Age+lag
	expectOpen(false, true)
	expectOpen(true, false)
	s.Wait(time.Second)
	expectOpen(true, true)
}
