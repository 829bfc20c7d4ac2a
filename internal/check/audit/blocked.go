package audit

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

const (
	// recentMoveTime is how long before an outage the move of an inoperable switch still blocks it.
	recentMoveTime = time.Second
	// tieLossTime is how long after a loss of supply a tie that becomes inoperable blocks the segment.
	tieLossTime = 3 * time.Second
	// Growing cold load can block a segment with no event, so an unblocked one is
	// evaluated every recheckPeriod, and less often once it is past every time limit.
	recheckPeriod     = time.Second
	lateRecheckPeriod = 10 * time.Second
	// lookaheadAge is the age of an outage from which looking ahead costs less than the rechecks that it saves.
	lookaheadAge = 3 * time.Second
)

// lookaheadTimes are the times for which a search tries to prove its result, the longest first.
var lookaheadTimes = []time.Duration{forever, time.Minute}

// updateBlocking evaluates a dead segment, and with it every dead segment that a path could share.
func (r *replay) updateBlocking(start grid.SegmentIndex) {
	if r.isSourceSegment(start) {
		r.accountOutage(r.segments[start].outage)
		return
	}
	if r.isWidespreadLoss && r.liveSourceCount == 0 {
		r.blockUntilSourceReturns(r.segments[start].outage)
		return
	}
	search := newPathSearch(newRegion(r, start, &subscription{}))
	search.findPaths()
	r.pauseAfterLargeRegion(search.region)
	var safe, withoutSuspects, withPositions *safeSearch
	if r.findsUndecidable {
		safe, withoutSuspects = searchSafePaths(search, false), searchSafePaths(search, true)
		withPositions = searchUnprovedPositions(search)
	}
	getTagSearch := sync.OnceValue(func() *safeSearch { return searchTagHazards(withPositions) })
	getStableTime := sync.OnceValue(search.measureStableTime)
	for _, g := range search.groups {
		if g.obstacle != "" && g.index > 0 {
			continue // it only borders the region, and has its own evaluation
		}
		blockedBy := search.describeBlocking(g)
		for _, segment := range g.segments {
			o := r.segments[segment].outage
			// The parts of one group overlap, and each segment needs only one of them.
			if !o.isEvaluated || g.isPartial && !r.watchers.isNotified[segment] {
				continue
			}
			r.accountOutage(o)
			if o.blockedBy = blockedBy; blockedBy == "" {
				o.path = search.results[g.index].path
			}
			if safe != nil {
				if safe.updateOutage(o, g); withPositions != nil && !o.isUndecidable {
					withPositions.updateOutage(o, g)
				}
				o.awaitsTagHolder = o.isUndecidable && AwaitsOperator(o.kind) && getTagSearch().results[g.index].path == nil
				o.isBehindSuspect = safe.results[g.index].path != nil && withoutSuspects.results[g.index].path == nil && !withoutSuspects.isAbandoned()
			}
			r.watchers.isNotified[segment] = false
			search.subscription.segments = append(search.subscription.segments, segment)
			r.scheduleRecheck(o, getStableTime)
		}
	}
}

// describeBlocking returns why the group is blocked, or "".
func (s *pathSearch) describeBlocking(g *group) string {
	switch result := &s.results[g.index]; {
	case g.obstacle != "":
		return g.obstacle
	case result.path != nil, s.isAbandoned() && !s.isInformed:
		return ""
	case result.rejection == nil && s.hasTaggedSupply:
		return "no path of healthy segments and operable switches exists, or each draws its supply through a tag"
	case result.rejection == nil:
		return "no path of healthy segments and operable switches is within the limits, or none exists"
	case result.rejection.err != nil:
		return "no path is within the limits: " + result.rejection.err.Error()
	default:
		_, text := s.describeLoading(result.rejection.loading)
		return fmt.Sprintf("no path is within the limits: through switch %q, %s", s.model.Switches[result.rejection.through].ID, text)
	}
}

// measureStableTime returns for how long growing cold load takes no path from a finished search. It repeats the search
// with the cold load of each of lookaheadTimes. Undecidability, and a limit at light load, change with
// time in other ways.
func (s *pathSearch) measureStableTime() time.Duration {
	if s.findsUndecidable || s.isLightLoadLimiting || s.isAbandoned() {
		return 0
	}
	for _, lookahead := range lookaheadTimes {
		// The first search's subscription covers what could shorten the time.
		unwatched := *s.region
		unwatched.subscription = nil
		later := newPathSearch(&unwatched)
		later.lookahead = lookahead
		if later.findPaths(); slices.EqualFunc(s.results, later.results, func(a, b searchResult) bool {
			return slices.Equal(a.path, b.path)
		}) {
			return lookahead
		}
	}
	return 0
}

