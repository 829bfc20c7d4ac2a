package locate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

// trip is the evidence after the breaker of a radial feeder has tripped. Segment 0 is
// the source; switch i leads from its parent to segment i+1; switch 0 is the breaker.
type trip struct {
	model *grid.Model
	// indications has a letter for each switch: p passage away from the source, n none, a awaited, u unavailable.
	indications []byte
	repaired    grid.SegmentIndex
	// followsTrip and hasPriorPassage are the answers for every switch.
	followsTrip, hasPriorPassage bool
}

func newTrip(t *testing.T, parents []int, recloser int) *trip {
	t.Helper()
	network := &grid.Network{
		Format: grid.Format, Sources: []grid.SourceRecord{{ID: "t", Bus: "0", KV: 12.47}},
		Feeders: []grid.FeederRecord{{ID: "f", Breaker: "s0"}}, Buses: []grid.BusRecord{{ID: "0"}},
	}
	for index, parent := range parents {
		network.Buses = append(network.Buses, grid.BusRecord{ID: fmt.Sprint(index + 1)})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: fmt.Sprint("s", index), From: fmt.Sprint(parent), To: fmt.Sprint(index + 1)})
	}
	network.Switches[recloser].Kind = "recloser"
	network.Switches[0].Kind = "breaker"
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	return &trip{model: model, indications: slices.Repeat([]byte("n"), len(parents))}
}

func (e *trip) IsDead(segment grid.SegmentIndex) bool              { return segment != 0 }
func (e *trip) IsClosed(sw grid.SwitchIndex) bool                  { return sw != 0 }
func (e *trip) IsInDoubt(grid.SwitchIndex) bool                    { return false }
func (e *trip) IsBarrier(grid.SwitchIndex, grid.SegmentIndex) bool { return false }
func (e *trip) IsSupplyTraced(grid.SegmentIndex) bool              { return false }

func (e *trip) MayFollowTrip(grid.SwitchIndex) bool                           { return e.followsTrip }
func (e *trip) HasPriorPassage(grid.SwitchIndex) bool                         { return e.hasPriorPassage }
func (e *trip) IsUnlikelyEntry(grid.SwitchIndex, grid.SegmentIndex) bool      { return false }
func (e *trip) IsRepaired(segment grid.SegmentIndex) bool                     { return segment == e.repaired }
func (e *trip) LostSimultaneously(_, _ grid.SegmentIndex) bool                { return true }
func (e *trip) IsRepairedSinceClose(grid.SwitchIndex, grid.SegmentIndex) bool { return false }
func (e *trip) LostTogether(_, _ grid.SegmentIndex) bool                      { return true }

func (e *trip) GetPassage(sw grid.SwitchIndex, segment grid.SegmentIndex) Passage {
	flagged := Out
	if e.model.Switches[sw].SideOf(segment) == grid.To {
		flagged = In
	}
	return map[byte]Passage{'p': flagged, 'n': NoPassage, 'a': Awaited, 'u': Unavailable}[e.indications[sw]]
}

func (e *trip) locateFaults() map[grid.SegmentIndex]Verdict {
	return NewLocator(e.model).Locate(e, e.model.Feeders[0].Segments)
}

var verdictNames = map[Verdict]string{
	Pending: "pending", Healthy: "healthy", Traversed: "traversed", Provisional: "provisional",
	Unproved: "unproved", Faulted: "faulted", Doubtful: "doubtful", InZone: "zone",
}

