package estimate

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/eventorder"
	"fenmark.example/fenmark/internal/switchio"
)

// loss is one loss of voltage of one segment. The losses of one trip form a tree, joined by their borders.
type loss struct {
	mark    visitMark
	segment *segmentState
	// phase is the dead phase that began. It is 0 for an inherited loss: one that no switch
	// of the segment has reported, and that a loss beside it makes possible.
	phase int
	// origin is the observed loss that dates this one. It is nil if only stamp does.
	origin *loss
	stamp  eventorder.Stamp
	// borders has one element for each terminal of the segment.
	borders []border
	// isProved means that the segment has since had supply for longer than a trip takes.
	isProved bool
	// isOutlasted is isProved for the usual time of a trip.
	isOutlasted bool
	// hasLoop is the result of mayHaveLoop, once isLoopDecided is set.
	isLoopDecided, hasLoop bool
	finding                *finding
}

// border is what one terminal tells about one loss.
type border struct {
	terminal
	// isReported means that the switch has reported the loss, and isFinal that it has reported all that came with it.
	isReported, isFinal bool
	// conducts means that the switch may have been closed.
	conducts                                    bool
	hasSag, hasOpened, hasTripped, hasCutSupply bool
	passages                                    []passage
	// reversed continues passages from the first one in the opposite direction, which came from another supply.
	reversed []passage
	// hasJustTripped means that the switch tripped at the loss, or so shortly before that its passages may be counted with it.
	hasJustTripped bool
	// hasTrippedRecently is hasJustTripped for getRecentTripTime.
	hasTrippedRecently bool
	// hasOpenedLoop means that it tripped before the loss, and yet left both of its sides live.
	hasOpenedLoop bool
	// hasFalseFlag means that the switch was open, and yet flagged a passage with this loss.
	hasFalseFlag bool
	// farPhase is the dead phase that the switch saw begin on its other side at the same time, or 0.
	farPhase int
	// isUnmatched means that the switch cannot tell whether its other side lost voltage too.
	isUnmatched bool
	far         *loss
}

// isIndicated reports that the border tells whether fault current passed.
func (b *border) isIndicated() bool {
	return !b.conducts || b.isReported && (!b.HasBadIndicator || b.hasTripped)
}

// startsAfter reports that the record of the border's switch begins after an observed loss.
func (b *border) startsAfter(l *loss) bool {
	return l.phase != 0 && len(b.Events) > 0 && b.getPhase(0) >= l.phase
}

// isProvedWrong reports a flag at an open switch, or none at the switch whose trip caused the loss.
func (b border) isProvedWrong() bool {
	return b.hasFalseFlag || b.hasTripped && b.hasCutSupply && b.isFinal && !b.HasBadIndicator && len(b.passages) == 0
}

func (b border) mayHaveTripped() bool {
	hasUndatedTrip := !b.isReported && len(b.Events) > 0 && b.Events[len(b.Events)-1].Cause == switchio.CauseProtection
	return b.hasJustTripped || hasUndatedTrip || b.device.IsProtective() && b.conducts && !b.isFinal
}

// findPrevious returns the loss of the same segment before l, or nil.
func (l *loss) findPrevious() *loss {
	if index := slices.Index(l.segment.losses, l); index > 0 {
		return l.segment.losses[index-1]
	}
	return nil
}

func (l *loss) findBorder(sw grid.SwitchIndex) *border {
	return &l.borders[slices.IndexFunc(l.borders, func(b border) bool { return b.index == sw })]
}

// addLoss appends a loss to a segment: an observed one if phase is not 0.
func (e *Estimate) addLoss(s *segmentState, phase int, cause *loss) *loss {
	added := e.memory.losses.NewValue()
	added.segment, added.phase, added.borders = s, phase, e.memory.borders.MakeSlice(len(s.terminals), len(s.terminals))
	if added.origin = added; cause != nil {
		added.origin, added.stamp, added.isProved = cause.origin, cause.stamp, cause.isProved
	}
	for i, t := range s.terminals {
		if added.borders[i].terminal = t; phase != 0 {
			e.readReport(&added.borders[i], phase)
		}
	}
	s.losses = e.memory.lossLists.Append(s.losses, added)
	return added
}

