package audit

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// breakerOpenLimit is how long a breaker must be operable, with a majority, for the return of its
// source not to be exempt.
const breakerOpenLimit = 30 * time.Second

// sourceLoss is a period in which a source supplies nothing.
type sourceLoss struct {
	interval
	source grid.SourceIndex
}

// collectSourceLosses returns the losses in order of their start.
func collectSourceLosses(d *runData) (losses []sourceLoss) {
	current := map[grid.SourceIndex]int{}
	for i := range d.records {
		record := &d.records[i]
		if record.Type != trace.TypeSource {
			continue
		}
		source := d.model.SourceByID[record.Source]
		if index, isLost := current[source]; isLost && record.Live {
			losses[index].end = record.T
			delete(current, source)
		} else if !isLost && !record.Live {
			current[source], losses = len(losses), append(losses, sourceLoss{interval{record.T, forever}, source})
		}
	}
	return losses
}

func (r *replay) handleSource(record *trace.Record) {
	index := r.model.SourceByID[record.Source]
	source := &r.model.Sources[index]
	state := &r.segments[source.Segment]
	if state.live == record.Live {
		return
	}
	r.notePossibleReleases()
	state.live = record.Live
	r.countLiveSource(record.Live)
	r.notifySegment(source.Segment)
	// Each feeder's episode has its breaker as the root, as if that had moved.
	var episodes []*episode
	for _, feeder := range source.Feeders {
		breaker, first := r.model.Feeders[feeder].Breaker, r.getFirstSegment(feeder)
		if r.switches[breaker].closed && len(r.updateSupply(first)) > 0 {
			change := *record
			change.Switch, change.CommandT = r.model.Switches[breaker].ID, r.now
			change.Position = trace.PositionOf(record.Live)
			episodes = append(episodes, r.addEpisode(&change, breaker, first))
		}
	}
	if record.Live {
		lostAt := state.outage.start
		r.endOutage(source.Segment, record)
		r.handleSourceReturn(episodes, lostAt)
		return
	}
	template := outage{isSourceLoss: true, countsFrom: r.now + r.scenario.Switching.GetSourceLossDelay()}
	r.beginOutages([]grid.SegmentIndex{source.Segment}, index, template)
	state.outage.isMeasured, state.outage.blockedBy = false, "its source is lost"
	for _, loss := range episodes {
		r.beginOutages(loss.segments, index, template)
		r.holdUnorderedLoss(loss)
	}
}

// handleSourceReturn checks promises 1 and 3 on the feeders that a source, lost since lostAt, has energized.
func (r *replay) handleSourceReturn(episodes []*episode, lostAt time.Duration) {
	for _, e := range episodes {
		r.handleEnergization(e)
	}
	for _, e := range episodes {
		switch {
		case r.skipsRatings:
		case r.couldOpenBreaker(e.root, lostAt):
			r.checkRatingsAfterClose(e)
			r.reportHazard(CloseOntoFault, e.root, e.record, func(v *variant) *hazard {
				return r.findReturnHazard(e, v)
			})
		case r.findLaterOverload(e, &variant{}) != nil:
			r.switches[e.root].isReturnExempt = true
		}
	}
}

// couldOpenBreaker reports a breaker that has been operable, with a majority, for breakerOpenLimit since time lostAt,
// and since a close by hand. A mode that forbids the open makes it inoperable.
func (r *replay) couldOpenBreaker(index grid.SwitchIndex, lostAt time.Duration) bool {
	if move := r.switches[index].manualMove; move != nil {
		lostAt = max(lostAt, move.t)
	}
	unavailable := unite(r.timeline.switches[index].inoperable, r.timeline.majority.unreachable)
	return unavailable.measureGaps(lostAt, r.now) >= breakerOpenLimit
}

func (r *replay) findReturnHazard(e *episode, v *variant) *hazard {
	for _, segment := range r.collectComponent(e.segments[0], v) {
		if id := r.model.SegmentID(segment); r.hasConfirmedTag(segment) {
			return newHazard([]string{e.record.Switch, id},
				"the return of source %q energized the confirmed tag on segment %q, with breaker %q left closed",
				e.record.Source, id, e.record.Switch)
		}
	}
	return nil
}

// findSourceIn returns the source to which closed switches join segment in the state v, even a lost one, or None.
func (r *replay) findSourceIn(v *variant, segment grid.SegmentIndex) grid.SourceIndex {
	if source, _ := r.findSupplyIn(v, segment); source != grid.None {
		return source
	}
	for _, member := range r.collectComponent(segment, v) {
		for _, index := range r.model.Segments[member].Switches {
			if feeder := r.model.Switches[index].Heads; feeder != grid.None && r.isClosedIn(v, index) {
				return r.model.Feeders[feeder].Source
			}
		}
	}
	return r.model.Segments[segment].Source
}

// isSingleLoss reports that no fault and no other loss of a source began from stormWindow before start until end.
func (r *replay) isSingleLoss(start, end time.Duration) bool {
	losses := r.timeline.sourceLosses
	first, _ := slices.BinarySearchFunc(losses, start-stormWindow, func(loss sourceLoss, t time.Duration) int {
		return cmp.Compare(loss.start, t)
	})
	return (first+1 >= len(losses) || losses[first+1].start > end) && !r.hasFaults(1, start, end)
}
