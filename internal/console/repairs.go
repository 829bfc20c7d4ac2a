package console

import (
	"context"
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/repair"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// ListRepairs implements the RPC.
func (s *Service) ListRepairs(ctx context.Context,
	request *fenmarkv1.ListRepairsRequest) (*fenmarkv1.ListRepairsResponse, error) {
	if err := s.checkServing(ctx); err != nil {
		return nil, err
	}
	getList := s.getRanking
	if request.Limit > 0 {
		getList = s.getRankingAtOnce
	}
	whole, err := getList(ctx)
	if err != nil {
		return nil, err
	}
	response := &fenmarkv1.ListRepairsResponse{
		Version: whole.Version, Repairs: supervisor.SelectPage(whole.Repairs, request.Offset, request.Limit),
		TotalCount: int32(len(whole.Repairs)), Provisional: whole.Provisional, RankingAgeMs: whole.RankingAgeMs,
	}
	return response, s.host.BeginList(ctx, len(response.Repairs))
}

// pageRankingTimeout is how long a page waits for a ranking.
const pageRankingTimeout = 250 * time.Millisecond

// getRankingAtOnce returns a provisional list where getRanking would wait or refuse.
func (s *Service) getRankingAtOnce(ctx context.Context) (*fenmarkv1.ListRepairsResponse, error) {
	brief, cancel := context.WithTimeout(ctx, s.ranking.limitWait(pageRankingTimeout))
	defer cancel()
	if response, err := s.getRanking(brief); err == nil {
		return response, nil
	}
	return s.provisionalRanking.getValue(ctx, refreshInterval,
		func(ctx context.Context) (*fenmarkv1.ListRepairsResponse, error) {
			present, err := s.readRankingSource(ctx)
			if err != nil {
				return nil, err
			}
			return buildProvisionalList(present, s.ranking.getLastValue()), nil
		})
}

// buildProvisionalList returns the faults of present in the order of earlier, which may be empty. Those that it lacks
// come first, by the customers on their segments, which comes within 2% of a ranking (journal/repair-order.md).
func buildProvisionalList(present, earlier ranking) *fenmarkv1.ListRepairsResponse {
	model := present.source.model
	list := &fenmarkv1.ListRepairsResponse{Version: present.response.Version, Provisional: true, RankingAgeMs: -1}
	ranked := map[string]*fenmarkv1.Repair{}
	if earlier.source.model == model {
		list.RankingAgeMs = present.readAt.Sub(earlier.readAt).Milliseconds()
		for _, repair := range earlier.response.Repairs {
			ranked[repair.Segments[0]] = repair
		}
	}
	customerCounts := map[*fenmarkv1.Repair]int{}
	for _, facts := range present.source.feeders {
		for _, fault := range facts.faults {
			row := fault.describeRepair(model)
			if old := ranked[row.Segments[0]]; old != nil && old.Incident == row.Incident &&
				slices.Equal(old.Segments, row.Segments) {
				row = old
			}
			for _, segment := range fault.segments {
				customerCounts[row] += model.Segments[segment].Customers
			}
			list.Repairs = append(list.Repairs, row)
		}
	}
	slices.SortStableFunc(list.Repairs, func(a, b *fenmarkv1.Repair) int {
		if a.Rank != b.Rank {
			return int(a.Rank - b.Rank)
		}
		return customerCounts[b] - customerCounts[a]
	})
	return list
}

// rankingSource is all that a ranking depends on. It does not refer to the state.
type rankingSource struct {
	model     *grid.Model
	feeders   []*repairFacts
	loadScale float64
	// allowancesKW is as in repair.State.
	allowancesKW map[grid.SourceIndex]float64
	// logTime decides which cold loads have ended.
	logTime time.Duration
}

// ranking is the answer for the state at readAt.
type ranking struct {
	response *fenmarkv1.ListRepairsResponse
	source   rankingSource
	// readAt is a result of readRankingClock.
	readAt time.Time
}

// readRankingClock also counts the suspends of the machine, which a ranking would otherwise outlast as current.
func (s *Service) readRankingClock() time.Time {
	if s.host.GetSuspendedTime == nil {
		return time.Now()
	}
	return time.Now().Add(s.host.GetSuspendedTime())
}

// getRanking refuses a ranking that is older than maxResultAge, unless its source is still the same.
func (s *Service) getRanking(ctx context.Context) (*fenmarkv1.ListRepairsResponse, error) {
	askedAt := s.readRankingClock()
	cached, err := s.ranking.getValue(ctx, s.rankRepairs)
	if err != nil || askedAt.Sub(cached.readAt) <= maxResultAge {
		return cached.response, err
	}
	present, err := s.readRankingSource(ctx)
	if err != nil {
		return nil, err
	}
	if !present.source.isSameAs(cached.source) {
		return nil, s.buildRefusal(fenmarkv1.Refusal_CODE_STALE, "this replica's ranking is over %v old, and the next is not ready", maxResultAge)
	}
	return cached.response, nil
}

func (source rankingSource) isSameAs(earlier rankingSource) bool {
	return source.model == earlier.model && source.loadScale == earlier.loadScale &&
		maps.Equal(source.allowancesKW, earlier.allowancesKW) &&
		slices.EqualFunc(source.feeders, earlier.feeders, func(a, b *repairFacts) bool {
			return reflect.DeepEqual(a, b) && !slices.ContainsFunc(a.loads, func(record *statepb.Segment) bool {
				return term.GetHeldColdFactor(record, source.logTime) != term.GetHeldColdFactor(record, earlier.logTime)
			})
		})
}

// readRankingSource returns a ranking with no repairs. It fails while the replica cannot prove its view.
func (s *Service) readRankingSource(ctx context.Context) (ranking, error) {
	result := ranking{response: &fenmarkv1.ListRepairsResponse{}, readAt: s.readRankingClock()}
	settings, err := s.host.GetSettings(ctx)
	if err != nil {
		return ranking{}, err
	}
	input, err := s.readSurveyInput(ctx)
	if err != nil {
		return ranking{}, err
	}
	// Without the leader's answers, the ranking takes no segment to need a line test.
	optional, cancel := context.WithTimeout(ctx, optionalInputTimeout)
	defer cancel()
	input.answers, _ = s.answers.getValue(optional, s.queryLeader)
	s.readFeeders(input, func(current *state.State, parts []*feederSurvey) {
		result.response.Version, result.source = current.Version, newRankingSource(current, parts, settings.PeakScale)
	})
	return result, nil
}

func newRankingSource(current *state.State, parts []*feederSurvey, loadScale float64) rankingSource {
	source := rankingSource{model: current.Model, loadScale: loadScale, logTime: term.FromMS(current.GetEntryTimeMS())}
	source.allowancesKW = map[grid.SourceIndex]float64{}
	for index := grid.SourceIndex(grid.None); int(index) < len(current.Model.Sources); index++ {
		if kw := current.GetAllowanceKW(index); !math.IsInf(kw, 1) {
			source.allowancesKW[index] = kw
		}
	}
	for _, part := range parts {
		source.feeders = append(source.feeders, part.repairs)
	}
	return source
}

// rankRepairs ranks a copy of the state, so that it holds no lock meanwhile.
func (s *Service) rankRepairs(ctx context.Context, _ ranking) (ranking, error) {
	result, err := s.readRankingSource(ctx)
	if err != nil || !slices.ContainsFunc(result.source.feeders, func(f *repairFacts) bool { return len(f.faults) > 0 }) {
		return result, err
	}
	if model := result.source.model; s.rankedModel != model {
		s.rankedModel, s.ranker = model, repair.NewRanker(model)
	}
	result.response.Repairs = result.source.listRepairs(s.ranker, s.host.Settings, s.recorder.ReadClock())
	return result, nil
}

// listRepairs ranks the faults of source, as if each were repaired at now.
func (source rankingSource) listRepairs(
	ranker *repair.Ranker, settings supervisor.Settings, now time.Time,
) (repairs []*fenmarkv1.Repair) {
	model, input := source.model, source.combineFeeders()
	for i, entry := range ranker.RankFaults(input.buildState(settings, now)) {
		ranked := input.faults[entry.Fault].describeRepair(model)
		ranked.Rank, ranked.RestoredWeight, ranked.RestoredKw, ranked.RestoredCustomers = int32(i+1), entry.Weight, entry.KW, int32(entry.Customers)
		input.describeWaiting(model, entry, ranked)
		if entry.Partner >= 0 {
			ranked.PairedSegment = model.SegmentID(input.faults[entry.Partner].segments[0])
		}
		repairs = append(repairs, ranked)
	}
	return repairs
}