func (e *Estimate) getLossStamp(l *loss) eventorder.Stamp {
	if l.origin == nil {
		return l.stamp
	}
	return e.getPhaseStart(l.origin.segment, l.origin.phase)
}

// boundUnreported decides which of the switches that have not reported a loss may have been closed at it.
func (e *Estimate) boundUnreported(l *loss) {
	for i := range l.borders {
		b := &l.borders[i]
		switch {
		case b.isReported:
			continue
		case e.mayPrecedeDroppedMark(l, b):
			b.conducts = true
		case b.Sighting == nil && b.Command == nil && (l.phase == 0 || b.getLastPhase() < l.phase) && !b.hasJustMoved(e.settings.SenseTime):
			b.conducts = b.isLastClosed()
		case b.Sighting == nil && l.phase != 0 && b.getLastPhase() > l.phase && b.findPhaseStart(l.phase) < 0:
			b.conducts = true // The record has lost that time, so no comparison of clocks can give a position.
		default:
			b.conducts = e.getPositionAt(b.switchState, e.getLossStamp(l), true) != Open
		}
		b.isUnmatched = b.conducts
	}
}

// mayPrecedeDroppedMark reports that l came with a sag, that no finding covers it, and that it may precede a mark of b
// which has been compacted. That happens if the sensor of l was silent until then.
func (e *Estimate) mayPrecedeDroppedMark(l *loss, b *border) bool {
	return !b.device.Remote && b.Sighting == nil && b.SightingDroppedAt != 0 && l.origin != nil && !e.isCovered(l.origin) &&
		slices.ContainsFunc(l.origin.borders, func(own border) bool { return own.hasSag }) && e.mayPrecedeDroppedSighting(b.switchState, e.getLossStamp(l))
}

// mayJoin reports that a switch may have been closed at some time that its record does not cover.
func (e *Estimate) mayJoin(t terminal) bool {
	return t.isLastClosed() || t.Sighting != nil || e.mayJoinByCommand(t.switchState) || t.hasJustMoved(e.settings.SenseTime) || t.hasMissedSharedLoss()
}

// mayJoinByCommand requires, of a close with no known target, that both sides have recorded a loss that the switch has not.
// Every open switch has such a close after an unproved election, so the ties would otherwise join the whole utility.
func (e *Estimate) mayJoinByCommand(s *switchState) bool {
	if s.Command == nil || !s.Command.CanClose {
		return false
	}
	hasUnreportedLoss := func(side grid.Side) bool {
		segment := s.device.Segments[side]
		return e.isSource(segment) || e.getSegment(segment).phase >= (terminal{s, side}.getLastPhase()+1)|1
	}
	return s.Command.Target != grid.None || s.Command.HasLoggedClose || hasUnreportedLoss(grid.From) && hasUnreportedLoss(grid.To)
}

// getMatchedSegment returns a segment with all of its losses, the inherited ones included. A loss passes
// through each switch that has not reported it, to a loss there that may be simultaneous. If there is none,
// and the records of that side end before it, that side inherits it.
func (e *Estimate) getMatchedSegment(index grid.SegmentIndex) *segmentState {
	s := e.getSegment(index)
	if s.section != nil {
		return s
	}
	section, _ := e.walk(index, e.mayJoin)
	var queue []*loss
	var handCloses []*switchState
	for _, member := range section {
		for _, t := range member.terminals {
			if e.mayHaveClosedLoop(t) {
				handCloses = append(handCloses, t.switchState)
			}
		}
	}
	for _, member := range section {
		member.section, member.handCloses, queue = section, handCloses, append(queue, member.losses...)
	}
	e.spreadLosses(queue)
	for _, member := range section {
		if cut := cmp.Or(e.findTripWhileDead(member), e.findSightedCut(member)); cut != nil {
			e.spreadLosses([]*loss{e.addLoss(member, 0, cut)})
		}
	}
	for _, member := range section {
		for _, l := range member.losses {
			l.isProved = l.isProved || member.phase == unmeasured && e.sharesLastingSupply(member, e.getLossStamp(l))
		}
	}
	return s
}

