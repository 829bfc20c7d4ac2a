package judge

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// A supply can end in a trip before any switch of a segment has reported it. So each sign of a supply voids the proofs
// of all the segments that it may have reached, until their own switches have reported a later time.

// NoteEvent follows the logging of event, which comes after previous in the record of sw.
func (j *Judge) NoteEvent(sw grid.SwitchIndex, previous, event *switchio.Event) {
	if _, isDated := j.eventsAfter[sw]; !isDated && len(j.readers.Get(sw)) > 0 {
		if j.eventsAfter[sw] = state.Never; event.Sequence == previous.Sequence+1 {
			j.eventsAfter[sw], _ = boundReading(j.termView, sw, event.Time)
		}
	}
	sides := j.listSuppliedSides(sw, previous, event)
	if event.Sequence != previous.Sequence+1 {
		j.RecordUnseenClose(sw)
	}
	if len(sides) > 0 {
		after, before := boundReading(j.termView, sw, event.Time)
		j.spreadSupply(sw, sides, after-switchio.GetGroupWindow(j.Settings.SenseTime), before, true)
	}
	for side, segment := range j.Model.Switches[sw].Segments {
		if previous.Live[side] && !event.Live[side] && event.HasSag {
			after, _ := boundReading(j.termView, sw, event.Time)
			j.shareLoss(segment, event.LossCounts[side], after-switchio.GetGroupWindow(j.Settings.SenseTime))
		}
	}
	if isTrip(previous, event) {
		for _, segment := range j.Walker.WalkClosed(j.Draft.IsClosed, j.Model.Switches[sw].Segments[:]...).Segments {
			if j.Draft.IsDead(segment) {
				j.noteUnansweredCloses(segment)
			}
		}
	}
	if event.Closed && !previous.Closed && event.Cause == switchio.CauseManual {
		for side, segment := range j.Model.Switches[sw].Segments {
			j.reopenOutages(segment, event.LossCounts[side])
		}
	}
	j.noteLateEntry(sw, previous, event)
	if command := j.Draft.Switch(sw).Pending; event.Closed && !previous.Closed && event.Epoch != 0 &&
		event.Epoch == command.GetEpoch() && !command.Dead {
		j.recordCommandedSupply(sw, command)
	}
}

// shareLoss has the loss with that number judged for the unsensed segments that may be joined to segment. Their
// recorded positions may give them another supply, so that they are never logged as dead.
func (j *Judge) shareLoss(segment grid.SegmentIndex, number uint32, lostAfter time.Duration) {
	if record := j.Draft.Segment(segment); number <= max(record.SettledOutage, record.Restriction.GetLastOutage()) {
		return
	}
	joined := j.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return j.Contacts.IsSilent(sw) && j.wasClosedSince(sw, lostAfter) && !j.Draft.Laterals.Contains(far) &&
			!j.isSensed(far)
	}, segment).Segments
	for _, member := range joined[min(1, len(joined)):] {
		if earlier, isKnown := j.sharedAfter[member]; !isKnown || lostAfter < earlier {
			j.sharedAfter[member] = lostAfter
		}
		if j.watches.GetPointer(member).hasNewEvents = true; !j.Draft.IsDead(member) ||
			j.Draft.Segment(member).Restriction.GetOpenedMs() == 0 {
			j.addDoubt(member, sharedLoss)
		}
		j.NoteSegment(member)
	}
}

// wasClosedSince reports that sw is logged as closed, or may have been at or after a local time.
func (j *Judge) wasClosedSince(sw grid.SwitchIndex, since time.Duration) bool {
	record := j.Draft.Switch(sw)
	return record.Closed || j.Draft.IsUnsettled(sw) ||
		record.ClosedUntilMs != 0 && j.ToLocalTime(record.ClosedUntilMs) >= since
}

// isSensed reports that a controller of segment is in contact.
func (j *Judge) isSensed(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(j.Draft.Laterals.ListOuterSwitches(j.Model, segment), func(sw grid.SwitchIndex) bool {
		return !j.Contacts.IsSilent(sw)
	})
}

