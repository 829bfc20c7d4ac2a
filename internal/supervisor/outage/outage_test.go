package outage_test

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/outage"
	"fenmark.example/fenmark/internal/supervisor/timeline/timelinetest"
	"fenmark.example/fenmark/internal/switchio"
)

// story implements outage.Facts.
type story struct {
	*timelinetest.Story
	located, lostSources []grid.SegmentIndex
}

func (s *story) IsLocated(segment grid.SegmentIndex) bool      { return slices.Contains(s.located, segment) }
func (s *story) IsSuspected(segment grid.SegmentIndex) bool    { return s.IsLocated(segment) }
func (s *story) MayBeSuspected(segment grid.SegmentIndex) bool { return s.IsLocated(segment) }
func (s *story) HasOpenTest(grid.SegmentIndex) bool            { return false }
func (s *story) IsSourceLost(segment grid.SegmentIndex) bool {
	return slices.Contains(s.lostSources, segment)
}

func (s *story) newView() *outage.View { return outage.NewView(s.NewTimeline(), s) }

func startStory(t *testing.T) *story {
	return &story{Story: timelinetest.New(t, 1, "s-a:breaker", "a-b:recloser", "b-c:manual", "c-d", "b-l:fuse")}
}

func TestIsDead(t *testing.T) {
	tripAndClose := func(s *story) {
		s.Silence("c-d")
		s.Trip("b")
		s.Move("a-b", true, switchio.CauseCommand)
	}
	for name, test := range map[string]struct {
		play     func(*story)
		expected string
	}{
		"trip":                    {func(s *story) { s.Trip("b") }, "b c d l"},
		"silent switches":         {func(s *story) { s.Silence("a-b", "c-d"); s.Trip("a") }, "a b c d l"},
		"return past silent ones": {tripAndClose, ""},
		"unmarked open":           {func(s *story) { s.Move("b-c", false, switchio.CauseManual) }, "c d"},
		"marked open":             {func(s *story) { s.Silence("c-d"); s.Mark("b-c", false) }, "c d"},
		"marked fuse":             {func(s *story) { s.Mark("b-l", false) }, "l"},
		"no supply ends a fault": {func(s *story) { s.located = append(s.located, s.GetSegment("d")); tripAndClose(s) },
			"d"},
		"silent feeder, no source": {func(s *story) {
			s.Silence("s-a", "a-b", "c-d")
			s.lostSources = append(s.lostSources, s.GetSegment("s"))
		}, "a b c d l"},
	} {
		s := startStory(t)
		test.play(s)
		var dead []grid.SegmentIndex
		for segment := range grid.SegmentIndex(len(s.Model.Segments)) {
			if s.newView().IsDead(segment) {
				dead = append(dead, segment)
			}
		}
		if actual := s.JoinIDs(dead); actual != test.expected {
			t.Errorf("%s: the dead segments are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestDeadTimeIsATightUpperBound(t *testing.T) {
	s := startStory(t)
	s.Silence("c-d")
	lostAt := s.Now
	s.Trip("b")
	s.Wait(100 * time.Second)
	for _, bus := range []string{"b", "d", "l"} {
		deadTime, isBounded := s.newView().GetDeadTime(s.GetSegment(bus))
		if excess := deadTime - (s.Now - lostAt); !isBounded || excess < 0 || excess > time.Second/2 {
			t.Errorf(
				"the dead time of %s is %v (bounded: %t), expected just over %v",
				bus,
				deadTime,
				isBounded,
				s.Now-lostAt,
			)
		}
	}
	s.Move("a-b", true, switchio.CauseCommand)
	outages := s.newView().ListOutages(s.GetSegment("b"), 0)
	if len(outages) != 1 || outages[0].MaxDuration < 101*time.Second || outages[0].MaxDuration > 102*time.Second {
		t.Errorf("the outages are %+v, expected one of 101 to 102 s", outages)
	}
}

func TestNewCabinetsBoundNoDeadTime(t *testing.T) {
	s := startStory(t)
	s.Trip("b")
	s.ReplaceCabinets("a-b", "c-d")
	if deadTime, isBounded := s.newView().GetDeadTime(s.GetSegment("b")); isBounded {
		t.Errorf("the dead time is %v, expected no bound", deadTime)
	}
}
