package supervisor

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/supply"
)

// pageTokenFormat holds the model's digest, and the index of the page's first feeder.
const pageTokenFormat = "%016x-%d"

// meteredAdmission adds each check of a close by hand to cost.
type meteredAdmission struct {
	advice.Admission
	cost *int
}

func (m meteredAdmission) CheckManualClose(sw grid.SwitchIndex, assumedClosed, assumedOpen []grid.SwitchIndex) error {
	*m.cost += admissionCost
	return m.Admission.CheckManualClose(sw, assumedClosed, assumedOpen)
}

// OutageQuery is a ListOutagesRequest with the progress of AdvanceOutages, which describes a few feeders at a time.
// It then describes again those that the log has changed meanwhile, so each row is as of Response.Version or later.
type OutageQuery struct {
	Request *fenmarkv1.ListOutagesRequest
	// Once the query has ended, it has a Refusal, or a Response that lacks its rows until CompleteResponse.
	Response *fenmarkv1.ListOutagesResponse
	Refusal  *fenmarkv1.Refusal

	leader    *execute.Leader
	startedAt time.Duration
	// selected holds the segments of Request.Buses, and selectedFeeders its keys. With no buses, the list covers
	// feederCount feeders from firstFeeder on.
	selected        map[grid.FeederIndex][]grid.SegmentIndex
	selectedFeeders []grid.FeederIndex
	firstFeeder     grid.FeederIndex
	feederCount     int
	// parts has one element for each feeder so far, of which checkedCount have been checked for changes.
	parts                  []feederOutages
	rowCount, checkedCount int
}

// feederOutages is one feeder's part of a list, as of a sequence number of the Supervisor's tracker.
type feederOutages struct {
	feeder    grid.FeederIndex
	sequence  uint64
	rows      []outageRow
	incidents []*fenmarkv1.LateralIncident
	// cost is that of describing it, without the planner's and admission's.
	cost int
}

type outageRow struct {
	// order puts the dead segments before the possibly dead ones, each in ascending order.
	order int
	*fenmarkv1.DeadSegment
}

// ListOutages answers request in one call. Only the leader can.
func (s *Supervisor) ListOutages(
	now time.Duration, request *fenmarkv1.ListOutagesRequest,
) (*fenmarkv1.ListOutagesResponse, *fenmarkv1.Refusal) {
	query := &OutageQuery{Request: request}
	if s.AdvanceOutages(now, query, math.MaxInt); query.Refusal != nil {
		return nil, query.Refusal
	}
	query.CompleteResponse()
	return query.Response, nil
}

// AdvanceOutages works on query until it ends, which it reports, or until ReadCost has reached maxCost. Only the leader
// can.
func (s *Supervisor) AdvanceOutages(now time.Duration, query *OutageQuery, maxCost int) (hasEnded bool) {
	advisor := s.newLeaderAdvisor(now)
	if query.leader != s.Leader {
		*query = OutageQuery{Request: query.Request, leader: s.Leader, startedAt: now}
		if query.Refusal = query.selectFeeders(s.Committed.Model); query.Refusal != nil {
			return true
		}
	}
	pageSize := cmp.Or(int(query.Request.PageSize), math.MaxInt)
	for len(query.parts) < query.feederCount && query.rowCount < pageSize {
		if s.ReadCost >= maxCost {
			return false
		}
		for _, part := range s.describeOutageBatch(now, advisor, query, s.selectOutageBatch(query, pageSize, maxCost)) {
			if query.rowCount < pageSize {
				query.parts = append(query.parts, part)
				query.rowCount += len(part.rows) + len(part.incidents)
			}
		}
	}
	if query.Response == nil {
		query.Response = &fenmarkv1.ListOutagesResponse{Version: s.Committed.Version}
	}
	for ; query.checkedCount < len(query.parts); query.checkedCount++ {
		if part := &query.parts[query.checkedCount]; part.feeder == grid.None ||
			s.tracker.HasChanged(part.feeder, part.sequence) {
			if s.ReadCost >= maxCost {
				return false
			}
			*part = s.describeFeederOutages(now, s.buildExplainer(query.startedAt), advisor, query, part.feeder)
			s.ReadCost += part.cost
		}
	}
	if len(query.parts) < query.feederCount {
		next := query.getFeeder(len(query.parts))
		query.Response.NextPageToken = fmt.Sprintf(pageTokenFormat, s.Committed.ModelDigest(), next)
	}
	if query.selected == nil && query.Request.PageToken == "" {
		query.Response.LostSources = advisor.ListLostSources()
		s.ReadCost += rowsPerOutage * len(query.Response.LostSources)
	}
	return true
}

