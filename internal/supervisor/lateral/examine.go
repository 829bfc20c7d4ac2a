// Package lateral finds the fault current that entered a zone, left it through no controller and cost it no supply.
// Something inside the zone cleared it. Nothing shows which fuse did, so no position follows: the passage is logged as
// a lateral incident.
package lateral

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/origin"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// Candidate is a switch that cannot report, and that may have cleared the current of a lateral incident.
type Candidate struct {
	Switch grid.SwitchIndex
	// IsMarked means that a person has reported its position since that current.
	IsMarked bool
	// HasBlown means that the observations single it out.
	HasBlown bool
	// WasFoundOpen means that a person has marked it open since that current. ExaminePassages does not set it.
	WasFoundOpen bool
	// Segments are those whose nearest protection it was. Only ExaminePassages sets them.
	Segments []grid.SegmentIndex
}

// Passage is the fault current of one lateral incident.
type Passage struct {
	// Sequence is that of its event, and Age the best estimate of the time since then.
	Sequence uint64
	Age      time.Duration
	// Entry is the segment into which it flowed.
	Entry      grid.SegmentIndex
	Candidates []Candidate
}

// Examination is the result of ExaminePassages.
type Examination struct {
	Passages []Passage
	// ExaminedSequence is the new value of that field of the switch's record, or 0 if it stays. Each passage is
	// examined once, since the events that explain it may be dropped before it is.
	ExaminedSequence uint64
	// WasAwaited means that a verdict or a close may have waited for the examination.
	WasAwaited bool
	// IsIncomplete means that a passage cannot be examined yet, and Awaited lists the controllers whose reports it lacks.
	IsIncomplete bool
	Awaited      []grid.SwitchIndex
}

// Examiner examines the passages of one Timeline.
type Examiner struct{ timeline *timeline.Timeline }

// NewExaminer returns the Examiner of l. It is void once l is.
func NewExaminer(l *timeline.Timeline) Examiner { return Examiner{l} }

// current is fault current into the segment of entry.
type current struct {
	entry  timeline.Terminal
	moment timeline.Moment
}

// maxBurstGap is the most time between two passages of a switch that are examined together. The clocks of two
// switches cannot match such passages one by one, so they are counted.
const maxBurstGap = 500 * time.Millisecond

// ExaminePassages returns the lateral incidents among the unexamined passages of sw.
// The other controllers have up to reportTime to explain a passage.
func (x Examiner) ExaminePassages(sw grid.SwitchIndex, reportTime time.Duration) (result Examination) {
	s := x.timeline.GetSwitch(sw)
	var outlasted [2]examinedEntries
	bursts := listBursts(s, s.ExaminedSequence)
	for burstIndex, burst := range bursts {
		last := burst[len(burst)-1]
		if age := s.CompleteUntil - s.Events[last].Time; age <= x.timeline.Window {
			result.Awaited = []grid.SwitchIndex{sw}
		} else if s.HasAge && age+s.Age < reportTime {
			result.Awaited = x.listUnreportedControllers(s, last)
		}
		isLastBurst := burstIndex == len(bursts)-1
		result.IsIncomplete = len(result.Awaited) > 0 || reportTime > 0 && isLastBurst && x.awaitsReclose(s, last)
		if result.IsIncomplete {
			break
		}
		for _, entry := range []timeline.Terminal{{Switch: s, Side: grid.From}, {Switch: s, Side: grid.To}} {
			entries := slices.DeleteFunc(slices.Clone(burst), func(index int) bool { return !x.isEntry(entry, index) })
			if len(entries) == 0 || x.timeline.IsSource(entry.GetNearSegment()) {
				continue
			}
			found := x.examineBurst(entry, entries)
			added := x.recountEntries(entry, entries, found, &outlasted[entry.Side])
			result.Passages = slices.Concat(result.Passages, found, added)
			result.WasAwaited = result.WasAwaited || len(result.Passages) > 0 || x.hasUnindicatedSwitch(entry.GetNearSegment())
		}
		result.ExaminedSequence = s.Events[last].Sequence
	}
	return result
}

