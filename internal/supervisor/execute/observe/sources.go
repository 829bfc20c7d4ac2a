package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// A source is lost from a breaker's report of no voltage, until a later reading shows voltage.

// backfeedInterval is how often a lost source is reviewed while another one energizes its bus.
const backfeedInterval = time.Second

// noteSourceStatus follows a status of sw, or its silence.
func (o *Observer) noteSourceStatus(sw grid.SwitchIndex) {
	if source := o.GetBreakerSource(sw); source != grid.None {
		o.dueSources.Schedule(source, o.Now)
	}
	for _, side := range o.Model.Switches[sw].Segments {
		if feeder := o.Model.Segments[side].Feeder; o.Draft.HasLostSource() && feeder != grid.None &&
			o.Draft.IsSourceLost(o.Model.Feeders[feeder].Source) {
			o.dueSources.Schedule(o.Model.Feeders[feeder].Source, o.Now)
		}
	}
}

// NoteUnloggedStatus follows a status of the breaker sw whose logging is postponed. It may show the loss of its source.
func (o *Observer) NoteUnloggedStatus(sw grid.SwitchIndex) {
	if source := o.GetBreakerSource(sw); !o.Draft.IsSourceLost(source) && o.FindUnloggedLoss(sw) != nil {
		o.earlySources.Schedule(source, o.Now)
	}
}

// reviewSource logs the start of a loss of source, the end of its delay, and its end.
func (o *Observer) reviewSource(source grid.SourceIndex) {
	breaker, deadBefore := o.findDeadReading(source)
	if !o.Draft.IsSourceLost(source) {
		if breaker == grid.None || o.Contacts.IsSilent(breaker) && o.ProveSourceVoltage(source, deadBefore) {
			return
		}
		o.startSourceLoss(source, breaker)
	}
	loss := o.Draft.GetSourceLoss(source)
	lostBefore := o.ToLocalTime(loss.BeforeMs)
	if (breaker == grid.None || o.Contacts.IsSilent(breaker)) &&
		o.ProveSourceVoltage(source, max(deadBefore, lostBefore)) {
		if !o.isBackfed(source) {
			o.endSourceLoss(source)
			return
		}
		o.dueSources.Schedule(source, o.Now+backfeedInterval)
	}
	if actAt := lostBefore + o.Settings.SourceLossDelay; !loss.Lasting && o.Now < actAt {
		o.dueSources.Schedule(source, actAt)
	} else if !loss.Lasting {
		o.updateSourceLoss(source, func(loss *statepb.SourceLoss) { loss.Lasting = true })
	}
}

// findDeadReading returns a breaker whose newest status shows source dead, and when that arrived. It prefers one
// that is in contact, and then the latest. It returns grid.None and state.Never if there is none.
func (o *Observer) findDeadReading(source grid.SourceIndex) (breaker grid.SwitchIndex, receivedAt time.Duration) {
	breaker, receivedAt = grid.None, state.Never
	for _, sw := range o.Model.Segments[o.Model.Sources[source].Segment].Switches {
		switch link := o.Links.Link(sw); {
		case !o.IsLogged(sw) && o.FindUnloggedLoss(sw) == nil || link.Status.Live[o.GetSourceSide(sw)] ||
			o.precedesReturn(sw):
		case !o.Contacts.IsSilent(sw):
			return sw, link.ReceivedAt
		case link.ReceivedAt > receivedAt:
			breaker, receivedAt = sw, link.ReceivedAt
		}
	}
	return breaker, receivedAt
}

// precedesReturn reports that the newest status of the breaker sw is older than the logged return of its source.
func (o *Observer) precedesReturn(sw grid.SwitchIndex) bool {
	status := &o.Links.Link(sw).Status
	return slices.ContainsFunc(o.Draft.GetSourceLoss(o.GetBreakerSource(sw)).GetOutdatedClocks(),
		func(clock *statepb.ClockReading) bool {
			return int(clock.Address) == o.Model.GetAddress(sw) && clock.Cabinet == status.Cabinet &&
				status.Time <= term.FromMS(clock.TimeMs)
		})
}

// listOutdatedClocks bounds the present time on the clock of each breaker whose newest status shows source dead.
func (o *Observer) listOutdatedClocks(source grid.SourceIndex) (clocks []*statepb.ClockReading) {
	for _, sw := range o.Model.Segments[o.Model.Sources[source].Segment].Switches {
		if link := o.Links.Link(sw); link.IsHeard() && !link.Status.Live[o.GetSourceSide(sw)] {
			clocks = append(clocks, &statepb.ClockReading{Address: uint32(o.Model.GetAddress(sw)),
				Cabinet: link.Status.Cabinet, TimeMs: term.RoundUpMS(link.GetClockBound(o.Now))})
		}
	}
	return clocks
}

