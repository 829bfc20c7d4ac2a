package audit

import (
	"maps"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// This file derives the histories that differ from the trace solely in the positions of switches with no
// controller, which are marked open or under an open order. positionsearch.go finds what they forbid.

// maxUnprovedSwitchCount bounds the switches whose combinations one region tries. The others keep their real positions.
const maxUnprovedSwitchCount = 6

// positionChange gives a switch with no controller one position from time start on, whatever the trace says.
type positionChange struct {
	index    grid.SwitchIndex
	isClosed bool
	start    time.Duration
	// isOnlyForTags: the real position counts as proved, except for a tag, which needs its holder's attestation.
	isOnlyForTags bool
}

// positionHistory is another history, given by its changes.
type positionHistory []positionChange

func (h positionHistory) getPositions() map[grid.SwitchIndex]bool {
	positions := map[grid.SwitchIndex]bool{}
	for _, change := range h {
		positions[change.index] = change.isClosed
	}
	return positions
}

func (h positionHistory) changes(index grid.SwitchIndex) bool {
	return slices.ContainsFunc(h, func(change positionChange) bool { return change.index == index })
}

// listPositionChanges returns one change for each switch that may be in its other position now, in order of index.
func (r *replay) listPositionChanges() (changes []positionChange) {
	for _, index := range slices.Sorted(maps.Keys(r.announcedSwitches)) {
		if r.hasUnmarkedStep(index) {
			changes = append(changes, positionChange{index: index, isClosed: !r.switches[index].closed, start: r.now})
		} else if change, isFound := r.findMissingOpen(index); isFound {
			changes = append(changes, change)
		}
	}
	return changes
}

// hasUnmarkedStep reports a switch under an open order, unless a mark of its step's position has been accepted since.
func (r *replay) hasUnmarkedStep(index grid.SwitchIndex) bool {
	operations := &r.timeline.operations
	return slices.ContainsFunc(operations.steps, func(step *orderStep) bool {
		return step.index == index && step.start <= r.now && r.now < step.end &&
			!operations.hasMark(index, step.position, func(w *write) bool {
				return w.sentAt >= step.start && w.getAcceptanceTime() <= r.now
			})
	})
}

// findMissingOpen returns the change in which an open switch that is marked open has stayed closed since its
// last closed mark. It returns false for one that a tag's holder has attested.
func (r *replay) findMissingOpen(index grid.SwitchIndex) (positionChange, bool) {
	state, closedMarkAt := &r.switches[index], -forever
	if state.closed || !state.isMarkedOpen {
		return positionChange{}, false
	}
	marks := slices.DeleteFunc(slices.Clone(r.timeline.operations.marks), func(mark positionMark) bool {
		return mark.index != index || !mark.mayPrecede(r.now)
	})
	for _, mark := range marks {
		if !mark.isOpen {
			closedMarkAt = max(closedMarkAt, mark.sentAt)
		}
	}
	change := positionChange{index: index, isClosed: true, start: closedMarkAt}
	moves := r.history.listMovesBetween(index, closedMarkAt, r.now+1)
	if i := slices.IndexFunc(moves, func(move *trace.Record) bool { return move.Position == trace.Open }); i >= 0 {
		change.start = moves[i].T
	}
	change.isOnlyForTags = slices.ContainsFunc(marks, func(mark positionMark) bool {
		return mark.isOpen && mark.sentAt >= closedMarkAt &&
			(mark.isCompletion && mark.answeredAt <= r.now || mark.getAcceptanceTime() <= state.releaseSentAt)
	})
	if slices.ContainsFunc(moves, func(move *trace.Record) bool { return move.Cause != trace.CauseManual }) {
		return positionChange{index: index, isClosed: true, start: r.now, isOnlyForTags: true}, r.isBlownUnsensed(index)
	}
	return change, change.start > -forever && !r.isAttestedByTag(index)
}

// isBlownUnsensed reports an open recloser with no controller whose lateral has had no witness since it opened.
// The readings then show only that some device has blown. A fuse needs no history, since a tag blocks its zone.
func (r *replay) isBlownUnsensed(index grid.SwitchIndex) bool {
	return !r.isFuse(index) && slices.ContainsFunc(r.model.Switches[index].Segments[:],
		func(side grid.SegmentIndex) bool {
			return r.segments[side].parent == index &&
				!slices.ContainsFunc(r.collectComponent(side, &variant{}), func(segment grid.SegmentIndex) bool {
					return r.hasWitness(segment, r.switches[index].movedAt)
				})
		})
}

// isAttestedByTag reports an open fuse that lies above a tag in its zone, and was open when that tag was requested.
func (r *replay) isAttestedByTag(index grid.SwitchIndex) bool {
	return r.isFuse(index) && slices.ContainsFunc(r.timeline.tags, func(g *tag) bool {
		if g.start < r.switches[index].movedAt || !g.isConfirmed {
			return false
		}
		return slices.ContainsFunc(r.listTaggedZone(g, &variant{}, g.start), func(segment grid.SegmentIndex) bool {
			return r.segments[segment].parent == index
		})
	})
}

// listPositionHistories returns the possible histories that can matter to a path in the region, smallest first.
func (s *region) listPositionHistories() (histories []positionHistory) {
	changes := s.selectNearbyChanges(s.listPositionChanges())
	changes = changes[:min(len(changes), maxUnprovedSwitchCount)]
	for mask := 1; mask < 1<<len(changes); mask++ {
		var h positionHistory
		for i, change := range changes {
			if mask&(1<<i) != 0 {
				h = append(h, change)
			}
		}
		if s.verifyPositions(h) {
			histories = append(histories, h)
		}
	}
	slices.SortStableFunc(histories, func(a, b positionHistory) int { return len(a) - len(b) })
	return histories
}

// selectNearbyChanges keeps the changes that closed or changed switches join to the region, or to a source beside it.
// It subscribes to the segments that they join.
func (s *region) selectNearbyChanges(changes positionHistory) []positionChange {
	if len(changes) == 0 {
		return nil
	}
	sources := map[grid.SourceIndex]bool{}
	for _, g := range s.groups {
		for _, e := range g.exits {
			sources[s.getSupplyingSource(e.beyond)] = true
		}
	}
	delete(sources, grid.None)
	mayBeClosed := func(index grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return s.switches[index].closed || changes.changes(index)
	}
	isNearby := func(segment grid.SegmentIndex) bool {
		return s.groupOf[segment] != nil || sources[s.getSupplyingSource(segment)]
	}
	return slices.DeleteFunc(slices.Clone(changes), func(change positionChange) bool {
		sides := s.model.Switches[change.index].Segments
		joined := append(s.collectSegments(sides[grid.From], mayBeClosed), sides[grid.To])
		for _, segment := range joined {
			s.watchers.subscribeWithPositions(s.subscription, segment)
		}
		return !slices.ContainsFunc(joined, isNearby)
	})
}

// verifyPositions reports whether h agrees with all that the witnesses have sensed since its first change.
func (r *replay) verifyPositions(h positionHistory) bool {
	t := r.now
	for _, change := range h {
		t = min(t, change.start)
	}
	for t <= r.now {
		segments, agrees := r.comparePositionsAt(h, t)
		if !agrees {
			return false
		}
		t = r.findNextChange(h, segments, t)
	}
	return true
}

// comparePositionsAt reports whether the witnesses sense the same at time t in h as in the trace. It also
// returns the segments that are joined to a changed switch in either history, since no others can differ.
func (r *replay) comparePositionsAt(h positionHistory, t time.Duration) (segments []grid.SegmentIndex, agrees bool) {
	wasClosed := func(index grid.SwitchIndex) bool { return r.history.isClosedAt(index, t) }
	isClosed := func(index grid.SwitchIndex) bool {
		i := slices.IndexFunc(h, func(change positionChange) bool { return change.index == index && change.start <= t })
		return i >= 0 && h[i].isClosed || i < 0 && wasClosed(index)
	}
	for _, change := range h {
		for _, side := range r.model.Switches[change.index].Segments {
			if !slices.Contains(segments, side) {
				segments = append(segments, r.collectSegments(side,
					func(index grid.SwitchIndex, _ grid.SegmentIndex) bool {
						return wasClosed(index) || isClosed(index)
					})...)
			}
		}
	}
	real, other := r.findSuppliesAt(segments, wasClosed, t), r.findSuppliesAt(segments, isClosed, t)
	for _, segment := range segments {
		isLive := other[segment] != nil
		if isLive != (real[segment] != nil) && r.hasWitness(segment, t) {
			return nil, false
		}
		// A fault draws the same current only from the same breakers, and through no changed switch.
		if r.hadFaultAt(segment, t) && (isLive || real[segment] != nil) &&
			!isSameSupply(h, segment, real[segment], other[segment]) {
			return nil, false
		}
	}
	return segments, true
}

// findSuppliesAt returns, for each of segments that isClosed joins to a source that is live at time t,
// the tree of each breaker that supplies it.
func (r *replay) findSuppliesAt(
	segments []grid.SegmentIndex, isClosed func(grid.SwitchIndex) bool, t time.Duration,
) map[grid.SegmentIndex][]*tree {
	supplies := map[grid.SegmentIndex][]*tree{}
	for _, first := range segments {
		for _, index := range r.model.Segments[first].Switches {
			feeder := r.model.Switches[index].Heads
			if feeder == grid.None || !isClosed(index) || r.wasSourceLostAt(r.model.Feeders[feeder].Source, t) {
				continue
			}
			supplied := r.buildTree(index, first, isClosed)
			for _, segment := range supplied.segments {
				supplies[segment] = append(supplies[segment], supplied)
			}
		}
	}
	return supplies
}

// isSameSupply reports that segment has the same supply paths in real and other, and that h closes no loop in other.
func isSameSupply(h positionHistory, segment grid.SegmentIndex, real, other []*tree) bool {
	return slices.EqualFunc(real, other, func(a, b *tree) bool {
		return slices.Equal(a.listPath(segment), b.listPath(segment)) &&
			!slices.ContainsFunc(h, func(change positionChange) bool {
				sides := a.model.Switches[change.index].Segments
				return change.isClosed && !a.crosses(change.index) && a.contains(sides[grid.From]) &&
					a.contains(sides[grid.To])
			})
	})
}

// hasWitness reports a switch on the segment's boundary whose reading of its voltage at time t binds another history.
func (r *replay) hasWitness(segment grid.SegmentIndex, t time.Duration) bool {
	return slices.ContainsFunc(r.model.Segments[segment].Switches, func(index grid.SwitchIndex) bool {
		return r.model.Switches[index].Remote && r.isWitness(index, t) && !r.lacksPower(index, t)
	})
}

func (r *replay) hadFaultAt(segment grid.SegmentIndex, t time.Duration) bool {
	return slices.ContainsFunc(r.faults, func(f *fault) bool {
		return f.segment == segment && f.start <= t && t < f.clearedAt
	})
}

func (r *replay) wasSourceLostAt(source grid.SourceIndex, t time.Duration) bool {
	return slices.ContainsFunc(r.timeline.sourceLosses, func(loss sourceLoss) bool {
		return loss.source == source && loss.start <= t && t < loss.end
	})
}

// findNextChange returns the first time after t at which the result of comparePositionsAt can change, or forever.
func (r *replay) findNextChange(h positionHistory, segments []grid.SegmentIndex, t time.Duration) time.Duration {
	next := forever
	consider := func(times ...time.Duration) {
		for _, at := range times {
			if at > t {
				next = min(next, at)
			}
		}
	}
	for _, change := range h {
		consider(change.start)
	}
	for _, f := range r.faults {
		if slices.Contains(segments, f.segment) {
			consider(f.start)
		}
	}
	for _, segment := range segments {
		for _, index := range r.model.Segments[segment].Switches {
			if moves := r.history.moves[index][r.history.findPeriod(index, t):]; len(moves) > 0 {
				consider(moves[0].T)
			}
			if empty := r.timeline.switches[index].batteryEmpty.getSuffix(t); len(empty) > 0 {
				consider(empty[0].end)
			}
			feeder := r.model.Switches[index].Heads
			for _, loss := range r.timeline.sourceLosses {
				if feeder != grid.None && loss.source == r.model.Feeders[feeder].Source {
					consider(loss.start, loss.end)
				}
			}
		}
	}
	return next
}
