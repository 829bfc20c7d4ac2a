package launch_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
)

// The first gateway is down from 12 s to 24 s. The auditor is not told of that, so with no second gateway it must
// find the switches unknown and the fault not isolated, since peers reach each other through a gateway too.
func TestOnlyASecondGatewayRestoresAFaultWhileTheFirstIsDown(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		gatewayCount           string
		expectedKW             float64
		expectedViolationCount int
	}{{"1", 0, 2}, {"2", 2300, 0}} {
		t.Run(testCase.gatewayCount, func(t *testing.T) {
			t.Parallel()
			output := t.TempDir()
			p := startProgram(t, "run", "--network", smallNetwork, "--out", output,
				"--gateways", testCase.gatewayCount, "--gateway-outage", "12s",
				"--scenario", writeScenario(t, 23, `{"at_s": 13, "type": "fault", "bus": "a2"}`))
			p.waitForExit(t, min(testCase.expectedViolationCount, 1))
			p.waitForOutput(t, "gateway 0 is killed")
			summary, err := audit.Directory(output)
			if err != nil {
				t.Fatal(err)
			}
			if summary.RestoredKW != testCase.expectedKW || len(summary.Violations) != testCase.expectedViolationCount {
				t.Errorf("the summary is %+v, expected %+v", summary, testCase)
			}
			if testCase.expectedViolationCount > 0 {
				p.waitForOutput(t, "states of operable switches were unknown")
				p.waitForOutput(t, "was still not isolated")
			}
		})
	}
}
