package bench

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/launch"
)

// The names of the metrics. For each, higher is worse.
const (
	metricRestoreP50   = "restore_p50_s"
	metricRestoreP99   = "restore_p99_s"
	metricRestoreMax   = "restore_max_s"
	metricIsolateP99   = "isolate_located_p99_s"
	metricFirstClose   = "first_close_after_kill_s"
	metricQueryP99     = "query_p99_ms"
	metricUnknown      = "unknown_percent"
	metricConsoleGap   = "console_max_gap_s"
	metricLeaderCores  = "leader_mean_cores"
	metricLeaderMemory = "leader_max_rss_mib"
	metricElections    = "elections"
	metricFailedTests  = "line_tests_failed"
	metricStranded     = "stranded_kw"
	metricViolations   = "violations"
)

var metricNames = []string{
	metricRestoreP50, metricRestoreP99, metricRestoreMax, metricIsolateP99, metricFirstClose, metricQueryP99, metricUnknown,
	metricConsoleGap, metricLeaderCores, metricLeaderMemory, metricElections, metricFailedTests, metricStranded, metricViolations,
}

// Result is the outcome of one audited run.
type Result struct {
	Seed uint64 `json:"seed"`
	// Metrics holds the figures that the run could measure, by name.
	Metrics    map[string]float64 `json:"metrics"`
	Violations []audit.Violation  `json:"violations"`
	// FloorS is the least restore_s at median delays: two peer hops, an open and a close.
	FloorS float64 `json:"floor_s"`
	// Median averages the samples from the 45th to the 55th percentile, and Slowest those from the 99th.
	Median  Breakdown `json:"median"`
	Slowest Breakdown `json:"slowest"`
	// Samples is in ascending order of restore_s.
	Samples []Sample `json:"-"`
}

// Analyze explains an audited trace.
func Analyze(model *grid.Model, played *scenario.Scenario, records []trace.Record, summary *audit.Summary, log *CommandLog) *Result {
	result := &Result{
		Violations: summary.Violations,
		FloorS:     (2*played.Radio.PeerMS.Median + played.Switching.OpenMS + played.Switching.CloseMS) / 1000,
		Metrics: map[string]float64{
			metricUnknown: 100 * summary.UnknownShare, metricQueryP99: 1000 * summary.QueryS.P99,
			metricFailedTests: float64(summary.LineTestsFailed), metricStranded: summary.StrandedKW,
			metricViolations: float64(len(summary.Violations) + summary.ViolationsOmitted),
		},
	}
	if summary.RestoreS.Count == 0 {
		return result
	}
	result.Metrics[metricRestoreP50], result.Metrics[metricRestoreP99] = summary.RestoreS.P50, summary.RestoreS.P99
	result.Metrics[metricRestoreMax], result.Metrics[metricIsolateP99] = summary.RestoreS.Max, summary.IsolateLocatedS.P99
	e := newExplainer(model, played, records, log)
	if firstCloseS, found := e.measureFirstClose(); found {
		result.Metrics[metricFirstClose] = firstCloseS
	}
	for _, outage := range summary.OutageSamples {
		if !outage.IsTransfer {
			result.Samples = append(result.Samples, e.explainSample(outage))
		}
	}
	slices.SortStableFunc(result.Samples, func(a, b Sample) int { return cmp.Compare(a.RestoreS, b.RestoreS) })
	result.Median, result.Slowest = averageParts(result.selectSamples(45, 55)), averageParts(result.selectSamples(99, 100))
	return result
}

// AnalyzeRun audits and explains the output directory of a run on real processes.
func AnalyzeRun(model *grid.Model, played *scenario.Scenario, directory string) (*Result, error) {
	records, err := trace.ReadFile(filepath.Join(directory, trace.FileName))
	if err != nil {
		return nil, err
	}
	var resources launch.Resources
	data, err := os.ReadFile(filepath.Join(directory, launch.ResourcesFile))
	if err == nil {
		err = json.Unmarshal(data, &resources)
	}
	if err != nil {
		return nil, err
	}
	var log CommandLog
	electionCount, err := log.readReplicaLogs(directory, resources.TimeZeroUnixS)
	if err != nil {
		return nil, err
	}
	summary := audit.Check(model, played, records)
	result := Analyze(model, played, records, summary, &log)
	result.Metrics[metricLeaderCores], result.Metrics[metricLeaderMemory] = resources.Leader.MeanCores, resources.Leader.MaxRSSMiB
	result.Metrics[metricElections] = float64(electionCount)
	return result, summary.WriteFile(directory)
}

// selectSamples returns the samples from one nearest-rank percentile to another, inclusive.
func (r *Result) selectSamples(fromPercent, toPercent int) []Sample {
	count := len(r.Samples)
	return r.Samples[max(0, (fromPercent*count+99)/100-1) : (toPercent*count+99)/100]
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
