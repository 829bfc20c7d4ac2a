package evidence

import (
	"slices"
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

// LateralJudgement covers the trips between two baselines.
type LateralJudgement struct {
	Reason Reason
	// LeftOverCount is, with EntryLeftOver, at least the number of trips whose current ended in the zone. In a zone that
	// has kept its supply, each is a lateral incident.
	LeftOverCount int
	// Baselines has the next one of each terminal, which the caller stores together with those incidents. It is nil, with
	// ReportMissing, until the reports share a moment after their last passages.
	Baselines []LateralBaseline
}

// JudgeLaterals compares the entries and the exits since the terminals' LateralBaseline.
func (z *Zone) JudgeLaterals() (result LateralJudgement) {
	quiet := interval{Never, -Never}
	for index := range z.Terminals {
		report := z.Terminals[index].Report
		if report == nil {
			return LateralJudgement{Reason: ReportMissing}
		}
		own := report.boundState(report.LastPassageAt, report.SampledAt, z.Settings)
		quiet = interval{max(quiet.first, own.first), min(quiet.last, own.last)}
	}
	if quiet.first > quiet.last && !planted.IsActive(planted.UnevenBaseline) {
		return LateralJudgement{Reason: ReportMissing}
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
		entryCount, exitCount, result.Reason = entryCount+entries, max(exitCount, exits), max(result.Reason, gap)
		r := t.Report
		next := LateralBaseline{r.Cabinet, r.FirstSequence, r.Passages, r.TripCount, quiet.first}
		result.Baselines = append(result.Baselines, next)
	}
	switch {
	case result.Reason != NoReason:
	case entryCount < exitCount:
		result.Reason = Contradiction
	case entryCount > exitCount && slices.ContainsFunc(z.Terminals, mayHideExit):
		result.Reason = IndicatorMissing
	case entryCount > exitCount:
		result.Reason, result.LeftOverCount = EntryLeftOver, int(entryCount-exitCount)
	}
	return result
}

func mayHideExit(t Terminal) bool {
	return !t.HasIndicator && t.ClosedUntil >= t.LateralBaseline.TakenAt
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
