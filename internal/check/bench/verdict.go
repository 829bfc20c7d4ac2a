package bench

import (
	"fmt"
	"io"

	"fenmark.example/fenmark/internal/util/wording"
)

// printVerdict says in plain words what the tables amount to.
func printVerdict(w io.Writer, workload *Workload, results []*Result, pool *Pool) {
	fmt.Fprintln(w)
	if len(pool.Samples) > 0 {
		fmt.Fprintf(w, "Healthy segments lost supply %s. Counting the time in which switching could have restored them,\nhalf waited at most %.2f s, 99%% at most %.2f s, and the slowest %.2f s.\n",
			wording.FormatQuantity(len(pool.Samples), "time"), pool.Metrics[metricRestoreP50], pool.Metrics[metricRestoreP99], pool.Metrics[metricRestoreMax])
	}
	var missed []string
	for _, name := range metricNames {
		if target, hasTarget := workload.Targets[name]; hasTarget && pool.Metrics[name] > target {
			missed = append(missed, name)
		}
	}
	if len(missed) > 0 {
		fmt.Fprintf(w, "Missed targets: %s. Targets are goals for many full-size runs, and are not promises.\n", wording.JoinNames(missed))
	}
	violationCount := 0
	for _, result := range results {
		violationCount += int(result.Metrics[metricViolations])
	}
	switch strandedKW := pool.Metrics[metricStranded]; {
	case violationCount > 0:
		fmt.Fprintf(w, "FAIL: the audit found %s of the promises, listed above.\n", wording.FormatQuantity(violationCount, "violation"))
	case strandedKW > 0:
		fmt.Fprintf(w, "PASS: the audit found every promise kept. Up to %.0f kW with a path to a supply was still out at the end of a run.\n", strandedKW)
	default:
		fmt.Fprintln(w, "PASS: the audit found every safety and time promise kept, and all load that could be restored was restored.")
	}
}
