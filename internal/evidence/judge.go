package evidence

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/util/planted"
)

// Verdict is what the counters allow for a segment. A higher one is more restrictive.
type Verdict uint8

// The verdicts.
const (
	// Clear: no trip has shown a fault that may still be there.
	Clear Verdict = iota
	// Suspect: the reports prove nothing, and no missing one would. A line test may decide.
	Suspect
	// Incomplete: a missing report could change the verdict.
	Incomplete
	// Located: every boundary switch has reported, and an entry is left over.
	Located
)

// String returns the verdict's counter label.
func (v Verdict) String() string { return [...]string{"clear", "suspect", "incomplete", "located"}[v] }

// Reason is why a segment is not Clear. Reasons ascend like their verdicts.
type Reason uint8

// The reasons.
const (
	NoReason Reason = iota
	// UnseenTrip: a fault can have been shown only if one of Judgement.Trippers is open.
	UnseenTrip
	// Contradiction: the flags of two switches cannot both be correct, or the positions allow no supply before a loss.
	Contradiction
	// OuterFlagsOnly: the counts balance only by the flags of switches behind a silent one, or by an exit behind a fuse.
	OuterFlagsOnly
	// EntriesUncounted: current left the zone, but the entry's indicator cannot count the trips.
	EntriesUncounted
	// FlagLatched: a latched indicator may have hidden an entry.
	FlagLatched
	// IndicatorMissing: a boundary switch flags nothing, and those beyond it do not bound the current.
	IndicatorMissing
	// InnerTrip: protection with no report may have tripped between two of the switches.
	InnerTrip
	// LossesDiffer: two switches lost voltage at different times.
	LossesDiffer
	// HistoryMissing: a cabinet is newer than a loss, or has dropped it.
	HistoryMissing
	// SwitchSilent: only silent switches could prove more, and no switch has flagged an entry.
	SwitchSilent
	// EntryBesideSilence: fault current entered, and only a silent switch or a new cabinet could have let it leave.
	EntryBesideSilence
	// EntryMasked: the zone lies on the way to a second fault, and the fault of the loss's own trip lies on that way.
	EntryMasked
	// ReportMissing: a switch has not reported a loss, or its report cannot be matched with the others yet.
	ReportMissing
	// OutageUnreported: no switch has reported the present outage.
	OutageUnreported
	// EntryLeftOver: fault current entered the zone and did not leave it.
	EntryLeftOver
)

// String returns the reason's counter label.
func (r Reason) String() string {
	return [...]string{
		"none", "unseen_trip", "contradiction", "outer_flags_only", "entries_uncounted", "flag_latched",
		"indicator_missing", "inner_trip", "losses_differ", "history_missing", "switch_silent", "entry_beside_silence",
		"entry_masked", "report_missing", "outage_unreported", "entry_left_over",
	}[r]
}

// GetVerdict returns the verdict that r implies.
func (r Reason) GetVerdict() Verdict {
	switch {
	case r == NoReason:
		return Clear
	case r < EntryBesideSilence:
		return Suspect
	case r < EntryLeftOver:
		return Incomplete
	}
	return Located
}

// Zone is the input of a judgement.
type Zone struct {
	Settings
	// Terminals lists every switch with a controller on the zone's boundary, open or closed.
	Terminals []Terminal
	// EnergizedBy is the latest time, on the caller's clock, at which a close of any kind may have begun a supply.
	EnergizedBy time.Duration
	// IsEnclosed means that every switch around the zone, open or closed, has a controller.
	IsEnclosed bool
}

// Judgement is the result for one segment.
type Judgement struct {
	Reason Reason
	// LossReason covers only the unsettled losses that were reported, and not whether the present outage was.
	LossReason Reason
	// Trippers lists, with UnseenTrip, fuses and silent switches. A supply that reaches the segment only through all of
	// them energizes no shown fault, provided that nothing has closed one of them since the loss.
	Trippers []int
	// AwaitsReport means that a newer report of a switch that is not silent could lower Reason.
	AwaitsReport bool
	// UnfinishedSuppliers lists the switches whose report must outlast a trip before a collapse counts as clear.
	UnfinishedSuppliers []int
	// HasWrongFlag means that the flags or the positions at one loss gave Contradiction, and not a later supply.
	HasWrongFlag bool
}