func (e *Estimate) spreadLosses(queue []*loss) {
	for _, l := range queue {
		e.boundUnreported(l)
	}
	for next := 0; next < len(queue); next++ {
		l := queue[next]
		for i := range l.borders {
			b := &l.borders[i]
			if !b.isUnmatched || b.far != nil || e.isSource(b.getFarSegment()) || !e.mayJoin(b.terminal) {
				continue
			}
			far := e.getSegment(b.getFarSegment())
			if b.far = e.findSimultaneous(l, b, far); b.far == nil && e.mayInherit(l, b, far) {
				b.far = e.addLoss(far, 0, l)
				e.boundUnreported(b.far)
				queue = append(queue, b.far)
			}
			if b.far != nil {
				b.far.findBorder(b.index).far = l
				withdrawProof(l, b.far)
				withdrawProof(b.far, l)
			} else if !b.isReported && e.wasDeadThrough(far, e.getLossStamp(l)) {
				b.conducts, b.isUnmatched = false, false // Its sides had different voltages.
			}
		}
	}
}

// withdrawProof makes an inherited loss unproved if its neighbour is, since the supply that followed may not have reached it.
func withdrawProof(neighbour, l *loss) {
	if l != nil && l.phase == 0 && l.isProved && !neighbour.isProved {
		l.isProved = false
		for _, b := range l.borders {
			withdrawProof(l, b.far)
		}
	}
}

// isFirstSharedLoss reports that the switch of b cannot have opened before l, so that both its sides lost voltage together.
// That saves the comparison of times in the usual case of a report that is still on its way.
// An inherited loss does not qualify, since the first that reaches a segment may belong to a later trip.
func isFirstSharedLoss(l *loss, b *border) bool {
	return l.phase != 0 && l == l.segment.losses[0] && !l.isProved && !b.startsAfter(l) && !b.IsSilent && !b.canInterrupt() && b.Sighting == nil && len(b.Events) > 0 && b.isLastClosed() &&
		b.Events[0].Closed && b.Events[0].Live == [2]bool{true, true}
}

// findSimultaneous returns the first loss of far that no other has been matched with at b, and that may coincide with l.
func (e *Estimate) findSimultaneous(l *loss, b *border, far *segmentState) *loss {
	for _, candidate := range far.losses {
		facing := candidate.findBorder(b.index)
		mayMatch := facing.far == nil && (facing.isUnmatched || facing.hasCutSupply && !facing.isFinal)
		if !mayMatch || l.phase != 0 && candidate.phase != 0 && b.startsAfter(l) != facing.startsAfter(candidate) {
			continue
		}
		if isFirstSharedLoss(l, b) && isFirstSharedLoss(candidate, facing) ||
			!e.areApart(e.getLossStamp(l), e.getLossStamp(candidate)) && !e.hasLaterMatch(l, candidate, b.index) && !e.hasLaterMatch(candidate, l, b.index) {
			return candidate
		}
	}
	return nil
}

// hasLaterMatch reports that a lasting supply has followed ended but not ongoing, and that a later loss of the segment of ended
// may coincide with ongoing at sw too. That match takes precedence, since the other needs an open of sw between the two losses.
func (e *Estimate) hasLaterMatch(ended, ongoing *loss, sw grid.SwitchIndex) bool {
	return ended.isProved && ended.phase != 0 && ongoing.phase == ongoing.segment.phase && ongoing.phase != 0 && e.getSwitch(sw).isKnownClosed() &&
		slices.ContainsFunc(ended.segment.losses, func(later *loss) bool {
			b := later.findBorder(sw)
			return later.phase > ended.phase && b.isUnmatched && b.far == nil && b.startsAfter(later) == b.startsAfter(ended) &&
				!e.areApart(e.getLossStamp(later), e.getLossStamp(ongoing))
		})
}

