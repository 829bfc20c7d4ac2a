package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// maxPhases bounds the history of one segment, whatever loss count a switch reports.
const maxPhases = 256

// getPhase returns the phase that an event shows on the terminal's side.
func (t terminal) getPhase(index int) int {
	event := &t.Events[index]
	if event.Live[t.side] {
		return 2 * int(event.LossCounts[t.side])
	}
	return 2*int(event.LossCounts[t.side]) - 1
}

// getLastPhase returns the latest phase that the terminal has recorded, or unmeasured.
func (t terminal) getLastPhase() int {
	if len(t.Events) == 0 {
		return unmeasured
	}
	return t.getPhase(len(t.Events) - 1)
}

func isLivePhase(phase int) bool { return phase%2 == 0 }
func isDeadPhase(phase int) bool { return phase%2 == 1 }

// startsRun reports that nothing is known about the time just before an event.
func (s *switchState) startsRun(index int) bool {
	return index == 0 || s.Events[index].Sequence != s.Events[index-1].Sequence+1 && !ignoresGaps()
}

// hasMissedSharedLoss reports a gap in the record during which both sides lost voltage, or a record that starts with both dead.
func (s *switchState) hasMissedSharedLoss() bool {
	for index := 1; index < len(s.Events); index++ {
		if before, after := &s.Events[index-1].LossCounts, &s.Events[index].LossCounts; s.startsRun(index) && before[grid.From] != after[grid.From] && before[grid.To] != after[grid.To] {
			return true
		}
	}
	return len(s.Events) > 0 && s.Events[0].Live == [2]bool{}
}

// findRun returns the gap-free range of events around index, and the cabinet time up to which it is complete.
func (s *switchState) findRun(index int) (first, end int, completeUntil time.Duration) {
	for first = index; !s.startsRun(first); {
		first--
	}
	for end = index + 1; end < len(s.Events); end++ {
		if s.startsRun(end) {
			return first, end, s.Events[end-1].Time
		}
	}
	return first, end, s.CompleteUntil
}

// findPhaseStart returns the event in which the terminal sensed the start of a phase, or -1.
func (t terminal) findPhaseStart(phase int) int {
	for index := 1; index < len(t.Events); index++ {
		if t.getPhase(index) == phase && t.getPhase(index-1) != phase && !t.startsRun(index) {
			return index
		}
	}
	return -1
}

// readHistory merges the terminals' records into the segment's phases and observed losses.
func (e *Estimate) readHistory(s *segmentState) {
	s.firstPhase, s.phase = unmeasured, unmeasured
	provedPhase, likelyPhase := unmeasured, unmeasured
	for _, t := range s.terminals {
		if len(t.Events) == 0 {
			continue
		}
		if s.firstPhase == unmeasured || t.getPhase(0) < s.firstPhase {
			s.firstPhase = t.getPhase(0)
		}
		s.phase, provedPhase = max(s.phase, t.getLastPhase()), max(provedPhase, e.findLastingSupply(t, e.settings.MaxTripTime))
		likelyPhase = max(likelyPhase, e.findLastingSupply(t, e.settings.UsualTripTime))
	}
	s.firstPhase, s.provedPhase = max(s.firstPhase, s.phase-maxPhases), provedPhase
	s.testedPhase = e.findTestedPhase(s)
	for phase := s.firstPhase | 1; phase <= s.phase && phase > 0; phase += 2 {
		observed := e.addLoss(s, phase, nil)
		observed.isProved, observed.isOutlasted = phase < provedPhase, phase < likelyPhase
	}
}

// findLastingSupply returns the latest phase in which the terminal was live for longer than tripTime, or unmeasured.
func (e *Estimate) findLastingSupply(t terminal, tripTime time.Duration) int {
	until := t.CompleteUntil
	for index := len(t.Events) - 1; index >= 0; index-- {
		phase := t.getPhase(index)
		if isLivePhase(phase) && until-t.Events[index].Time > tripTime+e.settings.SenseTime {
			return phase
		}
		if index > 0 && t.getPhase(index-1) != phase {
			if until = t.Events[index].Time; t.startsRun(index) {
				until = t.Events[index-1].Time
			}
		}
	}
	return unmeasured
}