// Assess returns the highest reason among the unsettled losses of segment, which must be dead and belong to the zone.
// If no terminal of segment reports, the others of its section stand in, which assumes that the switches between them
// are closed as recorded. A section with no terminal cannot be judged.
func (z *Zone) Assess(segment, section int) (result Judgement) {
	var histories []history
	for index := range z.Terminals {
		if t := &z.Terminals[index]; t.Report != nil && t.Section == section {
			histories = append(histories, t.getHistory(z.Settings))
		}
	}
	isSensed := z.isSensed(segment, histories)
	if !isSensed && !z.showsCommonOutage(section, histories) {
		result.Reason = SwitchSilent
		if slices.ContainsFunc(z.Terminals, func(t Terminal) bool {
			return t.Section == section && !t.IsSilent && !z.isSensed(t.Segment, histories)
		}) {
			result.Reason, result.AwaitsReport = OutageUnreported, true
		} else {
			result = z.assessBehindSilence(section)
		}
	}
	hasOwnLosses := isSensed
	if isSensed {
		hasOwnLosses = z.showsLatestSupply(segment, histories)
		result = z.assessHiddenSupply(segment, section, histories)
	}
	awaitsOwnReport := !isSensed &&
		slices.ContainsFunc(z.Terminals, func(t Terminal) bool { return t.Segment == segment && !t.IsSilent })
	for _, h := range histories {
		for index := h.findFirstUnsettled(); index < len(h.Losses) && (h.Segment == segment || !hasOwnLosses); index++ {
			loss := newReference(h, index)
			if slices.ContainsFunc(histories, loss.isCoveredBy) {
				continue
			}
			judgement := loss.judgeLoss(z)
			if unfinished := loss.listUnfinishedSuppliers(histories); judgement.Reason == NoReason && unfinished != nil {
				judgement, result.UnfinishedSuppliers = Judgement{Reason: ReportMissing, AwaitsReport: true}, unfinished
			}
			judgement.HasWrongFlag = judgement.Reason == Contradiction
			isPlaced := judgement.Reason == EntryLeftOver || judgement.Reason == EntryBesideSilence
			if isPlaced && slices.ContainsFunc(histories, func(other history) bool {
				return loss.isOutlastedBy(other, z.Terminals) || loss.isBypassedLater(other, z.Terminals)
			}) {
				judgement.Reason = Contradiction
			} else if isPlaced && awaitsOwnReport && h.Segment != segment {
				// That report may show that the segment did not share the loss.
				result.Reason, result.AwaitsReport = max(result.Reason, OutageUnreported), true
				result.LossReason = max(result.LossReason, judgement.Reason)
				continue
			}
			result.add(judgement)
		}
	}
	z.reviewFlags(&result, section)
	return result
}

func (j *Judgement) add(other Judgement) {
	j.Reason, j.AwaitsReport = max(j.Reason, other.Reason), j.AwaitsReport || other.AwaitsReport
	j.LossReason, j.HasWrongFlag = max(j.LossReason, other.Reason), j.HasWrongFlag || other.HasWrongFlag
	j.Trippers = slices.Compact(slices.Sorted(slices.Values(append(j.Trippers, other.Trippers...))))
	if j.Reason != UnseenTrip {
		j.Trippers = nil
	}
}

// FindEarliestLoss returns a time before the trip of each unsettled loss, or -Never if there is none. Terminals must be
// those of the zone as it may have been at any time since then.
func (z *Zone) FindEarliestLoss() time.Duration {
	earliest := -Never
	for index := range z.Terminals {
		if t := &z.Terminals[index]; t.Report != nil {
			h := t.getHistory(z.Settings)
			if first := h.findFirstUnsettled(); first < len(h.Losses) {
				earliest = min(earliest, newReference(h, first).since)
			}
		}
	}
	return earliest
}

// MayHaveSupplied reports whether t, one of z.Terminals with a SupplyUntil, may have supplied the zone at an unsettled
// loss. It excludes a path through a switch that has reported itself open at each of them.
func (z *Zone) MayHaveSupplied(t *Terminal) bool {
	hasLoss := false
	for index := range z.Terminals {
		if z.Terminals[index].Report == nil {
			continue
		}
		h := z.Terminals[index].getHistory(z.Settings)
		for lossIndex := h.findFirstUnsettled(); lossIndex < len(h.Losses); lossIndex++ {
			if hasLoss = true; lossIndex == 0 {
				return true
			} else if isPossible, _ := newReference(h, lossIndex).traceSource(t); isPossible {
				return true
			}
		}
	}
	return !hasLoss
}

// showsOutage reports that h was dead after the last close that may have supplied it.
func (z *Zone) showsOutage(h history) bool {
	isCurrent := h.boundOutage(h.getLastIndex()).last > z.EnergizedBy
	return !h.IsLive && (isCurrent || planted.IsActive(planted.OldOutageProves))
}

// showsCommonOutage reports that histories show the present outage, also on each segment where the last supply may
// have entered. Otherwise they may have been cut off by hand before it began.
func (z *Zone) showsCommonOutage(section int, histories []history) bool {
	return slices.ContainsFunc(histories, z.showsOutage) && !slices.ContainsFunc(z.Terminals, func(t Terminal) bool {
		return t.Section == section && t.SupplyUntil >= z.EnergizedBy && !z.isSensed(t.Segment, histories)
	})
}

func (z *Zone) isSensed(segment int, histories []history) bool {
	return slices.ContainsFunc(histories, func(h history) bool { return h.Segment == segment && z.showsOutage(h) })
}

// isCoveredBy reports that other, on the same segment, has settled the loss. The first element of a history is also
// covered by one that has observed that loss, and so is judged in its stead.
func (r *reference) isCoveredBy(other history) bool {
	if other.Terminal == r.Terminal || other.Segment != r.Segment && !planted.IsActive(planted.RemoteSupplyProves) {
		return false
	}
	index, isAligned := r.findMatchingLoss(r.index, other)
	if !isAligned {
		// Counts are preferred, since a small error in the time bounds can change this order.
		return r.bound.last < other.boundSupply(other.findLastingSupply()).last
	}
	// A baseline can be ahead of a new cabinet's numbers, and then covers none of the losses that it has yet to report.
	first := min(other.findFirstUnsettled(), len(other.Losses))
	// A supply that met a bolted fault may have shown at r alone, so an earlier outage of other settles nothing.
	if r.mayBeCollapse && (r.index > 0 || r.SupplyUntil != Never) && index < first {
		first = other.findLastingSupply()
		return first > 0 && index < first
	}
	return first > 0 && index < first || r.index == 0 && index > 0 && index < len(other.Losses)
}