// examinedEntries holds the event indexes of the passages that cost one side of a switch no supply, and the sequence
// numbers of those that are lateral incidents.
type examinedEntries struct {
	indexes   []int
	sequences []uint64
}

// recountEntries adds the burst at indexes, whose incidents are found, to earlier. It returns the further incidents
// that a count over all of those passages shows. With no leader, nothing relates the clocks of two switches, so one
// exit can seem to explain each of several bursts.
func (x Examiner) recountEntries(
	entry timeline.Terminal, indexes []int, found []Passage, earlier *examinedEntries,
) (added []Passage) {
	hasEarlierBurst := len(earlier.indexes) > 0
	earlier.indexes = append(earlier.indexes, slices.DeleteFunc(slices.Clone(indexes),
		func(index int) bool { return !x.timeline.HasOutlastedEvent(entry, index) })...)
	for _, passage := range found {
		earlier.sequences = append(earlier.sequences, passage.Sequence)
	}
	if !hasEarlierBurst {
		return nil
	}
	counted := x.examineBurst(entry, earlier.indexes)
	for _, passage := range counted {
		if len(earlier.sequences) < len(counted) && !slices.Contains(earlier.sequences, passage.Sequence) {
			added, earlier.sequences = append(added, passage), append(earlier.sequences, passage.Sequence)
		}
	}
	return added
}

// isEntry reports fault current into the segment of t. An undirected flag has the direction away from the source.
func (x Examiner) isEntry(t timeline.Terminal, index int) bool {
	if !t.IsPassage(index) || t.Events[index].Passage != switchio.Undirected {
		return t.IsEntry(index)
	}
	moment := x.timeline.DateEvent(t.Switch, index)
	hasFarSource := func(side timeline.Terminal, isSkipped func(*timeline.Switch, timeline.Moment) bool) bool {
		_, hasSource := x.timeline.WalkUntilSource(side.GetFarSegment(), func(other timeline.Terminal) bool {
			return other.Switch != t.Switch && (isSkipped == nil || !isSkipped(other.Switch, moment)) &&
				(x.mayHaveBeenClosed(other.Switch, moment) || x.mayBeUnmarkedSupply(other.Switch, moment))
		})
		return hasSource
	}
	if !hasFarSource(t, nil) {
		return false
	}
	// Of two possible sources, one is ruled out if only the other has a path that the current is likely to have taken.
	isUnlikely := func(s *timeline.Switch, moment timeline.Moment) bool {
		return x.isOpenButForLostClose(s, moment) || x.hasFlaggedNothing(s, moment)
	}
	return !hasFarSource(t.GetOpposite(), nil) || hasFarSource(t, isUnlikely) || !hasFarSource(t.GetOpposite(), isUnlikely)
}

// hasFlaggedNothing reports that s had a good indicator and a record at moment, and sensed no fault current then.
func (x Examiner) hasFlaggedNothing(s *timeline.Switch, moment timeline.Moment) bool {
	return x.timeline.HadUsableIndicator(s, moment) && x.timeline.IsRecordedAround(s, moment) &&
		len(x.listSimultaneousCurrents(s, moment)) == 0
}

// isOpenButForLostClose reports a tie that only a command in a lost log entry may have closed by moment. Every silent
// tie is one after an unproved election. No command closes a loop, so it has supplied no switch with another source.
func (x Examiner) isOpenButForLostClose(s *timeline.Switch, moment timeline.Moment) bool {
	return s.IsCloseInDoubt() && !s.Command.MayCloseByHand && !x.timeline.MayHaveJoined(s) && x.isRecordedOpen(s, moment)
}

// mayHaveBeenClosed is position.MayBeClosedAt for a moment that may precede the record of s. The log holds the last
// time at which a controller's switch was closed, and after a downtime the clocks may order nothing.
func (x Examiner) mayHaveBeenClosed(s *timeline.Switch, moment timeline.Moment) bool {
	return (s.MayBeClosed() || !x.isRecordedOpen(s, moment)) && position.MayBeClosedAt(x.timeline, s, moment)
}

