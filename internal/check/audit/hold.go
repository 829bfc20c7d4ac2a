package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// hold is a person's decision that keeps one switch open or one segment dead. It blocks restoration
// until it has certainly ended. Promise 8 requires it only while it certainly stands.
type hold struct {
	// reportedAt is the time from which the supervisor certainly knows of it, by a report or a mark.
	reportedAt time.Duration
	// opened is the record of the person's open that began it, or nil.
	opened *trace.Record
	// requestedAt is when an operator first sent a request that opened may carry out, or forever.
	requestedAt time.Duration
	// island lists the segments that closed switches joined to that switch, if the open de-energized any.
	island []grid.SegmentIndex
	// mayHaveSeemedLive: a side of that switch was live, or its loss of supply was unreported.
	mayHaveSeemedLive bool
	// isCutOff: the open came in an outage that something else began, so it binds only once it is reported.
	isCutOff bool
	// isUncertain: the trace does not show whether the hold applies. No release certainly passes through it.
	isUncertain bool
	// mayHaveEnded: a release or a supply may have covered it.
	mayHaveEnded bool
}

func (h *hold) isByHand() bool { return h.opened != nil && h.opened.Cause == trace.CauseManual }

// isStanding reports a hold, which may be nil, that certainly applies.
func (h *hold) isStanding() bool { return h != nil && !h.isUncertain && !h.mayHaveEnded }

// findPersonHold returns the hold that the open in record begins, or nil. isRequested means that it carries out an operator's command.
func (r *replay) findPersonHold(index grid.SwitchIndex, record *trace.Record, isRequested bool) *hold {
	isCertain := isRequested || record.Cause == trace.CauseManual
	isPossible := isCertain
	if !isCertain && record.Cause != trace.CauseCommand {
		isPossible, isCertain = r.matchOpenRequest(index)
	}
	if !isPossible {
		return nil
	}
	return &hold{
		reportedAt: min(r.findReportTime(index, r.now), r.findMarkTime(index)), opened: record, requestedAt: r.findOpenRequestTime(index), isUncertain: !isCertain,
		mayHaveSeemedLive: slices.ContainsFunc(r.model.Switches[index].Segments[:], func(side grid.SegmentIndex) bool { return r.mayAppearInState(side, true, r.now) }),
	}
}

// findOpenRequestTime returns when the first request to open a switch was sent, of those since its last move that are neither refused nor failed, or forever.
func (r *replay) findOpenRequestTime(index grid.SwitchIndex) time.Duration {
	requestedAt := forever
	for _, event := range r.timeline.operations.eventsByAction[scenario.ActionOperateSwitch] {
		if e, w := &r.scenario.Events[event], &r.timeline.operations.writes[event]; e.Position == scenario.PositionOpen && slices.Contains(e.Switches, r.model.Switches[index].ID) &&
			w.mayPrecede(r.findReportTime(index, r.now)) && w.answeredAt >= r.switches[index].movedAt && r.findFailureTime(w.plan) > r.now {
			requestedAt = min(requestedAt, w.sentAt)
		}
	}
	return requestedAt
}

// holdSwitch holds a switch that a person has just opened, which de-energized lost. An open by hand also makes it inoperable.
func (r *replay) holdSwitch(index grid.SwitchIndex, h *hold, lost []grid.SegmentIndex) {
	if r.switches[index].hold = h; len(lost) > 0 {
		h.island = r.collectComponent(lost[0], &variant{positions: map[grid.SwitchIndex]bool{index: true}})
	}
	if h.isByHand() {
		r.timeline.editSwitch(index).beginManualOpen(r.now)
	}
	r.updateOperability(index)
	holdUnordered := func(loss *episode, behind []grid.SegmentIndex) {
		if loss != nil && r.now-loss.record.T <= getSimultaneityWindow(r.scenario) {
			r.holdSegments(behind, hold{reportedAt: h.reportedAt, isUncertain: true})
		}
	}
	loss, behind := r.findLossThrough(index)
	if loss != nil && r.isBetweenRecentTrips(index, loss) {
		behind = loss.segments
	}
	holdUnordered(loss, behind)
	if h.requestedAt != forever {
		r.holdRequestedLoad(index, h, lost)
	}
	// An open further out may seem to follow this one. A reported trip cannot, since it needs a supply.
	for _, segment := range lost {
		for _, outer := range r.model.Segments[segment].Switches {
			if loss, behind := r.findLossThrough(outer); loss != nil && (loss.trip == nil || !r.model.Switches[outer].Remote) {
				holdUnordered(loss, behind)
			}
		}
	}
}

