package audit

import (
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// returnRequest is a request for a return to normal. The report of a repair event makes one too.
type returnRequest struct {
	write
	feeder grid.FeederIndex
}

func (t *timeline) addReturn(d *runData, event *scenario.Event, w write) {
	request := returnRequest{w, d.model.FeederByID[event.Feeder]}
	if event.Bus != "" {
		request.feeder = d.model.Segments[d.model.GetSegmentOfBus(event.Bus)].Feeder
	}
	if event.Type == scenario.Repair {
		request.answeredAt = t.findRepairAnswerTime(event.Bus, w.sentAt)
	}
	t.operations.returns = append(t.operations.returns, request)
}

// findRepairAnswerTime returns the latest time at which the report of a repair of bus at repairedAt may have been answered.
// A crew withholds its report while the segment holds another fault, so the first answer counts however late it is.
func (t *timeline) findRepairAnswerTime(bus string, repairedAt time.Duration) time.Duration {
	deadline := t.majority.unreachable.findGapEnd(repairedAt, operatorMatchTime)
	answeredAt, isAnswered := deadline, false
	for _, reportedAt := range t.operations.repairAnswers[bus] {
		if reportedAt >= repairedAt && (!isAnswered || reportedAt <= deadline) {
			answeredAt, isAnswered = reportedAt, true
		}
	}
	return answeredAt
}

// isCoveredByReturn reports a command toward the normal position of a switch that was off normal at the request of a
// return, on the request's feeder or through automation, and has not moved since. Unreported moves by hand do not count.
func (r *replay) isCoveredByReturn(index grid.SwitchIndex, record *trace.Record) bool {
	device, commandT := &r.model.Switches[index], r.getCommandTime(index, record)
	if (record.Position == trace.Open) != device.NormallyOpen {
		return false
	}
	// Only a request that was answered after the switch's last move can cover it.
	requests := r.timeline.operations.returns
	for _, move := range slices.Backward(r.history.listMovesBetween(index, -forever, r.now)) {
		if !r.isUnreportedByHand(move, r.getAdmissionTime(index, record)) {
			first := sort.Search(len(requests), func(i int) bool { return requests[i].answeredAt >= move.T })
			requests = requests[first:]
			break
		}
	}
	return slices.ContainsFunc(requests, func(request returnRequest) bool {
		if !request.mayPrecede(commandT) {
			return false
		}
		period := r.history.findPeriod(index, min(request.answeredAt, r.now-1))
		if r.history.getPosition(index, period) == r.history.getPosition(index, 0) {
			return false
		}
		isOnFeeder := slices.ContainsFunc(device.Segments[:], func(side grid.SegmentIndex) bool { return r.model.Segments[side].Feeder == request.feeder })
		return isOnFeeder || !r.personMoves[r.history.moves[index][period-1]]
	})
}

// restoresAcrossTie reports a close that gives a feeder dead load of another. It excludes the end of
// a transfer, whose plan has opened a tie of that load.
func (r *replay) restoresAcrossTie(move automaticMove) bool {
	isTransferTie := func(index grid.SwitchIndex) bool {
		return r.model.Switches[index].NormallyOpen && slices.ContainsFunc(r.history.listMovesBetween(index, -forever, r.now), func(earlier *trace.Record) bool {
			return earlier.Plan == move.Plan && earlier.Position == trace.Open
		})
	}
	return move.isClose && move.supplier != grid.None &&
		slices.ContainsFunc(move.affected, func(segment grid.SegmentIndex) bool { return r.model.Segments[segment].Feeder != move.supplier }) &&
		!slices.ContainsFunc(move.affected, func(segment grid.SegmentIndex) bool {
			return slices.ContainsFunc(r.model.Segments[segment].Switches, isTransferTie)
		})
}

// checkReturnScope checks promise 8 on an automatic move: the plan of a return moves only a switch that a request covers, or undoes its own move.
func (r *replay) checkReturnScope(index grid.SwitchIndex, record *trace.Record) {
	sightings := r.timeline.operations.sightings[record.Plan]
	if len(sightings) == 0 || sightings[0].Purpose != trace.PurposeReturnToNormal || r.isCoveredByReturn(index, record) {
		return
	}
	if earlier := r.history.listMovesBetween(index, -forever, r.now); len(earlier) == 0 || earlier[len(earlier)-1].Plan != record.Plan {
		r.summary.addViolation(ForbiddenMove, r.now, []string{record.Switch, record.Plan},
			"plan %s operated switch %q for a return to normal, but no request covers that move", record.Plan, record.Switch)
	}
}
