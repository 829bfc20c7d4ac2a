package position_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/supervisor/timeline/timelinetest"
	"fenmark.example/fenmark/internal/switchio"
)

// releaseClose logs a close of the silent switch id onto target, which expires after 3 s.
func releaseClose(story *timelinetest.Story, id, target string) {
	story.Silence(id)
	story.GetRecord(id).Command = &timeline.Command{
		CanClose: true, Target: story.GetSegment(target), ReleasedAt: story.Now, SettledAt: story.Now + 3*time.Second,
	}
}

func TestInfer(t *testing.T) {
	cutOffC := func(s *timelinetest.Story) { s.Move("b-c", false, switchio.CauseCommand) }
	for name, test := range map[string]struct {
		play     func(*timelinetest.Story)
		id       string
		expected position.Set
	}{
		"voltages differ":     {func(s *timelinetest.Story) { s.Silence("a-b"); s.Trip("b") }, "a-b", position.Open},
		"both sides are dead": {func(s *timelinetest.Story) { s.Silence("a-b"); s.Trip("a") }, "a-b", position.Unknown},
		"only protection": {
			func(s *timelinetest.Story) { s.Silence("a-b", "b-c", "c-d", "c-e"); s.Trip("b") }, "a-b", position.Open,
		},
		"a sibling measures the source": {
			func(s *timelinetest.Story) { s.Silence("s-a"); s.Trip("a") }, "s-a", position.Open,
		},
		"a lost source": {
			func(s *timelinetest.Story) { s.Silence("s-a", "s-d"); s.LoseSource("s") }, "s-a", position.Unknown,
		},
		"a close that energized nothing": {
			func(s *timelinetest.Story) { cutOffC(s); releaseClose(s, "c-d", "c") }, "c-d", position.Open,
		},
		"a brief supply that only replaced cabinets sensed": {func(s *timelinetest.Story) {
			cutOffC(s)
			releaseClose(s, "c-d", "c")
			s.Move("c-d", true, switchio.CauseCommand)
			s.Trip("c")
			s.Wait(5 * time.Second)
			s.ReplaceCabinets("b-c", "c-e")
			for _, id := range []string{"b-c", "c-e"} { // The leader gives them the number of the logged outage.
				side := s.Model.Switches[s.Model.SwitchByID[id]].SideOf(s.GetSegment("c"))
				s.GetRecord(id).Events[0].LossCounts[side]--
				s.GetRecord(id).Events[0].Sequence = 0
			}
		}, "c-d", position.Unknown},
		"a close that is the only supply": {func(s *timelinetest.Story) {
			cutOffC(s)
			releaseClose(s, "c-d", "c")
			s.Move("c-d", true, switchio.CauseCommand)
		}, "c-d", position.Closed},
		"a start interlock whose supply ended": {func(s *timelinetest.Story) {
			cutOffC(s)
			releaseClose(s, "c-e", "c")
			s.Trip("e")
			s.Move("c-e", true, switchio.CauseCommand)
		}, "c-e", position.Unknown},
	} {
		story := timelinetest.New(t, 1,
			"s-a:breaker", "a-b:recloser", "b-c", "s-d:breaker", "d-e", "c-d:open", "c-e:open:start")
		test.play(story)
		story.Wait(5 * time.Second)
		if actual := position.Infer(
			story.NewTimeline(),
			story.Model.SwitchByID[test.id],
		).Position; actual != test.expected {
			t.Errorf("%s: the position of %s is %d, expected %d", name, test.id, actual, test.expected)
		}
	}
}

// Each history has silent switches, trips, lost sources and unmarked opens.
func TestInferredPositionsAreTrue(t *testing.T) {
	inferredCount, buses := 0, []string{"a", "b", "c", "d", "e", "f", "g"}
	for seed := range uint64(3000) {
		story := timelinetest.New(t, seed,
			"s-a:breaker", "a-b:recloser", "b-c:manual", "c-d:recloser", "d-e", "b-f:fuse", "s-g:breaker", "e-g:open")
		random := rand.New(rand.NewPCG(seed, 1))
		for range 6 {
			switch device := &story.Model.Switches[random.IntN(len(story.Model.Switches))]; random.IntN(8) {
			case 0, 1, 2:
				story.Silence(device.ID)
			case 3, 4, 5:
				story.Trip(buses[random.IntN(len(buses))])
			case 6:
				story.Move(device.ID, false, switchio.CauseManual)
			default:
				story.LoseSource("s")
			}
			l := story.NewTimeline()
			for sw := range grid.SwitchIndex(len(story.Model.Switches)) {
				inferred := position.Infer(l, sw).Position
				if !l.GetSwitch(sw).IsSilent || inferred == position.Unknown {
					continue
				}
				if inferredCount++; (inferred == position.Closed) != story.IsClosed(sw) {
					t.Fatalf("seed %d: %s is inferred to have position %d", seed, story.Model.Switches[sw].ID, inferred)
				}
			}
		}
	}
	if inferredCount < 300 {
		t.Errorf("%d positions were inferred, expected at least 300", inferredCount)
	}
}

func TestOnlyAGrantBesideAFaultMakesAReportingSwitchUnknown(t *testing.T) {
	story := timelinetest.New(t, 1, "s-a:breaker", "a-b", "b-c", "c-d", "d-e")
	story.Trip("b")
	story.Silence("d-e")
	story.Move("s-a", true, switchio.CauseManual)
	story.Trip("b")
	for id, expected := range map[string]position.Set{
		"s-a": position.Open, "a-b": position.Unknown, "b-c": position.Unknown, "d-e": position.Unknown,
	} {
		if actual := position.Get(story.NewTimeline(), story.Model.SwitchByID[id]); actual != expected {
			t.Errorf("the positions of %s are %d, expected %d", id, actual, expected)
		}
	}
	story = timelinetest.New(t, 1, "s-a:breaker", "a-b", "b-c", "c-d")
	story.Trip("a")
	if actual := position.Get(story.NewTimeline(), story.Model.SwitchByID["b-c"]); actual != position.Closed {
		t.Errorf("the positions of b-c, between two clear segments, are %d, expected closed", actual)
	}
}
