package observe

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// listTestsBy returns the logged tests that sw carried out.
func (o *Observer) listTestsBy(sw grid.SwitchIndex) (tests []*statepb.FailedTest) {
	for _, segment := range o.Model.Switches[sw].Segments {
		for _, test := range o.Draft.FailedTestsOf(segment) {
			if grid.SwitchIndex(test.Switch) == sw && grid.SegmentIndex(test.Segments[0]) == segment {
				tests = append(tests, test)
			}
		}
	}
	return tests
}

func (o *Observer) findTest(sw grid.SwitchIndex, epoch uint64) *statepb.FailedTest {
	for _, test := range o.listTestsBy(sw) {
		if test.Epoch == epoch {
			return test
		}
	}
	return nil
}

func (o *Observer) newTest(sw grid.SwitchIndex, command *statepb.Command) *statepb.FailedTest {
	return &statepb.FailedTest{
		Id: o.Draft.AllocateID(), Switch: int32(sw), Epoch: command.Epoch, Segments: command.Energizes,
		ReleasedMs: command.ReleasedMs, SettledMs: command.SettledMs,
	}
}

func (o *Observer) putTest(test *statepb.FailedTest) {
	o.Logger.Debug(
		"failed test logged",
		"id",
		test.Id,
		"switch",
		o.Model.Switches[test.Switch].ID,
		"assumed",
		test.Assumed,
	)
	o.Draft.PutFailedTest(test)
	o.WakeSegments(test.Segments)
}

func (o *Observer) removeTest(test *statepb.FailedTest) {
	o.Logger.Debug("failed test removed", "id", test.Id)
	o.Draft.Remove(test.Id)
	o.WakeSegments(test.Segments)
}

// recordFailedTest logs the line test that failed in event, with the segments for which its close was admitted.
func (o *Observer) recordFailedTest(sw grid.SwitchIndex, event *switchio.Event) {
	test, command := o.findTest(sw, event.Epoch).CloneVT(), o.Draft.Switch(sw).Pending
	isReclose := event.Epoch == 0
	if isReclose {
		test = nil // Each shot is a test of its own.
	}
	if test == nil && (command == nil || command.Epoch != event.Epoch) {
		// The test was that of a reclose, or the entry that released the close is lost.
		// So any segment around that is dead, or was recently, may have been tested.
		target := o.Model.Switches[sw].Segments[grid.To]
		if event.Live[grid.To] {
			target = o.Model.Switches[sw].Segments[grid.From]
		}
		command = &statepb.Command{Epoch: event.Epoch}
		if isReclose {
			command.Energizes = o.listShotSegments(sw, target, o.NewTimeline(), event.Time)
		} else {
			e := o.NewEstimate()
			command.Energizes = state.ConvertIndexes[int32](
				o.Walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool {
					return o.Draft.IsDead(far) ||
						o.Model.Segments[far].Source == grid.None && len(e.ListOutages(far, 0)) > 0
				}, target).Segments,
			)
		}
	}
	if test == nil {
		test = o.newTest(sw, command)
	}
	if len(test.Segments) == 0 {
		return
	}
	loggedMS := term.RoundUpMS(o.StampLogTime())
	test.Assumed, test.Command, test.CabinetMs = false, nil, uint64(event.Time.Milliseconds())
	test.SettledMs = min(cmp.Or(test.SettledMs, loggedMS), loggedMS)
	o.putTest(test)
}

// assumeFailedTest logs that the unanswered close of sw may have failed its line test.
func (o *Observer) assumeFailedTest(sw grid.SwitchIndex) {
	if command := o.Draft.Switch(sw).Pending; command.GetClose() && !command.Dead && o.MayTestLine(sw) &&
		o.Draft.IsDead(grid.SegmentIndex(command.Energizes[0])) && o.findTest(sw, command.Epoch) == nil {
		test := o.newTest(sw, command)
		test.Assumed, test.Command = true, &statepb.Command{
			Epoch:   command.Epoch,
			Cabinet: command.Cabinet,
			Boot:    command.Boot,
			TimeMs:  command.TimeMs,
		}
		test.Command.LifetimeExtensionMs = command.LifetimeExtensionMs
		o.putTest(test)
	}
}