// isBetweenRecentTrips reports that a switch lay between the two supplies of a loop, of which loss cut the second, and that the first
// tripped too recently to be ordered before now. The switch may then have been the last supply of either side.
func (r *replay) isBetweenRecentTrips(index grid.SwitchIndex, loss *episode) bool {
	first := r.segments[loss.segments[0]].loopTrip
	return first != nil && r.now-first.t <= getSimultaneityWindow(r.scenario) &&
		slices.ContainsFunc(r.model.Switches[first.root].Segments[:], func(side grid.SegmentIndex) bool {
			return loss.contains(side) && slices.Contains(loss.listPath(side), index)
		})
}

// holdRequestedLoad allows a hold on the segments behind a switch that seemed live when its open was requested, and that lost supply before it opened.
func (r *replay) holdRequestedLoad(index grid.SwitchIndex, h *hold, lost []grid.SegmentIndex) {
	_, behind := r.findLossThrough(index)
	behind = slices.Concat(lost, behind)
	for next := 0; next < len(behind); next++ {
		for _, outer := range r.model.Segments[behind[next]].Switches {
			if _, further := r.findLossThrough(outer); !slices.Contains(behind, r.model.Switches[outer].Across(behind[next])) {
				behind = append(behind, slices.DeleteFunc(further, func(segment grid.SegmentIndex) bool { return slices.Contains(behind, segment) })...)
			}
		}
	}
	behind = slices.DeleteFunc(behind[len(lost):], func(segment grid.SegmentIndex) bool { return !r.mayAppearInState(segment, true, h.requestedAt) })
	r.holdSegments(behind, hold{reportedAt: h.reportedAt, isUncertain: true})
}

// getSimultaneityWindow returns the longest time between two changes that one switch, whose clock counts milliseconds, may be unable to order.
func getSimultaneityWindow(s *scenario.Scenario) time.Duration {
	return 2*scenario.Milliseconds(s.Switching.SenseMS) + 3*time.Millisecond
}

// findLossThrough returns the loss of supply that passed through a switch, and the segments behind it that have been dead since.
func (r *replay) findLossThrough(index grid.SwitchIndex) (*episode, []grid.SegmentIndex) {
	for _, side := range r.model.Switches[index].Segments {
		for _, loss := range slices.Backward(r.segments[side].episodes) {
			isInOutage := func(segment grid.SegmentIndex) bool {
				return r.segments[segment].outage != nil && r.segments[segment].outage.start == loss.record.T
			}
			if loss.record.Position == trace.Open && isInOutage(side) && loss.isEntryOf(index, side) {
				return loss, slices.DeleteFunc(slices.Clone(loss.segments), func(segment grid.SegmentIndex) bool {
					return !isInOutage(segment) || !slices.Contains(loss.listPath(segment), index)
				})
			}
		}
	}
	return nil, nil
}

// holdUnorderedLoss follows a loss of supply that the supervisor may be unable to tell from an earlier
// open of a loop, from the open that an earlier mark announced, or from the outage that an aborted plan was to end.
func (r *replay) holdUnorderedLoss(loss *episode) {
	if slices.ContainsFunc(r.listSupplyPath(r.model.Switches[loss.root].Across(loss.segments[0])), r.isOpenMarkRecent) {
		r.holdSegments(loss.segments, hold{reportedAt: r.now + contactTime, isUncertain: true})
	}
	for _, segment := range loss.segments {
		if h := r.segments[segment].suspendedHold; h != nil && loss.trip != nil && r.now-r.segments[segment].energizedAt <= r.getTripTime()+maxEventLateness {
			r.holdSegments([]grid.SegmentIndex{segment}, hold{reportedAt: h.reportedAt, isUncertain: true})
		}
		for _, index := range r.model.Segments[segment].Switches {
			state := &r.switches[index]
			if h := state.hold; h != nil && h.island == nil && r.now-h.opened.T <= getSimultaneityWindow(r.scenario) {
				r.holdSegments(loss.segments, hold{reportedAt: h.reportedAt, isUncertain: true})
			}
			if r.isOpenMarkRecent(index) && loss.isEntryOf(index, segment) {
				_, behind := r.findLossThrough(index)
				r.holdSegments(behind, hold{reportedAt: r.now + contactTime, isUncertain: true})
			}
		}
	}
}

// isOpenMarkRecent reports a switch that is marked open, unless operatorMatchTime has passed since both the mark and its last move.
func (r *replay) isOpenMarkRecent(index grid.SwitchIndex) bool {
	state := &r.switches[index]
	return state.isMarkedOpen && r.now <= r.timeline.majority.unreachable.findGapEnd(max(state.markedAt, state.movedAt), operatorMatchTime)
}

