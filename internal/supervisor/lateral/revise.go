package lateral

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// Revision is the result of RevisePassage.
type Revision struct {
	// IsExplained means that the records now make no incident of the passage.
	IsExplained bool
	// Awaited lists the controllers whose next reports may still explain it. Its only explanation may belong to
	// another passage, and their records end too early to count those.
	Awaited []grid.SwitchIndex
}

// RevisePassage examines the passage of sw with a sequence number again. Nothing explains one that sw no longer holds.
func (x Examiner) RevisePassage(sw grid.SwitchIndex, sequence uint64) Revision {
	s := x.timeline.GetSwitch(sw)
	bursts, hasSequence := listBursts(s, 0), func(index int) bool { return s.Events[index].Sequence == sequence }
	burstIndex := slices.IndexFunc(bursts, func(burst []int) bool { return slices.ContainsFunc(burst, hasSequence) })
	if burstIndex < 0 {
		return Revision{}
	}
	var allAwaited []grid.SwitchIndex
	for _, entry := range []timeline.Terminal{{Switch: s, Side: grid.From}, {Switch: s, Side: grid.To}} {
		entries := slices.DeleteFunc(slices.Clone(bursts[burstIndex]), func(index int) bool { return !x.isEntry(entry, index) })
		if len(entries) == 0 || x.timeline.IsSource(entry.GetNearSegment()) {
			continue
		}
		found := x.examineBurst(entry, entries)
		if slices.ContainsFunc(found, func(p Passage) bool { return p.Sequence == sequence }) {
			return Revision{}
		}
		competing, awaited := x.listCompetingEntries(entry, entries)
		if len(awaited) == 0 && len(competing) > len(entries) && len(x.examineBurst(entry, competing)) > len(found) {
			return Revision{}
		}
		allAwaited = append(allAwaited, awaited...)
	}
	return Revision{IsExplained: len(allAwaited) == 0, Awaited: allAwaited}
}

// listCompetingEntries returns indexes, and each further passage that cost entry no supply and that may share an exit
// or a trip with one of the result. awaited lists the controllers whose records do not cover all of those.
func (x Examiner) listCompetingEntries(
	entry timeline.Terminal, indexes []int,
) (competing []int, awaited []grid.SwitchIndex) {
	l := x.timeline
	beyond, _ := l.Walk(entry.GetNearSegment(), func(t timeline.Terminal) bool {
		return t.Switch != entry.Switch && (t.MayBeClosed() || t.WasEverClosed())
	})
	await := func(s *timeline.Switch, moment timeline.Moment) {
		if !l.IsCompleteBeyond(s, moment) && !slices.Contains(awaited, s.Index) {
			awaited = append(awaited, s.Index)
		}
	}
	terminals := listOtherTerminals(current{entry: entry}, beyond, getTerminals)
	competing = slices.Clone(indexes)
	for next := 0; next < len(competing); next++ {
		enteredAt := l.DateEvent(entry.Switch, competing[next])
		for _, t := range terminals {
			for _, moment := range x.listSimultaneousCurrents(t.Switch, enteredAt) {
				await(entry.Switch, moment)
				if next >= len(indexes) {
					await(t.Switch, enteredAt)
				}
				for index := 1; index < len(entry.Events); index++ {
					if !slices.Contains(competing, index) && x.isEntry(entry, index) && l.HasOutlastedEvent(entry, index) &&
						!l.AreApart(moment, l.DateEvent(entry.Switch, index), 0) {
						competing = append(competing, index)
					}
				}
			}
		}
	}
	slices.Sort(competing)
	return competing, awaited
}

// listSimultaneousCurrents returns the moments of the trips and passages of s that may coincide with moment.
func (x Examiner) listSimultaneousCurrents(s *timeline.Switch, moment timeline.Moment) (moments []timeline.Moment) {
	for index := 1; index < len(s.Events); index++ {
		if !s.IsTrip(index) && !s.IsPassage(index) {
			continue
		}
		if sensedAt := x.timeline.DateEvent(s, index); !x.timeline.AreApart(sensedAt, moment, 0) {
			moments = append(moments, sensedAt)
		}
	}
	return moments
}
