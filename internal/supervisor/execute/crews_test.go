package execute_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
)

// playRandomCrewCase draws each step from the state that the earlier ones have left. It returns the case and its first violation.
func playRandomCrewCase(t *testing.T, seed uint64) (leadertest.CrewCase, error) {
	const stepCount = 40
	random := rand.New(rand.NewPCG(seed, 0))
	c := leadertest.DrawCrewNetwork(random)
	p := leadertest.StartCrewPlayer(t, c)
	verbs := strings.Fields("fault fault follow follow follow follow follow repair repair repair release release tag untag untag open open close close close close close wait wait wait wait restart")
	if seed%2 == 0 {
		verbs = append(verbs, "move", "move", "move", "mark", "mark", "mark", "mark", "mark", "mark")
	}
	for len(c.Steps) < stepCount && p.Violation == nil {
		verb := leadertest.DrawElement(random, verbs...)
		if targets := p.ListTargets()[verb]; len(targets) > 0 {
			step := verb + " " + leadertest.DrawElement(random, targets...)
			if verb == "follow" || verb == "open" || verb == "close" {
				step += leadertest.DrawElement(random, "", "", "", " 5s", " 45s", " -5s", " -45s")
			}
			c.Steps, p.Violation = append(c.Steps, step), p.PlaySteps(step)
		}
	}
	return c, p.PlaySteps(leadertest.FinalCrewSteps...)
}

func TestRandomCrewSequences(t *testing.T) {
	if *leadertest.ReplayedCase != "" {
		leadertest.CheckCrewCase(t, *leadertest.ReplayedCase)
		return
	}
	for seed := *leadertest.FirstCrewSeed; seed < *leadertest.FirstCrewSeed+*leadertest.CrewSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if c, err := playRandomCrewCase(t, seed); err != nil {
				shrunk := leadertest.ShrinkCrewCase(t, c, errors.Unwrap(err), leadertest.PlayCrewCase)
				t.Errorf("%v; replay with -log -crew-case '%v'", leadertest.PlayCrewCase(t, shrunk), shrunk)
			}
		})
	}
}

func TestCrewRegressions(t *testing.T) {
	for name, text := range map[string]string{
		"tie mark after an outage of the backup":          "a1-a2:manual a2-a3:manual b1-b2:manual a2-b2:manual-tie | true | open b0-b1, close b0-b1, fault a3, open a1-a2, open a2-a3, repair a2, release a2, close a2-b2",
		"suspect supplied from its far side":              "a1-a2:manual a2-a3:manual a3-b1:tie | true | fault a1, open a1-a2, close a3-b1",
		"tie mark from an unsensed backup":                "a1-a2:fuse b1-b2:fuse a2-b2:manual-tie | false | fault a1, fault b1, repair b1, open a1-a2, close a2-b2",
		"fuse trip beside an unmarked open":               "a1-a2:fuse a2-a3:manual a3-b1:tie | true | fault a1, move a2-a3, repair a1, wait - 60s, fault a2",
		"fuse trip on a backfed lateral":                  "a1-a2:fuse a2-a3:fuse a3-b1:manual-tie | true | open a2-a3, close a3-b1, fault a1, open a1-a2, close a2-a3, fault a2",
		"fuse trip on a backfed lateral, with late marks": "a1-a2:fuse a1-a3:fuse a2-a4:fuse b1-b2:fuse a4-b1:manual-tie a3-b2:tie | true | move b1-b2, move a2-a4, close a4-b1, fault a1, open a1-a2, close a2-a4, fault a2",
		"fuse trip on a backup after a pickup":            "a1-a2:manual a2-a3:manual a3-a4:fuse b1-b2:fuse a4-b2:manual-tie | false | fault a4, repair a4, close a4-b2, repair b2, fault b2",
		"open of a supplied suspect":                      "a1-a2:manual a2-a3:manual a3-b1:manual-tie | true | fault a2, open a2-a3, release a3, close a3-b1, open a3-b1, repair a3, repair a2, repair a1",
		"repaired segment behind a supplied suspect":      "a1-a2:manual a2-a4:manual a4-b1:manual-tie | true | fault a1, fault b1, follow b1, repair a2, follow b1, open a1-a2, follow b1, close a4-b1",
		"fuse trip before a late open mark":               "a1-a2:recloser a2-a4:fuse a4-a5:fuse a5-b1:tie | false | move a4-a5, close a5-b1, fault a4",
		"trip of the backup before a late open mark":      "a1-a2:manual a2-a3:manual b1-b2:fuse a2-b2:manual-tie | true | move a1-a2, close a2-b2, fault a3",
		"fuse trip among undone moves":                    "a1-a2:fuse a2-a4:fuse b1-b2:manual b2-b3:remote a4-b3:manual-tie | false | fault a4, move a1-a2, repair a4, move a1-a2, mark -, fault a2, move a4-b3, move b1-b2, move b1-b2",
		"unmarked open beside another manual switch":      "a1-a2:manual a2-a3:manual a3-a4:remote | false | fault a3, move a2-a3, close a0-a1, wait - 15s, mark -, repair a2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leadertest.CheckCrewCase(t, text)
		})
	}
}

