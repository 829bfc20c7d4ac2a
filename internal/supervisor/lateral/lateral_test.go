package lateral_test

import (
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/supervisor/lateral"
	"fenmark.example/fenmark/internal/supervisor/timeline/timelinetest"
	"fenmark.example/fenmark/internal/switchio"
)

// describeIncidents returns, for each incident, its entry and its candidates. A blown one has an asterisk.
func describeIncidents(s *timelinetest.Story) string {
	var words []string
	for _, id := range []string{"s-a", "a-b", "b-c"} {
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
	for closedUntil, expected := range map[time.Duration]string{0: "b: b-l*", time.Hour: "a: a-k* a: a-k* b: b-l*"} {
		s := timelinetest.New(t, 1, "s-a:breaker", "a-b", "b-c", "a-k:fuse", "b-l:fuse", "t-d:breaker", "c-d:open")
		s.Trip("l")
		s.GetRecord("a-b").Events[1].Passage = switchio.Undirected
		tie := s.GetRecord("c-d")
		tie.Anchors, tie.StatusAnchorCount, tie.ClosedUntil = nil, 0, closedUntil
		if actual := describeIncidents(s); actual != expected {
			t.Errorf("with ClosedUntil %v, the incidents are %q, expected %q", closedUntil, actual, expected)
		}
	}
}
