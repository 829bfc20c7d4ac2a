package bench

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/launch"
	"fenmark.example/fenmark/internal/sim/radio"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// Run is the output of one finished run.
type Run struct {
	Model    *grid.Model
	Scenario *scenario.Scenario
	Seed     uint64
	Records  []trace.Record
	Radio    radio.Counters
	Log      CommandLog
	// Residue is nil for a run on real processes.
	Residue *virtual.Residue
	// Committed is empty for a run on real processes.
	Committed virtual.CommittedLog
}

// Result is the outcome of one audited run.
type Result struct {
	Seed uint64 `json:"seed"`
	// Metrics holds the figures that the run could measure, by name.
	Metrics    map[string]float64 `json:"metrics"`
	Violations []audit.Violation  `json:"violations"`
	// WrongAnswers describes each statement to operators that the trace refutes.
	WrongAnswers []string `json:"wrong_answers,omitempty"`
	// FloorS is the median of the samples' floors.
	FloorS float64 `json:"floor_s"`
	Distribution
	// StartUp and Phases are set for a run on real processes.
	StartUp launch.StartUp `json:"start_up,omitzero"`
	Phases  []Phase        `json:"phases,omitempty"`
}

// AnalyzeTrace audits and explains the run.
func (r *Run) AnalyzeTrace() (*Result, *audit.Summary) {
	auditStart := time.Now()
	summary := audit.Check(r.Model, r.Scenario, r.Records)
	upBytes, downBytes := float64(r.Radio.CollectorBytes[radio.Up]), float64(r.Radio.CollectorBytes[radio.Down])
	kbitSPerByte := 8.0 / 1000 / r.Scenario.DurationS / float64(len(r.Model.Substations))
	result := &Result{
		Seed: r.Seed, Violations: summary.Violations,
		Metrics: map[string]float64{
			metricAuditTime: time.Since(auditStart).Seconds(), metricUnknown: 100 * summary.UnknownShare, metricQueryP99: 1000 * summary.QueryS.P99,
			metricCollectorBytes: (upBytes + downBytes) / 1e6, metricCollectorDrops: float64(r.Radio.CollectorOverflow),
			metricCollectorUp: upBytes * kbitSPerByte, metricCollectorDown: downBytes * kbitSPerByte,
			metricFailedTests: float64(summary.LineTestsFailed), metricFaultsEnergized: float64(summary.FaultsEnergized),
			metricUnrestored: summary.UnrestoredKW, metricStranded: summary.StrandedKW,
			metricAvoidable: summary.AvoidableCustomerMinutes, metricCustomerMinutes: summary.CustomerMinutesInterrupted,
			metricUnsafe:     float64(len(listSafetyViolations(summary.Violations))),
			metricViolations: float64(len(summary.Violations) + summary.ViolationsOmitted),
		},
	}
	if summary.Faults > 0 {
		result.Metrics[metricOperations] = float64(summary.SwitchOperations) / float64(summary.Faults)
	}
	if seconds := r.measureBlocks(); len(seconds) > 0 {
		result.Metrics[metricBlockCurrent] = slices.Max(seconds)
	}
	r.measureGridLoss(result.Metrics)
	r.measureResidue(result.Metrics)
	r.checkAnswers(result, summary)
	r.collectSamples(result, summary)
	result.momentaryCount, result.needlessCount = summary.MomentaryCount, summary.NeedlessOperations
	result.summarizeSamples(result.Metrics)
	result.FloorS = result.Metrics[metricFloorP50]
	return result, summary
}

// listSafetyViolations omits the delays and the refusals.
func listSafetyViolations(violations []audit.Violation) []audit.Violation {
	return slices.DeleteFunc(slices.Clone(violations), audit.Violation.IsDelayOrRefusal)
}

func (r *Run) collectSamples(result *Result, summary *audit.Summary) {
	e := newExplainer(r.Model, r.Scenario, r.Records, &r.Log)
	if firstCloseS, found := e.measureFirstClose(); found {
		result.Metrics[metricFirstClose] = firstCloseS
	}
	for _, outage := range summary.OutageSamples {
		if !outage.IsTransfer {
			result.Samples = append(result.Samples, Sample{OutageSample: outage, Seed: r.Seed})
		}
	}
	assignFloors(r.Model, r.Scenario, r.Records, result.Samples)
	for i, sample := range result.Samples {
		result.Samples[i] = e.explainSample(sample)
	}
	for _, outageTime := range summary.OutageTimes {
		result.outageSeconds = append(result.outageSeconds, outageTime.Seconds())
	}
	for _, fault := range summary.FaultSamples {
		if fault.IsLocated {
			result.isolateSeconds = append(result.isolateSeconds, fault.IsolateS)
		}
	}
}

// AnalyzeRun audits and explains the output directory of a run on real processes.
// hostDirectories hold the replicas' logs.
func AnalyzeRun(workload *launch.Workload, directory string, hostDirectories []string) (*Result, error) {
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
	run := Run{Model: workload.Model, Scenario: workload.Scenario, Seed: workload.Seed, Records: records,
		Radio: resources.Radio}
	for _, hostDirectory := range hostDirectories {
		if err := run.Log.readReplicaLogs(hostDirectory, resources.TimeZeroUnixS, run.Scenario.DurationS); err != nil {
			return nil, err
		}
	}
	result, summary := run.AnalyzeTrace()
	result.Metrics[metricLeaderCores], result.Metrics[metricLeaderMemory] = resources.Leader.MeanCores, resources.Leader.MaxRSSMiB
	result.Metrics[metricElections] = float64(len(run.Log.electionTimes))
	result.StartUp, result.Phases = resources.StartUp, run.measurePhases(&resources, result.Samples)
	for _, phase := range result.Phases {
		result.Metrics[metricLongestTurn] = max(result.Metrics[metricLongestTurn], phase.LongestTurnMS)
	}
	if err := addConsoleGap(result, hostDirectories); err != nil {
		return nil, err
	}
	return result, summary.WriteFile(directory)
}
