package controller

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

// loadWithKey boots a controller with key on the fixture's record.
func (f *fixture) loadWithKey(key fieldlink.ControllerKey) *Controller {
	f.t.Helper()
	c, err := New(Config{Address: f.address, Key: key, ReplicaCount: testReplicaCount, Boot: 1, Store: &f.store}, f.now)
	if err != nil {
		f.t.Fatal(err)
	}
	return c
}

func TestStateOfAnotherClusterIsDiscarded(t *testing.T) {
	f := createFixture(t, 0, true)
	grantSegment(f)
	f.sendCommand(f.buildCommand(10, false))
	c := f.loadWithKey(fieldlink.NewKeyring([]byte("other secret")).ControllerKey(f.address))
	if d := c.durable; d.grant != nil || d.epoch != 0 || d.witnessTerm != 0 || c.Counters()["foreign_records"] != 1 {
		t.Errorf("the state is %+v, expected an empty one and a count of 1 in foreign_records", d)
	}
}

func TestStateSurvivesKeyRotation(t *testing.T) {
	f := createFixture(t, 0, true)
	f.sendCommand(f.buildCommand(10, false))
	rotated := createRotatedKeys().ControllerKey(f.address)
	for _, key := range []fieldlink.ControllerKey{rotated, rotated[:1], rotated, rotated[1:]} {
		c := f.loadWithKey(key)
		c.HandleReading(f.now, f.reading)
		if c.Flush(f.now); c.durable.epoch != 10 {
			t.Fatalf("with %d generations from %d, the epoch is %d, expected 10", len(key), key[0].Generation, c.durable.epoch)
		}
	}
}

func TestStateRecordOfVersion2Opens(t *testing.T) {
	f := createFixture(t, 0, true)
	var err error
	if f.store.record, err = os.ReadFile("testdata/version2.state"); err != nil {
		t.Fatal(err)
	}
	for range 2 { // The second boot reads the converted record.
		f.rebootController()
		d, side := &f.durable, &f.isolation.sides[toSide]
		if d.epoch != 10 || d.witnessTerm != 2 || d.witnessIndex != 40 || !side.mayIsolate || len(side.peers) != 1 ||
			f.store.record[len(stateMagic)] != 5 {
			t.Fatalf("the state is %+v, expected epoch 10, the witness (2, 40), and a grant to isolate with one peer, saved as version 5", d)
		}
	}
	// The stored grant had version 1 too, perhaps in another cluster.
	if f.sendDownlink(&fieldlink.Downlink{Grant: &fieldpb.Grant{Version: 1}}); f.isolation.sides[toSide].mayIsolate {
		t.Error("the leader's grant of version 1 did not replace the converted one")
	}
}

// createRotatedKeys returns testKeys with a second generation.
func createRotatedKeys() *fieldlink.Keyring {
	keys := fieldlink.NewKeyring(testKeys.Secrets[1])
	keys.AddGeneration([]byte("second secret"))
	return keys
}

func TestStateOutlivesAForcedRetirement(t *testing.T) {
	f := createFixture(t, 0, true)
	grantSegment(f)
	f.sendCommand(f.buildCommand(10, false))
	d := f.loadWithKey(createRotatedKeys().ControllerKey(f.address)[1:]).durable
	if d.epoch != 10 || d.witnessTerm == 0 || d.grant.GetVersion() != 0 {
		t.Errorf("the state is %+v, expected epoch 10, the witness and no grant version", d)
	}
}

func TestOlderKeyGenerationOnlyPolls(t *testing.T) {
	f, keys := createFixture(t, 0, true), createRotatedKeys()
	c, replica := f.loadWithKey(keys.ControllerKey(f.address)), fieldlink.NewReplicaEndpoint(0, keys)
	c.HandleReading(f.now, f.reading)
	command := f.buildCommand(10, false)
	command.Boot = c.boot
	for _, expectedEpoch := range []uint64{0, 10} { // The replica uses generation 1 until it has a reply.
		c.HandleDatagram(f.now, replica.Seal(f.address, &fieldlink.Downlink{Clock: 1, Stamp: f.now, WitnessTerm: 1, WitnessIndex: 10, Command: *command}).Data)
		for end := f.now + 100*time.Millisecond; f.now < end; f.now += time.Millisecond {
			for _, datagram := range c.Flush(f.now).Datagrams {
				_, _, _ = replica.Open(datagram.Data) // It refuses one for another replica.
			}
		}
		if c.durable.epoch != expectedEpoch || c.durable.witnessIndex != expectedEpoch {
			t.Fatalf("the state is %+v, expected %d as the epoch and the witness's index", c.durable, expectedEpoch)
		}
	}
}

func TestStateRecordOfVersion3Opens(t *testing.T) {
	f := createFixture(t, 0, true)
	var err error
	if f.store.record, err = os.ReadFile("testdata/version3.state"); err != nil {
		t.Fatal(err)
	}
	f.rebootController()
	if d := &f.durable; d.epoch != 10 || d.witnessTerm != 2 || d.witnessHistory != 0 ||
		d.grant.GetVersion() != 7 {
		t.Errorf("the state is %+v, expected epoch 10, the witness term 2 with no history, and grant 7", d)
	}
}

func TestStateRecordOfVersion4Opens(t *testing.T) {
	address := fieldlink.ControllerAddress(0)
	record, err := encodeState(address, &durableState{epoch: 10, witnessHistory: 7, grant: &fieldpb.Grant{Version: 3}})
	if err != nil {
		t.Fatal(err)
	}
	const openByteIndex = stateHeaderBytes + 1 + 8
	record = slices.Delete(record[:len(record)-crc32.Size], openByteIndex, openByteIndex+1)
	record[len(stateMagic)] = 4
	state, err := decodeState(address, binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record)))
	if err != nil || state.epoch != 10 || state.witnessHistory != 7 || state.grant.GetVersion() != 3 {
		t.Errorf("the state is %+v with error %v, expected epoch 10, history 7 and grant 3", state, err)
	}
}
