package supervisor

import (
	"math"
	"slices"
	"strings"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/supply"
	"fenmark.example/fenmark/internal/switchio"
)

// ConditionNames holds the API's keyword for each fault condition but CONDITION_NONE.
var ConditionNames = map[statepb.Condition]string{
	statepb.Condition_CONDITION_SUSPECT:  "suspect",
	statepb.Condition_CONDITION_DOUBTFUL: "doubtful",
	statepb.Condition_CONDITION_FAULTED:  "faulted",
	statepb.Condition_CONDITION_REPAIRED: "repaired",
}

// GetFeederID returns the id of feeder, or "" for grid.None.
func GetFeederID(model *grid.Model, feeder grid.FeederIndex) string {
	if feeder == grid.None {
		return ""
	}
	return model.Feeders[feeder].ID
}

// DescribeFeeder returns the segments, switches and loading of one feeder, without
// its tags and finished plans. Its cost is proportional to the sources involved.
func (s *Supervisor) DescribeFeeder(now time.Duration, id string) (*fenmarkv1.GetFeederResponse, *fenmarkv1.Refusal) {
	committed, model := s.Committed, s.Committed.Model
	index, refusal := findElement(model.FeederByID, "feeder", id)
	if refusal != nil {
		return nil, refusal
	}
	feeder := &model.Feeders[index]
	source := &model.Sources[feeder.Source]
	response := &fenmarkv1.GetFeederResponse{
		Version: committed.Version, Feeder: id, Substation: model.Substations[source.Substation].ID, FromLeader: s.Leader != nil,
		Mode: fenmarkv1.Mode(committed.FeederMode(index)), OwnMode: fenmarkv1.Mode(max(1, committed.Feeder(index).Mode)),
		ReturnRequested: committed.Feeder(index).ReturnRequested,
	}
	segments, switches := slices.Concat([]grid.SegmentIndex{source.Segment}, feeder.Segments), []grid.SwitchIndex{feeder.Breaker}
	// A normally open breaker heads no segment.
	segments = appendUnique(segments, model.Switches[feeder.Breaker].Across(source.Segment))
	for _, segment := range feeder.Segments {
		for _, sw := range model.Segments[segment].Switches {
			switches = appendUnique(switches, sw)
			segments = appendUnique(segments, model.Switches[sw].Across(segment))
		}
	}
	advisor, feeders := s.newAdvisor(now, committed), []grid.FeederIndex{index}
	if s.Leader != nil {
		advisor.Admission = meteredAdmission{s.Leader.Handler, &s.ReadCost}
	}
	for _, segment := range segments {
		supplier := s.findSupplier(segment)
		if supplier != grid.None {
			feeders = appendUnique(feeders, supplier)
		}
		described := s.describeSegment(now, advisor, segment)
		described.Supplier = GetFeederID(model, supplier)
		response.Segments = append(response.Segments, described)
	}
	var planIDs []uint64
	for _, sw := range switches {
		described := s.describeSwitchDetail(now, sw)
		if described.Held {
			described.ReleaseAction = advisor.AdviseOnHeldSwitch(sw)
		}
		response.Switches = append(response.Switches, described)
		if plan, _ := committed.FindStep(sw); plan != nil {
			planIDs = appendUnique(planIDs, plan.Id)
		}
	}
	for _, segment := range feeder.Segments {
		for _, planID := range committed.PlansServing(segment) {
			planIDs = appendUnique(planIDs, planID)
		}
	}
	slices.Sort(planIDs)
	for _, planID := range planIDs {
		response.Plans = append(response.Plans, s.describePlan(advisor, committed.ActivePlan(planID)))
	}
	s.ReadCost += rowsPerFeederSegment * len(segments)
	response.Loadings = s.describeLoadings(now, feeders)
	return response, nil
}

func appendUnique[T comparable](values []T, value T) []T {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}

// findSupplier returns the feeder that supplies segment now, or grid.None.
func (s *Supervisor) findSupplier(segment grid.SegmentIndex) grid.FeederIndex {
	if component := s.tools[0].Walker.WalkClosed(s.Committed.IsClosed, segment); component.IsSupplied() && !s.Committed.IsDead(segment) {
		return s.Committed.Model.Switches[component.Breakers[0]].Heads
	}
	return grid.None
}

func (s *Supervisor) isProved(now time.Duration, sw grid.SwitchIndex) bool {
	sampledAfter, datedFrom := s.Links.DateSample(sw)
	return s.isFresh(now, sampledAfter, datedFrom)
}

