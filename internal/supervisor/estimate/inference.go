package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/eventorder"
	"fenmark.example/fenmark/internal/switchio"
)

// inferenceMargin is the least time for which two voltages must have differed to prove a switch open.
// It keeps a sensor that is somewhat later than specified from proving that of a closed one.
const inferenceMargin = 100 * time.Millisecond

// Inference is what other switches prove about one that cannot report.
type Inference struct {
	// Position is Unknown if they prove no change of what is known.
	Position Position
	// IsOnlySupply means, for a switch proved closed, that no close by hand elsewhere could explain the supply instead.
	IsOnlySupply bool
	// HasStayedOpen is that of Sighting.
	HasStayedOpen bool
	// IsByPassage means that the proof is fault current which only this switch can have cleared.
	IsByPassage bool
	// UnsensedZone lists the segments in which that current may have ended, if no sensor can have observed their loss of voltage.
	UnsensedZone []grid.SegmentIndex
	// IsAfterCommand means that the outage which proves the switch open began after its unanswered open had expired.
	IsAfterCommand bool
	// Sensors lists the switches in contact whose next status may give the proof.
	Sensors []grid.SwitchIndex
}

// InferPosition returns what the neighbours of a silent controller prove about its switch.
// A switch with no controller is where a person last recorded it, whatever they show.
func (e *Estimate) InferPosition(sw grid.SwitchIndex) Inference {
	s := e.getSwitch(sw)
	sides := s.device.Segments
	isInDoubt := s.Command != nil && s.Command.CanClose
	switch {
	case sides[grid.From] == sides[grid.To], !s.device.Remote:
	case isInDoubt && e.hasEnergizedNothing(s):
		return Inference{Position: Open, HasStayedOpen: s.Sighting == nil || s.Sighting.HasStayedOpen}
	case (s.isKnownClosed() || isInDoubt) && (e.haveVoltagesDiffered(s) || e.wouldJoinSupplies(s) || e.isOnlyCut(s)):
		unsensedZone, _ := e.checkOnlyTrip(s)
		return Inference{Position: Open, IsAfterCommand: e.hasSupplyOutlastedOpen(s), UnsensedZone: unsensedZone}
	case s.isKnownClosed():
		if unsensedZone, isOnlyTrip := e.checkOnlyTrip(s); isOnlyTrip {
			return Inference{Position: Open, IsByPassage: true, UnsensedZone: unsensedZone}
		}
	default:
		if isSupply, isOnlySupply := e.checkSupply(s); isSupply && (isInDoubt || isOnlySupply) {
			return Inference{Position: Closed, IsOnlySupply: isOnlySupply}
		}
	}
	inference := Inference{Position: Unknown}
	if isInDoubt || s.isKnownClosed() && e.IsDead(sides[grid.From]) != e.IsDead(sides[grid.To]) {
		fromSide, _ := e.listEquipotential(sides[grid.From], s)
		toSide, _ := e.listEquipotential(sides[grid.To], s)
		for _, member := range slices.Concat(fromSide, toSide) {
			for _, t := range member.terminals {
				if !t.IsSilent {
					inference.Sensors = append(inference.Sensors, t.index)
				}
			}
		}
	}
	return inference
}

// hasSupplyOutlastedOpen reports that the sides of s lost voltage only after its unanswered open under load had expired.
func (e *Estimate) hasSupplyOutlastedOpen(s *switchState) (hasLaterLoss bool) {
	if s.Command == nil || !s.Command.CanInterrupt {
		return false
	}
	for _, side := range s.device.Segments {
		if e.isSource(side) {
			continue
		}
		for _, l := range e.getMatchedSegment(side).losses {
			if e.isAfterCommand(l, s.Command) {
				hasLaterLoss = true
			} else if !l.isProved || !e.isBeforeCommand(l, s.Command) {
				return false
			}
		}
	}
	return hasLaterLoss
}

func (e *Estimate) isBeforeCommand(l *loss, command *Command) bool {
	return e.isBefore(e.getLossStamp(l), getLogStamp(command.ReleasedAt))
}

