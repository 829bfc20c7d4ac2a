// Package report computes the storm report from a list of interruptions, and
// renders it as HTML and CSV. The interruptions come from a cluster's history or
// from a run's trace. docs/history.md defines the figures.
package report

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/zone"
)

const (
	// momentaryLimit is the longest interruption that IEEE 1366 calls momentary.
	momentaryLimit = 5 * time.Minute
	// ManualSwitchingTime is the assumed time for a crew to locate a fault and switch by hand.
	ManualSwitchingTime = time.Hour

	timeLayout = "2006-01-02T15:04:05.000Z"
)

// Interruption is one segment's time without supply.
type Interruption struct {
	// Incident is 0 for a transfer: an interruption by a command, with no fault.
	Incident        uint64
	Feeder, Segment string
	Customers       int
	KW              float64
	// Start and End count from the start of the period. End is ignored with IsOpen.
	Start, End time.Duration
	// IsOpen means that the segment is still dead.
	IsOpen bool
	// HeldFault means that the segment had to wait for a repair.
	HeldFault bool
	// ServedCount is the number of customers served at the time. It defaults to Input.CustomerCount.
	ServedCount int

	// A change of the model divides an interruption into parts, which count as one.
	// IsContinuation marks each part but the first, and EarlierTime is the length of those before it.
	IsContinuation bool
	EarlierTime    time.Duration
	// Rest is nil for the last part.
	Rest *Rest
}

// Rest is the End and IsOpen of an interruption's last part.
type Rest struct {
	End    time.Duration
	IsOpen bool
}

// SourceLoss is an incident in which a source supplied nothing. End and IsOpen are as in Interruption.
type SourceLoss struct {
	Incident uint64
	Source   string
	End      time.Duration
	IsOpen   bool
}

// Input is what a report is built from.
type Input struct {
	Network string
	// CustomerCount is the number of customers served at the end of the period.
	CustomerCount int
	// Origin is the start of the period; zero for a run, whose times count from its time 0.
	Origin   time.Time
	Duration time.Duration
	// KnownDuration, if it exceeds Duration, is the time from Origin until which the interruptions are known.
	KnownDuration time.Duration
	// Interruptions may lie outside the period.
	Interruptions []Interruption
	SourceLosses  []SourceLoss
	// FusedSegments is the result of ListFusedSegments.
	FusedSegments map[string]bool
	// IsIncomplete means that some interruptions may be missing.
	IsIncomplete bool
	// UnidentifiedFuseCount is the number of times that a fuse may have blown in the period, with no known interruption.
	UnidentifiedFuseCount int
}

// Class says how an interruption counts in the indices.
type Class string

// The classes. An ongoing interruption is open and not yet sustained.
const (
	Momentary Class = "momentary"
	Sustained Class = "sustained"
	Ongoing   Class = "ongoing"
)

// Row is an interruption, cut at the end of the period, with its figures. Its Class is that of the whole. One that began
// earlier has a negative Start. It adds its minutes, real or avoided, within the period, and is not counted again.
type Row struct {
	Interruption
	Class Class
	// BaselineEnd is when it would have ended without automation.
	BaselineEnd time.Duration
	Totals
}

// Totals are the figures that add up over interruptions.
type Totals struct {
	CustomerMinutes, AvoidedMinutes, SustainedMinutes        float64
	MomentaryCustomers, SustainedCustomers, OngoingCustomers int
	// CarriedCustomers were already out when the period began.
	CarriedCustomers int
}

func (t *Totals) countCustomers() int {
	return t.MomentaryCustomers + t.SustainedCustomers + t.OngoingCustomers + t.CarriedCustomers
}

func (t *Totals) addTotals(other Totals) {
	t.CustomerMinutes += other.CustomerMinutes
	t.AvoidedMinutes += other.AvoidedMinutes
	t.SustainedMinutes += other.SustainedMinutes
	t.MomentaryCustomers += other.MomentaryCustomers
	t.SustainedCustomers += other.SustainedCustomers
	t.OngoingCustomers += other.OngoingCustomers
	t.CarriedCustomers += other.CarriedCustomers
}

// Incident totals the interruptions that one fault, one lost source or one open by a person caused.
type Incident struct {
	ID         uint64
	Feeder     string
	Start, End time.Duration
	IsOpen     bool
	// FaultedSegments is empty for an open by a person, and for a fault that was not located.
	FaultedSegments []string
	// LostSource is the id of the source whose loss began it, or "".
	LostSource string
	Totals
}

// Report is the storm report of one period.
type Report struct {
	Input
	Totals
	// Rows and Incidents are in order of their start.
	Rows      []Row
	Incidents []*Incident
	// SAIDI and CAIDI are in minutes.
	SAIDI, SAIFI, CAIDI, MAIFI float64
	PeakCustomersOut           int
}

