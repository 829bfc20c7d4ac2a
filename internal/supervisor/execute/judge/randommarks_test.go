package judge_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

var replayedMarkCase = flag.String("mark-case", "", "a case that TestRandomMarksKeepLoggedFaults has printed, to play instead of the seeds")

// markPlayer adds two verbs to CrewPlayer: "silence" cuts the radio of a switch, and "premark" marks one closed with no
// close.
// The list of outages cannot be exact then, so it checks only that a logged fault stays logged until its repair.
type markPlayer struct {
	*leadertest.CrewPlayer
	wasLogged map[grid.SegmentIndex]bool
}

func startMarkPlayer(t *testing.T, c leadertest.CrewCase) markPlayer {
	return markPlayer{leadertest.StartCrewPlayer(t, c), map[grid.SegmentIndex]bool{}}
}

func (p markPlayer) isInTripZone(segment grid.SegmentIndex) bool {
	return len(p.GetTerm().Draft.ListSuspectingCandidates(segment)) > 0
}

func (p markPlayer) playMarkStep(step string) error {
	switch verb, target, _ := strings.Cut(step, " "); {
	case verb != "silence" && verb != "premark":
	case !slices.ContainsFunc(p.Model.Switches, func(device grid.Switch) bool { return device.ID == target }):
	case verb == "silence":
		p.CutRadio(target)
	default:
		p.SendRequest(leadertest.NewClosedMark(target))
	}
	p.Violation = nil
	if err := p.PlaySteps(step); err != nil {
		p.LogProgress("not checked: %v", err)
	}
	maps.DeleteFunc(p.wasLogged, func(segment grid.SegmentIndex, _ bool) bool { return p.RemoveFaults[segment] == nil })
	for _, segment := range slices.Sorted(maps.Keys(p.RemoveFaults)) {
		isLogged := p.GetTerm().Draft.HoldsKnownFault(segment) || p.isInTripZone(segment)
		if p.wasLogged[segment] && !isLogged && len(p.Unmarked) == 0 {
			return fmt.Errorf("%w at %v: %s has %v", leadertest.ErrForgottenFault, p.Now, p.Model.SegmentID(segment),
				p.GetTerm().Draft.Segment(segment).Condition)
		}
		p.wasLogged[segment] = p.wasLogged[segment] || isLogged
	}
	return nil
}

func playMarkCase(t *testing.T, c leadertest.CrewCase) error {
	p := startMarkPlayer(t, c)
	for _, step := range c.Steps {
		if err := p.playMarkStep(step); err != nil {
			return err
		}
	}
	return nil
}

// playRandomMarkCase is playRandomCrewCase for a markPlayer.
func playRandomMarkCase(t *testing.T, seed uint64) (c leadertest.CrewCase, err error) {
	const stepCount = 24
	random := rand.New(rand.NewPCG(seed, 1))
	c = leadertest.DrawCrewNetwork(random)
	p := startMarkPlayer(t, c)
	firstVerbs := [][]string{{"silence", "silence", "wait"}, {"silence", "open", "wait"}, {"close", "wait"}, {"fault", "fault", "fault", "fault", "wait"}}
	laterVerbs := strings.Fields("fault silence premark premark premark premark premark open open open open close close close close move move mark mark mark mark repair repair release wait wait")
	for len(c.Steps) < stepCount && err == nil {
		targets := p.ListTargets()
		for sw, device := range p.Model.Switches {
			if device.Remote {
				targets["silence"] = append(targets["silence"], device.ID)
			} else if !p.IsClosed[grid.SwitchIndex(sw)] && len(p.Unmarked) == 0 &&
				!p.GetTerm().Draft.IsClosed(grid.SwitchIndex(sw)) {
				targets["premark"] = append(targets["premark"], device.ID)
			}
		}
		// A repair of the fault would end the check.
		targets["repair"] = slices.DeleteFunc(targets["repair"],
			func(bus string) bool { return p.RemoveFaults[p.Model.GetSegmentOfBus(bus)] != nil })
		for _, verb := range []string{"fault", "open", "silence"} { // Marks matter only if the heads of the feeders have supply.
			if random.IntN(5) > 0 {
				targets[verb] = slices.DeleteFunc(targets[verb], func(id string) bool { return slices.Contains([]string{"a1", "b1", "a0-a1", "b0-b1"}, id) })
			}
		}
		verbs := laterVerbs
		if len(c.Steps) < len(firstVerbs) {
			verbs = firstVerbs[len(c.Steps)]
		}
		if verb := leadertest.DrawElement(random, verbs...); len(targets[verb]) > 0 {
			step := verb + " " + leadertest.DrawElement(random, targets[verb]...)
			c.Steps, err = append(c.Steps, step), p.playMarkStep(step)
		}
	}
	return c, err
}

