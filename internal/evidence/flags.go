package evidence

import (
	"slices"

	"fenmark.example/fenmark/internal/switchio"
)

// The proofs take the supply from the recorded positions. The checks in this file read only the flags of the latest
// loss, and so hold where a person has moved a switch before or without its mark.

// reviewFlags corrects result, the judgement of a segment of section, by the flags alone.
func (z *Zone) reviewFlags(result *Judgement, section int) {
	hasSupplier := slices.ContainsFunc(z.Terminals, func(t Terminal) bool { return t.SupplyUntil != Never })
	switch {
	case result.Reason != NoReason:
	case !hasSupplier && z.CountFlagged(true) > 0 && z.CountFlagged(false) == 0:
		result.Reason = EntryLeftOver // An open mark that precedes its open leaves no supplier on record.
	case section == 0 && z.hasEntryInUnmarkedLoop():
		// In an enclosed zone, another controller has passed that exit.
		if result.Reason = EntryLeftOver; z.IsEnclosed {
			result.Reason = ReportMissing
		}
	}
	if result.Reason == EntryLeftOver && z.isBalancedLoop(section) {
		result.Reason, result.HasWrongFlag = Contradiction, true
	}
}

// GetLastLoss returns the latest loss of t, which must have a report.
func (t *Terminal) GetLastLoss() *Loss {
	losses := t.Report.Sides[t.Side].Losses
	return &losses[len(losses)-1]
}

// HasTripped reports that t has tripped with the latest loss of its side.
func (t *Terminal) HasTripped() bool { return t.Report != nil && t.GetLastLoss().HasTripped }

// GetExitDirection returns the direction of the current that leaves the zone through t.
func (t *Terminal) GetExitDirection() switchio.Direction {
	_, exit := getDirections(t.Side)
	return exit
}

func (t *Terminal) hasUnsettledLoss() bool {
	return t.Report != nil && t.Report.Sides[t.Side].LossCount > t.Baseline.LossCount
}

// CountFlagged returns how many terminals have flagged an entry, or else a possible exit, with an unsettled loss.
func (z *Zone) CountFlagged(isEntry bool) (terminalCount int) {
	for index := range z.Terminals {
		t := &z.Terminals[index]
		entry, _ := getDirections(t.Side)
		isMatch := func(flag Passage) bool { return (flag.Direction == entry) == isEntry }
		if t.hasUnsettledLoss() && slices.ContainsFunc(t.GetLastLoss().ListRecentFlags(z.Settings), isMatch) {
			terminalCount++
		}
	}
	return terminalCount
}

// isBalancedLoop reports a section with several suppliers and one unsettled loss, in which as many passages left as
// entered. The trips of a loop overlap, so their passages may have been paired wrongly.
func (z *Zone) isBalancedLoop(section int) bool {
	supplierCount, entryCount, exitCount := 0, 0, 0
	// A passage at the age limit can be recent at its exit and not at its entry. So the balance must also hold with the
	// flags that are just too old.
	olderEntrySurplus := 0
	for _, t := range z.Terminals {
		if t.Section != section || t.ClosedUntil == Never {
			continue
		}
		if t.Report == nil || t.Report.Sides[t.Side].LossCount != t.Baseline.LossCount+1 {
			return false
		}
		if t.SupplyUntil != Never {
			supplierCount++
		}
		flags := t.GetLastLoss().ListRecentFlags(z.Settings)
		if len(flags) == 0 && t.HasTripped() {
			return false // Its trip stands for a passage that no flag counts.
		}
		for _, flag := range flags {
			if flag.Direction == t.GetExitDirection() {
				exitCount++
			} else {
				entryCount++
			}
		}
		for _, flag := range t.GetLastLoss().ListExpiringFlags(z.Settings) {
			if flag.Direction == t.GetExitDirection() {
				olderEntrySurplus--
			} else {
				olderEntrySurplus++
			}
		}
	}
	return supplierCount > 1 && exitCount > 0 && exitCount == entryCount && olderEntrySurplus <= 0
}

// hasEntryInUnmarkedLoop reports that the only terminal with flags has flagged current in both directions, within one
// trip time of its loss. The exit came from a second supply, and does not balance the entry.
func (z *Zone) hasEntryInUnmarkedLoop() (isFound bool) {
	for index := range z.Terminals {
		t := &z.Terminals[index]
		if !t.hasUnsettledLoss() {
			continue
		}
		loss, hasEntry, hasExit := t.GetLastLoss(), false, false
		entry, _ := getDirections(t.Side)
		maxAge := overlapWindowCount * z.getWindow()
		if !z.IsEnclosed { // The other supply's trip may be the later one.
			maxAge = max(maxAge, z.MaxTripTime)
		}
		for _, p := range loss.Passages {
			if p.Direction != switchio.NoPassage && loss.LostAt-p.SensedAt <= maxAge {
				hasEntry, hasExit = hasEntry || p.Direction == entry, hasExit || p.Direction != entry
			}
		}
		if hasEntry != hasExit || hasEntry && isFound {
			return false
		}
		isFound = isFound || hasEntry
	}
	return isFound
}
