package supervisor

import (
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

// predictEffects describes a request that has passed its check, before it is carried out.
func (w writer) predictEffects(request WriteRequest) advice.Effects {
	model := w.draft.Model
	switch r := request.(type) {
	case *fenmarkv1.PlaceTagRequest:
		if r.GetBus() != "" {
			return w.advisor.PredictTag(model.GetSegmentOfBus(r.GetBus()))
		}
	case *fenmarkv1.ReleaseTagRequest:
		return w.advisor.PredictRelease(w.draft.Tag(r.GetId()))
	case *fenmarkv1.ReportRepairRequest:
		segments, _ := w.findRepaired(r)
		return w.advisor.PredictRepair(segments...)
	case *fenmarkv1.ReleaseHoldRequest:
		return w.advisor.PredictHoldRelease(model.GetSegmentOfBus(r.GetBus()))
	case *fenmarkv1.OperateSwitchRequest:
		return w.advisor.PredictMove(model.SwitchByID[r.GetSwitch()], r.GetPosition() == fenmarkv1.Position_POSITION_CLOSED)
	case *fenmarkv1.DecidePlanRequest:
		if r.GetDecision() == fenmarkv1.DecidePlanRequest_DECISION_APPROVE {
			return w.advisor.PredictApproval(w.draft.ActivePlan(r.GetId()))
		}
		return w.advisor.PredictCancellation(w.draft.ActivePlan(r.GetId()))
	}
	return nil
}
