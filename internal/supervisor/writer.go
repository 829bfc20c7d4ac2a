package supervisor

import (
	"slices"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/zone"
)

// writer checks one caller's write.
type writer struct {
	leader  *execute.Leader
	draft   *state.State
	advisor *advice.Advisor
	caller  Caller
	receipt *statepb.Receipt
	// repair is the report of a ReportRepairRequest that is not a dry run.
	repair *execute.RepairReport
}

func (w writer) check(request WriteRequest) (action, *fenmarkv1.Refusal) {
	switch r := request.(type) {
	case *fenmarkv1.PlaceTagRequest:
		return w.placeTag(r)
	case *fenmarkv1.ReleaseTagRequest:
		return w.releaseTag(r)
	case *fenmarkv1.ReportRepairRequest:
		return w.reportRepair(r)
	case *fenmarkv1.ReturnToNormalRequest:
		return w.returnToNormal(r)
	case *fenmarkv1.SetAllowanceRequest:
		return w.setAllowance(r)
	case *fenmarkv1.SetForecastRequest:
		return w.setForecast(r)
	case *fenmarkv1.SetModeRequest:
		return w.setMode(r)
	case *fenmarkv1.SetClosingStoppedRequest:
		return withoutID(func() { w.leader.SetClosingStopped(r.GetStopped(), w.receipt.Reason) }), nil
	case *fenmarkv1.OperateSwitchRequest:
		return w.operateSwitch(r)
	case *fenmarkv1.DecidePlanRequest:
		return w.decidePlan(r)
	case *fenmarkv1.ProbeSegmentRequest:
		return w.probeSegment(r)
	case *fenmarkv1.SetProbingRequest:
		return w.setProbing(r)
	case *fenmarkv1.ReleaseHoldRequest:
		segment, refusal := w.findSegment(r.GetBus())
		return withoutID(func() { w.leader.ReleaseHold(segment) }), refusal
	case *fenmarkv1.MarkSwitchRequest:
		return w.markSwitch(r)
	case *fenmarkv1.OpenOrderRequest:
		return w.openOrder(r)
	case *fenmarkv1.CompleteOrderRequest:
		return w.completeOrder(r)
	case *fenmarkv1.CancelOrderRequest:
		return w.cancelOrder(r)
	case *fenmarkv1.CancelWriteRequest:
		if r.GetOptions().GetIdempotencyKey() == "" {
			return nil, refuseInvalid("idempotency_key is empty; expected that of the write to cancel")
		}
		return withoutID(func() {}), nil // Its receipt bars the key.
	}
	return nil, refuseInvalid("unknown request %s", request.ProtoReflect().Descriptor().Name())
}

func (w writer) findSegment(busID string) (grid.SegmentIndex, *fenmarkv1.Refusal) {
	bus, refusal := findElement(w.draft.Model.BusByID, "bus", busID)
	if refusal != nil {
		return grid.None, refusal
	}
	return w.draft.Model.Buses[bus].Segment, nil
}

// findRepaired returns the distinct segments that a repair report covers, that of its bus first.
func (w writer) findRepaired(r *fenmarkv1.ReportRepairRequest) (segments []grid.SegmentIndex, refusal *fenmarkv1.Refusal) {
	for _, bus := range append([]string{r.GetBus()}, r.GetMoreBuses()...) {
		segment, refusal := w.findSegment(bus)
		if refusal != nil {
			return nil, refusal
		}
		if actual := w.draft.Segment(segment).Incident; r.GetIncident() != 0 && actual != 0 && actual != r.GetIncident() {
			return nil, refuseInvalid("incident is %d, but bus %q is dead in incident %d; have the crew check the segment again", r.GetIncident(), bus, actual)
		}
		segments = appendUnique(segments, segment)
	}
	if r.GetFinding().Descriptor().Values().ByNumber(r.GetFinding().Number()) == nil {
		return nil, refuseInvalid("finding is %v; expected found or nothing-found", r.GetFinding())
	}
	switch extent := r.GetExtent(); extent {
	case fenmarkv1.ReportRepairRequest_EXTENT_UNSPECIFIED:
	case fenmarkv1.ReportRepairRequest_EXTENT_TO_FUSES, fenmarkv1.ReportRepairRequest_EXTENT_ZONE:
		segments = w.leader.ListPatrolled(segments, extent == fenmarkv1.ReportRepairRequest_EXTENT_ZONE)
	default:
		return nil, refuseInvalid("extent is %v; expected to-fuses or zone", extent)
	}
	if segment, later := w.draft.FindLaterIncident(segments, r.GetIncident()); later != 0 {
		return nil, refuseInvalid("incident is %d, but bus %q may hold the fault of the later incident %d; "+
			"have the crew check the segment again", r.GetIncident(), w.draft.Model.SegmentID(segment), later)
	}
	return segments, nil
}

