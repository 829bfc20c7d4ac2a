package lateral_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/lateral"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/supervisor/timeline/timelinetest"
	"fenmark.example/fenmark/internal/switchio"
)

// describeIncidents returns, for each incident, its entry and its candidates. A blown one has an asterisk.
func describeIncidents(s *timelinetest.Story) string {
	var words []string
	for _, id := range []string{"s-a", "a-b", "b-c"} {
		if _, exists := s.Model.SwitchByID[id]; !exists {
			continue
		}
		examiner := lateral.NewExaminer(s.NewTimeline())
		for _, passage := range examiner.ExaminePassages(s.Model.SwitchByID[id], time.Second/2).Passages {
			words = append(words, s.Model.SegmentID(passage.Entry)+":")
			for _, candidate := range passage.Candidates {
				if words = append(words, s.Model.Switches[candidate.Switch].ID); candidate.HasBlown {
					words[len(words)-1] += "*"
				}
			}
		}
	}
	return strings.Join(words, " ")
}

func TestExaminePassages(t *testing.T) {
	removeDirections := func(s *timelinetest.Story) {
		for _, id := range []string{"s-a", "a-b"} {
			s.GetRecord(id).Events[1].Passage = switchio.Undirected
		}
	}
	for name, test := range map[string]struct {
		play     func(*timelinetest.Story)
		expected string
	}{
		"the only fuse":    {func(s *timelinetest.Story) { s.Trip("k") }, "a: a-k*"},
		"one of two fuses": {func(s *timelinetest.Story) { s.Trip("l") }, "b: b-l b-m"},
		"undirected flags": {func(s *timelinetest.Story) { s.Trip("l"); removeDirections(s) }, "b: b-l b-m"},
		"a silent exit":    {func(s *timelinetest.Story) { s.Silence("a-b"); s.Trip("l") }, "a: a-k b-l b-m"},
		"a reported trip":  {func(s *timelinetest.Story) { s.Trip("c") }, ""},
		"a loss of supply": {func(s *timelinetest.Story) { s.Trip("b") }, ""},
	} {
		s := timelinetest.New(t, 1, "s-a:breaker", "a-b", "b-c:recloser", "a-k:fuse", "b-l:fuse", "b-m:fuse")
		test.play(s)
		if actual := describeIncidents(s); actual != test.expected {
			t.Errorf("%s: the incidents are %q, expected %q", name, actual, test.expected)
		}
	}
}

// With no anchor, as after a downtime that log time has missed, nothing orders the record of the tie before the fault.
func TestDowntimeGivesAnUndirectedFlagOneDirection(t *testing.T) {
	for closedUntil, expected := range map[time.Duration]string{0: "b: b-l*", time.Hour: "a: a-k a: a-k b: b-l"} {
		s := timelinetest.New(t, 1, "s-a:breaker", "a-b", "b-c", "a-k:fuse", "b-l:fuse", "t-d:breaker", "c-d:open")
		s.Silence("b-c", "t-d")
		s.Trip("l")
		s.GetRecord("a-b").Events[1].Passage = switchio.Undirected
		tie := s.GetRecord("c-d")
		tie.Anchors, tie.StatusAnchorCount, tie.ClosedUntil = nil, 0, closedUntil
		if actual := describeIncidents(s); actual != expected {
			t.Errorf("with ClosedUntil %v, the incidents are %q, expected %q", closedUntil, actual, expected)
		}
	}
}

func TestTieThatOnlyALostEntryMayHaveClosedReversesNoUndirectedFlag(t *testing.T) {
	for bus, expected := range map[string]string{"c": "", "l": "b: b-l*"} {
		s := timelinetest.New(t, 1, "s-a:breaker", "a-b", "b-c:recloser", "a-k:fuse", "b-l:fuse", "t-d:breaker", "c-d:open")
		s.Silence("c-d")
		s.GetRecord("c-d").Command = &timeline.Command{CanClose: true, CanOpen: true, Target: grid.None}
		s.Trip(bus)
		for _, id := range []string{"s-a", "a-b"} {
			s.GetRecord(id).Events[1].Passage = switchio.Undirected
		}
		if actual := describeIncidents(s); actual != expected {
			t.Errorf("with a fault on %s, the incidents are %q, expected %q", bus, actual, expected)
		}
	}
}

