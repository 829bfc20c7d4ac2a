package scenario_test

import (
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestSettingThatCannotWorkIsRefusedByName(t *testing.T) {
	const slowUplink = `"uplink_ms": {"median": 1500, "p99": 1800}`
	for fields, expected := range map[string]string{
		`"switching": {"sense_ms": 1500}`:                                       "",
		`"switching": {"sense_ms": 5000}`:                                       "switching.sense_ms is 5000, expected 0 to 1500",
		`"radio": {"loss": 1}`:                                                  "radio.loss is 1",
		`"radio": {"substations": {"north": {"loss": 1}}}`:                      `radio.substations."north".loss is 1`,
		`"radio": {` + slowUplink + `}`:                                         "radio.uplink_ms has median 1500",
		`"radio": {"uplink_ms": {"median": 1500, "p99": 6000}}`:                 "",
		`"radio": {` + slowUplink + `}, "switching": {"command_lifetime_s": 6}`: "",
	} {
		_, err := scenario.Parse("s.json", []byte(`{"format": "fenmark-scenario/1", "duration_s": 10, `+fields+`}`), nil)
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v, expected %q", fields, err, expected)
		}
	}
}
