package judge

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// count is what the count rule says about the unsettled outages of a segment.
type count struct {
	verdict  statepb.Restriction_Verdict
	reason   evidence.Reason
	trippers []int
	awaited  []grid.SwitchIndex
	// isBesideSilence means that only silent switches could show where the current of a trip ended, and isCutByTrip
	// that one of those, which supplied the zone, is known to have tripped.
	isBesideSilence, isCutByTrip bool
	// hasWrongFlag means that a contradiction rests on the flags of several switches at one trip.
	hasWrongFlag bool
	// hasSeveralEntries means that more than one terminal has flagged an entry.
	hasSeveralEntries bool
}

// lacksEvidence reports that only a missing or an unmatched record keeps c from a higher verdict.
func (c count) lacksEvidence() bool { return c.reason >= evidence.LossesDiffer }

// applyCounts judges the outages of the restriction, and ends them if their counts balance.
func (x *examination) applyCounts() {
	result := x.recountWithSensedOpens(x.countPassages(zoneView{}))
	// The time bounds widen with age, so only an observation changes a verdict that awaits none.
	logged := x.next.Restriction.Counted
	isFinal := !x.isRaised && !x.hasNewEvents && !x.awaitsStatus && isFinalVerdict(logged)
	if (isFinal || x.hasEmptyRecord && !x.isRaised && logged == unproved) && !x.hasNewMarks {
		return
	}
	// Current that ended in a zone with silent switches may have ended anywhere in it.
	if result.verdict > cleared && result.verdict < inZone && result.reason != evidence.OutageUnreported &&
		(result.isCutByTrip || result.isBesideSilence && x.isInSilentZoneWithEntry()) {
		result = count{verdict: inZone, reason: evidence.EntryBesideSilence, awaited: result.awaited}
	}
	// The counts of two segments differ if they were joined after an outage of one.
	if result.verdict == unproved && (result.reason == evidence.ReportMissing || result.reason == evidence.LossesDiffer) &&
		x.countPassages(zoneView{matchesByTime: true}).verdict == faulted {
		result = count{verdict: inZone, reason: evidence.EntryLeftOver}
	}
	// Wider time bounds can leave an exit unexplained here, although another segment's count has explained it.
	if result.verdict < pending && result.reason == evidence.EntriesUncounted && x.sharesZoneWithLocatedFault() {
		result = count{verdict: inZone, reason: evidence.EntryLeftOver}
	}
	// A mark lowers no verdict. A suspect that it adds holds a fault only if an indicator is wrong.
	isMarkedBad := func(sw grid.SwitchIndex) bool { return x.Draft.Switch(sw).IndicatorBad }
	if (x.hasBadIndicator || slices.ContainsFunc(x.inputs, isMarkedBad)) && result.verdict < pending {
		if marked := x.countPassages(zoneView{usesMarks: true}); marked.verdict >= inZone {
			result = count{verdict: doubtful, reason: marked.reason}
		} else if marked.verdict == pending {
			result = marked
		} else if marked.verdict != cleared && logged == doubtful {
			return // Evidence has been lost.
		} else if result.verdict == cleared && marked.reason != evidence.EntriesUncounted {
			result = marked
		}
	}
	restriction := x.next.Restriction
	if isFinal && result.verdict <= logged || logged == faulted && result.verdict == cleared &&
		x.mayBalanceFalsely(result) {
		return
	}
	x.reason, x.awaitsStatus = result.reason, false
	if result.verdict == cleared {
		if x.addCountProof(state.BalancedCounts); x.Walker.FindSupplyPath(x.Draft.MayBeClosed, x.segment) != nil && len(x.sides) == 0 {
			x.endOutages(0) // A later supply may already have ended, so no time is proved.
		} else {
			x.endOutages(x.nowMS)
		}
		return
	}
	if x.awaitsStatus = len(result.awaited) > 0; x.keepsVerdict(result) {
		return
	}
	if x.awaited = result.awaited; result.lacksEvidence() {
		x.addCountProof(state.IncompleteCounts)
	} else {
		x.addCountProof(state.RefutingCounts)
	}
	if len(x.awaited) > 0 {
		x.recheckAt = min(x.recheckAt, x.Now+x.Links.RoundTrip(x.awaited[0]))
	}
	restriction.Counted, restriction.Trippers = result.verdict, nil
	for _, sw := range result.trippers {
		restriction.Trippers = append(restriction.Trippers, int32(sw))
	}
}

