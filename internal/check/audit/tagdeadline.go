package audit

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// tagLimit is promise 6's limit on the confirmation of a tag, and on the end of a reclose block after the last release.
const tagLimit = 10 * time.Second

// checkTagConfirmations checks that each tag is confirmed in time when nothing has failed.
func checkTagConfirmations(d *runData) {
	var failed []interval
	for _, f := range d.timeline.failures {
		failed = append(failed, f.interval)
	}
	for _, loss := range d.timeline.sourceLosses {
		failed = append(failed, loss.interval)
	}
	for _, c := range d.timeline.switches {
		failed = append(failed, c.batteryEmpty...)
	}
	failedSet, hasNewEquipment := unite(failed, d.timeline.majority.unreachable), d.hasNewEquipment()
	for _, g := range d.timeline.tags {
		deadline := g.start + tagLimit
		if hasNewEquipment {
			deadline += d.measureCloseInFlight(g)
			deadline += d.measureRestOfSequence(g, deadline)
		}
		if deadline >= min(d.end, g.end) || failedSet.overlaps(g.start, deadline) ||
			!d.hasReferenceRadioAround(g.segment) || !d.hasReferenceRadio(g.devices...) {
			continue
		}
		if !slices.ContainsFunc(d.timeline.tagsBySegment[g.segment], func(other *tag) bool {
			confirmation := other.confirmation
			return other.bus == g.bus && confirmation != nil && confirmation.T >= g.start && confirmation.T <= deadline
		}) {
			d.summary.addViolation(TimeLimit, deadline, []string{g.bus},
				"the tag placed on bus %q at t=%.3f was not confirmed within %g s", g.bus, g.start.Seconds(),
				(deadline - g.start).Seconds())
		}
	}
}

// hasNewEquipment reports a fuse, reclosing, a start interlock or a longer command lifetime, with
// which a tag's limit grows.
func (d *runData) hasNewEquipment() bool {
	for index := range grid.SwitchIndex(len(d.model.Switches)) {
		if d.model.Switches[index].Interlock == grid.InterlockStart ||
			d.getCommandLifetime(index).Seconds() > scenario.DefaultCommandLifetimeS {
			return true
		}
	}
	return d.hasFuses || d.hasReclosing
}

// measureCloseInFlight returns the longest sum of lifetime and close_ms among
// the closes of the tag's neighbours that may have been admitted before its request, and ended after it.
func (d *runData) measureCloseInFlight(g *tag) (longest time.Duration) {
	var horizon time.Duration
	for _, index := range g.neighbours {
		horizon = max(horizon, d.getCommandLifetime(index)+d.getCloseTime(index))
	}
	first := sort.Search(len(d.records), func(i int) bool { return d.records[i].T >= g.start })
	for i := first; i < len(d.records) && d.records[i].T <= g.start+horizon; i++ {
		record := &d.records[i]
		isClose := record.Type == trace.TypeCloseRefused ||
			record.Type == trace.TypeLineTestFailed && !record.Reclose ||
			record.Cause == trace.CauseCommand && record.Position == trace.Closed
		if index := d.model.SwitchByID[record.Switch]; isClose && slices.Contains(g.neighbours, index) {
			if duration := d.getCommandLifetime(index) + d.getCloseTime(index); record.T <= g.start+duration {
				longest = max(longest, duration)
			}
		}
	}
	return longest
}

// measureRestOfSequence returns the longest part, after the tag's request, of a neighbour's sequence
// that starts by deadline.
func (d *runData) measureRestOfSequence(g *tag, deadline time.Duration) (longest time.Duration) {
	for _, index := range g.neighbours {
		for _, s := range d.sequences[index] {
			if s.start <= deadline {
				longest = max(longest, s.end-max(s.start, g.start))
			}
		}
	}
	return longest
}

