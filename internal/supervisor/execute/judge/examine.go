package judge

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

const (
	cleared     = statepb.Restriction_VERDICT_CLEAR
	unproved    = statepb.Restriction_VERDICT_UNPROVED
	provisional = statepb.Restriction_VERDICT_PROVISIONAL
	doubtful    = statepb.Restriction_VERDICT_DOUBTFUL
	pending     = statepb.Restriction_VERDICT_PENDING
	inZone      = statepb.Restriction_VERDICT_IN_ZONE
	faulted     = statepb.Restriction_VERDICT_FAULTED
)

// isFinalVerdict reports a counted verdict that does not wait for reports.
func isFinalVerdict(verdict statepb.Restriction_Verdict) bool {
	return verdict != cleared && verdict != pending && verdict != provisional
}

// examination derives the next record of one segment. It changes nothing else, so it can run on a worker.
type examination struct {
	reader
	segment grid.SegmentIndex
	// next has the new values of the fields that this package keeps. Its Restriction is a copy.
	next  statepb.Segment
	nowMS uint64
	// sides are the histories of the segment's own switches, and lastOutage the number of their latest loss.
	sides      []side
	lastOutage uint32
	// energizedBy is a local time after the start of the latest supply that may have reached it.
	energizedBy time.Duration
	// doubtedAfterMS, unless 0, is a log time before every supply that the restriction stands for.
	doubtedAfterMS uint64
	// isRaised means that an outage has been added to the restriction.
	isRaised bool
	// isOnlyShared means that the restriction is new, and has no other cause than a loss beside the segment, which
	// followed the local time sharedAfter.
	isOnlyShared bool
	sharedAfter  time.Duration
	// isSettledUnjudged means that a repair report has settled an outage which was not logged at that report.
	isSettledUnjudged bool
	// isSettledUncounted means that a supply, a line test or a repair report has settled an outage.
	isSettledUncounted bool
	// isNewlyLocated means that the logging of the result has raised the counted verdict to a located fault.
	isNewlyLocated bool
	// uncountedMS is the result of findUncountedOutage while some open mark is unproved.
	uncountedMS uint64
	// hasNewEvents means that an input has gained an event since the last examination, and hasNewMarks a mark.
	hasNewEvents, hasNewMarks bool
	// hasEmptyRecord means that an input has a new cabinet with no event, and that no other input has added one.
	hasEmptyRecord bool
	// hasAddedEvents means that an input has added an event in this step.
	hasAddedEvents bool
	// hasBadIndicator means that a count has read an indicator which may have been marked bad at its losses.
	hasBadIndicator bool

	// proofs lists what has been applied to next, in order.
	proofs  []state.Proof
	reason  evidence.Reason
	inputs  []grid.SwitchIndex
	awaited []grid.SwitchIndex
	// keepsDoubt means that a possible supply still lasts, so that the segment needs a proof once that has been cut.
	keepsDoubt   bool
	awaitsStatus bool
	recheckAt    time.Duration
}

