package observe

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/lateral"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/zone"
)

// A lateral incident is a logged restriction. It says two things of each candidate: that it may be open, until its
// mark, and that its segments may hold a fault, until their repair reports or their measured supply. One passage is
// cleared by one switch, so a person's finding at one candidate releases the others. The ranking releases none.

// getPassageReportTime returns how long the switches beyond sw have to explain fault current that passed it.
func (o *Observer) getPassageReportTime(sw grid.SwitchIndex) time.Duration {
	return min(o.Contacts.GetHeartbeatTimeout(sw), compactionDelay/2)
}

// lateralReportTime is how long most controllers take to report an exit unasked.
const lateralReportTime = 2500 * time.Millisecond

// schedulePassages follows new fault current at sw. An incident behind a fuse that heads no ordinary lateral restricts
// closes, so it is sought at once. So is any behind a latched flag, whose history the next loss of voltage may end.
// The other ones wait for the controllers' own reports.
func (o *Observer) schedulePassages(sw grid.SwitchIndex) {
	delay := o.getPassageReportTime(sw)
	if o.Model.Switches[sw].LatchedFlags {
		delay = min(delay, switchio.GetGroupWindow(o.Settings.SenseTime))
	}
	o.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		device := &o.Model.Switches[other]
		if o.Draft.Laterals.Contains(far) {
			delay = min(delay, lateralReportTime)
		} else if zone.IsFuse(device) {
			delay = 0
		}
		isUnindicated := !device.Remote || device.Indicator == grid.IndicatorNone
		return isUnindicated && !o.Draft.Laterals.Contains(far) && o.Draft.IsClosed(other)
	}, o.Model.Switches[sw].Segments[:]...)
	o.passages.Schedule(sw, o.Now+delay)
}

// ListPendingPassages returns the switches with fault current that examinePassages has yet to examine. It changes
// nothing.
func (o *Observer) ListPendingPassages() (switches []grid.SwitchIndex) {
	for sw := range grid.SwitchIndex(len(o.Model.Switches)) {
		if o.passages.IsScheduled(sw) {
			switches = append(switches, sw)
		}
	}
	return switches
}

// passagesPerTask is how many examinations repay the waking of a worker.
const passagesPerTask = 4

// examineDuePassages is examinePassages for the switches that are due. Recording an examination changes the inputs of
// another only if it opens an incident, so workers make them all, and those after an incident are made again.
func (o *Observer) examineDuePassages() {
	var due []grid.SwitchIndex
	o.passages.RunDue(o.Now, term.NewCountBudget(maxPassagesPerStep), func(sw grid.SwitchIndex) { due = append(due, sw) })
	results := make([]lateral.Examination, len(due))
	o.RunInChunks(len(due), passagesPerTask, func(own *term.Term, index int) {
		results[index] = own.NewEstimate().ExaminePassages(due[index], o.boundPassageReportTime(due[index]))
	})
	isOutdated := false
	for index, sw := range due {
		if isOutdated {
			o.examinePassages(sw)
		} else {
			o.recordPassages(sw, results[index])
			isOutdated = len(results[index].Passages) > 0
		}
	}
}

// boundPassageReportTime is getPassageReportTime, but unbounded early in the term: no controller could report to this
// leader before that.
func (o *Observer) boundPassageReportTime(sw grid.SwitchIndex) time.Duration {
	if reportTime := o.getPassageReportTime(sw); o.Now >= o.Since+reportTime {
		return reportTime
	}
	return math.MaxInt64
}

// examinePassages opens an incident for each passage of sw that no exit and no reported trip explains.
func (o *Observer) examinePassages(sw grid.SwitchIndex) {
	o.examinePassagesWithin(sw, o.boundPassageReportTime(sw))
}

