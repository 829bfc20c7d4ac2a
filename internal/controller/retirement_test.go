package controller

import (
	"testing"

	"fenmark.example/fenmark/internal/fieldlink"
)

func TestRetiredGenerationCarriesNoCommand(t *testing.T) {
	f := createFixture(t, 0, true)
	keys := fieldlink.NewKeyring(testKeys.Secrets[1])
	keys.AddGeneration([]byte("second secret"))
	c := f.loadWithKey(keys.ControllerKey(f.address))
	c.HandleReading(f.now, f.reading)
	if err := keys.RetireGeneration(1); err != nil {
		t.Fatal(err)
	}
	sendCancellation := func(keys *fieldlink.Keyring, epoch uint64) {
		message := &fieldlink.Downlink{WitnessTerm: 9, Command: fieldlink.Command{Epoch: epoch, Boot: c.boot, Time: f.now, Cancel: true}}
		c.HandleDatagram(f.now, fieldlink.NewReplicaEndpoint(fieldlink.ReplicaAddress(0), keys).Seal(f.address, message).Data)
		c.Flush(f.now)
	}
	if sendCancellation(keys, 10); c.durable.epoch != 10 {
		t.Fatalf("the epoch is %d after a command in generation 2, expected 10", c.durable.epoch)
	}
	if sendCancellation(testKeys, 11); c.durable.epoch == 11 {
		t.Error("the controller accepted a command in the retired generation 1")
	}
}

func TestWitnessSurvivesForcedRetirement(t *testing.T) {
	f := createFixture(t, 0, true)
	f.sendRawDownlink(0, &fieldlink.Downlink{WitnessTerm: 9, WitnessIndex: 90, SaveWitness: true})
	keys := fieldlink.NewKeyring(testKeys.Secrets[1])
	if index := f.loadWithKey(keys.ControllerKey(f.address)).durable.witnessIndex; index != 90 {
		t.Fatalf("the stored witness index is %d, expected 90", index)
	}
	keys.AddGeneration([]byte("second secret"))
	if err := keys.RetireGeneration(1); err != nil {
		t.Fatal(err)
	}
	if index := f.loadWithKey(keys.ControllerKey(f.address)).durable.witnessIndex; index != 90 {
		t.Errorf("the witness index is %d under the new key, expected 90", index)
	}
}
