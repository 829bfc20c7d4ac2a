package fuzz

import (
	"fenmark.example/fenmark/internal/check/answers"
	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// findWrongAnswer returns the first statement to operators that the trace refutes. It adds to the counters of result.
func (c *Case) findWrongAnswer(result *virtual.Result, summary *audit.Summary, evidence audit.Evidence) *Failure {
	checked := answers.Check(answers.Run{
		Model: c.Model, Scenario: c.Scenario, Records: result.Records, Log: result.Log, Summary: summary, Evidence: evidence,
	})
	for kind, count := range checked.ComparedCounts {
		result.Counters["answers.compared_"+kind] = count
	}
	if len(checked.Falsehoods) == 0 {
		return nil
	}
	return &Failure{KindWrongAnswer, checked.Falsehoods[0]}
}
