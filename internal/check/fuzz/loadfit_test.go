package fuzz

import "testing"

// The case is expected to fail under the ideal conditions, for another cause.
func TestFitFindsANarrowMinimum(t *testing.T) {
	if err := playRegression(t, "load-increase-fitted-to-one-segment", regressionConditions["reference"], 0); err != nil {
		t.Error(err)
	}
}
