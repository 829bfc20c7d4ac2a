package bench

import (
	"math"

	"fenmark.example/fenmark/internal/check/answers"
	"fenmark.example/fenmark/internal/check/audit"
)

// checkAnswers compares the report, the alarms and the effects of a simulated run with its trace.
func (r *Run) checkAnswers(result *Result, summary *audit.Summary) {
	if len(r.Committed.Entries) == 0 {
		return
	}
	checked := answers.Check(answers.Run{
		Model: r.Model, Scenario: r.Scenario, Records: r.Records, Log: r.Committed, Summary: summary,
		Evidence: audit.NewEvidence(r.Model, r.Scenario, r.Records),
	})
	result.WrongAnswers = checked.Falsehoods
	result.Metrics[metricWrongAnswers] = float64(len(checked.Falsehoods))
	result.Metrics[metricReportError] = 100 * math.Abs(checked.GetMinutesError())
	result.Metrics[metricUnlistedRepairs] = float64(checked.UnlistedRepairCount)
}
