package input

import "testing"

func TestDecimalFlagReadsNoOtherBase(t *testing.T) {
	for text, expected := range map[string]DecimalFlag{"010": 10, "09": 9, "0x10": 0, "-1": 0, "1_0": 0} {
		var actual DecimalFlag
		if err := actual.Set(text); actual != expected || (err != nil) != (expected == 0) {
			t.Errorf("%q gives %d and the error %v, expected %d", text, actual, err, expected)
		}
	}
}
