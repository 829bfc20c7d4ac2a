package evidence

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/planted"
	"fenmark.example/fenmark/internal/switchio"
)

// flow bounds the fault current through one or more terminals in one loss of voltage. An age is the time from the
// sensing of a passage to that of the loss, at one switch.
type flow struct {
	// mayHaveEntry means that the current of the loss's own trip may have entered, and hasEntry that a flag says so.
	mayHaveEntry, hasEntry bool
	// entryAges lists the entries. It is complete only below uncountedAge.
	entryAges    []time.Duration
	uncountedAge time.Duration
	// exitAges has the ascending upper bounds of the exits of each switch.
	exitAges [][]time.Duration
	// hasExit means that an exit came with the loss, and hasOwnExit that it provably belongs to the loss's own trip.
	hasExit, hasOwnExit bool
	// supplierCount is the number of terminals that may have supplied. fuses has the Fuse of each that lies behind one.
	supplierCount int
	fuses         []int
	// gap is why the bounds are not exact, or NoReason.
	gap Reason
}

func newFlow() flow { return flow{uncountedAge: -Never} }

func (f *flow) add(other *flow) {
	f.mayHaveEntry, f.hasEntry = f.mayHaveEntry || other.mayHaveEntry, f.hasEntry || other.hasEntry
	f.entryAges, f.uncountedAge = append(f.entryAges, other.entryAges...), min(f.uncountedAge, other.uncountedAge)
	f.exitAges, f.fuses = append(f.exitAges, other.exitAges...), append(f.fuses, other.fuses...)
	f.hasExit, f.hasOwnExit = f.hasExit || other.hasExit, f.hasOwnExit || other.hasOwnExit
	f.supplierCount, f.gap = f.supplierCount+other.supplierCount, max(f.gap, other.gap)
}

// isBalanced reports that the loss's own trip brought no current into the zone, or that this current left it.
// Otherwise each exit belongs to an earlier trip, which had an entry of its own.
func (f *flow) isBalanced(window time.Duration) bool {
	if !f.mayHaveEntry || f.hasOwnExit && f.supplierCount <= 1 {
		return true
	}
	// Two switches differ by at most two windows on the age of one trip.
	margin := 2 * window
	if planted.IsActive(planted.EqualWindows) {
		margin = 0
	}
	needsEveryEntry := func(exitAges []time.Duration) bool {
		for index, age := range exitAges {
			if age+margin < f.uncountedAge && countUpTo(f.entryAges, max(age+margin, window)) <= index+1 {
				return true
			}
		}
		return false
	}
	// Only a trip on the supply side has several exits. With one supply, that trip is the loss's own.
	return f.hasExit && (slices.ContainsFunc(f.exitAges, needsEveryEntry) ||
		f.supplierCount == 1 && needsEveryEntry(slices.Sorted(slices.Values(slices.Concat(f.exitAges...)))))
}

func countUpTo(ages []time.Duration, limit time.Duration) (count int) {
	for _, age := range ages {
		if age <= limit {
			count++
		}
	}
	return count
}

// scope selects the flags that a flow uses.
type scope uint8

const (
	// ownSection ends at the fuses, and at the switches that have an indicator.
	ownSection scope = iota
	// wholeZone assumes that no fuse blew at the loss.
	wholeZone
	// outerZones also admits the flags behind a silent switch. A fault is shown even if those are wrong.
	outerZones
)

// reference is the loss that is being judged.
type reference struct {
	history
	index int
	bound interval
	// awaitsReport means that a proof has lacked the report of a switch that is not silent.
	awaitsReport bool
}

// getSince returns a time before each trip whose passage a switch may count with the loss.
func (r *reference) getSince() time.Duration {
	return r.bound.first - overlapWindowCount*r.settings.getWindow()
}

// sumFlows returns the flow through terminals, which bound one zone.
func (r *reference) sumFlows(terminals []Terminal, s scope) flow {
	sum := newFlow()
	for index := range terminals {
		f := r.boundFlow(&terminals[index], s)
		sum.add(&f)
	}
	return sum
}

