package release

import (
	"errors"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/blocking"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/origin"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// A switch with a start interlock completes every open that it has begun. So no close and no reclose may bring
// it voltage or fault current meanwhile.

// grantPollDelay spaces the polls of a switch whose grant may still open it.
const grantPollDelay = 200 * time.Millisecond

var errAwaitingLockout = errors.New("a reclose may still drive fault current through the switch")

// isAwaitingGrants reports that a close of sw could energize a switch with a start interlock
// while its grant opens it. It polls the controllers that can exclude that.
func (r *Releaser) isAwaitingGrants(e *estimate.Estimate, sw grid.SwitchIndex) (isAwaiting bool) {
	for _, other := range append(r.findDeadBoundary(sw), r.listSwitchesBeyondMarks(sw)...) {
		device := &r.Model.Switches[other]
		if device.Remote && device.Interlock == grid.InterlockStart && r.Draft.IsClosed(other) &&
			r.mayGrantOpen(e, other) {
			isAwaiting = true
			r.Contacts.RequestStatus(other, grantPollDelay, false)
		}
	}
	return isAwaiting
}

// mayGrantOpen reports that the grant of sw, a closed switch with a start interlock, may still move it in this outage.
func (r *Releaser) mayGrantOpen(e *estimate.Estimate, sw grid.SwitchIndex) bool {
	device, status := &r.Model.Switches[sw], &r.Links.Link(sw).Status
	if !r.IsDeadSwitch(sw) {
		return false
	}
	from, to := device.Segments[grid.From], device.Segments[grid.To]
	showsOutage := r.IsLogged(sw) && status.Live == [2]bool{} && (e.IsCurrent(sw, from) || e.IsCurrent(sw, to) ||
		r.Links.Link(sw).SampledAfter >= r.Times[from].ChangedBefore)
	if showsOutage && !status.Moving && !status.Equipment.MayStartOpen {
		return false
	}
	if !r.Contacts.IsSilent(sw) {
		return true
	}
	// A controller that no detour has reached since the loss has not heard its peers either.
	startDelay := fieldlink.StartEvidenceTimeout
	if status.Equipment.MayStartOpen {
		startDelay = max(startDelay, r.Contacts.Settings.MaxSequenceTime+fieldlink.StartRenewalTimeout)
	}
	settleDelay := r.GetSettleDelay(sw, r.boundOpenTime(sw))
	return r.GetTimeSinceSupply(from) < telemetry.Lengthen(startDelay+settleDelay)
}

// CheckOpen returns why reclosing forbids an open of sw now, or nil.
func (r *Releaser) CheckOpen(sw grid.SwitchIndex) error {
	device := &r.Model.Switches[sw]
	if !blocking.IsStartSectionalizer(device) {
		return nil
	}
	sides := slices.Clone(device.Segments[:])
	for _, tie := range r.listUncertainTies(sw) {
		sides = append(sides, tie.far)
	}
	if slices.ContainsFunc(sides, func(side grid.SegmentIndex) bool { return r.FindAwaitedLockout(side) != grid.None }) {
		return errAwaitingLockout
	}
	return r.Blocker.CheckExposure(r.Blocker.FindOpenExposure(sw))
}

// mayDeadRecloserHideTrip reports that sw, a dead start sectionalizer, is joined to a recloser whose record ends before
// it could have sensed a trip. That recloser may be in a dead time, with a supply that the log lacks or that returns
// before the shot. It polls each such recloser. A silent one counts unless a reported trip ended the last supply.
func (r *Releaser) mayDeadRecloserHideTrip(sw grid.SwitchIndex) bool {
	if !r.HasReclosing() || !blocking.IsStartSectionalizer(&r.Model.Switches[sw]) || !r.IsDeadSwitch(sw) {
		return false
	}
	// Each position of the marks needs its own walk, since a trip beyond a true mark explains no loss at sw.
	near := r.Model.Switches[sw].Segments[grid.From]
	return r.mayJoinedRecloserHideTrip(near, func(grid.SwitchIndex) bool { return false }) ||
		r.Draft.HasUnprovedOpens() && r.mayJoinedRecloserHideTrip(near, r.Draft.IsOpenUnproved)
}

// mayJoinedRecloserHideTrip is mayDeadRecloserHideTrip for the dead segment near, if the open switches for which
// isMarkedEarly holds still conduct.
func (r *Releaser) mayJoinedRecloserHideTrip(
	near grid.SegmentIndex, isMarkedEarly func(grid.SwitchIndex) bool,
) (mayHide bool) {
	var silentSequenceTime time.Duration
	isLastSupplyKnown := false
	r.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		isLastSupplyKnown = isLastSupplyKnown || r.mayHaveGivenLastSupply(other, far)
		if !r.Draft.IsClosed(other) || r.Draft.Laterals.Contains(far) {
			return isMarkedEarly(other) && r.Draft.IsDead(far) && !r.Draft.Laterals.Contains(far)
		}
		switch device := &r.Model.Switches[other]; {
		case !device.HasReclosing() || r.Draft.Switch(other).RecloseBlock.GetConfirmed() || r.hasReportedLossInFull(other):
		case r.Contacts.IsSilent(other):
			silentSequenceTime = max(silentSequenceTime, r.Settings.GetSequenceTime(device))
		case r.Draft.IsDead(far): // CheckOpen awaits a recloser that has a supply and answers.
			mayHide = true
			r.Contacts.RequestStatus(other, 0, true)
		}
		return r.Draft.IsDead(far)
	}, near)
	if mayHide || silentSequenceTime == 0 || r.GetTimeSinceSupply(near) >= silentSequenceTime {
		return mayHide
	}
	finder := origin.NewFinder(r.NewEstimate().Timeline, func(grid.SegmentIndex) time.Duration { return 0 })
	return finder.GetOrigin(near) == origin.Trip && (!isLastSupplyKnown || !finder.HasReportedTrip(near))
}