func (w writer) reportRepair(r *fenmarkv1.ReportRepairRequest) (action, *fenmarkv1.Refusal) {
	segments, refusal := w.findRepaired(r)
	return withoutID(func() {
		for _, segment := range w.leader.RecordRepair(w.repair) {
			w.receipt.UnclearedBuses = append(w.receipt.UnclearedBuses, w.draft.Model.SegmentID(segment))
		}
		for _, feeder := range w.listReturnedFeeders(r, segments) {
			w.leader.RequestReturn(feeder)
		}
	}), refusal
}

// listReturnedFeeders returns the feeders whose return to normal a repair report for segments requests.
func (w writer) listReturnedFeeders(r *fenmarkv1.ReportRepairRequest, segments []grid.SegmentIndex) (feeders []grid.FeederIndex) {
	for _, segment := range segments {
		if feeder := w.draft.Model.Segments[segment].Feeder; r.GetReturnToNormal() && feeder != grid.None && !slices.Contains(feeders, feeder) {
			feeders = append(feeders, feeder)
		}
	}
	return feeders
}

func (w writer) placeTag(r *fenmarkv1.PlaceTagRequest) (action, *fenmarkv1.Refusal) {
	bus, sw := grid.BusIndex(grid.None), grid.SwitchIndex(grid.None)
	isLiveLine := r.GetKind() == fenmarkv1.PlaceTagRequest_KIND_LIVE_LINE
	var refusal *fenmarkv1.Refusal
	switch {
	case !isLiveLine && r.GetKind() != fenmarkv1.PlaceTagRequest_KIND_UNSPECIFIED:
		refusal = refuseInvalid("kind is %d, expected KIND_UNSPECIFIED or KIND_LIVE_LINE", r.GetKind())
	case (r.GetBus() == "") == (r.GetSwitch() == ""):
		refusal = refuseInvalid("set exactly one of bus and switch")
	case isLiveLine && r.GetBus() == "":
		refusal = refuseInvalid("kind live_line needs a bus")
	case w.draft.TagCount() >= maxTags:
		refusal = refuseInvalid("the limit of %d tags is reached", maxTags)
	case w.receipt.Reason != "" && w.draft.CountTagReasonBytes()+len(w.receipt.Reason) > maxTagReasonBytes:
		refusal = refuseInvalid("the reasons of all tags are limited to %d bytes together; release other tags, or give no reason", maxTagReasonBytes)
	case r.GetBus() != "":
		bus, refusal = findElement(w.draft.Model.BusByID, "bus", r.GetBus())
	default:
		sw, refusal = findElement(w.draft.Model.SwitchByID, "switch", r.GetSwitch())
	}
	if refusal != nil {
		return nil, refusal
	}
	fuses, refusal := w.findAttestedFuses(bus, r.GetOpenFuses())
	return func() uint64 {
		return w.leader.PlaceTag(bus, sw, fuses, isLiveLine, w.caller.Name, w.receipt.Reason)
	}, refusal
}

// findAttestedFuses returns the distinct fuses with ids. Each must lie between bus and a controller of its zone.
// Another switch with no controller, or a fuse of another zone, is accepted if it is already marked open, and closed
// switches join it to bus.
func (w writer) findAttestedFuses(bus grid.BusIndex, ids []string) (fuses []grid.SwitchIndex,
	refusal *fenmarkv1.Refusal) {
	model := w.draft.Model
	if len(ids) == 0 {
		return nil, nil
	}
	if bus == grid.None {
		return nil, refuseInvalid("open_fuses needs a bus")
	}
	segment := model.Buses[bus].Segment
	z := zone.Find(model, func(sw grid.SwitchIndex) bool {
		return w.draft.IsClosed(sw) || !model.Switches[sw].NormallyOpen
	}, segment)
	var above []grid.SwitchIndex
	for _, terminal := range z.Boundary {
		layout := z.BuildLayout(z.GetSegment(terminal))
		above = append(above, layout.ListFusesAbove(segment)...)
	}
	for _, id := range ids {
		fuse, refusal := findElement(model.SwitchByID, "switch", id)
		switch {
		case refusal != nil:
			return nil, refusal
		case model.Switches[fuse].Remote:
			return nil, refuseInvalid("switch %q in open_fuses is no fuse, and has a controller", id)
		case !zone.IsFuse(&model.Switches[fuse]):
			if !w.leader.IsOpenAround(segment, fuse) {
				return nil, refuseInvalid("switch %q in open_fuses is no fuse, and is not marked open around bus %q",
					id, model.Buses[bus].ID)
			}
		case !slices.Contains(above, fuse) &&
			(z.Contains(model.Switches[fuse].Segments[grid.From]) || !w.leader.IsOpenAround(segment, fuse)):
			return nil, refuseInvalid("fuse %q does not lie between bus %q and a controller of its zone", id,
				model.Buses[bus].ID)
		}
		fuses = appendUnique(fuses, fuse)
	}
	return fuses, nil
}

