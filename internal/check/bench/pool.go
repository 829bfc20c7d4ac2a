package bench

import (
	"cmp"
	"slices"
)

// The names of the metrics. For each, higher is worse.
const (
	metricRestoreP50      = "restore_p50_s"
	metricRestoreP90      = "restore_p90_s"
	metricRestoreP99      = "restore_p99_s"
	metricRestoreP999     = "restore_p99.9_s"
	metricRestoreMax      = "restore_max_s"
	metricFloorP50        = "floor_p50_s"
	metricFloorP99        = "floor_p99_s"
	metricOutageP50       = "outage_p50_s"
	metricOutageP99       = "outage_p99_s"
	metricIsolateP99      = "isolate_located_p99_s"
	metricFirstClose      = "first_close_after_kill_s"
	metricBlockCurrent    = "block_current_s"
	metricOperations      = "operations_per_fault"
	metricFailedTests     = "line_tests_failed"
	metricFaultsEnergized = "faults_energized"
	metricCollectorBytes  = "collector_mb"
	metricCollectorUp     = "collector_up_kbit_s"
	metricCollectorDown   = "collector_down_kbit_s"
	metricCollectorDrops  = "collector_overflows"
	metricQueryP99        = "query_p99_ms"
	metricUnknown         = "unknown_percent"
	metricConsoleGap      = "console_max_gap_s"
	metricLeaderCores     = "leader_mean_cores"
	metricLeaderMemory    = "leader_max_rss_mib"
	metricElections       = "elections"
	metricLongestTurn     = "leader_longest_turn_ms"
	metricAuditTime       = "audit_wall_s"
	metricAvoidable       = "avoidable_customer_minutes"
	metricCustomerMinutes = "customer_minutes_interrupted"
	metricAvoidableShare  = "avoidable_percent"
	metricNeedless        = "needless_operations_per_momentary"
	metricOffNormal       = "switches_off_normal"
	metricRestrictions    = "restrictions_left"
	metricStateGrowth     = "state_growth_kib"
	metricReportError     = "report_error_percent"
	metricUnlistedRepairs = "repairs_unlisted"
	metricWrongAnswers    = "wrong_answers"
	metricUnsafe          = "safety_violations"
	metricLateLoad        = "late_load_percent"
	metricUnrestored      = "unrestored_kw"
	metricStranded        = "stranded_kw"
	metricViolations      = "violations"

	// Only a run that loses every source has these.
	metricBreakerOpenP50     = "breaker_open_p50_s"
	metricBreakerOpenP99     = "breaker_open_p99_s"
	metricBreakerOpenMax     = "breaker_open_max_s"
	metricBreakersUnopened   = "breakers_never_opened"
	metricBreakersStuck      = "breakers_stuck_closed"
	metricFirstMinuteRefused = "first_minute_refused_percent"
)

var metricNames = []string{
	metricRestoreP50, metricRestoreP90, metricRestoreP99, metricRestoreP999, metricRestoreMax,
	metricFloorP50, metricFloorP99, metricOutageP50, metricOutageP99,
	metricIsolateP99, metricFirstClose, metricBlockCurrent, metricOperations, metricFailedTests, metricFaultsEnergized,
	metricNeedless, metricAvoidableShare,
	metricBreakerOpenP50, metricBreakerOpenP99, metricBreakerOpenMax, metricBreakersUnopened, metricBreakersStuck,
	metricFirstMinuteRefused,
	metricCollectorBytes, metricCollectorUp, metricCollectorDown, metricCollectorDrops, metricQueryP99, metricUnknown,
	metricConsoleGap, metricLeaderCores, metricLeaderMemory, metricLongestTurn, metricElections, metricAuditTime,
	metricOffNormal, metricRestrictions, metricStateGrowth, metricReportError, metricUnlistedRepairs, metricWrongAnswers,
	metricCustomerMinutes, metricAvoidable, metricLateLoad, metricUnrestored, metricStranded, metricUnsafe,
	metricViolations,
}

// averagedMetrics are pooled as the mean over the runs.
var averagedMetrics = []string{
	metricOperations, metricFailedTests, metricFaultsEnergized, metricCustomerMinutes, metricAvoidable, metricUnrestored,
	metricCollectorBytes, metricCollectorUp, metricCollectorDown, metricCollectorDrops,
}

// Pool holds the figures of all the runs of a workload together.
type Pool struct {
	// Metrics holds the percentiles of all samples, the means of averagedMetrics,
	// and the worst run's value of every other metric.
	Metrics map[string]float64 `json:"metrics"`
	Distribution
	Causes []CauseTotals `json:"causes"`
}

// CauseTotals describes the distance from the floor of the samples with one cause.
type CauseTotals struct {
	Cause       Cause `json:"cause"`
	SampleCount int   `json:"samples"`
	// SlowestCount counts those among the slowest 1% of all samples.
	SlowestCount int `json:"slowest"`
	// These four are means. ExcessS is restore_s less the floor.
	LeastCloseCount float64 `json:"least_closes"`
	CloseCount      float64 `json:"closes"`
	FloorS          float64 `json:"floor_s"`
	ExcessS         float64 `json:"excess_s"`
	// P99AtFloorS is the p99 of all samples if these took only their floor.
	P99AtFloorS float64 `json:"p99_at_floor_s"`
}

