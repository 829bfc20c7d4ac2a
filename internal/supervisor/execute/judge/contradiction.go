package judge

import (
	"slices"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
)

// mayMixTrips reports that a contradiction may come from the flags of two different trips, so that it must not lower a
// located fault to one that a line test may reach. That holds if an input has lost voltage after the restriction's last
// outage, or if this leader has not watched that outage, and so has only wide bounds on its time.
func (x *examination) mayMixTrips() bool {
	raisedAt := x.ToLocalTime(x.next.Restriction.RaisedMs)
	return raisedAt <= x.Since+x.Settings.SenseTime || slices.ContainsFunc(x.inputs, func(sw grid.SwitchIndex) bool {
		report := x.getReport(sw)
		return report != nil && slices.ContainsFunc(report.Sides[:], func(s evidence.Side) bool {
			return len(s.Losses) > 1 && x.boundChange(report, s.Losses[len(s.Losses)-1].LostAt) > raisedAt
		})
	})
}

// isBalancedLoop reports a section with several suppliers and one unsettled loss, in which as many passages left as
// entered. The trips of a loop overlap, so their passages may have been paired wrongly.
func isBalancedLoop(z *evidence.Zone, section int) bool {
	supplierCount, entryCount, exitCount := 0, 0, 0
	// A passage at the age limit can be recent at its exit and not at its entry. So the balance must also hold with the
	// flags that are just too old.
	olderEntrySurplus := 0
	for _, t := range z.Terminals {
		if t.Section != section || t.ClosedUntil == evidence.Never {
			continue
		}
		if t.Report == nil || t.Report.Sides[t.Side].LossCount != t.Baseline.LossCount+1 {
			return false
		}
		if t.SupplyUntil != evidence.Never {
			supplierCount++
		}
		flags := getLastLoss(&t).ListRecentFlags(z.Settings)
		if len(flags) == 0 && hasTripped(&t) {
			return false // Its trip stands for a passage that no flag counts.
		}
		for _, flag := range flags {
			if flag.Direction == getExitDirection(&t) {
				exitCount++
			} else {
				entryCount++
			}
		}
		for _, flag := range getLastLoss(&t).ListExpiringFlags(z.Settings) {
			if flag.Direction == getExitDirection(&t) {
				olderEntrySurplus--
			} else {
				olderEntrySurplus++
			}
		}
	}
	return supplierCount > 1 && exitCount > 0 && exitCount == entryCount && olderEntrySurplus <= 0
}

// hasEntryInUnmarkedLoop reports that the only terminal of z with flags has flagged current in both directions. The
// exit came from a second supply, and does not balance the entry.
func hasEntryInUnmarkedLoop(z *evidence.Zone) bool {
	if countFlagged(z, true) != 1 || countFlagged(z, false) != 1 {
		return false
	}
	return slices.ContainsFunc(z.Terminals, func(t evidence.Terminal) bool {
		own := evidence.Zone{Settings: z.Settings, Terminals: []evidence.Terminal{t}}
		return hasFlag(&own, true) && hasFlag(&own, false)
	})
}