func (e *Estimate) isAfterCommand(l *loss, command *Command) bool {
	return e.isBefore(getLogStamp(command.SettledAt), e.getLossStamp(l))
}

// listEquipotential returns the measured segments that have had the voltage of segment since the last close of the joints between them. A
// sectionalizer with no controller moves only when a person reports it, and a silent one only if it had cause.
// That is an assumption, so the walk ends at a segment that measures its own voltage.
func (e *Estimate) listEquipotential(segment grid.SegmentIndex, except *switchState) (members []*segmentState, joints []*switchState) {
	members, _ = e.walk(segment, func(t terminal) bool {
		isJoint := t.switchState != except && !e.getSegment(t.device.Segments[t.side]).mayHaveSensor() && !t.device.IsProtective() && t.Sighting == nil && t.Command == nil &&
			!slices.ContainsFunc(t.Events, func(event switchio.Event) bool { return !event.Closed }) && e.GetPosition(t.index) == Closed
		if isJoint {
			joints = append(joints, t.switchState)
		}
		return isJoint
	})
	return slices.DeleteFunc(members, func(s *segmentState) bool { return s.phase == unmeasured }), joints
}

// hasSensor reports that one of the segment's switches is in contact.
func (s *segmentState) hasSensor() bool {
	return slices.ContainsFunc(s.terminals, func(t terminal) bool { return !t.IsSilent && !t.MayBeSilent })
}

// mayHaveSensor reports that one of the segment's switches has not been found silent.
func (s *segmentState) mayHaveSensor() bool {
	return slices.ContainsFunc(s.terminals, func(t terminal) bool { return !t.IsSilent })
}

// haveVoltagesDiffered reports that one side of a switch was dead while the other was live, after its last close.
func (e *Estimate) haveVoltagesDiffered(s *switchState) bool {
	for side, segment := range s.device.Segments {
		other := s.device.Segments[grid.Side(side).Opposite()]
		deads, deadJoints := e.listEquipotential(segment, s)
		for _, dead := range deads {
			for phase := dead.firstPhase | 1; phase <= dead.phase; phase += 2 {
				if phase < dead.phase && e.isOnlyKnownSupply(s, dead) {
					continue // A close of s by hand, or one whose log entry is lost, may have ended this outage.
				}
				lives, liveJoints := e.listEquipotential(other, s)
				series := slices.Concat([]*switchState{s}, deadJoints, liveJoints)
				if s.Command == nil && e.mayHaveUnmarkedOpen(series[1:], dead, phase) {
					continue
				}
				start, end := e.getPhaseStart(dead, phase), e.getPhaseStart(dead, phase+1)
				if e.followsLastCloses(series, end) && (e.isSource(other) || slices.ContainsFunc(lives, func(live *segmentState) bool { return e.wasLiveBetween(series, live, start, end) })) {
					return true
				}
			}
		}
	}
	return false
}

// isOnlyKnownSupply reports that s counts as closed, that the records of segment end live, and that no known position supplies it without s.
func (e *Estimate) isOnlyKnownSupply(s *switchState, segment *segmentState) bool {
	_, hasOtherSupply := e.findIsland(segment.index, func(t terminal) bool { return t.switchState != s && t.isKnownClosed() })
	return s.isKnownClosed() && isLivePhase(segment.phase) && !hasOtherSupply
}

// mayHaveUnmarkedOpen reports that a person may have opened one of joints, which are silent, since no trip explains the start of a dead phase.
func (e *Estimate) mayHaveUnmarkedOpen(joints []*switchState, dead *segmentState, phase int) bool {
	return len(joints) > 0 && slices.ContainsFunc(e.getMatchedSegment(dead.index).losses, func(l *loss) bool {
		return l.phase == phase && !e.isTrip(l)
	})
}

// followsLastCloses reports that no switch of series can have closed after a moment.
func (e *Estimate) followsLastCloses(series []*switchState, moment eventorder.Stamp) bool {
	return !slices.ContainsFunc(series, func(s *switchState) bool { return e.mayHaveClosedSince(s, moment) })
}