// listShotSegments returns the segments that a reclose of sw onto target, at or after its cabinet time since, may
// have reached. Their outages may be reported later.
func (o *Observer) listShotSegments(
	sw grid.SwitchIndex, target grid.SegmentIndex, l *timeline.Timeline, since time.Duration,
) []int32 {
	shots := timeline.NewMomentBetween(l.DateChange(l.GetSwitch(sw), since), timeline.Moment{})
	return state.ConvertIndexes[int32](timeline.ListIndexes(l.WalkWithLaterals(target, func(t timeline.Terminal) bool {
		hasOpened := t.WasEverClosed() || t.Sighting != nil
		return t.Index != sw && (t.MayBeClosed() || hasOpened && position.MayBeClosedAt(l, t.Switch, shots))
	})))
}

// mayFailShotsUnreported reports a silent switch that tests the line before each reclose.
func (o *Observer) mayFailShotsUnreported(sw grid.SwitchIndex) bool {
	record := o.Draft.Switch(sw)
	return o.Model.Switches[sw].HasReclosing() && o.Contacts.IsSilent(sw) && o.MayTestLine(sw) &&
		(record.Closed || record.InSequence) && !record.RecloseBlock.GetConfirmed()
}

// assumeFailedShots logs that the recloses of the silent switch sw may have failed their line tests, if
// mayHaveFailedShot holds for one of its sides.
func (o *Observer) assumeFailedShots(sw grid.SwitchIndex) {
	device := &o.Model.Switches[sw]
	if !o.mayFailShotsUnreported(sw) {
		return
	}
	if slices.ContainsFunc(o.listTestsBy(sw), func(test *statepb.FailedTest) bool {
		return test.Assumed && !o.precedesOutage(test)
	}) {
		return
	}
	for _, target := range device.Segments {
		if o.mayHaveFailedShot(sw, target) {
			o.assumeShots(sw, target, o.Settings.GetSequenceTime(device))
		}
	}
}

// precedesOutage reports a test that was assumed for the recloses of an earlier outage than its target's present one.
func (o *Observer) precedesOutage(test *statepb.FailedTest) bool {
	return test.Assumed && test.Epoch == 0 && test.SettledMs < o.Draft.Segment(grid.SegmentIndex(test.Segments[0])).DeadBeforeMs
}

// removeCoveredShots removes the tests of earlier outages whose suspects all belong to later, which sw may have failed
// since.
func (o *Observer) removeCoveredShots(sw grid.SwitchIndex, later *statepb.FailedTest) {
	isUncovered := func(suspect grid.SegmentIndex) bool { return !slices.Contains(later.Segments, int32(suspect)) }
	for _, test := range o.listTestsBy(sw) {
		isCovered := func(set *estimate.FailedSet) bool {
			return set.ID == test.Id && !slices.ContainsFunc(set.Suspects, isUncovered)
		}
		if o.precedesOutage(test) &&
			slices.ContainsFunc(o.NewEstimate().ListFailedSets(grid.SegmentIndex(test.Segments[0])), isCovered) {
			o.removeTest(test)
		}
	}
}

// assumeErasedShots is assumeFailedShots for a switch whose new cabinet shows it open in start.
func (o *Observer) assumeErasedShots(sw grid.SwitchIndex, start *switchio.Event) {
	device := &o.Model.Switches[sw]
	// A switch is logged as locked out only after the last shot that was assumed during its silence.
	if !device.HasReclosing() || !o.MayTestLine(sw) ||
		!o.Draft.MayBeClosed(sw) && slices.ContainsFunc(o.listTestsBy(sw), (*statepb.FailedTest).GetAssumed) {
		return
	}
	for side, target := range device.Segments {
		if !start.Live[side] && o.Model.Segments[target].Source == grid.None &&
			(start.Live[1-side] || o.mayHaveFailedShot(sw, target)) {
			o.assumeShots(sw, target, 0)
		}
	}
}