// readReport fills in what the terminal of b sensed at the start of a dead phase, if its record has that.
func (e *Estimate) readReport(b *border, phase int) {
	e.memory.scannedEventCount += len(b.Events)
	index, sense := b.findPhaseStart(phase), e.settings.SenseTime
	if index < 0 {
		return
	}
	first, end, completeUntil := b.findRun(index)
	lostAt := b.Events[index].Time
	if first > 0 && lostAt-b.Events[first].Time <= sense {
		return // The gap may hide its passage.
	}
	group := switchio.GroupLoss(b.Events[first:end], index-first, int(b.side), sense)
	b.isReported, b.isFinal = true, completeUntil-lostAt > sense
	if b.isFinal {
		if e.hasStayedOpenSince(b.terminal, phase-2, lostAt+sense) {
			return
		}
		e.completeBriefOutage(b.terminal, &group, index)
	}
	// No command closes a switch between two live sides.
	b.conducts = group.WasClosed || !b.isFinal && b.Command != nil && b.Command.CanClose && (first > 0 || slices.ContainsFunc(b.Events[:index], hasDeadSide))
	if !b.HasBadIndicator {
		b.passages, b.reversed = e.listPassages(b, first, index)
	}
	isTripped := !b.Events[index].Closed && b.Events[index].Cause == switchio.CauseProtection
	b.hasJustTripped = group.HasTripped || isTripped && b.wasClosedWithin(index, e.getOverlapTime())
	b.hasTrippedRecently = group.HasTripped || isTripped && b.wasClosedWithin(index, e.getRecentTripTime())
	if !b.conducts {
		b.hasOpenedLoop = b.hasJustTripped && b.Events[index].Live[b.side.Opposite()]
		b.hasFalseFlag = b.isFinal && group.Passage != switchio.NoPassage && !group.HasSag
		return
	}
	b.hasSag, b.hasOpened, b.hasTripped = group.HasSag, group.HasOpened, group.HasTripped
	if shared := e.findSharedPhase(b.terminal, index); shared != 0 && b.isFinal {
		b.farPhase = shared
	} else if group.FarIndex >= 0 && (group.WasClosed || e.mayHaveClosedUnsensed(b.switchState, index, first+group.FarIndex)) {
		b.farPhase = terminal{b.switchState, b.side.Opposite()}.getPhase(first + group.FarIndex)
	} else {
		b.hasCutSupply = group.HasOpened && b.Events[index].Live[b.side.Opposite()]
		b.isUnmatched = !group.HasOpened && !b.isFinal
	}
}

// passage is fault current that a terminal sensed some time before its loss of voltage.
type passage struct {
	age     time.Duration
	isEntry bool
	time    time.Duration
}

// isEntry reports that the passage in an event was directed into the terminal's segment.
func (t terminal) isEntry(event *switchio.Event) bool {
	return (event.Passage == switchio.Forward) == (t.side == grid.To)
}

// listPassages returns the passages from the terminal's previous loss to the one in the event at lossIndex, latest first.
// A flag that came with no sag, or at an open switch, is an indicator's error. The list is split at the first reversal of direction.
func (e *Estimate) listPassages(t *border, first, lossIndex int) (passages, reversed []passage) {
	for index := lossIndex; index > first; index-- {
		event := &t.Events[index]
		if index < lossIndex && event.LossCounts[t.side] != t.Events[index-1].LossCounts[t.side] {
			break
		}
		if event.Passage != switchio.NoPassage && event.HasSag && (t.conducts || t.wasClosedWithin(index, e.settings.SenseTime)) {
			passages = e.memory.passages.Append(passages, passage{t.Events[lossIndex].Time - event.Time, t.isEntry(event), event.Time})
		}
	}
	if split := slices.IndexFunc(passages, func(p passage) bool { return p.isEntry != passages[0].isEntry }); split >= 0 {
		return slices.Clip(passages[:split]), slices.Clip(passages[split:])
	}
	return slices.Clip(passages), nil
}

func hasDeadSide(event switchio.Event) bool { return event.Live != [2]bool{true, true} }

func isCommandedEvent(event switchio.Event) bool { return event.Epoch != 0 }

// wasClosedWithin reports that the switch showed closed at most `window` before an event.
func (s *switchState) wasClosedWithin(index int, window time.Duration) bool {
	for earlier := index; earlier >= 0; earlier-- {
		if s.Events[earlier].Closed || s.Events[index].Time-s.Events[earlier].Time > window {
			return s.Events[earlier].Closed
		}
	}
	return false
}