// keepVerdicts precedes a closed mark of sw. The controllers beyond it will seem to have shared the earlier outages of
// the unsensed segments that it joins to them, so their counts may no longer lower those verdicts.
func (j *Judge) keepVerdicts(sw grid.SwitchIndex) {
	for _, segment := range j.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		return !j.Model.Switches[other].Remote && j.Draft.IsClosed(other) && !j.Draft.Laterals.Contains(far)
	}, j.Model.Switches[sw].Segments[:]...).Segments {
		restriction := j.Draft.Segment(segment).Restriction
		if verdict := restriction.GetCounted(); verdict != cleared && !j.isSensed(segment) {
			if verdict == pending || verdict == provisional {
				verdict = unproved
			}
			j.imposeSince(segment, min(verdict, inZone), restriction.RaisedMs)
		}
	}
}

// listSuppliedSides returns the sides of sw to which event shows that a supply has come. A switch can sense its own
// close, or a trip, before that voltage.
func (j *Judge) listSuppliedSides(sw grid.SwitchIndex, previous, event *switchio.Event) (sides []grid.SegmentIndex) {
	for side, segment := range j.Model.Switches[sw].Segments {
		wasDead := !previous.Live[side]
		hasReturned := event.Live[side] && wasDead || event.LossCounts[side] != previous.LossCounts[side] && wasDead
		isJoined := event.Closed && !previous.Closed && (event.Live[1-side] || previous.Live[1-side])
		hasCurrent := event.Passage != switchio.NoPassage && event.HasSag ||
			isTrip(previous, event) && !previous.Live[1-side]
		if hasReturned || wasDead && (isJoined || hasCurrent) {
			sides = append(sides, segment)
		}
	}
	return sides
}

func isTrip(previous, event *switchio.Event) bool {
	return previous.Closed && !event.Closed && event.Cause == switchio.CauseProtection
}

// NoteUnseenClose notes that sw, if it is in doubt, may have closed with no report.
func (j *Judge) NoteUnseenClose(sw grid.SwitchIndex) {
	if !j.mayHaveClosedUnseen(sw) {
		return
	}
	closedBy := j.Now
	if !j.Draft.MayReclose(sw) {
		closedBy = min(closedBy, j.GetSettledTime(sw))
	}
	j.noteUnsensedSupply(sw, closedBy)
}

// mayHaveClosedUnseen reports a switch that is logged as open, and that a command or its reclosing may have closed.
func (j *Judge) mayHaveClosedUnseen(sw grid.SwitchIndex) bool {
	record := j.Draft.Switch(sw)
	return !record.Closed &&
		(record.Pending.GetClose() || record.InSequence || record.ClosedByOrder ||
			record.Unverified && !j.IsLogProvedComplete())
}

// RecordUnseenClose precedes the end of the doubt about sw, if nothing shows that it has stayed open.
func (j *Judge) RecordUnseenClose(sw grid.SwitchIndex) {
	if j.mayHaveClosedUnseen(sw) {
		j.NoteUnseenClose(sw)
		j.recordPossibleClose(sw)
	}
}

// RecordOrderedMove precedes the end of a step for sw in a switching order. Its crew may have closed sw meanwhile.
func (j *Judge) RecordOrderedMove(sw grid.SwitchIndex) {
	if j.Draft.IsUnsettled(sw) && !j.Draft.IsClosed(sw) {
		j.recordPossibleClose(sw)
	}
}

// NoteUnseenTrip precedes the logging of an open that the record of sw lacks, and that may be a trip. A side that was
// dead already may have had the supply that ended in it, as when a source returns while batteries are empty.
// That holds for a restricted side too, since the segments beyond it may have been cleared.
func (j *Judge) NoteUnseenTrip(sw grid.SwitchIndex) {
	for _, side := range j.Model.Switches[sw].Segments {
		if record := j.Draft.Segment(side); record.Dead && j.Model.Segments[side].Source == grid.None &&
			!j.Draft.Laterals.Contains(side) {
			j.spreadSupply(sw, []grid.SegmentIndex{side}, j.ToLocalTime(record.ProvedMs), j.Now, false)
		}
	}
}

// noteUnansweredCloses follows a trip of segment. A close beside it that is under way may have caused that trip.
func (j *Judge) noteUnansweredCloses(segment grid.SegmentIndex) {
	for _, sw := range j.Draft.Laterals.ListOuterSwitches(j.Model, segment) {
		record, far := j.Draft.Switch(sw), j.Model.Switches[sw].Across(segment)
		if record.Pending.GetClose() && !record.Closed && j.Draft.IsDead(far) && !j.hasRecordBeyond(sw, j.Now) {
			j.spreadSupply(sw, j.listChainedSegments(sw, far), j.Now, min(j.Now, j.GetSettledTime(sw)), false)
		}
	}
}

