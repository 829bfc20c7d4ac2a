package restore

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A transfer moves live load to another feeder, to free capacity for a pickup.

// transferPace limits how often live customers are interrupted for one dead segment.
type transferPace struct {
	count     int
	notBefore time.Duration
}

// After maxTransfersPerOutage transfers, or one that interrupted customers in vain, the next waits for
// transferPause. Each further one waits twice as long, up to maxTransferPauseDoublings times. The time limit covers a
// transfer to a tester. So a failure among the first maxCountForPromptRetry only raises the count of a suspect
// to that number.
const (
	maxTransfersPerOutage     = 4
	maxCountForPromptRetry    = 2
	transferPause             = time.Minute
	maxTransferPauseDoublings = 6
)

// A search that finds no transfer uses its whole work limit, and each change near the area asks for another. So with
// more than maxUnpausedSegmentCount dead segments, the pause after it doubles from term.TransferInterval, up to
// maxSearchPauseDoublings times. That leaves two thirds of a storm's time limit for a transfer that becomes possible.
// The series ends if none is needed for searchSeriesTimeout after a pause, and when the area gets a new step or lacks
// no capacity.
const (
	maxUnpausedSegmentCount = 8192
	maxSearchPauseDoublings = 2
	searchSeriesTimeout     = 30 * time.Second
)

// getPace returns the pace after count interruptions for one outage, of which freeCount need no pause before them.
func (r *Restorer) getPace(count, freeCount int) transferPace {
	if count < freeCount {
		return transferPace{count: count}
	}
	return transferPace{count, r.Now + transferPause<<min(count-freeCount, maxTransferPauseDoublings)}
}

// pauseFailedTransfers follows the transfers that interrupted customers and did not move them.
func (r *Restorer) pauseFailedTransfers() {
	if len(r.FailedTransfers) == 0 {
		return
	}
	e := r.NewEstimate()
	for _, segment := range r.FailedTransfers {
		switch count := findPace(r.termView, selectTransfers, segment).count; {
		case !r.Draft.IsDead(segment):
		case count <= maxCountForPromptRetry && e.NeedsLineTest(segment) && e.GetVerdict(segment).AllowsLineTest():
			r.putPace(selectTransfers, segment, transferPace{maxCountForPromptRetry, r.Now + term.TransferInterval})
		default:
			r.putPace(selectTransfers, segment, r.getPace(max(count, maxTransfersPerOutage), maxTransfersPerOutage))
		}
	}
	r.FailedTransfers = nil
}

// backoffField selects the field of a segment's record that holds a pace, so that it outlasts an election.
type backoffField func(*statepb.Segment) **statepb.Backoff

func selectTransfers(record *statepb.Segment) **statepb.Backoff { return &record.Transfers }

func selectRetests(record *statepb.Segment) **statepb.Backoff { return &record.Retests }

func findPace(t *termView, field backoffField, segment grid.SegmentIndex) transferPace {
	record := t.Draft.Segment(segment)
	if backoff := *field(record); backoff != nil && backoff.Incident == record.Incident {
		return transferPace{int(backoff.Count), t.ToLocalTime(backoff.NotBeforeMs)}
	}
	return transferPace{}
}

func (r *Restorer) putPace(field backoffField, segment grid.SegmentIndex, pace transferPace) {
	backoff := &statepb.Backoff{Incident: r.Draft.Segment(segment).Incident, Count: uint32(pace.count)}
	if pace.notBefore > r.Now {
		backoff.NotBeforeMs = term.RoundUpMS(r.StampLogTime() + pace.notBefore - r.Now)
	}
	r.Draft.UpdateSegment(segment, func(record *statepb.Segment) { *field(record) = backoff })
}

// transferChoice is a plan that may move live load, and the number of transfers that its outage has had.
type transferChoice struct {
	plan.Result
	earlierCount int
}

// chooseTransfer plans a settled area that lacks capacity with transfers allowed. It returns nil if none may start now.
func (r *Restorer) chooseTransfer(d *decision) *transferChoice {
	if !d.isLimited || len(d.steps) > 0 || d.bid != nil {
		return nil
	}
	if r.isOverloaded() {
		d.isSearchDeferred = true
		return nil
	}
	transferCount := 0
	for _, segment := range d.area {
		pace := findPace(r.termView, selectTransfers, segment)
		if pauseEnd := max(pace.notBefore, r.marks[segment].transferSearchAt); r.Now < pauseEnd {
			d.wakeAt, d.isSearchPaused = min(d.wakeAt, pauseEnd), true // Whatever caused this decision may permit a transfer.
			return nil
		}
		if d.isUnsettled(segment) || slices.ContainsFunc(r.Draft.PlansServing(segment), func(id uint64) bool {
			return !r.releaser.IsStalled(r.Draft.ActivePlan(id))
		}) {
			return nil
		}
		transferCount = max(transferCount, pace.count)
	}
	d.allowsApproval, d.isAutomaticOnly = false, true
	return &transferChoice{d.planPickups(plan.Options{MoveLiveLoad: true, CanResupply: r.releaser.CanResupply}), transferCount}
}