func (j *Judge) examineSegment(r reader, segment grid.SegmentIndex) examination {
	x := examination{
		reader: r, segment: segment, next: *r.Draft.Segment(segment), nowMS: term.RoundUpMS(r.Draft.LogTime(r.Now)),
		sides: r.listSides(segment), lastOutage: j.getOutageNumber(segment), recheckAt: term.NoDeadline,
		energizedBy: state.Never, sharedAfter: r.Now, hasNewEvents: j.watches.Get(segment).hasNewEvents,
		awaitsStatus: j.watches.Get(segment).awaitsStatus, hasNewMarks: j.watches.Get(segment).hasNewMarks,
	}
	x.hasAddedEvents = j.hasAddedEvents(j.watches.Get(segment).inputs)
	x.hasEmptyRecord = j.watches.Get(segment).hasEmptyRecords && !x.hasAddedEvents
	x.next.Restriction = cmp.Or(x.next.Restriction.CloneVT(), &statepb.Restriction{})
	if energizedBy, isKnown := j.energizedBy[segment]; isKnown {
		x.energizedBy = energizedBy
	}
	if loggedMS := x.next.Restriction.EnergizedByMs; loggedMS != 0 {
		x.energizedBy = max(x.energizedBy, r.ToLocalTime(loggedMS))
	}
	if sharedAfter, isShared := j.sharedAfter[segment]; isShared {
		x.sharedAfter = sharedAfter
	}
	if d := j.watches.Get(segment).doubt; d <= possibleSupply {
		x.doubtedAfterMS = j.doubtedAfterMS[segment]
	}
	x.applySupplies()
	x.reinstateFault()
	x.applyRepair()
	x.addOutages(j.watches.Get(segment).doubt)
	if x.isOpen() {
		x.applyCounts()
	}
	if !x.isOpen() && x.next.Restriction.Imposed == cleared {
		x.next.Restriction = nil
	} else if !x.isOpen() && x.hasSilenceEnded() {
		x.addCountProof(state.BalancedCounts)
		x.next.Restriction = nil
	} else {
		x.watchSupply()
	}
	if r.Draft.HasUnprovedOpens() {
		x.uncountedMS = x.findUncountedOutage()
	}
	return x
}

// hasSilenceEnded reports that the imposed verdict stands only for silent controllers, and that every switch of the
// segment has since reported, with a good indicator and from a cabinet that has sensed a loss.
func (x *examination) hasSilenceEnded() bool {
	restriction := x.next.Restriction
	if !restriction.ImposedBySilence || x.keepsDoubt ||
		len(x.sides) < len(x.Draft.Laterals.ListOuterSwitches(x.Model, x.segment)) ||
		slices.ContainsFunc(x.sides, func(s side) bool {
			return len(s.Losses) < 2 || x.getEquipment(s.sw, x.boundUnsettledLosses(s.sw, x.segment)).isMarkedBad
		}) {
		return false
	}
	imposedAt := x.ToLocalTime(restriction.ImposedMs) + switchio.GetGroupWindow(x.Settings.SenseTime)
	x.awaitsStatus = slices.ContainsFunc(x.sides, func(s side) bool { return s.report.SampledAfter <= imposedAt })
	return !x.awaitsStatus
}

// isOpen reports that the restriction has outages that no proof has settled.
func (x *examination) isOpen() bool { return x.next.Restriction.OpenedMs != 0 }

// addOutages adds the newly reported losses to the restriction, and the outage for which d stands.
func (x *examination) addOutages(d doubt) {
	restriction := x.next.Restriction
	if d == possibleSupply && (!x.next.Dead || x.Walker.FindSupplyPath(x.isClosedOrClosing, x.segment) != nil) {
		x.keepsDoubt, d = x.next.Dead, noDoubt
	}
	if d == noDoubt && x.lastOutage <= max(x.next.SettledOutage, restriction.LastOutage) {
		return
	}
	x.isOnlyShared = d == sharedLoss && !x.isOpen()
	// The report of an outage that is already logged adds no later one.
	isFirstReport := d == noDoubt && x.isOpen() && x.next.Dead && restriction.LastOutage <= x.next.SettledOutage &&
		x.lastOutage == x.next.SettledOutage+1 && x.isLossBefore(restriction.RaisedMs)
	if restriction.LastOutage = x.lastOutage; !isFirstReport {
		x.isRaised, restriction.OpenedMs, restriction.RaisedMs = true, cmp.Or(restriction.OpenedMs, x.nowMS), x.nowMS
	}
	if logTime := x.Draft.LogTime(x.energizedBy); d != noDoubt && logTime > 0 {
		restriction.EnergizedByMs = term.RoundUpMS(logTime)
	}
}