// CountCustomers returns the number of customers that model serves.
func CountCustomers(model *grid.Model) int {
	count := 0
	for i := range model.Segments {
		count += model.Segments[i].Customers
	}
	return count
}

// ListFusedSegments returns the ids of the segments of interruptions that held a fault on an ordinary lateral.
// A fuse isolates such a fault with no automation, so no other segment would have waited for its repair.
func ListFusedSegments(model *grid.Model, laterals zone.LateralIndex, interruptions []Interruption) map[string]bool {
	fused := map[string]bool{}
	for _, interruption := range interruptions {
		if !interruption.HeldFault {
			continue
		}
		if bus, exists := model.BusByID[interruption.Segment]; exists && laterals.Contains(model.Buses[bus].Segment) {
			fused[interruption.Segment] = true
		}
	}
	return fused
}

// Build computes the report.
func Build(input Input) *Report {
	r := &Report{Input: input}
	r.KnownDuration = max(r.KnownDuration, r.Duration)
	sorted := slices.SortedStableFunc(slices.Values(input.Interruptions), compareSegmentAndStart)
	sorted = joinShots(r.joinOverlaps(sorted))
	// repairEnds holds, by incident, when the last faulted segment had supply again, or the lost source returned.
	repairEnds := map[uint64]time.Duration{}
	for _, interruption := range sorted {
		if earlier, exists := repairEnds[interruption.Incident]; interruption.HeldFault && interruption.Incident != 0 &&
			!input.FusedSegments[interruption.Segment] && (!exists || r.getWhole(interruption).End > earlier) {
			repairEnds[interruption.Incident] = r.getWhole(interruption).End
		}
	}
	for _, loss := range input.SourceLosses {
		if repairEnds[loss.Incident] = loss.End; loss.IsOpen {
			repairEnds[loss.Incident] = r.KnownDuration
		}
	}
	// baselineEnds holds, by segment, until when its interruptions so far would have lasted without automation.
	baselineEnds := map[string]time.Duration{}
	// creditedRows holds, by segment, the index of the row whose incident set that end.
	creditedRows := map[string]int{}
	for _, interruption := range sorted {
		// A period of the history excludes its end, which belongs to the next.
		if interruption.Start > r.Duration || interruption.Start == r.Duration && !r.Origin.IsZero() {
			continue
		}
		baselineEnd := baselineEnds[interruption.Segment]
		if repairEnd, hasFault := repairEnds[interruption.Incident]; hasFault && !interruption.HeldFault {
			baselineEnd = max(baselineEnd, min(repairEnd, interruption.Start-interruption.EarlierTime+ManualSwitchingTime))
			baselineEnds[interruption.Segment], creditedRows[interruption.Segment] = baselineEnd, len(r.Rows)
		}
		// The segment's next interruption counts the time from its own start on.
		after := Interruption{Segment: interruption.Segment, Start: max(interruption.End, interruption.Start+1)}
		if next, _ := slices.BinarySearchFunc(sorted, after, compareSegmentAndStart); next < len(sorted) && sorted[next].Segment == interruption.Segment {
			baselineEnd = min(baselineEnd, sorted[next].Start)
		}
		row := r.buildRow(interruption, baselineEnd)
		if index, exists := creditedRows[row.Segment]; exists && index < len(r.Rows) {
			r.Rows[index].AvoidedMinutes, row.AvoidedMinutes = r.Rows[index].AvoidedMinutes+row.AvoidedMinutes, 0
		}
		r.Rows = append(r.Rows, row)
	}
	r.Rows = slices.DeleteFunc(r.Rows, func(row Row) bool {
		return row.hasEndedBefore() && row.AvoidedMinutes == 0 && (row.BaselineEnd <= 0 || row.Customers == 0)
	})
	slices.SortStableFunc(r.Rows, func(a, b Row) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Segment, b.Segment)) })
	incidents, sustainedCustomers := r.groupIncidents(), 0
	for i := range r.Rows {
		row := &r.Rows[i]
		if incident := incidents[row.Incident]; incident != nil {
			incident.addTotals(row.Totals)
		}
		r.addTotals(row.Totals)
		saidi, saifi, maifi := row.computeIndices()
		r.SAIDI, r.SAIFI, r.MAIFI = r.SAIDI+saidi, r.SAIFI+saifi, r.MAIFI+maifi
		if row.Class == Sustained {
			sustainedCustomers += row.SustainedCustomers + row.CarriedCustomers
		}
	}
	r.CAIDI = divideOrZero(r.SustainedMinutes, float64(sustainedCustomers))
	r.PeakCustomersOut = slices.Max(r.samplePeaks(1, func(row *Row) time.Duration { return row.End }))
	return r
}