// examineLastPassages precedes the replacement of the record of sw, which drops its passages, and the exits with which
// it explains those of its neighbours. Its own wait for no report, so their candidates extend beyond a late controller.
func (o *Observer) examineLastPassages(sw grid.SwitchIndex) {
	o.examineNeighbourPassages(sw)
	o.examinePassagesWithin(sw, 0)
}

// examineNeighbourPassages examines the waiting passages of the other controllers of the two zones of sw.
func (o *Observer) examineNeighbourPassages(sw grid.SwitchIndex) {
	var neighbours []grid.SwitchIndex
	o.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		if other != sw && o.passages.IsScheduled(other) {
			neighbours = append(neighbours, other)
		}
		return !o.Model.Switches[other].Remote && !o.Draft.Laterals.Contains(far)
	}, o.Model.Switches[sw].Segments[:]...)
	for _, other := range neighbours {
		o.examinePassages(other)
	}
}

// examinePassagesWithin is examinePassages if the other controllers have reportTime to explain a passage.
func (o *Observer) examinePassagesWithin(sw grid.SwitchIndex, reportTime time.Duration) {
	o.recordPassages(sw, o.NewEstimate().ExaminePassages(sw, reportTime))
}

func (o *Observer) recordPassages(sw grid.SwitchIndex, result lateral.Examination) {
	if inContact := slices.DeleteFunc(result.Awaited, o.Contacts.IsSilent); len(inContact) > 0 {
		o.pollSensors(inContact)
		o.passages.Schedule(sw, o.Now+inferenceInterval)
	} else if result.IsIncomplete {
		o.passages.Schedule(sw, o.Now+5*inferenceInterval)
	}
	if result.ExaminedSequence != 0 {
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.ExaminedSequence = result.ExaminedSequence })
	}
	if result.WasAwaited {
		o.WakeSwitch(sw)
		o.Judge.NoteReview(sw)
	}
	for _, passage := range result.Passages {
		o.openIncident(sw, passage, o.Links.Link(sw).CurrentDrop)
	}
}

func (o *Observer) openIncident(sw grid.SwitchIndex, passage estimate.LateralPassage, drop telemetry.CurrentDrop) {
	incident := &statepb.LateralIncident{
		BeforeMs: o.boundPassageTime(sw, passage), WallMs: o.Draft.WallMS() - passage.Age.Milliseconds(),
		EntrySwitch: int32(sw), EntryCabinet: o.Draft.Switch(sw).Cabinet, EntrySequence: passage.Sequence,
	}
	if incident.Id = o.findSavingIncident(passage.Entry, incident.WallMs); incident.Id == 0 ||
		o.Draft.GetLateralIncident(incident.Id) != nil {
		incident.Id = o.Draft.AllocateID()
	}
	if kw, isMeasured := o.measureLoadDrop(sw, passage, drop, o.Draft.HasBlown); isMeasured {
		incident.LoadDropKw = &kw
		incident.MinLoadDropKw, _ = o.measureLoadDrop(sw, passage, drop, o.Draft.MayHaveTripped)
	}
	for _, found := range passage.Candidates {
		incident.Candidates = append(incident.Candidates, o.buildCandidate(found.Switch, found.Segments))
	}
	rankCandidates(incident)
	o.absorbConvertedTrips(incident)
	o.Counters["lateral_incidents_opened"]++
	o.Logger.Debug("lateral incident opened", "id", incident.Id, "switch", o.Model.Switches[sw].ID, "candidates",
		len(incident.Candidates))
	for _, found := range passage.Candidates {
		if found.HasBlown {
			// The controllers behind it have reported the same outage.
			if id := o.Draft.Segment(found.Segments[0]).Incident; id != 0 && o.Draft.GetLateralIncident(id) == nil &&
				areClose(state.GetOutageStartMS(o.Draft.Segment(found.Segments[0])), incident.WallMs) {
				incident.Id = id
			}
			o.recordBlownFuse(incident, state.FindCandidate(incident, found.Switch))
		}
	}
	for _, found := range passage.Candidates {
		record, candidate := o.Draft.Switch(found.Switch), state.FindCandidate(incident, found.Switch)
		// A fuse that is recorded open can have cleared the current only after a close with no mark.
		if candidate != nil && (found.IsMarked || found.HasBlown && !record.Closed) {
			age := o.Draft.LogTime(o.Now) - term.FromMS(record.Inferred.GetLogTimeMs())
			o.applyMark(incident, candidate, mark{record.Closed, o.Draft.WallMS() - age.Milliseconds()}, true)
		}
	}
	o.putIncident(incident)
}