// boundFlow returns the flow through t. Across a closed switch with no indicator, two zones count as one.
func (r *reference) boundFlow(t *Terminal, s scope) flow {
	own := r.readTerminal(t, s)
	isPassable := own.gap == IndicatorMissing ||
		(s == outerZones || planted.IsActive(planted.OuterFlagsProve)) && own.gap != NoReason &&
			own.gap != ReportMissing
	if !isPassable || t.ListBeyond == nil || own.hasEntry {
		return own.flow
	}
	beyond := r.sumFlows(t.ListBeyond(), s)
	if own.supplierCount > 0 && beyond.supplierCount == 0 {
		return own.flow // The positions show no supply that could have cut.
	}
	beyond.exitAges, beyond.hasExit = append(beyond.exitAges, own.exitAges...), beyond.hasExit || own.hasExit
	if own.gap != IndicatorMissing && beyond.gap != ReportMissing {
		beyond.gap = own.gap
	}
	return beyond
}

// reading is what one terminal has sensed at the loss.
type reading struct {
	flow
	// loss is nil unless the terminal has reported the same loss.
	loss *Loss
	// isFinal means that the report was sampled after every change that came with loss.
	isFinal bool
	// isEntryInferred means that a trip with no flag stands for the entry.
	isEntryInferred bool
	// lead is the most by which loss may precede the reference. A person or a fuse may have cut another segment off.
	lead time.Duration
	// tripAges has the ascending upper bounds of the switch's own trips.
	tripAges []time.Duration
}

// readTerminal returns what the positions and the report of t itself say.
func (r *reference) readTerminal(t *Terminal, s scope) reading {
	maySupply, mayBeClosed := t.SupplyUntil >= r.getSince(), t.ClosedUntil >= r.getSince()
	own := reading{flow: newFlow()}
	if own.gap = ReportMissing; t.Report != nil {
		own.gap = r.readHistory(&own, t.getHistory(r.settings), s)
	}
	switch isFlagged := own.hasEntry || len(own.exitAges) > 0; {
	case !mayBeClosed && isFlagged && !own.isFinal && !t.IsSilent:
		own.gap = ReportMissing // It may have closed so shortly before that it has yet to sense the move.
	case !mayBeClosed && (!isFlagged || own.isFinal && !own.loss.HasMoved && !own.loss.WasClosed):
		return reading{flow: newFlow()}
	case !mayBeClosed || own.gap == NoReason:
		own.gap = NoReason
	case !t.HasIndicator && !t.IsProtective && own.gap != InnerTrip:
		own.gap = IndicatorMissing
	case own.gap == ReportMissing && t.IsSilent:
		own.gap = SwitchSilent
	}
	r.awaitsReport = r.awaitsReport || own.gap == ReportMissing
	if !maySupply && !own.hasEntry ||
		own.isFinal && !own.loss.WasClosed && !own.loss.HasMoved && len(own.entryAges) == 0 {
		return own
	}
	if own.supplierCount = 1; t.Section != r.Section {
		own.fuses = []int{t.Fuse}
	}
	if own.gap != NoReason && !planted.IsActive(planted.SilenceIsEvidence) {
		if own.mayHaveEntry, own.uncountedAge = true, Never; own.hasEntry && own.gap != ReportMissing {
			own.gap = NoReason // Only the number of entries is missing.
		}
	}
	return own
}

// readHistory sets own to what h has sensed, and returns the reason if that is not all.
func (r *reference) readHistory(own *reading, h history, s scope) Reason {
	if h.Segment != r.Segment {
		if h.findOutage(func(i interval) bool { return i.contains(interval{r.getSince(), r.bound.last}) }) >= 0 {
			return NoReason
		}
		if h.Section != r.Section && s == ownSection && !planted.IsActive(planted.InnerTripIgnored) {
			return InnerTrip
		}
		if h.findSupply(func(i interval) bool { return i.contains(r.bound) }) > 0 {
			return NoReason
		}
	}
	index, gap := r.matchLoss(h)
	if gap != NoReason {
		return gap
	}
	window, maySupply := r.settings.getWindow(), h.SupplyUntil >= r.getSince()
	own.loss = &h.Losses[index]
	own.isFinal = h.Report.SampledAt-own.loss.LostAt > window
	if h.Segment != r.Segment {
		own.lead = max(r.bound.last-h.boundLoss(index).first, 0)
	}
	own.readPassages(h, index, maySupply)
	// Protection beyond the switch can trip so shortly before the loss that its exit seems to come with it.
	isOnlyTrip := h.ProtectionUntil < r.getSince()-own.lead && h.Section == r.Section
	own.hasOwnExit = own.hasExit && (isOnlyTrip || planted.IsActive(planted.LoneExitProves))
	isFarSideLive := h.Report.Sides[1-h.Terminal.Side].IsLive
	switch {
	case maySupply && !own.hasEntry && h.IsProtective && !own.isFinal && (isFarSideLive || !h.HasIndicator):
		return ReportMissing // It may have tripped with no flag, and not have sensed that yet.
	case !h.HasIndicator:
		return h.describeMissingIndicator(own, maySupply)
	case h.IsLatched && maySupply && !h.hasFlagStayedReset(index) && !planted.IsActive(planted.LatchIgnored):
		return FlagLatched
	}
	return NoReason
}