// handlePositionMark follows the sending of a mark. An open mark dates no move, so only
// a closed switch behind it, which reports the sag of a trip, orders the open after a loss of supply.
func (r *replay) handlePositionMark(index grid.SwitchIndex, isOpen bool, w *write) {
	r.switches[index].markedAt = w.sentAt
	if r.switches[index].isMarkedOpen = isOpen; !isOpen {
		return
	}
	if r.switches[index].closed { // The mark precedes its move.
		r.holdSegments(r.listCutOffSegments(index), hold{reportedAt: w.answeredAt, isUncertain: true})
	}
	r.holdUnreportedOutages(index, w)
	r.setTimer(w.answeredAt, func() { r.holdUnreportedOutages(index, w) })
	loss, behind := r.findLossThrough(index)
	if !slices.ContainsFunc(behind, func(segment grid.SegmentIndex) bool {
		entry := loss.entries[segment]
		return loss.trip != nil && r.model.Switches[entry].Remote && r.timeline.findContactEnd(entry, loss.record.T) <= r.now
	}) {
		r.holdSegments(behind, hold{reportedAt: w.answeredAt, isUncertain: true})
	}
}

// holdUnreportedOutages allows a hold on each dead segment that seemed to have supply through a switch when the open mark w was sent.
// The mark cannot be ordered with a trip that is still unreported, and no later report ends a hold.
func (r *replay) holdUnreportedOutages(index grid.SwitchIndex, w *write) {
	seemedSupplied := func(through grid.SwitchIndex, segment grid.SegmentIndex) bool {
		return r.segments[segment].parent == through && r.mayAppearInState(segment, true, w.sentAt)
	}
	for _, side := range r.model.Switches[index].Segments {
		if seemedSupplied(index, side) {
			r.holdSegments(r.collectSegments(side, seemedSupplied), hold{reportedAt: w.answeredAt, isUncertain: true})
		}
	}
}

// holdSegments gives a copy of h to the dead ones of segments that have no standing hold.
func (r *replay) holdSegments(segments []grid.SegmentIndex, h hold) {
	for _, segment := range segments {
		if o := r.segments[segment].outage; o != nil && !o.hold.isStanding() {
			o.hold = new(h)
			r.notifySegment(segment)
		}
	}
}

// getSegmentHold returns the hold of a segment, or nil.
func (r *replay) getSegmentHold(segment grid.SegmentIndex) *hold {
	if o := r.segments[segment].outage; o != nil {
		return o.hold
	}
	return nil
}

// checkHolds checks promise 8: an automatic close neither undoes a person's open, nor energizes what that de-energized.
func (r *replay) checkHolds(index grid.SwitchIndex, record *trace.Record) {
	lifetime := r.getCommandLifetime(index)
	if h := r.switches[index].hold; h.isStanding() && record.CommandT >= h.getBindingTime(lifetime) &&
		(h.isByHand() || !r.isCoveredByReturn(index, record)) {
		r.summary.addViolation(ForbiddenMove, r.now, []string{record.Switch, record.Plan},
			"plan %s closed switch %q, which was opened by hand or by an operator at t=%.3f and not released", record.Plan, record.Switch, h.opened.T.Seconds())
		return
	}
	target := r.findTarget(index)
	if target == grid.None {
		return
	}
	for _, segment := range r.collectComponent(target, r.undoMoves(r.listUnreportedMoves(record.CommandT-lifetime))) {
		h := r.getSegmentHold(segment)
		if h.isStanding() && h.opened != nil &&
			(record.CommandT >= h.getBindingTime(lifetime) ||
				record.CommandT >= h.opened.T && r.isUnexplained(h, lifetime)) {
			r.summary.addViolation(ForbiddenMove, r.now, []string{record.Switch, record.Plan},
				"plan %s energized segment %q, which a person de-energized through switch %q at t=%.3f and did not release",
				record.Plan, r.model.SegmentID(segment), h.opened.Switch, h.opened.T.Seconds())
			return
		}
	}
}

// getBindingTime returns the earliest start of a close that the open of h forbids, whatever else may explain the outage.
func (h *hold) getBindingTime(commandLifetime time.Duration) time.Duration {
	if h.opened.Cause == trace.CauseCommand {
		return h.opened.T
	}
	return h.reportedAt + commandLifetime
}

// isUnexplained reports an open by hand whose island has had no trip and no commanded interruption that was unreported then, and none since.
func (r *replay) isUnexplained(h *hold, commandLifetime time.Duration) bool {
	return h.isByHand() && !h.isCutOff && !slices.ContainsFunc(h.island, func(segment grid.SegmentIndex) bool {
		return slices.ContainsFunc(r.segments[segment].episodes, func(e *episode) bool {
			return e.record.Position == trace.Open && e.record.Cause != trace.CauseManual &&
				r.findEpisodeReportTime(e)+commandLifetime >= h.opened.T
		})
	})
}