// isInSilentZoneWithEntry reports that fault current entered the zone that the silent switches join to the segment,
// that it did not leave, and that no fault was located in that zone while they were in contact, or a mark has
// extended that fault.
func (x *examination) isInSilentZoneWithEntry() bool {
	joined := x.Walker.Walk(func(sw grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return !(zoneView{reader: x.reader, joinsSilent: true}).isBoundary(sw) &&
			(x.Draft.IsClosed(sw) || x.Draft.Switch(sw).ClosedUntilMs >= x.next.Restriction.OpenedMs)
	}, x.segment).Segments
	isLocated, isExtended := false, false
	for _, member := range joined {
		if restriction := x.Draft.Segment(member).Restriction; member != x.segment {
			// Only an upgrade or a change of the model imposes faulted, for a fault that was located before it.
			isLocated = isLocated || max(restriction.GetCounted(), restriction.GetImposed()) == faulted
			isExtended = isExtended || restriction.GetImposed() == inZone
		}
	}
	return (!isLocated || isExtended) && x.countPassages(zoneView{joinsSilent: true}).verdict >= inZone
}

// mayBalanceFalsely reports that result, which clears a located fault, may lack evidence or rest on the exit of another
// trip. A closed mark may join two zones that each had a trip of their own. Their entries show that, unless a much
// later outage causes the count, when events have been dropped and the time bounds have widened.
func (x *examination) mayBalanceFalsely(result count) bool {
	restriction := x.next.Restriction
	isMarkedLater := func(sw grid.SwitchIndex) bool {
		mark := x.Draft.Switch(sw).Inferred
		return mark.GetByPerson() && mark.LogTimeMs >= restriction.OpenedMs
	}
	isRaisedLater := term.FromMS(restriction.RaisedMs-restriction.OpenedMs) > getReportHorizon(x.termView)
	return (result.hasSeveralEntries || isRaisedLater) && slices.ContainsFunc(x.inputs, isMarkedLater) ||
		!x.isRaised && slices.ContainsFunc(x.inputs, x.startsAfterOutage)
}

// keepsVerdict reports that result differs from the logged verdict only since evidence has been lost.
func (x *examination) keepsVerdict(result count) bool {
	logged := x.next.Restriction.Counted
	isLost := slices.ContainsFunc(x.inputs, x.startsAfterOutage)
	switch {
	case logged >= inZone && result.verdict < logged:
		return isLost || x.isRaised || result.verdict == pending || result.verdict < pending && result.lacksEvidence() ||
			logged == faulted && (result.reason != evidence.Contradiction || result.hasWrongFlag && x.mayMixTrips())
	case x.isRaised || !isFinalVerdict(logged):
		return false
	case logged == doubtful:
		return isLost || result.verdict == pending
	case len(x.next.Restriction.Trippers) > 0 && !x.hasAddedEvents && result.verdict == unproved && result.lacksEvidence():
		return true // Only the time bounds have widened.
	case len(x.next.Restriction.Trippers) == 0 && !x.hasAddedEvents && result.verdict == logged && len(result.trippers) > 0:
		return true // Only the time bounds have changed, as they do with the leader.
	}
	return isLost && result.verdict <= doubtful && len(x.next.Restriction.Trippers) == 0
}

// startsAfterOutage reports that the counters of sw may have restarted since the restriction was opened.
func (x *examination) startsAfterOutage(sw grid.SwitchIndex) bool {
	report := x.getReport(sw)
	if report == nil {
		return false
	}
	startedAt := max(report.Sides[grid.From].Losses[0].LostAt, report.Sides[grid.To].Losses[0].LostAt)
	_, startedBefore := boundReading(x.termView, sw, startedAt)
	return startedBefore >= x.ToLocalTime(x.next.Restriction.OpenedMs)-time.Second
}

