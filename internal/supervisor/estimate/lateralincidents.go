package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/eventorder"
	"fenmark.example/fenmark/internal/switchio"
)

// Fault current that entered a zone, left it through no controller and cost it no supply was cleared inside it.
// Nothing shows by which fuse, so no position follows. The passage is logged as a lateral incident.

// livePassage is fault current into the segment of entry, between two moments.
type livePassage struct {
	entry            terminal
	earliest, latest eventorder.Stamp
}

// Candidate is a switch that cannot report, and that may have cleared the current of a lateral incident.
type Candidate struct {
	Switch grid.SwitchIndex
	// IsMarked means that a person has reported its position since that current.
	IsMarked bool
	// HasBlown means that the observations single it out.
	HasBlown bool
	// Segments are those whose nearest protection it was. Only ExaminePassages sets them.
	Segments []grid.SegmentIndex
}

// LateralPassage is the fault current of one lateral incident.
type LateralPassage struct {
	// Sequence is that of its event, and Age the best estimate of the time since then.
	Sequence uint64
	Age      time.Duration
	// Entry is the segment into which it flowed.
	Entry      grid.SegmentIndex
	Candidates []Candidate
}

// Examination is the result of ExaminePassages.
type Examination struct {
	Passages []LateralPassage
	// ExaminedSequence is the new value of that field of the switch's record, or 0 if no incident can depend on it.
	ExaminedSequence uint64
	// IsIncomplete means that a passage cannot be examined yet, and Awaited lists the controllers whose reports it lacks.
	IsIncomplete bool
	Awaited      []grid.SwitchIndex
}

// maxBurstGap is the most time between two passages of a switch that are examined together. The clocks of two
// switches cannot match such passages one by one, so they are counted.
const maxBurstGap = 500 * time.Millisecond

// ExaminePassages returns the lateral incidents among the unexamined passages of sw.
// The other controllers have up to reportTime to explain a passage.
func (e *Estimate) ExaminePassages(sw grid.SwitchIndex, reportTime time.Duration) (result Examination) {
	s := e.getSwitch(sw)
	for _, burst := range s.listUnexaminedBursts() {
		last := &s.Events[burst[len(burst)-1]]
		if s.CompleteUntil-last.Time <= e.settings.SenseTime {
			result.Awaited = []grid.SwitchIndex{sw}
		} else if s.HasAge && s.CompleteUntil+s.Age-last.Time < reportTime {
			result.Awaited = e.listUnreportedControllers(s, last)
		}
		if result.IsIncomplete = len(result.Awaited) > 0; result.IsIncomplete {
			break
		}
		for _, entry := range []terminal{{s, grid.From}, {s, grid.To}} {
			entries := slices.DeleteFunc(slices.Clone(burst), func(index int) bool { return !entry.isEntry(&s.Events[index]) })
			if len(entries) == 0 || e.isSource(s.device.Segments[entry.side]) {
				continue
			}
			result.Passages = append(result.Passages, e.examineBurst(entry, entries)...)
			if len(result.Passages) > 0 || e.hasUncontrolledSwitch(s.device.Segments[entry.side]) {
				result.ExaminedSequence = last.Sequence
			}
		}
	}
	return result
}

// listUnreportedControllers returns those of the zone that a passage of s entered whose records end before it.
func (e *Estimate) listUnreportedControllers(s *switchState, passage *switchio.Event) (unreported []grid.SwitchIndex) {
	entry := terminal{s, grid.To}
	if !entry.isEntry(passage) {
		entry.side = grid.From
	}
	p := livePassage{entry, e.getEarliestCause(s, passage.Time), e.getLatestCause(s, passage.Time)}
	conducts := func(t terminal) bool { return t.index != s.index && t.mayBeClosed() && !e.hasIndicated(t, p) }
	e.visitZone(p, withoutLaterals, conducts, func(t terminal) {
		if t.device.Remote && !e.isCompleteBeyond(t.switchState, p.latest) {
			unreported = append(unreported, t.index)
		}
	})
	return unreported
}

func (e *Estimate) hasUncontrolledSwitch(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(e.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		return !e.model.Switches[sw].Remote
	})
}

// isUnexaminedPassage reports fault current in the event at index. A flag with no sag is an indicator's error.
func (s *switchState) isUnexaminedPassage(index int) bool {
	event := &s.Events[index]
	return index > 0 && event.Sequence > s.ExaminedSequence && event.Passage != switchio.NoPassage && event.HasSag
}

