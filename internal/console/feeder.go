package console

import (
	"cmp"
	"context"
	"math"
	"slices"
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
	current, err := s.getStreamSurvey(ctx)
	if err != nil {
		return nil, err
	}
	// The tags are read before the voltages, so that a segment is called dead only after its tag's confirmation.
	var tags []*statepb.Tag
	var tagModel *grid.Model
	feeder, exists := current.model.FeederByID[id]
	s.recorder.ReadState(func(mirror *state.State) {
		if tagModel = mirror.Model; exists && tagModel == current.model {
			tags = listNearbyTags(mirror, feeder)
		}
	})
	changedModelError := s.buildRefusal(fenmarkv1.Refusal_CODE_STALE, "the network model has just changed")
	if !exists || tagModel != current.model {
		return nil, changedModelError
	}
	if _, isQueried := current.answersDueAt[feeder]; isQueried {
		s.demand.addRequest(time.Now(), feeder)
	}
	// Only the visit to the event loop holds a slot, so that each turn can serve all slots.
	if isProved, err := s.host.ProveView(context.WithoutCancel(ctx)); err != nil || !isProved {
		return nil, cmp.Or(err, s.host.ConvertRefusal(replica.RefuseAsStale(int(current.overview.Cluster.Replica))))
	}
	if err := s.host.BeginFeeder(context.WithoutCancel(ctx)); err != nil {
		return nil, err
	}
	ctx, cancel := detachContext(ctx)
	defer cancel()
	var response *fenmarkv1.GetFeederResponse
	var refusal *fenmarkv1.Refusal
	var mask supervisor.PlanMask
	if err := s.host.InspectInTurn(ctx, func(now time.Duration, core *replica.Replica) {
		response, refusal = core.DescribeFeeder(now, id)
		mask = core.BuildPlanMask()
	}); err != nil {
		return nil, err
	}
	if refusal != nil {
		return nil, s.host.ConvertRefusal(refusal)
	}
	s.readIndex(func(current *state.State) {
		if current.Model != tagModel {
			err = changedModelError
			return
		}
		addTags(current, s.index.getAdvisor(&linkSurvey{}), tags, response)
		addFinishedPlans(current.Model, s.index.listFinishedPlans(feeder), mask, response)
	})
	if err != nil {
		return nil, err
	}
	response.Summary = current.feeders[feeder]
	for _, entry := range current.alarms.entries {
		if entry.feeder == feeder || entry.feeder == grid.None && entry.alarm.Substation == response.Substation &&
			(response.Summary.SilentCount > 0 || entry.alarm.Kind == advice.CauseSourceLost) {
			response.Alarms = append(response.Alarms, current.alarms.describeAlarm(entry))
		}
	}
	return response, nil
}

// listDrawnSwitches returns the switches in the detail of feeder.
func listDrawnSwitches(model *grid.Model, feeder grid.FeederIndex) []grid.SwitchIndex {
	switches := []grid.SwitchIndex{model.Feeders[feeder].Breaker}
	for _, segment := range model.Feeders[feeder].Segments {
		switches = append(switches, model.Segments[segment].Switches...)
	}
	slices.Sort(switches)
	return slices.Compact(switches)
}

// listNearbyTags returns the tags on the switches in the detail of feeder, and on their sides, in order of id.
func listNearbyTags(current *state.State, feeder grid.FeederIndex) (tags []*statepb.Tag) {
	for _, sw := range listDrawnSwitches(current.Model, feeder) {
		tags = append(tags, current.ListSwitchTags(sw)...)
		for _, side := range current.Model.Switches[sw].Segments {
			tags = append(tags, current.ListSegmentTags(side)...)
		}
	}
	slices.SortFunc(tags, func(a, b *statepb.Tag) int { return cmp.Compare(a.Id, b.Id) })
	return slices.Compact(tags)
}

func addTags(current *state.State, advisor *advice.Advisor, tags []*statepb.Tag,
	response *fenmarkv1.GetFeederResponse) {
	model := current.Model
	segments := map[string]*fenmarkv1.SegmentDetail{}
	for _, detail := range response.Segments {
		segments[detail.Id] = detail
	}
	isProvedDead := func(segment grid.SegmentIndex) bool {
		detail := segments[model.SegmentID(segment)]
		return detail.GetTagged() && detail.Dead && !detail.Unknown && !advisor.MayGainSupply(segment)
	}
	for _, tag := range tags {
		response.Tags = append(response.Tags, supervisor.DescribeTag(model, tag, advisor.IsLive, isProvedDead))
	}
}

func addFinishedPlans(
	model *grid.Model, finished []*statepb.Plan, mask supervisor.PlanMask, response *fenmarkv1.GetFeederResponse,
) {
	limit := len(response.Plans) + maxFinishedPlans
	for _, plan := range slices.Backward(finished) {
		// A later plan may still be listed as unfinished.
		if plan.Version <= response.Version && len(response.Plans) < limit {
			if described := mask.MaskPlan(supervisor.DescribePlan(model, plan)); described != nil {
				response.Plans = append(response.Plans, described)
			}
		}
	}
}
