package console

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/repair"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// ListRepairs implements the RPC.
func (s *Service) ListRepairs(ctx context.Context, _ *fenmarkv1.ListRepairsRequest) (*fenmarkv1.ListRepairsResponse, error) {
	if err := s.checkServing(ctx); err != nil {
		return nil, err
	}
	return s.getRanking(ctx)
}

// rankingInput is all that a ranking depends on. It does not refer to the state.
type rankingInput struct {
	faults                          [][]grid.SegmentIndex
	incidents                       []uint64
	isClosed, isOperable            []bool
	obstacles                       repairObstacles
	restrictedFeeders               map[grid.FeederIndex]bool
	needsLineTest                   map[grid.SegmentIndex]bool
	deadSinceMS                     map[grid.SegmentIndex]int64
	measuredScales, heldColdFactors map[grid.SegmentIndex]float64
	loadScale                       float64
}

// ranking is the answer for the state at readAt. Its repairs are in the order of the faults until rankRepairs has sorted them.
type ranking struct {
	response *fenmarkv1.ListRepairsResponse
	model    *grid.Model
	input    rankingInput
	readAt   time.Time
}

// getRanking refuses a ranking that is older than maxResultAge, unless its input is still the same.
func (s *Service) getRanking(ctx context.Context) (*fenmarkv1.ListRepairsResponse, error) {
	askedAt := time.Now()
	cached, err := s.ranking.getValue(ctx, s.rankRepairs)
	if err != nil || askedAt.Sub(cached.readAt) <= maxResultAge {
		return cached.response, err
	}
	present, err := s.readRankingInput(ctx)
	if err != nil {
		return nil, err
	}
	if present.model != cached.model || !reflect.DeepEqual(present.input, cached.input) {
		return nil, s.buildRefusal(fenmarkv1.Refusal_CODE_STALE, "this replica's ranking is over %v old, and the next is not ready", maxResultAge)
	}
	return cached.response, nil
}

// readRankingInput fails while the replica cannot prove its view.
func (s *Service) readRankingInput(ctx context.Context) (ranking, error) {
	result := ranking{response: &fenmarkv1.ListRepairsResponse{}, readAt: time.Now()}
	settings, err := s.host.GetSettings(ctx)
	if err != nil {
		return ranking{}, err
	}
	links, err := s.getLinks(ctx)
	if err != nil {
		return ranking{}, err
	}
	// Without the leader's answers, the ranking takes no segment to need a line test.
	optional, cancel := context.WithTimeout(ctx, optionalInputTimeout)
	defer cancel()
	answers, _ := s.answers.getValue(optional, s.queryLeader)
	s.recorder.ReadState(func(current *state.State) {
		result.model, result.response.Version, result.input = current.Model, current.Version, copyRepairState(current, links, answers)
		for _, fault := range result.input.faults {
			result.response.Repairs = append(result.response.Repairs, describeRepair(current, fault))
		}
	})
	result.input.loadScale = settings.PeakScale
	return result, nil
}

// rankRepairs ranks a copy of the state, so that it holds no lock meanwhile.
func (s *Service) rankRepairs(ctx context.Context, _ ranking) (ranking, error) {
	result, err := s.readRankingInput(ctx)
	if err != nil || len(result.input.faults) == 0 {
		return result, err
	}
	if s.rankedModel != result.model {
		s.rankedModel, s.ranker = result.model, repair.NewRanker(result.model)
	}
	faults := result.response.Repairs
	result.response.Repairs = nil
	for i, entry := range s.ranker.RankFaults(result.input.buildState(s.host.Settings, s.recorder.ReadClock())) {
		ranked := faults[entry.Fault]
		ranked.Rank, ranked.RestoredWeight, ranked.RestoredKw, ranked.RestoredCustomers = int32(i+1), entry.Weight, entry.KW, int32(entry.Customers)
		result.input.describeWaiting(result.model, entry, ranked)
		if entry.Partner >= 0 {
			ranked.PairedSegment = faults[entry.Partner].Segments[0]
		}
		result.response.Repairs = append(result.response.Repairs, ranked)
	}
	return result, nil
}

