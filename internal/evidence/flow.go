package evidence

import (
	"time"

	"fenmark.example/fenmark/internal/planted"
	"fenmark.example/fenmark/internal/switchio"
)

// unbounded stands for a number of entries that has no upper bound. Sums of it do not overflow.
const unbounded = 1 << 20

// flow bounds the fault current through one or more terminals in one loss of voltage.
type flow struct {
	// mayHaveEntry means that the current of the loss's own trip may have entered, and hasEntry that a flag says so.
	mayHaveEntry, hasEntry bool
	// maxEntryCount also covers each other trip that minExitCount may include.
	maxEntryCount int
	// minExitCount is that of one single switch, since the current of one trip can leave through several.
	minExitCount int
	// hasOwnExit means that an exit provably belongs to the loss's own trip.
	hasOwnExit bool
	// exitLead is the most by which a loss with an exit on another segment may precede the reference's getSince.
	exitLead time.Duration
	// These two are those of a single terminal's Loss.
	wasClosed, hasTripped bool
	// gap is why the bounds are not exact, or NoReason.
	gap Reason
}

func (f *flow) add(other flow) {
	f.mayHaveEntry, f.hasEntry = f.mayHaveEntry || other.mayHaveEntry, f.hasEntry || other.hasEntry
	f.hasOwnExit, f.gap = f.hasOwnExit || other.hasOwnExit, max(f.gap, other.gap)
	f.exitLead = max(f.exitLead, other.exitLead)
	f.maxEntryCount, f.minExitCount = f.maxEntryCount+other.maxEntryCount, max(f.minExitCount, other.minExitCount)
}

// isBalanced reports that the loss's own trip brought no current into the zone, or that this current left it.
func (f *flow) isBalanced() bool {
	return !f.mayHaveEntry || f.hasOwnExit || f.maxEntryCount <= f.minExitCount
}

// reference is the loss that is being judged.
type reference struct {
	history
	index int
	bound interval
	// usesOuterFlags admits the flags of switches behind a silent one or behind a fuse. A fault is shown even if those
	// are wrong, so they never prove a zone Clear.
	usesOuterFlags bool
	// exitLead is that of the zone's flow, once measureZone knows it.
	exitLead time.Duration
}

// getSince returns a time before each trip whose passage a switch may count with the loss.
func (r *reference) getSince() time.Duration {
	return r.bound.first - overlapWindowCount*r.settings.getWindow()
}

// measureZone returns the flow through the zone's terminals. A person or a fuse may have cut off another segment in an
// earlier trip, so an exit there must also answer for each entry since then.
func (r *reference) measureZone(terminals []Terminal) flow {
	r.exitLead = 0
	sum := r.sumFlows(terminals)
	if r.exitLead = sum.exitLead; r.exitLead > 0 {
		return r.sumFlows(terminals)
	}
	return sum
}

// sumFlows returns the flow through terminals, which bound one zone.
func (r *reference) sumFlows(terminals []Terminal) (sum flow) {
	for index := range terminals {
		sum.add(r.boundFlow(&terminals[index]))
	}
	return sum
}

// boundFlow returns the flow through t. Where t does not give it, the switches beyond t bound it: current that entered
// through t passed one of them first, and if t supplied nothing, current that left through one of them passed t.
func (r *reference) boundFlow(t *Terminal) flow {
	own := r.readFlow(t)
	isPassable := own.gap == IndicatorMissing ||
		(r.usesOuterFlags || planted.IsActive(planted.OuterFlagsProve)) && own.gap != ReportMissing
	if own.gap == NoReason || t.ListBeyond == nil || !isPassable {
		return own
	}
	beyond := r.sumFlows(t.ListBeyond())
	switch {
	case t.SupplyUntil < r.getSince():
		if own.wasClosed || r.usesOuterFlags {
			own.minExitCount, own.exitLead = beyond.minExitCount, beyond.exitLead
		}
	case !beyond.mayHaveEntry && !own.hasEntry:
		return flow{maxEntryCount: beyond.maxEntryCount}
	case beyond.mayHaveEntry:
		own.maxEntryCount, own.hasEntry = beyond.maxEntryCount, own.hasEntry || beyond.hasEntry
	}
	// Across a switch with no indicator, two zones count as one. Across any other, a late report is still awaited.
	if own.gap == IndicatorMissing && beyond.minExitCount == own.minExitCount || beyond.gap == ReportMissing {
		own.gap = beyond.gap
	}
	return own
}

// readFlow returns what the positions and the report of t itself say.
func (r *reference) readFlow(t *Terminal) flow {
	maySupply := t.SupplyUntil >= r.getSince()
	f, gap := flow{}, ReportMissing
	if t.Report != nil {
		f, gap = r.readHistory(t.getHistory(r.settings), maySupply)
	}
	if gap == NoReason || t.ClosedUntil < r.getSince() {
		return f
	}
	if !t.HasIndicator && !t.IsProtective {
		gap = IndicatorMissing
	} else if gap == ReportMissing && t.IsSilent {
		gap = SwitchSilent
	}
	if !maySupply || planted.IsActive(planted.SilenceIsEvidence) {
		return flow{wasClosed: f.wasClosed, gap: gap}
	}
	if f.hasEntry && gap != IndicatorMissing {
		gap = NoReason // Only the number of entries is missing.
	}
	return flow{mayHaveEntry: true, hasEntry: f.hasEntry, maxEntryCount: unbounded, gap: gap}
}