func TestNewCabinetHidesNoExitOrTrip(t *testing.T) {
	for _, test := range []struct{ bus, replaced, expected string }{
		{"c", "b-c", ""}, {"c", "a-b", ""}, {"l", "a-b", "a: a-k b-l"}, {"l", "b-c", "b: b-l*"},
	} {
		s := timelinetest.New(t, 1, "s-a:breaker", "a-b", "b-c:recloser", "c-d", "a-k:fuse", "b-l:fuse")
		s.Trip(test.bus)
		s.ReplaceCabinets(test.replaced)
		record := s.GetRecord(test.replaced)
		if record.Events[0].Sequence = 0; !record.Events[0].Closed {
			record.Events[0].Cause, record.ClosedUntil = switchio.CauseProtection, s.NewTimeline().Settings.Now
		}
		s.Wait(time.Second)
		if actual := describeIncidents(s); actual != test.expected {
			t.Errorf("with a fault on %s and a new cabinet at %s, the incidents are %q, expected %q",
				test.bus, test.replaced, actual, test.expected)
		}
	}
}

func TestTripBeyondTheOpenTieOfAnOrderExplainsNoPassage(t *testing.T) {
	s := timelinetest.New(t, 1, "s-a:breaker", "a-k:fuse", "t-d:breaker", "d-e", "a-d:manual:open")
	s.GetRecord("a-d").IsUnsettled = true
	start := s.Now
	s.Trip("k")
	s.Now = start
	s.Trip("e")
	if actual := describeIncidents(s); actual != "a: a-k*" {
		t.Errorf("the incidents are %q, expected that of a-k", actual)
	}
}

func TestRevisionAwaitsTheEntryOfAnUndatedExit(t *testing.T) {
	for _, isEntrySilent := range []bool{true, false} {
		s := timelinetest.New(t, 1, "s-a:breaker", "a-b", "b-c:recloser", "a-k:fuse")
		s.Trip("k")
		if isEntrySilent {
			s.Silence("s-a")
		}
		s.Wait(4 * time.Second)
		s.Trip("c")
		exit, entry := s.GetRecord("a-b"), s.Model.SwitchByID["s-a"]
		exit.Anchors, exit.HasAge = slices.DeleteFunc(exit.Anchors, func(a timeline.Anchor) bool { return !a.IsArrival }), false
		revision := lateral.NewExaminer(s.NewTimeline()).RevisePassage(entry, s.GetRecord("s-a").Events[1].Sequence)
		if revision.IsExplained || slices.Contains(revision.Awaited, entry) != isEntrySilent {
			t.Errorf("with isEntrySilent %t, the revision is %+v", isEntrySilent, revision)
		}
	}
}

func TestUndirectedFlagComesFromTheSideWhoseIndicatorsFlagged(t *testing.T) {
	s := timelinetest.New(t, 1, "s-a:breaker", "a-b", "b-c", "a-k:fuse", "b-l:fuse", "t-d:breaker", "c-d:open")
	s.Trip("l")
	s.ReplaceCabinets("c-d")
	s.GetRecord("c-d").ClosedUntil = s.Now
	for _, id := range []string{"s-a", "a-b"} {
		s.GetRecord(id).Events[1].Passage = switchio.Undirected
	}
	if actual := describeIncidents(s); actual != "b: b-l*" {
		t.Errorf("the incidents are %q, expected only that of b-l", actual)
	}
}

func TestTripBeyondAnIndicatorThatMissedItBlowsNoFuse(t *testing.T) {
	s := timelinetest.New(t, 1, "s-a:breaker", "a-b", "b-c:recloser", "a-k:fuse")
	s.Trip("c")
	s.GetRecord("a-b").Events[1].Passage = switchio.NoPassage
	if actual := describeIncidents(s); actual != "" {
		t.Errorf("the incidents are %q, expected none", actual)
	}
}