// buildZone returns the zone of the segment as it may have been during the unsettled outages.
func (x *examination) buildZone(view zoneView) (z evidence.Zone) {
	z.Settings = x.getTripSettings()
	z.UsualTripTime, z.MatchesByTime = x.Settings.GetUsualTripTime(), view.matchesByTime
	if view.usesMarks { // The flags clear the segment too, so a supply need only outlast a usual trip.
		z.MaxTripTime = z.UsualTripTime
	}
	if z.EnergizedBy = x.energizedBy; x.endsLive() {
		z.EnergizedBy = x.Now // A switch that is still dead has yet to report that supply.
	}
	openedAt := x.ToLocalTime(x.next.Restriction.OpenedMs) - 2*time.Millisecond
	view.reader, view.since, view.until, view.inputs = x.reader, min(openedAt, x.sharedAfter), x.Now, &x.inputs
	view.raisedMS, view.hasBadIndicator = x.next.Restriction.RaisedMs, &x.hasBadIndicator
	view.lostBefore = max(z.EnergizedBy, x.ToLocalTime(x.next.Restriction.RaisedMs))
	// Only the second round knows the period of the losses.
	awaitedSensors := view.awaitedSensors
	view.firstLostBefore, view.awaitedSensors = x.ToLocalTime(x.next.Restriction.OpenedMs), nil
	for range 2 {
		members := view.listMembers(member{segment: x.segment, fuse: grid.None})
		z.Terminals, z.IsEnclosed = view.listTerminals(members, nil), view.isEnclosed(members)
		for index := range z.Terminals {
			x.assignBaseline(&z.Terminals[index], view.joinsSilent)
		}
		since, until := boundLosses(&z)
		view.since, view.until = min(since, view.since), max(until, x.ToLocalTime(x.next.Restriction.RaisedMs))
		view.untilMS, view.awaitedSensors = view.boundLoggedLosses(&z), awaitedSensors
	}
	return z
}

// endsLive reports that the latest that the segment's own switches have sensed is a supply.
func (x *examination) endsLive() bool {
	return slices.ContainsFunc(x.sides, func(s side) bool { return s.IsLive && s.LossCount == x.lastOutage })
}

// assignBaseline sets the losses of t that the proofs for the segment have settled. A loss of another segment is
// settled if it was reported before the last proof or, with settlesLateReports, if it may have preceded that proof.
// The second suits only a count that can do no more than raise a verdict.
func (x *examination) assignBaseline(t *evidence.Terminal, settlesLateReports bool) {
	if t.Report == nil {
		return
	}
	s, restriction := side{&t.Report.Sides[t.Side], grid.SwitchIndex(t.Switch), t.Report}, x.next.Restriction
	number, isSettled := x.next.SettledOutage, true
	if grid.SegmentIndex(t.Segment) != x.segment && t.Report.Cabinet != x.Draft.Switch(s.sw).Cabinet {
		// No anchor dates a replaced record, but the log may hold the outage that ended its last lasting supply.
		index, _ := s.FindLastingSupply(s.report.SampledAt, x.getTripSettings())
		if other := x.Draft.Segment(grid.SegmentIndex(t.Segment)); !settlesLateReports || index == len(s.Losses) ||
			!other.Dead || other.DeadBeforeMs > x.next.ProvedMs {
			index = 0
		}
		number = s.getLossNumber(index)
	} else if grid.SegmentIndex(t.Segment) != x.segment {
		provedBy := max(findLoggedCabinetTime(x.termView, s.sw, x.next.ProvedMs),
			boundCabinetTime(x.termView, s.sw, x.next.RepairedMs)+x.Settings.TripTime)
		for _, loss := range s.Losses[1:] {
			if settlesLateReports && x.next.ProvedMs != 0 &&
				x.boundChange(s.report, loss.LostAt) <= x.ToLocalTime(x.next.ProvedMs) {
				provedBy = max(provedBy, loss.LostAt)
			}
		}
		if number, isSettled = s.findLastLossBefore(provedBy); !isSettled {
			// The segment had no restriction when the record began.
			number = s.getLossNumber(0)
			isSettled = s.Losses[0].LostAt <= boundCabinetTime(x.termView, s.sw, restriction.OpenedMs) &&
				number <= x.Draft.Segment(grid.SegmentIndex(t.Segment)).SettledOutage && !x.mayFollowSupply(s)
		}
		if earlier, isFound := x.findEarlierOutage(s); isFound && (!isSettled || earlier > number) {
			number, isSettled = earlier, true
		}
	} else if s.getLossNumber(0) == number {
		isSettled = !x.mayFollowSupply(s)
	} else if x.isMisnumbered(s) {
		number--
	}
	if isSettled {
		t.Baseline = evidence.Baseline{Cabinet: t.Report.Cabinet, LossCount: number}
	}
}