// listUnexaminedBursts returns the indexes of the unexamined passages, in groups that maxBurstGap divides.
func (s *switchState) listUnexaminedBursts() (bursts [][]int) {
	var previousTime time.Duration
	for index := range s.Events {
		if !s.isUnexaminedPassage(index) {
			continue
		}
		if len(bursts) == 0 || s.Events[index].Time-previousTime > maxBurstGap {
			bursts = append(bursts, nil)
		}
		bursts[len(bursts)-1], previousTime = append(bursts[len(bursts)-1], index), s.Events[index].Time
	}
	return bursts
}

// examineBurst returns those of the passages in the events at indexes that neither an exit nor a trip explains.
func (e *Estimate) examineBurst(entry terminal, indexes []int) (passages []LateralPassage) {
	cleared := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
		return !e.hasOutlastedPassage(entry, index) && !isSuperseded(entry, index, indexes) &&
			!e.isPassageAtOpen(entry, index)
	})
	if len(cleared) == 0 {
		return nil
	}
	first, last := entry.Events[indexes[0]].Time, entry.Events[indexes[len(indexes)-1]].Time
	p := livePassage{entry, e.getEarliestCause(entry.switchState, first), e.getLatestCause(entry.switchState, last)}
	// The zone ends at the next indicators. If it holds no candidate, one of those has missed the current.
	for _, trustsIndicators := range []bool{true, false} {
		conducts := func(t terminal) bool {
			if t.index == entry.index || trustsIndicators && e.hasIndicated(t, p) {
				return false
			}
			return t.mayBeClosed() || e.mayBeMarkedAfter(t, p) ||
				t.device.Remote && e.getPositionAt(t.switchState, p.earliest, true) != Open
		}
		// A trip beyond a switch that may have been open all along explains nothing.
		hasConducted := func(t terminal) bool {
			return conducts(t) && (!t.device.Remote || t.isKnownClosed() || t.Sighting != nil ||
				slices.ContainsFunc(t.Events, isClosedEvent))
		}
		count := min(len(cleared), len(indexes)-e.countExplanations(p, hasConducted))
		if count <= 0 {
			return nil
		}
		candidates := e.listCandidates(p, conducts)
		if len(candidates) == 0 {
			continue
		}
		if count == 1 {
			e.markBlownCandidate(candidates, p)
		}
		for _, index := range cleared[:count] {
			event := &entry.Events[index]
			passages = append(passages, LateralPassage{
				Sequence: event.Sequence, Age: entry.CompleteUntil + entry.ExpectedAge - event.Time,
				Entry: entry.device.Segments[entry.side], Candidates: candidates,
			})
		}
		break
	}
	return passages
}

// isSuperseded reports that the passage at index is not the last of indexes before a loss of voltage. Only one caused
// that loss.
func isSuperseded(t terminal, index int, indexes []int) bool {
	next := slices.Index(indexes, index) + 1
	return next < len(indexes) &&
		!slices.ContainsFunc(t.Events[index:indexes[next]], func(event switchio.Event) bool { return !event.Live[t.side] })
}

// hasIndicated reports that the switch of t has a good indicator, and has recorded the time of p.
func (e *Estimate) hasIndicated(t terminal, p livePassage) bool {
	return !t.HasBadIndicator && e.isCompleteBeyond(t.switchState, p.latest)
}

// hasOutlastedPassage reports fault current into the segment of t that did not cost t its supply.
// The passage of a trip is sensed within SenseTime of its loss of voltage.
func (e *Estimate) hasOutlastedPassage(t terminal, index int) bool {
	sensedAt := t.Events[index].Time
	hasOpened := slices.ContainsFunc(t.Events[index:], func(later switchio.Event) bool {
		return !later.Closed && later.Time <= sensedAt+e.settings.SenseTime
	})
	return !hasOpened && e.isLivePassageUntil(t, index, sensedAt+e.settings.SenseTime)
}

// isPassageAtOpen reports that event index is fault current into the segment of t, sensed together with the start of
// its present outage, and that a person or a command began that outage. The current may then have been cleared further
// out.
func (e *Estimate) isPassageAtOpen(t terminal, index int) bool {
	if t.HasBadIndicator || !isDeadPhase(t.getLastPhase()) {
		return false
	}
	lost, segment := t.findPhaseStart(t.getLastPhase()), t.device.Segments[t.side]
	if lost < 0 || (t.Events[lost].Time-t.Events[index].Time).Abs() > 2*e.settings.SenseTime {
		return false
	}
	origin := e.ListOrigins([]grid.SegmentIndex{segment})[0]
	return (origin == OriginPerson || origin == OriginCommand) &&
		!slices.ContainsFunc(e.listPresentLosses(e.getMatchedSegment(segment)), func(l *loss) bool {
			trip, _ := e.collectTrip(l)
			return containsBorder(trip, func(b border) bool { return b.hasTripped })
		})
}

