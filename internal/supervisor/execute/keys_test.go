package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/fieldlink"
)

// addKeyGeneration returns a keyring with a second generation.
func addKeyGeneration(f *leadertest.Fixture) *fieldlink.Keyring {
	keys := fieldlink.NewKeyring(f.Keys.Secrets[1])
	keys.AddGeneration([]byte("second secret"))
	return keys
}

func TestControllerReturnsToEarlierKeyFile(t *testing.T) {
	f := leadertest.StartFixture(t)
	sw, earlier, rotated := f.Model.SwitchByID["a34"], f.Keys, addKeyGeneration(f)
	f.Replica.SetKeys(rotated)
	for _, f.Keys = range []*fieldlink.Keyring{rotated, earlier} {
		f.StartController(sw)
		f.AdvanceTime(leadertest.SettleTime)
		leadertest.ExpectEqual(t, "the key generation of a34", f.Replica.ListKeyGenerations()[sw],
			uint32(len(f.Keys.Secrets)))
	}
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.WaitUntil(func() bool { return !f.GetSwitch("a34").Closed })
}

func TestKeyChangeWithNoLeaderReissuesGrants(t *testing.T) {
	f := leadertest.StartFixture(t)
	sw := f.Model.SwitchByID["a23"]
	f.Keys = addKeyGeneration(f)
	f.Keys.RevokedThrough = map[fieldlink.Address]uint32{fieldlink.ControllerAddress(int(sw)): 1}
	f.RestartReplica()
	f.StartController(sw)
	f.AdvanceTime(leadertest.SettleTime)
	expectLocalIsolation(f)
}

func TestLogUnderAnotherClustersKeysReissuesGrants(t *testing.T) {
	f := leadertest.StartFixture(t)
	earlierVersion := f.GetTerm().Committed.Policy().GrantVersion
	f.Keys = fieldlink.NewKeyring([]byte("another cluster"))
	f.RestartReplica()
	for _, device := range f.Model.Switches {
		f.StartController(f.Model.SwitchByID[device.ID])
	}
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether the grant version rose",
		f.GetTerm().Committed.Policy().GrantVersion > earlierVersion, true)
}
