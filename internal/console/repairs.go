package console

import (
	"cmp"
	"context"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/repair"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// ListRepairs implements the RPC.
func (s *Service) ListRepairs(ctx context.Context, _ *fenmarkv1.ListRepairsRequest) (*fenmarkv1.ListRepairsResponse, error) {
	return s.ranking.getValue(ctx, s.rankRepairs)
}

// rankRepairs ranks a copy of the state, so that it holds no lock meanwhile.
// It fails while the replica cannot prove its view.
func (s *Service) rankRepairs(ctx context.Context, _ *fenmarkv1.ListRepairsResponse) (*fenmarkv1.ListRepairsResponse, error) {
	settings, err := s.host.GetSettings(ctx)
	if err != nil {
		return nil, err
	}
	links, err := s.getLinks(ctx)
	if err != nil {
		return nil, err
	}
	var model *grid.Model
	var input repair.State
	var faults []*fenmarkv1.Repair
	response := &fenmarkv1.ListRepairsResponse{}
	s.recorder.ReadState(func(current *state.State) {
		model, response.Version, input = current.Model, current.Version, copyRepairState(current, links)
		for _, fault := range input.Faults {
			faults = append(faults, describeRepair(current, fault))
		}
	})
	if len(faults) == 0 {
		return response, nil
	}
	if s.rankedModel != model {
		s.rankedModel, s.ranker = model, repair.NewRanker(model)
	}
	input.LoadScale, input.ColdLoadFactor = settings.PeakScale, settings.ColdLoadFactor
	for i, entry := range s.ranker.RankFaults(input) {
		ranked := faults[entry.Fault]
		ranked.Rank, ranked.RestoredWeight, ranked.RestoredKw, ranked.RestoredCustomers = int32(i+1), entry.Weight, entry.KW, int32(entry.Customers)
		if entry.Partner >= 0 {
			ranked.PairedSegment = faults[entry.Partner].Segments[0]
		}
		response.Repairs = append(response.Repairs, ranked)
	}
	return response, nil
}

// copyRepairState returns the ranking's input, which does not refer to current.
func copyRepairState(current *state.State, links *linkSurvey) repair.State {
	model, advisor := current.Model, links.newAdvisor(current)
	faults := advisor.ListFaults()
	if len(faults) == 0 {
		return repair.State{}
	}
	slices.SortStableFunc(faults, func(a, b []grid.SegmentIndex) int {
		return cmp.Compare(current.Segment(a[0]).DeadSinceWallMs, current.Segment(b[0]).DeadSinceWallMs)
	})
	isClosed, isOperable, isBlocked := make([]bool, len(model.Switches)), make([]bool, len(model.Switches)), map[grid.SegmentIndex]bool{}
	for i := range model.Switches {
		isClosed[i], isOperable[i] = current.IsClosed(grid.SwitchIndex(i)), advisor.IsOperable(grid.SwitchIndex(i))
	}
	for _, segment := range current.DeadSegments() {
		isBlocked[segment] = current.IsSegmentTagged(segment) || current.Segment(segment).Held
	}
	for _, segment := range slices.Concat(faults...) {
		delete(isBlocked, segment) // Its tag is released after the repair.
	}
	return repair.State{
		Faults:     faults,
		IsClosed:   func(sw grid.SwitchIndex) bool { return isClosed[sw] },
		IsOperable: func(sw grid.SwitchIndex) bool { return isOperable[sw] },
		IsTagged:   func(segment grid.SegmentIndex) bool { return isBlocked[segment] },
	}
}

func describeRepair(current *state.State, fault []grid.SegmentIndex) *fenmarkv1.Repair {
	model, record := current.Model, current.Segment(fault[0])
	described := &fenmarkv1.Repair{Feeder: supervisor.GetFeederID(model, model.Segments[fault[0]].Feeder), Incident: record.Incident, SinceUnixMs: record.DeadSinceWallMs}
	for _, segment := range fault {
		described.Segments = append(described.Segments, model.SegmentID(segment))
	}
	return described
}