// wasLiveBetween reports that a segment was live at a moment between start and end that follows the last close of each switch in series.
func (e *Estimate) wasLiveBetween(series []*switchState, live *segmentState, start, end eventorder.Stamp) bool {
	for phase := (live.firstPhase + 1) &^ 1; phase <= live.phase; phase += 2 {
		liveUntil := e.getPhaseStart(live, phase+1)
		if e.isBeforeBy(start, liveUntil, inferenceMargin) && e.isBeforeBy(e.getPhaseStart(live, phase), end, inferenceMargin) && e.followsLastCloses(series, liveUntil) {
			return true
		}
	}
	return false
}

// hasEnergizedNothing reports that a close in doubt cannot have happened, since it brings voltage to one side from the other.
func (e *Estimate) hasEnergizedNothing(s *switchState) bool {
	if s.isKnownClosed() || len(s.Events) == 0 || s.Command.CanCloseDead && !e.hasStayedLive(terminal{s, grid.From}) && !e.hasStayedLive(terminal{s, grid.To}) {
		return false
	}
	for side, target := range s.device.Segments {
		supply := terminal{s, grid.Side(side).Opposite()}
		isPossibleTarget := !e.isSource(target) && (s.Command.Target == grid.None || s.Command.Target == target)
		hadNoSupply := isDeadPhase(supply.getLastPhase()) && !e.mayHaveReturned(supply)
		if isPossibleTarget && !hadNoSupply && e.mayHaveReturned(terminal{s, grid.Side(side)}) {
			return false
		}
	}
	return true
}

// hasStayedLive reports that the segment of a terminal has had supply since the end of its record, which rules out a dead close.
func (e *Estimate) hasStayedLive(t terminal) bool {
	segment := t.device.Segments[t.side]
	return e.isSource(segment) || isLivePhase(t.getLastPhase()) && e.IsCurrent(t.index, segment) && !e.IsDead(segment)
}

// mayHaveReturned reports whether voltage may have returned to a terminal after the end of its record, while its switch could still close.
func (e *Estimate) mayHaveReturned(t terminal) bool {
	if index := t.findPhaseStart(t.getLastPhase()); index >= 0 && t.Events[index].Live[t.side] && t.CompleteUntil-t.Events[index].Time <= e.settings.SenseTime+timeResolution {
		return true // The switch may have sensed the voltage before its own move.
	}
	s := e.getSegment(t.device.Segments[t.side])
	nextLive := t.getLastPhase() | 1 + 1
	return nextLive <= s.firstPhase || e.mayHaveClosedSince(t.switchState, e.getPhaseStart(s, min(nextLive, s.phase+1)))
}

// wouldJoinSupplies reports that a switch in doubt would close a loop with switches that have reported since. No leader admitted a loop, but a person may have closed one.
func (e *Estimate) wouldJoinSupplies(s *switchState) bool {
	return !s.isKnownClosed() && !slices.ContainsFunc(s.device.Segments[:], func(side grid.SegmentIndex) bool {
		_, isSupplied := e.findIsland(side, func(t terminal) bool {
			isClosedByHand := t.wasClosedByHand() || len(t.Events) > 0 && t.Events[len(t.Events)-1].Cause == switchio.CauseManual
			return t.isKnownClosed() && (!isClosedByHand || !e.mayHaveClosedSince(t.switchState, getLogStamp(s.Command.ReleasedAt))) && (!t.device.Remote && !t.device.IsProtective() || e.isCompleteBeyond(t.switchState, getLogStamp(s.Command.SettledAt)))
		})
		return !isSupplied
	})
}

// isOnlyCut reports an observed loss of supply that no switch but s can have caused.
func (e *Estimate) isOnlyCut(s *switchState) bool {
	if !s.canInterrupt() {
		return false
	}
	for _, member := range e.getSection(s) {
		for _, l := range member.losses {
			if l.phase != 0 && !l.isProved && e.findOnlyCut(l) == s && !e.mayHaveClosedSince(s, e.getLossStamp(l)) {
				return true
			}
		}
	}
	return false
}

// getSection returns the section that holds the closed switch s.
func (e *Estimate) getSection(s *switchState) []*segmentState {
	side := s.device.Segments[grid.To]
	if e.isSource(side) {
		side = s.device.Segments[grid.From]
	}
	return e.getMatchedSegment(side).section
}

