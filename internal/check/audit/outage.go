package audit

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// outage is one segment's loss of supply.
type outage struct {
	segment grid.SegmentIndex
	start   time.Duration
	trip    *trip // nil unless protection caused it, or the earlier outage that it continues
	// sequence is that of trip, or nil. Its outages of one segment give one sample, which counts from firstLossAt.
	sequence     *sequenceState
	firstLossAt  time.Duration
	isSourceLoss bool
	// isReleased: isSourceLoss is true, and an operator has released the segment since.
	isReleased bool
	// isContinued: the segment has a later outage in the same sequence.
	isContinued bool
	// countsFrom is the time before which no time limit runs.
	countsFrom time.Duration
	// isMeasured: the segment was healthy, and neither a crew nor an operator interrupted it.
	isMeasured bool
	// hold is nil unless an operator or a crew is responsible for the segment being dead.
	hold *hold
	// hasReferenceRadio: each switch around the segments that lost supply with this one has that radio.
	hasReferenceRadio bool

	// blockedBy is the reason, apart from the majority, why the segment is blocked; "" if none.
	blockedBy string
	// path lists the switches of the last path that could have restored the segment.
	path []grid.SwitchIndex
	// unblocked is the time that counts, up to accountedAt.
	unblocked, accountedAt time.Duration
	undecidability
	// isEvaluated: the replay keeps blockedBy up to date.
	isEvaluated bool
	// recheckAt is the time of the latest timer for growing cold load.
	recheckAt time.Duration

	end        time.Duration
	restoredBy *trace.Record // nil if the run ended first
}

// beginOutages begins an outage like template for each of the segments that have just lost supply from source.
func (r *replay) beginOutages(lost []grid.SegmentIndex, source grid.SourceIndex, template outage) {
	template.start, template.accountedAt, template.hasReferenceRadio = r.now, r.now, r.hasReferenceRadioAround(lost...)
	template.firstLossAt = r.now
	if r.now < r.pausedUntil {
		template.blockedBy = "it has not been evaluated"
	}
	for _, segment := range lost {
		state, o := &r.segments[segment], new(template)
		state.lostSupply, state.lastSource, state.outage = true, source, o
		o.segment, o.isMeasured = segment, len(state.faults) == 0 && o.hold == nil
		o.isEvaluated = r.isSelected(len(r.outages), segment)
		if o.hold != nil {
			o.hold = new(*o.hold)
		}
		if o.sequence != nil {
			o.sequence.addOutage(o)
		}
		r.outages = append(r.outages, o)
		r.watchers.enqueue(segment)
	}
	if template.countsFrom > r.now {
		r.setTimer(template.countsFrom, func() {
			for _, segment := range lost {
				r.notifySegment(segment)
			}
		})
	}
}

// isInMeasuredPeriod reports whether an outage that began at time start gives samples.
func (d *runData) isInMeasuredPeriod(start time.Duration) bool {
	return d.scenario.MeasureFromS == 0 || start.Seconds() >= d.scenario.MeasureFromS
}

// accountOutage adds the time since the last call, if the segment was not blocked in it.
func (r *replay) accountOutage(o *outage) {
	switch {
	case o.blockedBy != "":
	case r.isInformed:
		o.unblocked += r.now - o.accountedAt
	default:
		elapsed := r.timeline.majority.unreachable.measureGaps(o.accountedAt, r.now)
		if o.unblocked += elapsed; o.isUndecidable {
			o.undecidable += elapsed
		} else if o.isBehindSuspect {
			o.behindSuspect += elapsed
		}
	}
	o.accountedAt, o.end = r.now, r.now
}

func (r *replay) endOutage(segment grid.SegmentIndex, restoredBy *trace.Record) {
	o := r.segments[segment].outage
	r.accountOutage(o)
	o.restoredBy = restoredBy
	r.beginColdLoad(segment, o)
	r.segments[segment].outage = nil
}

func (o *outage) isTransfer() bool { return o.trip == nil && !o.isSourceLoss }

// isRestoredBeforeRepair reports that supply came before the repair of the trip's faults, or not by
// the source's return.
func (o *outage) isRestoredBeforeRepair() bool {
	if o.restoredBy == nil || o.isTransfer() {
		return false
	}
	if o.isSourceLoss {
		return o.restoredBy.Type != trace.TypeSource
	}
	return !o.trip.isRepairedBefore(o.end)
}

// givesSample reports whether the outage is more than a dead time of its sequence, or a momentary one.
// One that outlasts the lockout or the last reclose always is.
func (o *outage) givesSample() bool {
	s := o.sequence
	return s == nil || !o.isContinued && (o.end > s.settledAt || o.restoredBy != nil && s.isSustained())
}

