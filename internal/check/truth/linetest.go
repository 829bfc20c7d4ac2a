package truth

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// checkFailedTests requires the segments that each logged test reached to lie between its certain and its possible
// ones. The shots of one switch have no epoch, so a logged shot is compared with the real one that is most like it.
func (c comparison) checkFailedTests() {
	for first, test := range c.tests {
		isAlike := func(other failedTest) bool {
			return other.sw == test.sw && other.epoch == test.epoch && other.reached[0] == test.reached[0]
		}
		if slices.ContainsFunc(c.tests[:first], isAlike) {
			continue
		}
		for _, logged := range c.listLoggedTests(c.convertSwitch(test.sw), test.epoch, c.convertSegment(test.reached[0])) {
			nearest, mismatches := test, c.listMismatches(test, logged)
			for _, other := range c.tests[first+1:] {
				if !isAlike(other) {
					continue
				}
				if others := c.listMismatches(other, logged); len(others) < len(mismatches) {
					nearest, mismatches = other, others
				}
			}
			c.failMismatches(nearest, mismatches)
		}
	}
}

// listMismatches returns the segments on which logged contradicts test.
func (c comparison) listMismatches(test failedTest, logged loggedTest) (mismatches []grid.SegmentIndex) {
	if slices.ContainsFunc(test.reached, c.bordersRemovedSwitch) {
		return nil
	}
	for segment := range grid.SegmentIndex(len(c.segments)) {
		isReached, member := slices.Contains(test.reached, segment), c.convertSegment(segment)
		if isReached && !slices.Contains(logged.possible, member) ||
			!isReached && slices.Contains(logged.certain, member) {
			mismatches = append(mismatches, segment)
		}
	}
	return mismatches
}

func (c comparison) failMismatches(test failedTest, mismatches []grid.SegmentIndex) {
	for _, segment := range mismatches {
		c.failUnlessExempt(
			slices.Concat(test.exemptions, test.cutOff[segment], c.exemptBorderingMoves(test.reached, c.now)),
			"it is %t that the failed test of switch %q reached segment %q, which the estimate excludes",
			slices.Contains(test.reached, segment), c.model.Switches[test.sw].ID, c.model.SegmentID(segment))
	}
}

func (c comparison) bordersRemovedSwitch(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(c.model.Segments[segment].Switches,
		func(sw grid.SwitchIndex) bool { return c.convertSwitch(sw) == grid.None })
}
