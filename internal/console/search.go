package console

import (
	"context"
	"slices"
	"strconv"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor"
)

const maxMatches = 20

// searchKey is an element's id in lower case, and its index in the model.
type searchKey struct {
	text  string
	index int32
}

// searchIndex holds the sorted keys of each kind of element.
type searchIndex struct {
	model                                 *grid.Model
	substations, feeders, switches, buses []searchKey
}

func sortKeys[Index ~int32](byID map[string]Index) []searchKey {
	keys := make([]searchKey, 0, len(byID))
	for id, index := range byID {
		keys = append(keys, searchKey{strings.ToLower(id), int32(index)})
	}
	slices.SortFunc(keys, func(a, b searchKey) int { return strings.Compare(a.text, b.text) })
	return keys
}

// getSearchIndex builds the index at the first search of a model.
func (s *Service) getSearchIndex() *searchIndex {
	model := s.getModel()
	s.searchMutex.Lock()
	defer s.searchMutex.Unlock()
	if s.searchIndex == nil || s.searchIndex.model != model {
		s.searchIndex = &searchIndex{model, sortKeys(model.SubstationByID), sortKeys(model.FeederByID),
			sortKeys(model.SwitchByID), sortKeys(model.BusByID)}
	}
	return s.searchIndex
}

// Search implements the RPC.
func (s *Service) Search(ctx context.Context, request *fenmarkv1.SearchRequest) (*fenmarkv1.SearchResponse, error) {
	type match = fenmarkv1.SearchResponse_Match
	prefix, response := strings.ToLower(strings.TrimSpace(request.Query)), &fenmarkv1.SearchResponse{}
	if prefix == "" {
		return response, nil
	}
	if incident, err := strconv.ParseUint(prefix, 10, 64); err == nil {
		feeder, err := s.findIncidentFeeder(ctx, incident)
		if err != nil {
			return nil, err
		}
		if feeder != "" {
			response.Matches = append(response.Matches, &match{Kind: "incident", Id: prefix, Feeder: feeder})
		}
	}
	addMatches := func(keys []searchKey, describe func(index int32) *match) {
		first, _ := slices.BinarySearchFunc(keys, prefix, func(key searchKey, target string) int { return strings.Compare(key.text, target) })
		for _, key := range keys[first:] {
			if len(response.Matches) == maxMatches || !strings.HasPrefix(key.text, prefix) {
				break
			}
			response.Matches = append(response.Matches, describe(key.index))
		}
	}
	index := s.getSearchIndex()
	model := index.model
	addMatches(index.substations, func(i int32) *match {
		return &match{Kind: "substation", Id: model.Substations[i].ID, Substation: model.Substations[i].ID}
	})
	addMatches(index.feeders, func(i int32) *match {
		return &match{Kind: "feeder", Id: model.Feeders[i].ID, Feeder: model.Feeders[i].ID}
	})
	addMatches(index.switches, func(i int32) *match {
		return &match{Kind: "switch", Id: model.Switches[i].ID, Feeder: supervisor.GetFeederID(model, model.Switches[i].Feeder)}
	})
	addMatches(index.buses, func(i int32) *match {
		segment := model.Buses[i].Segment
		found := &match{Kind: "bus", Id: model.Buses[i].ID, Segment: model.SegmentID(segment), Feeder: supervisor.GetFeederID(model, model.Segments[segment].Feeder)}
		if source := model.Segments[segment].Source; source != grid.None {
			found.Substation = model.Substations[model.Sources[source].Substation].ID
		}
		return found
	})
	return response, nil
}