// Distribution holds the samples of one run or of several.
type Distribution struct {
	// Median averages the samples from the 45th to the 55th percentile, and Slowest those from the 99th.
	Median  Breakdown `json:"median"`
	Slowest Breakdown `json:"slowest"`
	// Samples is in ascending order of restore_s.
	Samples []Sample `json:"-"`

	outageSeconds, isolateSeconds []float64
	momentaryCount, needlessCount int
	// lateKW of restorableKW were late after a lost backhaul.
	restorableKW, lateKW float64
}

// PoolResults pools at least one result.
func PoolResults(results []*Result) *Pool {
	pool := &Pool{Metrics: map[string]float64{}}
	for _, result := range results {
		pool.Samples = append(pool.Samples, result.Samples...)
		pool.momentaryCount += result.momentaryCount
		pool.needlessCount += result.needlessCount
		pool.outageSeconds = append(pool.outageSeconds, result.outageSeconds...)
		pool.isolateSeconds = append(pool.isolateSeconds, result.isolateSeconds...)
		pool.restorableKW, pool.lateKW = pool.restorableKW+result.restorableKW, pool.lateKW+result.lateKW
		for name, value := range result.Metrics {
			if slices.Contains(averagedMetrics, name) {
				pool.Metrics[name] += value / float64(len(results))
			} else {
				pool.Metrics[name] = max(pool.Metrics[name], value)
			}
		}
	}
	pool.summarizeSamples(pool.Metrics)
	pool.storeLateLoad(pool.Metrics)
	for _, cause := range causes {
		if slices.ContainsFunc(pool.Samples, func(s Sample) bool { return s.Cause == cause }) {
			pool.Causes = append(pool.Causes, pool.totalCause(cause))
		}
	}
	return pool
}

// summarizeSamples sorts the samples, sets Median and Slowest, and stores the percentiles in metrics.
func (d *Distribution) summarizeSamples(metrics map[string]float64) {
	slices.SortStableFunc(d.Samples, func(a, b Sample) int { return cmp.Compare(a.RestoreS, b.RestoreS) })
	d.Median, d.Slowest = averageParts(selectRanks(d.Samples, 450, 550)), averageParts(selectRanks(d.Samples, 990, 1000))
	var restoreSeconds, floorSeconds []float64
	for i := range d.Samples {
		restoreSeconds, floorSeconds = append(restoreSeconds, d.Samples[i].RestoreS), append(floorSeconds, d.Samples[i].Floor.RestoreS)
	}
	storePercentiles := func(values []float64, permilles map[string]int) {
		for name, permille := range permilles {
			if len(values) > 0 {
				metrics[name] = getPercentile(values, permille)
			}
		}
	}
	storePercentiles(restoreSeconds, map[string]int{
		metricRestoreP50: 500, metricRestoreP90: 900, metricRestoreP99: 990, metricRestoreP999: 999, metricRestoreMax: 1000,
	})
	storePercentiles(floorSeconds, map[string]int{metricFloorP50: 500, metricFloorP99: 990})
	if d.momentaryCount > 0 {
		metrics[metricNeedless] = float64(d.needlessCount) / float64(d.momentaryCount)
	}
	if minutes := metrics[metricCustomerMinutes]; minutes > 0 {
		metrics[metricAvoidableShare] = 100 * metrics[metricAvoidable] / minutes
	}
	storePercentiles(d.outageSeconds, map[string]int{metricOutageP50: 500, metricOutageP99: 990})
	storePercentiles(d.isolateSeconds, map[string]int{metricIsolateP99: 990})
}

// totalCause describes a cause that at least one sample has.
func (d *Distribution) totalCause(cause Cause) CauseTotals {
	totals, atFloor := CauseTotals{Cause: cause}, make([]float64, len(d.Samples))
	firstSlowest := len(d.Samples) - len(selectRanks(d.Samples, 990, 1000))
	for i := range d.Samples {
		s := &d.Samples[i]
		if atFloor[i] = s.RestoreS; s.Cause != cause {
			continue
		}
		atFloor[i] = s.Floor.RestoreS
		totals.SampleCount++
		if i >= firstSlowest {
			totals.SlowestCount++
		}
		totals.LeastCloseCount += float64(s.Floor.LeastCloseCount)
		totals.CloseCount += float64(s.Floor.CloseCount)
		totals.FloorS += s.Floor.RestoreS
		totals.ExcessS += s.RestoreS - s.Floor.RestoreS
	}
	for _, sum := range []*float64{&totals.LeastCloseCount, &totals.CloseCount, &totals.FloorS, &totals.ExcessS} {
		*sum /= float64(totals.SampleCount)
	}
	totals.P99AtFloorS = getPercentile(atFloor, 990)
	return totals
}

// getPercentile sorts values, which must not be empty, and returns their nearest-rank percentile.
func getPercentile(values []float64, permille int) float64 {
	slices.Sort(values)
	return selectRanks(values, permille, permille)[0]
}

// selectRanks returns the elements from one nearest-rank percentile to another, inclusive.
func selectRanks[T any](sorted []T, fromPermille, toPermille int) []T {
	return sorted[max(0, (fromPermille*len(sorted)+999)/1000-1) : (toPermille*len(sorted)+999)/1000]
}

func averageParts(samples []Sample) Breakdown {
	var mean Breakdown
	for _, sample := range samples {
		for i, part := range sample.Parts.listParts() {
			*mean.listParts()[i] += *part / float64(len(samples))
		}
	}
	return mean
}
