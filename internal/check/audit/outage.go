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
	trip    *trip // nil unless protection caused it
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
	isEvaluated        bool
	isRecheckScheduled bool

	end        time.Duration
	restoredBy *trace.Record // nil if the run ended first
}

// beginOutages begins an outage like template for each of the segments that have just lost supply from source.
func (r *replay) beginOutages(lost []grid.SegmentIndex, source grid.SourceIndex, template outage) {
	template.start, template.accountedAt, template.hasReferenceRadio = r.now, r.now, r.hasReferenceRadioAround(lost...)
	for _, segment := range lost {
		state, o := &r.segments[segment], new(template)
		state.lostSupply, state.lastSource, state.outage = true, source, o
		o.segment, o.isMeasured = segment, len(state.faults) == 0 && o.hold == nil
		o.isEvaluated = r.isSelected(len(r.outages), segment)
		if o.hold != nil {
			o.hold = new(*o.hold)
		}
		r.outages = append(r.outages, o)
		r.watchers.enqueue(segment)
	}
}

// isInMeasuredPeriod reports whether an outage that began at time start gives samples.
func (d *runData) isInMeasuredPeriod(start time.Duration) bool {
	return d.scenario.MeasureFromS == 0 || start.Seconds() >= d.scenario.MeasureFromS
}

// accountOutage adds the time since the last call, if the segment was not blocked in it.
func (r *replay) accountOutage(o *outage) {
	if o.blockedBy == "" {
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

func (r *replay) finishOutages() {
	var restoreTimes, outageTimes, transferTimes []time.Duration
	counterexampleIndexes := map[*Counterexample]int{}
	for _, o := range r.outages {
		if o.isUndecidable || o.undecidable > 0 {
			r.listUndecidable(o, counterexampleIndexes)
		}
		r.summary.CustomerMinutesInterrupted += float64(r.model.Segments[o.segment].Customers) * (o.end - o.start).Minutes()
		if !o.isMeasured {
			continue
		}
		r.checkRestorationTime(o)
		if !r.isInMeasuredPeriod(o.start) {
			continue
		}
		if o.trip != nil && o.restoredBy != nil && !o.trip.isRepairedBefore(o.end) {
			outageTimes = append(outageTimes, o.end-o.start)
		}
		if o.unblocked == 0 {
			r.summary.OutagesBlockedThroughout++
			continue
		}
		if o.trip != nil {
			restoreTimes = append(restoreTimes, o.unblocked)
		} else {
			transferTimes = append(transferTimes, o.unblocked)
		}
		r.summary.OutageSamples = append(r.summary.OutageSamples, r.makeOutageSample(o))
	}
	r.summary.RestoreS, r.summary.OutageS, r.summary.TransferS = summarize(restoreTimes), summarize(outageTimes), summarize(transferTimes)
	r.summary.OutageTimes = outageTimes
	r.totalLoads()
}

func (r *replay) makeOutageSample(o *outage) OutageSample {
	sample := OutageSample{
		Segment: r.model.SegmentID(o.segment), KW: r.model.Segments[o.segment].KW, IsTransfer: o.trip == nil,
		FaultT: o.start.Seconds(), LossT: o.start.Seconds(), EndT: o.end.Seconds(),
		BlockedS: (o.end - o.start - o.unblocked).Seconds(), RestoreS: o.unblocked.Seconds(),
	}
	if o.trip != nil && o.trip.cause != nil {
		sample.FaultBus, sample.FaultT = o.trip.cause.bus, o.trip.cause.start.Seconds()
	}
	if move := o.restoredBy; move != nil {
		sample.Switch, sample.Plan, sample.CommandT = move.Switch, move.Plan, move.CommandT.Seconds()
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
			dead.Undecidable = o.kind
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