// isRecordedOpen reports a tie with a controller that neither its record nor the log shows closed at moment or since.
func (x Examiner) isRecordedOpen(s *timeline.Switch, moment timeline.Moment) bool {
	return s.Device.Remote && s.Device.NormallyOpen && !s.WasEverClosed() && s.Sighting == nil &&
		(s.ClosedUntil == 0 || x.timeline.IsBefore(timeline.NewLogInstant(s.ClosedUntil), moment))
}

// isExit reports fault current that certainly left the segment of t.
func (x Examiner) isExit(t timeline.Terminal, index int) bool {
	return x.isEntry(t.GetOpposite(), index) && !x.isEntry(t, index)
}

// listUnreportedControllers returns those of the zone that a passage of s entered whose records end before it.
func (x Examiner) listUnreportedControllers(s *timeline.Switch, index int) (unreported []grid.SwitchIndex) {
	c := current{timeline.Terminal{Switch: s, Side: grid.To}, x.timeline.DateEvent(s, index)}
	if !x.isEntry(c.entry, index) {
		c.entry.Side = grid.From
	}
	zone, _ := x.timeline.Walk(c.entry.GetNearSegment(), func(t timeline.Terminal) bool {
		return t.Switch != s && t.MayBeClosed() && !x.hasIndicated(t, c)
	})
	for _, t := range listOtherTerminals(c, zone, getTerminals) {
		if t.Device.Remote && !x.timeline.IsCompleteBeyond(t.Switch, c.moment) {
			unreported = append(unreported, t.Index)
		}
	}
	return unreported
}

func (x Examiner) hasUnindicatedSwitch(segment grid.SegmentIndex) bool {
	model := x.timeline.Model
	return slices.ContainsFunc(model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		return !model.Switches[sw].Remote || !x.timeline.GetSwitch(sw).HasUsableIndicator()
	})
}

func isUnexaminedPassage(s *timeline.Switch, index int) bool {
	return index > 0 && s.Events[index].Sequence > s.ExaminedSequence && s.IsPassage(index)
}

// listBursts returns the indexes of the passages after the event with a sequence number, in groups that maxBurstGap
// divides.
func listBursts(s *timeline.Switch, sequence uint64) (bursts [][]int) {
	var previousTime time.Duration
	for index := range s.Events {
		if index == 0 || s.Events[index].Sequence <= sequence || !s.IsPassage(index) {
			continue
		}
		if len(bursts) == 0 || s.Events[index].Time-previousTime > maxBurstGap {
			bursts = append(bursts, nil)
		}
		bursts[len(bursts)-1], previousTime = append(bursts[len(bursts)-1], index), s.Events[index].Time
	}
	return bursts
}

// searchExtent is how far from its entry the switch that cleared a passage is sought. Each later one applies only if
// the earlier ones hold no candidate.
type searchExtent uint8

const (
	// indicatedZone ends at the next indicators, and at the switches that are recorded open.
	indicatedZone searchExtent = iota
	// beyondMissedIndicator assumes that an indicator has missed the current.
	beyondMissedIndicator
	// beyondUnmarkedClose assumes that a crew has closed a switch with no controller, and has not marked it.
	beyondUnmarkedClose
)

