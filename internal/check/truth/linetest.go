package truth

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

type loggedTestKey struct {
	id uint64
	sw grid.SwitchIndex
}

// testSighting holds the cabinet time of a logged test, and the first outage of its target that had not ended.
type testSighting struct {
	cabinetTime time.Duration
	firstOutage uint32
}

type testEvent struct {
	sw          grid.SwitchIndex
	cabinetTime time.Duration
}

// ObserveReading implements virtual.ReadingMonitor.
func (m *Monitor) ObserveReading(now time.Duration, sw grid.SwitchIndex, reading switchio.Reading) {
	if key := (testEvent{sw, reading.Event.Time.Truncate(time.Millisecond)}); reading.Event.TestFailed {
		m.sensedAt[key] = cmp.Or(m.sensedAt[key], now)
	}
}

// checkFailedTests requires the segments that each logged test reached to lie between its certain and its possible
// ones.
func (c comparison) checkFailedTests() {
	for first, test := range c.tests {
		isAlike := func(other failedTest) bool {
			return other.sw == test.sw && other.epoch == test.epoch && other.reached[0] == test.reached[0]
		}
		if slices.ContainsFunc(c.tests[:first], isAlike) {
			continue
		}
		alike := slices.DeleteFunc(slices.Clone(c.tests[first:]), func(other failedTest) bool { return !isAlike(other) })
		for _, logged := range c.listLoggedTests(c.convertSwitch(test.sw), test.epoch, c.convertSegment(test.reached[0])) {
			if described := c.listDescribedTests(logged, alike); len(described) > 0 {
				nearest := slices.MinFunc(described, func(a, b failedTest) int {
					return len(c.listMismatches(a, logged)) - len(c.listMismatches(b, logged))
				})
				c.failMismatches(nearest, c.listMismatches(nearest, logged))
			}
		}
	}
}

// listDescribedTests returns those of alike for which logged may stand. The shots of one switch have no epoch. A
// reported one has the time of its event, and an assumed one stands for none whose outage had ended before it was
// logged.
func (c comparison) listDescribedTests(logged loggedTest, alike []failedTest) []failedTest {
	if alike[0].epoch != 0 {
		return alike
	}
	seen, isSeen := c.firstSeen[logged.key]
	if target := &c.segments[alike[0].reached[0]]; !isSeen {
		if seen.firstOutage = target.outageCount; !target.isDead {
			seen.firstOutage++
		}
	}
	seen.cabinetTime = cmp.Or(logged.cabinetTime, seen.cabinetTime)
	c.firstSeen[logged.key] = seen
	if seen.cabinetTime == 0 {
		return slices.DeleteFunc(slices.Clone(alike), func(test failedTest) bool {
			return test.outageCount < seen.firstOutage
		})
	}
	for index, test := range slices.Backward(alike) {
		if test.at <= c.sensedAt[testEvent{test.sw, seen.cabinetTime}] {
			return alike[index : index+1]
		}
	}
	return alike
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
