package deploy_test

import (
	"errors"
	"testing"

	"fenmark.example/fenmark/internal/knownbug"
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
	f.waitForOutput("fenmark status --json | jq -s '[.. | .removed_controller_revoked? // empty | tonumber] | add >= 4'", "true")
	knownbug.ExpectFailure(t, "rotation-blocks-removed-controllers-revocation", func() error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.readings[1].InhibitVersion == 0 {
			return errors.New("the removed controller may still isolate")
		}
		return nil
	})
}