// examineBurst returns those of the passages in the events at indexes that neither an exit nor a trip explains.
func (x Examiner) examineBurst(entry timeline.Terminal, indexes []int) (passages []Passage) {
	l := x.timeline
	cleared := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
		return !l.HasOutlastedEvent(entry, index) && !isSuperseded(entry, index, indexes) &&
			!x.isPassageAtOpen(entry, index) && !x.hasNoTripUpstream(entry, index, false) &&
			(!x.hasLastingSupplyAfter(entry, index) || !x.hasNoTripUpstream(entry, index, true))
	})
	if len(cleared) == 0 {
		return nil
	}
	first, last := l.DateEvent(entry.Switch, indexes[0]), l.DateEvent(entry.Switch, indexes[len(indexes)-1])
	c := current{entry, timeline.NewMomentBetween(first, last)}
	isOutlasted := !slices.ContainsFunc(indexes, func(index int) bool { return !l.HasOutlastedEvent(entry, index) })
	for _, extent := range []searchExtent{indicatedZone, beyondMissedIndicator, beyondUnmarkedClose} {
		conducts := func(t timeline.Terminal) bool {
			if t.Device.Remote && !x.mayHaveBeenClosed(t.Switch, c.moment) {
				return false // A later close has joined nothing to that current.
			}
			return t.Switch != entry.Switch && (extent == beyondMissedIndicator || !x.hasIndicated(t, c)) &&
				(t.MayBeClosed() || t.IsUnsettled || x.mayBeMarkedAfter(t, c) ||
					!t.Device.Remote && extent == beyondUnmarkedClose ||
					t.Device.Remote && x.mayHaveBeenClosed(t.Switch, first) || x.mayBeUnmarkedSupply(t.Switch, first))
		}
		// A trip beyond a switch that may have been open all along explains nothing.
		hasConducted := func(t timeline.Terminal) bool {
			return conducts(t) && !x.isLoopContradicted(t, c) &&
				(!t.Device.Remote || t.IsKnownClosed() || t.Sighting != nil || t.WasEverClosed())
		}
		count := min(len(cleared), len(indexes)-x.countExplanations(c, hasConducted, isOutlasted))
		if count <= 0 {
			return nil
		}
		candidates := x.listCandidates(c, conducts)
		if len(candidates) == 0 {
			continue
		}
		if count == 1 {
			x.markBlownCandidate(candidates, c, x.mayHaveCrossedZone(c, conducts))
		}
		for _, index := range cleared[:count] {
			event := &entry.Events[index]
			passages = append(passages, Passage{
				Sequence: event.Sequence, Age: entry.CompleteUntil + entry.ExpectedAge - event.Time,
				Entry: entry.GetNearSegment(), Candidates: candidates,
			})
		}
		break
	}
	return passages
}

// hasNoTripUpstream reports that the records show no trip at event index, neither at t nor on its supply side. A loss
// of voltage with that passage then had another cause, such as a lost source. With isNearestOnly, the search ends at
// the nearest protection. Unless that has failed, a trip further up then belongs to another fault.
func (x Examiner) hasNoTripUpstream(t timeline.Terminal, index int, isNearestOnly bool) bool {
	l, moment := x.timeline, x.timeline.DateEvent(t.Switch, index)
	mayHaveTripped := func(s *timeline.Switch) bool {
		if !s.Device.IsProtective() {
			return false
		}
		for other := range s.Events {
			if s.IsTrip(other) && !l.AreApart(l.DateEvent(s, other), moment, 0) {
				return true
			}
		}
		return !l.IsRecordedAround(s, moment)
	}
	if !l.HadUsableIndicator(t.Switch, moment) || mayHaveTripped(t.Switch) {
		return false
	}
	if isNearestOnly && t.Device.IsProtective() {
		return true
	}
	hasTrip, hasProtection := false, false
	_, hasSource := l.Walk(t.GetFarSegment(), func(other timeline.Terminal) bool {
		conducts := !hasTrip && other.Switch != t.Switch && (other.MayBeClosed() || other.WasEverClosed())
		hasTrip = hasTrip || conducts && mayHaveTripped(other.Switch)
		endsSearch := conducts && isNearestOnly && other.Device.IsProtective()
		hasProtection = hasProtection || endsSearch
		return conducts && !endsSearch
	})
	return (hasSource || hasProtection) && !hasTrip
}

// maxRecloseWait is how long a passage that its nearest protection has ignored waits for a lasting supply. Without one,
// its zone stays located, and the report for the trunk decides about the fuses.
const maxRecloseWait = 30 * time.Second

// awaitsReclose reports such a passage of s, at index.
func (x Examiner) awaitsReclose(s *timeline.Switch, index int) bool {
	return s.CompleteUntil+s.ExpectedAge-s.Events[index].Time < maxRecloseWait && !s.IsSilent &&
		slices.ContainsFunc([]timeline.Terminal{{Switch: s, Side: grid.From}, {Switch: s, Side: grid.To}},
			func(t timeline.Terminal) bool {
				return x.isEntry(t, index) && !x.timeline.HasOutlastedEvent(t, index) && !x.hasLastingSupplyAfter(t, index) &&
					x.hasNoTripUpstream(t, index, true) && !x.hasNoTripUpstream(t, index, false)
			})
}

