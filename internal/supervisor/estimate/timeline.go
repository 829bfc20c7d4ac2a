package estimate

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/planted"
	"fenmark.example/fenmark/internal/supervisor/eventorder"
)

// clockState relates the log clock, the cabinet clocks and the changes of voltage. Most
// questions need no order, so each part is built only when a comparison reaches it.
type clockState struct {
	clocks    eventorder.Clocks
	isStarted bool
	present   eventorder.Stamp
}

// logClock is the first clock of every timeline.
const logClock eventorder.ClockID = 0

func ignoresGaps() bool { return planted.IsActive(planted.GapIgnored) }

func getLogStamp(logTime time.Duration) eventorder.Stamp {
	return eventorder.Stamp{Clock: logClock, Time: logTime}
}

// getClocks returns the clocks, whose searches see the constraints of every segment that has been read.
func (e *Estimate) getClocks() *eventorder.Clocks {
	if !e.isStarted {
		e.isStarted, e.clocks.Memory, e.clocks.ExpandClock = true, &e.memory.order, e.expandCabinet
		e.clocks.AddClock(true)
		e.present = eventorder.Stamp{Clock: e.clocks.AddClock(true)}
	}
	return &e.clocks
}

// isBefore reports that a provably is not later than b.
func (e *Estimate) isBefore(a, b eventorder.Stamp) bool { return e.isBeforeBy(a, b, 0) }

func (e *Estimate) isBeforeBy(a, b eventorder.Stamp, minDelay time.Duration) bool {
	if planted.IsActive(planted.OrderGuessed) {
		return !e.getClocks().IsBefore(b, a, -minDelay)
	}
	return e.getClocks().IsBefore(a, b, minDelay)
}

// isBeforeByLongChain is isBefore with a longer and slower search.
func (e *Estimate) isBeforeByLongChain(a, b eventorder.Stamp) bool {
	if isBefore := e.isBefore(a, b); isBefore || e.isBeforeBy(b, a, timeResolution) {
		return isBefore
	}
	delay, isBounded := e.getClocks().GetMinDelay(a, b)
	return isBounded && delay >= 0
}

// addOrder records that a is not later than b.
func (e *Estimate) addOrder(a, b eventorder.Stamp) {
	e.getClocks().AddConstraint(a, b, 0, eventorder.Unbounded)
}

// getCabinetStamp returns the stamp of a time on the cabinet clock of a switch.
func (e *Estimate) getCabinetStamp(s *switchState, at time.Duration) eventorder.Stamp {
	if clocks := e.getClocks(); s.clock == logClock {
		s.clock = clocks.AddLazyClock(int32(s.index))
		for anchor := range s.iterateAnchors {
			if reading := e.getCabinetStamp(s, anchor.CabinetTime); anchor.IsArrival {
				e.addOrder(reading, getLogStamp(anchor.LogTime))
			} else {
				e.addOrder(getLogStamp(anchor.LogTime), reading)
			}
		}
		if s.HasAge {
			clocks.AddConstraint(e.present, e.getCabinetStamp(s, s.CompleteUntil), -s.Age, eventorder.Unbounded)
		}
	}
	return eventorder.Stamp{Clock: s.clock, Time: at}
}

func (s *switchState) iterateAnchors(yield func(Anchor) bool) {
	for _, anchors := range [...][]Anchor{s.Anchors, s.StatusAnchors[:s.StatusAnchorCount]} {
		for _, anchor := range anchors {
			if !yield(anchor) {
				return
			}
		}
	}
}

// expandCabinet relates the clock of a switch to the voltages on its sides.
func (e *Estimate) expandCabinet(sw int32) {
	s := e.switches[grid.SwitchIndex(sw)]
	s.isExpanded = true
	for _, side := range s.device.Segments {
		if segment := e.segments[side]; segment != nil {
			e.relatePhases(segment)
		}
	}
}

// getEarliestCause and getLatestCause bound the change that a switch sensed at a cabinet time.
func (e *Estimate) getEarliestCause(s *switchState, sensedAt time.Duration) eventorder.Stamp {
	return e.getCabinetStamp(s, sensedAt-e.settings.SenseTime)
}

func (e *Estimate) getLatestCause(s *switchState, sensedAt time.Duration) eventorder.Stamp {
	return e.getCabinetStamp(s, sensedAt+timeResolution)
}

// relatePhases bounds the start of each phase of a segment on the clock of each terminal.
// The phase after the latest starts, if ever, after the end of every record.
func (e *Estimate) relatePhases(s *segmentState) {
	if s.phase == unmeasured || s.phaseStarts != nil {
		return
	}
	s.phaseStarts = e.memory.stamps.MakeSlice(s.phase-s.firstPhase+2, s.phase-s.firstPhase+2)
	for i := range s.phaseStarts {
		if s.phaseStarts[i] = e.getClocks().AddInstant(); i > 0 {
			e.addOrder(s.phaseStarts[i-1], s.phaseStarts[i])
		}
	}
	for _, t := range s.terminals {
		for index := range t.Events {
			phase := t.getPhase(index)
			if phase < s.firstPhase {
				continue
			}
			if index == 0 || t.getPhase(index-1) != phase {
				e.addOrder(e.getPhaseStart(s, phase), e.getLatestCause(t.switchState, t.Events[index].Time))
			}
			confirmedAt := t.CompleteUntil
			if next := index + 1; next < len(t.Events) {
				if t.getPhase(next) == phase {
					continue
				}
				if confirmedAt = t.Events[next].Time; t.startsRun(next) {
					confirmedAt = t.Events[index].Time
				}
			}
			e.addOrder(e.getEarliestCause(t.switchState, confirmedAt), e.getPhaseStart(s, phase+1))
		}
	}
}

// getPhaseStart returns when a phase of a measured segment began.
func (e *Estimate) getPhaseStart(s *segmentState, phase int) eventorder.Stamp {
	e.relatePhases(s)
	return s.phaseStarts[phase-s.firstPhase]
}

// isKnownBeyond reports that every change of the segment's voltage up to a moment has been recorded.
func (e *Estimate) isKnownBeyond(s *segmentState, moment eventorder.Stamp) bool {
	return s.phase != unmeasured && e.isBefore(moment, e.getPhaseStart(s, s.phase+1))
}

// isCompleteBeyond reports that the record of a switch holds every change up to a moment.
func (e *Estimate) isCompleteBeyond(s *switchState, moment eventorder.Stamp) bool {
	return len(s.Events) > 0 && e.isBefore(moment, e.getEarliestCause(s, s.CompleteUntil))
}