// readHistory returns the flow that h has sensed, and the reason if that is not all.
func (r *reference) readHistory(h history, maySupply bool) (flow, Reason) {
	if h.Segment != r.Segment {
		if gap, isDecided := r.readOtherSegment(h); isDecided {
			return flow{}, gap
		}
	}
	index, isAligned := r.findMatchingLoss(r.index, h)
	switch {
	case isAligned && index <= 0 || h.boundLoss(0).first > r.bound.last:
		return flow{}, HistoryMissing
	case !isAligned || index > h.getLastIndex():
		return flow{}, ReportMissing
	case index == 1 && h.Losses[1].LostAt-h.Losses[0].LostAt <= overlapWindowCount*r.settings.getWindow():
		return flow{}, HistoryMissing // The cabinet may have started between a passage and its loss.
	case !h.boundLoss(index).overlaps(r.bound):
		return flow{}, LossesDiffer
	}
	f := h.readLoss(index, maySupply)
	if f.minExitCount > 0 && h.Segment != r.Segment {
		f.exitLead = max(r.bound.first-h.boundLoss(index).first, r.settings.getWindow())
	}
	// Protection beyond the switch can trip so shortly before the loss that its exit seems to come with it.
	isOnlyTrip := h.ProtectionUntil < r.getSince()-f.exitLead
	f.hasOwnExit = f.minExitCount > 0 && (isOnlyTrip || planted.IsActive(planted.LoneExitProves))
	if (r.usesOuterFlags || r.exitLead > 0) && maySupply && h.hasEarlierPassage(index, r.getSince()-r.exitLead) {
		// The switches may have lost voltage in different trips.
		f.mayHaveEntry, f.maxEntryCount = f.mayHaveEntry || r.usesOuterFlags, f.maxEntryCount+1
	}
	switch {
	case maySupply && !f.mayHaveEntry && h.mayStillSenseTrip(index):
		return f, ReportMissing
	case !h.HasIndicator && h.mayHaveDividedLosses() && !planted.IsActive(planted.InnerTripIgnored):
		return f, InnerTrip
	case !h.HasIndicator:
		return f, IndicatorMissing
	case h.IsLatched && maySupply && !h.hasFlagStayedReset(index) && !planted.IsActive(planted.LatchIgnored):
		return f, FlagLatched
	}
	return f, NoReason
}

// readOtherSegment decides that h has no flags for the loss, since it provably did not share it or lies behind a fuse.
func (r *reference) readOtherSegment(h history) (gap Reason, isDecided bool) {
	if h.findOutage(func(i interval) bool { return i.contains(interval{r.getSince(), r.bound.last}) }) >= 0 {
		return NoReason, true
	}
	if h.Section != r.Section && !r.usesOuterFlags && !planted.IsActive(planted.InnerTripIgnored) {
		return InnerTrip, true
	}
	supply := h.findSupply(func(i interval) bool { return i.contains(r.bound) })
	if supply > 0 && r.usesOuterFlags &&
		(!h.HasIndicator || h.IsLatched || h.boundLastPassage(supply) >= r.getSince()) {
		gap = InnerTrip
	}
	return gap, supply > 0
}

// readLoss returns the flags of loss index. Those of an undirected indicator are exits only if it cannot have supplied.
func (h history) readLoss(index int, maySupply bool) flow {
	loss := &h.Losses[index]
	f := flow{wasClosed: loss.WasClosed, hasTripped: loss.HasTripped}
	entry, exit := getDirections(h.Terminal.Side)
	entryCount, exitCount := loss.Concurrent[entry], loss.Concurrent[exit]
	f.maxEntryCount = int(loss.Preceding[entry])
	if maySupply && !planted.IsActive(planted.UndirectedIsExit) {
		entryCount += loss.Concurrent[switchio.Undirected]
		f.maxEntryCount += int(loss.Preceding[switchio.Undirected])
	} else {
		exitCount += loss.Concurrent[switchio.Undirected]
	}
	if maySupply && loss.HasTripped && entryCount+exitCount == 0 {
		entryCount, f.maxEntryCount = 1, f.maxEntryCount+1
	}
	f.mayHaveEntry, f.hasEntry = entryCount > 0, entryCount > 0
	// A passage of the previous loss's trip can lie within the window.
	if h.HasIndicator && loss.LostAt-h.Losses[index-1].LostAt > h.settings.getWindow() {
		f.minExitCount = int(exitCount)
	}
	return f
}

// getDirections returns the directions of current into and out of the zone on side.
func getDirections(side int) (entry, exit switchio.Direction) {
	if side == 0 {
		return switchio.Reverse, switchio.Forward
	}
	return switchio.Forward, switchio.Reverse
}

// boundLastPassage returns a time after each passage up to the end of the supply with that index.
func (h history) boundLastPassage(supply int) time.Duration {
	sensedAt := h.Report.LastPassageAt
	if supply < len(h.Losses) {
		loss := &h.Losses[supply]
		sensedAt = min(sensedAt, loss.LostAt)
		if loss.Preceding == (PassageCounts{}) && !loss.HasTripped {
			sensedAt = min(sensedAt, max(loss.EarlierPassageAt, loss.SuppliedAt))
		}
	}
	return h.Report.boundChange(sensedAt, h.settings).last
}

// hasEarlierPassage reports that a passage before the window of loss index may have followed since.
func (h history) hasEarlierPassage(index int, since time.Duration) bool {
	sensedAt := h.Losses[index].EarlierPassageAt
	return sensedAt != Never && h.Report.boundChange(sensedAt, h.settings).last >= since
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

// mayStillSenseTrip reports that the switch may have tripped in loss index with no flag, and not have sensed it yet.
func (h history) mayStillSenseTrip(index int) bool {
	isFarSideLive := h.Report.Sides[1-h.Terminal.Side].IsLive
	return h.IsProtective && isFarSideLive && h.Report.SampledAt-h.Losses[index].LostAt <= h.settings.getWindow()
}