func (q *OutageQuery) selectFeeders(model *grid.Model) *fenmarkv1.Refusal {
	if token := q.Request.PageToken; token != "" {
		var digest uint64
		if _, err := fmt.Sscanf(token, pageTokenFormat, &digest, &q.firstFeeder); err != nil ||
			digest != model.GetDigest() || q.firstFeeder < 0 || int(q.firstFeeder) >= len(model.Feeders) {
			return refuseInvalid("page_token %.40q is not one of the network model in force; start from the first page", token)
		}
	}
	if q.feederCount = len(model.Feeders) - int(q.firstFeeder); len(q.Request.Buses) == 0 {
		return nil
	}
	q.selected = map[grid.FeederIndex][]grid.SegmentIndex{}
	for _, id := range q.Request.Buses {
		bus, refusal := findElement(model.BusByID, "bus", id)
		if refusal != nil {
			return refusal
		}
		segment := model.Buses[bus].Segment
		q.selected[model.Segments[segment].Feeder] = append(q.selected[model.Segments[segment].Feeder], segment)
	}
	q.selectedFeeders, q.feederCount = slices.Sorted(maps.Keys(q.selected)), len(q.selected)
	return nil
}

func (q *OutageQuery) getFeeder(index int) grid.FeederIndex {
	if q.selected != nil {
		return q.selectedFeeders[index]
	}
	return q.firstFeeder + grid.FeederIndex(index)
}

// describeFeederOutages changes nothing itself, so a worker may call it.
func (s *Supervisor) describeFeederOutages(
	now time.Duration, explain explainer, advisor *advice.Advisor, query *OutageQuery, feeder grid.FeederIndex,
) feederOutages {
	draft, part := s.Leader.Draft(), feederOutages{feeder: feeder, sequence: s.tracker.GetSequence()}
	segments := query.selected[feeder]
	if query.selected == nil {
		segments = append(advisor.SelectSegments(draft.IsDead, feeder), advisor.Supply.ListPossiblyDead(feeder)...)
		part.incidents = advisor.ListLateralIncidents(feeder)
		part.cost += len(draft.Model.Feeders[feeder].Segments)/segmentsPerCost + rowsPerOutage*len(part.incidents)
	}
	for _, segment := range slices.Compact(slices.Sorted(slices.Values(segments))) {
		if part.cost++; draft.IsDead(segment) {
			part.rows = append(part.rows, outageRow{int(segment), s.describeOutage(now, explain, advisor, segment)})
			part.cost += rowsPerOutage
		} else if advisor.Supply.GetSupply(segment).Supply == supply.Unknown {
			order := len(draft.Model.Segments) + int(segment)
			part.rows = append(part.rows, outageRow{order, describePossibleOutage(draft.Model, advisor, segment)})
			part.cost += possibleOutageCost
		}
	}
	return part
}

// CompleteResponse adds the rows to Response. It reads no mutable state, so any goroutine may call it.
func (q *OutageQuery) CompleteResponse() {
	rows, response := make([]outageRow, 0, q.rowCount), q.Response
	for _, part := range q.parts {
		rows, response.LateralIncidents = append(rows, part.rows...), append(response.LateralIncidents, part.incidents...)
	}
	slices.SortFunc(rows, func(a, b outageRow) int { return a.order - b.order })
	for _, row := range rows {
		response.Segments = append(response.Segments, row.DeadSegment)
	}
	slices.SortFunc(response.LateralIncidents, func(a,
		b *fenmarkv1.LateralIncident) int {
		return cmp.Compare(a.Id, b.Id)
	})
}
