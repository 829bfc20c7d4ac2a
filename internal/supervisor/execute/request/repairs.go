package request

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// repairPollTimeout bounds how long a repair report waits for a status from a live segment.
const repairPollTimeout = 3 * time.Second

// RepairReport states that some segments held no fault when it arrived. It is logged only once it is
// settled: the line tests that it could race have ended, and the trips that it could race are known.
// It keeps the time of its arrival, so a fault that begins during that wait is not cleared.
type RepairReport struct {
	observe.RepairOutcome
	segments []grid.SegmentIndex
	// arrivedAt is a local time, and arrivedMS the same moment, or that of an earlier dry run, in log time.
	arrivedAt   time.Duration
	arrivedMS   uint64
	isBackdated bool
}

// ReceiveRepair dates a report for segments: at checkedMS, the log time of its dry run, or if that is 0, now. It changes none of their records.
func (h *Handler) ReceiveRepair(segments []grid.SegmentIndex, checkedMS uint64) *RepairReport {
	nowMS := term.RoundUpMS(h.StampLogTime())
	report := &RepairReport{segments: segments, arrivedAt: h.Now, arrivedMS: min(cmp.Or(checkedMS, nowMS), nowMS), isBackdated: checkedMS != 0}
	isManual := func(sw grid.SwitchIndex) bool { return !h.Model.Switches[sw].Remote }
	for _, segment := range slices.Clone(h.Walker.WalkClosed(isManual, segments...).Segments) {
		h.observer.AnchorClocks(segment)
	}
	return report
}

// PreviewRepair returns the report of a dry run, which is only for ListReleasedByRepair. checkedMS is as in
// ReceiveRepair.
func (h *Handler) PreviewRepair(segments []grid.SegmentIndex, checkedMS uint64) *RepairReport {
	return &RepairReport{segments: segments, arrivedMS: cmp.Or(checkedMS, math.MaxUint64)}
}

// SettleRepair reports whether report may be logged, and polls for the statuses that it still needs.
func (h *Handler) SettleRepair(report *RepairReport) bool {
	isSettled := !h.hasEarlierClose(report)
	for _, segment := range report.segments {
		isSettled = !h.pollLiveSegment(segment, report.arrivedAt) && isSettled
	}
	return isSettled
}

// hasEarlierClose reports a close onto a segment of report that was released before its arrival, and is still under way.
func (h *Handler) hasEarlierClose(report *RepairReport) bool {
	area := h.Walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return h.Draft.IsDead(far) }, report.segments...).Segments
	return slices.ContainsFunc(area, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(h.Model.Segments[member].Switches, func(sw grid.SwitchIndex) bool {
			command := h.Draft.Switch(sw).Pending
			return h.IsUnderWay(sw) && command.ReleasedMs < report.arrivedMS &&
				slices.ContainsFunc(command.Energizes, func(energized int32) bool { return slices.Contains(report.segments, grid.SegmentIndex(energized)) })
		})
	})
}

// pollLiveSegment polls the switches that sense the supply of a segment that is logged as live, until one has answered
// late enough to show the trip of any fault that began before arrivedAt. It reports whether it still waits.
func (h *Handler) pollLiveSegment(segment grid.SegmentIndex, arrivedAt time.Duration) (isWaiting bool) {
	if h.Draft.IsDead(segment) || h.Now >= arrivedAt+repairPollTimeout || h.isSampledAfterTrip(h.listSensors(segment), arrivedAt) {
		return false
	}
	sensors := h.listSensors(segment)
	for _, sw := range sensors {
		h.Contacts.RequestStatus(sw, max(0, h.getTripSensedTime(arrivedAt)-h.Now), false)
	}
	return len(sensors) > 0
}

func (h *Handler) getTripSensedTime(faultStart time.Duration) time.Duration {
	return faultStart + h.Settings.GetLongestTripSetting() + h.Settings.SenseTime
}