// findEarlierOutage returns the number of the last outage of s, a side of another segment, that a lasting supply had
// ended in the log before the segment's own outage and restriction began. It was judged for the segment in its time.
func (x *examination) findEarlierOutage(s side) (number uint32, isFound bool) {
	index, _ := s.FindLastingSupply(s.report.SampledAt, x.getTripSettings())
	suppliedAt := s.SuppliedAt
	if index < len(s.Losses) {
		suppliedAt = s.Losses[index].SuppliedAt
	}
	return s.getLossNumber(index - 1), index > 0 && x.next.Dead &&
		findLoggingTime(x.termView, s.sw, suppliedAt) < min(x.next.DeadBeforeMs, x.next.Restriction.OpenedMs)
}

// isMisnumbered reports that the loss of s with the number of the last settled outage is a later one: it followed the
// last proof, and the supply that ended that outage at another switch. A new cabinet takes its numbers from its
// neighbours, whose reports may be late.
func (x *examination) isMisnumbered(s side) bool {
	index := s.getLossIndex(x.next.SettledOutage)
	if index < 1 || index >= len(s.Losses) {
		return false
	}
	lostAfter := x.boundChange(s.report, s.Losses[index].LostAt)
	return lostAfter > x.ToLocalTime(max(x.next.ProvedMs, x.next.RepairedMs)) &&
		slices.ContainsFunc(x.sides, func(other side) bool {
			suppliedAt, next := other.SuppliedAt, other.getLossIndex(x.next.SettledOutage)+1
			if next < 1 || next > len(other.Losses) || next == len(other.Losses) && !other.IsLive {
				return false
			} else if next < len(other.Losses) {
				suppliedAt = other.Losses[next].SuppliedAt
			}
			return boundChangeEnd(other.report, suppliedAt) < lostAfter
		})
}

// mayFollowSupply reports that s holds one outage, and that its cabinet may have started after a possible supply of the
// segment. It cannot tell which outage it is in.
func (x *examination) mayFollowSupply(s side) bool {
	provedMS := max(x.next.ProvedMs, x.next.RepairedMs, x.doubtedAfterMS)
	return x.next.Restriction.EnergizedByMs != 0 && !s.IsLive && len(s.Losses) == 1 &&
		s.Losses[0].LostAt > boundCabinetTime(x.termView, s.sw, provedMS)
}

// countPassages judges the segment by its own section or, if that has no controller, by the nearest ones that have.
func (x *examination) countPassages(view zoneView) (result count) {
	z := x.buildZone(view)
	var sections []int
	for index := range z.Terminals {
		if t := &z.Terminals[index]; !slices.Contains(sections, t.Section) {
			sections = append(sections, t.Section)
		}
	}
	if slices.Contains(sections, 0) && !view.joinsSilent || len(sections) == 0 {
		sections = []int{0}
	}
	for index, section := range sections {
		if other := x.countSection(&z, section); index == 0 || other.verdict > result.verdict {
			result = other
		}
	}
	return result
}

