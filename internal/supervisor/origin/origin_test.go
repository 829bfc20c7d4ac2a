package origin_test

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/origin"
	"fenmark.example/fenmark/internal/supervisor/timeline/timelinetest"
	"fenmark.example/fenmark/internal/switchio"
)

type story = timelinetest.Story

func newFinder(s *story) *origin.Finder {
	return origin.NewFinder(s.NewTimeline(), func(grid.SegmentIndex) time.Duration { return 0 })
}

func TestGetOrigin(t *testing.T) {
	openByHand := func(s *story, id string) { s.Move(id, false, switchio.CauseManual) }
	for name, test := range map[string]struct {
		play     func(*story)
		expected origin.Origin
	}{
		"no outage":             {func(*story) {}, origin.NoLoss},
		"trip":                  {func(s *story) { s.Trip("b") }, origin.Trip},
		"silent trip":           {func(s *story) { s.Silence("a-b", "c-d"); s.Trip("b") }, origin.Trip},
		"loss that only passed": {func(s *story) { s.Silence("c-d", "d-e"); s.Trip("b") }, origin.Trip},
		"command":               {func(s *story) { s.Move("a-b", false, switchio.CauseCommand) }, origin.Command},
		"open by hand":          {func(s *story) { openByHand(s, "a-b") }, origin.Person},
		"unmarked open":         {func(s *story) { openByHand(s, "b-c") }, origin.Person},
		"mark before its open":  {func(s *story) { s.Mark("b-c", false); openByHand(s, "b-c") }, origin.Person},
		"silent open": {func(s *story) { s.Silence("s-a"); s.Move("s-a", false, switchio.CauseGrant) },
			origin.PossiblePerson},
		"open, and a later trip": {func(s *story) { openByHand(s, "b-c"); s.Trip("a") }, origin.Person},
		"trip, and a later open": {func(s *story) { s.Trip("a"); openByHand(s, "c-d") }, origin.Trip},
		"lost source":            {func(s *story) { s.LoseSource("s") }, origin.Source},
		"lost source behind a silent breaker": {
			func(s *story) { s.Silence("s-a"); s.LoseSource("s") }, origin.Source,
		},
		"open, and a later loss of the source": {func(s *story) { openByHand(s, "b-c"); s.LoseSource("s") }, origin.Person},
		"reclosing sequence": {func(s *story) {
			for range 3 {
				s.Trip("b")
				s.Move("a-b", true, switchio.CauseReclose)
			}
			s.Trip("b")
		}, origin.Trip},
		"open after new cabinets": {func(s *story) {
			s.Trip("a")
			s.ReplaceCabinets("s-a", "a-b", "c-d", "d-e")
			openByHand(s, "c-d")
		}, origin.Unreported},
	} {
		for seed := range uint64(20) {
			s := timelinetest.New(t, seed, "s-a:breaker", "a-b:recloser", "b-c:manual", "c-d", "d-e", "s-f:breaker")
			test.play(s)
			if actual := newFinder(s).GetOrigin(s.GetSegment("d")); actual != test.expected {
				t.Errorf("%s, seed %d: the origin is %d, expected %d", name, seed, actual, test.expected)
				break
			}
		}
	}
}

// Segment c has no sensor, and its outage is logged as unexplained before a reclose and a further trip.
func TestLaterTripExplainsAnUnmeasuredSegmentOnlyIfTheRecloseSuppliedBothOfItsSides(t *testing.T) {
	for name, test := range map[string]struct {
		isOpenedByHand bool
		expected       origin.Origin
	}{"first trip": {false, origin.Trip}, "unmarked open": {true, origin.Person}} {
		for seed := range uint64(20) {
			s := timelinetest.New(t, seed, "s-a:breaker", "a-b:recloser", "b-c:manual", "c-d:manual", "d-e")
			if test.isOpenedByHand {
				s.Move("b-c", false, switchio.CauseManual)
			}
			s.Trip("b")
			loggedAt := map[grid.SegmentIndex]time.Duration{s.GetSegment("c"): s.Now}
			s.Wait(time.Second)
			s.Move("a-b", true, switchio.CauseReclose)
			s.Trip("b")
			finder := origin.NewFinder(s.NewTimeline(), func(index grid.SegmentIndex) time.Duration { return loggedAt[index] })
			for _, bus := range []string{"c", "d"} {
				if actual := finder.GetOrigin(s.GetSegment(bus)); actual != test.expected {
					t.Fatalf("%s, seed %d: the origin of %s is %d, expected %d", name, seed, bus, actual, test.expected)
				}
			}
		}
	}
}

func TestWorkGrowsInProportionToTheOutage(t *testing.T) {
	measureWork := func(segmentCount int) int {
		switches := []string{"s-b0:breaker"}
		for index := 1; index < segmentCount; index++ {
			switches = append(switches, fmt.Sprintf("b%d-b%d", index-1, index))
		}
		s := timelinetest.New(t, 1, switches...)
		s.Trip("b0")
		finder := newFinder(s)
		for index := range segmentCount {
			if actual := finder.GetOrigin(s.GetSegment(fmt.Sprint("b", index))); actual != origin.Trip {
				t.Fatalf("the origin of b%d is %d, expected a trip", index, actual)
			}
		}
		return s.Work
	}
	if small, large := measureWork(20), measureWork(200); large > 11*small {
		t.Errorf("the work is %d for 200 segments and %d for 20, expected at most 11 times as much", large, small)
	}
}

func TestLateFlagOfAnIndicatorThatWasMarkedBadExplainsNoOutage(t *testing.T) {
	s := timelinetest.New(t, 1, "s-a:breaker", "a-b:recloser", "b-c:fuse", "c-d", "d-e")
	s.Model.Switches[s.Model.SwitchByID["c-d"]].LatchedFlags = true // Its adapter adds a sag to every loss.
	s.Move("b-c", false, switchio.CauseManual)
	record := s.GetRecord("c-d")
	record.Events[1].Passage, record.Events[1].HasSag = switchio.Forward, true
	s.Wait(5 * time.Second)
	record.IndicatorUnusableUntil = s.Now
	if actual := newFinder(s).GetOrigin(s.GetSegment("c")); actual == origin.Trip {
		t.Errorf("the origin is %d, expected no trip", actual)
	}
}