// hasUnexaminedPassage reports that t holds fault current which may yet prove to be a lateral incident.
func (e *Estimate) hasUnexaminedPassage(t terminal) bool {
	for index := range t.Events {
		if t.isUnexaminedPassage(index) && e.hasOutlastedPassage(t, index) {
			return true
		}
	}
	return false
}

// visitZone calls visit once for each switch of the segments that conducts joins to the entry of p, apart from that
// entry.
func (e *Estimate) visitZone(p livePassage, scope walkScope, conducts func(terminal) bool, visit func(terminal)) {
	region, _ := e.walkSegments(p.entry.device.Segments[p.entry.side], conducts, scope)
	isVisited := map[grid.SwitchIndex]bool{p.entry.index: true}
	for _, member := range region {
		for _, t := range e.listTerminals(member, scope) {
			if !isVisited[t.index] {
				isVisited[t.index] = true
				visit(t)
			}
		}
	}
}

// countExplanations counts the exits and the trips at p around the zone that conducts bounds.
func (e *Estimate) countExplanations(p livePassage, conducts func(terminal) bool) (count int) {
	e.visitZone(p, withoutLaterals, conducts, func(t terminal) {
		if t.Sighting != nil && t.Sighting.HasTripped && !e.isBefore(getLogStamp(t.Sighting.LogTime), p.earliest) &&
			!e.hasSupplyOutlasted(t, p) {
			count++
			return
		}
		tripCount, exitCount := 0, 0
		for index := 1; index < len(t.Events); index++ {
			event := &t.Events[index]
			isTrip := !event.Closed && t.Events[index-1].Closed && event.Cause == switchio.CauseProtection
			isExit := event.Passage != switchio.NoPassage && event.HasSag && !t.isEntry(event)
			if !isTrip && !isExit || e.isBefore(e.getLatestCause(t.switchState, event.Time), p.earliest) ||
				e.isBefore(p.latest, e.getEarliestCause(t.switchState, event.Time)) {
				continue
			}
			if isTrip {
				tripCount++
			}
			if isExit {
				exitCount++
			}
		}
		count += max(tripCount, exitCount)
	})
	return count
}

// hasSupplyOutlasted reports that a supply behind the switch of t began before p, and ended only after it.
func (e *Estimate) hasSupplyOutlasted(t terminal, p livePassage) bool {
	cutOff, isSupplied := e.walk(t.getFarSegment(), func(other terminal) bool {
		return other.IsSilent && other.isKnownClosed() && other.Sighting == nil
	})
	return !isSupplied && slices.ContainsFunc(cutOff, func(s *segmentState) bool {
		return isDeadPhase(s.phase) && s.firstPhase < s.phase && e.isBefore(e.getPhaseStart(s, s.phase-1), p.earliest) &&
			e.isBeforeBy(p.latest, e.getPhaseStart(s, s.phase), inferenceMargin)
	})
}

// mayBeMarkedAfter reports a switch with no controller whose mark may have followed p.
func (e *Estimate) mayBeMarkedAfter(t terminal, p livePassage) bool {
	return !t.device.Remote && t.Sighting != nil && !e.isBefore(getLogStamp(t.Sighting.LogTime), p.earliest)
}

// listCandidates returns the switches in the zone that conducts bounds which may have cleared p.
func (e *Estimate) listCandidates(p livePassage, conducts func(terminal) bool) (candidates []Candidate) {
	e.visitZone(p, withLaterals, conducts, func(t terminal) {
		if !e.mayHaveCleared(t, p) {
			return
		}
		protected := e.listProtected(t, p, func(other terminal) bool { return !e.hasIndicated(other, p) })
		candidates = append(candidates, Candidate{Switch: t.index, IsMarked: e.mayBeMarkedAfter(t, p), Segments: protected})
	})
	return candidates
}

// listProtected returns the segments behind t whose nearest protection it may have been at p, as far as conducts
// reaches.
func (e *Estimate) listProtected(t terminal, p livePassage, conducts func(terminal) bool) []grid.SegmentIndex {
	protected, _ := e.walkSegments(t.getFarSegment(), func(other terminal) bool {
		return !other.device.IsProtective() && conducts(other) && !e.hasStayedLiveThrough(other.getFarSegment(), p) &&
			(other.mayBeClosed() || e.getPositionAt(other.switchState, p.earliest, true) != Open)
	}, withLaterals)
	return listIndexes(protected)
}