func (o *Observer) buildCandidate(sw grid.SwitchIndex, protected []grid.SegmentIndex) *state.Candidate {
	candidate := &state.Candidate{Switch: int32(sw), Segments: state.ConvertIndexes[int32](protected)}
	candidate.Kw = o.sumNominalKW(o.Draft.ListSegmentsBehind(o.Walker, candidate, func(grid.SwitchIndex) bool { return true }))
	return candidate
}

// boundPassageTime returns a log time after passage, so that a repair report which preceded its examination, or its
// report, counts. Log time can stand still, so only an anchor before the passage dates it earlier than its arrival.
func (o *Observer) boundPassageTime(sw grid.SwitchIndex, passage estimate.LateralPassage) uint64 {
	logged, bound := o.Draft.Observation(sw), o.StampLogTime()
	for _, event := range logged.Events {
		for _, anchor := range logged.Anchors {
			if event.Sequence == passage.Sequence && anchor.IsArrival {
				bound = min(bound, anchor.LogTime+telemetry.Lengthen(max(0, event.Time-anchor.CabinetTime)))
			}
		}
	}
	return term.RoundUpMS(bound)
}

// measureLoadDrop converts the drop in the current of sw at passage to nominal load, if the fuses of isBlown were open
// before it.
func (o *Observer) measureLoadDrop(
	sw grid.SwitchIndex,
	passage estimate.LateralPassage,
	drop telemetry.CurrentDrop,
	isBlown func(grid.SwitchIndex) bool,
) (kw float64, isMeasured bool) {
	if drop.Sequence != passage.Sequence || drop.BeforeA == 0 {
		return 0, false
	}
	supplied := o.Walker.Walk(func(other grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return other != sw && o.Draft.IsClosed(other) && !isBlown(other)
	}, passage.Entry).Segments
	return o.sumNominalKW(supplied) * max(0, 1-float64(drop.AfterA)/float64(drop.BeforeA)), true
}

func (o *Observer) sumNominalKW(segments []grid.SegmentIndex) (kw float64) {
	for _, segment := range segments {
		kw += o.Model.Segments[segment].KW
	}
	return kw
}

// rankCandidates sorts the candidates of incident, the likeliest first.
func rankCandidates(incident *statepb.LateralIncident) {
	slices.SortStableFunc(incident.Candidates, func(a, b *state.Candidate) int {
		return cmp.Compare(getLoadMismatch(incident, a), getLoadMismatch(incident, b))
	})
}

// getLoadMismatch returns by how much the load of candidate differs from the measured drop, or 0 with no measurement.
func getLoadMismatch(incident *statepb.LateralIncident, candidate *state.Candidate) float64 {
	if incident.LoadDropKw == nil {
		return 0
	}
	return math.Abs(candidate.Kw - *incident.LoadDropKw)
}

