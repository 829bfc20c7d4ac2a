package audit

import (
	"math"
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// relayTime is how long after a query shows a move it counts as reported.
const relayTime = 500 * time.Millisecond

// recentReportTime is how long after its report a move by hand stays in replay.recentMoves.
const recentReportTime = time.Minute

// manualMove is a move by hand.
type manualMove struct {
	index         grid.SwitchIndex
	isClose       bool
	t, reportedAt time.Duration
}

// findReportTime returns when the switch's latest move up to time t is reported:
// relayTime after a query shows it, or once its controller has had contactTime in touch with a majority.
func (d *runData) findReportTime(index grid.SwitchIndex, t time.Duration) time.Duration {
	period := d.history.findPeriod(index, t)
	move, previousAt := d.history.moves[index][period-1], d.history.getPeriodStart(index, period-1)
	reportedAt := d.timeline.findContactEnd(index, move.T)
	// A stale answer can have the same position from before the previous move. It then has a lower version than the opposite one.
	oppositeVersion := uint64(math.MaxUint64)
	answers, since := d.history.getAnswers()[move.Switch], max(previousAt, move.T-2*stalenessLimit)
	first := sort.Search(len(answers), func(i int) bool { return answers[i].query.T >= since })
	for i := first; i < len(answers) && answers[i].query.T+relayTime < reportedAt; i++ {
		switch query := answers[i].query; {
		case trace.PositionOf(answers[i].isClosed) != move.Position:
			oppositeVersion = min(oppositeVersion, query.Version)
		case query.T >= move.T && (query.SentT-stalenessLimit > previousAt || query.Version > oppositeVersion):
			return query.T + relayTime
		}
	}
	return reportedAt
}

// addManualMove records a move by hand at time now.
func (r *replay) addManualMove(index grid.SwitchIndex, isClose bool) *manualMove {
	move := &manualMove{index, isClose, r.now, min(r.findReportTime(index, r.now), r.findReplacementReportTime(index))}
	if r.isAnnounced(index) {
		move.reportedAt = -forever
	}
	isOld := func(earlier *manualMove) bool { return earlier.reportedAt < r.now-recentReportTime }
	r.manualMoves, r.recentMoves = append(r.manualMoves, move), append(slices.DeleteFunc(r.recentMoves, isOld), move)
	return move
}

func (d *runData) isAnnounced(index grid.SwitchIndex) bool {
	isSame := func(p SwitchPositionFrom) bool { return p.Switch == d.model.Switches[index].ID }
	return slices.ContainsFunc(d.announced, isSame)
}

// listUnreportedMoves returns the moves by hand that can exempt a close whose lifetime began at admittedAt.
func (r *replay) listUnreportedMoves(admittedAt time.Duration) (moves []*manualMove) {
	candidates := r.recentMoves
	if admittedAt < r.now-recentReportTime {
		candidates = r.manualMoves
	}
	for _, move := range candidates {
		if admittedAt < move.reportedAt {
			moves = append(moves, move)
		}
	}
	return moves
}

// isUnreportedByHand reports a move by hand that can exempt a command whose lifetime began at admittedAt.
func (d *runData) isUnreportedByHand(move *trace.Record, admittedAt time.Duration) bool {
	return move.Cause == trace.CauseManual && admittedAt < d.findReportTime(d.model.SwitchByID[move.Switch], move.T)
}

// listSupplyingMoves returns the closes among moves that lie between a live segment and its source.
func (r *replay) listSupplyingMoves(segment grid.SegmentIndex, moves []*manualMove) (supplying []*manualMove) {
	if len(moves) == 0 {
		return nil
	}
	path := r.listSupplyPath(segment)
	for _, move := range moves {
		if move.isClose && slices.Contains(path, move.index) {
			supplying = append(supplying, move)
		}
	}
	return supplying
}

// isExempt reports whether only unreported moves by hand give a close whose
// lifetime began at admittedAt its hazard: find returns none without one of them, or without all.
func (r *replay) isExempt(admittedAt time.Duration, find func(*variant) *hazard) bool {
	moves := r.listUnreportedMoves(admittedAt)
	for i := range moves {
		if find(r.undoMoves(moves[i:i+1])) == nil {
			return true
		}
	}
	return len(moves) > 1 && find(r.undoMoves(moves)) == nil
}

// undoMoves returns the state without moves. A switch that has moved again keeps its position. So does
// one that was opened: without that, a close onto what it de-energized would be impossible, not safe.
func (r *replay) undoMoves(moves []*manualMove) *variant {
	v := &variant{positions: map[grid.SwitchIndex]bool{}, undone: moves}
	for _, move := range moves {
		if move.isClose && r.switches[move.index].manualMove == move {
			v.positions[move.index] = false
		}
	}
	return v
}

// reportHazard adds a violation for the hazard that find returns in the real state, unless the close in record is exempt.
func (r *replay) reportHazard(kind Kind, index grid.SwitchIndex, record *trace.Record, find func(*variant) *hazard) {
	if h := find(&variant{}); h != nil && !r.isExempt(r.getAdmissionTime(index, record), find) {
		r.summary.addViolation(kind, r.now, h.elements, "%s", h.message)
	}
}