// listChainedSegments returns first, which a close of sw energizes, and the segments whose closes wait for that supply.
func (j *Judge) listChainedSegments(sw grid.SwitchIndex, first grid.SegmentIndex) []grid.SegmentIndex {
	chained := []grid.SegmentIndex{first}
	j.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		record := j.Draft.Switch(other)
		if other == sw || !j.Draft.IsDead(far) || j.Draft.Laterals.Contains(far) || j.hasRecordBeyond(other, j.Now) {
			return false
		}
		isWaiting := !record.Closed && record.Pending.GetAwaitsSupply()
		if isWaiting {
			chained = append(chained, far)
		}
		return record.Closed || isWaiting
	}, first)
	return chained
}

// noteUnsensedSupply follows a close of sw, before the local time closedBy, that its own switch has not reported.
func (j *Judge) noteUnsensedSupply(sw grid.SwitchIndex, closedBy time.Duration) {
	device := &j.Model.Switches[sw]
	for _, segment := range device.Segments {
		if j.Draft.IsDead(segment) && j.mayHaveSupply(device.Across(segment), sw) {
			j.spreadSupply(sw, []grid.SegmentIndex{segment}, j.Now, closedBy, false)
		}
	}
}

// mayHaveSupply reports that segment may have a supply that does not pass sw, or one that has tripped and is not
// judged.
func (j *Judge) mayHaveSupply(segment grid.SegmentIndex, sw grid.SwitchIndex) bool {
	mayConduct := func(other grid.SwitchIndex) bool { return other != sw && j.Draft.MayBeClosed(other) }
	return j.Model.Segments[segment].Source != grid.None || !j.Draft.IsDead(segment) ||
		j.Walker.FindSupplyPath(mayConduct, segment) != nil || j.Draft.Segment(segment).Restriction != nil
}

// spreadSupply notes a supply that began between two local times at the given sides of sw. isSensed means that sw has
// reported it. A switch in doubt that it passed reports that itself, or is found silent.
func (j *Judge) spreadSupply(
	sw grid.SwitchIndex, sides []grid.SegmentIndex, after, before time.Duration, isSensed bool,
) {
	reached := j.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		return other != sw && !j.Draft.Laterals.Contains(far) && j.wasClosedSince(other, after) &&
			!j.hasRecordBeyond(other, before)
	}, sides...).Segments
	var afterMS uint64
	if record := j.Draft.Switch(sw); isSensed {
		afterMS = uint64(max(0, j.Draft.LogTime(after).Milliseconds()))
	} else if record.Pending.GetClose() && !record.Closed && !record.Unverified && !record.InSequence {
		afterMS = record.Pending.ReleasedMs
	}
	for _, segment := range reached {
		if earlierMS, isKnown := j.doubtedAfterMS[segment]; isKnown {
			j.doubtedAfterMS[segment] = min(earlierMS, afterMS)
		}
		isLive, hasNewLoss := false, false
		if isSensed && slices.Contains(sides, segment) {
			isLive, hasNewLoss = j.readRecordEnd(sw, segment)
		}
		if earlier, isKnown := j.energizedBy[segment]; isKnown && earlier >= before || hasNewLoss {
			continue
		}
		// A live record needs no time bound, but the segment can stay logged as dead until that supply has ended.
		if !isLive {
			j.energizedBy[segment] = before
		}
		if j.Draft.IsDead(segment) {
			if j.watches.Get(segment).doubt == noDoubt && j.Draft.Segment(segment).Restriction.GetOpenedMs() == 0 {
				j.doubtedAfterMS[segment] = afterMS
			}
			j.addDoubt(segment, possibleSupply)
			j.NoteSegment(segment)
		}
	}
}

// readRecordEnd reports whether the record of sw ends in a supply of segment, or in an outage that no restriction has.
func (j *Judge) readRecordEnd(sw grid.SwitchIndex, segment grid.SegmentIndex) (isLive, hasNewLoss bool) {
	events, side := j.Draft.Observation(sw).Events, j.Model.Switches[sw].SideOf(segment)
	last, record := &events[len(events)-1], j.Draft.Segment(segment)
	hasLoss := last.LossCounts[side] > max(record.SettledOutage, record.Restriction.GetLastOutage())
	return last.Live[side], hasLoss && !last.Live[side]
}

// hasRecordBeyond reports that the draft holds all that sw has sensed of the changes up to a local time.
func (j *Judge) hasRecordBeyond(sw grid.SwitchIndex, at time.Duration) bool {
	return j.IsLogged(sw) && j.IsStatusDated(sw) &&
		j.Links.Link(sw).SampledAfter > at+switchio.GetGroupWindow(j.Settings.SenseTime)
}

