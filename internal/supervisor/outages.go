package supervisor

import (
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/supply"
)

func (s *Supervisor) newAdvisor(now time.Duration, current *state.State) *advice.Advisor {
	advisor := advice.New(current, s.tools[0].Walker, func(sw grid.SwitchIndex) bool { return s.isSilent(now, sw) })
	advisor.IsRevoked = s.config.IsRevoked
	advisor.HasEmptyBattery = func(sw grid.SwitchIndex) bool {
		remaining, isKnown := s.Links.Link(sw).GetBatteryRemaining(now)
		return isKnown && remaining == 0
	}
	return advisor
}

// newLeaderAdvisor returns the Advisor of the leader's whole log.
func (s *Supervisor) newLeaderAdvisor(now time.Duration) *advice.Advisor {
	advisor := s.newAdvisor(now, s.Leader.Draft())
	advisor.Admission = s.Leader.Handler
	return advisor
}

// isSilent reports that operators are shown the controller of sw as silent.
func (s *Supervisor) isSilent(now time.Duration, sw grid.SwitchIndex) bool {
	uplinkAge, downlinkAge := s.GetLinkAges(now, sw)
	return advice.IsSilent(uplinkAge, downlinkAge, s.GetHeartbeat(sw))
}

// explainSegment returns why a dead segment is dead. On a follower, Cause may be empty.
// It reuses the planner's explanation if that was valid at the time validAt.
func (s *Supervisor) explainSegment(validAt time.Duration, advisor *advice.Advisor, segment grid.SegmentIndex) advice.Reason {
	reason := advisor.ExplainSegment(segment)
	if reason.NeedsLeader && s.Leader != nil && s.Leader.Draft().IsDead(segment) {
		planned, isCached := s.Leader.FindExplanation(segment, validAt)
		if !isCached {
			planned = s.Leader.Explain(segment)
		}
		reason = advisor.CompleteReason(segment, reason, planned)
	}
	return advisor.AddPossibleFault(segment, reason)
}

// OutageQuery is a ListOutagesRequest with the progress of PrepareOutages.
type OutageQuery struct {
	Request *fenmarkv1.ListOutagesRequest
	// leader began the preparation at startedAt, and has not yet reached remaining.
	leader    *execute.Leader
	startedAt time.Duration
	remaining []grid.SegmentIndex
	// rows holds the first rows of a long list, each as of version or later, and undescribed the other segments.
	rows        map[grid.SegmentIndex]*fenmarkv1.DeadSegment
	version     uint64
	undescribed []grid.SegmentIndex
}

// maxOutageRowsPerCall keeps one call well under a heartbeat between replicas.
const maxOutageRowsPerCall = 1024

// PrepareOutages has the planner explain at most maxAreaCount of the dead areas of query, and returns their number.
// A long list is also searched and described in parts, of which each counts as maxAreaCount.
// Once that is below maxAreaCount, ListOutages needs a search only for an area that has changed since. Only the leader can.
func (s *Supervisor) PrepareOutages(now time.Duration, query *OutageQuery, maxAreaCount int) (areaCount int) {
	draft, advisor := s.Leader.Draft(), s.newAdvisor(now, s.Leader.Draft())
	if query.leader != s.Leader {
		query.leader, query.startedAt = s.Leader, now
		query.remaining, _ = selectDeadSegments(draft, query.Request.GetBuses()) // ListOutages returns the refusal.
		query.rows, query.version, query.undescribed = map[grid.SegmentIndex]*fenmarkv1.DeadSegment{}, s.Committed.Version, query.remaining
	}
	for endCount := max(len(query.remaining)-maxOutageRowsPerCall, 0); len(query.remaining) > endCount && areaCount < maxAreaCount; query.remaining = query.remaining[1:] {
		segment := query.remaining[0]
		if _, isCached := s.Leader.FindExplanation(segment, query.startedAt); !isCached && draft.IsDead(segment) && advisor.ExplainSegment(segment).NeedsLeader {
			s.Leader.Explain(segment)
			areaCount++
		}
	}
	if len(query.remaining) > 0 {
		return maxAreaCount
	}
	if areaCount == maxAreaCount || len(query.undescribed) <= maxOutageRowsPerCall {
		return areaCount
	}
	advisor = s.newLeaderAdvisor(now)
	for _, segment := range query.undescribed[:maxOutageRowsPerCall] {
		if draft.IsDead(segment) {
			query.rows[segment] = s.describeOutage(now, query.startedAt, advisor, segment)
		}
	}
	query.undescribed = query.undescribed[maxOutageRowsPerCall:]
	return maxAreaCount
}

