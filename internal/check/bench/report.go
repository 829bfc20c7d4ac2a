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

// PrintReport compares the pooled runs of a workload with its targets, and explains their samples.
func PrintReport(output io.Writer, workload *Workload, results []*Result, pool *Pool) error {
	w := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printMetrics(w, workload, results, pool)
	if len(pool.Samples) > 0 {
		printBreakdown(w, pool)
		printCauses(w, pool)
		printSlowest(w, pool)
	}
	for _, result := range results {
		printPhases(w, result)
	}
	for _, result := range results {
		listed := listSafetyViolations(result.Violations)
		if len(listed) == 0 {
			listed = result.Violations
		}
		for _, violation := range listed[:min(len(listed), listedCount)] {
			fmt.Fprintf(w, "VIOLATION, seed %d: %v\n", result.Seed, violation)
		}
		for _, falsehood := range result.WrongAnswers[:min(len(result.WrongAnswers), listedCount)] {
			fmt.Fprintf(w, "WRONG ANSWER, seed %d: %s\n", result.Seed, falsehood)
		}
	}
	printVerdict(w, workload, results, pool)
	return w.Flush()
}

func printMetrics(w io.Writer, workload *Workload, results []*Result, pool *Pool) {
	fmt.Fprint(w, "metric\tpooled\tbest\tmedian\tworst\tits seed\ttarget\n")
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
		fmt.Fprintf(w, "%s\t%.4g\t%.4g\t%.4g\t%.4g\t%d\t", name, pool.Metrics[name],
			measured[0].Metrics[name], measured[len(measured)/2].Metrics[name], worst.Metrics[name], worst.Seed)
		switch target, hasTarget := workload.Targets[name]; {
		case !hasTarget && name != metricStranded && name != metricUnsafe && name != metricViolations:
			fmt.Fprintln(w)
		case pool.Metrics[name] <= target:
			fmt.Fprintf(w, "%g met\n", target)
		default:
			fmt.Fprintf(w, "%g MISSED\n", target)
		}
	}
}

func printBreakdown(w io.Writer, pool *Pool) {
	fmt.Fprintf(w, "\nThe parts of restore_s, over %d pooled samples:\n", len(pool.Samples))
	fmt.Fprint(w, "ms\trestore\t(trip)\tradio*\tqueue\tplan\tcommit\tdownlink\tmechanism*\n")
	printParts(w, "median", &pool.Median)
	printParts(w, "slowest 1%", &pool.Slowest)
	fmt.Fprint(w, "* Derived: radio is the remainder, timeouts included; mechanism adds the feeder's earlier operations.\n")
}

func printParts(w io.Writer, label string, parts *Breakdown) {
	fmt.Fprint(w, label)
	for _, part := range parts.listParts() {
		fmt.Fprintf(w, "\t%.1f", 1000**part)
	}
	fmt.Fprintln(w)
}

func printCauses(w io.Writer, pool *Pool) {
	fmt.Fprint(w, "\ncause\tsamples\tof slowest 1%\tleast closes\tcloses\tfloor_s\texcess_s\tp99 if at floor\n")
	for _, c := range pool.Causes {
		fmt.Fprintf(w, "%s\t%d\t%d\t%.2f\t%.2f\t%.3f\t%.3f\t%.3f\n",
			c.Cause, c.SampleCount, c.SlowestCount, c.LeastCloseCount, c.CloseCount, c.FloorS, c.ExcessS, c.P99AtFloorS)
	}
}

// printSlowest lists the slowest sample of each of the slowest trips.
func printSlowest(w io.Writer, pool *Pool) {
	type trip struct {
		seed  uint64
		lossT float64
	}
	fmt.Fprint(w, "\nrestore_s\tseed\tsegment\tloss_t\tcommand_t\tswitch\tcause\n")
	isListed := map[trip]bool{}
	for _, s := range slices.Backward(pool.Samples) {
		if key := (trip{s.Seed, s.LossT}); !isListed[key] && len(isListed) < listedCount {
			isListed[key] = true
			fmt.Fprintf(w, "%.3f\t%d\t%s\t%.3f\t%.3f\t%s\t%s\n", s.RestoreS, s.Seed, s.Segment, s.LossT, s.CommandT, cmp.Or(s.Switch, "(never restored)"), s.Cause)
		}
	}
}