// wasDeadThrough reports that a segment was dead at a moment, and had been since before any trip that could be sensed together with it.
func (e *Estimate) wasDeadThrough(s *segmentState, moment eventorder.Stamp) bool {
	return slices.ContainsFunc(s.losses, func(l *loss) bool { return e.lastsThrough(l, moment) })
}

// lastsThrough is wasDeadThrough for the outage that l began.
func (e *Estimate) lastsThrough(l *loss, moment eventorder.Stamp) bool {
	return l.phase != 0 && e.isBeforeBy(e.getLossStamp(l), moment, e.getOverlapTime()) && e.isBefore(moment, e.getPhaseStart(l.segment, l.phase+1))
}

// areApart reports that two moments provably differ.
func (e *Estimate) areApart(a, b eventorder.Stamp) bool {
	return e.isBeforeBy(a, b, timeResolution) || e.isBeforeBy(b, a, timeResolution)
}

func (e *Estimate) mayInherit(l *loss, b *border, far *segmentState) bool {
	if slices.ContainsFunc(far.losses, func(other *loss) bool { return other.origin == l.origin && other.stamp == l.stamp }) {
		return false // The loss has gone around a loop.
	}
	if l.isProved && (!b.IsSilent || b.startsAfter(l)) {
		return false // The switch has dropped the events of an outage that is over, or is about to report them.
	}
	if e.isRecordedBesideMark(l, b, far) {
		return false
	}
	return len(far.losses) == 0 && isFirstSharedLoss(l, b) || !e.isKnownBeyond(far, e.getLossStamp(l))
}

// listJoinedSensors returns, if s is unmeasured, the nearest measured segments that switches with no controller, for which conducts holds, join to it.
func (e *Estimate) listJoinedSensors(s *segmentState, conducts func(terminal) bool) []*segmentState {
	if s.phase != unmeasured {
		return nil
	}
	joined, _ := e.walk(s.index, func(t terminal) bool {
		return e.getSegment(t.device.Segments[t.side]).phase == unmeasured && !t.device.Remote && conducts(t)
	})
	return slices.DeleteFunc(joined, func(member *segmentState) bool { return member.phase == unmeasured })
}

// hasJoinedLiveSensor reports that s is unmeasured, and that closed switches which can neither report nor trip join it to a segment
// whose records end live after moment. Those records hold every loss of s up to moment, and s has inherited them.
func (e *Estimate) hasJoinedLiveSensor(s *segmentState, moment eventorder.Stamp) bool {
	sensors := e.listJoinedSensors(s, terminal.isUnmovedJoint)
	return e.containsLiveBeyond(sensors, moment)
}

// findTripWhileDead returns the loss that a trip beside a segment implies, if the records still show an earlier outage.
// A trip needs a supply, and a switch can sense its trip before a supply that lasted less than SenseTime.
func (e *Estimate) findTripWhileDead(s *segmentState) *loss {
	for _, t := range s.terminals {
		if !isDeadPhase(s.phase) || t.getLastPhase() != s.phase || !t.hasJustMoved(e.settings.SenseTime) {
			continue
		}
		for index := len(t.Events) - 1; !t.startsRun(index) && t.CompleteUntil-t.Events[index].Time <= e.settings.SenseTime; index-- {
			event := &t.Events[index]
			if event.Closed || !t.Events[index-1].Closed || event.Cause != switchio.CauseProtection {
				continue
			}
			if lossIndex := t.findPhaseStart(s.phase); lossIndex >= 0 && event.Time-t.Events[lossIndex].Time <= e.settings.SenseTime {
				break
			}
			trip := &loss{stamp: e.getClocks().AddInstant()}
			e.addOrder(e.getEarliestCause(t.switchState, event.Time), trip.stamp)
			e.addOrder(trip.stamp, e.getLatestCause(t.switchState, event.Time))
			if !s.hasInheritedLoss() || e.areApart(e.getLossStamp(s.losses[len(s.losses)-1]), trip.stamp) {
				return trip
			}
		}
	}
	return nil
}

