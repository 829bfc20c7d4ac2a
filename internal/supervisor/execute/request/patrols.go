package request

import (
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/zone"
)

// The indications rule out a zone's laterals only on the assumption that each fuse clears the faults behind it. If the
// crew finds no fault on the trunk, that assumption is in doubt, and the laterals become suspects in its stead.

// ListPatrolled returns seeds, and then the other segments of their zones: all of them, or those short of the fuses.
func (h *Handler) ListPatrolled(seeds []grid.SegmentIndex, includesLaterals bool) []grid.SegmentIndex {
	joined := h.Walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		device := &h.Model.Switches[sw]
		return !device.Remote && h.Draft.MustConduct(sw) && (includesLaterals || !zone.IsFuse(device))
	}, seeds...).Segments
	isSeed := func(segment grid.SegmentIndex) bool { return slices.Contains(seeds, segment) }
	return append(seeds, slices.DeleteFunc(joined, isSeed)...)
}

// ListUnpatrolled returns the segments that become suspects through a report of segments. If hasFoundFault, the crew
// found one in the first of them.
func (h *Handler) ListUnpatrolled(segments []grid.SegmentIndex, hasFoundFault bool) (laterals []grid.SegmentIndex) {
	e, isExamined := h.NewEstimate(), map[grid.SegmentIndex]bool{}
	for _, segment := range segments {
		if record := h.Draft.Segment(segment); isExamined[segment] || !record.Dead ||
			!h.Draft.HoldsKnownFault(segment) && e.GetVerdict(segment) == estimate.Clear || record.Unpatrolled {
			continue
		}
		z := zone.Find(h.Model, h.Draft.IsClosed, segment)
		layout := z.BuildLayout(segment)
		for _, member := range layout.Trunk {
			isExamined[member] = true
		}
		if !z.HasControllerOnTrunk(&layout) {
			continue
		}
		outage := h.boundOutage(z.Segments)
		isExplained := hasFoundFault && z.Contains(segments[0]) ||
			slices.ContainsFunc(z.Segments, func(member grid.SegmentIndex) bool { return h.isFaultFound(member, outage) })
		cutOff := h.listCutOffBefore(z.Joints, segment)
		for _, lateral := range layout.ListFusedSegments() {
			if h.Draft.IsDead(lateral) && !h.isReportedInOutage(lateral, outage) && !slices.Contains(segments, lateral) &&
				!slices.Contains(cutOff, lateral) && (!isExplained || h.isBehindRecloser(&z, lateral)) {
				laterals = append(laterals, lateral)
			}
		}
	}
	slices.Sort(laterals)
	return slices.Compact(laterals)
}

// isBehindRecloser reports that no fuse divides segment from a recloser of z, which has no controller. A fault that is
// found elsewhere in z rules out a failure of its fuses, and not of that recloser.
func (h *Handler) isBehindRecloser(z *zone.Zone, segment grid.SegmentIndex) bool {
	unfused := h.Walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		return h.Model.Switches[sw].Kind != grid.Fuse && slices.Contains(z.Joints, sw)
	}, segment).Parents
	return slices.ContainsFunc(unfused[1:], func(sw grid.SwitchIndex) bool { return h.Model.Switches[sw].IsProtective() })
}

// listCutOffBefore returns the segments behind those of joints that are known to have blown before the outage of trunk.
// No fault there can have caused it.
func (h *Handler) listCutOffBefore(joints []grid.SwitchIndex, trunk grid.SegmentIndex) (cutOff []grid.SegmentIndex) {
	isJoint := func(sw grid.SwitchIndex) bool { return slices.Contains(joints, sw) }
	for _, sw := range joints {
		for _, incident := range h.Draft.ListIncidentsOfSwitch(sw) {
			if candidate := state.FindCandidate(incident, sw); candidate.State == state.CandidateBlown &&
				h.ToLocalTime(incident.BeforeMs) < h.Times[trunk].LostAfter {
				cutOff = append(cutOff, h.Draft.ListSegmentsBehind(h.Walker, candidate, isJoint)...)
			}
		}
	}
	return cutOff
}