// hasLastingSupplyAfter reports that the outage which followed event index has ended in a lasting supply.
func (x Examiner) hasLastingSupplyAfter(t timeline.Terminal, index int) bool {
	l := x.timeline
	return !l.IsSource(t.GetNearSegment()) && l.FindLastingSupply(l.GetSegment(t.GetNearSegment())) > t.GetPhase(index)
}

// isSuperseded reports that the passage at index is not the last of indexes before a loss of voltage. Only one caused
// that loss.
func isSuperseded(t timeline.Terminal, index int, indexes []int) bool {
	next := slices.Index(indexes, index) + 1
	return next < len(indexes) &&
		!slices.ContainsFunc(
			t.Events[index:indexes[next]],
			func(event switchio.Event) bool { return !event.Live[t.Side] },
		)
}

// hasIndicated reports that the switch of t had a good indicator at the time of c, and has recorded that time.
func (x Examiner) hasIndicated(t timeline.Terminal, c current) bool {
	return x.timeline.HadUsableIndicator(t.Switch, c.moment) && x.timeline.IsCompleteBeyond(t.Switch, c.moment) &&
		!x.mayHaveRestartedSince(t, c) && !x.hasMissedTrip(t, c)
}

// hasMissedTrip reports that the indicator of t flagged nothing for a trip at c that only its closed switch supplied.
func (x Examiner) hasMissedTrip(t timeline.Terminal, c current) bool {
	l := x.timeline
	if position.GetAt(l, t.Switch, c.moment) != position.Closed || len(x.listSimultaneousCurrents(t.Switch, c.moment)) > 0 {
		return false
	}
	beyond, hasSource := l.WalkUntilSource(t.GetFarSegment(), func(other timeline.Terminal) bool {
		return other.Switch != t.Switch && x.mayHaveBeenClosed(other.Switch, c.moment)
	})
	isMissed := func(other timeline.Terminal) bool {
		for index := 1; index < len(other.Events); index++ {
			if other.IsTrip(index) {
				if at := l.DateEvent(other.Switch, index); !l.AreApart(at, c.moment, 0) && x.hasFlaggedNothing(t.Switch, at) {
					return true
				}
			}
		}
		return false
	}
	return !hasSource &&
		slices.ContainsFunc(beyond, func(s *timeline.Segment) bool { return slices.ContainsFunc(s.Terminals, isMissed) })
}

// mayHaveRestartedSince reports that the record of t is that of a new cabinet, which may have started after c and holds
// no current of that time. An adapter starts one when it cannot order its device's readings of a fault.
func (x Examiner) mayHaveRestartedSince(t timeline.Terminal, c current) bool {
	return len(t.Events) > 0 && t.Events[0].Sequence == 0 &&
		!x.timeline.IsBefore(x.timeline.DateEvent(t.Switch, 0), c.moment) &&
		len(x.listSimultaneousCurrents(t.Switch, c.moment)) == 0
}

// isPassageAtOpen reports that event index is fault current into the segment of t, sensed together with the start of
// its present outage, and that a person or a command began that outage. The current may then have been cleared further
// out.
func (x Examiner) isPassageAtOpen(t timeline.Terminal, index int) bool {
	if !x.timeline.HadUsableIndicator(t.Switch, x.timeline.DateEvent(t.Switch, index)) ||
		!timeline.IsDeadPhase(t.GetLastPhase()) {
		return false
	}
	lost := t.FindPhaseStart(t.GetLastPhase())
	if lost < 0 || (t.Events[lost].Time-t.Events[index].Time).Abs() > 2*x.timeline.Window {
		return false
	}
	finder := origin.NewFinder(x.timeline, func(grid.SegmentIndex) time.Duration { return 0 })
	found := finder.GetOrigin(t.GetNearSegment())
	return (found == origin.Person || found == origin.Command) && !finder.HasReportedTrip(t.GetNearSegment())
}