// isClosedOrClosing reports a closed switch, or one in contact whose close is under way.
func (r reader) isClosedOrClosing(sw grid.SwitchIndex) bool {
	return r.Draft.IsClosed(sw) || r.Draft.Switch(sw).Pending.GetClose() && !r.Contacts.IsSilent(sw)
}

// isLossBefore reports that the latest reported loss provably precedes a log time.
func (x *examination) isLossBefore(logTimeMS uint64) bool {
	return slices.ContainsFunc(x.sides, func(s side) bool {
		number, isFound := s.findLastLossBefore(boundCabinetTime(x.termView, s.sw, logTimeMS) + x.Settings.SenseTime)
		return isFound && number == x.lastOutage
	})
}

// addCountProof notes that the counts of every reported outage have been judged.
func (x *examination) addCountProof(kind state.ProofKind) {
	number := max(x.lastOutage, x.next.Restriction.LastOutage)
	x.proofs = append(x.proofs, state.Proof{Kind: kind, Segment: x.segment, LogTimeMS: x.nowMS, OutageNumber: number})
}

// settleOutages applies a proof that the segment held no fault after the outage with that number.
func (x *examination) settleOutages(kind state.ProofKind, number uint32) {
	restriction := x.next.Restriction
	if number <= x.next.SettledOutage {
		return
	}
	x.isSettledUncounted = true
	if x.next.SettledOutage = number; x.isOpen() && number >= restriction.LastOutage {
		x.proofs = append(x.proofs, state.Proof{Kind: kind, Segment: x.segment, OutageNumber: number})
		restriction.Counted, restriction.Trippers = pending, nil // What is left has not been judged.
	}
}

// endOutages applies a proof that covers every outage of the restriction.
func (x *examination) endOutages(provedMS uint64) {
	restriction := x.next.Restriction
	x.next.SettledOutage = max(x.next.SettledOutage, restriction.LastOutage)
	x.next.ProvedMs = max(x.next.ProvedMs, provedMS)
	x.next.Restriction = &statepb.Restriction{
		Imposed: restriction.Imposed, ImposedMs: restriction.ImposedMs, ImposedBySilence: restriction.ImposedBySilence,
	}
}

// applyProof applies a proof, observed at witness, that the segment held no fault at a log time, or later.
func (x *examination) applyProof(kind state.ProofKind, witness grid.SegmentIndex, provedMS uint64) {
	restriction := x.next.Restriction
	if x.isOpen() || restriction.Imposed != cleared {
		x.proofs = append(x.proofs, state.Proof{Kind: kind, Segment: witness, LogTimeMS: provedMS})
	}
	if restriction.ImposedMs <= provedMS {
		restriction.Imposed, restriction.ImposedMs, restriction.ImposedBySilence = cleared, 0, false
	}
	if x.isOpen() && restriction.RaisedMs <= provedMS {
		x.isSettledUncounted = true
		x.endOutages(provedMS)
	}
}

