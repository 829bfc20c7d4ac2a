package linetest_test

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/linetest"
	"fenmark.example/fenmark/internal/supervisor/timeline/timelinetest"
	"fenmark.example/fenmark/internal/switchio"
)

// story implements linetest.Facts.
type story struct {
	*timelinetest.Story
	test       linetest.Test
	repairedAt map[grid.SegmentIndex]time.Duration
}

func (s *story) ListTests(segment grid.SegmentIndex) []linetest.Test {
	if !slices.Contains(s.test.Segments, segment) {
		return nil
	}
	return []linetest.Test{s.test}
}

func (s *story) GetRepairTime(segment grid.SegmentIndex) time.Duration { return s.repairedAt[segment] }
func (s *story) IsLocated(grid.SegmentIndex) bool                      { return false }
func (s *story) IsConfirmedLive(segment grid.SegmentIndex) bool        { return s.IsLive(segment) }

func (s *story) listSegments(buses ...string) (segments []grid.SegmentIndex) {
	for _, bus := range buses {
		segments = append(segments, s.GetSegment(bus))
	}
	return segments
}

// failTest opens the breaker, calls prepare, and logs a failed test of the whole feeder by that breaker.
func failTest(t *testing.T, prepare func(*story)) *story {
	s := &story{
		Story: timelinetest.New(t, 1,
			"s-a:breaker", "a-m:manual", "a-l:fuse", "a-b", "b-c", "s-t:breaker", "c-t:open", "b-t:open:start"),
		repairedAt: map[grid.SegmentIndex]time.Duration{},
	}
	s.Move("s-a", false, switchio.CauseCommand)
	prepare(s)
	s.test = linetest.Test{
		ID: 1, Switch: s.Model.SwitchByID["s-a"], Segments: s.listSegments("a", "m", "l", "b", "c"),
		ReleasedAt: s.Now, SettledAt: s.Now + time.Second,
	}
	s.Wait(2 * time.Second)
	return s
}

func (s *story) getSet() *linetest.FailedSet {
	return linetest.NewSets(s.NewTimeline(), s).ListFailedSets(s.GetSegment("a"))[0]
}

func (s *story) isForbidden(id string, buses ...string) bool {
	set, _ := linetest.NewSets(s.NewTimeline(), s).FindForbiddingSet(s.Model.SwitchByID[id], s.listSegments(buses...))
	return set != nil
}

func TestExtent(t *testing.T) {
	for name, test := range map[string]struct {
		before, after     func(*story)
		reached, possible string
	}{
		"all closed":      {nil, nil, "a b c m", "a b c l m"},
		"an earlier open": {func(s *story) { s.Move("a-b", false, switchio.CauseManual) }, nil, "a m", "a l m"},
		"a later open":    {nil, func(s *story) { s.Move("a-b", false, switchio.CauseManual) }, "a b c m", "a b c l m"},
		"a new cabinet":   {nil, func(s *story) { s.ReplaceCabinets("b-c") }, "a b m", "a b c l m"},
		"an open order":   {func(s *story) { s.GetRecord("a-m").IsUnsettled = true }, nil, "a b c", "a b c l m"},
	} {
		s := failTest(t, func(s *story) {
			if test.before != nil {
				test.before(s)
			}
		})
		if test.after != nil {
			test.after(s)
		}
		if set := s.getSet(); s.JoinIDs(set.Reached) != test.reached || s.JoinIDs(set.Possible) != test.possible {
			t.Errorf("%s: the test reached %q, and may have reached %q; expected %q and %q",
				name, s.JoinIDs(set.Reached), s.JoinIDs(set.Possible), test.reached, test.possible)
		}
	}
}

func TestOnlyALineTestOfFewerSegmentsMayFollow(t *testing.T) {
	s := failTest(t, func(*story) {})
	if !s.isForbidden("c-t", "c", "b", "a", "m", "l") {
		t.Error("the same segments may be tested from the tie")
	}
	s.Move("a-b", false, switchio.CauseCommand)
	if s.isForbidden("c-t", "c", "b") || !s.isForbidden("b-t", "b", "c") {
		t.Error("expected only the switch with a line test to be allowed to energize b and c")
	}
}

func TestEachSuspectEndsByItsOwnProof(t *testing.T) {
	s := failTest(t, func(*story) {})
	s.repairedAt[s.GetSegment("b")], s.repairedAt[s.GetSegment("c")] = s.test.ReleasedAt, s.Now
	s.Move("a-b", false, switchio.CauseCommand)
	s.Move("s-a", true, switchio.CauseCommand)
	s.Move("s-a", false, switchio.CauseCommand)
	// The repair of b may have preceded the fault. The supply of a was also that of m and l.
	if actual := s.JoinIDs(s.getSet().Suspects); actual != "b" {
		t.Errorf("the suspects are %q, expected only b", actual)
	}
}
