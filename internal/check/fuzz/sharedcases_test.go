package fuzz

import (
	"strings"
	"testing"
)

// TestFixedCasesShowOnlyTheirOpenBug keeps guarding the fixed bugs whose cases also reach an open one.
func TestFixedCasesShowOnlyTheirOpenBug(t *testing.T) {
	for name, openFailure := range map[string]string{
		"hand-close-onto-located-fault-during-test": ": untested_suspect: ",
		"late-join-during-election":                 "not seen as applied within 5 s (last seen as applied)",
	} {
		for conditions, changeScenario := range regressionConditions {
			for failure := range iterateRegressionFailures(t, name, changeScenario, *regressionSeedCount) {
				if !strings.Contains(failure.Error(), openFailure) {
					t.Errorf("%s/%s: %v", name, conditions, failure)
				}
			}
		}
	}
}