// recordCommandedSupply logs, for the segments of a close that has happened, its line test or the lack of one.
func (j *Judge) recordCommandedSupply(sw grid.SwitchIndex, command *statepb.Command) {
	for _, segment := range state.ConvertIndexes[grid.SegmentIndex](command.Energizes) {
		logged := j.Draft.Segment(segment)
		switch {
		case j.Draft.Laterals.Contains(segment):
		case !j.Links.HasLineTest(sw):
			j.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
				record.UntestedSupplyCount += 1 + command.UnblockedShotCount
			})
		case logged.Restriction != nil:
			tested := logged.Restriction.CloneVT()
			tested.TestedMs = command.ReleasedMs
			j.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
				record.Restriction, record.UntestedSupplyCount = tested, 0
			})
			j.NoteSegment(segment)
		}
	}
}

// RecordUnknownResult precedes the end of command, which may be nil, with no result from sw. A close that has left a
// recloser unblocked may have used all of its shots, and a later report of it would no longer be counted.
func (j *Judge) RecordUnknownResult(sw grid.SwitchIndex, command *statepb.Command) {
	if command.GetUnblockedShotCount() == 0 {
		return
	}
	j.recordCommandedSupply(sw, command)
	for _, segment := range command.Energizes {
		j.NoteSegment(grid.SegmentIndex(segment))
	}
}

// NoteMove precedes the logging of a move of sw. isReported means that the switch itself has reported it.
func (j *Judge) NoteMove(sw grid.SwitchIndex, isClosed, isReported bool) {
	if isClosed {
		var fromMS uint64
		if record := j.Draft.Switch(sw); record.Pending.GetClose() && !record.Unverified {
			fromMS = record.Pending.ReleasedMs
		}
		j.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.ClosedFromMs = fromMS })
		if !isReported {
			j.keepVerdicts(sw)
			j.noteUnsensedSupply(sw, j.Now)
		}
	} else {
		if device := &j.Model.Switches[sw]; !isReported && device.Remote && device.IsProtective() &&
			j.Walker.FindSupplyPath(j.Draft.IsClosed, j.findFeederSide(sw)) != nil {
			j.NoteUnseenTrip(sw)
		}
		j.recordPossibleClose(sw)
		// It may have passed on the supply of a switch in doubt, or of a source that has returned unseen.
		if !isReported && slices.ContainsFunc(j.Walker.FindSupplyPath(j.Draft.MayBeClosed, j.findFeederSide(sw)),
			func(other grid.SwitchIndex) bool { return j.Draft.IsInDoubt(other) || j.mayHideSourceReturn(other) }) {
			j.noteUnsensedSupply(sw, j.Now)
		}
	}
	j.NoteChange(sw)
}

// mayHideSourceReturn reports the breaker of a lost source whose breakers are all silent.
func (j *Judge) mayHideSourceReturn(sw grid.SwitchIndex) bool {
	feeder := j.Model.Switches[sw].Heads
	if feeder == grid.None {
		return false
	}
	source := j.Model.Feeders[feeder].Source
	return j.Draft.IsSourceLost(source) &&
		!slices.ContainsFunc(j.Model.Sources[source].Feeders, func(other grid.FeederIndex) bool {
			return !j.Contacts.IsSilent(j.Model.Feeders[other].Breaker)
		})
}

func (j *Judge) findFeederSide(sw grid.SwitchIndex) grid.SegmentIndex {
	sides := j.Model.Switches[sw].Segments
	if j.Model.Segments[sides[grid.From]].Source != grid.None {
		return sides[grid.To]
	}
	return sides[grid.From]
}

// recordPossibleClose logs that sw may have been closed until now. The supplies that it may have passed have ended.
func (j *Judge) recordPossibleClose(sw grid.SwitchIndex) {
	nowMS := term.RoundUpMS(j.StampLogTime())
	j.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.ClosedUntilMs = nowMS })
	if j.doubtCount == 0 {
		return
	}
	for _, segment := range j.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		return (j.Draft.IsClosed(other) || j.Draft.Switch(other).Pending.GetClose()) && !j.Draft.Laterals.Contains(far)
	}, j.Model.Switches[sw].Segments[:]...).Segments {
		if j.watches.Get(segment).doubt != noDoubt {
			j.NoteSegment(segment)
		}
	}
}
