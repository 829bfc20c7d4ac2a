package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFileCommandsGiveExitStatusAndMessage(t *testing.T) {
	importSample, err := filepath.Abs("../importer/testdata/kilowatts.m")
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{
		"bad-network.json":  `{"format": "fenmark-network/1", "sources": [{"id": "t1", "bus": "b9", "kv": 11}], "buses": []}`,
		"narrow.json":       `{"format": "fenmark-scenario/1", "duration_s": 1, "radio": {"collector_kbit_s": 1}, "events": []}`,
		"bad-scenario.json": `{"format": "fenmark-scenario/1", "events": [{"at_s": 1, "type": "fault", "bus": "b9"}]}`,
	} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		arguments []string
		status    int
		expected  string
	}{
		{strings.Fields("generate network --feeders 4 --switches 30 -o n.json"), 0, "4 feeders, 30 switches"},
		{strings.Fields("generate storm --network n.json --faults 5 --duration 1m -o s.json"), 0, "5 faults"},
		{strings.Fields("powerflow --network n.json --json"), 0, `"min_voltage_bus"`},
		{strings.Fields("validate n.json s.json"), 0, "valid scenario"},
		{strings.Fields("validate n.json narrow.json"), 0, "controllers, but a collector of 1 kbit/s carries"},
		{[]string{"import", importSample, "--no-per-phase", "-o", "i.json"}, 0, "a breaker heads each feeder"},
		{[]string{"import", importSample, "--remote", "s1,s2", "-o", "i.json"}, 2, `"s2", which is no switch`},
		{strings.Fields("powerflow --network bad-network.json"), 2, `bad-network.json: source "t1": bus refers to unknown bus "b9"`},
		{strings.Fields("validate --network n.json bad-scenario.json"), 2, `bad-scenario.json: events[0] (fault): bus "b9" is not in the network`},
		{strings.Fields("powerflow --network absent.json"), 2, "absent.json"},
		{strings.Fields("generate network --feeders 4 --switches 5 -o n.json"), 2, "switch count is 5"},
		{strings.Fields("generate network --family ordinary --feeders 4 -o o.json"), 0, "4 feeders, 168 switches"},
		{strings.Fields("generate network --family ordinary --feeders 4 --switches 32 -o n.json"), 2, "expected 168"},
		{strings.Fields("generate storm --network o.json --kind derecho -o s.json"), 0, "64 faults"},
		{strings.Fields("generate storm --network i.json --kind ice -o s.json"), 0, "in 72h4m"},
		{strings.Fields("generate storm --network o.json --worst 1m -o s.json"), 2, "needs a kind"},
		{strings.Fields("init --dir c --network o.json --gateway 127.0.0.1:1"), 0, "replica"},
		{strings.Fields("generate network --feders 4"), 2, "--feders"},
		{strings.Fields("generate network --feeders 4 -o new/directory/n.json"), 0, "4 feeders"},
		{[]string{"powerflow", "--network", importSample}, 2, "fenmark import"},
		{[]string{"report", "--profile", "absent.json", "--from", "2027-01-08", "--to", "2027-01-08 06:00:00"}, 2, "absent.json"},
		{strings.Fields("report --profile absent.json --from yesterday"), 2, "YYYY-MM-DD"},
		{strings.Fields("--version"), 0, "go1."},
		{strings.Fields("help generate storm"), 0, "--min-passage"},
		{strings.Fields("generate storm --help"), 0, "--min-passage"},
	} {
		var output bytes.Buffer
		status := Run(t.Context(), c.arguments, &Console{Out: &output, Err: &output})
		if status != c.status || !strings.Contains(output.String(), c.expected) {
			t.Errorf("%v: status %d and output %q, expected %d and %q", c.arguments, status, &output, c.status, c.expected)
		}
	}
}