func TestRandomMarksKeepLoggedFaults(t *testing.T) {
	if *replayedMarkCase != "" {
		if err := playMarkCase(t, leadertest.ParseCrewCase(*replayedMarkCase)); err != nil {
			t.Error(err)
		}
		return
	}
	for seed := *leadertest.FirstCrewSeed; seed < *leadertest.FirstCrewSeed+*leadertest.CrewSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if c, err := playRandomMarkCase(t, seed); err != nil {
				shrunk := leadertest.ShrinkCrewCase(t, c, errors.Unwrap(err), playMarkCase)
				t.Errorf("%v; replay with -log -mark-case '%v'", playMarkCase(t, shrunk), shrunk)
			}
		})
	}
}

func TestInferredSupplyEndsNoLoggedFault(t *testing.T) {
	for name, text := range map[string]string{
		"close before a silent sectionalizer":     "a1-a2:remote | true | silence a1-a2, fault a2, close a0-a1",
		"late tie mark":                           "a1-a3:manual b1-b3:remote a3-b1:manual-tie | true | silence b1-b3, fault b3, move a3-b1, mark -",
		"early mark behind a silent recloser":     "a1-a2:recloser a2-a3:manual b1-b2:manual a3-b2:tie | false | silence a1-a2, open a2-a3, wait - 15s, fault a2, close a3-b2, premark a2-a3",
		"early tie mark and a neighbour's repair": "a1-a2:manual a2-a3:remote a3-b1:manual-tie | false | silence a2-a3, fault a2, move a1-a2, mark -, close a0-a1, premark a3-b1, repair a3",
		"supply that ends before any survey":      "a1-a2:remote a2-a3:remote a3-a4:remote a3-b1:tie | true | silence a3-a4, wait - 15s, wait - 120s, wait - 15s, fault a2, wait - 60s, silence a2-a3, silence a1-a2, wait - 120s, wait - 60s, open a3-b1, release a3, fault a4, wait - 15s, repair a3, close a3-b1, open a3-b1",
		"zone in doubt after an early tie mark":   "a1-a2:fuse a2-a3:manual b1-b2:manual a2-b1:manual-tie | true | wait - 15s, silence a0-a1, wait - 15s, fault b2, premark a2-b1, wait - 15s, move b1-b2, open a2-a3, close a1-a2, move a2-b1, mark -",
		"early mark in a possible trip's zone":    "a1-a2:fuse a2-a3:manual a2-a4:fuse | false | fault a3, open a2-a3, premark a2-a3, close a1-a2",
		"old mark in a possible trip's zone":      "a1-a2:fuse a2-a3:manual a2-a4:fuse | false | fault a3, open a2-a3, premark a2-a3, wait - 60s, close a1-a2",
		"silent switch in a possible trip's zone": "a1-a2:fuse a1-a3:fuse a2-a4:remote | true | silence a2-a4, fault a4, close a1-a2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := playMarkCase(t, leadertest.ParseCrewCase(text+", wait - 60s, restart -")); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestReportEndsAFaultThatAnInferredSupplyKept(t *testing.T) {
	for _, isRepairReported := range []bool{false, true} {
		p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote | true | wait - 1s")
		restoreRadio := p.CutRadio("a1-a2")
		p.PlayFault("a1")()
		p.MoveByHand("a0-a1", scenario.PositionClosed)
		p.AdvanceTime(time.Minute)
		p.ExpectOutages("a2:faulted")
		expected := ""
		if isRepairReported {
			p.RepairBuses("a2")
			expected = "a2:unobserved"
		} else {
			restoreRadio()
		}
		p.AdvanceTime(leadertest.SettleTime)
		p.ExpectOutages(expected)
	}
}

func TestEarlyClosedMarkKeepsAPossibleTrip(t *testing.T) {
	p := startAfterMarkSteps(t, "a1-a2:fuse a2-a3:manual a2-a4:fuse | false | "+
		"fault a3, premark a1-a2, wait - 60s, restart -")
	p.ExpectOutages("a2:possible_trip a3:possible_trip a4:possible_trip")
}
