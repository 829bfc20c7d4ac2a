package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// listedCount bounds the slow samples and the violations that a report lists.
const listedCount = 5

// PrintReport compares the runs of a workload with its targets, and explains the worst run.
func PrintReport(output io.Writer, workload *Workload, results []*Result) error {
	w := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printMetrics(w, workload, results)
	worst := slices.MaxFunc(results, func(a, b *Result) int {
		return cmp.Compare(a.Metrics[metricRestoreP99], b.Metrics[metricRestoreP99])
	})
	if len(worst.Samples) > 0 {
		printBreakdown(w, worst)
		printCauses(w, results, workload.Targets[metricRestoreP99])
		printSlowest(w, worst)
	}
	for _, result := range results {
		for _, violation := range result.Violations[:min(len(result.Violations), listedCount)] {
			fmt.Fprintf(w, "VIOLATION, seed %d: %v\n", result.Seed, violation)
		}
	}
	return w.Flush()
}

func printMetrics(w io.Writer, workload *Workload, results []*Result) {
	fmt.Fprint(w, "metric\tbest\tmedian\tworst\tits seed\ttarget\n")
	for _, name := range metricNames {
		measured := slices.DeleteFunc(slices.Clone(results), func(r *Result) bool {
			_, isMeasured := r.Metrics[name]
			return !isMeasured
		})
		if len(measured) == 0 {
			continue
		}
		slices.SortStableFunc(measured, func(a, b *Result) int { return cmp.Compare(a.Metrics[name], b.Metrics[name]) })
		worst := measured[len(measured)-1]
		fmt.Fprintf(w, "%s\t%.4g\t%.4g\t%.4g\t%d\t", name, measured[0].Metrics[name], measured[len(measured)/2].Metrics[name], worst.Metrics[name], worst.Seed)
		switch target, hasTarget := workload.Targets[name]; {
		case !hasTarget && name != metricStranded && name != metricViolations:
			fmt.Fprintln(w)
		case worst.Metrics[name] <= target:
			fmt.Fprintf(w, "%g met\n", target)
		default:
			fmt.Fprintf(w, "%g MISSED\n", target)
		}
	}
}

func printBreakdown(w io.Writer, r *Result) {
	fmt.Fprintf(w, "\nWorst run by p99: seed %d, %d samples. p50 is %.2f and p99 is %.2f times the floor of %.2f s from the trip.\n",
		r.Seed, len(r.Samples), r.Metrics[metricRestoreP50]/r.FloorS, r.Metrics[metricRestoreP99]/r.FloorS, r.FloorS)
	fmt.Fprint(w, "ms\trestore\t(trip)\tradio*\tqueue\tplan\tcommit\tdownlink\tmechanism*\n")
	printParts(w, "median", &r.Median)
	printParts(w, "slowest 1%", &r.Slowest)
	fmt.Fprint(w, "* Derived: radio is the remainder, timeouts included; mechanism adds the feeder's earlier operations.\n")
}

func printParts(w io.Writer, label string, parts *Breakdown) {
	fmt.Fprint(w, label)
	for _, part := range parts.listParts() {
		fmt.Fprintf(w, "\t%.1f", 1000**part)
	}
	fmt.Fprintln(w)
}

func printCauses(w io.Writer, results []*Result, targetS float64) {
	slowest, overTarget, sampleCount := map[Cause]int{}, map[Cause]int{}, 0
	for _, result := range results {
		sampleCount += len(result.Samples)
		for _, sample := range result.selectSamples(99, 100) {
			slowest[sample.Cause]++
		}
		for _, sample := range result.Samples {
			if sample.RestoreS > targetS {
				overTarget[sample.Cause]++
			}
		}
	}
	fmt.Fprintf(w, "\ncause, all runs (%d samples)\tslowest 1%%", sampleCount)
	if targetS > 0 {
		fmt.Fprintf(w, "\tover %g s", targetS)
	}
	for _, cause := range causes {
		fmt.Fprintf(w, "\n%s\t%d", cause, slowest[cause])
		if targetS > 0 {
			fmt.Fprintf(w, "\t%d", overTarget[cause])
		}
	}
	fmt.Fprintln(w)
}

// printSlowest lists the slowest sample of each of the slowest trips.
func printSlowest(w io.Writer, r *Result) {
	fmt.Fprint(w, "\nrestore_s\tsegment\tloss_t\tcommand_t\tswitch\tcause\n")
	isListed := map[float64]bool{}
	for _, s := range slices.Backward(r.Samples) {
		if !isListed[s.LossT] && len(isListed) < listedCount {
			isListed[s.LossT] = true
			fmt.Fprintf(w, "%.3f\t%s\t%.3f\t%.3f\t%s\t%s\n", s.RestoreS, s.Segment, s.LossT, s.CommandT, cmp.Or(s.Switch, "(never restored)"), s.Cause)
		}
	}
}