func compareSegmentAndStart(a, b Interruption) int {
	return cmp.Or(cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.Start, b.Start))
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func (r *Report) groupIncidents() map[uint64]*Incident {
	incidents := map[uint64]*Incident{}
	for _, row := range r.Rows {
		if row.Incident == 0 {
			continue
		}
		incident := incidents[row.Incident]
		if incident == nil {
			incident = &Incident{ID: row.Incident, Feeder: row.Feeder, Start: row.Start}
			incidents[row.Incident], r.Incidents = incident, append(r.Incidents, incident)
		}
		incident.End, incident.IsOpen = max(incident.End, row.End), incident.IsOpen || row.IsOpen
		if row.HeldFault && !slices.Contains(incident.FaultedSegments, row.Segment) {
			incident.Feeder, incident.FaultedSegments = row.Feeder, append(incident.FaultedSegments, row.Segment)
		}
	}
	for _, loss := range r.SourceLosses {
		if incident := incidents[loss.Incident]; incident != nil {
			incident.LostSource = loss.Source
		}
	}
	return incidents
}

// getWhole returns how the interruption ends of which part is a part. If it is open, End is the present.
func (r *Report) getWhole(part Interruption) Rest {
	whole := *cmp.Or(part.Rest, &Rest{part.End, part.IsOpen})
	if whole.IsOpen {
		whole.End = r.KnownDuration
	}
	whole.End = max(whole.End, part.Start) // A wall clock can go back.
	return whole
}

func (r *Report) buildRow(part Interruption, baselineEnd time.Duration) Row {
	row, whole, wholeStart := Row{Interruption: part}, r.getWhole(part), part.Start-part.EarlierTime
	row.ServedCount, row.End = cmp.Or(row.ServedCount, r.CustomerCount), max(row.End, row.Start)
	if part.Rest == nil {
		row.End = whole.End
	}
	row.BaselineEnd = row.End
	if part.Rest == nil {
		row.BaselineEnd = max(row.End, baselineEnd)
	}
	row.IsOpen = row.IsOpen || row.End > r.Duration
	row.End, row.BaselineEnd = min(row.End, r.Duration), min(row.BaselineEnd, r.Duration)
	countMinutes := func(from, to time.Duration) float64 {
		return float64(row.Customers) * (max(0, to) - max(0, from)).Minutes()
	}
	row.CustomerMinutes, row.AvoidedMinutes = countMinutes(row.Start, row.End), countMinutes(row.End, row.BaselineEnd)
	switch {
	case whole.End-wholeStart > momentaryLimit:
		row.Class, row.SustainedCustomers, row.SustainedMinutes = Sustained, row.Customers, row.CustomerMinutes
	case whole.IsOpen:
		row.Class, row.OngoingCustomers = Ongoing, row.Customers
	default:
		row.Class, row.MomentaryCustomers = Momentary, row.Customers
	}
	if row.Start < 0 || row.IsContinuation {
		row.SustainedCustomers, row.OngoingCustomers, row.MomentaryCustomers = 0, 0, 0
	}
	if row.Start <= 0 && wholeStart < 0 && !row.hasEndedBefore() {
		row.CarriedCustomers = row.Customers
	}
	return row
}

// hasEndedBefore reports a row that has only avoided minutes in the period.
func (row *Row) hasEndedBefore() bool { return row.Start < 0 && row.End <= 0 }

// computeIndices returns what the row adds to each index.
func (row *Row) computeIndices() (saidi, saifi, maifi float64) {
	served := float64(row.ServedCount)
	return divideOrZero(row.SustainedMinutes, served), divideOrZero(float64(row.SustainedCustomers), served), divideOrZero(float64(row.MomentaryCustomers), served)
}

// samplePeaks divides the period into intervalCount intervals, and returns the peak
// number of customers out in each, if every interruption ends at getEnd.
func (r *Report) samplePeaks(intervalCount int, getEnd func(*Row) time.Duration) []int {
	type change struct {
		at        time.Duration
		customers int
	}
	var changes []change
	for i := range r.Rows {
		if row := &r.Rows[i]; getEnd(row) > 0 {
			changes = append(changes, change{row.Start, row.Customers}, change{getEnd(row), -row.Customers})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.customers, b.customers)) })
	peaks, customersOut := make([]int, intervalCount), 0
	for i := range peaks {
		peaks[i] = customersOut
		end := time.Duration(float64(r.Duration) * float64(i+1) / float64(intervalCount))
		for ; len(changes) > 0 && changes[0].at <= end; changes = changes[1:] {
			customersOut += changes[0].customers
			peaks[i] = max(peaks[i], customersOut)
		}
	}
	return peaks
}

// formatTime returns an instant of the period: in UTC, or for a run, in seconds.
func (r *Report) formatTime(offset time.Duration) string {
	if r.Origin.IsZero() {
		return formatNumber(offset.Seconds(), 3)
	}
	return r.Origin.Add(offset).UTC().Format(timeLayout)
}