func copyRepairState(current *state.State, links *linkSurvey, answers leaderAnswers) rankingInput {
	model, advisor := current.Model, links.newAdvisor(current)
	faults := advisor.ListFaults()
	if len(faults) == 0 {
		return rankingInput{}
	}
	slices.SortStableFunc(faults, func(a, b []grid.SegmentIndex) int {
		return cmp.Compare(state.GetOutageStartMS(current.Segment(a[0])), state.GetOutageStartMS(current.Segment(b[0])))
	})
	input := rankingInput{
		faults: faults, isClosed: make([]bool, len(model.Switches)), isOperable: make([]bool, len(model.Switches)),
		obstacles: findRepairObstacles(current, advisor), restrictedFeeders: map[grid.FeederIndex]bool{},
		needsLineTest: map[grid.SegmentIndex]bool{}, deadSinceMS: map[grid.SegmentIndex]int64{},
		measuredScales: map[grid.SegmentIndex]float64{}, heldColdFactors: map[grid.SegmentIndex]float64{},
	}
	for feeder := range grid.FeederIndex(len(model.Feeders)) {
		if current.FeederMode(feeder) != state.Automatic {
			input.restrictedFeeders[feeder] = true
		}
	}
	for _, segment := range current.DeadSegments() {
		input.incidents = append(input.incidents, current.Segment(segment).Incident)
		input.deadSinceMS[segment] = state.GetOutageStartMS(current.Segment(segment))
		cause := answers[buildLeaderQuery(current, segment, advisor.ExplainSegment(segment))].reason.Cause
		input.needsLineTest[segment] = advice.NeedsLineTest(cause)
		if cause == advice.CauseOrder && !current.IsUnderOrder(segment) {
			input.obstacles.addReservation(current, segment)
		}
	}
	for i := range model.Switches {
		sw := grid.SwitchIndex(i)
		input.isClosed[i] = current.IsClosed(sw) && input.obstacles.ofSwitches[sw].Cause != advice.CauseSourceLost
		input.isOperable[i] = advisor.IsOperable(sw) && input.obstacles.ofSwitches[sw].Cause == ""
	}
	for segment := range grid.SegmentIndex(len(model.Segments)) {
		if record := current.Segment(segment); record.MeasuredScale > 0 || len(record.ColdLoads) > 0 {
			input.measuredScales[segment], input.heldColdFactors[segment] = record.MeasuredScale, term.GetHeldColdFactor(record, term.FromMS(current.GetEntryTimeMS()))
		}
	}
	return input
}

// buildState assumes that each repair is done at now.
func (input rankingInput) buildState(settings supervisor.Settings, now time.Time) repair.State {
	coldFactors, closeDelay := maps.Clone(input.heldColdFactors), settings.CloseTime
	closeDelay += fieldlink.GetStartTimeout(settings.GetMaxLifetimeExtension())
	for segment, sinceMS := range input.deadSinceMS {
		coldFactors[segment] = max(coldFactors[segment], settings.ColdLoad.GetFactor(now.Sub(time.UnixMilli(sinceMS))+closeDelay))
	}
	actual := repair.State{
		Faults: input.faults, LoadScale: input.loadScale, MeasuredScales: input.measuredScales, NeedsLineTest: input.needsLineTest,
		ColdFactors: coldFactors, TransferColdFactor: settings.ColdLoad.GetFactor(closeDelay + term.BlockedTimeout),
		IsClosed:   func(sw grid.SwitchIndex) bool { return input.isClosed[sw] },
		IsOperable: func(sw grid.SwitchIndex) bool { return input.isOperable[sw] },
		IsTagged:   func(segment grid.SegmentIndex) bool { return input.obstacles.ofSegments[segment].Cause != "" },

		RestrictedFeeders: input.restrictedFeeders,
	}
	actual.Unobstructed = input.obstacles.removeObstacles(actual)
	return actual
}

func describeRepair(current *state.State, fault []grid.SegmentIndex) *fenmarkv1.Repair {
	model, record := current.Model, current.Segment(fault[0])
	described := &fenmarkv1.Repair{Feeder: supervisor.GetFeederID(model, model.Segments[fault[0]].Feeder), Incident: record.Incident, SinceUnixMs: state.GetInterruptionStartMS(record)}
	for _, segment := range fault {
		described.Segments = append(described.Segments, model.SegmentID(segment))
	}
	return described
}
