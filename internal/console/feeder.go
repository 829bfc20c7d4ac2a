package console

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/history"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const maxFinishedPlans = 3

// GetFeeder implements the RPC.
func (s *Service) GetFeeder(ctx context.Context, request *fenmarkv1.GetFeederRequest) (*fenmarkv1.GetFeederResponse, error) {
	id := request.Feeder
	if (id == "") == (request.Incident == 0) {
		return nil, s.buildRefusal(fenmarkv1.Refusal_CODE_INVALID, "set exactly one of feeder and incident")
	}
	if id == "" {
		var err error
		if id, err = s.findIncidentFeeder(ctx, request.Incident); err != nil {
			return nil, err
		}
		if id == "" {
			return nil, s.buildRefusal(fenmarkv1.Refusal_CODE_NOT_FOUND, "the history has no incident with the id %d", request.Incident)
		}
	}
	if _, ok := s.getModel().FeederByID[id]; !ok {
		return nil, s.buildRefusal(fenmarkv1.Refusal_CODE_NOT_FOUND, "no feeder has the id %q", id)
	}
	cached, _ := s.feeders.LoadOrStore(id, new(cache[*fenmarkv1.GetFeederResponse]))
	return cached.(*cache[*fenmarkv1.GetFeederResponse]).getValue(ctx, refreshInterval/2, func(ctx context.Context) (*fenmarkv1.GetFeederResponse, error) {
		return s.describeFeeder(ctx, id)
	})
}

// findIncidentFeeder returns the feeder of the incident's first event that has one, or "".
func (s *Service) findIncidentFeeder(ctx context.Context, incident uint64) (feeder string, err error) {
	view, err := s.recorder.OpenView(ctx, s.getVersion())
	if err != nil {
		return "", err
	}
	err = view.ScanBackward(history.GetIncidentTopic(incident), math.MaxUint64, func(event *fenmarkv1.Event) bool {
		feeder = cmp.Or(event.Feeder, feeder)
		return true
	})
	return feeder, err
}

func (s *Service) describeFeeder(ctx context.Context, id string) (*fenmarkv1.GetFeederResponse, error) {
	current, err := s.getSurvey(ctx)
	if err != nil {
		return nil, err
	}
	// The tags are read before the voltages, so that a segment is called dead only after its tag's confirmation.
	var tags []*statepb.Tag
	var tagModel *grid.Model
	s.recorder.ReadState(func(current *state.State) { tags, tagModel = current.Tags(), current.Model })
	var response *fenmarkv1.GetFeederResponse
	var refusal *fenmarkv1.Refusal
	var mask supervisor.PlanMask
	if err := s.host.Inspect(ctx, func(now time.Duration, core *replica.Replica) {
		response, refusal = core.DescribeFeeder(now, id)
		mask = core.BuildPlanMask()
	}); err != nil {
		return nil, err
	}
	if refusal != nil {
		return nil, s.host.ConvertRefusal(refusal)
	}
	s.recorder.ReadState(func(current *state.State) {
		if current.Model != tagModel {
			err = s.buildRefusal(fenmarkv1.Refusal_CODE_STALE, "the network model has just changed")
			return
		}
		addTagsAndFinishedPlans(current, tags, mask, response)
	})
	if err != nil {
		return nil, err
	}
	response.Summary = findSummary(current.feeders, current.model.FeederByID[id], id)
	for _, alarm := range current.alarms {
		if alarm.Feeder == id || alarm.Feeder == "" && alarm.Substation == response.Substation &&
			(response.Summary.SilentCount > 0 || alarm.Kind == advice.CauseSourceLost) {
			response.Alarms = append(response.Alarms, alarm)
		}
	}
	return response, nil
}

// addTagsAndFinishedPlans does the part of a feeder's detail that needs a scan, off the event loop.
func addTagsAndFinishedPlans(current *state.State, tags []*statepb.Tag, mask supervisor.PlanMask, response *fenmarkv1.GetFeederResponse) {
	model := current.Model
	switches, segments := map[int32]bool{}, map[string]*fenmarkv1.SegmentDetail{}
	for _, detail := range response.Switches {
		if sw, ok := model.SwitchByID[detail.State.Id]; ok {
			switches[int32(sw)] = true
		}
	}
	for _, detail := range response.Segments {
		segments[detail.Id] = detail
	}
	getAdvisor := sync.OnceValue(func() *advice.Advisor { return newLinkSurvey(model).newAdvisor(current) })
	isProvedDead := func(segment grid.SegmentIndex) bool {
		detail := segments[model.SegmentID(segment)]
		return detail.Tagged && detail.Dead && !detail.Unknown && !getAdvisor().MayGainSupply(segment)
	}
	for _, tag := range tags {
		if switches[tag.Switch] || tag.Bus != grid.None && segments[model.SegmentID(model.Buses[tag.Bus].Segment)] != nil {
			response.Tags = append(response.Tags, supervisor.DescribeTag(model, tag, getAdvisor().IsLive, isProvedDead))
		}
	}
	limit := len(response.Plans) + maxFinishedPlans
	for _, plan := range slices.Backward(current.FinishedPlans(0)) {
		// A later plan may still be listed as unfinished.
		if plan.Version <= response.Version && slices.ContainsFunc(plan.Steps, func(step *statepb.Step) bool { return switches[step.Switch] }) {
			described := mask.MaskPlan(supervisor.DescribePlan(model, plan))
			if described == nil {
				continue
			}
			if response.Plans = append(response.Plans, described); len(response.Plans) == limit {
				break
			}
		}
	}
}