// ListOutages returns the segments that may be dead, with their reasons. Only the leader can.
func (s *Supervisor) ListOutages(now time.Duration, query *OutageQuery) (*fenmarkv1.ListOutagesResponse, *fenmarkv1.Refusal) {
	draft, request, validAt := s.Leader.Draft(), query.Request, now
	if query.leader == s.Leader {
		validAt = query.startedAt
	}
	segments, refusal := selectDeadSegments(draft, request.GetBuses())
	if refusal != nil {
		return nil, refusal
	}
	advisor, response := s.newLeaderAdvisor(now), &fenmarkv1.ListOutagesResponse{Version: s.Committed.Version}
	for _, index := range segments {
		row, record := query.rows[index], draft.Segment(index)
		if row != nil && query.leader == s.Leader && row.DeadSinceUnixMs == state.GetInterruptionStartMS(record) {
			response.Version = query.version
		} else {
			row = s.describeOutage(now, validAt, advisor, index)
		}
		response.Segments = append(response.Segments, row)
	}
	response.Segments = append(response.Segments, s.listPossibleOutages(now, advisor, request.GetBuses())...)
	if len(request.GetBuses()) == 0 {
		response.LateralIncidents, response.LostSources = advisor.ListLateralIncidents(), advisor.ListLostSources()
	}
	return response, nil
}

func (s *Supervisor) describeOutage(now, validAt time.Duration, advisor *advice.Advisor, index grid.SegmentIndex) *fenmarkv1.DeadSegment {
	draft := s.Leader.Draft()
	segment, record, reason := &draft.Model.Segments[index], draft.Segment(index), s.explainSegment(validAt, advisor, index)
	return &fenmarkv1.DeadSegment{
		Id: draft.Model.SegmentID(index), Feeder: GetFeederID(draft.Model, segment.Feeder), Kw: segment.KW, Customers: int32(segment.Customers),
		DeadSinceUnixMs: state.GetInterruptionStartMS(record), Incident: state.GetIncident(record), Held: record.Held, Unknown: !s.hasMatchingReading(now, advisor, index, record.Dead),
		Cause: reason.Cause, Detail: reason.Detail, RejectedTies: reason.RejectedTies, NextAction: reason.NextAction, MayBeLive: advisor.HasUnsensedSupply(index),
		Supply: advisor.Supply.GetSupply(index).Supply,
	}
}

// listPossibleOutages returns the segments that count as live, and whose supply is unknown: those of buses, or with no
// buses, all.
func (s *Supervisor) listPossibleOutages(now time.Duration, advisor *advice.Advisor,
	buses []string) (outages []*fenmarkv1.DeadSegment) {
	draft := s.Leader.Draft()
	var segments []grid.SegmentIndex
	for _, bus := range buses {
		if segment := draft.Model.GetSegmentOfBus(bus); !draft.IsDead(segment) &&
			advisor.Supply.GetSupply(segment).Supply == supply.Unknown {
			segments = append(segments, segment)
		}
	}
	if slices.Sort(segments); len(buses) == 0 {
		var silent []grid.SwitchIndex
		for sw := range grid.SwitchIndex(len(draft.Model.Switches)) {
			if draft.Model.Switches[sw].Remote && s.isSilent(now, sw) {
				silent = append(silent, sw)
			}
		}
		segments = advisor.Supply.ListPossiblyDead(silent)
	}
	for _, index := range slices.Compact(segments) {
		segment, reason := &draft.Model.Segments[index], advisor.ExplainUnknown(index)
		outages = append(outages, &fenmarkv1.DeadSegment{
			Id: draft.Model.SegmentID(index), Feeder: GetFeederID(draft.Model,
				segment.Feeder), Kw: segment.KW, Customers: int32(segment.Customers),
			Supply: supply.Unknown, Unknown: true, MayBeLive: true,
			Cause: reason.Cause, Detail: "it may be dead or live: " + reason.Detail, NextAction: reason.NextAction,
		})
	}
	return outages
}

// selectDeadSegments returns the dead ones among the segments of buses, or with no buses, all of them.
func selectDeadSegments(current *state.State, buses []string) (segments []grid.SegmentIndex, refusal *fenmarkv1.Refusal) {
	if len(buses) == 0 {
		return current.DeadSegments(), nil
	}
	for _, id := range buses {
		bus, refusal := findElement(current.Model.BusByID, "bus", id)
		if refusal != nil {
			return nil, refusal
		}
		if segment := current.Model.Buses[bus].Segment; current.IsDead(segment) {
			segments = append(segments, segment)
		}
	}
	slices.Sort(segments)
	return slices.Compact(segments), nil
}
