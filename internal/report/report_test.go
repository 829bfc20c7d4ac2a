package report_test

import (
	"encoding/csv"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/report"
)

var check = clustertest.Check

func expectClose(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual-expected) > 0.01 {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

func readCSV(t *testing.T, r *report.Report) [][]string {
	var text strings.Builder
	check(t, r.WriteCSV(&text))
	records, err := csv.NewReader(strings.NewReader(text.String())).ReadAll()
	check(t, err)
	return records[1:]
}

func TestFiguresOfAWorkedExample(t *testing.T) {
	const minute = time.Minute
	r := report.Build(report.Input{CustomerCount: 1000, Duration: 200 * minute, Interruptions: []report.Interruption{
		{Incident: 1, Segment: "a", Customers: 100, End: 120 * minute, HeldFault: true},
		{Incident: 1, Segment: "b", Customers: 300, End: 5 * minute},                       // momentary; avoids 55 minutes
		{Incident: 1, Segment: "c", Customers: 50, End: 10 * minute},                       // sustained; avoids 50 minutes
		{Incident: 2, Segment: "d", Customers: 40, Start: 130 * minute, End: 131 * minute}, // a transfer avoids nothing
		{Incident: 3, Segment: "e", Customers: 20, Start: 198 * minute, IsOpen: true, HeldFault: true},
		{Incident: 3, Segment: "f", Customers: 10, Start: 198 * minute,
			End: 199 * minute}, // avoids the last minute of the period
		{Incident: 4, Segment: "g", Customers: 999, Start: -9 * minute, End: -minute}, // ended before the period
	}})
	expectClose(t, "CustomerMinutes", r.CustomerMinutes, 12000+1500+500+40+40+10)
	expectClose(t, "AvoidedMinutes", r.AvoidedMinutes, 300*55+50*50+10)
	expectClose(t, "SAIDI", r.SAIDI, 12.5)
	expectClose(t, "SAIFI", r.SAIFI, 0.15)
	expectClose(t, "CAIDI", r.CAIDI, 12500.0/150)
	expectClose(t, "MAIFI", r.MAIFI, 0.35)
	expectClose(t, "OngoingCustomers", float64(r.OngoingCustomers), 20)
	expectClose(t, "PeakCustomersOut", float64(r.PeakCustomersOut), 450)
	expected := []float64{r.CustomerMinutes, r.AvoidedMinutes, r.SAIDI, r.SAIFI, r.MAIFI}
	for column := range expected {
		sum := 0.0
		for _, record := range readCSV(t, r) {
			value, err := strconv.ParseFloat(record[len(record)-len(expected)+column], 64)
			check(t, err)
			sum += value
		}
		expectClose(t, "the sum of a CSV column", sum, expected[column])
	}
}

func TestInterruptionsThatBeganBeforeThePeriodCount(t *testing.T) {
	const minute = time.Minute
	r := report.Build(report.Input{CustomerCount: 1000, Duration: 60 * minute, Interruptions: []report.Interruption{
		{Incident: 1, Segment: "a", Customers: 100, Start: -90 * minute, IsOpen: true, HeldFault: true},
		{Incident: 2, Segment: "b", Customers: 50, Start: -30 * minute, End: 2 * minute},
	}})
	expectClose(t, "the incident count", float64(len(r.Incidents)), 2)
	expectClose(t, "PeakCustomersOut", float64(r.PeakCustomersOut), 150)
	expectClose(t, "CarriedCustomers", float64(r.CarriedCustomers), 150)
	expectClose(t, "CustomerMinutes", r.CustomerMinutes, 6100)
	expectClose(t, "SAIDI", r.SAIDI, 6.1)
	expectClose(t, "SAIFI", r.SAIFI, 0)
	expectClose(t, "CAIDI", r.CAIDI, 6100.0/150)
}

func TestNamesStayText(t *testing.T) {
	for _, name := range []string{"=1+1", "+1", "-1", "@A1", "\t=1", " =HYPERLINK(\"x\")\n,<script>"} {
		r := report.Build(report.Input{Network: name, Duration: time.Minute, Interruptions: []report.Interruption{{Feeder: name, Segment: name, HeldFault: true}}})
		if record := readCSV(t, r)[0]; record[1] != "'"+name || record[2] != "'"+name {
			t.Errorf("the CSV has %q and %q for %q, expected an apostrophe first", record[1], record[2], name)
		}
		var page strings.Builder
		check(t, r.WriteHTML(&page))
		if strings.Contains(page.String(), "<script") {
			t.Errorf("the page holds %q as markup", name)
		}
	}
}

func TestEmptyPeriodHasNoUndefinedFigure(t *testing.T) {
	var page strings.Builder
	check(t, report.Build(report.Input{}).WriteHTML(&page))
	if text := page.String(); strings.Contains(text, "NaN") || strings.Contains(text, "Inf") {
		t.Errorf("the page has an undefined figure:\n%s", text)
	}
}

func TestAdjacentPeriodsAddUp(t *testing.T) {
	const minuteCount = 200
	random, origin := rand.New(rand.NewPCG(1, 0)), time.Unix(1e9, 0)
	drawTime := func(limit int) time.Duration { return time.Duration(random.IntN(limit)) * time.Minute }
	var interruptions []report.Interruption
	for incident := range uint64(40) {
		start := drawTime(minuteCount+100) - 80*time.Minute
		for i := range 4 {
			interruptions = append(interruptions, report.Interruption{
				Incident: incident, Customers: 1 + random.IntN(100), Start: start, End: start + drawTime([]int{120, 3, 8, 30}[i]), HeldFault: i == 0, IsOpen: random.IntN(10) == 0,
			})
		}
	}
	listFigures := func(from, to time.Duration) []float64 {
		shifted := slices.Clone(interruptions)
		for i := range shifted {
			shifted[i].Start, shifted[i].End = shifted[i].Start-from, shifted[i].End-from
		}
		r := report.Build(report.Input{CustomerCount: 10, Origin: origin.Add(from), Duration: to - from, KnownDuration: 400*time.Minute - from, Interruptions: shifted})
		return []float64{r.CustomerMinutes, r.AvoidedMinutes, r.SAIDI, r.SAIFI, r.MAIFI}
	}
	const end = minuteCount * time.Minute
	for boundary := time.Minute; boundary < end && !t.Failed(); boundary += time.Minute {
		first, second := listFigures(0, boundary), listFigures(boundary, end)
		for i, expected := range listFigures(0, end) {
			expectClose(t, fmt.Sprintf("with the boundary at %v, the sum of figure %d", boundary, i), first[i]+second[i], expected)
		}
	}
}

func TestSegmentAvoidsEachMinuteOnce(t *testing.T) {
	const minute = time.Minute
	r := report.Build(report.Input{Duration: 50 * minute, Interruptions: []report.Interruption{
		{Incident: 1, Segment: "c", IsOpen: true, HeldFault: true},
		{Incident: 2, Segment: "b", Start: 10 * minute, IsOpen: true, HeldFault: true},
		{Incident: 4, Segment: "a", Customers: 1, Start: 30 * minute, IsOpen: true, HeldFault: true},
		{Incident: 3, Segment: "a", Customers: 1, Start: 20 * minute, End: 21 * minute}, // a transfer
		{Incident: 2, Segment: "a", Customers: 1, Start: 10 * minute, End: 11 * minute},
		{Incident: 1, Segment: "a", Customers: 1, End: minute},
	}})
	expectClose(t, "AvoidedMinutes", r.AvoidedMinutes, 27)
}