func (w writer) releaseTag(r *fenmarkv1.ReleaseTagRequest) (action, *fenmarkv1.Refusal) {
	tag := w.draft.Tag(r.GetId())
	switch {
	case tag == nil:
		return nil, Refuse(fenmarkv1.Refusal_CODE_NOT_FOUND, "no tag has the id %d", r.GetId())
	case tag.Holder == w.caller.Name:
	case !r.GetOverride() || w.caller.Role < fenmarkv1.Role_ROLE_ADMINISTRATOR:
		return nil, Refuse(fenmarkv1.Refusal_CODE_FORBIDDEN, "tag %d is held by %q; only the holder, or an administrator with override, can release it", tag.Id, tag.Holder)
	case strings.TrimSpace(w.receipt.Reason) == "":
		return nil, refuseInvalid("an override needs a reason")
	}
	return withoutID(func() { w.leader.ReleaseTag(tag) }), nil
}

func (w writer) setMode(r *fenmarkv1.SetModeRequest) (action, *fenmarkv1.Refusal) {
	mode, feeder, substation := state.Mode(r.GetMode()), grid.FeederIndex(grid.None), grid.SubstationIndex(grid.None)
	var refusal *fenmarkv1.Refusal
	switch {
	case mode < state.Automatic || mode > state.Disabled:
		refusal = refuseInvalid("mode is %v; expected automatic, advisory, supply-only or disabled", r.GetMode())
	case r.GetFeeder() != "" && r.GetSubstation() != "":
		refusal = refuseInvalid("set at most one of feeder and substation")
	case r.GetFeeder() != "":
		feeder, refusal = findElement(w.draft.Model.FeederByID, "feeder", r.GetFeeder())
	case r.GetSubstation() != "":
		substation, refusal = findElement(w.draft.Model.SubstationByID, "substation", r.GetSubstation())
	}
	if refusal == nil && feeder != grid.None && mode != state.Disabled {
		refusal = w.checkDeclaredDevices(feeder)
	}
	return withoutID(func() { w.leader.SetMode(feeder, substation, mode) }), refusal
}

// checkDeclaredDevices refuses automation on a feeder with a device that is weaker than the model says.
func (w writer) checkDeclaredDevices(feeder grid.FeederIndex) *fenmarkv1.Refusal {
	model := w.draft.Model
	sw := w.leader.FindUndeclaredDevice(model.Feeders[feeder].Segments, ^switchio.Limitations(0))
	if sw == grid.None {
		return nil
	}
	return refuseUnsafe(advice.Advise("Have an engineer correct the model or the point map."),
		"the %s", w.leader.GetUndeclaredLimitations(sw).DescribeMismatch("switch "+model.Switches[sw].ID))
}

func (w writer) operateSwitch(r *fenmarkv1.OperateSwitchRequest) (action, *fenmarkv1.Refusal) {
	sw, refusal := findElement(w.draft.Model.SwitchByID, "switch", r.GetSwitch())
	if refusal != nil {
		return nil, refusal
	}
	closing := r.GetPosition() == fenmarkv1.Position_POSITION_CLOSED
	if !closing && r.GetPosition() != fenmarkv1.Position_POSITION_OPEN {
		return nil, refuseInvalid("position is %v; expected open or closed", r.GetPosition())
	}
	if err := w.leader.CheckOperation(sw, closing); err != nil {
		if w.draft.Model.Switches[sw].Remote && w.leader.Contacts.IsSilent(sw) {
			w.advisor.MarkSilent(sw)
		}
		return nil, refuseUnsafe(w.advisor.AdviseOnRefusedMove(sw, closing), "switch %s: %v", r.GetSwitch(), err)
	}
	return func() uint64 { return w.leader.OperateSwitch(sw, closing) }, nil
}

