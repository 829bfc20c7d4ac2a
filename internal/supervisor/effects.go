package supervisor

import (
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

// predictEffects describes a request that has passed its check. A write that is no dry run is carried out on the same state.
func (w writer) predictEffects(request WriteRequest) advice.Effects {
	model := w.draft.Model
	switch r := request.(type) {
	case *fenmarkv1.PlaceTagRequest:
		return w.predictTag(r)
	case *fenmarkv1.ReleaseTagRequest:
		return w.advisor.PredictRelease(w.draft.Tag(r.GetId()))
	case *fenmarkv1.ReportRepairRequest:
		segments, _ := w.findRepaired(r)
		unpatrolled := w.leader.ListUnpatrolled(segments, r.GetFinding() == fenmarkv1.ReportRepairRequest_FINDING_FOUND)
		report := w.repair
		if report == nil {
			report = w.leader.PreviewRepair(segments, r.GetOptions().GetCheckedLogTimeMs())
			setRepairOutcome(report, r)
		}
		effects := append(w.advisor.PredictRepair(w.leader.ListReleasedByRepair(report), segments...),
			w.advisor.PredictUnpatrolled(unpatrolled)...)
		for _, feeder := range w.listReturnedFeeders(r, segments) {
			effects = append(effects, w.advisor.PredictReturn(feeder, w.leader.ListReturnScope(feeder))...)
		}
		return effects
	case *fenmarkv1.ReleaseHoldRequest:
		segment := model.GetSegmentOfBus(r.GetBus())
		segments, switches := w.leader.ListReleased(segment)
		return append(w.advisor.PredictHoldRelease(segment, segments, switches),
			w.advisor.PredictMarkAttestation(w.leader.ListAttested(segment))...)
	case *fenmarkv1.OperateSwitchRequest:
		return w.advisor.PredictMove(model.SwitchByID[r.GetSwitch()], r.GetPosition() == fenmarkv1.Position_POSITION_CLOSED)
	case *fenmarkv1.DecidePlanRequest:
		active := w.draft.ActivePlan(r.GetId())
		if r.GetDecision() == fenmarkv1.DecidePlanRequest_DECISION_APPROVE {
			return w.advisor.PredictApproval(active)
		}
		return w.advisor.PredictCancellation(active, w.leader.ListHeldByAbort(active), w.leader.FindSwitchHeldByAbort(active))
	case *fenmarkv1.MarkSwitchRequest:
		sw, mark := model.SwitchByID[r.GetSwitch()], r.GetMark()
		if mark == fenmarkv1.MarkSwitchRequest_MARK_OPEN || mark == fenmarkv1.MarkSwitchRequest_MARK_CLOSED {
			return w.advisor.PredictMark(sw, mark == fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		}
		return w.advisor.PredictCondition(sw, mark)
	case *fenmarkv1.ProbeSegmentRequest:
		return w.advisor.PredictProbe(model.GetSegmentOfBus(r.GetBus()))
	case *fenmarkv1.SetProbingRequest:
		return advice.PredictProbing(r)
	case *fenmarkv1.ReturnToNormalRequest:
		return w.predictReturn(r)
	case *fenmarkv1.SetAllowanceRequest:
		return w.predictAllowance(r)
	case *fenmarkv1.SetModeRequest:
		return w.advisor.PredictMode(r)
	case *fenmarkv1.SetClosingStoppedRequest:
		return advice.PredictClosingStop(r.GetStopped())
	case *fenmarkv1.SetForecastRequest:
		return w.predictForecast(r)
	}
	return w.predictOrderEffects(request)
}

func (w writer) predictTag(r *fenmarkv1.PlaceTagRequest) (effects advice.Effects) {
	model := w.draft.Model
	if r.GetBus() == "" {
		return w.advisor.PredictSwitchTag(model.SwitchByID[r.GetSwitch()])
	}
	var attested []string
	positions := map[int32]bool{}
	for _, id := range r.GetOpenFuses() {
		if w.leader.MayPrecedeClosedMark(model.SwitchByID[id]) {
			effects = append(effects, advice.PredictIgnoredAttestation(id)...)
		} else {
			attested, positions[int32(model.SwitchByID[id])] = append(attested, id), false
		}
	}
	if segment := model.GetSegmentOfBus(r.GetBus()); r.GetKind() == fenmarkv1.PlaceTagRequest_KIND_LIVE_LINE {
		effects = append(effects, w.advisor.PredictLiveLineTag(segment)...)
	} else {
		effects = append(effects, w.advisor.PredictTag(segment)...)
	}
	if len(attested) > 0 {
		effects = append(effects, advice.PredictAttestation(attested)...)
		effects = append(effects, w.advisor.PredictStatedPositions(positions)...)
	}
	return effects
}
