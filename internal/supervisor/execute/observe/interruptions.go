package observe

import (
	"iter"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// Segment.dead is what the leader believed at the time. It may be inferred, late, or miss a brief supply. This file compares
// it with the outages that the segment's own switches record, and logs the differences for the history. No switching depends on it.

// lateReportAge is the age from which a change is dated by its switch's record, and not by its log entry.
const lateReportAge = time.Second

// outageStart is the incident and the wall time of an outage.
type outageStart struct {
	incident uint64
	startMS  int64
}

// areOutagesLogged reports that the log has the supply of s, and the count, the start and the clock readings of each of
// its outages. Most reports of an outage change none of those. It changes nothing.
func areOutagesLogged(t *termView, s *sectionSupply) bool {
	if len(s.ended)+len(s.changed) > 0 || slices.ContainsFunc(s.segments, func(segment grid.SegmentIndex) bool {
		record := t.Draft.Segment(segment)
		isPresentCounted := record.Dead && s.estimate.IsMeasured(segment) && record.UnconfirmedOutageCount == 1
		return record.Settling || record.UnconfirmedOutageCount > 0 && !isPresentCounted
	}) {
		return false
	}
	for index, segment := range s.stillDead {
		if !s.estimate.IsMeasured(segment) {
			continue
		}
		record := t.Draft.Segment(segment)
		if _, isMoved := t.redateLoss(s.estimate, segment, state.GetOutageStartMS(record)); isMoved ||
			t.NeedsLossClocks(segment, s.lossTimes[index]) {
			return false
		}
		for member := range t.iterateRepresented(s.estimate, segment) {
			if t.Draft.Segment(member).OutageOffsetMs != record.OutageOffsetMs {
				return false
			}
		}
	}
	return true
}

// isMuchEarlier reports that the wall time lostMS precedes startMS by enough to replace it as the start of an outage.
func isMuchEarlier(lostMS, startMS int64) bool { return lostMS < startMS-lateReportAge.Milliseconds() }

// redateLoss returns dateLoss, and whether that replaces startMS as the start of the present outage of segment. A start
// that a delayed message has dated too early moves only if a bound on the age of the outage refutes it.
func (t *termView) redateLoss(
	e *estimate.Estimate, segment grid.SegmentIndex, startMS int64,
) (lostMS int64, isMoved bool) {
	lostMS = t.dateLoss(e, segment)
	if isMuchEarlier(startMS, lostMS) && e.EstimateDeadTime(segment) > 0 {
		deadTime, isBounded := e.GetDeadTime(segment)
		return lostMS, isBounded && isMuchEarlier(startMS, t.Draft.WallMS()-deadTime.Milliseconds())
	}
	return lostMS, isMuchEarlier(lostMS, startMS)
}

// listChangingRecords returns a copy of the record of each segment of s that reconcileOutages must examine.
// The result is valid until the next call.
func (o *Observer) listChangingRecords(s *sectionSupply) []statepb.Segment {
	records := o.changingRecords[:0]
	for _, segment := range s.segments {
		if record := o.Draft.Segment(segment); record.Dead || record.UnconfirmedOutageCount > 0 || slices.Contains(s.changed, segment) || slices.Contains(s.ended, segment) {
			records = append(records, *record)
		}
	}
	o.changingRecords = records
	return records
}

// reconcileOutages follows the recording of a segment's supply. before is its record until then.
func (o *Observer) reconcileOutages(e *estimate.Estimate, before *statepb.Segment) {
	segment := grid.SegmentIndex(before.Index)
	record, ended := o.Draft.Segment(segment), e.ListOutages(segment, before.OutageCount)
	if before.Dead {
		o.noteLoggedOutage(before)
	}
	unconfirmedCount, startMS, isSettling := int(before.UnconfirmedOutageCount), state.GetOutageStartMS(record), before.Settling && record.Dead
	if before.Dead && unconfirmedCount == 0 && !before.Settling { // See keepOutages.
		unconfirmedCount = min(len(ended), 1)
	}
	switch {
	case record.Dead && !before.Dead:
		if unconfirmedCount, startMS = unconfirmedCount+1, o.Draft.WallMS(); unconfirmedCount <= len(ended)+1 {
			startMS = o.dateLoss(e, segment)
		}
		o.lastOutages[o.Model.Segments[segment].Feeder] = outageStart{record.Incident, startMS}
	case before.Settling && !record.Dead && len(ended) == 0 && before.OutageCount > 0:
		// The outage ended before its supply had settled. A late report may date that end much earlier.
		if last := e.ListOutages(segment, before.OutageCount-1); len(last) == 1 && last[0].Age > lateReportAge {
			unconfirmedCount, ended = unconfirmedCount+1, last
		}
	case before.Settling && (e.IsDead(segment) || len(ended) > 0):
		unconfirmedCount, isSettling = 1, false
		if record.Dead && len(ended) == 0 {
			lostMS := o.dateLoss(e, segment)
			o.addCorrection(e, segment, statepb.OutageCorrection{
				Incident: state.GetIncident(before), StartWallMs: startMS, EndWallMs: lostMS,
			})
			startMS = lostMS
		}
	}
	openCount := 0
	switch last := len(ended) - 1; {
	case record.Dead && last >= 0 && !e.IsDead(segment):
		if len(ended) > unconfirmedCount && ended[last].IsBounded {
			startMS, _ = o.dateOutage(ended[last])
		}
		ended, unconfirmedCount, isSettling = ended[:last], max(0, unconfirmedCount-1), true
	case record.Dead:
		openCount = min(unconfirmedCount, 1)
	}
	closedCount := unconfirmedCount - openCount
	switch {
	case !e.IsMeasured(segment):
		closedCount, openCount = 0, 0
	case o.needsCorrection(e, before, ended, closedCount):
		o.replaceOutages(e, before, closedCount, ended)
		if closedCount = 0; openCount > 0 {
			startMS = o.dateLossAfter(e, segment, ended)
		}
	default:
		closedCount = max(0, closedCount-len(ended))
		if lostMS, isMoved := o.redateLoss(e, segment, startMS); closedCount == 0 && openCount > 0 && isMoved {
			startMS = lostMS
		}
	}
	isReporting := func(sw grid.SwitchIndex) bool { return o.Model.Switches[sw].Remote && !o.Contacts.IsSilent(sw) }
	if closedCount > 0 && record.Dead && slices.ContainsFunc(o.Model.Segments[segment].Switches, isReporting) {
		o.awaitConfirmation(segment) // A heartbeat, which is no event, can decide.
	}
	if count := uint32(closedCount + openCount); count != record.UnconfirmedOutageCount || isSettling != record.Settling || startMS != state.GetOutageStartMS(record) {
		o.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
			record.UnconfirmedOutageCount, record.Settling, record.OutageOffsetMs = count, isSettling, startMS-record.DeadSinceWallMs
		})
	}
}

