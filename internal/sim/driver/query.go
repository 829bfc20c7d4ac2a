package driver

import (
	"maps"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

const (
	// recentFeederCount bounds the feeders that count as having recent events.
	recentFeederCount = 64
	// recentShare is the share of queries about those feeders.
	recentShare = 0.8
	// The final sweep starts sweepLead before the end, and is spread over sweepSpread.
	sweepLead   = 950 * time.Millisecond
	sweepSpread = 400 * time.Millisecond
	// maxSweepRequests bounds the sweep's rate: past it, a request covers several feeders.
	maxSweepRequests = 150
	// No query starts within queryMargin of the end, where it would be cut off.
	queryMargin = 200 * time.Millisecond
)

type queries struct {
	recent      []grid.FeederIndex // oldest first
	nextReplica int
	answering   []bool              // by replica: its last query was answered
	outstanding map[uint64]struct{} // request ids
	// removedSwitches holds the ids that the last acknowledged model lacks, and modelVersion is the version of that write.
	removedSwitches []string
	modelVersion    uint64
}

func (d *Driver) startQueries() {
	d.queries.answering = slices.Repeat([]bool{true}, d.Scenario.Replicas)
	d.queries.outstanding = map[uint64]struct{}{}
	if len(d.Model.Feeders) == 0 {
		return
	}
	if d.Scenario.QueriesPerS > 0 {
		d.scheduleQuery(1)
	}
	d.timers.Push(max(0, d.Scenario.Duration()-sweepLead), d.startSweep)
}

func (d *Driver) noteActivity(feeder grid.FeederIndex) {
	if feeder == grid.None {
		return
	}
	if len(d.queries.recent) == recentFeederCount {
		d.queries.recent = d.queries.recent[1:]
	}
	d.queries.recent = append(d.queries.recent, feeder)
}

// scheduleQuery schedules the periodic query with the given ordinal, and thereby all later ones.
func (d *Driver) scheduleQuery(ordinal int) {
	seconds := float64(ordinal) / d.Scenario.QueriesPerS
	if seconds > (d.Scenario.Duration() - queryMargin).Seconds() {
		return
	}
	d.timers.Push(scenario.Seconds(seconds), func() {
		feeder := grid.FeederIndex(d.random.IntN(len(d.Model.Feeders)))
		if recent := d.queries.recent; len(recent) > 0 && d.random.Float64() < recentShare {
			feeder = recent[d.random.IntN(len(recent))]
		}
		d.sendQuery(d.takeReplica(), []string{d.Model.Feeders[feeder].ID}, nil)
		d.scheduleQuery(ordinal + 1)
	})
}

func (d *Driver) takeReplica() int {
	replica := d.queries.nextReplica
	d.queries.nextReplica = (replica + 1) % d.Scenario.Replicas
	return replica
}

func (d *Driver) startSweep() {
	d.findLostTags()
	feeders := d.Model.Feeders
	chunkSize := (len(feeders) + maxSweepRequests - 1) / maxSweepRequests
	for first := 0; first < len(feeders); first += chunkSize {
		var ids []string
		for _, feeder := range feeders[first:min(first+chunkSize, len(feeders))] {
			ids = append(ids, feeder.ID)
		}
		offset := sweepSpread * time.Duration(first) / time.Duration(len(feeders))
		d.timers.Push(d.now+offset, func() { d.sweepFeeders(ids, d.Scenario.Replicas) })
	}
}

// sweepFeeders asks the next replica that has been answering, and others after a refusal.
func (d *Driver) sweepFeeders(feeders []string, attemptCount int) {
	replica := d.takeReplica()
	for !d.queries.answering[replica] && slices.Contains(d.queries.answering, true) {
		replica = d.takeReplica()
	}
	d.sendQuery(replica, feeders, func() {
		if attemptCount > 1 && d.now < d.Scenario.Duration()-queryMargin {
			d.sweepFeeders(feeders, attemptCount-1)
		}
	})
}

// sendQuery sends and records one query. onRefusal may be nil.
func (d *Driver) sendQuery(replica int, feeders []string, onRefusal func()) {
	record := trace.Record{Type: trace.TypeQuery, SentT: d.now, Replica: replica}
	var id uint64
	id = d.sendRequest(replica, &fenmarkv1.GetSwitchStatesRequest{Feeders: feeders}, func(outcome result) {
		delete(d.queries.outstanding, id)
		response, answered := outcome.message.(*fenmarkv1.GetSwitchStatesResponse)
		d.queries.answering[replica] = answered
		record.Refused, record.Version = !answered, response.GetVersion()
		record.Switches = slices.Grow(record.Switches, len(response.GetSwitches()))
		for _, state := range response.GetSwitches() {
			record.Switches = append(record.Switches, trace.SwitchPosition{Switch: state.Id, Position: convertPosition(state.Position)})
		}
		if answered {
			record.Switches = d.appendOmittedSwitches(record.Switches, feeders)
		}
		d.writeRecord(record)
		if !answered && onRefusal != nil {
			onRefusal()
		}
	})
	d.queries.outstanding[id] = struct{}{}
}

// ObserveModelChange takes a model that the API has acknowledged at version. removedSwitches are the ids of the plant's switches that it lacks.
func (d *Driver) ObserveModelChange(version uint64, removedSwitches []string) {
	if version > d.queries.modelVersion {
		d.queries.modelVersion, d.queries.removedSwitches = version, removedSwitches
	}
}

// appendOmittedSwitches adds as unknown each switch of feeders that answer lacks, so that omitting one is a refusal too,
// unless an acknowledged model change has removed that switch.
func (d *Driver) appendOmittedSwitches(answer []trace.SwitchPosition, feeders []string) []trace.SwitchPosition {
	if d.isWholeAnswer(answer, feeders) {
		return answer
	}
	isAnswered := make(map[string]bool, len(answer))
	for _, entry := range answer {
		isAnswered[entry.Switch] = true
	}
	for _, feeder := range feeders {
		for _, index := range d.Model.Feeders[d.Model.FeederByID[feeder]].Switches {
			if id := d.Model.Switches[index].ID; !isAnswered[id] && !slices.Contains(d.queries.removedSwitches, id) {
				answer = append(answer, trace.SwitchPosition{Switch: id, Position: trace.Unknown})
			}
		}
	}
	return answer
}

// isWholeAnswer reports that answer starts with the switches of feeders, in the order of the feeders' ids.
func (d *Driver) isWholeAnswer(answer []trace.SwitchPosition, feeders []string) bool {
	for _, feeder := range slices.Sorted(slices.Values(feeders)) {
		for _, index := range d.Model.Feeders[d.Model.FeederByID[feeder]].Switches {
			if len(answer) == 0 || answer[0].Switch != d.Model.Switches[index].ID {
				return false
			}
			answer = answer[1:]
		}
	}
	return true
}

// abandonQueries records the outstanding queries as refused.
func (d *Driver) abandonQueries() {
	for _, id := range slices.Sorted(maps.Keys(d.queries.outstanding)) {
		d.completeCall(id, result{})
	}
}

func convertPosition(position fenmarkv1.Position) trace.Position {
	switch position {
	case fenmarkv1.Position_POSITION_OPEN:
		return trace.Open
	case fenmarkv1.Position_POSITION_CLOSED:
		return trace.Closed
	}
	return trace.Unknown
}