// applySupplies applies the lasting supplies, and the passed line test that a supply shows to have reached the segment.
func (x *examination) applySupplies() {
	for _, s := range x.sides {
		if testedMS := x.next.Restriction.TestedMs; testedMS != 0 &&
			x.boundChange(s.report, x.getSupplyEnd(s)) > x.ToLocalTime(testedMS) {
			x.settleBefore(state.PassedLineTest, testedMS, 0)
			x.applyProof(state.PassedLineTest, x.segment, testedMS)
		}
		if number, provedAt, isFound := x.findLastingSupply(s); isFound {
			if number >= x.next.SettledOutage {
				x.next.UntestedSupplyCount = 0
			}
			// A stop of the local clock can date a supply after the outage that ended it.
			if x.settleOutages(state.LastingSupply, number); !x.isOpen() || number >= x.next.Restriction.LastOutage {
				x.applyProof(state.LastingSupply, x.segment, x.convertProofTime(provedAt))
			}
		}
	}
	if len(x.sides) > 0 && !x.isUnsensed() {
		return
	}
	if x.next.UntestedSupplyCount > 0 && x.hasZoneOutlastedTrip() {
		x.next.UntestedSupplyCount = 0
	}
	// A supply of every sensor that unmoved joints connect to the segment is its own, unless an open awaits its mark.
	provedAt := x.Now
	sensors, attestedMS := x.listJoinedSensors()
	for _, sensor := range sensors {
		latest := state.Never
		for _, s := range x.listSides(sensor) {
			if x.wasDeadBeside(s) {
				return
			}
			_, at, _ := x.findLastingSupply(s)
			latest = max(latest, at)
		}
		provedAt = min(provedAt, latest)
	}
	provedMS := x.convertProofTime(provedAt - x.Settings.GetMaxTripTime())
	if len(sensors) > 0 && provedAt != state.Never && provedMS >= attestedMS {
		isLocated := x.next.Restriction.Counted >= inZone
		x.applyProof(state.LastingSupply, sensors[0], provedMS)
		if isLocated && !x.isOpen() && len(x.sides) > 0 {
			x.next.AssumedSupplyMs = x.nowMS
		}
	}
}

// hasZoneOutlastedTrip reports a lasting supply in the zone of the segment since its last proof. Behind a fuse or a mark,
// that proves nothing but that the supplies so far have not all ended in a trip.
func (x *examination) hasZoneOutlastedTrip() bool {
	members := x.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return !x.Model.Switches[sw].Remote && x.Draft.IsClosed(sw) && !x.Draft.Laterals.Contains(far)
	}, x.segment).Segments
	return slices.ContainsFunc(members, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(x.listSides(member), func(s side) bool {
			_, provedAt, isFound := x.findLastingSupply(s)
			return isFound && x.convertProofTime(provedAt) > x.next.ProvedMs
		})
	})
}

// reinstateFault imposes a fault that an assumed supply has ended, if a switch of the segment was dead throughout.
func (x *examination) reinstateFault() {
	assumedAt, restriction := x.ToLocalTime(x.next.AssumedSupplyMs), x.next.Restriction
	if x.next.AssumedSupplyMs > x.next.RepairedMs && (restriction.Imposed < inZone || restriction.ImposedBySilence) &&
		slices.ContainsFunc(x.sides, func(s side) bool {
			lostBefore := boundChangeEnd(s.report, s.Losses[len(s.Losses)-1].LostAt)
			return !s.IsLive && s.LossCount == x.next.SettledOutage && s.report.SampledAfter > assumedAt &&
				lostBefore < assumedAt-x.Settings.GetMaxTripTime()
		}) {
		restriction.Imposed, restriction.ImposedMs, restriction.ImposedBySilence = inZone, x.nowMS, false
	}
}

// wasDeadBeside reports that a switch of the segment has sensed its present outage during a supply of other, which is
// a side of another segment. An unmarked open then lies between the two.
func (x *examination) wasDeadBeside(other side) bool {
	return slices.ContainsFunc(x.sides, func(own side) bool {
		deadFrom := boundChangeEnd(own.report, own.Losses[len(own.Losses)-1].LostAt)
		deadUntil := x.boundChange(own.report, own.report.SampledAt)
		overlaps := func(suppliedAt, lostAt time.Duration) bool {
			return max(deadFrom, boundChangeEnd(other.report, suppliedAt)) <
				min(deadUntil, x.boundChange(other.report, lostAt))
		}
		return !own.IsLive && (other.IsLive && overlaps(other.SuppliedAt, other.report.SampledAt) ||
			slices.ContainsFunc(other.Losses[1:], func(l evidence.Loss) bool { return overlaps(l.SuppliedAt, l.LostAt) }))
	})
}

// getSupplyEnd returns the cabinet time up to which s has sensed its latest supply, or state.Never.
func (x *examination) getSupplyEnd(s side) time.Duration {
	switch {
	case s.IsLive:
		return s.report.SampledAt
	case len(s.Losses) > 1:
		return s.Losses[len(s.Losses)-1].LostAt
	}
	return state.Never
}

