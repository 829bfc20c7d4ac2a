package audit

import (
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The limits of promise 6.
const (
	isolateLimit       = 3 * time.Second
	singleRestoreLimit = 30 * time.Second
	// includedOpenTime is the longest open_ms that isolateLimit allows for.
	includedOpenTime = time.Second
	// stormWindow is how long before a fault another makes it part of a storm.
	stormWindow = 60 * time.Second
)

// isSingle reports whether at most one fault began from stormWindow before start until end.
func (r *replay) isSingle(start, end time.Duration) bool { return !r.hasFaults(2, start, end) }

// hasFaults reports whether at least count faults began from stormWindow before start until end.
func (r *replay) hasFaults(count int, start, end time.Duration) bool {
	first := sort.Search(len(r.faults), func(i int) bool { return r.faults[i].start >= start-stormWindow })
	return first+count <= len(r.faults) && r.faults[first+count-1].start <= end
}

// getIsolationStart returns the time from which isolate_s counts.
func (f *fault) getIsolationStart() time.Duration {
	if f.sequence != nil {
		return f.sequence.settledAt
	}
	return f.start
}

func (f *fault) getIsolationLimit() time.Duration {
	limit := isolateLimit + max(0, f.isolatingOpenTime-includedOpenTime)
	if f.sequence == nil {
		limit += f.unsensedTime
	}
	return limit
}

// outlastsSequence reports whether the fault was there when its sequence settled, and that sequence gives samples.
func (f *fault) outlastsSequence() bool {
	s := f.sequence
	return s.settledAt != forever && f.clearedAt+maxTripLateness >= s.settledAt && s.isSustained()
}

func (r *replay) finishFaults() {
	var all, located []time.Duration
	for _, f := range r.faults {
		if f.isShown() && len(f.manualMoves) == 0 {
			r.summary.ShownFaults = append(r.summary.ShownFaults, ShownFault{f.bus, f.start, f.shownAt, f.unshown})
		}
		isIsolated := f.isolatedAt != forever
		end := min(f.isolatedAt, f.endedAt, r.end)
		if !f.onLiveBus || (!isIsolated && f.trippedAt == forever) || f.sequence != nil && !f.outlastsSequence() {
			continue
		}
		elapsed := max(0, end-f.getIsolationStart())
		sample := FaultSample{
			Bus: f.bus, FaultT: f.start.Seconds(), TripT: min(f.trippedAt, end).Seconds(), IsolateS: elapsed.Seconds(),
			IsIsolated: isIsolated, IsShown: f.isShown(), IsLocated: r.isLocated(f), IsSingle: r.isSingle(f.start, end),
		}
		if !isIsolated {
			r.summary.FaultsNotIsolated++
		}
		if sample.IsShown && elapsed > f.getIsolationLimit() && r.hasReferenceRadio(f.boundary...) &&
			(f.sequence == nil || r.hasReferenceRadio(f.sequence.device)) {
			r.checkLateIsolation(f, sample)
		}
		if !r.isInMeasuredPeriod(min(f.trippedAt, end)) {
			continue
		}
		r.summary.FaultSamples = append(r.summary.FaultSamples, sample)
		if isIsolated || sample.IsShown {
			all = append(all, elapsed)
		}
		if sample.IsLocated {
			located = append(located, elapsed)
		}
	}
	r.summary.IsolateS, r.summary.IsolateLocatedS = summarize(all), summarize(located)
}

// checkLateIsolation reports a shown fault that took longer than its limit, if that limit applies to it.
func (r *replay) checkLateIsolation(f *fault, sample FaultSample) {
	deadline, condition := f.getIsolationStart()+f.getIsolationLimit(), "a single fault with a majority reachable"
	isPromised := sample.IsSingle
	if unreachable := r.timeline.majority.unreachable; unreachable.overlaps(f.getIsolationStart(), deadline) {
		condition = "boundary controllers that hold grants and hear each other"
		isPromised = !slices.ContainsFunc(r.listIsolatingSwitches(f), func(index grid.SwitchIndex) bool {
			return r.timeline.switches[index].noLocalIsolation.overlaps(f.start, deadline) || slices.Contains(r.listBadIndicators(f.start), index) ||
				r.lacksGrantByModelEdit(index, f.segment, interval{f.start, deadline})
		})
		if s := f.sequence; s != nil && r.timeline.switches[s.device].noRadio.overlaps(f.start, deadline) {
			isPromised = false
		}
	}
	if !isPromised || f.shownAt != f.trippedAt {
		return
	}
	outcome := "was isolated after"
	if !sample.IsIsolated {
		outcome = "was still not isolated after"
	}
	r.summary.addViolation(TimeLimit, deadline, []string{f.bus}, "the fault on bus %q at t=%.3f %s %.3f s; the limit for %s is %.4g s",
		f.bus, sample.FaultT, outcome, sample.IsolateS, condition, f.getIsolationLimit().Seconds())
}

// lacksGrantByModelEdit reports that, within period, the latest grant of a switch may come from a model in which a closed switch with no controller bounds segment.
// No grant covers such a segment.
func (r *replay) lacksGrantByModelEdit(index grid.SwitchIndex, segment grid.SegmentIndex, period interval) bool {
	return slices.ContainsFunc(r.timeline.failures, func(edit failure) bool {
		return edit.event.Type == scenario.ModelEdit && edit.event.Bus != "" && r.model.GetSegmentOfBus(edit.event.Bus) == segment &&
			edit.start <= period.end && r.timeline.findContactEnd(index, edit.end) > period.start
	})
}

// getRestorationLimit returns the limit of promise 6 on the outage, and whether that promise applies to it.
// The radio is that of the switches around the segments that lost supply with it, and of its last path.
func (r *replay) getRestorationLimit(o *outage) (limit time.Duration, isPromised bool) {
	isSingle := o.isTransfer() && r.isSingle(o.start, o.end) || o.isSourceLoss && r.isSingleLoss(o.start, o.end) ||
		o.trip != nil && o.trip.cause != nil && o.trip.cause.isShown() && r.isSingle(o.trip.cause.start, o.end)
	hasReferenceRadio := o.hasReferenceRadio && r.hasReferenceRadio(o.path...)
	switch {
	case !hasReferenceRadio && r.scenario.RestoreLimitS != 0:
		return r.scenario.GetRestoreLimit(), true
	case isSingle:
		return singleRestoreLimit, hasReferenceRadio
	}
	return r.scenario.GetRestoreLimit(), hasReferenceRadio
}

func (r *replay) checkRestorationTime(o *outage) {
	limit, isPromised := r.getRestorationLimit(o)
	if o.unblocked-o.undecidable <= limit || !isPromised {
		return
	}
	id, measure, outcome := r.model.SegmentID(o.segment), "restore_s", "was restored"
	if o.isTransfer() {
		measure = "transfer_s"
	} else if o.sequence != nil {
		measure = "restore_from_lockout_s"
	}
	if o.restoredBy == nil {
		outcome = "was never restored,"
	}
	r.summary.addLabelledViolation(TimeLimit, o.getLabel(limit), o.end, []string{id}, "segment %q lost supply at t=%.3f and %s with %s %.3f; the limit is %g s (last feasible path: %q)",
		id, o.start.Seconds(), outcome, measure, o.unblocked.Seconds(), limit.Seconds(), r.listSwitchIDs(o.path))
}
