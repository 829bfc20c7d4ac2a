package audit

import (
	"slices"
	"testing"
)

func TestDelaysDisplaceNoSafetyViolationOfTheirKind(t *testing.T) {
	var s Summary
	for range maxViolationsPerKind + 1 {
		s.addViolation(AppliedMeansDone, 0, nil, "plan 1 was not seen as applied within 5 s")
	}
	s.addViolation(AppliedMeansDone, 0, nil, "plan 2 was lost")
	safety := slices.DeleteFunc(s.Violations, Violation.IsDelayOrRefusal)
	if len(safety) != 1 || s.ViolationsOmitted != 1 {
		t.Errorf("%d safety violations are listed and %d omitted, expected 1 of each", len(safety), s.ViolationsOmitted)
	}
}
