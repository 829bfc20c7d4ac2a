// Package report computes the storm report from a list of interruptions, and
// renders it as HTML and CSV. The interruptions come from a cluster's history or
// from a run's trace. docs/history.md defines the figures.
package report

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

const (
	// momentaryLimit is the longest interruption that IEEE 1366 calls momentary.
	momentaryLimit = 5 * time.Minute
	// manualSwitchingTime is the assumed time for a crew to locate a fault and switch by hand.
	manualSwitchingTime = time.Hour

	timeLayout = "2006-01-02T15:04:05.000Z"
)

// Interruption is one segment's time without supply.
type Interruption struct {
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
}

// Input is what a report is built from.
type Input struct {
	Network string
	// CustomerCount is the number of customers served.
	CustomerCount int
	// Origin is the start of the period; zero for a run, whose times count from its time 0.
	Origin   time.Time
	Duration time.Duration
	// Interruptions that lie wholly outside the period are ignored.
	Interruptions []Interruption
	// IsIncomplete means that some interruptions may be missing.
	IsIncomplete bool
}

// Class says how an interruption counts in the indices.
type Class string

// The classes. An ongoing interruption is open and not yet sustained.
const (
	Momentary Class = "momentary"
	Sustained Class = "sustained"
	Ongoing   Class = "ongoing"
)

// Row is an interruption, cut at the end of the period, with its figures. One that began
// earlier has a negative Start. It adds its minutes within the period, and is not counted again.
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

func (t *Totals) addTotals(other Totals) {
	t.CustomerMinutes += other.CustomerMinutes
	t.AvoidedMinutes += other.AvoidedMinutes
	t.SustainedMinutes += other.SustainedMinutes
	t.MomentaryCustomers += other.MomentaryCustomers
	t.SustainedCustomers += other.SustainedCustomers
	t.OngoingCustomers += other.OngoingCustomers
	t.CarriedCustomers += other.CarriedCustomers
}

// Incident totals the interruptions that began together.
type Incident struct {
	ID         uint64
	Feeder     string
	Start, End time.Duration
	IsOpen     bool
	// FaultedSegments is empty for switching alone, and for a fault that was not located.
	FaultedSegments []string
	// repairEnd is when the last faulted segment had supply again.
	repairEnd time.Duration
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

// Build computes the report.
func Build(input Input) *Report {
	r := &Report{Input: input}
	for _, interruption := range input.Interruptions {
		if interruption.Start < 0 && !interruption.IsOpen && interruption.End <= 0 || interruption.Start > input.Duration {
			continue
		}
		if interruption.IsOpen || interruption.End > input.Duration {
			interruption.End, interruption.IsOpen = input.Duration, true
		}
		interruption.End = max(interruption.End, interruption.Start) // A wall clock can go back.
		r.Rows = append(r.Rows, Row{Interruption: interruption})
	}
	slices.SortStableFunc(r.Rows, func(a, b Row) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Segment, b.Segment)) })
	incidents, sustainedCustomers := r.groupIncidents(), 0
	for i := range r.Rows {
		row := &r.Rows[i]
		incident := incidents[row.Incident]
		row.computeFigures(incident.repairEnd)
		incident.addTotals(row.Totals)
		r.addTotals(row.Totals)
		if row.Class == Sustained {
			sustainedCustomers += row.Customers
		}
	}
	served := float64(input.CustomerCount)
	r.SAIDI, r.SAIFI = divideOrZero(r.SustainedMinutes, served), divideOrZero(float64(r.SustainedCustomers), served)
	r.CAIDI, r.MAIFI = divideOrZero(r.SustainedMinutes, float64(sustainedCustomers)), divideOrZero(float64(r.MomentaryCustomers), served)
	r.PeakCustomersOut = slices.Max(r.samplePeaks(1, func(row *Row) time.Duration { return row.End }))
	return r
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
		incident := incidents[row.Incident]
		if incident == nil {
			incident = &Incident{ID: row.Incident, Feeder: row.Feeder, Start: row.Start}
			incidents[row.Incident], r.Incidents = incident, append(r.Incidents, incident)
		}
		incident.End, incident.IsOpen = max(incident.End, row.End), incident.IsOpen || row.IsOpen
		if row.HeldFault {
			incident.Feeder, incident.repairEnd = row.Feeder, max(incident.repairEnd, row.End)
			incident.FaultedSegments = append(incident.FaultedSegments, row.Segment)
		}
	}
	return incidents
}

func (row *Row) computeFigures(repairEnd time.Duration) {
	customers, duration := float64(row.Customers), row.End-row.Start
	row.BaselineEnd = max(row.End, min(repairEnd, row.Start+manualSwitchingTime))
	if row.HeldFault {
		row.BaselineEnd = row.End
	}
	row.CustomerMinutes, row.AvoidedMinutes = customers*(row.End-max(0, row.Start)).Minutes(), customers*(row.BaselineEnd-row.End).Minutes()
	switch {
	case duration > momentaryLimit:
		row.Class, row.SustainedCustomers, row.SustainedMinutes = Sustained, row.Customers, row.CustomerMinutes
	case row.IsOpen:
		row.Class, row.OngoingCustomers = Ongoing, row.Customers
	default:
		row.Class, row.MomentaryCustomers = Momentary, row.Customers
	}
	if row.Start < 0 {
		row.CarriedCustomers, row.SustainedCustomers, row.OngoingCustomers, row.MomentaryCustomers = row.Customers, 0, 0, 0
	}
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
		row := &r.Rows[i]
		changes = append(changes, change{row.Start, row.Customers}, change{getEnd(row), -row.Customers})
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