// assumeShots logs that the recloses of sw onto target may have failed their line tests, from the end of its record
// until remainingTime from now.
func (o *Observer) assumeShots(sw grid.SwitchIndex, target grid.SegmentIndex, remainingTime time.Duration) {
	recordEnd := o.Draft.Observation(sw).CompleteUntil
	test := o.newTest(sw, &statepb.Command{
		Energizes: o.listShotSegments(sw, target, o.NewTimeline(), recordEnd),
		SettledMs: term.RoundUpMS(o.StampLogTime() + remainingTime),
	})
	if o.Times[target].LostAfter != state.Never {
		test.ReleasedMs = uint64(max(0, o.Draft.LogTime(min(o.boundFirstShot(sw, target), o.Now))).Milliseconds())
	}
	o.limitAssumedExtent(test)
	test.Assumed = true
	test.Command = &statepb.Command{Cabinet: o.Draft.Switch(sw).Cabinet, TimeMs: uint64(recordEnd.Milliseconds())}
	o.removeCoveredShots(sw, test)
	o.putTest(test)
}

// boundFirstShot returns a local time before the first reclose of sw onto target in its present outage.
func (o *Observer) boundFirstShot(sw grid.SwitchIndex, target grid.SegmentIndex) time.Duration {
	return o.Times[target].LostAfter + o.Model.Switches[sw].ListDeadTimes()[0]
}

// mayHaveFailedShot reports whether the other side of sw may have had supply at its first shot or later,
// while target has had neither supply nor a repair.
func (o *Observer) mayHaveFailedShot(sw grid.SwitchIndex, target grid.SegmentIndex) bool {
	supply := o.Model.Switches[sw].Across(target)
	switch {
	case !o.Draft.IsDead(target) || o.Draft.Segment(target).Condition == statepb.Condition_CONDITION_REPAIRED:
		return false
	case !o.Draft.LacksVoltage(supply):
		return true
	}
	l := o.NewTimeline()
	reachesSource := func(side grid.SegmentIndex) bool {
		_, hasSource := l.WalkUntilSource(side, func(t timeline.Terminal) bool { return t.Index != sw && t.MayBeClosed() })
		return hasSource
	}
	if l.IsSource(supply) || reachesSource(target) {
		return false
	}
	// The supply side may have been live unseen, if the target has had a loss that the switch has not reported.
	return o.Times[supply].LostAfter > o.boundFirstShot(sw, target) ||
		!l.IsCurrent(sw, target) && !l.GetSegment(supply).MayHaveSensor() && reachesSource(supply)
}

// resolveUnansweredTests removes the failures assumed for sw that its events have not confirmed by the end of their commands.
// One stays if the event that would have confirmed it may be lost. Its command has ended, so any later repair report counts.
func (o *Observer) resolveUnansweredTests(sw grid.SwitchIndex, status *fieldlink.Status) {
	for _, test := range o.listTestsBy(sw) {
		switch _, isResolved := GetResult(test.Command, status); {
		case !isResolved || !test.Assumed:
		case test.Epoch == 0 && o.Contacts.MayBeSilent(sw): // No command dates a shot, so status may precede it.
		case !o.mayLackTestEvent(sw, test.Command):
			o.removeTest(test)
		case o.ToLocalTime(test.SettledMs) > o.Now+time.Millisecond:
			ended := test.CloneVT()
			ended.SettledMs = term.RoundUpMS(o.StampLogTime())
			o.putTest(ended)
		}
	}
}

// hasEventsSince reports that the draft has held every event of sw since the release of command.
func (o *Observer) hasEventsSince(sw grid.SwitchIndex, command *statepb.Command) bool {
	events := o.Draft.Observation(sw).Events
	for index := len(events) - 1; index > 0 && events[index].Time >= term.FromMS(command.TimeMs); index-- {
		if events[index].Sequence != events[index-1].Sequence+1 {
			return false
		}
	}
	return o.Draft.Switch(sw).Cabinet == command.Cabinet
}