func (s *Supervisor) describeSegment(now time.Duration, advisor *advice.Advisor, index grid.SegmentIndex) *fenmarkv1.SegmentDetail {
	model := s.Committed.Model
	segment, record := &model.Segments[index], s.Committed.Segment(index)
	described := &fenmarkv1.SegmentDetail{
		Id: model.SegmentID(index), Feeder: GetFeederID(model, segment.Feeder), Customers: int32(segment.Customers), Kw: segment.KW,
		Dead: record.Dead, Condition: ConditionNames[record.Condition], Held: record.Held,
		Incident: state.GetIncident(record), OrderId: s.Committed.FindSegmentOrder(index).GetId(),
		Tagged: s.Committed.IsSegmentTagged(index), Unknown: !s.hasMatchingReading(now, advisor, index, record.Dead),
	}
	if described.Tagged && record.Dead {
		described.Unknown = !s.isProvedDead(now, advisor, index)
	}
	if described.Supply = advisor.Supply.GetSupply(index).Supply; described.Supply == supply.Unknown && !record.Dead {
		reason := advisor.ExplainUnknown(index)
		described.Unknown, described.Cause, described.Detail, described.NextAction = true, reason.Cause, reason.Detail,
			reason.NextAction
	}
	if record.Dead {
		reason := s.explainSegment(s.buildExplainer(now), advisor, index)
		described.DeadSinceUnixMs, described.NextAction = state.GetInterruptionStartMS(record), reason.NextAction
		described.Cause, described.Detail, described.RejectedTies = reason.Cause, reason.Detail, reason.RejectedTies
		described.FaultSegments = advisor.ListIDs(advisor.FindFault(index))
		described.NeedsFinding = advisor.NeedsFinding(index)
		if advisor.HasUnsensedSupply(index) {
			described.Detail = strings.TrimSuffix("it "+advice.UnsensedSupplyWarning+"; "+described.Detail, "; ")
		}
	}
	return described
}

func (s *Supervisor) describeSwitchDetail(now time.Duration, sw grid.SwitchIndex) *fenmarkv1.SwitchDetail {
	model := s.Committed.Model
	device, record, link := &model.Switches[sw], s.Committed.Switch(sw), s.Links.Link(sw)
	described := &fenmarkv1.SwitchDetail{
		State: s.DescribeSwitch(now, sw), Kind: device.Kind.String(), Remote: device.Remote,
		FromSegment: model.SegmentID(device.Segments[grid.From]), ToSegment: model.SegmentID(device.Segments[grid.To]),
		InDoubt: s.Committed.IsInDoubt(sw), Tripped: record.Tripped, Held: record.Held, StatusAgeMs: -1,
		OrderId: s.Committed.FindSwitchOrder(sw).GetId(),
	}
	if !link.IsHeard() {
		return described
	}
	described.StatusAgeMs = int32(min((now - link.ReceivedAt).Milliseconds(), math.MaxInt32))
	described.FromLive, described.ToLive, described.CurrentA = link.Status.Live[grid.From], link.Status.Live[grid.To], int32(link.Status.CurrentA)
	for _, event := range slices.Backward(s.Committed.Observation(sw).Events) {
		if event.Passage != switchio.NoPassage && link.Status.Live != [2]bool{true, true} {
			described.PassageToward = map[switchio.Direction]string{switchio.Forward: described.ToSegment, switchio.Reverse: described.FromSegment}[event.Passage]
		}
		if described.PassageToward != "" || event.Live == [2]bool{true, true} && event.Closed {
			break
		}
	}
	return described
}

func (s *Supervisor) describeLoadings(now time.Duration, feeders []grid.FeederIndex) []*fenmarkv1.FeederLoading {
	model := s.Committed.Model
	loadings := make([]*fenmarkv1.FeederLoading, len(feeders))
	var sources []grid.SourceIndex
	for i, index := range feeders {
		feeder := &model.Feeders[index]
		loadings[i] = &fenmarkv1.FeederLoading{Feeder: feeder.ID, PresentKva: -1, ReservedKva: -1}
		if source := &model.Sources[feeder.Source]; s.isProved(now, feeder.Breaker) {
			loadings[i].PresentKva = math.Sqrt(3) * source.KV * source.VoltagePU * float64(s.Links.Link(feeder.Breaker).Status.CurrentA)
		}
		if !math.IsInf(feeder.RatingKVA, 1) {
			loadings[i].LimitKva = feeder.RatingKVA
		}
		sources = appendUnique(sources, feeder.Source)
	}
	if s.Leader == nil {
		return loadings
	}
	for _, source := range sources {
		loads, err := s.projectLoads(now, source, feeders)
		if err != nil {
			continue // The reserved load stays unknown.
		}
		for i, index := range feeders {
			if model.Feeders[index].Source == source {
				loadings[i].ReservedKva = 0
			}
		}
		for _, load := range loads {
			if i := slices.Index(feeders, load.Feeder); i >= 0 {
				loadings[i].ReservedKva = load.KVA
			}
		}
	}
	return loadings
}