// mayHaveCleared reports whether the switch of t may have tripped at p unreported.
// A fuse that is recorded open may have been replaced.
func (e *Estimate) mayHaveCleared(t terminal, p livePassage) bool {
	switch {
	case !t.device.IsProtective() || t.device.Remote && !t.mayBeClosed() || e.isCompleteBeyond(t.switchState, p.latest):
		return false
	case e.settings.Laterals.ContainsSwitch(t.device):
		return true
	}
	cutOff, isSupplied := e.listCutOff(t.switchState, t.getFarSegment())
	if isSupplied && !t.device.Remote && (t.isKnownClosed() || e.mayBeMarkedAfter(t, p)) {
		// The positions form a loop, or have changed since p.
		return !e.isSource(t.getFarSegment()) && !e.hasStayedLiveThrough(t.getFarSegment(), p)
	}
	return !isSupplied && !slices.ContainsFunc(cutOff,
		func(s *segmentState) bool { return e.hasStayedLiveThrough(s.index, p) })
}

// listCutOff returns the segments that may be joined to side without s, and whether they reach a source.
func (e *Estimate) listCutOff(s *switchState, side grid.SegmentIndex) ([]*segmentState, bool) {
	return e.walk(side, func(other terminal) bool { return other.switchState != s && other.mayBeClosed() })
}

// markBlownCandidate sets HasBlown for a fuse that is the only candidate, or the only one behind which a controller
// lost voltage at p.
func (e *Estimate) markBlownCandidate(candidates []Candidate, p livePassage) {
	hasSensedLoss := func(c Candidate) bool {
		cutOff, _ := e.walk(c.Segments[0], func(t terminal) bool { return t.index != c.Switch && t.IsSilent && e.mayJoin(t) })
		return slices.ContainsFunc(cutOff, func(s *segmentState) bool {
			return slices.ContainsFunc(s.losses, func(l *loss) bool {
				return l.phase != 0 && !e.isBefore(e.getLossStamp(l), p.earliest) && !e.isBefore(p.latest, e.getLossStamp(l))
			})
		})
	}
	if len(candidates) == 1 || countMatches(candidates, hasSensedLoss) == 1 {
		only := &candidates[max(0, slices.IndexFunc(candidates, hasSensedLoss))]
		only.HasBlown = !e.model.Switches[only.Switch].Remote
	}
}

// hasStayedLiveThrough reports that the records of segment end in a supply that began before p, and outlasted it.
func (e *Estimate) hasStayedLiveThrough(segment grid.SegmentIndex, p livePassage) bool {
	if e.isSource(segment) {
		return true
	}
	s := e.getSegment(segment)
	return isLivePhase(s.phase) && e.isBefore(e.getPhaseStart(s, s.phase), p.earliest) && e.isKnownBeyond(s, p.latest)
}

// HasLastingSupplySince reports that the controllers of segment, or those that unmoved
// manual switches join to it, have shown a supply after logTime that has outlasted a trip.
func (e *Estimate) HasLastingSupplySince(segment grid.SegmentIndex, logTime time.Duration) bool {
	s, moment := e.getSegment(segment), getLogStamp(logTime)
	return s.provedPhase != unmeasured && s.provedPhase >= s.firstPhase &&
		e.isBefore(moment, e.getPhaseStart(s, s.provedPhase+1)) ||
		e.sharesLastingSupply(s, moment)
}

// IsClearedByOwnReports reports that the controllers of a dead segment have reported its outage in full, and that they
// show no fault in it.
func (e *Estimate) IsClearedByOwnReports(segment grid.SegmentIndex) bool {
	s := e.getMatchedSegment(segment)
	return isDeadPhase(s.phase) && !s.hasInheritedLoss() && e.GetCarriedVerdict(segment) == Clear &&
		!slices.ContainsFunc(s.losses[len(s.losses)-1].borders, func(b border) bool { return b.device.Remote && !b.isFinal })
}

// containsLiveBeyond reports that the records of one of segments end live, after a moment.
func (e *Estimate) containsLiveBeyond(segments []*segmentState, moment eventorder.Stamp) bool {
	return slices.ContainsFunc(segments, func(s *segmentState) bool {
		return isLivePhase(s.phase) && e.isKnownBeyond(s, moment)
	})
}