// putIncident logs incident, which the caller must not change afterwards, or its end.
func (o *Observer) putIncident(incident *statepb.LateralIncident) {
	for _, candidate := range slices.Concat(incident.Candidates, o.Draft.GetLateralIncident(incident.Id).GetCandidates()) {
		o.changed = append(o.changed, state.ConvertIndexes[grid.SegmentIndex](candidate.Segments)...)
		o.WakeSwitch(grid.SwitchIndex(candidate.Switch))
		if candidate.State == state.CandidateOpened { // Its mark may have preceded the incident's record.
			o.ProveOpen(grid.SwitchIndex(candidate.Switch))
		}
	}
	incident.Candidates = slices.DeleteFunc(incident.Candidates, func(candidate *state.Candidate) bool {
		return candidate.State == state.CandidateClosed && incident.Explained
	})
	restricts := func(candidate *state.Candidate) bool {
		return state.AwaitsMark(candidate) || o.awaitsLateReport(incident, candidate) ||
			candidate.State == state.CandidateClosed && len(o.listSuspects(incident, candidate)) > 0
	}
	if slices.ContainsFunc(incident.Candidates, restricts) {
		o.Draft.PutLateralIncident(incident)
	} else if o.Draft.GetLateralIncident(incident.Id) != nil {
		o.Draft.Remove(incident.Id)
	}
}

// recordDisconnectedSuspects precedes the closed mark of candidate. A crew may have disconnected the fault and replaced
// the fuse, so the mark says nothing about a segment beyond a marked or a silent switch.
func (o *Observer) recordDisconnectedSuspects(incident *statepb.LateralIncident, candidate *state.Candidate) {
	suspects, sides := o.listSuspects(incident, candidate), o.Model.Switches[candidate.Switch].Segments
	joined := o.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return o.Draft.IsClosed(sw) && !o.Model.Switches[sw].Remote &&
			o.Draft.Switch(sw).Inferred.GetLastOpenMs() == 0 &&
			slices.Contains(candidate.Segments, int32(far))
	}, slices.DeleteFunc(slices.Clone(sides[:]), func(side grid.SegmentIndex) bool {
		return !slices.Contains(candidate.Segments, int32(side))
	})...).Segments
	for _, segment := range suspects {
		switch {
		case slices.Contains(sides[:], segment) || o.NewEstimate().IsSensedLive(segment):
		case slices.Contains(joined, segment):
			o.recordAssumedSupply(segment) // The open of a switch between them may await its mark.
		default:
			o.markInZone(segment)
		}
	}
}

// listSuspects returns the segments of candidate that have had no repair report since incident.
func (o *Observer) listSuspects(incident *statepb.LateralIncident, candidate *state.Candidate) []grid.SegmentIndex {
	return slices.DeleteFunc(state.ConvertIndexes[grid.SegmentIndex](candidate.Segments),
		func(segment grid.SegmentIndex) bool {
			return o.Draft.IsRepairedSince(segment, incident)
		})
}

// recordBlownFuse notes in incident that candidate has cleared it, and logs the outage behind it from the time of the
// passage.
func (o *Observer) recordBlownFuse(incident *statepb.LateralIncident, candidate *state.Candidate) {
	o.splitUncountedIncident(incident, candidate)
	candidate.State, incident.Explained = state.CandidateBlown, true
	o.startUnsensedOutages(o.listSegmentsBehind(candidate), incident.Id, incident.WallMs)
}

// startUnsensedOutages logs those of segments that no controller senses as dead since startMS, or earlier.
func (o *Observer) startUnsensedOutages(segments []grid.SegmentIndex, incident uint64, startMS int64) {
	e := o.NewEstimate()
	for _, segment := range segments {
		if !o.Draft.IsDead(segment) && !e.IsSensed(segment) {
			o.startOutage(segment, incident)
		}
		if record := o.Draft.Segment(segment); record.Dead && !e.IsMeasured(segment) &&
			startMS < state.GetOutageStartMS(record) {
			o.Draft.UpdateSegment(segment,
				func(record *statepb.Segment) { record.OutageOffsetMs = startMS - record.DeadSinceWallMs })
		}
	}
}