// needsCorrection reports that the newly ended outages differ from the last loggedCount that the log has ended.
func (o *Observer) needsCorrection(e *estimate.Estimate, before *statepb.Segment, ended []estimate.Outage, loggedCount int) bool {
	segment := grid.SegmentIndex(before.Index)
	switch {
	case slices.ContainsFunc(ended, func(outage estimate.Outage) bool { return !outage.IsBounded }):
		return false
	case len(ended) < loggedCount:
		return e.IsMeasuredLive(segment) || o.Draft.IsDead(segment) && e.EstimateDeadTime(segment) > 0 && (len(ended) > 0 ||
			slices.ContainsFunc(o.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
				return o.Links.Link(sw).IsHeard() && o.IsLogged(sw) && o.Links.Link(sw).SampledAfter > o.Now-o.Draft.GetOutageAge(o.Draft.Segment(segment))
			}))
	case len(ended) > 0 && (!before.Dead || !o.Draft.IsDead(segment)): // before has the start of the last one.
		if !o.matchesStart(ended[len(ended)-1], state.GetOutageStartMS(before)) {
			return true
		}
	}
	return len(ended) > loggedCount || slices.ContainsFunc(ended, func(outage estimate.Outage) bool { return outage.Age > lateReportAge })
}

// replaceOutages withdraws the last loggedCount outages of a segment that the log has ended, and adds ended.
func (o *Observer) replaceOutages(e *estimate.Estimate, before *statepb.Segment, loggedCount int, ended []estimate.Outage) {
	segment := grid.SegmentIndex(before.Index)
	for range loggedCount {
		o.addCorrection(e, segment, statepb.OutageCorrection{Refutes: true})
	}
	// earlierCount of the withdrawn outages had ended by the time of before.
	earlierCount := loggedCount
	if before.Dead && !before.Settling && !o.Draft.IsDead(segment) {
		earlierCount--
	}
	previousIndex := min(earlierCount, len(ended)) - 1
	if index := slices.IndexFunc(ended, func(outage estimate.Outage) bool {
		return !before.Dead && o.matchesStart(outage, state.GetOutageStartMS(before))
	}); index >= 0 {
		previousIndex = index
	}
	var previous statepb.Interruption
	for index, outage := range ended {
		startMS, endMS := o.dateOutage(outage)
		incident, isLogged := o.findLoggedIncident(segment, startMS, endMS)
		switch loss := o.findSourceLoss(segment); {
		case areClose(startMS, loss.GetSinceWallMs()): // The outage may have ended before the loss was logged.
			incident = loss.GetIncident()
		case isLogged && incident != 0 && index == len(ended)-1 && isMuchEarlier(startMS, state.GetOutageStartMS(before)):
			incident = o.refileEndedOutage(segment, outageStart{incident, startMS})
		case isLogged:
		case index == previousIndex:
			incident = before.PreviousIncident
		case before.Dead:
			incident = state.GetIncident(before)
		case index > 0 && isShot(previous.EndWallMs, startMS):
			incident = previous.Incident
		default:
			if incident = o.findContinuedIncident(e, segment, ended[index:]); incident == 0 {
				incident = o.findIncident(e, o.Model.Segments[segment].Feeder, startMS)
			}
		}
		previous.Incident, previous.EndWallMs = incident, endMS
		o.addCorrection(e, segment, statepb.OutageCorrection{Incident: incident, StartWallMs: startMS, EndWallMs: endMS})
	}
}

