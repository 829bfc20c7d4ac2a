package evidence

import (
	"time"

	"fenmark.example/fenmark/internal/planted"
	"fenmark.example/fenmark/internal/switchio"
)

// LateralBaseline holds a terminal's passage counts at a moment that all terminals of its zone share.
type LateralBaseline struct {
	Cabinet       uint32
	FirstSequence uint64
	Passages      PassageCounts
	TripCount     uint32
	// TakenAt is that moment, on the caller's clock.
	TakenAt time.Duration
}

// JudgeLaterals compares the entries and the exits since the terminals' LateralBaseline. EntryLeftOver in a zone that
// has kept its supply means that a fuse in it has blown.
//
// next has the new baseline of each terminal, which the caller stores together with any incident. It is nil, and the
// reason is ReportMissing, until the reports share a moment after their last passages.
func (z *Zone) JudgeLaterals() (reason Reason, next []LateralBaseline) {
	quiet := interval{Never, -Never}
	for index := range z.Terminals {
		report := z.Terminals[index].Report
		if report == nil {
			return ReportMissing, nil
		}
		own := report.boundState(report.LastPassageAt, report.SampledAt, z.Settings)
		quiet = interval{max(quiet.first, own.first), min(quiet.last, own.last)}
	}
	if quiet.first > quiet.last && !planted.IsActive(planted.UnevenBaseline) {
		return ReportMissing, nil
	}
	entryCount, exitCount := uint32(0), uint32(0)
	for index := range z.Terminals {
		t := &z.Terminals[index]
		entries, exits, gap := t.countSinceBaseline()
		if t.LateralBaseline.TakenAt != z.Terminals[0].LateralBaseline.TakenAt {
			gap = HistoryMissing
		}
		if planted.IsActive(planted.ExitsSummed) {
			exits += exitCount
		}
		// The current of one trip can leave through several switches, so exits are never summed.
		entryCount, exitCount, reason = entryCount+entries, max(exitCount, exits), max(reason, gap)
		r := t.Report
		next = append(next, LateralBaseline{r.Cabinet, r.FirstSequence, r.Passages, r.TripCount, quiet.first})
	}
	switch {
	case reason != NoReason || entryCount == exitCount:
		return reason, next
	case entryCount < exitCount:
		return Contradiction, next
	}
	return EntryLeftOver, next
}

// countSinceBaseline returns the passages since t.LateralBaseline, and the reason if they may be too few.
func (t *Terminal) countSinceBaseline() (entryCount, exitCount uint32, gap Reason) {
	report, baseline := t.Report, &t.LateralBaseline
	if baseline.Cabinet != report.Cabinet || baseline.FirstSequence != report.FirstSequence {
		return 0, 0, HistoryMissing
	}
	count := func(d switchio.Direction) uint32 { return report.Passages[d] - baseline.Passages[d] }
	entry, exit := getDirections(t.Side)
	entryCount, exitCount = count(entry), count(exit)
	// A trip with no flag counts as an undirected passage.
	undirectedCount := max(count(switchio.Undirected)+entryCount+exitCount, report.TripCount-baseline.TripCount)
	undirectedCount -= entryCount + exitCount
	switch {
	case t.SupplyUntil < baseline.TakenAt:
		return entryCount, exitCount + undirectedCount, NoReason
	case !t.HasIndicator:
		gap = IndicatorMissing
	case t.IsLatched:
		gap = FlagLatched
	}
	return entryCount + undirectedCount, exitCount, gap
}