// matchLoss returns the index of the reference in h, or the reason why h has none.
func (r *reference) matchLoss(h history) (index int, gap Reason) {
	index, isAligned := r.findMatchingLoss(r.index, h)
	switch {
	case isAligned && index <= 0 || h.boundLoss(0).first > r.bound.last:
		return 0, HistoryMissing
	case !isAligned || index > h.getLastIndex():
		return 0, ReportMissing
	case index == 1 && h.Losses[1].LostAt-h.Losses[0].LostAt <= overlapWindowCount*r.settings.getWindow():
		return 0, HistoryMissing // The cabinet may have started between a passage and its loss.
	case !h.boundLoss(index).overlaps(r.bound):
		return 0, LossesDiffer
	}
	return index, NoReason
}

// readPassages sets the ages of loss index. The flags of an undirected indicator, and a trip with no flag, are exits
// only if the switch cannot have supplied.
func (own *reading) readPassages(h history, index int, maySupply bool) {
	window, loss, previousAt := h.settings.getWindow(), own.loss, h.Losses[index-1].LostAt
	entry, _ := getDirections(h.Terminal.Side)
	var exitAges []time.Duration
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
			own.entryAges, own.hasEntry = append(own.entryAges, age), own.hasEntry || age <= window
		case isRecent && p.SensedAt > previousAt:
			exitAges, own.hasExit = append(exitAges, age+own.lead), own.hasExit || age <= window
		}
	}
	if loss.HasTripped && len(own.tripAges) == 0 {
		own.tripAges = []time.Duration{window + own.lead}
	}
	switch {
	case maySupply && loss.HasTripped && !own.hasEntry && !own.hasExit:
		own.entryAges, own.hasEntry, own.isEntryInferred = append(own.entryAges, 0), true, true
	case !maySupply && len(exitAges) == 0 && len(own.entryAges) == 0:
		exitAges = own.tripAges
	}
	if len(loss.Passages) == MaxPassageCount {
		own.uncountedAge = loss.LostAt - loss.Passages[0].SensedAt
	}
	if own.mayHaveEntry = own.hasEntry; len(exitAges) > 0 {
		own.exitAges = [][]time.Duration{exitAges}
	}
}

// describeMissingIndicator returns IndicatorMissing if the zone continues beyond a switch that has no indicator.
func (h history) describeMissingIndicator(own *reading, maySupply bool) Reason {
	farSide := &h.Report.Sides[1-h.Terminal.Side]
	hasFarLoss := slices.ContainsFunc(farSide.Losses, func(far Loss) bool {
		return (far.LostAt - own.loss.LostAt).Abs() <= h.settings.getWindow()
	})
	switch {
	case own.hasEntry:
		return EntriesUncounted
	case own.isFinal && (!hasFarLoss || h.ListBeyond == nil):
		return NoReason // It has not tripped, and no protection on its far side has cut this supply.
	case !maySupply && len(own.tripAges) > 0:
		return NoReason
	case h.mayHaveDividedLosses() && !planted.IsActive(planted.InnerTripIgnored):
		return InnerTrip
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

// mayHaveDividedLosses reports that a switch with no indicator has tripped since its last lasting supply began. The
// losses on its two sides may then differ.
func (h history) mayHaveDividedLosses() bool {
	since, _, ok := h.getSupplyTimes(h.findLastingSupply())
	return h.Report.TripCount > 0 && (!ok || h.Report.LastPassageAt >= since-h.settings.getWindow())
}