// findSourceLoss returns the present or the latest loss of the normal source of segment, or nil.
func (o *Observer) findSourceLoss(segment grid.SegmentIndex) *statepb.SourceLoss {
	if feeder := o.Model.Segments[segment].Feeder; feeder != grid.None {
		return o.Draft.GetSourceLoss(o.Model.Feeders[feeder].Source)
	}
	return nil
}

func areClose(aMS, bMS int64) bool { return max(aMS-bMS, bMS-aMS) <= lateReportAge.Milliseconds() }

// findIncident returns the incident of the feeder's last outage, or of one of its present ones, if that began at about
// startMS, or else a new one.
func (o *Observer) findIncident(e *estimate.Estimate, feeder grid.FeederIndex, startMS int64) uint64 {
	if last := o.lastOutages[feeder]; areClose(startMS, last.startMS) && last.incident != 0 {
		return last.incident
	}
	var segments []grid.SegmentIndex
	if feeder != grid.None {
		segments = o.Model.Feeders[feeder].Segments
	}
	for _, segment := range segments {
		if incident := state.GetIncident(o.Draft.Segment(segment)); incident != 0 && e.IsMeasured(segment) &&
			areClose(startMS, o.dateLoss(e, segment)) {
			return incident
		}
	}
	o.lastOutages[feeder] = outageStart{o.Draft.AllocateID(), startMS}
	return o.lastOutages[feeder].incident
}

// dateLoss returns the wall time at which the present outage of segment began.
func (t *termView) dateLoss(e *estimate.Estimate, segment grid.SegmentIndex) int64 {
	if age := e.EstimateDeadTime(segment); age > lateReportAge {
		return t.Draft.WallMS() - age.Milliseconds()
	}
	return t.Draft.WallMS()
}

// dateLossAfter is dateLoss after the corrections for ended. It dates a recent loss by the records too, as those are,
// so that a shot between them keeps its length.
func (o *Observer) dateLossAfter(e *estimate.Estimate, segment grid.SegmentIndex, ended []estimate.Outage) int64 {
	if len(ended) == 0 {
		return o.dateLoss(e, segment)
	}
	_, endMS := o.dateOutage(ended[len(ended)-1])
	return max(endMS, o.Draft.WallMS()-e.EstimateDeadTime(segment).Milliseconds())
}

func (o *Observer) dateOutage(outage estimate.Outage) (startMS, endMS int64) {
	endMS = o.Draft.WallMS() - outage.Age.Milliseconds()
	return endMS - max(outage.MaxDuration-outage.Drift-o.Settings.SenseTime, time.Millisecond).Milliseconds(), endMS
}

// matchesStart reports that startMS is the start of outage, within the error of the cabinet's clock over its length.
func (o *Observer) matchesStart(outage estimate.Outage, startMS int64) bool {
	recordedMS, _ := o.dateOutage(outage)
	return max(recordedMS-startMS, startMS-recordedMS) <= (lateReportAge + outage.Drift).Milliseconds()
}

// addCorrection logs correction for segment, and for those that it represents.
func (o *Observer) addCorrection(e *estimate.Estimate, segment grid.SegmentIndex, correction statepb.OutageCorrection) {
	for member := range o.iterateRepresented(e, segment) {
		o.putCorrection(member, correction)
	}
}

func (o *Observer) putCorrection(segment grid.SegmentIndex, correction statepb.OutageCorrection) {
	correction.Segment = int32(segment)
	o.Draft.AddOutageCorrection(correction)
	if !correction.Refutes {
		o.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
			state.SetLastInterruption(record, correction.Incident, correction.StartWallMs, correction.EndWallMs)
		})
	}
}