// isBackfed reports that closed switches join the bus of source to another source, whose voltage proves no return.
func (o *Observer) isBackfed(source grid.SourceIndex) bool {
	bus := o.Model.Sources[source].Segment
	return slices.ContainsFunc(o.Model.Segments[bus].Switches, func(breaker grid.SwitchIndex) bool {
		if other := o.Model.Segments[o.Model.Switches[breaker].Across(bus)].Source; other != grid.None {
			return o.Draft.IsClosed(breaker) && !o.Draft.IsSourceLost(other)
		}
		return o.Draft.IsClosed(breaker) && slices.ContainsFunc(
			o.Walker.WalkClosed(o.Draft.IsClosed, o.Model.Switches[breaker].Across(bus)).Breakers,
			func(other grid.SwitchIndex) bool { return !o.Draft.IsSourceLost(o.GetBreakerSource(other)) })
	})
}

// findLastLoss returns the index of the event in which a side last lost voltage, or 0 if events hold none.
func findLastLoss(events []switchio.Event, side grid.Side) int {
	index := len(events) - 1
	for index > 0 && !switchio.IsLoss(events, index, int(side)) {
		index--
	}
	return max(0, index)
}

// startSourceLoss dates the loss by the record of breaker.
func (o *Observer) startSourceLoss(source grid.SourceIndex, breaker grid.SwitchIndex) {
	start := o.FindUnloggedLoss(breaker)
	if events := o.Draft.Observation(breaker).Events; start == nil {
		start = &events[findPresentLoss(events, o.GetSourceSide(breaker))]
	}
	age := max(0, o.Links.Link(breaker).GetClockBound(o.Now)-start.Time)
	o.Logger.Warn("source lost", "source", o.Model.Sources[source].ID)
	started := statepb.SourceLoss{
		OutdatedClocks: o.Draft.GetSourceLoss(source).GetOutdatedClocks(),
		Incident:       o.Draft.AllocateID(), SinceWallMs: o.Draft.WallMS() - age.Milliseconds(),
		BeforeMs: term.RoundUpMS(max(0, o.StampLogTime()-age)),
	}
	o.updateSourceLoss(source, func(loss *statepb.SourceLoss) { *loss = started })
	o.cancelSuppliedCloses(source)
}

// cancelSuppliedCloses withdraws the closes that draw their supply from source. One could otherwise
// start after a quick return, with no account of the cold load that the loss has caused.
func (o *Observer) cancelSuppliedCloses(source grid.SourceIndex) {
	for _, segment := range o.Walker.ListSuppliedSegments(o.Draft.MayBeClosed, o.Model.Sources[source].Segment) {
		for _, sw := range o.Model.Segments[segment].Switches {
			if o.Draft.Switch(sw).Pending.GetClose() {
				o.Contacts.CancelCommand(sw)
			}
		}
	}
}

func (o *Observer) endSourceLoss(source grid.SourceIndex) {
	loss := o.Draft.GetSourceLoss(source)
	o.Logger.Info("source returned", "source", o.Model.Sources[source].ID)
	o.addSourceColdLoad(source, max(o.Now-o.ToLocalTime(loss.BeforeMs),
		time.Duration(o.Draft.WallMS()-loss.SinceWallMs)*time.Millisecond))
	o.updateSourceLoss(source, func(loss *statepb.SourceLoss) {
		loss.ReturnedWallMs, loss.OutdatedClocks = o.Draft.WallMS(), o.listOutdatedClocks(source)
		if age := o.estimateReturnAge(source); age > lateReportAge {
			loss.ReturnAgeMs = min(age.Milliseconds(), loss.ReturnedWallMs-loss.SinceWallMs)
		}
	})
	o.FreedSources = append(o.FreedSources, source)
}

// estimateReturnAge returns the time since source regained voltage, by the record of a breaker in contact, or 0.
func (o *Observer) estimateReturnAge(source grid.SourceIndex) time.Duration {
	var ages []time.Duration
	for _, breaker := range o.Model.Segments[o.Model.Sources[source].Segment].Switches {
		if !o.IsLogged(breaker) || o.Contacts.IsSilent(breaker) {
			continue
		}
		events, side := o.Draft.Observation(breaker).Events, o.GetSourceSide(breaker)
		for index := len(events) - 1; index > 0 && events[index].Live[side]; index-- {
			if !events[index-1].Live[side] {
				ages = append(ages, o.Links.Link(breaker).GetClockBound(o.Now)-events[index].Time)
			}
		}
	}
	if len(ages) == 0 {
		return 0
	}
	return slices.Min(ages)
}

// addSourceColdLoad follows a loss of source that was reported to last for deadTime.
func (o *Observer) addSourceColdLoad(source grid.SourceIndex, deadTime time.Duration) {
	if bus := o.Model.Sources[source].Segment; o.Model.Segments[bus].KW != 0 || o.Model.Segments[bus].KVAR != 0 {
		o.addColdLoad(bus, o.Settings.ColdLoad.GetFactor(deadTime+o.GetCloseDelay()), 0, false)
	}
}

// updateSourceLoss changes the record of source, and wakes whatever depends on its supply.
func (o *Observer) updateSourceLoss(source grid.SourceIndex, update func(*statepb.SourceLoss)) {
	bus, loss := o.Model.Sources[source].Segment, &statepb.SourceLoss{}
	if logged := o.Draft.GetSourceLoss(source); logged != nil {
		*loss = *logged
	}
	update(loss)
	o.Draft.UpdateSegment(bus, func(record *statepb.Segment) { record.SourceLoss = loss })
	o.WakeSupplied(bus)
}