// findOnlyCut returns the one switch that may have cut the supply at l, or nil. With no sign of a trip, that may be an unmarked open.
func (e *Estimate) findOnlyCut(l *loss) (only *switchState) {
	for _, path := range e.listSupplyPaths(l) {
		if e.mayExtendBeyond(l, path[len(path)-1]) {
			return nil
		}
		// A manual switch cannot trip, so it is no alternative to a fuse behind it.
		isEndPlausible := !isJoint(path[len(path)-1]) || !path[len(path)-1].isKnownClosed() || !e.isTrip(l) || e.hasSupplySideTrip(l, path[len(path)-1]) ||
			!slices.ContainsFunc(path, func(b *border) bool { return !b.device.Remote && b.device.IsProtective() })
		for index, b := range path {
			isPlausible := b.hasCutSupply || b.isUnmatched && b.canInterrupt() || index == len(path)-1 && isEndPlausible || b.isUnmatched && b.IsSilent && !e.isTrip(l)
			if isPlausible && only != nil && only != b.switchState {
				return nil
			}
			if isPlausible {
				only = b.switchState
			}
		}
	}
	return only
}

// hasSupplySideTrip reports that l had no sag, and that a switch on the far side of b sensed fault current at l, and has
// tripped or lost voltage, or may yet report that. That current then shows no trip behind b.
func (e *Estimate) hasSupplySideTrip(l *loss, b *border) bool {
	return !e.isSource(b.getFarSegment()) && !slices.ContainsFunc(l.borders, func(own border) bool { return own.hasSag }) &&
		slices.ContainsFunc(e.getSegment(b.getFarSegment()).terminals, func(t terminal) bool {
			mayBeCut := t.device.IsProtective() && !t.isLastClosed() || isDeadPhase(t.getLastPhase()) || t.hasJustSensedPassage(e.settings.SenseTime)
			return mayBeCut && e.hasFaultCurrentAt(t, l, 0)
		})
}

// hasJustSensedPassage reports a passage so near the end of the record that the trip and the loss that came with it may be missing.
func (s *switchState) hasJustSensedPassage(senseTime time.Duration) bool {
	return slices.ContainsFunc(s.Events, func(event switchio.Event) bool {
		return event.Passage != switchio.NoPassage && s.CompleteUntil-event.Time <= senseTime
	})
}

// checkOnlyTrip reports fault current that left the nearest reporting switch toward the source live, and that no switch but s can have cleared.
func (e *Estimate) checkOnlyTrip(s *switchState) (unsensedZone []grid.SegmentIndex, isOnlyTrip bool) {
	if !s.device.IsProtective() || !s.isKnownClosed() {
		return nil, false
	}
	for _, side := range s.device.Segments {
		upstream, _ := e.walk(side, func(t terminal) bool { return t.switchState != s && t.IsSilent && t.isKnownClosed() })
		for _, member := range upstream {
			for _, t := range member.terminals {
				for index := 1; index < len(t.Events) && t.switchState != s; index++ {
					// A controller may count as silent only after a later outage has begun.
					sensedAt := t.Events[index].Time
					settledAt := sensedAt + e.settings.MaxTripTime + e.getRecentTripTime()
					if !e.isLivePassage(t, index) && !e.isLivePassageUntil(t, index, settledAt) {
						continue
					}
					p := livePassage{t, e.getEarliestCause(t.switchState, sensedAt), e.getLatestCause(t.switchState, sensedAt)}
					if only := e.findOnlyTrip(p); only.switchState == s {
						return e.listUnsensedZone(only, p), true
					}
				}
			}
		}
	}
	return nil, false
}

// isLivePassage reports fault current into the terminal's segment, in an event after which the switch has stayed closed and live.
func (e *Estimate) isLivePassage(t terminal, index int) bool {
	return e.isLivePassageUntil(t, index, t.CompleteUntil)
}

