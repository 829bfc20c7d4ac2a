package supervisor

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

const (
	// maxQueryIDs limits each list of ids in a read.
	maxQueryIDs = 120_000
	// maxWriteBytes limits the protobuf encoding of a write. The longest forecast has 200,000 bytes.
	maxWriteBytes = 512 << 10
	// maxTagReasonBytes limits the reasons of all tags together, which every snapshot and every whole list holds.
	maxTagReasonBytes = 16 << 20
	// rowsPerOutage is the cost of explaining a dead segment, relative to that of describing a switch.
	rowsPerOutage = 16
	// The other costs of reads, in the same unit. Examining a feeder costs 1 for each segmentsPerCost of its segments.
	explanationCost, admissionCost, possibleOutageCost = 500, 60, 3
	segmentsPerCost, rowsPerFeederSegment              = 4, 6
	projectionCostPerFeeder                            = 50
)

// CheckSize refuses a request that exceeds a limit on its counts or its length. It reads no state.
func CheckSize(request proto.Message) *fenmarkv1.Refusal {
	var refusal *fenmarkv1.Refusal
	switch r := request.(type) {
	case *fenmarkv1.GetSwitchStatesRequest:
		refusal = cmp.Or(checkIDCount("switches", len(r.Switches), maxQueryIDs), checkIDCount("feeders", len(r.Feeders), maxQueryIDs))
	case *fenmarkv1.ListOutagesRequest:
		if refusal = checkIDCount("buses", len(r.Buses), maxQueryIDs); len(r.Buses) > 0 &&
			(r.PageSize > 0 || r.PageToken != "") {
			refusal = refuseInvalid("set either buses, or page_size and page_token")
		}
	case *fenmarkv1.ListTagsRequest:
		refusal = checkIDCount("ids", len(r.Ids), maxQueryIDs)
	case *fenmarkv1.ReportRepairRequest:
		refusal = checkIDCount("more_buses", len(r.MoreBuses), maxRepairedBuses)
	case *fenmarkv1.SetForecastRequest:
		if count := len(r.Profile); count == 0 || count > maxForecastSteps {
			refusal = refuseInvalid("profile has %d steps; expected 1 to %d", count, maxForecastSteps)
		}
	}
	if _, isWrite := request.(WriteRequest); isWrite && refusal == nil {
		if size := proto.Size(request); size > maxWriteBytes {
			return refuseInvalid("the write has %d bytes in protobuf; expected at most %d", size, maxWriteBytes)
		}
	}
	return refusal
}

func checkIDCount(field string, count, limit int) *fenmarkv1.Refusal {
	if count > limit {
		return refuseInvalid("%s has %d ids; expected at most %d", field, count, limit)
	}
	return nil
}

// RemoveRepeatedIDs keeps the first occurrence of each id of a read, so that the model bounds its cost and its answer.
func RemoveRepeatedIDs(request proto.Message) {
	switch r := request.(type) {
	case *fenmarkv1.GetSwitchStatesRequest:
		r.Switches, r.Feeders = listDistinct(r.Switches), listDistinct(r.Feeders)
	case *fenmarkv1.ListOutagesRequest:
		r.Buses = listDistinct(r.Buses)
	case *fenmarkv1.ListTagsRequest:
		slices.Sort(r.Ids)
		r.Ids = slices.Compact(r.Ids)
	}
}

func listDistinct(ids []string) (distinct []string) {
	isListed := map[string]bool{}
	for _, id := range ids {
		if !isListed[id] {
			isListed[id], distinct = true, append(distinct, id)
		}
	}
	return distinct
}

// EstimateRowCount returns the approximate cost of a read, in rows that take about a microsecond each.
func (s *Supervisor) EstimateRowCount(request proto.Message) int {
	committed, model := s.Committed, s.Committed.Model
	switch r := request.(type) {
	case *fenmarkv1.GetSwitchStatesRequest:
		return CountSwitchRows(model, r)
	case *fenmarkv1.ListPlansRequest:
		return len(committed.FinishedPlans(r.AfterVersion)) + committed.CountActivePlans()
	case *fenmarkv1.ListTagsRequest:
		return cmp.Or(len(r.Ids), committed.TagCount())
	case *fenmarkv1.ListOutagesRequest:
		if len(r.Buses) > 0 {
			return rowsPerOutage * len(r.Buses)
		}
		return rowsPerOutage*(committed.CountDeadSegments()+committed.CountCandidates()) + len(model.Feeders)
	case *fenmarkv1.GetSettingsRequest:
		return len(committed.Policy().Forecast)
	case *fenmarkv1.ListOrdersRequest:
		return s.countOrderRows(r)
	}
	return 0
}
