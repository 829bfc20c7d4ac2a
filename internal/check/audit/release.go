package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// A release covers the named segment, the held segments that closed switches join to it, and the held switches on their
// boundary, except one whose far segment stays held. It acts on the reported positions, at some time from its sending to its answer.

// release is the write that releases a segment.
type release struct {
	*write
	segment grid.SegmentIndex
}

// notePossibleReleases marks the holds that a release under way may cover now.
func (r *replay) notePossibleReleases() {
	for _, w := range r.timeline.operations.releases {
		if !w.mayPrecede(r.now) || w.answeredAt < r.now {
			continue
		}
		covered := r.collectSegments(w.segment, func(index grid.SwitchIndex, _ grid.SegmentIndex) bool {
			return r.mayAppearInPosition(index, true, w.sentAt)
		})
		for _, segment := range covered {
			if h := r.getSegmentHold(segment); h != nil {
				h.mayHaveEnded = true
			}
		}
		for _, segment := range covered {
			for _, index := range r.model.Segments[segment].Switches {
				far := r.getSegmentHold(r.model.Switches[index].Across(segment))
				if h := r.switches[index].hold; h != nil && (!far.isStanding() || far.opened == nil || far.reportedAt > w.sentAt) {
					h.mayHaveEnded = true
				}
			}
		}
	}
}

// mayAppearInPosition reports whether a switch is closed, or else open, now or was so before a move that had not been reported by time t.
func (r *replay) mayAppearInPosition(index grid.SwitchIndex, isClosed bool, t time.Duration) bool {
	state := &r.switches[index]
	return state.closed == isClosed || !isClosed && state.isMarkedOpen || state.movedAt > -forever && r.findReportTime(index, state.movedAt) > t
}

// releaseHolds ends the holds that an accepted release of start, which was sent at sentAt, has certainly covered.
func (r *replay) releaseHolds(start grid.SegmentIndex, sentAt time.Duration) {
	isReported := func(h *hold) bool { return h != nil && h.reportedAt <= sentAt }
	// A plan serves no faulted segment, so the release of its hold does not pass through one.
	isPassed := func(segment grid.SegmentIndex) bool {
		h := r.getSegmentHold(segment)
		return segment == start || h.isStanding() && (h.opened != nil || len(r.segments[segment].faults) == 0)
	}
	covered := r.collectSegments(start, func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
		return !r.mayAppearInPosition(index, false, sentAt) && isReported(r.getSegmentHold(next)) && isPassed(r.model.Switches[index].Across(next))
	})
	passed := slices.DeleteFunc(slices.Clone(covered), func(segment grid.SegmentIndex) bool { return !isPassed(segment) })
	r.notePossibleReleases()
	for _, segment := range covered {
		if isReported(r.getSegmentHold(segment)) {
			r.segments[segment].outage.hold = nil
			r.notifySegment(segment)
		}
	}
	for _, segment := range passed {
		for _, index := range r.model.Segments[segment].Switches {
			far := r.model.Switches[index].Across(segment)
			mayStayHeld := r.getSegmentHold(far) != nil || r.segments[far].live && r.mayAppearInState(far, false, sentAt)
			r.switches[index].releaseSentAt = sentAt
			if r.handleAnnouncement(index); isReported(r.switches[index].hold) && !mayStayHeld {
				r.releaseSwitch(index)
			}
		}
	}
}

func (r *replay) releaseSwitch(index grid.SwitchIndex) {
	state := &r.switches[index]
	if state.hold == nil {
		return
	}
	if state.hold.isByHand() {
		r.timeline.editSwitch(index).endManualOpen(r.now)
	}
	state.hold = nil
	r.updateOperability(index)
}

// endOperatorHolds follows the supply of a segment that had the hold ended. A switch that an operator
// opened under load is free once both of its sides have supply. One that was opened dead holds no load.
func (r *replay) endOperatorHolds(segment grid.SegmentIndex, ended *hold, supply *episode) {
	// A supply that ends in a trip, is reported late or precedes the hold's report may never be logged.
	isLogged := ended.isStanding() && len(supply.faults) == 0 && r.findEpisodeReportTime(supply) <= r.now+contactTime &&
		(supply.record.Cause == trace.CauseCommand || ended.reportedAt <= r.now)
	for _, index := range r.model.Segments[segment].Switches {
		switch h := r.switches[index].hold; {
		case h == nil || h.isByHand() || !r.mayAppearInState(r.model.Switches[index].Across(segment), true, r.now):
		case isLogged && r.wasKnownLive(h) && r.countLiveSides(index) == 2:
			r.releaseSwitch(index)
		case h.mayHaveSeemedLive:
			h.mayHaveEnded = true
		}
	}
}

// wasKnownLive reports an open under load with no other change of supply beside it until its report, and none unreported before it.
func (r *replay) wasKnownLive(h *hold) bool {
	return h.island != nil && !slices.ContainsFunc(r.model.Switches[r.model.SwitchByID[h.opened.Switch]].Segments[:], func(side grid.SegmentIndex) bool {
		return slices.ContainsFunc(r.segments[side].episodes, func(e *episode) bool {
			if e.record.T < h.opened.T {
				return e.isEnergization() && r.findEpisodeReportTime(e) > h.opened.T &&
					e.record.Switch != h.opened.Switch
			}
			return e.record != h.opened && e.record.Position == trace.Open && e.record.T < h.reportedAt
		})
	})
}
