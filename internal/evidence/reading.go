package evidence

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/planted"
)

// reference is the loss that is being judged, as one terminal has sensed it.
type reference struct {
	history
	index int
	bound interval
	// lead is the most by which it may precede the judged loss, if that is another segment's.
	lead time.Duration
	// isBehindLateReport means that the way from the judged segment crosses a switch whose report is yet to come. Times
	// alone then show no switch to have been spared the loss, since the caller's clock may have stood still.
	isBehindLateReport bool
	*inquiry
}

// inquiry is common to the references of one judged loss.
type inquiry struct {
	// section is that of the judged segment.
	section int
	// since precedes each trip whose passage a switch may count with the loss.
	since time.Duration
	// mayBeCollapse means that the loss may precede its trip.
	mayBeCollapse bool
	// awaitsReport means that a proof has lacked the report of a switch that is not silent.
	awaitsReport  bool
	crossingCount int
}

// maxCrossingCount bounds the switches that the proofs for one loss may cross. The number of paths is exponential where
// many ties may be closed, as after an election that proves nothing.
const maxCrossingCount = 256

func (i *inquiry) isExhausted() bool { return i.crossingCount > maxCrossingCount }

func newReference(h history, index int) *reference {
	bound := h.boundLoss(index)
	since := bound.first - overlapWindowCount*h.settings.getWindow()
	common := &inquiry{section: h.Section, since: since, mayBeCollapse: h.MayCollapse}
	return &reference{history: h, index: index, bound: bound, inquiry: common}
}

// crossSwitch returns the reference for the far side of t, of which own is the reading. A switch that has reported
// matches the losses of its two sides on one clock. Counts cannot, since a recloser gives one side more losses.
// The result is nil if nothing lies beyond t, if t has not reported that loss on its far side, or past
// maxCrossingCount.
func (r *reference) crossSwitch(t *Terminal, own *reading) *reference {
	if r.crossingCount++; t.ListBeyond == nil || r.isExhausted() {
		return nil
	} else if own.loss == nil {
		far := *r
		far.isBehindLateReport = r.isBehindLateReport || own.gap == ReportMissing
		return &far
	}
	far := &Terminal{Side: 1 - t.Side, Segment: t.FarSegment, Report: t.Report, IsNumbered: t.IsNumbered}
	h := far.getHistory(r.settings)
	if index := h.findLossAt(own.loss.LostAt); index > 0 {
		return &reference{h, index, h.boundLoss(index), own.lead, r.isBehindLateReport, r.inquiry}
	}
	r.awaitsReport = r.awaitsReport || !own.isFinal && !t.IsSilent
	return nil
}

// findLossAt returns the index of the loss that is nearest to a cabinet time, within one window, or 0.
func (h history) findLossAt(sensedAt time.Duration) (nearest int) {
	distance := h.settings.getWindow()
	for index := 1; index < len(h.Losses); index++ {
		if own := (h.Losses[index].LostAt - sensedAt).Abs(); own <= distance {
			nearest, distance = index, own
		}
	}
	return nearest
}

// reading is what one terminal has sensed at the loss.
type reading struct {
	indications
	crossing
	// loss is nil unless the terminal has reported the same loss.
	loss *Loss
	// isFinal means that the report was sampled after every change that came with loss.
	isFinal bool
	// isEntryInferred means that a trip with no flag stands for the entry.
	isEntryInferred bool
	// lead is the most by which loss may precede the reference. A person or a fuse may have cut another segment off.
	lead time.Duration
	// recordedAge is the age below which loss holds every passage.
	recordedAge time.Duration
	// tripAges has the ascending upper bounds of the switch's own trips.
	tripAges []time.Duration
}

// wasOpen reports that the switch has sensed that it was open at the loss.
func (own *reading) wasOpen() bool { return own.isFinal && !own.loss.WasClosed && !own.loss.HasMoved }

