package audit

import (
	"testing"
	"time"
)

func TestContraryMarkIsExemptOnlyUntilItsCorrectionIsDue(t *testing.T) {
	const mark, wrongAnswer = `"mark_switch", "switches": ["sA2"], "mode": `, "5.1 operator 0\n"
	wrong, manual := makeOperation(5, mark+`"open"`), []string{`"to": "a3"}`, `"to": "a3", "remote": false}`}
	corrected := wrong + "," + makeOperation(20, mark+`"closed"`)
	for _, c := range []struct {
		name     string
		at       time.Duration
		expected bool
		story
	}{
		{"no correction", time.Minute, true, story{network: manual, events: wrong, script: wrongAnswer}},
		{"recent correction", 30 * time.Second, true, story{network: manual, events: corrected, script: wrongAnswer + "20.1 operator 1"}},
		{"overdue correction", time.Minute, false, story{network: manual, events: corrected, script: wrongAnswer + "20.1 operator 1"}},
		{"refused correction", time.Minute, true, story{network: manual, events: corrected, script: wrongAnswer + "20.1 operator 1 refused"}},
		{"controller in contact", time.Minute, false, story{events: wrong, script: wrongAnswer}},
		{"silent controller", time.Minute, true, story{events: wrong + "," + failSwitch("radio_down", "sA2"), script: wrongAnswer + "1 failure_start 1"}},
	} {
		model, played, records := c.build(t)
		if actual := NewEvidence(model, played, records).HasContraryMark(model.SwitchByID["sA2"], c.at); actual != c.expected {
			t.Errorf("%s: HasContraryMark = %t, expected %t", c.name, actual, c.expected)
		}
	}
}