func (x *examination) countSection(z *evidence.Zone, section int) count {
	judgement := z.Assess(int(x.segment), section)
	result := count{reason: judgement.Reason, trippers: judgement.Trippers, hasWrongFlag: judgement.HasWrongFlag}
	result.hasSeveralEntries = z.CountFlagged(true) > 1
	if slices.Contains(result.trippers, grid.None) {
		result.trippers = nil
	}
	if result.reason == evidence.NoReason && x.lacksWitness(z) {
		result.reason, judgement.AwaitsReport = evidence.HistoryMissing, true
	}
	if result.reason == evidence.NoReason && section != 0 && x.next.Dead {
		if awaited, isAwaited := x.awaitLateralIncident(z); isAwaited {
			return count{verdict: pending, reason: evidence.ReportMissing, awaited: awaited}
		}
	}
	if result.reason == evidence.NoReason && x.hasUncountedLatch(z) {
		return x.createLatchedCount()
	}
	if x.isOnlyShared && x.next.Dead || !x.next.Dead && (x.endsLive() && !x.isUnsensed() || len(x.sides) == 0) {
		result.reason = judgement.LossReason
	}
	if result.reason.GetVerdict() == evidence.Incomplete || judgement.AwaitsReport ||
		result.reason == evidence.Contradiction {
		result.awaited = x.listAwaited()
		for _, sw := range judgement.UnfinishedSuppliers {
			if !slices.Contains(result.awaited, grid.SwitchIndex(sw)) && !x.hasEndedRecord(z, sw) {
				result.awaited = append(result.awaited, grid.SwitchIndex(sw))
			}
		}
	}
	if result.reason == evidence.OutageUnreported && len(result.awaited) == 0 {
		// Every controller in contact has kept its supply, so an open of a switch with no controller began the outage.
		if result.reason = judgement.LossReason; len(x.sides) > 0 || x.mayHidePassage(z) {
			result.reason = max(result.reason, evidence.SwitchSilent)
		}
	}
	for index := range z.Terminals {
		t := &z.Terminals[index]
		if record := x.Draft.Switch(grid.SwitchIndex(t.Switch)); t.IsSilent && t.ClosedUntil != evidence.Never &&
			!x.isSampledAfterTrips(t.Report) &&
			result.reason != evidence.OuterFlagsOnly && result.reason != evidence.Contradiction {
			result.isBesideSilence = true
			result.isCutByTrip = result.isCutByTrip || t.SupplyUntil != evidence.Never && record.Inferred != nil &&
				record.Tripped && !hasFlag(z, false)
		}
	}
	switch reason := result.reason; {
	case reason == evidence.NoReason:
		result.verdict = cleared
	case x.isProtectedByFuse(z, &result):
		// A fuse can fail to open. The restriction of the trunk covers that only while the two are joined.
		if result.verdict = cleared; reason != evidence.UnseenTrip && !x.isJoinedToSupplier(z) {
			result.verdict, result.awaited = unproved, nil
		}
	case reason == evidence.EntryLeftOver:
		result.verdict = faulted
	case reason == evidence.EntryBesideSilence || reason == evidence.EntryMasked:
		result.verdict, result.awaited = inZone, nil
	case reason.GetVerdict() == evidence.Incomplete && len(result.awaited) > 0:
		result.verdict = pending
	case reason == evidence.ReportMissing && hasFlag(z, true) && !hasFlag(z, false) && hasEveryLoss(z):
		result.verdict = inZone // The reports cannot be matched, but none could show an exit.
	case x.next.Restriction.Counted != doubtful && (x.isRaised || x.next.Restriction.Counted >= pending) &&
		x.hasIsolatedUnreported():
		result.verdict = inZone
	case reason == evidence.Contradiction && len(result.awaited) > 0 && x.next.Restriction.Counted != doubtful:
		result.verdict = pending
	case reason == evidence.Contradiction:
		result.verdict = doubtful
	case reason == evidence.SwitchSilent && x.awaitsSilence(z):
		result.verdict = pending
	case len(result.awaited) > 0:
		result.verdict = provisional
	default:
		result.verdict = unproved
	}
	return result
}

// lacksWitness reports that the only switches of the dead segment that have reported since its last possible supply
// may have started after that supply, and hold no loss. If none has reported, those of its zone stand in.
func (x *examination) lacksWitness(z *evidence.Zone) (isLacking bool) {
	isOwn := func(t evidence.Terminal) bool { return grid.SegmentIndex(t.Segment) == x.segment }
	isCurrent := func(t evidence.Terminal) bool { return t.Report != nil && t.Report.SampledAfter > z.EnergizedBy }
	hasOwnReport := slices.ContainsFunc(z.Terminals, func(t evidence.Terminal) bool { return isOwn(t) && isCurrent(t) })
	for _, t := range z.Terminals {
		if !isCurrent(t) || hasOwnReport && !isOwn(t) {
			continue
		}
		if t.Baseline.Cabinet != 0 || len(t.Report.Sides[t.Side].Losses) > 1 || t.Report.Sides[t.Side].IsLive {
			return false
		}
		isLacking = x.next.Dead
	}
	return isLacking
}

func listSuppliers(terminals []evidence.Terminal) []evidence.Terminal {
	return slices.DeleteFunc(slices.Clone(terminals),
		func(t evidence.Terminal) bool { return t.SupplyUntil == evidence.Never })
}

// countPassagesSince returns the number of passages that t may have flagged since a local time, or -1 if its record
// does not cover them all.
func (x *examination) countPassagesSince(t *evidence.Terminal, since time.Duration) (passageCount int) {
	sw := grid.SwitchIndex(t.Switch)
	if t.Report == nil || t.IsSilent || !t.HasIndicator || t.Report.Cabinet != x.Draft.Switch(sw).Cabinet ||
		t.Report.Sides[t.Side].IsLive {
		return -1
	}
	for _, event := range slices.Backward(x.Draft.Observation(sw).Events) {
		if _, before := boundReading(x.termView, sw, event.Time); before < since {
			return passageCount
		} else if event.Sequence == t.Report.FirstSequence {
			break
		}
		if event.Passage != switchio.NoPassage {
			passageCount++
		}
	}
	return -1
}

