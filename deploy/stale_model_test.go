package deploy_test

import (
	"fmt"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/knownbug"
)

func TestOlderCopyRevokesTheAddressInForce(t *testing.T) {
	f := startField(t)
	f.provisionSwitch("added")
	f.run("cp -r cluster safe")
	f.waitForOutput("fenmark admin model apply network.json", "committed")
	f.run("fenmark admin model apply next.json; fenmark admin provision added -o current", "9.key")
	knownbug.ExpectFailure(t, "key-commands-use-stale-model", func() error {
		if output, status := f.tryScript("fenmark admin key revoke added -o new-keys --dir safe"); status == 0 && !strings.Contains(output, "9.key") {
			return fmt.Errorf("key revoke succeeded without revoking address 9:\n%s", output)
		}
		return nil
	})
}
