package deploy_test

import (
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

func TestRemovedControllerLosesItsGrantDuringAKeyRotation(t *testing.T) {
	f := startField(t)
	f.run("fenmark admin key add; fenmark admin provision -o keys")
	f.installKeys("keys")
	f.waitForOutput("fenmark admin key list | tr -s ' '", "\n2 8\n")
	f.run("fenmark status --wait ready")
	for _, gateway := range f.gateways {
		killProcess(gateway)
	}
	f.run("jq '.switches[1] += {remote: false, line_test: false}' network.json >next.json; fenmark admin model apply next.json")
	f.run("fenmark admin key add") // The replicas forget each controller's generation.
	f.startGateways()
	clustertest.WaitUntil(t, "the removed controller may no longer isolate", func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.readings[1].InhibitVersion != 0
	})
}