// checkBlocksEnd checks that each reclose block ends within tagLimit of the release of the last tag near its device.
// The limit runs while the device is operable, with a majority, and neither on its battery nor on a loop. A move
// that its reclose could reach, and that needs a block, restarts it.
func (r *replay) checkBlocksEnd() {
	d := r.runData
	deadPeriods := map[grid.SegmentIndex][]interval{}
	for _, o := range r.outages {
		deadPeriods[o.segment] = append(deadPeriods[o.segment], interval{o.start, o.end})
	}
	blocks := d.collectPeriods(trace.TypeRecloseBlock, func(record *trace.Record) bool { return record.Blocked })
	tagged, nearby := map[grid.SwitchIndex][]interval{}, map[grid.SwitchIndex][]grid.SwitchIndex{}
	for _, g := range d.timeline.tags {
		period := interval{g.start, g.end + maxEventLateness}
		if g.release != nil {
			period.end = g.release.T
		} else if g.confirmation != nil {
			period.end = forever
		}
		for _, index := range slices.Concat(g.neighbours, g.devices) {
			if len(blocks[index]) > 0 {
				tagged[index], nearby[index] = append(tagged[index], period), append(nearby[index], g.neighbours...)
			}
		}
		for _, index := range g.beyondTies {
			if len(blocks[index]) > 0 && !slices.Contains(g.neighbours, index) {
				tagged[index], nearby[index] = append(tagged[index], period), append(nearby[index], g.beyondTies...)
			}
		}
	}
	for index := range grid.SwitchIndex(len(d.model.Switches)) {
		if len(tagged[index]) == 0 || !d.hasReferenceRadio(index) {
			continue
		}
		periods := unite(tagged[index])
		unavailable := unite(d.timeline.switches[index].inoperable, d.timeline.majority.unreachable)
		if device := &d.model.Switches[index]; device.BatteryS > 0 && !device.LineTest {
			// Its battery may empty, and then only a block that is already set lets a close supply it.
			from, to := deadPeriods[device.Segments[grid.From]], deadPeriods[device.Segments[grid.To]]
			dead := unite(from).intersect(unite(to))
			unavailable = unite(unavailable, dead.intersect(d.history.findClosedWithin(index, interval{0, forever})))
		}
		for _, period := range periods {
			deadline := unavailable.findGapEnd(period.end, tagLimit)
			if blocks[index].contains(deadline) {
				deadline = r.findLoopFreeEnd(index, unavailable, period.end)
			}
			for _, move := range d.listMovesNeedingBlocks(nearby[index]) {
				if move.T > period.end && move.CommandT <= deadline && r.mayJoinDevice(move, index) {
					deadline = max(deadline, unavailable.findGapEnd(move.T, tagLimit))
				}
			}
			if deadline < d.end && !periods.overlaps(period.end, deadline) && blocks[index].contains(deadline) &&
				!d.isLaterBlock(index, blocks[index].getSuffix(deadline)[0], period.end) {
				id := d.model.Switches[index].ID
				d.summary.addViolation(TimeLimit, deadline, []string{id},
					"reclosing of switch %q was still blocked %g s after the last release, at t=%.3f", id,
					tagLimit.Seconds(), period.end.Seconds())
			}
		}
	}
}

// listMovesNeedingBlocks returns, in order, the commanded moves of switches for which a plan may take over the block
// of a tag: closes with no line test, and opens with a start interlock. It includes those that a stuck switch ignored.
func (d *runData) listMovesNeedingBlocks(switches []grid.SwitchIndex) (moves []*trace.Record) {
	for _, index := range slices.Compact(slices.Sorted(slices.Values(switches))) {
		device := &d.model.Switches[index]
		for _, move := range slices.Concat(d.history.moves[index], d.listIgnoredMoves(index)) {
			if move.Cause == trace.CauseCommand && (move.Position == trace.Closed && !device.LineTest ||
				move.Position == trace.Open && device.Interlock == grid.InterlockStart) {
				moves = append(moves, move)
			}
		}
	}
	slices.SortFunc(moves, func(a, b *trace.Record) int {
		return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.CommandT, b.CommandT))
	})
	return moves
}

// mayJoinDevice reports that the device borders a segment which may be joined to either side of move, when it starts
// or ends. Only then can a reclose of that device reach it.
func (r *replay) mayJoinDevice(move *trace.Record, device grid.SwitchIndex) bool {
	mayConduct := func(other grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return !r.model.Switches[other].Remote || r.isAnnouncedClosedAt(other, move.CommandT) ||
			r.history.isClosedAt(other, move.CommandT) || r.history.isClosedAt(other, move.T) ||
			r.isInSequenceAt(other, move.CommandT)
	}
	isAtDevice := func(segment grid.SegmentIndex) bool {
		return slices.Contains(r.model.Switches[device].Segments[:], segment)
	}
	return slices.ContainsFunc(r.model.Switches[r.model.SwitchByID[move.Switch]].Segments[:],
		func(side grid.SegmentIndex) bool {
			return slices.ContainsFunc(r.collectSegments(side, mayConduct), isAtDevice)
		})
}

// listIgnoredMoves returns a record for each step of a running plan that was first seen while its switch was stuck in
// the other position. The plant has none. It ends with the plan, or when a command sent at that sighting would have.
func (d *runData) listIgnoredMoves(index grid.SwitchIndex) (moves []*trace.Record) {
	stuck, id := unite(d.timeline.switches[index].stuck), d.model.Switches[index].ID
	if len(stuck) == 0 {
		return nil
	}
	for _, sightings := range d.timeline.operations.sightings {
		position := trace.PositionOf(!d.history.isClosedAt(index, sightings[0].T))
		first := slices.IndexFunc(sightings, func(s *trace.Record) bool {
			return s.State == trace.PlanRunning &&
				slices.Contains(s.Steps, trace.SwitchPosition{Switch: id, Position: position})
		})
		if first < 0 || !stuck.contains(sightings[first].T) {
			continue
		}
		move := &trace.Record{Switch: id, Position: position, Cause: trace.CauseCommand, CommandT: sightings[first].T}
		move.T = move.CommandT + d.getCommandLifetime(index) + d.getCloseTime(index)
		if last := sightings[len(sightings)-1]; last.State != trace.PlanRunning {
			move.T = min(move.T, last.T)
		}
		moves = append(moves, move)
	}
	return moves
}

// isLaterBlock reports a block that serves another purpose than a tag that was released at releasedAt, such as a move:
// it began after every command for that tag had expired, and it ends, unless the run does within tagLimit of its start.
func (d *runData) isLaterBlock(index grid.SwitchIndex, block interval, releasedAt time.Duration) bool {
	expiry := d.timeline.majority.unreachable.findGapEnd(releasedAt, d.getCommandLifetime(index)+admissionSlack)
	return block.start > expiry && (block.end != forever || block.start+tagLimit >= d.end)
}
