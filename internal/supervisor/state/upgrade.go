package state

import "fenmark.example/fenmark/internal/supervisor/state/statepb"

// upgradedSettleMS is longer than a command of format 1 can take to expire and travel.
const upgradedSettleMS = 10_000

// upgradeEntry converts an entry or a snapshot of format 1, which logged conclusions and no
// events. Its faults and failed tests are carried over as findings whose events are lost.
func upgradeEntry(entry *statepb.Entry) {
	entry.Format, entry.TimeAnchor = 2, nil
	for _, record := range entry.Switches {
		if command := record.Pending; command != nil {
			command.SettledMs = entry.LogTimeMs + upgradedSettleMS
		}
	}
	for _, record := range entry.Segments {
		record.Carried = record.Condition
	}
	for _, test := range entry.FailedTests {
		test.ReleasedMs, test.SettledMs = entry.LogTimeMs+1, entry.LogTimeMs+1 // No repair so far has explained it.
		if len(test.Certain) == 0 {
			test.Certain = test.Segments // Some of the tested segments have passed since, and these are the rest.
		}
	}
	for _, plan := range entry.Plans {
		plan.NeedsApproval = plan.State == statepb.PlanState_PLAN_STATE_PROPOSED
	}
}

var carriedVerdicts = map[statepb.Condition]statepb.Finding_Verdict{
	statepb.Condition_CONDITION_REPAIRED: statepb.Finding_VERDICT_CLEAR,
	statepb.Condition_CONDITION_DOUBTFUL: statepb.Finding_VERDICT_DOUBTFUL,
	statepb.Condition_CONDITION_SUSPECT:  statepb.Finding_VERDICT_FAULTED,
	statepb.Condition_CONDITION_FAULTED:  statepb.Finding_VERDICT_FAULTED,
}

// upgradeFormat2Entry converts an entry or a snapshot of format 2.
func upgradeFormat2Entry(entry *statepb.Entry) {
	entry.Format = 3
	for _, record := range entry.Segments {
		if record.Dead && record.HeldByOpen && !record.Held {
			record.Origin, record.HeldMs = statepb.Origin_ORIGIN_RELEASED, entry.LogTimeMs+1
		} else if record.Dead && !record.Held {
			record.Origin = statepb.Origin_ORIGIN_NOT_LOGGED
		}
		record.HeldByOpen = false
		// Format 2 took each held segment of format 1 as repaired, although a rejected plan holds faulted ones too.
		if record.Carried == statepb.Condition_CONDITION_REPAIRED && record.Condition != statepb.Condition_CONDITION_REPAIRED {
			record.Carried = statepb.Condition_CONDITION_NONE
		}
		if record.Carried != statepb.Condition_CONDITION_NONE { // Any later repair report ends the finding.
			record.Finding = &statepb.Finding{Verdict: carriedVerdicts[record.Carried], LogTimeMs: record.RepairedMs + 1}
			record.Carried = statepb.Condition_CONDITION_NONE
		}
	}
}

// resolveOrigin replaces ORIGIN_NOT_LOGGED in the next record of a segment by an earlier release of the same outage.
func (s *State) resolveOrigin(record statepb.Segment) statepb.Segment {
	if previous := &s.segments[record.Index]; record.Origin == statepb.Origin_ORIGIN_NOT_LOGGED {
		if previous.Origin == statepb.Origin_ORIGIN_RELEASED && previous.OutageCount == record.OutageCount {
			record.Origin, record.HeldMs = previous.Origin, previous.HeldMs
		}
	}
	return record
}

// dateOutages sets Segment.DeadBeforeMs in an entry or a snapshot of a format before 6. A repair report that such a
// release has accepted for the outage keeps counting. Each report is compared with the latest date in its zone, so
// that must be the start of the outage, and not the last change of a record.
func dateOutages(entry *statepb.Entry) {
	for _, record := range entry.Segments {
		beforeMS := entry.LogTimeMs + 1
		if record.Dead && record.DeadSinceWallMs != 0 {
			beforeMS -= min(uint64(max(0, entry.WallMs-record.DeadSinceWallMs)), entry.LogTimeMs)
		}
		if record.Condition == statepb.Condition_CONDITION_REPAIRED {
			record.DeadBeforeMs = min(record.RepairedMs, beforeMS)
		} else if record.Dead {
			record.DeadBeforeMs = beforeMS
		}
	}
}
