package execute_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

var (
	firstCrewSeed = flag.Uint64("crew-seed", 1, "the first seed of TestRandomCrewSequences")
	crewSeedCount = flag.Uint64("crew-count", 20, "the number of seeds of TestRandomCrewSequences")
	replayedCase  = flag.String("crew-case", "", "a case that TestRandomCrewSequences has printed, to play instead of the seeds")
)

func drawElement(random *rand.Rand, elements ...string) string {
	return elements[random.IntN(len(elements))]
}

// drawCrewNetwork returns a case with no steps.
func drawCrewNetwork(random *rand.Rand) crewCase {
	c := crewCase{hasLineTests: random.IntN(2) == 0}
	buses, switchIDs := [2][]string{{"a1"}, {"b1"}}, []string{"a0-a1", "b0-b1"}
	addSwitch := func(from, to string, kinds ...string) {
		if id := from + "-" + to; !slices.Contains(switchIDs, id) {
			switchIDs, c.switches = append(switchIDs, id), append(c.switches, id+":"+drawElement(random, kinds...))
		}
	}
	for feeder, addedCount := range []int{2 + random.IntN(4), random.IntN(3)} {
		for index := range addedCount {
			bus := fmt.Sprintf("%c%d", 'a'+feeder, index+2)
			addSwitch(drawElement(random, buses[feeder][max(0, index-1):]...), bus, "manual", "manual", "manual", "fuse", "fuse", "remote", "remote", "recloser")
			buses[feeder] = append(buses[feeder], bus)
		}
	}
	for range 1 + random.IntN(2) {
		addSwitch(drawElement(random, buses[0][1:]...), drawElement(random, buses[1]...), "tie", "manual-tie")
	}
	return c
}

// listTargets returns the targets to which each verb applies now.
func (p *crewPlayer) listTargets() map[string][]string {
	targets := map[string][]string{"restart": {"-"}, "wait": {"- 15s", "- 15s", "- 60s", "- 120s"}}
	addTarget := func(verb, id string, isApplicable bool) {
		if isApplicable {
			targets[verb] = append(targets[verb], id)
		}
	}
	for segment := range grid.SegmentIndex(len(p.model.Segments)) {
		id, draft := p.model.SegmentID(segment), p.getTerm().Draft
		addTarget("fault", id, p.isLive(segment) && p.model.Segments[segment].Source == grid.None && len(p.removeFaults) < 2)
		addTarget("follow", id, draft.IsDead(segment) || !p.isLive(segment))
		addTarget("repair", id, !p.isLive(segment))
		addTarget("release", id, draft.NeedsRelease(segment))
		addTarget("tag", id, !p.isLive(segment))
		addTarget("untag", id, p.tagIDs[segment] != 0)
	}
	for sw := range grid.SwitchIndex(len(p.model.Switches)) {
		addTarget("open", p.model.Switches[sw].ID, p.isClosed[sw])
		addTarget("move", p.model.Switches[sw].ID, !p.model.Switches[sw].Remote && (p.isClosed[sw] || p.isSafeToClose(sw)))
		addTarget("close", p.model.Switches[sw].ID, !p.isClosed[sw] && p.isSafeToClose(sw))
	}
	addTarget("mark", "-", len(p.unmarked) > 0)
	return targets
}

// playRandomCrewCase draws each step from the state that the earlier ones have left. It returns the case and its first violation.
func playRandomCrewCase(t *testing.T, seed uint64) (crewCase, error) {
	const stepCount = 40
	random := rand.New(rand.NewPCG(seed, 0))
	c := drawCrewNetwork(random)
	p := startCrewPlayer(t, c)
	verbs := strings.Fields("fault fault follow follow follow follow follow repair repair repair release release tag untag untag open open close close close close close wait wait wait wait restart")
	if seed%2 == 0 {
		verbs = append(verbs, "move", "move", "move", "mark", "mark", "mark", "mark", "mark", "mark")
	}
	for len(c.steps) < stepCount && p.violation == nil {
		verb := drawElement(random, verbs...)
		if targets := p.listTargets()[verb]; len(targets) > 0 {
			step := verb + " " + drawElement(random, targets...)
			if verb == "follow" || verb == "open" || verb == "close" {
				step += drawElement(random, "", "", "", " 5s", " 45s", " -5s", " -45s")
			}
			c.steps, p.violation = append(c.steps, step), p.playSteps(step)
		}
	}
	return c, p.playSteps(finalCrewSteps...)
}

