package deploy_test

import "testing"

func TestOlderCopyRevokesTheAddressInForce(t *testing.T) {
	f := startField(t)
	f.provisionSwitch("added")
	f.run("cp -r cluster safe")
	f.waitForOutput("fenmark admin model apply network.json", "committed")
	f.run("fenmark admin model apply next.json; fenmark admin provision added -o current", "9.key")
	f.run("fenmark admin key revoke added -o new-keys --dir safe", "9.key")
}
