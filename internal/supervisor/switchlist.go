package supervisor

import (
	"cmp"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/changes"
)

// SwitchQuery is a GetSwitchStatesRequest with the progress of AdvanceSwitchStates. Only the log changes the state of a
// switch with no controller, so those are described in advance. The last call describes the others on every core, with
// those whose feeder has changed, so that the whole answer is as of that call.
type SwitchQuery struct {
	Request *fenmarkv1.GetSwitchStatesRequest
	// Once the query has ended, it has one of these.
	Response *fenmarkv1.GetSwitchStatesResponse
	Refusal  *fenmarkv1.Refusal

	// The query began at the sequence number of tracker.
	tracker  *changes.Tracker
	sequence uint64
	switches []grid.SwitchIndex
	// rows and feeders have an element for each of switches so far. The row of one with a controller is nil.
	rows    []*fenmarkv1.SwitchState
	feeders []grid.FeederIndex
}

// GetSwitchStates answers request in one call. It changes nothing, and reads nothing of the Leader, so it may run
// beside a step.
func (s *Supervisor) GetSwitchStates(
	now time.Duration, appliedTerm uint64, request *fenmarkv1.GetSwitchStatesRequest,
) (*fenmarkv1.GetSwitchStatesResponse, *fenmarkv1.Refusal) {
	switches, refusal := selectSwitches(s.Committed.Model, request)
	if refusal != nil {
		return nil, refusal
	}
	rows := make([]*fenmarkv1.SwitchState, len(switches))
	for i, sw := range switches {
		rows[i] = s.DescribeSwitch(now, sw)
	}
	return s.buildSwitchResponse(appliedTerm, rows), nil
}

// buildSwitchResponse takes the term of the last committed entry. A group that may have lost entries skips more terms
// than it can have lost, so the version rises even then.
func (s *Supervisor) buildSwitchResponse(
	appliedTerm uint64, rows []*fenmarkv1.SwitchState,
) *fenmarkv1.GetSwitchStatesResponse {
	return &fenmarkv1.GetSwitchStatesResponse{
		Version: appliedTerm + s.Committed.Version, LogIndex: s.Committed.Version, Switches: rows,
	}
}

// CountSwitchRows returns the approximate number of switches that request selects.
func CountSwitchRows(model *grid.Model, request *fenmarkv1.GetSwitchStatesRequest) int {
	count := len(request.Switches)
	for _, id := range request.Feeders {
		feeder, exists := model.FeederByID[id]
		if !exists {
			return count + len(request.Feeders)
		}
		count += len(model.Feeders[feeder].Switches)
	}
	return cmp.Or(count, len(model.Switches))
}

// AdvanceSwitchStates works on query until it ends, which it reports, or until ReadCost has reached maxCost.
func (s *Supervisor) AdvanceSwitchStates(
	now time.Duration, appliedTerm uint64, query *SwitchQuery, maxCost int,
) (hasEnded bool) {
	model := s.Committed.Model
	if query.tracker != s.tracker {
		*query = SwitchQuery{Request: query.Request, tracker: s.tracker, sequence: s.tracker.GetSequence()}
		if query.switches, query.Refusal = selectSwitches(model, query.Request); query.Refusal != nil {
			return true
		}
		query.rows, query.feeders = slices.Grow(query.rows, len(query.switches)),
			slices.Grow(query.feeders, len(query.switches))
	}
	for _, sw := range query.switches[len(query.rows):] {
		if s.ReadCost++; s.ReadCost > maxCost {
			return false
		}
		var row *fenmarkv1.SwitchState
		if !model.Switches[sw].Remote {
			row = s.DescribeSwitch(now, sw)
		}
		query.rows, query.feeders = append(query.rows, row), append(query.feeders, model.Switches[sw].Feeder)
	}
	s.config.Workers.RunRanges(len(query.rows), func(start, end int) {
		for i := start; i < end; i++ {
			if query.rows[i] == nil || s.tracker.HasChanged(query.feeders[i], query.sequence) {
				query.rows[i] = s.DescribeSwitch(now, query.switches[i])
			}
		}
	})
	query.Response = s.buildSwitchResponse(appliedTerm, query.rows)
	return true
}

func selectSwitches(model *grid.Model, request *fenmarkv1.GetSwitchStatesRequest) ([]grid.SwitchIndex,
	*fenmarkv1.Refusal) {
	var switches []grid.SwitchIndex
	isNamed := map[grid.SwitchIndex]bool{}
	for _, id := range request.GetSwitches() {
		sw, refusal := findElement(model.SwitchByID, "switch", id)
		if refusal != nil {
			return nil, refusal
		}
		switches, isNamed[sw] = append(switches, sw), true
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(request.GetFeeders()))) {
		feeder, refusal := findElement(model.FeederByID, "feeder", id)
		if refusal != nil {
			return nil, refusal
		}
		for _, sw := range model.Feeders[feeder].Switches {
			if !isNamed[sw] {
				switches = append(switches, sw)
			}
		}
	}
	if len(request.GetSwitches())+len(request.GetFeeders()) == 0 {
		for i := range model.Switches {
			switches = append(switches, grid.SwitchIndex(i))
		}
	}
	return switches, nil
}