// iterateByTest yields those of segments that have a failed test which no earlier one has. One test can span a feeder
// with hundreds of laterals, and each new estimate of it walks them all.
func (o *Observer) iterateByTest(segments []grid.SegmentIndex) iter.Seq[grid.SegmentIndex] {
	return func(yield func(grid.SegmentIndex) bool) {
		isSeen := map[uint64]bool{}
		for _, segment := range segments {
			seenCount := len(isSeen)
			for _, test := range o.Draft.FailedTestsOf(segment) {
				isSeen[test.Id] = true
			}
			if len(isSeen) > seenCount && !yield(segment) {
				return
			}
		}
	}
}

// removeVoidTests removes the tests of segment that no close can repeat, and whose command has ended.
func (o *Observer) removeVoidTests(e *estimate.Estimate, segment grid.SegmentIndex) {
	sets := e.ListFailedSets(segment)
	for _, test := range o.Draft.FailedTestsOf(segment) {
		// e may have listed the sets before the removal of a test for another segment.
		index := slices.IndexFunc(sets, func(set *estimate.FailedSet) bool { return set.ID == test.Id })
		if index < 0 {
			continue
		}
		// The test of a reclose has no command, and so no epoch.
		if set := sets[index]; set.IsVoid && (set.Switch == grid.None || test.Epoch == 0 && !test.Assumed ||
			o.Draft.Switch(set.Switch).Pending.GetEpoch() != test.Epoch) {
			o.removeTest(test)
			o.recordUnprovedMembers(e, set)
		}
	}
}

// recordUnprovedMembers follows the end of a failed set that no repair explains. Its fault may remain in a member whose supply is only assumed.
func (o *Observer) recordUnprovedMembers(e *estimate.Estimate, set *estimate.FailedSet) {
	if set.IsUnanswered || set.HasRepair() {
		return
	}
	for _, member := range set.Possible {
		if !e.IsMeasured(member) {
			o.recordAssumedSupply(member)
		}
	}
}

// extendTests logs each test of segment under all that it may have reached, since a close finds only the tests of its own segments.
func (o *Observer) extendTests(segment grid.SegmentIndex) {
	tests := slices.Clone(o.Draft.FailedTestsOf(segment))
	for index, set := range o.NewEstimate().ListFailedSets(segment) {
		if !hasUnloggedMember(set) {
			continue
		}
		test := tests[index].CloneVT()
		test.Passed = append(test.Passed, state.ConvertIndexes[int32](set.Unlogged)...)
		for _, member := range set.Possible {
			if !slices.Contains(set.Segments, member) {
				test.Segments = append(test.Segments, int32(member))
			}
		}
		for _, member := range set.Reached {
			if set.HasUnloggedReach && !slices.Contains(set.Certain, member) {
				test.Certain = append(test.Certain, int32(member))
			}
		}
		o.Draft.PutFailedTest(test)
		o.WakeSegments(test.Segments)
	}
}

// orderOpenAfterTests logs which failed tests beside sw were over at the release of command, which has opened it. Slow sensors may not show that order.
func (o *Observer) orderOpenAfterTests(sw grid.SwitchIndex, command *statepb.Command) {
	for _, test := range slices.Clone(o.Draft.FailedTestsOf(o.Model.Switches[sw].Segments[grid.From])) {
		// Both times are rounded up, and a switch takes longer than 1 ms to open.
		if !test.Assumed && test.SettledMs <= command.ReleasedMs && !slices.Contains(test.LaterEpochs, command.Epoch) {
			test = test.CloneVT()
			test.LaterEpochs = append(test.LaterEpochs, command.Epoch)
			o.Draft.PutFailedTest(test)
		}
	}
}

// hasUnloggedMember reports that extendTests has a suspect or a proof of set to log.
func hasUnloggedMember(set *estimate.FailedSet) bool {
	return len(set.Unlogged) > 0 || set.HasUnloggedSuspect || set.HasUnloggedReach
}