// recordProvedSegment takes segment out of its incidents if its controllers clear it, or have measured a lasting supply
// since. That supply also proves the segments that share it, and a candidate through which alone it can have come is
// closed.
func (o *Observer) recordProvedSegment(segment grid.SegmentIndex) {
	for _, logged := range o.Draft.ListIncidentsOfSegment(segment) {
		e, incident := o.NewEstimate(), logged.CloneVT()
		hasSupply := func(member int32) bool {
			return e.HasLastingSupplySince(grid.SegmentIndex(member), term.FromMS(incident.BeforeMs))
		}
		// A repair report clears the verdict too, and says nothing about the position of a candidate.
		if !o.Draft.IsRepairedSince(segment, incident) && e.IsClearedByOwnReports(segment) {
			cleared := state.ConvertIndexes[int32](o.listClearedWith(e, segment))
			for _, candidate := range incident.Candidates {
				candidate.Segments = slices.DeleteFunc(candidate.Segments,
					func(s int32) bool { return slices.Contains(cleared, s) })
			}
			// The fault is not behind a candidate that protects nothing else.
			incident.Candidates = slices.DeleteFunc(incident.Candidates,
				func(c *state.Candidate) bool { return len(c.Segments) == 0 })
			o.putIncident(incident)
			continue
		}
		if !hasSupply(int32(segment)) {
			o.awaitConfirmation(segment)
			continue
		}
		for _, candidate := range incident.Candidates {
			sw := grid.SwitchIndex(candidate.Switch)
			if slices.Contains(candidate.Segments, int32(segment)) && state.AwaitsMark(candidate) &&
				slices.Contains(o.FindInterrupted(sw), segment) {
				candidate.State, candidate.ClosedWallMs = state.CandidateClosed, o.Draft.WallMS()
			}
			for _, member := range o.listSuspects(incident, candidate) {
				if hasSupply(int32(member)) && !e.IsMeasured(member) {
					o.recordUnsensedSupply(e, member) // An open between it and its sensor may await its mark.
				}
			}
			candidate.Segments = slices.DeleteFunc(candidate.Segments, hasSupply)
		}
		o.putIncident(incident)
	}
}

// listClearedWith returns segment, which its controllers clear, and the unmeasured segments that share its verdict
// through manual switches that nobody has marked. None does after a loss with no sag, since one of those switches may
// have been opened before the fault.
func (o *Observer) listClearedWith(e *estimate.Estimate, segment grid.SegmentIndex) []grid.SegmentIndex {
	if s := e.Timeline.GetSegment(segment); !slices.ContainsFunc(s.Terminals, func(t timeline.Terminal) bool {
		loss, _ := e.Timeline.ReadLoss(t, s.Phase)
		return loss.HasSag
	}) {
		return []grid.SegmentIndex{segment}
	}
	return o.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		device := &o.Model.Switches[sw]
		return !device.Remote && !zone.IsFuse(device) && o.Draft.IsClosed(sw) && o.Draft.Switch(sw).Inferred == nil &&
			o.Draft.IsDead(far) && !e.IsMeasured(far) && e.GetLoggedVerdict(far) == estimate.Clear
	}, segment).Segments
}

// removeCandidate follows a report or a proof of the position of sw, which has a controller. If sw has opened, the
// events decide. They may no longer lead to its unmeasured suspects, since marks have changed the positions, so those
// stay unproved. The other candidates go too, if its events explain the passage.
func (o *Observer) removeCandidate(sw grid.SwitchIndex, hasOpened bool) {
	for _, logged := range o.Draft.ListIncidentsOfSwitch(sw) {
		incident := logged.CloneVT()
		candidate := state.FindCandidate(incident, sw)
		for _, segment := range o.listSuspects(incident, candidate) {
			if e := o.NewEstimate(); hasOpened && !e.IsMeasured(segment) &&
				e.GetLoggedVerdict(segment) == estimate.Clear {
				o.markUnsensedUnproved(segment)
			}
		}
		incident.Candidates = slices.DeleteFunc(incident.Candidates,
			func(other *state.Candidate) bool { return other == candidate })
		if o.IsLogged(sw) {
			o.reviseIncident(incident)
		}
		o.putIncident(incident)
	}
}
