package launch_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
)

func TestOnlyASecondGatewayRestoresAFaultWhileTheFirstIsDown(t *testing.T) {
	t.Parallel()
	for gatewayCount, expectedKW := range map[string]float64{"1": 0, "2": 2300} {
		t.Run(gatewayCount, func(t *testing.T) {
			t.Parallel()
			output := t.TempDir()
			p := startProgram(t, "run", "--network", smallNetwork, "--out", output, "--gateways", gatewayCount, "--gateway-outage", "6s",
				"--scenario", writeScenario(t, 10, `{"at_s": 6.1, "type": "fault", "bus": "a2"}`))
			p.waitForExit(t, 0)
			p.waitForOutput(t, "gateway 0 is killed")
			if summary, err := audit.Directory(output); err != nil || summary.RestoredKW != expectedKW {
				t.Errorf("the summary is %+v with error %v, expected %g kW restored", summary, err, expectedKW)
			}
		})
	}
}