func (w writer) decidePlan(r *fenmarkv1.DecidePlanRequest) (action, *fenmarkv1.Refusal) {
	plan := w.draft.ActivePlan(r.GetId())
	if plan == nil {
		return nil, Refuse(fenmarkv1.Refusal_CODE_NOT_FOUND, "no unfinished plan has the id %d%s", r.GetId(),
			describeLastDecision(w.draft, r.GetId()))
	}
	switch r.GetDecision() {
	case fenmarkv1.DecidePlanRequest_DECISION_APPROVE:
		if plan.State != statepb.PlanState_PLAN_STATE_PROPOSED {
			return nil, refuseUnsafe(advice.Advise("It is already running, so nothing needs to be done."),
				"plan %d does not wait for approval%s", plan.Id, describeLastDecision(w.draft, plan.Id))
		}
		if r.GetVersion() != plan.Version {
			return nil, refuseUnsafe(advice.AdviseApproval(plan), "plan %d is at version %d, not %d; review it again", plan.Id, plan.Version, r.GetVersion())
		}
		return withoutID(func() { w.leader.ApprovePlan(plan) }), nil
	case fenmarkv1.DecidePlanRequest_DECISION_REJECT, fenmarkv1.DecidePlanRequest_DECISION_ABORT:
		return withoutID(func() { w.leader.AbortPlan(plan, cancellationPrefix+w.caller.Name) }), nil
	}
	return nil, refuseInvalid("decision is %v; expected approve, reject or abort", r.GetDecision())
}

func (w writer) setProbing(r *fenmarkv1.SetProbingRequest) (action, *fenmarkv1.Refusal) {
	feeder := grid.FeederIndex(grid.None)
	var refusal *fenmarkv1.Refusal
	if r.GetFeeder() != "" {
		feeder, refusal = findElement(w.draft.Model.FeederByID, "feeder", r.GetFeeder())
	}
	return withoutID(func() { w.leader.SetProbing(feeder, r.GetAutomatic()) }), refusal
}

func (w writer) probeSegment(r *fenmarkv1.ProbeSegmentRequest) (action, *fenmarkv1.Refusal) {
	segment, refusal := w.findSegment(r.GetBus())
	if refusal != nil {
		return nil, refusal
	}
	sw, err := w.leader.FindProbeSwitch(segment)
	if err != nil {
		return nil, refuseUnsafe(w.advisor.AdviseOnRefusedProbe(segment), "%v", err)
	}
	return func() uint64 { return w.leader.Probe(sw) }, nil
}

func (w writer) markSwitch(r *fenmarkv1.MarkSwitchRequest) (action, *fenmarkv1.Refusal) {
	sw, refusal := findElement(w.draft.Model.SwitchByID, "switch", r.GetSwitch())
	switch mark := r.GetMark(); mark {
	case fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD, fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_GOOD:
		return withoutID(func() { w.leader.MarkIndicator(sw, mark == fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD) }), refusal
	case fenmarkv1.MarkSwitchRequest_MARK_FIXED:
		return withoutID(func() { w.leader.MarkFixed(sw) }), refusal
	case fenmarkv1.MarkSwitchRequest_MARK_OPEN, fenmarkv1.MarkSwitchRequest_MARK_CLOSED:
		if refusal == nil && w.draft.Model.Switches[sw].Remote {
			refusal = refuseInvalid("switch %q has a controller, which reports its position", r.GetSwitch())
		}
		return withoutID(func() { w.leader.MarkPosition(sw, mark == fenmarkv1.MarkSwitchRequest_MARK_CLOSED) }), refusal
	case fenmarkv1.MarkSwitchRequest_MARK_CONTROLLER_DISCONNECTED:
		if refusal == nil && w.draft.Model.Switches[sw].Remote {
			refusal = refuseInvalid("switch %q has a controller in the model; remove it there first", r.GetSwitch())
		}
		return withoutID(func() { w.leader.ClearRemovedController(sw) }), refusal
	}
	return nil, refuseInvalid("mark is %v; expected indicator-bad, indicator-good, fixed, controller-disconnected, open or closed", r.GetMark())
}
