package leadertest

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

// CrewCase is a network with the feeders a and b, and the steps of a truthful crew on it.
type CrewCase struct {
	// switches holds "FROM-TO:KIND" for each switch but the breakers a0-a1 and b0-b1. KIND is a key of crewSwitchKinds.
	switches     []string
	hasLineTests bool
	// Steps holds "VERB TARGET DURATION"; see playStep. A step that does not apply to the plant's state does nothing.
	Steps []string
}

var crewSwitchKinds = map[string]grid.SwitchRecord{
	"remote": {}, "manual": {Remote: new(false)}, "breaker": {Kind: "breaker"},
	"recloser": {Kind: "recloser"}, "fuse": {Kind: "recloser", Remote: new(false)},
	"tie": {NormallyOpen: true}, "manual-tie": {NormallyOpen: true, Remote: new(false)},
}

func (c CrewCase) String() string {
	return fmt.Sprintf("%s | %v | %s", strings.Join(c.switches, " "), c.hasLineTests, strings.Join(c.Steps, ", "))
}

// ParseCrewCase is the inverse of String.
func ParseCrewCase(text string) CrewCase {
	parts := strings.Split(text, " | ")
	return CrewCase{strings.Fields(parts[0]), parts[1] == "true", strings.Split(parts[2], ", ")}
}

func (c CrewCase) ReplaceNetwork(network *grid.Network) {
	*network = grid.Network{}
	for _, name := range []string{"a", "b"} {
		network.Sources = append(network.Sources, grid.SourceRecord{ID: name, Bus: name + "0", KV: 12.47})
		network.Feeders = append(network.Feeders, grid.FeederRecord{ID: name, Breaker: name + "0-" + name + "1"})
		network.Buses = append(network.Buses, grid.BusRecord{ID: name + "0"})
	}
	for _, text := range slices.Concat([]string{"a0-a1:breaker", "b0-b1:breaker"}, c.switches) {
		id, kind, _ := strings.Cut(text, ":")
		record := crewSwitchKinds[kind]
		record.ID = id
		if record.From, record.To, _ = strings.Cut(id, "-"); !record.NormallyOpen {
			network.Buses = append(network.Buses, grid.BusRecord{ID: record.To, KW: 100, Customers: 10})
		}
		network.Switches = append(network.Switches, record)
	}
	if !c.hasLineTests {
		RemoveLineTests(network)
	}
}

var (
	FirstCrewSeed = flag.Uint64("crew-seed", 1, "the first seed of TestRandomCrewSequences")
	CrewSeedCount = flag.Uint64("crew-count", 20, "the number of seeds of TestRandomCrewSequences")
	ReplayedCase  = flag.String("crew-case", "", "a case that TestRandomCrewSequences has printed, to play instead of the seeds")
)

func DrawElement(random *rand.Rand, elements ...string) string {
	return elements[random.IntN(len(elements))]
}

// DrawCrewNetwork returns a case with no steps.
func DrawCrewNetwork(random *rand.Rand) CrewCase {
	c := CrewCase{hasLineTests: random.IntN(2) == 0}
	buses, switchIDs := [2][]string{{"a1"}, {"b1"}}, []string{"a0-a1", "b0-b1"}
	addSwitch := func(from, to string, kinds ...string) {
		if id := from + "-" + to; !slices.Contains(switchIDs, id) {
			switchIDs, c.switches = append(switchIDs, id), append(c.switches, id+":"+DrawElement(random, kinds...))
		}
	}
	for feeder, addedCount := range []int{2 + random.IntN(4), random.IntN(3)} {
		for index := range addedCount {
			bus := fmt.Sprintf("%c%d", 'a'+feeder, index+2)
			addSwitch(DrawElement(random, buses[feeder][max(0, index-1):]...), bus, "manual", "manual", "manual", "fuse", "fuse",
				"remote", "remote", "recloser")
			buses[feeder] = append(buses[feeder], bus)
		}
	}
	for range 1 + random.IntN(2) {
		addSwitch(DrawElement(random, buses[0][1:]...), DrawElement(random, buses[1]...), "tie", "manual-tie")
	}
	return c
}

// ListTargets returns the targets to which each verb applies now.
func (p *CrewPlayer) ListTargets() map[string][]string {
	targets := map[string][]string{"restart": {"-"}, "wait": {"- 15s", "- 15s", "- 60s", "- 120s"}}
	addTarget := func(verb, id string, isApplicable bool) {
		if isApplicable {
			targets[verb] = append(targets[verb], id)
		}
	}
	for segment := range grid.SegmentIndex(len(p.Model.Segments)) {
		id, draft := p.Model.SegmentID(segment), p.GetTerm().Draft
		addTarget("fault", id, p.IsLive(segment) && p.Model.Segments[segment].Source == grid.None && len(p.RemoveFaults) < 2)
		addTarget("follow", id, draft.IsDead(segment) || !p.IsLive(segment))
		addTarget("repair", id, !p.IsLive(segment))
		addTarget("release", id, draft.NeedsRelease(segment))
		addTarget("tag", id, !p.IsLive(segment))
		addTarget("untag", id, p.tagIDs[segment] != 0)
	}
	for sw := range grid.SwitchIndex(len(p.Model.Switches)) {
		addTarget("open", p.Model.Switches[sw].ID, p.IsClosed[sw])
		addTarget("move", p.Model.Switches[sw].ID, !p.Model.Switches[sw].Remote && (p.IsClosed[sw] || p.isSafeToClose(sw)))
		addTarget("close", p.Model.Switches[sw].ID, !p.IsClosed[sw] && p.isSafeToClose(sw))
	}
	addTarget("mark", "-", len(p.Unmarked) > 0)
	return targets
}

// listSimplerCases returns the cases that lack one step, one mark delay, or one switch that supplies no other.
func listSimplerCases(c CrewCase) (simpler []CrewCase) {
	for index, step := range slices.Backward(c.Steps) {
		simpler = append(simpler, CrewCase{c.switches, c.hasLineTests, slices.Delete(slices.Clone(c.Steps), index, index+1)})
		if words := strings.Fields(step); len(words) == 3 && words[0] != "wait" {
			simpler = append(simpler, CrewCase{c.switches, c.hasLineTests,
				slices.Replace(slices.Clone(c.Steps), index, index+1, words[0]+" "+words[1])})
		}
	}
	for index, text := range c.switches {
		id, kind, _ := strings.Cut(text, ":")
		if _, bus, _ := strings.Cut(id, "-"); crewSwitchKinds[kind].NormallyOpen || strings.Count(strings.Join(c.switches, " "), bus) == 1 {
			simpler = append(simpler, CrewCase{slices.Delete(slices.Clone(c.switches), index, index+1), c.hasLineTests, c.Steps})
		}
	}
	return simpler
}

// ShrinkCrewCase returns a case with a violation of the same kind, none of whose simpler cases has one.
func ShrinkCrewCase(t *testing.T, c CrewCase, kind error, playCase func(*testing.T, CrewCase) error) CrewCase {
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

func CheckCrewCase(t *testing.T, text string) {
	if err := PlayCrewCase(t, ParseCrewCase(text)); err != nil {
		t.Error(err)
	}
}
