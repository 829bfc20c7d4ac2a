package release

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// A return to normal covers the switches that are marked as returning at its request. Any move ends a switch's
// mark, so the request never covers a position that a person, or a later restoration, has chosen since.

// ListReturnScope returns the switches that a request to return feeder to normal would cover now: its open switches and
// the ties that supply it. The switches that automation has moved on its backups, and on the feeders that it has
// displaced, are covered too.
func (r *Releaser) ListReturnScope(feeder grid.FeederIndex) (scope []grid.SwitchIndex) {
	for index, feeders := 0, []grid.FeederIndex{feeder}; index < len(feeders); index++ {
		isCovered := func(sw grid.SwitchIndex) bool {
			device := &r.Model.Switches[sw]
			return device.Remote && r.Draft.IsClosed(sw) == device.NormallyOpen && !slices.Contains(scope, sw) &&
				(index == 0 || r.Draft.Switch(sw).MovedByAutomation && !slices.ContainsFunc(device.Segments[:], r.Draft.IsDead))
		}
		earlierCount := len(scope)
		for _, sw := range r.Model.Feeders[feeders[index]].Switches {
			if !r.Model.Switches[sw].NormallyOpen && isCovered(sw) {
				scope = append(scope, sw)
			}
		}
		if len(scope) == earlierCount && index > 0 {
			continue
		}
		for _, id := range r.Draft.Feeder(feeders[index]).DisplacedFeeders {
			if displaced, exists := r.Model.FeederByID[id]; exists && !slices.Contains(feeders, displaced) {
				feeders = append(feeders, displaced)
			}
		}
		if len(scope) == earlierCount {
			continue
		}
		for _, supply := range r.listSupplyingTies(feeders[index]) {
			if !isCovered(supply.tie) {
				continue
			}
			if scope = append(scope, supply.tie); supply.backup != grid.None && !slices.Contains(feeders, supply.backup) {
				feeders = append(feeders, supply.backup)
			}
		}
		for _, supply := range r.listReopenedTies(feeders[index]) {
			if supply.backup != grid.None && !slices.Contains(feeders, supply.backup) {
				feeders = append(feeders, supply.backup)
			}
		}
	}
	return scope
}

// supplyingTie is a tie that is or was closed, and the normal feeder of its supplying side.
type supplyingTie struct {
	tie    grid.SwitchIndex
	backup grid.FeederIndex
}

// listSupplyingTies returns the closed ties of feeder, apart from those through which it supplies others.
func (r *Releaser) listSupplyingTies(feeder grid.FeederIndex) (ties []supplyingTie) {
	for _, segment := range r.Model.Feeders[feeder].Segments {
		for _, sw := range r.Model.Segments[segment].Switches {
			far := r.Model.Switches[sw].Across(segment)
			if r.Model.Switches[sw].NormallyOpen && r.Draft.IsClosed(sw) && !slices.Contains(r.Walker.FindSupplyPath(r.Draft.IsClosed, far), sw) {
				ties = append(ties, supplyingTie{sw, r.Model.Segments[far].Feeder})
			}
		}
	}
	return ties
}

// listReopenedTies returns the open ties through which automation has supplied feeder since its last completed return to normal.
func (r *Releaser) listReopenedTies(feeder grid.FeederIndex) (ties []supplyingTie) {
	for _, segment := range r.Model.Feeders[feeder].Segments {
		for _, sw := range r.Model.Segments[segment].Switches {
			if !r.Draft.IsClosed(sw) && r.Draft.Switch(sw).SuppliedFeeder == r.Model.Feeders[feeder].ID {
				ties = append(ties, supplyingTie{sw, r.Model.Segments[r.Model.Switches[sw].Across(segment)].Feeder})
			}
		}
	}
	return ties
}

