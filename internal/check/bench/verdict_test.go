package bench

import (
	"strings"
	"testing"
)

func TestVerdictFailsOnlyOnAViolation(t *testing.T) {
	workload := &Workload{Targets: map[string]float64{metricRestoreP99: 2}}
	for violationCount, expected := range []string{"Missed targets: restore_p99_s. Targets are goals for many full-size runs, and are not promises.\nPASS", "FAIL: the audit found 1 violation"} {
		var text strings.Builder
		printVerdict(&text, workload, []*Result{{Metrics: map[string]float64{metricViolations: float64(violationCount)}}}, &Pool{Metrics: map[string]float64{metricRestoreP99: 3}})
		if !strings.Contains(text.String(), expected) {
			t.Errorf("with %d violations the verdict is %q, expected it to hold %q", violationCount, &text, expected)
		}
	}
}