// readTerminal returns what the positions and the report of t itself say.
func (r *reference) readTerminal(t *Terminal, s scope) reading {
	maySupply, mayBeClosed := t.SupplyUntil >= r.since, t.ClosedUntil >= r.since
	own := reading{crossing: crossing{uncountedAge: -Never, isAtSource: t.IsAtSource}}
	if own.gap = ReportMissing; t.Report != nil {
		own.gap = r.readHistory(&own, t.getHistory(r.settings), s)
	}
	switch isFlagged := own.hasEntry || len(own.exitAges) > 0; {
	case !mayBeClosed && isFlagged && !own.isFinal && !t.IsSilent:
		own.gap = ReportMissing // It may have closed so shortly before that it has yet to sense the move.
	case !mayBeClosed && (!isFlagged || own.wasOpen()):
		return reading{crossing: crossing{uncountedAge: -Never}, loss: own.loss, isFinal: own.isFinal}
	case !mayBeClosed || own.gap == NoReason:
		own.gap = NoReason
	case !t.HasIndicator && !t.IsProtective && own.gap != InnerTrip && (own.gap != ReportMissing || t.IsSilent):
		own.gap = IndicatorMissing
	case own.gap == ReportMissing && t.IsSilent:
		own.gap = SwitchSilent
	}
	r.awaitsReport = r.awaitsReport || own.gap == ReportMissing
	if !maySupply && !own.hasEntry || own.wasOpen() && len(own.entryAges) == 0 && len(own.tripAges) == 0 {
		return own
	}
	if own.supplierCount = 1; t.Section != r.section {
		own.fuses = []int{t.Fuse}
	}
	if own.gap != NoReason && !planted.IsActive(planted.SilenceIsEvidence) {
		if own.mayBeEntry, own.uncountedAge = true, Never; own.hasEntry && own.gap != ReportMissing {
			own.gap = NoReason // Only the number of entries is missing.
		}
	}
	return own
}

// readHistory sets own to what h has sensed, and returns the reason if that is not all.
func (r *reference) readHistory(own *reading, h history, s scope) Reason {
	comparesTimes := h.Segment != r.Segment && !r.isBehindLateReport
	if comparesTimes && h.findOutage(func(i interval) bool { return i.contains(interval{r.since, r.bound.last}) }) >= 0 {
		return NoReason
	}
	if h.Section != r.section && s == ownSection && !planted.IsActive(planted.InnerTripIgnored) {
		return InnerTrip
	}
	if comparesTimes && h.findSupply(func(i interval) bool { return i.contains(r.bound) }) > 0 {
		if r.mayBeCollapse && h.Section == r.section && r.hasConcurrentEntry(h) {
			return LossesDiffer
		}
		return NoReason
	}
	index, gap := r.matchLoss(h)
	if gap != NoReason {
		return gap
	}
	window := r.settings.getWindow()
	own.loss = &h.Losses[index]
	own.isFinal = h.Report.SampledAt-own.loss.LostAt > window
	// A trip that left the far side live has cut a supply, whatever the positions say.
	maySupply := h.SupplyUntil >= r.since || own.loss.HasTripped && h.hasFarSideOutlasted(index)
	if own.lead = r.lead; h.Segment != r.Segment {
		own.lead += max(r.bound.last-h.boundLoss(index).first, 0)
	}
	own.readPassages(h, index, maySupply)
	// A trip on an exit has its fault on the far side, which then loses its supply too.
	own.isUndirected = own.isUndirected && (!own.loss.HasTripped || !h.hasFarSideOutlasted(index))
	own.awaitsDirection = own.isUndirected && h.IsProtective && !own.isFinal && !h.IsSilent
	// Protection beyond the switch can trip so shortly before the loss that its exit seems to come with it.
	isOnlyTrip := h.ProtectionUntil < r.since-own.lead && h.Section == r.section
	own.hasOwnExit = own.hasExit && (isOnlyTrip || planted.IsActive(planted.LoneExitProves))
	isFarSideLive := h.Report.Sides[1-h.Terminal.Side].IsLive
	switch {
	case h.IsProtective && !own.hasEntry && !own.isFinal && (maySupply && isFarSideLive || !h.HasIndicator):
		return ReportMissing // It may have tripped with no flag, and not have sensed that yet.
	case !h.HasIndicator:
		return h.describeMissingIndicator(own, maySupply)
	case h.IsLatched && maySupply && !h.hasFlagStayedReset(index) && !planted.IsActive(planted.LatchIgnored):
		return FlagLatched
	}
	return NoReason
}

