package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
)

// addKeyGeneration returns a keyring with a second generation.
func (f *fixture) addKeyGeneration() *fieldlink.Keyring {
	keys := fieldlink.NewKeyring(f.keys.Secrets[1])
	keys.AddGeneration([]byte("second secret"))
	return keys
}

func TestControllerReturnsToEarlierKeyFile(t *testing.T) {
	f := startFixture(t)
	sw, earlier, rotated := f.model.SwitchByID["a34"], f.keys, f.addKeyGeneration()
	f.replica.SetKeys(rotated)
	for _, f.keys = range []*fieldlink.Keyring{rotated, earlier} {
		f.startController(sw)
		f.advanceTime(settleTime)
		expectEqual(t, "the key generation of a34", f.replica.ListKeyGenerations()[sw], uint32(len(f.keys.Secrets)))
	}
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.waitUntil(func() bool { return !f.getSwitch("a34").Closed })
}

func TestKeyChangeWithNoLeaderReissuesGrants(t *testing.T) {
	f := startFixture(t)
	sw := f.model.SwitchByID["a23"]
	f.keys = f.addKeyGeneration()
	f.keys.RevokedThrough = map[fieldlink.Address]uint32{fieldlink.ControllerAddress(int(sw)): 1}
	f.restartReplica()
	f.startController(sw)
	f.advanceTime(settleTime)
	f.expectLocalIsolation()
}

func TestLogUnderAnotherClustersKeysReissuesGrants(t *testing.T) {
	f := startFixture(t)
	earlierVersion := f.getTerm().Committed.Policy().GrantVersion
	f.keys = fieldlink.NewKeyring([]byte("another cluster"))
	f.restartReplica()
	for _, device := range f.model.Switches {
		f.startController(f.model.SwitchByID[device.ID])
	}
	f.advanceTime(settleTime)
	expectEqual(t, "whether the grant version rose", f.getTerm().Committed.Policy().GrantVersion > earlierVersion, true)
}