// hasUnexaminedPassage reports that t holds fault current which may yet prove to be a lateral incident.
func (x Examiner) hasUnexaminedPassage(t timeline.Terminal) bool {
	var entries []int
	for index := range t.Events {
		if isUnexaminedPassage(t.Switch, index) && x.isEntry(t, index) {
			entries = append(entries, index)
		}
	}
	return slices.ContainsFunc(entries, func(index int) bool {
		return x.timeline.HasOutlastedEvent(t, index) || isSuperseded(t, index, entries)
	})
}

// ListExaminers returns the controllers that may flag fault current toward sw, a marked switch of an ordinary lateral.
// awaited lists those that have yet to show whether any preceded the mark. isUnindicated means that such current may
// have passed no indicator at all.
func (x Examiner) ListExaminers(sw grid.SwitchIndex) (all, awaited []grid.SwitchIndex, isUnindicated bool) {
	l, s := x.timeline, x.timeline.GetSwitch(sw)
	mayHaveConducted := func(t timeline.Terminal) bool { return l.MayHaveJoined(t.Switch) || t.WasEverClosed() }
	anchor := l.Settings.Laterals.GetAnchor(s.Device.Segments[grid.From])
	markedAt := timeline.NewLogInstant(s.Sighting.LogTime)
	zone, isUnindicated := l.Walk(anchor, func(t timeline.Terminal) bool {
		return !t.HasUsableIndicator() && mayHaveConducted(t)
	})
	for _, member := range zone {
		for _, t := range member.Terminals {
			if !t.HasUsableIndicator() || !mayHaveConducted(t) {
				continue
			}
			all = append(all, t.Index)
			if !l.IsCompleteBeyond(t.Switch, markedAt) || x.hasUnexaminedPassage(t) {
				awaited = append(awaited, t.Index)
			} else if t.Events[0].Sequence == 0 && !l.IsRecordedAround(t.Switch, markedAt) {
				isUnindicated = true // Its cabinet has started since, as after an empty battery.
			}
		}
	}
	return all, awaited, isUnindicated
}

// MayHaveUnseenPassage reports that a controller of the zone of segment holds an unexamined passage, or is silent and
// may have sensed one before logTime.
func (x Examiner) MayHaveUnseenPassage(segment grid.SegmentIndex, logTime time.Duration) bool {
	return x.containsController(segment, func(t timeline.Terminal) bool {
		return x.hasUnexaminedPassage(t) ||
			(t.IsSilent || t.MayBeSilent) && !x.timeline.IsCompleteBeyond(t.Switch, timeline.NewLogInstant(logTime))
	})
}

// HasUnexaminedPassage reports that a controller of the zone of segment holds fault current which may yet prove to be
// a lateral incident.
func (x Examiner) HasUnexaminedPassage(segment grid.SegmentIndex) bool {
	return x.containsTerminal(segment, x.hasUnexaminedPassage)
}

// IsExaminedUntil reports that every controller of the zone of segment has reported up to logTime, and holds no
// unexamined passage.
func (x Examiner) IsExaminedUntil(segment grid.SegmentIndex, logTime time.Duration) bool {
	return !x.containsController(segment, func(t timeline.Terminal) bool {
		return x.hasUnexaminedPassage(t) || !x.timeline.IsCompleteBeyond(t.Switch, timeline.NewLogInstant(logTime))
	})
}

// containsController reports that isMatch holds for a controller of the zone of segment whose switch may be closed.
func (x Examiner) containsController(segment grid.SegmentIndex, isMatch func(timeline.Terminal) bool) bool {
	return x.containsTerminal(segment, func(t timeline.Terminal) bool {
		return t.Device.Remote && t.MayBeClosed() && isMatch(t)
	})
}

// containsTerminal reports that isMatch holds for a terminal of the zone of segment.
func (x Examiner) containsTerminal(segment grid.SegmentIndex, isMatch func(timeline.Terminal) bool) bool {
	zone, _ := x.timeline.Walk(segment, func(t timeline.Terminal) bool { return !t.Device.Remote && t.MayBeClosed() })
	return slices.ContainsFunc(zone, func(member *timeline.Segment) bool {
		return slices.ContainsFunc(member.Terminals, isMatch)
	})
}