// convertProofTime returns a log time that is no later than the local time provedAt, or 0.
func (x *examination) convertProofTime(provedAt time.Duration) uint64 {
	return uint64(max(0, x.Draft.LogTime(provedAt).Milliseconds()))
}

// isUnsensed reports that every controller of the segment is silent.
func (x *examination) isUnsensed() bool {
	return !slices.ContainsFunc(x.sides, func(s side) bool { return !x.Contacts.IsSilent(s.sw) })
}

// listJoinedSensors returns the nearest other segments with a record that unmoved joints connect to the segment. Unless
// a fault is located there, so does a close that an order has attested, from the log time attestedMS on.
func (x *examination) listJoinedSensors() (sensors []grid.SegmentIndex, attestedMS uint64) {
	isLocated := max(x.next.Restriction.Counted, x.next.Restriction.Imposed) >= inZone
	x.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		if !x.Draft.IsUnmovedJoint(sw) {
			ownMS := x.Draft.Switch(sw).Inferred.GetAttestedMs()
			if ownMS == 0 || isLocated || x.Model.Switches[sw].IsProtective() || !x.Draft.MustConduct(sw) {
				return false
			}
			attestedMS = max(attestedMS, ownMS)
		}
		if x.isSource(far) || len(x.listSides(far)) == 0 {
			return true
		}
		sensors = append(sensors, far)
		return false
	}, x.segment)
	return sensors, attestedMS
}

// applyRepair applies the last repair report. A fault begins at least the shortest trip time before its loss.
func (x *examination) applyRepair() {
	if x.next.RepairedMs != 0 {
		if x.next.Dead && x.BoundLocalTime(x.next.RepairedMs) > x.energizedBy ||
			x.next.Condition == statepb.Condition_CONDITION_REPAIRED && x.next.RepairedMs > x.next.ProvedMs {
			x.next.UntestedSupplyCount = 0
		}
		settled := x.next.SettledOutage
		x.settleBefore(state.RepairReport, x.next.RepairedMs, x.Settings.TripTime)
		x.isSettledUnjudged = x.next.SettledOutage > settled && !x.next.FaultFound &&
			x.next.Condition != statepb.Condition_CONDITION_REPAIRED
		x.applyProof(state.RepairReport, x.segment, x.next.RepairedMs)
	}
}

// settleBefore settles the losses that were sensed at most margin after a log time.
func (x *examination) settleBefore(kind state.ProofKind, logTimeMS uint64, margin time.Duration) {
	for _, s := range x.sides {
		if number, isFound := s.findLastLossBefore(boundCabinetTime(x.termView, s.sw, logTimeMS) + margin); isFound {
			x.settleOutages(kind, number)
		}
	}
}

// supplyCheckInterval is how often a restricted segment that has supply is examined, since no event shows that a supply
// has lasted.
const supplyCheckInterval = 500 * time.Millisecond

// watchSupply has the segment examined again while a controller in contact shows a supply that may end its restriction.
func (x *examination) watchSupply() {
	sensors := []grid.SegmentIndex{x.segment}
	if x.isUnsensed() {
		joined, _ := x.listJoinedSensors()
		sensors = append(sensors, joined...)
	}
	isLive := true
	for _, sensor := range sensors {
		sides := x.listSides(sensor)
		for _, s := range sides {
			if !slices.Contains(x.inputs, s.sw) {
				x.inputs = append(x.inputs, s.sw)
			}
		}
		isLive = isLive && (sensor == x.segment && len(sensors) > 1 ||
			slices.ContainsFunc(sides, func(s side) bool { return s.IsLive && !x.Contacts.IsSilent(s.sw) }))
	}
	if isLive {
		x.recheckAt = min(x.recheckAt, x.Now+supplyCheckInterval)
	}
}