func TestBlownFuseOutlastsTheRepairReportAndABackfeed(t *testing.T) {
	leadertest.CheckCrewCase(t, "a1-a2:manual a2-a3:fuse a3-a5:recloser a3-b1:tie | false | fault a3, open b0-b1, repair a3, "+
		"move a1-a2, mark -, follow a5, follow a2, close b0-b1")
}

func TestFuseTripSoonAfterATieMarkListsItsWholeOutage(t *testing.T) {
	leadertest.CheckCrewCase(t, "a1-a2:manual a2-a3:fuse a2-a4:manual a4-a5:remote a3-b1:manual-tie | true | open a1-a2, close a3-b1, fault a5")
}

func TestFaultDuringAnUnmarkedCloseIsNotClear(t *testing.T) {
	for name, text := range map[string]string{
		"sensed segment":   "a1-a2:manual a2-a3:remote | false | open a1-a2, move a1-a2, fault a2, move a1-a2, release a2, close a0-a1",
		"unsensed segment": "a1-a2:manual a2-a3:manual a3-a4:remote | false | open a1-a2, move a1-a2, fault a2, move a1-a2, release a2, close a0-a1",
		"restart":          "a1-a2:manual a2-a3:remote | true | open a1-a2, move a1-a2, wait - 60s, fault a2, move a1-a2, release a2, repair a1, wait - 120s, restart -",
		"remote tie":       "a1-a2:manual a2-b1:tie | false | open a1-a2, move a1-a2, fault a2, move a1-a2, release a2, close a0-a1",
		"manual tie":       "a1-a2:remote a2-b1:manual-tie | false | open a1-a2, move a2-b1, fault a2, move a2-b1, release a2, close b0-b1",
		"fuse":             "a1-a2:fuse a2-a3:remote | false | open a1-a2, move a1-a2, fault a2, release a2",
		"upstream fuse":    "a1-a2:fuse a2-a3:manual a3-a4:remote | false | open a2-a3, move a2-a3, fault a3, move a2-a3, release a3, close a1-a2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leadertest.CheckCrewCase(t, text)
		})
	}
}

func TestEarlyFuseMarkOutlastsALossThatTheFuseDidNotCause(t *testing.T) {
	for name, steps := range map[string][2]string{
		"trip, then backfeed":        {"open a2-a3", "fault a1, close a3-b1"},
		"manual open, then backfeed": {"open a2-a3", "open a1-a2, close a3-b1"},
		"backfeed, then trip":        {"open a2-a3, close a3-b1", "fault a1"},
		"backfeed, then manual open": {"open a2-a3, close a3-b1", "open a1-a2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := leadertest.ParseCrewCase("a1-a2:manual a2-a3:fuse a2-a4:remote a3-b1:tie | true | " + steps[0])
			p := leadertest.StartCrewPlayer(t, c)
			p.CheckError(p.PlaySteps(c.Steps...))
			fuse := p.Model.SwitchByID["a2-a3"]
			p.SendWrite(leadertest.NewClosedMark("a2-a3"), "")
			p.FollowPlant(leadertest.SettleTime)
			p.CheckError(p.PlaySteps(strings.Split(steps[1], ", ")...))
			if p.FollowPlant(leadertest.SettleTime); !p.GetTerm().Draft.IsClosed(fuse) {
				t.Error("a2-a3 is logged as open, although the crew has yet to close it")
			}
		})
	}
}

func TestTieMarkAfterAnEndedOutageOfTheBackupInventsNoFault(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote b1-b2:fuse b2-b3:manual a2-b3:manual-tie | true | fault b1, open a1-a2, restart -, close a1-a2, tag b3, wait - 15s, open b2-b3, follow b3, close a2-b3")
	p.ExpectOutages("b1:faulted b2:held")
	p.CheckError(p.PlaySteps(slices.Concat([]string{"repair b2", "release b2", "follow b2"},
		leadertest.FinalCrewSteps)...))
}

func TestLateOpenMarkReinstatesAFault(t *testing.T) {
	c := leadertest.ParseCrewCase("a1-a2:manual a2-a3:manual a3-b1:tie | true | fault a2, open a1-a2, move a2-a3, close a3-b1, repair a1, wait - 120s")
	p := leadertest.StartCrewPlayer(t, c)
	p.CheckError(p.PlaySteps(c.Steps...))
	p.ExpectOutages("")
	p.CheckError(p.PlaySteps(leadertest.FinalCrewSteps...))
	p.ExpectOutages("a2:faulted")
}

func TestSupplyReturnsThroughAPossibleTrip(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:fuse a2-a3:fuse b1-b2:manual b1-b3:remote a3-b3:manual-tie | false | open a2-a3, close a3-b3, fault b2, close a2-a3, fault a3, open a0-a1, close a0-a1, open a0-a1, close a0-a1")
	p.CheckError(p.PlaySteps(leadertest.FinalCrewSteps...))
	p.CheckError(p.CheckListedCause("a2", "possible_trip"))
	p.CheckError(p.PlaySteps("open a2-a3"))
	p.CheckError(p.CheckListedCause("a3", "faulted"))
}