// hasFlag reports that a terminal of z has flagged an entry, or else a possible exit, with an unsettled loss.
func hasFlag(z *evidence.Zone, isEntry bool) bool { return z.CountFlagged(isEntry) > 0 }

// hasEveryLoss reports that each terminal of z that may have been closed holds the event of its latest loss.
func hasEveryLoss(z *evidence.Zone) bool {
	return !slices.ContainsFunc(z.Terminals, func(t evidence.Terminal) bool {
		return t.ClosedUntil != evidence.Never && (t.Report == nil || len(t.Report.Sides[t.Side].Losses) < 2)
	})
}

// mayHidePassage reports that fault current may have entered z that no lateral incident accounts for yet.
func (x *examination) mayHidePassage(z *evidence.Zone) bool {
	return slices.ContainsFunc(z.Terminals, func(t evidence.Terminal) bool {
		sw, exit := grid.SwitchIndex(t.Switch), t.GetExitDirection()
		isUnexamined := slices.ContainsFunc(x.Draft.Observation(sw).Events, func(event switchio.Event) bool {
			return event.Sequence > x.Draft.Switch(sw).ExaminedSequence && event.HasSag &&
				event.Passage != switchio.NoPassage && event.Passage != exit
		})
		return t.SupplyUntil != evidence.Never && (t.IsSilent || !t.HasIndicator || isUnexamined)
	})
}

// hasIsolatedUnreported reports that a switch of the segment has opened under its grant in an outage whose start it no
// longer holds. The controllers had then located a fault on one of its sides, and nothing shows that it was the other.
func (x *examination) hasIsolatedUnreported() bool {
	isUnenclosed := func(segment grid.SegmentIndex) bool {
		return slices.ContainsFunc(x.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return !x.Contacts.IsSilent(sw) && x.Draft.IsClosed(sw)
		})
	}
	return slices.ContainsFunc(x.sides, func(s side) bool {
		events, far := x.Draft.Observation(s.sw).Events, x.Model.Switches[s.sw].Across(x.segment)
		if last := &events[len(events)-1]; last.Closed || last.Cause != switchio.CauseGrant || s.IsLive ||
			len(s.Losses) > 1 || s.LossCount <= x.next.SettledOutage {
			return false
		}
		other := x.Draft.Segment(far).Restriction
		return x.isSource(far) || other.GetCounted() != faulted && (!isUnenclosed(x.segment) || isUnenclosed(far))
	})
}

// awaitsSilence reports a closed boundary switch whose link may yet prove to work. Its report could locate a fault.
func (x *examination) awaitsSilence(z *evidence.Zone) (isAwaited bool) {
	for index := range z.Terminals {
		t := &z.Terminals[index]
		if at := x.Contacts.GetUnreachableTime(grid.SwitchIndex(t.Switch)); t.IsSilent && x.Now < at &&
			t.SupplyUntil != evidence.Never {
			isAwaited, x.recheckAt = true, min(x.recheckAt, at)
		}
	}
	return isAwaited
}

// listAwaited returns the inputs in contact whose newest status may precede the end of the latest trip.
func (x *examination) listAwaited() (awaited []grid.SwitchIndex) {
	for _, sw := range x.inputs {
		if x.Model.Switches[sw].Remote && !x.Contacts.IsSilent(sw) && !x.isSampledAfterTrips(x.getReport(sw)) {
			awaited = append(awaited, sw)
		}
	}
	// Those that have reported a loss only confirm it, so they are asked last.
	if unreported := slices.DeleteFunc(slices.Clone(awaited), x.hasReportedOutage); len(unreported) > 0 {
		return unreported
	}
	return awaited
}

// isSampledAfterTrips reports that report, which may be nil, follows the end of the latest trip.
func (x *examination) isSampledAfterTrips(report *evidence.Report) bool {
	raisedAt := max(x.ToLocalTime(x.next.Restriction.RaisedMs), x.energizedBy)
	return report != nil && report.SampledAfter > raisedAt+4*switchio.GetGroupWindow(x.Settings.SenseTime)
}

// hasReportedOutage reports that the record of sw shows each side that is logged as dead in its latest outage.
func (x *examination) hasReportedOutage(sw grid.SwitchIndex) bool {
	report := x.getReport(sw)
	for index, segment := range x.Model.Switches[sw].Segments {
		if report == nil || x.Draft.IsDead(segment) && (report.Sides[index].IsLive ||
			report.Sides[index].LossCount < x.Draft.Segment(segment).Restriction.GetLastOutage()) {
			return false
		}
	}
	return true
}