// RequestReturn has the switches of ListReturnScope brought back to their normal positions,
// as far as the remaining faults and the limits allow, and further as they clear.
func (r *Releaser) RequestReturn(feeder grid.FeederIndex) {
	for _, sw := range r.ListReturnScope(feeder) {
		r.SetReturning(sw, true)
		r.WakeSwitch(sw)
		if device := &r.Model.Switches[sw]; !device.NormallyOpen {
			r.Draft.UpdateFeeder(device.Feeder, func(record *statepb.Feeder) {
				record.ReturnRequested, record.ReturnNamed = true, record.ReturnNamed || device.Feeder == feeder
				if origin := r.Model.Feeders[feeder].ID; device.Feeder != feeder && !slices.Contains(record.ReturnOrigins, origin) {
					record.ReturnOrigins = append(slices.Clone(record.ReturnOrigins), origin)
				}
			})
			r.DueFeeders.Schedule(device.Feeder, r.Now)
		}
	}
	if !r.Draft.Feeder(feeder).ReturnRequested { // Its own switches are normal already.
		r.clearDisplacedFeeders(feeder)
	}
}

// RecordDisplacement logs that automation moves the load of the segment displaced because of a fault or an outage
// in the segment cause. The next return to normal of the feeder of cause then covers the feeder of displaced.
func (r *Releaser) RecordDisplacement(cause, displaced grid.SegmentIndex) {
	origin, other := r.Model.Segments[cause].Feeder, r.Model.Segments[displaced].Feeder
	if origin == grid.None || other == grid.None || origin == other {
		return
	}
	if id, ids := r.Model.Feeders[other].ID, r.Draft.Feeder(origin).DisplacedFeeders; !slices.Contains(ids, id) {
		r.Draft.UpdateFeeder(origin, func(record *statepb.Feeder) {
			record.DisplacedFeeders = append(slices.Clone(ids), id)
		})
	}
}

func (r *Releaser) clearDisplacedFeeders(feeder grid.FeederIndex) {
	if len(r.Draft.Feeder(feeder).DisplacedFeeders) > 0 {
		r.Draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.DisplacedFeeders = nil })
	}
}

// SetReturning sets whether a return to normal may move sw.
func (r *Releaser) SetReturning(sw grid.SwitchIndex, isReturning bool) {
	if r.Draft.Switch(sw).Returning != isReturning {
		r.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Returning = isReturning })
	}
}

// CompleteReturn ends a return to normal of feeder that has no switch left to move. A later one covers none of its former backups.
func (r *Releaser) CompleteReturn(feeder grid.FeederIndex) {
	r.EndReturn(feeder)
	r.clearDisplacedFeeders(feeder)
	for _, supply := range r.listReopenedTies(feeder) {
		r.Draft.UpdateSwitch(supply.tie, func(record *statepb.Switch) { record.SuppliedFeeder = "" })
	}
}

// EndReturn ends the return to normal of feeder alone.
func (r *Releaser) EndReturn(feeder grid.FeederIndex) {
	r.Draft.UpdateFeeder(feeder, func(record *statepb.Feeder) {
		record.ReturnRequested, record.ReturnNamed, record.ReturnOrigins = false, false, nil
	})
	for _, sw := range r.Model.Feeders[feeder].Switches {
		if !r.Model.Switches[sw].NormallyOpen {
			r.SetReturning(sw, false)
		}
	}
	for _, supply := range r.listSupplyingTies(feeder) {
		r.SetReturning(supply.tie, false)
	}
}

// ListWithdrawalScope returns the feeders whose pending returns a withdrawal for feeder ends: its own, and those of the backups
// that its requests cover, even if its own has ended. The backups in retained have requests of their own, which stay pending.
func (r *Releaser) ListWithdrawalScope(feeder grid.FeederIndex) (ended, retained []grid.FeederIndex) {
	addPending := func(other grid.FeederIndex) {
		switch {
		case other == grid.None || !r.Draft.Feeder(other).ReturnRequested || slices.Contains(ended, other) || slices.Contains(retained, other):
		case other != feeder && r.Draft.Feeder(other).ReturnNamed:
			retained = append(retained, other)
		default:
			ended = append(ended, other)
		}
	}
	addPending(feeder)
	for i := range r.Model.Feeders {
		if other := grid.FeederIndex(i); slices.Contains(r.Draft.Feeder(other).ReturnOrigins, r.Model.Feeders[feeder].ID) {
			addPending(other)
		}
	}
	// A feeder that is itself returning as a backup is no origin, so its ties lead to its backups.
	for index := 0; index < len(ended); index++ {
		covered := slices.DeleteFunc(r.listSupplyingTies(ended[index]), func(supply supplyingTie) bool { return !r.Draft.IsReturning(supply.tie) })
		for _, supply := range append(covered, r.listReopenedTies(ended[index])...) {
			addPending(supply.backup)
		}
	}
	return ended, retained
}