// findSightedCut returns the loss that a sighted open beside a segment implies, if no other loss explains why the segment has no supply.
func (e *Estimate) findSightedCut(s *segmentState) *loss {
	for _, t := range s.terminals {
		if t.Sighting == nil || t.Sighting.IsClosed || slices.ContainsFunc(s.losses, func(l *loss) bool {
			return !l.isProved && !e.precedesSightedTrip(l, t) && !e.mayHaveEndedBeforeMark(l, t)
		}) {
			continue
		}
		sightedAt := getLogStamp(t.Sighting.LogTime)
		if e.wasClearedByRemovedSensor(s, sightedAt) {
			continue
		}
		if _, isSupplied := e.findIsland(s.index, terminal.mayBeClosed); !isSupplied && !e.isKnownBeyond(s, sightedAt) {
			cut := &loss{stamp: e.getClocks().AddInstant()}
			e.addOrder(cut.stamp, sightedAt)
			if len(t.Events) > 0 {
				e.addOrder(e.getEarliestCause(t.switchState, t.CompleteUntil), cut.stamp)
			}
			return cut
		}
	}
	return nil
}

// precedesSightedTrip reports that the inferred trip of the switch of t may have followed l: the switch
// stayed closed through l, or its other side lost voltage too and has had supply since.
func (e *Estimate) precedesSightedTrip(l *loss, t terminal) bool {
	b := l.findBorder(t.index)
	return t.Sighting.HasTripped && (b.isFinal && b.conducts && !b.hasOpened || b.far != nil && b.far.phase != 0 && b.far.segment.phase > b.far.phase)
}

// mayHaveEndedBeforeMark reports whether a supply through the switch of t may have ended the outage of l
// after the end of the records of its segment, and before the open mark of that switch.
func (e *Estimate) mayHaveEndedBeforeMark(l *loss, t terminal) bool {
	if t.device.Remote || !t.IsHeld || t.Sighting.HasTripped || t.Sighting.LastOpenAt != 0 {
		return false
	}
	mayBeUnrecorded := func(earliest, latest eventorder.Stamp) bool {
		return !e.isBefore(getLogStamp(t.Sighting.LogTime), earliest) && !e.isBefore(latest, e.getLossStamp(l)) && !e.isKnownBeyond(l.segment, latest)
	}
	joined, isSupplied := e.walk(t.getFarSegment(), terminal.mayBeClosed)
	return isSupplied && slices.ContainsFunc(joined, func(s *segmentState) bool {
		if isLivePhase(s.phase) {
			return s.phase > s.firstPhase && mayBeUnrecorded(e.getPhaseStart(s, s.phase), e.getPhaseStart(s, s.phase))
		}
		return slices.ContainsFunc(s.terminals, func(other terminal) bool {
			return other.Command != nil && other.Command.CanClose && mayBeUnrecorded(getLogStamp(other.Command.ReleasedAt), getLogStamp(other.Command.SettledAt))
		})
	})
}

// precedesRecord reports that the record of a switch starts after the loss that dates l.
func (l *loss) precedesRecord() bool {
	return l.origin != nil && slices.ContainsFunc(l.origin.borders, func(b border) bool { return b.startsAfter(l.origin) })
}

// mayBeTrip reports whether protection may have caused l.
func (e *Estimate) mayBeTrip(l *loss) bool {
	paths := e.listSupplyPaths(l)
	return len(paths) == 0 || slices.ContainsFunc(paths, func(path []*border) bool { return !path[len(path)-1].hasCutSupply || path[len(path)-1].hasTripped })
}

// hasInheritedLoss reports that the segment's own records may be out of date.
func (s *segmentState) hasInheritedLoss() bool {
	return len(s.losses) > 0 && s.losses[len(s.losses)-1].phase == 0
}

// containsLiveBeyond reports that the records of one of segments end live, after a moment.
func (e *Estimate) containsLiveBeyond(segments []*segmentState, moment eventorder.Stamp) bool {
	return slices.ContainsFunc(segments, func(s *segmentState) bool {
		return isLivePhase(s.phase) && e.isKnownBeyond(s, moment)
	})
}