// startTransfer starts, in parallel, the next transfers of live load that let more of a settled area
// be picked up. The pickup is planned when they are done, so the interrupted customers
// can always return to their own feeder.
func (r *Restorer) startTransfer(d *decision) {
	result, next := d.transfer, transferPace{d.transfer.earlierCount, r.Now + term.TransferInterval}
	for index, step := range result.Steps {
		if !step.UnderLoad || slices.ContainsFunc(result.Prerequisites[index], func(earlier int) bool { return result.Steps[earlier].Close }) {
			continue
		}
		pair := result.Steps[index : index+2]
		// Another area of the round may have started the same transfer.
		if !r.releaser.CanTransfer(pair[0].Switch, pair[1].Switch, release.Automatic) {
			continue
		}
		r.releaser.StartSequence(statepb.Purpose_PURPOSE_TRANSFER, pair, d.area)
		r.recordTransfer(d, pair[0].Switch)
		if next = r.getPace(next.count+1, maxTransfersPerOutage); next.count >= maxTransfersPerOutage {
			break
		}
	}
	if next.count == result.earlierCount {
		r.pauseSearches(d.area) // This writes nothing to the log.
		return
	}
	for _, segment := range d.area {
		r.marks[segment].transferSearchAt, r.marks[segment].failedSearchCount = r.Now+term.TransferInterval, 0
		r.putPace(selectTransfers, segment, next)
	}
}

// pauseSearches follows a search that has started no transfer for area.
func (r *Restorer) pauseSearches(area []grid.SegmentIndex) {
	var count uint8
	if r.Draft.CountDeadSegments() > maxUnpausedSegmentCount {
		count = maxSearchPauseDoublings
	}
	for _, segment := range area {
		if mark := &r.marks[segment]; r.Now > mark.transferSearchAt+searchSeriesTimeout {
			count = 0
		} else {
			count = min(count, mark.failedSearchCount)
		}
	}
	for _, segment := range area {
		r.marks[segment].transferSearchAt, r.marks[segment].failedSearchCount = r.Now+term.TransferInterval<<count, count+1
	}
}

// endSearchSeries follows a decision that changes what a transfer would have to make room for.
func (r *Restorer) endSearchSeries(area []grid.SegmentIndex) {
	for _, segment := range area {
		mark := &r.marks[segment]
		mark.transferSearchAt, mark.failedSearchCount = min(mark.transferSearchAt, r.Now+term.TransferInterval), 0
	}
}

// recordTransfer logs that the load which opened interrupts is displaced for the dead segments that the transfers of d
// make room for.
func (r *Restorer) recordTransfer(d *decision, opened grid.SwitchIndex) {
	interrupted := r.FindInterrupted(opened)
	for _, pickups := range d.iteratePickups(d.transfer.Steps) {
		for _, cause := range slices.DeleteFunc(pickups, func(segment grid.SegmentIndex) bool {
			return !d.contains(segment)
		}) {
			for _, displaced := range interrupted {
				r.releaser.RecordDisplacement(cause, displaced)
			}
		}
	}
}

// recordFaultEffects logs that each fault of an area displaces the other segments that lost their supply in its
// incident.
func (r *Restorer) recordFaultEffects(d *decision) {
	getIncident := func(segment grid.SegmentIndex) uint64 { return r.Draft.Segment(segment).Incident }
	isEquivalent := func(a, b grid.SegmentIndex) bool {
		return r.Model.Segments[a].Feeder == r.Model.Segments[b].Feeder && getIncident(a) == getIncident(b)
	}
	feeder := r.Model.Segments[d.area[0]].Feeder
	if !slices.ContainsFunc(d.segments, func(s segmentView) bool { return s.holdsFault }) ||
		!slices.ContainsFunc(d.area, func(other grid.SegmentIndex) bool { return r.Model.Segments[other].Feeder != feeder }) {
		return
	}
	faults := slices.DeleteFunc(slices.Clone(d.area), func(segment grid.SegmentIndex) bool {
		return !d.getSegment(segment).holdsFault
	})
	members := slices.CompactFunc(slices.Clone(d.area), isEquivalent)
	for _, faulted := range slices.CompactFunc(faults, isEquivalent) {
		for _, segment := range members {
			if getIncident(segment) == getIncident(faulted) {
				r.releaser.RecordDisplacement(faulted, segment)
			}
		}
	}
}

// excludeAwaitingTransfer keeps out of the plan the segments that wait for a transfer
// or a retest. It reports whether the area has others, which need not wait for that.
func (v *planView) excludeAwaitingTransfer() (hasOthers bool) {
	for index, segment := range v.area {
		if v.isAwaitingInterruption(segment) {
			// An early cut would divide the segments that a retest is about to test together.
			v.segments[index].isExcluded, v.segments[index].awaitsEvidence = true, false
		} else {
			hasOthers = true
		}
	}
	return hasOthers
}

func (v *planView) isAwaitingInterruption(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(v.Draft.PlansServing(segment), func(id uint64) bool {
		active := v.Draft.ActivePlan(id)
		return release.InterruptsForOutage(active) && !v.releaser.IsStalled(active)
	})
}