// WithdrawReturn ends the returns to normal that ListWithdrawalScope lists for feeder.
func (r *Releaser) WithdrawReturn(feeder grid.FeederIndex) {
	ended, _ := r.ListWithdrawalScope(feeder)
	for _, other := range ended {
		r.EndReturn(other)
	}
}

// withdrawPendingReturn is WithdrawReturn if feeder, which may be grid.None, has a pending return. With keepsNamed, a request of its own stays pending.
func (r *Releaser) withdrawPendingReturn(feeder grid.FeederIndex, keepsNamed bool) {
	if feeder != grid.None && r.Draft.Feeder(feeder).ReturnRequested && (!keepsNamed || !r.Draft.Feeder(feeder).ReturnNamed) {
		r.WithdrawReturn(feeder)
	}
}

// IsNormalClose reports that sw is normally closed, and that no tie supplies either of its sides or is about to.
func (r *Releaser) IsNormalClose(sw grid.SwitchIndex) bool {
	return r.isNormalCloseAfterOpen(sw, grid.None)
}

// isNormalCloseAfterOpen is IsNormalClose in the state after opened, which may be grid.None, has opened.
func (r *Releaser) isNormalCloseAfterOpen(sw, opened grid.SwitchIndex) bool {
	isTie := func(other grid.SwitchIndex) bool { return r.Model.Switches[other].NormallyOpen }
	conducts := func(other grid.SwitchIndex) bool { return other != opened && r.isClosedOrClosing(other) }
	return !isTie(sw) && !slices.ContainsFunc(r.Model.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool {
		return slices.ContainsFunc(r.Walker.FindSupplyPath(conducts, side), isTie)
	})
}

// WithdrawReturnsAt ends the returns of the feeders whose normally closed switches active moves, and of their backups.
func (r *Releaser) WithdrawReturnsAt(active *statepb.Plan) {
	for _, step := range active.Steps {
		device := &r.Model.Switches[step.Switch]
		if !device.NormallyOpen {
			r.withdrawPendingReturn(device.Feeder, false)
		}
		for _, side := range device.Segments {
			r.withdrawPendingReturn(r.Model.Segments[side].Feeder, true)
		}
	}
}

// isReturnWithdrawn reports a plan of a return to normal that has interrupted nobody yet, and that its request no longer covers.
func (r *Releaser) isReturnWithdrawn(active *statepb.Plan) bool {
	return active.Purpose == statepb.Purpose_PURPOSE_RETURN_TO_NORMAL && IsWaiting(active.Steps[0]) &&
		slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool { return !r.Draft.IsReturning(grid.SwitchIndex(step.Switch)) })
}

// isReturnRestoringThroughTie reports a plan of a return to normal whose close would now draw its supply through a tie,
// or restore load behind a tie that the plan did not interrupt. The request approves neither, so a restoration plan,
// which obeys the modes and holds, must supply that load.
func (r *Releaser) isReturnRestoringThroughTie(active *statepb.Plan) bool {
	if active.Purpose != statepb.Purpose_PURPOSE_RETURN_TO_NORMAL {
		return false
	}
	openStep, closeStep := active.Steps[0], active.Steps[len(active.Steps)-1]
	opened, closed := grid.SwitchIndex(openStep.Switch), grid.SwitchIndex(closeStep.Switch)
	if !isDone(openStep) {
		return !r.isNormalCloseAfterOpen(closed, opened)
	}
	isClosedTie := func(sw grid.SwitchIndex) bool { return r.Model.Switches[sw].NormallyOpen && r.Draft.IsClosed(sw) }
	isOwnOpen := func(event switchio.Event) bool {
		return !event.Closed && event.Cause == switchio.CauseCommand && event.Epoch == openStep.Epoch
	}
	return !r.IsNormalClose(closed) || !slices.ContainsFunc(r.Draft.Observation(opened).Events, isOwnOpen) &&
		slices.ContainsFunc(r.findDeadBoundary(closed), isClosedTie)
}