func TestVerdictsOnAChainOfFourSegments(t *testing.T) {
	for _, c := range []struct {
		name, indications, expected  string
		recloser                     int
		repaired                     grid.SegmentIndex
		followsTrip, hasPriorPassage bool
	}{
		{name: "complete", indications: "ppnn", expected: "traversed faulted healthy healthy"},
		{name: "exit awaited", indications: "ppan", expected: "traversed pending pending healthy"},
		{name: "awaited beyond the fault", indications: "pnan", expected: "faulted provisional provisional healthy"},
		{name: "awaited on the path", indications: "paap", expected: "provisional provisional traversed faulted"},
		{name: "awaited recloser on the path", indications: "paap", recloser: 2, expected: "pending pending traversed faulted"},
		{name: "awaited recloser beyond the fault", indications: "pnan", recloser: 2, expected: "faulted provisional provisional healthy"},
		{name: "awaited recloser after a prior passage", indications: "pnan", recloser: 2, hasPriorPassage: true, expected: "faulted pending pending healthy"},
		{name: "awaited recloser that may have tripped earlier", indications: "pnan", recloser: 2, followsTrip: true, expected: "faulted pending pending healthy"},
		{name: "exit silent", indications: "ppun", expected: "traversed zone zone healthy"},
		{name: "silent on the path", indications: "pupn", expected: "healthy traversed faulted healthy"},
		{name: "silent beyond the fault", indications: "pnun", expected: "faulted healthy healthy healthy"},
		{name: "silent breaker", indications: "unnn", expected: "zone healthy healthy healthy"},
		{name: "silent recloser that no current reached", indications: "pnun", recloser: 2, expected: "faulted healthy healthy healthy"},
		{name: "silent recloser that may have tripped earlier", indications: "pnun", recloser: 2, followsTrip: true, expected: "faulted unproved unproved healthy"},
		{name: "silent recloser after a prior passage", indications: "pnun", recloser: 2, hasPriorPassage: true, expected: "faulted unproved unproved healthy"},
		{name: "silent recloser on the path", indications: "pupn", recloser: 1, expected: "unproved traversed faulted healthy"},
		{name: "missed or false flag", indications: "pnpn", expected: "doubtful traversed doubtful healthy"},
		{name: "repaired", indications: "ppnn", repaired: 2, expected: "traversed healthy healthy healthy"},
		{name: "part of a zone repaired", indications: "ppun", repaired: 2, expected: "traversed healthy unproved healthy"},
	} {
		evidence := newTrip(t, []int{0, 1, 2, 3}, c.recloser)
		evidence.indications, evidence.repaired = []byte(c.indications), c.repaired
		evidence.followsTrip, evidence.hasPriorPassage = c.followsTrip, c.hasPriorPassage
		var names []string
		verdicts := evidence.locateFaults()
		for _, segment := range evidence.model.Feeders[0].Segments {
			names = append(names, verdictNames[verdicts[segment]])
		}
		if actual := strings.Join(names, " "); actual != c.expected {
			t.Errorf("%s (%s): the verdicts are %q, expected %q", c.name, c.indications, actual, c.expected)
		}
	}
}

// drawTrip returns a tree with complete, correct indications of faultCount faults in one
// trip, and the faulted segments that the path of another fault does not mask.
func drawTrip(t *testing.T, random *rand.Rand, faultCount int) (evidence *trip, parents, shown []int) {
	parents = []int{0}
	for len(parents) < segmentCount {
		parents = append(parents, 1+random.IntN(len(parents)))
	}
	evidence = newTrip(t, parents, 0)
	for _, index := range slices.Sorted(slices.Values(random.Perm(segmentCount)[:faultCount])) {
		for segment := index + 1; segment != 0; segment = parents[segment-1] {
			evidence.indications[segment-1] = 'p'
			shown = slices.DeleteFunc(shown, func(faulted int) bool { return faulted == segment })
		}
		shown = append(shown, index+1)
	}
	return evidence, parents, shown
}

const segmentCount = 6

// Whichever indications are missing, a segment with a shown fault is never cleared,
// and no other is marked as faulted. Once none is awaited, only the zones of the faults
// stay dead, and only a branch at a silent switch needs a line test.
func TestMissingIndicationsNeverMislocateAFault(t *testing.T) {
	for seed := range uint64(60) {
		evidence, parents, shown := drawTrip(t, rand.New(rand.NewPCG(seed, 1)), 1+int(seed%2))
		truth := slices.Clone(evidence.indications)
		for combination := range 3 * 3 * 3 * 3 * 3 * 3 {
			zoneOf := []int{0} // A zone is named by its segment nearest to the source.
			for sw, digits := 0, combination; sw < segmentCount; sw, digits = sw+1, digits/3 {
				evidence.indications[sw] = []byte{truth[sw], 'a', 'u'}[digits%3]
				if zoneOf = append(zoneOf, sw+1); sw > 0 && digits%3 != 0 {
					zoneOf[sw+1] = zoneOf[parents[sw]]
				}
			}
			isAwaited := slices.Contains(evidence.indications, 'a')
			for segment, verdict := range evidence.locateFaults() {
				isFaulted := slices.Contains(shown, int(segment))
				isAllowed := map[Verdict]bool{
					Healthy: !isFaulted, Traversed: !isFaulted, Faulted: isFaulted, Pending: isAwaited, Provisional: isAwaited && !isFaulted,
					InZone: slices.ContainsFunc(shown, func(faulted int) bool { return zoneOf[faulted] == zoneOf[segment] }),
					// A single fault always leaves evidence of its zone.
					Unproved: evidence.indications[segment-1] == 'u' && (!isFaulted || len(shown) > 1),
				}
				if !isAllowed[verdict] {
					t.Fatalf("parents %v, faults in %v, indications %s: segment %d is %s", parents, shown, evidence.indications, segment, verdictNames[verdict])
				}
			}
		}
	}
}
