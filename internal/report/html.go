package report

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/util/wording"
)

// The plots' drawing area, in SVG units. report.html.tmpl adds the margins.
const (
	plotWidth, plotHeight = 880, 200
	plotIntervalCount     = 440
	// maxListedIncidents bounds the page. The CSV has every interruption.
	maxListedIncidents = 500
)

//go:embed report.html.tmpl
var pageText string

var pageTemplate = template.Must(template.New("report").Funcs(template.FuncMap{
	"formatNumber": formatNumber, "formatCount": formatCount, "formatDuration": formatDuration,
}).Parse(pageText))

type tick struct {
	Position float64
	Label    string
}

type bar struct {
	X, Y, Width, Height, Center float64
	Label                       string
	Customers                   int
}

type incidentRow struct {
	*Incident
	Began     string
	Duration  time.Duration
	Customers int
}

type page struct {
	*Report
	From, To                 string
	ActualPath, BaselinePath string
	CountTicks, TimeTicks    []tick
	Bars                     []bar
	Listed                   []incidentRow
}

// WriteHTML writes the report as one page that loads nothing else.
func (r *Report) WriteHTML(output io.Writer) error {
	p := page{Report: r, From: r.formatTick(0, time.DateTime), To: r.formatTick(r.Duration, time.DateTime), Bars: r.buildHistogram()}
	actual := r.samplePeaks(plotIntervalCount, func(row *Row) time.Duration { return row.End })
	baseline := r.samplePeaks(plotIntervalCount, func(row *Row) time.Duration { return row.BaselineEnd })
	const tickCount = 4
	step := roundUpStep(float64(slices.Max(baseline)) / tickCount)
	p.ActualPath, p.BaselinePath = buildPath(actual, step*tickCount), buildPath(baseline, step*tickCount)
	for i := range tickCount + 1 {
		share := float64(i) / tickCount
		p.CountTicks = append(p.CountTicks, tick{plotHeight * (1 - share), formatCount(step * float64(i))})
		p.TimeTicks = append(p.TimeTicks, tick{plotWidth * share, r.formatTick(time.Duration(float64(r.Duration)*share), "Jan 2 15:04:05")})
	}
	ranked := slices.Clone(r.Incidents)
	slices.SortStableFunc(ranked, func(a, b *Incident) int { return cmp.Compare(b.CustomerMinutes, a.CustomerMinutes) })
	for _, incident := range ranked[:min(len(ranked), maxListedIncidents)] {
		p.Listed = append(p.Listed, incidentRow{
			Incident: incident, Began: r.formatTick(incident.Start, time.DateTime), Duration: incident.End - incident.Start,
			Customers: incident.countCustomers(),
		})
	}
	return pageTemplate.Execute(output, p)
}

func (r *Report) formatTick(offset time.Duration, layout string) string {
	if r.Origin.IsZero() {
		return formatDuration(offset)
	}
	return r.Origin.Add(offset).UTC().Format(layout)
}

// roundUpStep returns the least of 1, 2, 5, 10, 20 and so on that is not below value.
func roundUpStep(value float64) float64 {
	for magnitude := 1.0; ; magnitude *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if factor*magnitude >= value {
				return factor * magnitude
			}
		}
	}
}

// buildPath returns the SVG path of a step plot whose top edge stands for maximum.
func buildPath(peaks []int, maximum float64) string {
	var path strings.Builder
	fmt.Fprintf(&path, "M0 %d", plotHeight)
	for i, peak := range peaks {
		if i == 0 || peak != peaks[i-1] {
			fmt.Fprintf(&path, "H%dV%.1f", i*plotWidth/len(peaks), plotHeight*(1-float64(peak)/maximum))
		}
	}
	fmt.Fprintf(&path, "H%dV%d", plotWidth, plotHeight)
	return path.String()
}

// buildHistogram counts the interrupted customers by the length of their interruption.
func (r *Report) buildHistogram() []bar {
	limits := []time.Duration{time.Second, 2 * time.Second, 5 * time.Second, 30 * time.Second, time.Minute, momentaryLimit, time.Hour}
	labels := []string{"up to 1 s", "1 to 2 s", "2 to 5 s", "5 to 30 s", "30 to 60 s", "1 to 5 min", "5 to 60 min", "over 1 h", "still out"}
	counts := make([]int, len(labels))
	for _, row := range r.Rows {
		whole := r.getWhole(row.Interruption)
		index, _ := slices.BinarySearch(limits, whole.End-row.Start+row.EarlierTime)
		if whole.IsOpen || whole.End > r.Duration {
			index = len(labels) - 1
		}
		counts[index] += row.countCustomers()
	}
	bars, pitch := make([]bar, len(labels)), math.Floor(plotWidth/float64(len(labels)))
	for i, count := range counts {
		height := math.Round(plotHeight * divideOrZero(float64(count), float64(slices.Max(counts))))
		x := pitch * float64(i)
		bars[i] = bar{X: x + 12, Y: plotHeight - height, Width: pitch - 24, Height: height, Center: x + pitch/2, Label: labels[i], Customers: count}
	}
	return bars
}

// formatCount rounds an int or a float64 of at least 0, and separates its thousands.
func formatCount(value any) string {
	if number, isFloat := value.(float64); isFloat {
		value = int(math.Round(number))
	}
	return wording.FormatCount(value.(int))
}

func formatDuration(duration time.Duration) string {
	if duration < 2*time.Minute {
		return formatNumber(duration.Seconds(), 1) + " s"
	}
	return formatNumber(duration.Minutes(), 1) + " min"
}