func (r *replay) scheduleRecheck(o *outage, getStableTime func() time.Duration) {
	rampEnd := o.start + scenario.Seconds(r.scenario.Load.ColdLoad.RampS)
	if o.isUndecidable && AwaitsOperator(o.kind) { // No event tells when a switch becomes a witness again.
		rampEnd = forever
	}
	if o.blockedBy != "" || r.now >= rampEnd {
		return
	}
	period := recheckPeriod
	if o.unblocked > r.scenario.GetRestoreLimit() && rampEnd != forever {
		period = lateRecheckPeriod
	}
	if o.recheckAt > r.now && o.recheckAt <= r.now+period {
		return
	}
	stableUntil := r.now
	if lost := r.timeline.majority.unreachable; !r.isInformed && lost.contains(r.now) { // No time counts until it ends.
		stableUntil = max(r.now, min(lost.getSuffix(r.now)[0].end-period, rampEnd))
	} else if r.now-max(o.start, o.countsFrom) >= lookaheadAge {
		stableUntil += getStableTime()
	}
	// Aligning the times lets the segments of one region share an evaluation.
	recheckAt := stableUntil.Truncate(period) + period
	o.recheckAt = recheckAt
	r.setTimer(recheckAt, func() {
		if o.recheckAt == recheckAt && o.restoredBy == nil {
			r.watchers.enqueue(o.segment)
		}
	})
}

// isHeld reports whether a hold, which may be nil, blocks a path. An informed search respects only
// what promise 8 requires.
func (r *replay) isHeld(h *hold) bool { return h.isStanding() || h != nil && !r.isInformed }

// findObstacle returns why no path may include a dead segment, or "".
func (r *replay) findObstacle(segment grid.SegmentIndex) string {
	state, operations := &r.segments[segment], &r.timeline.operations
	o, getID := state.outage, func() string { return r.model.SegmentID(segment) }
	switch {
	case r.now < o.countsFrom && o.isSourceLoss:
		return fmt.Sprintf("segment %q lost its source less than source_loss_delay_s ago", getID())
	case r.now < o.countsFrom:
		return fmt.Sprintf("a reclose may still supply segment %q", getID())
	case len(state.faults) > 0:
		return fmt.Sprintf("segment %q is not healthy", getID())
	case r.isTagged(segment):
		return fmt.Sprintf("segment %q is tagged", getID())
	case len(r.listBlockingTags([]grid.SegmentIndex{segment}, &variant{}, 0, r.isInForce)) > 0:
		return fmt.Sprintf("a tag with no attested fuse blocks the zone of segment %q", getID())
	case state.openOrderCount > 0:
		return fmt.Sprintf("an open switching order covers the zone of segment %q", getID())
	case r.isHeld(o.hold):
		return fmt.Sprintf("segment %q is held by an operator or a crew", getID())
	case !r.isInformed && operations.closingStopped.contains(r.now):
		return r.describeStop()
	case operations.notRestored[r.model.Segments[segment].Feeder].contains(r.now):
		return fmt.Sprintf("the feeder mode of segment %q forbids restoration", getID())
	case r.isInformed:
		return ""
	case o.trip != nil && (r.isInFaultZone(segment, o.trip) || r.wasInFaultZone(segment)), o.trip == nil && r.hasFalseEntry(segment, o.start):
		return fmt.Sprintf("the indications place segment %q in the zone of a fault", getID())
	}
	for _, index := range r.model.Segments[segment].Switches {
		if r.isOperable(index) {
			continue
		}
		s := &r.model.Switches[index]
		if r.switches[index].movedAt >= o.start-recentMoveTime {
			return fmt.Sprintf("segment %q borders switch %q, which moved and is inoperable",
				getID(), s.ID)
		}
		for _, period := range r.timeline.switches[index].inoperable.getSuffix(o.start) {
			if s.NormallyOpen && period.start >= o.start && period.start <= min(o.start+tieLossTime, r.now) {
				return fmt.Sprintf("segment %q borders tie %q, which became inoperable just after the loss of supply",
					getID(), s.ID)
			}
		}
	}
	return ""
}
