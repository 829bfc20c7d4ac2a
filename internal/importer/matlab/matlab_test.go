package matlab

import (
	"reflect"
	"strings"
	"testing"
)

var testLibrary = Library{"indexes": {{"FIRST", 1}, {"SECOND", 2}}}

func TestEvaluateComputesValues(t *testing.T) {
	for source, expected := range map[string]Matrix{
		"x = [50/5 -4 - 1, 2^-1 -2^2]":                                                      {1, 4, []float64{10, -5, 0.5, -4}},
		"x = [ % header\r\n 1 2\r\n\r\n 3 ... more\r\n 4e1; % end\n];":                      {2, 2, []float64{1, 2, 3, 40}},
		"x = 1;\n%{\nx = 2;\n%}\n":                                                          newScalar(1),
		"s = 'it''s 100%'; c = {'a'; 'b}'}; x = sqrt(16) * (1 + 1)":                         newScalar(8),
		"[A, B] = indexes; x = [1 2; 3 4]; x(:, [B A]) = x(:, 1:2)./2":                      {2, 2, []float64{1, 0.5, 2, 1.5}},
		"define_constants; x = [1 2]; y = x; y(1, 1) = 7; x(end, SECOND) = x(1, FIRST) * 9": {1, 2, []float64{1, 9}},
	} {
		script, err := Evaluate(source, testLibrary)
		if err != nil || !reflect.DeepEqual(script.Variables["x"], expected) {
			t.Errorf("%q gives %+v and error %v, expected x = %v", source, script, err, expected)
		}
	}
}

func TestEvaluateRefusesUnsupportedSource(t *testing.T) {
	for source, expected := range map[string]string{
		"x = 1;\nfor i = 1:2\nend":           `line 2: unsupported statement "for"`,
		"x = [1 2\n3\n]":                     "line 2: row 2 has 1 columns",
		"x = [1 2":                           "found the end of the file",
		"x = scale(2)":                       `unknown variable or function "scale"`,
		"x = [1 2]; y = x(1, 3)":             "subscript is 3",
		"x = [1 2] * [3 4]":                  `operator "*" is unsupported`,
		"x = 1:1e12":                         "a range needs",
		"x = " + strings.Repeat("(", 100000): "nesting exceeds",
	} {
		if _, err := Evaluate(source, testLibrary); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q gives error %v, expected it to contain %q", source, err, expected)
		}
	}
}