// mayHaveGivenLastSupply reports that sw is open, and was closed when it last sensed a rise of voltage on the side
// opposite to far. A record with no such rise counts too.
func (r *Releaser) mayHaveGivenLastSupply(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
	device := &r.Model.Switches[sw]
	if !device.Remote || !device.IsProtective() || r.Draft.IsClosed(sw) {
		return false
	}
	events, side := r.Draft.Observation(sw).Events, 1-device.SideOf(far)
	for index := len(events) - 1; index > 0; index-- {
		if events[index].Live[side] && !events[index-1].Live[side] {
			return events[index].Closed
		}
	}
	return true
}

// hasReportedLossInFull reports that the log holds all that sw, between two dead segments, has sensed with their loss.
// A status that is sampled after the last change of both serves too, since a segment can be dead only in the log.
func (r *Releaser) hasReportedLossInFull(sw grid.SwitchIndex) bool {
	link, events, sides := r.Links.Link(sw), r.Draft.Observation(sw).Events, r.Model.Switches[sw].Segments
	if !r.IsLogged(sw) || len(events) == 0 {
		return false
	}
	changedBefore := max(r.Times[sides[grid.From]].ChangedBefore, r.Times[sides[grid.To]].ChangedBefore)
	return link.SampledAfter >= changedBefore+r.Settings.SenseTime ||
		link.Status.Live == [2]bool{} && link.Status.Time-events[len(events)-1].Time >= r.Settings.SenseTime &&
			!r.LacksLaterSupply(sw, sides[grid.From]) && !r.LacksLaterSupply(sw, sides[grid.To])
}

// boundOpenTime returns the open_ms of sw or, if it has none, its closing time.
func (r *Releaser) boundOpenTime(sw grid.SwitchIndex) time.Duration {
	device := &r.Model.Switches[sw]
	return device.GetOpenTime(max(r.Settings.CloseTime, device.GetCloseTime(0)))
}

// getSpareDeadTime returns by how much an open of sw, if it is released now with the default lifetime, would end before
// a reclose can bring it voltage. The result is negative if that is not proved.
func (r *Releaser) getSpareDeadTime(sw grid.SwitchIndex) time.Duration {
	device := &r.Model.Switches[sw]
	if device.Interlock == grid.InterlockStart && device.OpenMS == nil {
		return -1 // No setting gives the duration of its open, which it would complete under fault current.
	}
	endsAt := r.Now + fieldlink.DefaultCommandLifetime + r.boundOpenTime(sw) + term.ExpiryMargin
	if suppliedAt := r.BoundNextSupply(device.Segments[grid.From]); suppliedAt >= endsAt && r.IsDeadSwitch(sw) {
		return suppliedAt - endsAt
	}
	return -1
}

// CanOpenBeforeShot reports that an open of the closed switch sw, if it is released now, ends within the present dead
// time of the reclosing that supplies it.
func (r *Releaser) CanOpenBeforeShot(sw grid.SwitchIndex) bool { return r.getSpareDeadTime(sw) >= 0 }

// admitOpen returns why the open of sw by active cannot be released now, or nil. It may shorten the lifetime of
// command.
func (r *Releaser) admitOpen(active *statepb.Plan, sw grid.SwitchIndex, command *statepb.Command) error {
	if r.isUnderTest(sw) || r.isCloseBeyondMark(sw) {
		return errAwaitingClose
	}
	if r.mayLoopHideSequence(sw) || r.mayDeadRecloserHideTrip(sw) {
		return errAwaitingStatus
	}
	err := r.CheckOpen(sw)
	if errors.Is(err, errAwaitingLockout) && active.Purpose == statepb.Purpose_PURPOSE_RESTORATION {
		if spareTime := r.getSpareDeadTime(sw); spareTime >= 0 {
			r.Counters["start_open_in_dead_time"]++
			command.LifetimeExtensionMs = min(command.LifetimeExtensionMs, uint32(spareTime.Milliseconds()))
			return nil
		}
	}
	if err != nil {
		return err
	}
	settleDelay := r.GetSettleDelay(sw, r.boundOpenTime(sw))
	areBlocked, err := r.Blocker.RequireBlocksForMove(active.Id, sw, r.Blocker.FindOpenExposure(sw), settleDelay)
	if err == nil && !areBlocked {
		return errAwaitingStatus
	}
	return err
}
