package audit

import (
	"fmt"
	"testing"
)

// regulateA3 gives a3 a second bus behind a ratio of 1.06, and sets the voltage of t2, which tieB can supply it from.
func regulateA3(sourcePU float64) []string {
	return []string{
		`"bus": "sub2", "kv": 10`, fmt.Sprintf(`"bus": "sub2", "kv": 10, "voltage_pu": %g`, sourcePU),
		`{"id": "b0"}`, `{"id": "b0"}, {"id": "high"}`,
		`"lines": [`,
		`"lines": [{"id": "step", "from": "a3", "to": "high", "r_ohm": 0.001, "x_ohm": 0, "ratio": 1.06}, `,
	}
}

func TestPathAboveMaxVoltageIsBlocked(t *testing.T) {
	script := isolation + "10.9 close cbA"
	expectBlocked(t, story{network: regulateA3(1.035), script: script}.audit(t), "a3", "against a maximum of 1.1")
	expectBlocked(t, story{network: regulateA3(1.03), script: script}.audit(t), "a3", "")
}

func TestNoCloseExceedsMaxVoltage(t *testing.T) {
	lowLimit := []string{`"sources"`, `"max_voltage_pu": 1.05, "sources"`}
	runPromiseCases(t, Ratings, []promiseCase{
		{"above", "against a maximum of 1.1", story{network: regulateA3(1.04), script: restoration}},
		{"within", "", story{network: regulateA3(1.035), script: restoration}},
		{"held to the normal state", "", story{network: append(regulateA3(0.999), lowLimit...), script: restoration}},
		{"above the normal state", "against a maximum of 1.06",
			story{network: append(regulateA3(1.01), lowLimit...), script: restoration}},
	})
}