// getRestoreTime returns the outage's restore_s. Nothing is subtracted from the time before the lockout.
func (o *outage) getRestoreTime() time.Duration {
	if o.sequence == nil {
		return o.unblocked
	}
	return min(o.end, max(o.start, o.sequence.settledAt)) - o.firstLossAt + o.unblocked
}

func (r *replay) finishOutages() {
	var restoreTimes, fromLockoutTimes, outageTimes, transferTimes []time.Duration
	counterexampleIndexes := map[*Counterexample]int{}
	for _, o := range r.outages {
		if o.isUndecidable || o.undecidable > 0 {
			r.listUndecidable(o, counterexampleIndexes)
		}
		r.summary.CustomerMinutesInterrupted += float64(r.model.Segments[o.segment].Customers) * (o.end - o.start).Minutes()
		if !o.isMeasured || !o.givesSample() {
			continue
		}
		r.checkRestorationTime(o)
		if !r.isInMeasuredPeriod(o.firstLossAt) {
			continue
		}
		if o.isRestoredBeforeRepair() {
			outageTimes = append(outageTimes, o.end-o.firstLossAt)
		}
		if o.unblocked == 0 && (o.sequence == nil || o.end > o.sequence.settledAt) {
			r.summary.OutagesBlockedThroughout++
			continue
		}
		if o.isTransfer() {
			transferTimes = append(transferTimes, o.unblocked)
		} else {
			restoreTimes = append(restoreTimes, o.getRestoreTime())
			fromLockoutTimes = append(fromLockoutTimes, o.unblocked)
		}
		r.summary.OutageSamples = append(r.summary.OutageSamples, r.makeOutageSample(o))
	}
	r.summary.RestoreS, r.summary.OutageS, r.summary.TransferS = summarize(restoreTimes), summarize(outageTimes), summarize(transferTimes)
	r.summary.RestoreFromLockoutS, r.summary.OutageTimes = summarize(fromLockoutTimes), outageTimes
	r.totalLoads()
}

func (r *replay) makeOutageSample(o *outage) OutageSample {
	sample := OutageSample{
		Segment: r.model.SegmentID(o.segment), KW: r.model.Segments[o.segment].KW, IsTransfer: o.isTransfer(),
		FaultT: o.firstLossAt.Seconds(), LossT: o.firstLossAt.Seconds(), EndT: o.end.Seconds(),
		BlockedS: (o.end - o.firstLossAt - o.getRestoreTime()).Seconds(), RestoreS: o.getRestoreTime().Seconds(),
		RestoreFromLockoutS: o.unblocked.Seconds(),
	}
	if o.trip != nil && o.trip.cause != nil {
		sample.FaultBus, sample.FaultT = o.trip.cause.bus, o.trip.cause.start.Seconds()
	}
	if move := o.restoredBy; move != nil {
		sample.Switch, sample.Plan, sample.CommandT = move.Switch, move.Plan, move.CommandT.Seconds()
		if isReclose(move) {
			sample.CommandT = r.getCommandTime(r.model.SwitchByID[move.Switch], move).Seconds()
		}
	}
	return sample
}

// totalLoads classifies the segments that lost supply and are healthy at the end.
func (r *replay) totalLoads() {
	s := r.summary
	for index := range r.segments {
		state, kw := &r.segments[index], r.model.Segments[index].KW
		if !state.lostSupply || len(state.faults) > 0 {
			continue
		}
		if state.live {
			s.RestoredKW += kw
			continue
		}
		o := state.outage
		dead := DeadSegment{Segment: r.model.SegmentID(o.segment), KW: kw, LossT: o.start.Seconds(), BlockedBy: o.blockedBy}
		if r.timeline.majority.unreachable.contains(r.now) {
			dead.BlockedBy = "no majority is reachable"
		}
		s.UnrestoredKW += kw
		if dead.BlockedBy != "" {
			s.Blocked = append(s.Blocked, dead)
			continue
		}
		dead.Path, dead.RestorableS = r.listSwitchIDs(o.path), (o.unblocked - o.undecidable).Seconds()
		if o.isUndecidable {
			dead.Undecidable, dead.AwaitsTagHolder = o.kind, o.awaitsTagHolder
			s.UndecidableKW += kw
		} else if o.isBehindSuspect {
			dead.Label = UntestedSuspect
		}
		s.StrandedKW += kw
		s.Stranded = append(s.Stranded, dead)
	}
}

func (r *replay) listSwitchIDs(indexes []grid.SwitchIndex) []string {
	ids := make([]string, len(indexes))
	for i, index := range indexes {
		ids[i] = r.model.Switches[index].ID
	}
	return ids
}
