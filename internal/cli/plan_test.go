package cli

import (
	"bytes"
	"strings"
	"testing"
)

func TestPlanAndStudyGiveExitStatusAndOutput(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, c := range []struct {
		arguments string
		status    int
		expected  string
	}{
		{"generate network --feeders 4 --switches 30 -o n.json", 0, "4 feeders"},
		{"plan --network n.json --fault f1-b1 --fault f2-b1 --json", 0, `"tripped":["f1-cb","f2-cb"],"steps":[{"switch":`},
		{"plan --network n.json --fault f1-b1 --no-move-live-load", 0, "1. open "},
		{"plan --network n.json --fault f1-b1,absent", 2, `n.json has no bus "f1-b1,absent"`},
		{"plan --network n.json", 2, "--fault"},
		{"study --network n.json --top 2 --csv study.csv", 0, "2 of "},
		{"study --network n.json --csv -", 0, "fault_bus,feeder,"},
		{"study --network n.json --csv n.json/study.csv", 2, "--csv"},
	} {
		var output bytes.Buffer
		status := Run(t.Context(), strings.Fields(c.arguments), &Console{Out: &output, Err: &output})
		if status != c.status || !strings.Contains(output.String(), c.expected) {
			t.Errorf("%s: status %d and output %q, expected %d and %q", c.arguments, status, &output, c.status, c.expected)
		}
	}
}