// hasConcurrentEntry reports that h has flagged current into its zone at about the time of the loss.
func (r *reference) hasConcurrentEntry(h history) bool {
	_, exit := getDirections(h.Terminal.Side)
	isEntry := func(p Passage) bool {
		return p.Direction != exit && p.Direction != switchio.NoPassage &&
			h.Report.boundChange(p.SensedAt, r.settings).overlaps(interval{r.since, r.bound.last})
	}
	return slices.ContainsFunc(h.Report.RecentPassages, isEntry) ||
		slices.ContainsFunc(h.Losses, func(loss Loss) bool { return slices.ContainsFunc(loss.Passages, isEntry) })
}

// matchLoss returns the index of the reference in h, or the reason why h has none.
func (r *reference) matchLoss(h history) (index int, gap Reason) {
	index, isAligned := r.findMatchingLoss(r.index, h)
	if r.settings.MatchesByTime && h.Segment != r.Segment {
		if only := h.findOnlyLoss(r.bound); only > 0 {
			index, isAligned = only, true
		}
	}
	switch {
	case isAligned && index <= 0 || h.boundLoss(0).first > r.bound.last:
		return 0, HistoryMissing
	case !isAligned || index > h.getLastIndex():
		return 0, ReportMissing
	case index == 1 && h.mayHaveStartedInTrip():
		return 0, HistoryMissing
	case h.boundLoss(index).overlaps(r.bound) || r.hasSameNumber(r.index, h, index):
		return index, NoReason
	case !h.IsSilent && index == h.getLastIndex() && h.boundOutage(index).last < r.bound.last:
		return 0, ReportMissing // Its next report may show that it has been dead throughout.
	}
	return 0, LossesDiffer
}

// mayHaveStartedInTrip reports that the counters may have started between a passage and the first loss. A cabinet
// senses a sag together with its passage.
func (h history) mayHaveStartedInTrip() bool {
	hasOwnSag := h.Report.FirstSequence == 0 && h.Losses[1].HasSag && h.HasIndicator &&
		h.Losses[0].LostAt == h.Losses[1].SuppliedAt
	return h.Losses[1].LostAt-h.Losses[0].LostAt <= h.settings.getWindow() && !hasOwnSag
}

// readPassages sets the ages of loss index. The flags of an undirected indicator, and a trip with no flag, are exits
// only if the switch cannot have supplied.
func (own *reading) readPassages(h history, index int, maySupply bool) {
	window, loss, previousAt := h.settings.getWindow(), own.loss, h.Losses[index-1].LostAt
	entry, _ := getDirections(h.Terminal.Side)
	// In a loop, current can pass both ways. The latest flag is then that of the loss's own trip.
	isOrdered := h.hasStayedDead(index, 2*window)
	for _, p := range slices.Backward(loss.Passages) {
		age := loss.LostAt - p.SensedAt
		isRecent := age <= (overlapWindowCount-2)*window
		switch {
		case p.Direction == switchio.NoPassage:
			if isRecent && p.SensedAt > previousAt+window {
				own.tripAges = append(own.tripAges, age+own.lead)
			}
		case p.Direction == entry ||
			p.Direction == switchio.Undirected && maySupply && !planted.IsActive(planted.UndirectedIsExit):
			own.entryAges = append(own.entryAges, age)
			own.isUndirected = own.isUndirected || p.Direction == switchio.Undirected && age <= window
			own.hasEntry = own.hasEntry || age <= window && (len(own.exitAges) == 0 || !isOrdered)
		case isRecent:
			own.exitAges = append(own.exitAges, age+own.lead)
			own.noteExit(age, window)
			if p.SensedAt > previousAt {
				own.supplyExitCount, own.hasExit = own.supplyExitCount+1, own.hasExit || age <= window
			}
		}
	}
	if loss.HasTripped && len(own.tripAges) == 0 && loss.LostAt-previousAt > 2*window {
		own.tripAges = []time.Duration{window + own.lead}
	}
	hasTrippedOnExit := len(own.exitAges) > 0 && own.exitAges[0]-own.lead <= 2*window
	if maySupply && loss.HasTripped && !own.hasEntry && !hasTrippedOnExit {
		if own.hasEntry, own.isEntryInferred = true, true; countUpTo(own.entryAges, 2*window) == 0 {
			own.entryAges = append(own.entryAges, 0)
		}
	} else if !maySupply && len(own.entryAges) == 0 {
		own.countTripsAsExits(own.tripAges, window)
	}
	if own.recordedAge = loss.LostAt - h.Losses[0].LostAt; len(loss.Passages) == MaxPassageCount {
		own.recordedAge = min(own.recordedAge, loss.LostAt-loss.Passages[0].SensedAt)
	}
	if own.mayBeEntry, own.hasTripped = own.hasEntry, loss.HasTripped; maySupply || own.hasEntry {
		own.uncountedAge = own.recordedAge
	}
}