// outageBound dates the latest outage of a zone.
type outageBound struct {
	// beforeMS is a log time after the start of each logged outage in it.
	beforeMS uint64
	// lostAfter is a local time before its latest loss, which may have ended a supply that was never logged.
	lostAfter time.Duration
}

func (h *Handler) boundOutage(members []grid.SegmentIndex) outageBound {
	bound := outageBound{lostAfter: state.Never}
	for _, member := range members {
		if record := h.Draft.Segment(member); record.Dead {
			bound = outageBound{max(bound.beforeMS, record.DeadBeforeMs), max(bound.lostAfter, h.Times[member].LostAfter)}
		}
	}
	return bound
}

// followsOutage reports that a repair report with the log time reportMS can speak of the fault that caused outage.
func (h *Handler) followsOutage(reportMS uint64, outage outageBound) bool {
	return reportMS >= outage.beforeMS && h.ToLocalTime(reportMS) >= outage.lostAfter
}

// isReportedInOutage reports a dead segment whose repair report follows outage, which is that of its zone.
func (h *Handler) isReportedInOutage(segment grid.SegmentIndex, outage outageBound) bool {
	record := h.Draft.Segment(segment)
	return record.Condition == statepb.Condition_CONDITION_REPAIRED && h.followsOutage(record.RepairedMs, outage)
}

func (h *Handler) isFaultFound(segment grid.SegmentIndex, outage outageBound) bool {
	return h.Draft.Segment(segment).FaultFound && h.isReportedInOutage(segment, outage)
}

func (r *RepairReport) hasFoundFault() bool {
	return r.Finding == fenmarkv1.ReportRepairRequest_FINDING_FOUND
}

func (r *RepairReport) hasFoundNothing() bool {
	return r.Finding == fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND
}

// recordFinding logs what report means for the laterals of its zones. It must precede the report's own records.
func (h *Handler) recordFinding(report *RepairReport) {
	for _, lateral := range h.ListUnpatrolled(report.segments, report.hasFoundFault()) {
		h.setUnpatrolled(lateral, nil)
	}
	outages := map[grid.SegmentIndex]outageBound{}
	for _, segment := range report.segments {
		if _, isKnown := outages[segment]; !isKnown {
			members := zone.Find(h.Model, h.Draft.IsClosed, segment).Segments
			outage := h.boundOutage(members)
			for _, member := range members {
				outages[member] = outage
			}
		}
		if h.followsOutage(report.arrivedMS, outages[segment]) {
			h.setUnpatrolled(segment, report.buildProofs(segment))
		}
		if h.Draft.Segment(segment).FaultFound && !h.isFaultFound(segment, outages[segment]) {
			h.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.FaultFound = false })
		}
	}
	// A fault that was found before the outage, or while the trunk had supply, explains no later trip.
	z := zone.Find(h.Model, h.Draft.IsClosed, report.segments[0])
	members := z.Segments
	isLive := func(segment grid.SegmentIndex) bool { return !h.Draft.IsDead(segment) }
	if !report.hasFoundFault() || len(members) == 0 || slices.ContainsFunc(members, isLive) ||
		!h.followsOutage(report.arrivedMS, outages[report.segments[0]]) {
		return
	}
	h.Draft.UpdateSegment(report.segments[0], func(record *statepb.Segment) { record.FaultFound = true })
	for _, member := range members {
		if !h.isBehindRecloser(&z, member) {
			h.setUnpatrolled(member, report.buildProofs(report.segments[0]))
		}
	}
}

func (r *RepairReport) buildProofs(reported grid.SegmentIndex) []state.Proof {
	return []state.Proof{{Kind: state.RepairReport, Segment: reported, LogTimeMS: r.arrivedMS}}
}

// setUnpatrolled makes segment a suspect if there are no proofs, and otherwise ends that. It also has the condition of
// segment derived again.
func (h *Handler) setUnpatrolled(segment grid.SegmentIndex, proofs []state.Proof) {
	if isUnpatrolled := len(proofs) == 0; h.Draft.Segment(segment).Unpatrolled != isUnpatrolled {
		h.Draft.LowerVerdict(segment, proofs, func(record *statepb.Segment) { record.Unpatrolled = isUnpatrolled })
		h.WakeSegment(segment)
	}
}