// isSampledAfterTrip reports that the record of one of sensors would show the trip of a fault that began before arrivedAt.
func (h *Handler) isSampledAfterTrip(sensors []grid.SwitchIndex, arrivedAt time.Duration) bool {
	return slices.ContainsFunc(sensors, func(sw grid.SwitchIndex) bool {
		return h.IsLogged(sw) && h.Links.Link(sw).SampledAfter >= h.getTripSensedTime(arrivedAt)
	})
}

// listSensors returns the switches of listNearestControllers that are in contact. One whose own side is dead is left out,
// since the trip that it shows has yet to be traced to segment.
func (h *Handler) listSensors(segment grid.SegmentIndex) []grid.SwitchIndex {
	return slices.DeleteFunc(h.listNearestControllers(segment, false), h.Contacts.IsSilent)
}

// listNearestControllers returns the switches with a record around segment, and around what silent closed switches join to it.
func (h *Handler) listNearestControllers(segment grid.SegmentIndex, includesDead bool) (sensors []grid.SwitchIndex) {
	isInner := func(sw grid.SwitchIndex) bool { return h.Contacts.IsSilent(sw) && h.Draft.IsClosed(sw) }
	for _, member := range h.Walker.WalkClosed(isInner, segment).Segments {
		for _, sw := range h.Model.Segments[member].Switches {
			if h.hasRecord(sw) && (includesDead || !h.Draft.IsDead(member)) {
				sensors = append(sensors, sw)
			}
		}
	}
	return sensors
}

// RecordRepair logs a settled report. It returns the segments that need another one,
// since they have, or may have, an outage that does not provably precede this one.
func (h *Handler) RecordRepair(report *RepairReport) (uncleared []grid.SegmentIndex) {
	released := h.ListReleasedByRepair(report)
	h.recordFinding(report)
	for _, segment := range report.segments {
		h.observer.RecordPassedSegments(segment)
		h.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
			record.RepairedMs = max(record.RepairedMs, report.arrivedMS)
			if record.Dead {
				isNamed := segment == report.segments[0] && !report.hasFoundNothing()
				record.RepairedWithoutFault = !isNamed && !state.HasHeldFault(record)
				record.Condition = statepb.Condition_CONDITION_REPAIRED
			}
		})
		for _, sw := range h.Model.Segments[segment].Switches {
			h.WakeSwitch(sw)
		}
	}
	for _, segment := range released {
		h.observer.ReleaseSegment(segment)
	}
	h.observer.RecordLateralRepair(report.segments, report.RepairOutcome)
	h.observer.DeriveRestrictions(report.segments)
	e := h.NewEstimate()
	uncleared = slices.DeleteFunc(slices.Clone(report.segments), func(segment grid.SegmentIndex) bool {
		if h.Draft.IsDead(segment) {
			return e.GetVerdict(segment) == estimate.Clear && !e.NeedsLineTest(segment)
		}
		return h.isSampledAfterTrip(h.Model.Segments[segment].Switches, report.arrivedAt) ||
			!h.isUnheard(segment) && (!report.isBackdated || h.isSampledAfterTrip(h.listSensors(segment), report.arrivedAt))
	})
	for _, segment := range report.segments {
		if h.Draft.Segment(segment).Probed && !slices.Contains(uncleared, segment) {
			h.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.Probed = false })
		}
	}
	return uncleared
}

// isUnheard reports that this replica has not heard a controller that may yet report an earlier trip of segment.
// The log then does not relate its clock to the report.
func (h *Handler) isUnheard(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(h.listNearestControllers(segment, true), func(sw grid.SwitchIndex) bool { return !h.Links.Link(sw).IsHeard() })
}

// hasRecord reports that the log holds events of sw. Otherwise it has no controller, or has never been in service.
func (h *Handler) hasRecord(sw grid.SwitchIndex) bool { return h.Draft.Switch(sw).Cabinet != 0 }