// countTripsAsExits replaces the exits by trips that needed one each, if there are more of those.
func (own *reading) countTripsAsExits(tripAges []time.Duration, window time.Duration) {
	if len(tripAges) > len(own.exitAges) {
		own.exitAges, own.supplyExitCount = tripAges, len(tripAges)
		own.noteExit(tripAges[0]-own.lead, window)
	}
}

func (own *reading) noteExit(age, window time.Duration) {
	own.hasConcurrentExit, own.hasRecentExit = own.hasConcurrentExit ||
		age <= window, own.hasRecentExit ||
		age <= 3*window
}

// hasFarSideOutlasted reports that one supply of the far side began before loss index, and continued after it.
func (h history) hasFarSideOutlasted(index int) bool {
	far := history{h.Terminal, &h.Report.Sides[1-h.Terminal.Side], h.settings}
	lostAt, window := h.Losses[index].LostAt, h.settings.getWindow()
	for supply := 1; supply <= len(far.Losses); supply++ {
		if from, until, ok := far.getSupplyTimes(supply, h.Report.SampledAt); ok && from < lostAt-2*window && until > lostAt+window {
			return true
		}
	}
	return false
}

// hasStayedDead reports that the switch sensed no supply for longer than duration after loss index.
func (h history) hasStayedDead(index int, duration time.Duration) bool {
	return h.getOutageEnd(index)-h.Losses[index].LostAt > duration
}

// describeMissingIndicator returns IndicatorMissing if the zone continues beyond a switch that has no indicator.
func (h history) describeMissingIndicator(own *reading, maySupply bool) Reason {
	far := history{h.Terminal, &h.Report.Sides[1-h.Terminal.Side], h.settings}
	hasFarLoss := far.findLossAt(own.loss.LostAt) > 0
	switch {
	case own.hasEntry:
		return EntriesUncounted
	case !own.isFinal && !hasFarLoss:
		return ReportMissing
	case !hasFarLoss || h.IsAtSource:
		return NoReason // It has not tripped, and no protection on its far side has cut this supply.
	case !maySupply && len(own.tripAges) > 0:
		return NoReason
	case len(own.tripAges) > 0:
		return InnerTrip // It has opened a loop, so that the loss on its far side may belong to another trip.
	}
	return IndicatorMissing
}

// getDirections returns the directions of current into and out of the zone on side.
func getDirections(side int) (entry, exit switchio.Direction) {
	if side == 0 {
		return switchio.Reverse, switchio.Forward
	}
	return switchio.Forward, switchio.Reverse
}

// hasFlagStayedReset reports that a latched indicator has flagged nothing since before loss index. One flag can stand
// for any number of passages.
func (h history) hasFlagStayedReset(index int) bool {
	resetAt := h.Report.FlagResetAt
	return resetAt != Never && resetAt < h.Losses[index].LostAt-overlapWindowCount*h.settings.getWindow()
}
