package plan

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// minPrior gives every segment of a failed test a share of its fault.
const minPrior = 1e-6

// suspectSet is a set of picked-up segments that holds a fault.
type suspectSet struct {
	segments []grid.SegmentIndex
	// canBeTested means that a line test of the whole set would not repeat a failed one.
	canBeTested bool
}

// loadRisks sets the probability and the untestedCost of each member, and suspectSets.
func (f *forest) loadRisks() {
	for _, index := range f.members {
		s := f.segments.get(index)
		prior := callOptional(f.GetFaultProbability, index)
		s.probability, s.untestedCost = priorWeight*prior, f.scaleFaultCost(energizedFaultCost*prior)
		if s.lockoutCost = 0; callOptional(f.HasOneSupplyLeft, index) {
			s.lockoutCost = sharedLastSupplyCost
		}
		if callOptional(f.NeedsLineTest, index) {
			s.untestedCost = forbiddenCost
		}
	}
	var unprovedSets [][]grid.SegmentIndex
	for _, test := range f.FailedTests {
		f.addSuspectSet(suspectSet{segments: test.Certain})
		unproved := f.selectUnproved(test.Certain)
		if len(test.Possible) > 0 {
			unproved = f.selectUnproved(test.Possible)
			f.addSuspectSet(suspectSet{segments: unproved, canBeTested: true})
			f.unprovedSets = append(f.unprovedSets, unproved)
		}
		if len(unproved) > 0 {
			unprovedSets = append(unprovedSets, unproved)
		}
	}
	// The fault of a smaller set explains each set that contains it.
	slices.SortStableFunc(unprovedSets, func(a, b []grid.SegmentIndex) int { return len(a) - len(b) })
	for i, set := range unprovedSets {
		if !slices.ContainsFunc(unprovedSets[:i], func(smaller []grid.SegmentIndex) bool { return isSortedSubset(smaller, set) }) {
			f.distributeFault(set)
		}
	}
}

// selectUnproved returns, in ascending order, the segments that are dead or wait for a close under way.
func (f *forest) selectUnproved(segments []grid.SegmentIndex) []grid.SegmentIndex {
	return slices.DeleteFunc(sortUnique(segments), func(index grid.SegmentIndex) bool {
		return !f.getSegment(index).isDead && f.getPendingTime(index) == 0
	})
}

func isSortedSubset(subset, set []grid.SegmentIndex) bool {
	return !slices.ContainsFunc(subset, func(index grid.SegmentIndex) bool {
		_, isFound := slices.BinarySearch(set, index)
		return !isFound
	})
}

// addSuspectSet ignores a set that the pickups do not energize entirely.
func (f *forest) addSuspectSet(set suspectSet) {
	if len(set.segments) > 0 && !slices.ContainsFunc(set.segments, func(index grid.SegmentIndex) bool { return !f.getSegment(index).isPickedUp }) {
		f.suspectSets = append(f.suspectSets, set)
	}
}

// distributeFault divides a probability of 1 among segments, in proportion to their prior probabilities.
func (f *forest) distributeFault(segments []grid.SegmentIndex) {
	total := 0.0
	for _, index := range segments {
		total += minPrior + callOptional(f.GetFaultProbability, index)
	}
	for _, index := range segments {
		share := (minPrior + callOptional(f.GetFaultProbability, index)) / total
		f.segments.get(index).probability += share
		f.segments.get(index).untestedCost += f.scaleFaultCost(provedFaultCost * share)
	}
}

// isEnergizedAtOnce reports whether one close energizes all of set, although it may not.
func (f *forest) isEnergizedAtOnce(set suspectSet) bool {
	first := f.nodes[f.segments.get(set.segments[0]).node].section
	if set.canBeTested && f.canTest(f.nodes[f.sections[first].head].entry) {
		return false
	}
	return !slices.ContainsFunc(set.segments, func(index grid.SegmentIndex) bool {
		return f.nodes[f.segments.get(index).node].section != first
	})
}

// restrictions holds what a search may not energize, and may not close, because Conditions permits no such close.
type restrictions struct {
	segments []grid.SegmentIndex
	switches []grid.SwitchIndex
}

// listRestrictions returns what removes the forbidden closes that no change of the forest has removed.
func (f *forest) listRestrictions() (r restrictions) {
	for i, n := range f.nodes {
		head := &f.nodes[f.sections[n.section].head]
		isHead := head == &f.nodes[i]
		switch {
		case f.canTest(head.entry):
		case f.segments.get(head.segment).untestedCost >= forbiddenCost && !f.switches.get(head.entry).wasClosed:
			// Another switch may be able to test a part of the section.
			r.switches = append(r.switches, head.entry)
		case f.segments.get(n.segment).untestedCost >= forbiddenCost || !isHead && f.getBypassCost(n.entry) > 0:
			r.segments = append(r.segments, n.segment)
		}
	}
	if len(r.switches) > 0 {
		return restrictions{switches: r.switches} // Other switches may reach the segments, and divide them in another way.
	}
	for _, set := range f.suspectSets {
		if f.isEnergizedAtOnce(set) {
			r.segments = append(r.segments, f.findLastSeparable(set.segments))
		}
	}
	return r
}

// findLastSeparable returns the last of segments, in the order of nodes, whose entry can be opened. If there is none,
// it returns the last of all. Leaving out any other segment would also leave out those that supply it.
func (f *forest) findLastSeparable(segments []grid.SegmentIndex) grid.SegmentIndex {
	separable := slices.DeleteFunc(slices.Clone(segments), func(index grid.SegmentIndex) bool {
		return !f.canMove(f.nodes[f.segments.get(index).node].entry)
	})
	if len(separable) == 0 {
		separable = segments
	}
	return slices.MaxFunc(separable, func(a, b grid.SegmentIndex) int {
		return int(f.segments.get(a).node - f.segments.get(b).node)
	})
}

func (f *forest) scaleFaultCost(cost float64) float64 {
	if f.EliminatesSuspects {
		return cost
	}
	return uneliminatedShare * cost
}

// listLastSuspects applies EliminatesSuspects. For each unproved set that the plan would
// energize entirely, it returns the last segment that has no line test.
func (f *forest) listLastSuspects() (suspects []grid.SegmentIndex) {
	for _, set := range f.unprovedSets {
		if !f.EliminatesSuspects || slices.ContainsFunc(set,
			func(index grid.SegmentIndex) bool { return !f.segments.get(index).isEnergized() }) {
			continue
		}
		for _, n := range slices.Backward(f.nodes) {
			if !f.canTest(f.nodes[f.sections[n.section].head].entry) && slices.Contains(set, n.segment) {
				suspects = append(suspects, n.segment)
				break
			}
		}
	}
	return suspects
}