// shareOutageEnd follows the recording of the supply of a segment, whose record until then is before. A suspect with no
// sensor counts as dead until all its joined sensors have shown a lasting supply, but its outage ended with theirs.
func (o *Observer) shareOutageEnd(e *estimate.Estimate, before *statepb.Segment) {
	segment := grid.SegmentIndex(before.Index)
	if !before.Dead || o.Draft.IsDead(segment) || o.Draft.Laterals.Contains(segment) {
		return
	}
	last, endMS := o.Draft.Segment(segment).LastInterruption, int64(0)
	isShared := e.Timeline.AreJoinedSensors(e.Timeline.GetSegment(segment), func(sensor *timeline.Segment) bool {
		record := o.Draft.Segment(sensor.Index)
		endMS = max(endMS, record.LastInterruption.GetEndWallMs())
		return !record.Dead && last.GetIncident() != 0 && record.LastInterruption.GetIncident() == last.GetIncident()
	})
	if !isShared || !isMuchEarlier(endMS, last.GetEndWallMs()) {
		return
	}
	for member := range o.iterateRepresented(e, segment) {
		if member != segment && (!o.Draft.Laterals.Contains(member) || o.Draft.Laterals.GetAnchor(member) != segment) {
			continue // It has joined sensors of its own.
		}
		o.putCorrection(member, statepb.OutageCorrection{Refutes: true})
		// A late report can locate the fault after the supply has returned. That outage never happened.
		if startMS := state.GetOutageStartMS(before); startMS < endMS {
			o.putCorrection(member, statepb.OutageCorrection{Incident: last.Incident, StartWallMs: startMS, EndWallMs: endMS})
		}
	}
}

// shareOutageStart gives the start of a dead segment's outage to those that it represents.
func (o *Observer) shareOutageStart(e *estimate.Estimate, segment grid.SegmentIndex) {
	if !o.Draft.IsDead(segment) || !e.IsMeasured(segment) {
		return
	}
	offsetMS := o.Draft.Segment(segment).OutageOffsetMs
	for member := range o.iterateRepresented(e, segment) {
		if o.Draft.Segment(member).OutageOffsetMs != offsetMS {
			o.Draft.UpdateSegment(member, func(record *statepb.Segment) { record.OutageOffsetMs = offsetMS })
		}
	}
}

// iterateRepresented yields segment, and the members of its manual zone that have no sensor and share its outage. A
// lateral follows its anchor if that has a sensor. Any other member follows the zone's first segment with one.
func (t *termView) iterateRepresented(e *estimate.Estimate, segment grid.SegmentIndex) iter.Seq[grid.SegmentIndex] {
	return func(yield func(grid.SegmentIndex) bool) {
		isJoint := func(sw grid.SwitchIndex) bool { return !t.Model.Switches[sw].Remote && t.Draft.IsClosed(sw) }
		trunk, own := []grid.SegmentIndex{segment}, t.Draft.Segment(segment)
		if slices.ContainsFunc(t.Draft.Laterals.ListOuterSwitches(t.Model, segment), isJoint) {
			trunk = t.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
				return !t.Draft.Laterals.Contains(far) && isJoint(sw)
			}, segment).Segments
		}
		if slices.ContainsFunc(trunk, func(member grid.SegmentIndex) bool {
			return member < segment &&
				e.IsMeasured(member)
		}) {
			trunk = trunk[:1]
		}
		sharesOutage := func(member grid.SegmentIndex) bool {
			return t.Draft.IsDead(member) == own.Dead && t.Draft.Segment(member).DeadSinceWallMs == own.DeadSinceWallMs
		}
		for _, member := range trunk {
			if member != segment && e.IsMeasured(member) {
				continue
			}
			if sharesOutage(member) && !yield(member) {
				return
			}
			for _, lateral := range t.Draft.Laterals.ListSegments(member) {
				if sharesOutage(lateral) && t.isConnectedLateral(lateral) && !yield(lateral) {
					return
				}
			}
		}
	}
}

// keepOutages exempts the unconfirmed outages at sw from refutation, since its record of them may be lost.
func (o *Observer) keepOutages(sw grid.SwitchIndex) {
	for _, side := range o.Model.Switches[sw].Segments {
		if o.Draft.Segment(side).UnconfirmedOutageCount > 0 {
			o.Draft.UpdateSegment(side, func(record *statepb.Segment) { record.UnconfirmedOutageCount = 0 })
		}
	}
}