func (e *Estimate) isLivePassageUntil(t terminal, index int, until time.Duration) bool {
	event := &t.Events[index]
	return event.Passage != switchio.NoPassage && event.HasSag && t.isEntry(event) && t.CompleteUntil-event.Time > e.settings.SenseTime &&
		!slices.ContainsFunc(t.Events[index:], func(later switchio.Event) bool { return later.Time <= until && (!later.Closed || !later.Live[t.side]) })
}

// findOnlyTrip returns the supply terminal of the one switch that may have tripped on p, or a zero terminal.
func (e *Estimate) findOnlyTrip(p livePassage) (only terminal) {
	entry, earliest, latest := p.entry, p.earliest, p.latest
	region, _ := e.findIsland(entry.device.Segments[entry.side], func(t terminal) bool { return t.index != entry.index && t.mayBeClosed() })
	for _, member := range region {
		if e.hasLaterals(member.index) {
			return terminal{} // One of their fuses may have cleared it.
		}
		for _, t := range member.terminals {
			switch {
			case t.index == entry.index || t.switchState == only.switchState:
			case t.Command != nil || !e.isUnmovedSince(t.switchState, earliest):
				return terminal{}
			case !t.device.IsProtective() || !t.isKnownClosed() || e.isCompleteBeyond(t.switchState, latest):
			case only.switchState != nil:
				return terminal{}
			default:
				only = t
			}
		}
	}
	if only.switchState == nil {
		return terminal{}
	}
	cutOff, _ := e.walk(only.getFarSegment(), func(t terminal) bool { return t.switchState != only.switchState && t.mayBeClosed() })
	if e.containsLiveBeyond(cutOff, latest) {
		return terminal{}
	}
	return only
}

// isUnmovedSince reports that no move of a switch after a moment is known, and that its record reaches back to then.
func (e *Estimate) isUnmovedSince(s *switchState, moment eventorder.Stamp) bool {
	if s.Sighting != nil {
		return e.isBefore(getLogStamp(s.Sighting.LogTime), moment)
	}
	for index, event := range slices.Backward(s.Events) {
		if s.startsRun(index) || event.Closed != s.Events[index-1].Closed {
			return e.isBefore(e.getLatestCause(s, event.Time), moment)
		}
	}
	return !e.mayPrecedeDroppedSighting(s, moment)
}

// checkSupply reports whether a side of s that no other switch is known to supply is measured live, after s could last
// have closed by a command. isOnlySupply tells that every other switch around that side has since shown itself open, or leads to no supply.
func (e *Estimate) checkSupply(s *switchState) (isSupply, isOnlySupply bool) {
	conducts := func(t terminal) bool { return t.switchState != s && t.mayBeClosed() }
	for side, segment := range s.device.Segments {
		island, isSupplied := e.findIsland(segment, conducts)
		if isSupplied {
			continue
		}
		if _, hasSource := e.findIsland(s.device.Segments[grid.Side(side).Opposite()], conducts); !hasSource {
			continue
		}
		for _, live := range island {
			if !e.getMatchedSegment(live.index).isMeasuredLive() {
				continue
			}
			start, end := e.getPhaseStart(live, live.phase), e.getPhaseStart(live, live.phase+1)
			isEnclosed, isOnly := e.checkEnclosure(island, s, start, end)
			if isEnclosed && !e.mayHaveClosedSince(s, end) && e.isBeforeBy(start, end, e.settings.MaxTripTime) {
				return true, isOnly
			}
		}
	}
	return false, false
}

// checkEnclosure reports whether every open switch around island was open at some time of a supply from start to end, as far as it can report.
// isOnly tells that, apart from s, none that cannot report leads to a live segment.
func (e *Estimate) checkEnclosure(island []*segmentState, s *switchState, start, end eventorder.Stamp) (isEnclosed, isOnly bool) {
	isOnly = true
	for _, member := range island {
		for _, t := range member.terminals {
			switch {
			case containsSegment(island, t.getFarSegment()):
			case !e.isUnmovedSince(t.switchState, end):
				return false, false
			case t.switchState == s || e.isCompleteBeyond(t.switchState, start) || e.IsDead(t.getFarSegment()):
			case !t.IsSilent:
				return false, false
			default:
				isOnly = false
			}
		}
	}
	return true, isOnly
}