// listSimplerCases returns the cases that lack one step, one mark delay, or one switch that supplies no other.
func listSimplerCases(c crewCase) (simpler []crewCase) {
	for index, step := range slices.Backward(c.steps) {
		simpler = append(simpler, crewCase{c.switches, c.hasLineTests, slices.Delete(slices.Clone(c.steps), index, index+1)})
		if words := strings.Fields(step); len(words) == 3 && words[0] != "wait" {
			simpler = append(simpler, crewCase{c.switches, c.hasLineTests, slices.Replace(slices.Clone(c.steps), index, index+1, words[0]+" "+words[1])})
		}
	}
	for index, text := range c.switches {
		id, kind, _ := strings.Cut(text, ":")
		if _, bus, _ := strings.Cut(id, "-"); crewSwitchKinds[kind].NormallyOpen || strings.Count(strings.Join(c.switches, " "), bus) == 1 {
			simpler = append(simpler, crewCase{slices.Delete(slices.Clone(c.switches), index, index+1), c.hasLineTests, c.steps})
		}
	}
	return simpler
}

// shrinkCrewCase returns a case with a violation of the same kind, none of whose simpler cases has one.
func shrinkCrewCase(t *testing.T, c crewCase, kind error, playCase func(*testing.T, crewCase) error) crewCase {
	simpler := listSimplerCases(c)
	for index, passCount := 0, 0; passCount < len(simpler); {
		if candidate := simpler[index%len(simpler)]; errors.Is(playCase(t, candidate), kind) {
			c, simpler, passCount = candidate, listSimplerCases(candidate), 0
		} else {
			index, passCount = index+1, passCount+1
		}
	}
	return c
}

func checkCrewCase(t *testing.T, text string) {
	if err := playCrewCase(t, parseCrewCase(text)); err != nil {
		t.Error(err)
	}
}

func TestRandomCrewSequences(t *testing.T) {
	if *replayedCase != "" {
		checkCrewCase(t, *replayedCase)
		return
	}
	for seed := *firstCrewSeed; seed < *firstCrewSeed+*crewSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if c, err := playRandomCrewCase(t, seed); err != nil {
				shrunk := shrinkCrewCase(t, c, errors.Unwrap(err), playCrewCase)
				t.Errorf("%v; replay with -log -crew-case '%v'", playCrewCase(t, shrunk), shrunk)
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
			checkCrewCase(t, text)
		})
	}
}

func TestBlownFuseOutlastsTheRepairReportAndABackfeed(t *testing.T) {
	checkCrewCase(t, "a1-a2:manual a2-a3:fuse a3-a5:recloser a3-b1:tie | false | fault a3, open b0-b1, repair a3, "+
		"move a1-a2, mark -, follow a5, follow a2, close b0-b1")
}

func TestFuseTripSoonAfterATieMarkListsItsWholeOutage(t *testing.T) {
	checkCrewCase(t, "a1-a2:manual a2-a3:fuse a2-a4:manual a4-a5:remote a3-b1:manual-tie | true | open a1-a2, close a3-b1, fault a5")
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
			checkCrewCase(t, text)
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
			c := parseCrewCase("a1-a2:manual a2-a3:fuse a2-a4:remote a3-b1:tie | true | " + steps[0])
			p := startCrewPlayer(t, c)
			p.checkError(p.playSteps(c.steps...))
			fuse := p.model.SwitchByID["a2-a3"]
			p.sendWrite(newClosedMark("a2-a3"), "")
			p.followPlant(settleTime)
			p.checkError(p.playSteps(strings.Split(steps[1], ", ")...))
			if p.followPlant(settleTime); !p.getTerm().Draft.IsClosed(fuse) {
				t.Error("a2-a3 is logged as open, although the crew has yet to close it")
			}
		})
	}
}

func TestTieMarkAfterAnEndedOutageOfTheBackupInventsNoFault(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote b1-b2:fuse b2-b3:manual a2-b3:manual-tie | true | fault b1, open a1-a2, restart -, close a1-a2, tag b3, wait - 15s, open b2-b3, follow b3, close a2-b3")
	p.expectOutages("b1:faulted b2:held")
	p.checkError(p.playSteps(slices.Concat([]string{"repair b2", "release b2", "follow b2"}, finalCrewSteps)...))
}

func TestLateOpenMarkReinstatesAFault(t *testing.T) {
	c := parseCrewCase("a1-a2:manual a2-a3:manual a3-b1:tie | true | fault a2, open a1-a2, move a2-a3, close a3-b1, repair a1, wait - 120s")
	p := startCrewPlayer(t, c)
	p.checkError(p.playSteps(c.steps...))
	p.expectOutages("")
	p.checkError(p.playSteps(finalCrewSteps...))
	p.expectOutages("a2:faulted")
}

func TestSupplyReturnsThroughAPossibleTrip(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:fuse a2-a3:fuse b1-b2:manual b1-b3:remote a3-b3:manual-tie | false | open a2-a3, close a3-b3, fault b2, close a2-a3, fault a3, open a0-a1, close a0-a1, open a0-a1, close a0-a1")
	p.checkError(p.playSteps(finalCrewSteps...))
	p.checkError(p.checkListedCause("a2", "possible_trip"))
	p.checkError(p.playSteps("open a2-a3"))
	p.checkError(p.checkListedCause("a3", "faulted"))
}
