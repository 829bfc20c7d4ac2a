package fieldlink

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

var (
	replicaOne = ReplicaAddress(1)
	addressA   = ControllerAddress(7)
	addressB   = ControllerAddress(11_000)
	addressC   = ControllerAddress(119_999)
	testStatus = &Report{Status: Status{Cabinet: 4, Boot: 9, Sequence: 5}, Flags: AllGroups}
)

func createKeyring() *Keyring { return NewKeyring(bytes.Repeat([]byte{1}, SecretBytes)) }

func createEndpoint(t testing.TB, keys *Keyring, self Address, peers ...Address) *ControllerEndpoint {
	t.Helper()
	endpoint, err := NewControllerEndpoint(self, keys.ControllerKey(self))
	if err != nil {
		t.Fatal(err)
	}
	side := &fieldpb.GrantSide{}
	for _, peer := range peers {
		side.Peers = append(side.Peers, &fieldpb.Peer{Address: uint32(peer), WrappedKey: NewReplicaEndpoint(0, keys).WrapPeerKey(self, peer)})
	}
	if err := endpoint.SetPeers(&fieldpb.Grant{From: side}); err != nil {
		t.Fatal(err)
	}
	return endpoint
}

type opener interface {
	Open([]byte) (Address, []byte, error)
}

func expectOpen(t *testing.T, name string, receiver opener, data []byte, expected error) {
	t.Helper()
	if _, _, err := receiver.Open(data); !errors.Is(err, expected) {
		t.Errorf("%s: Open returned %v, expected %v", name, err, expected)
	}
}

func sealEmpty(key linkKey, from, to Address) []byte {
	return key.seal(kindPlain, from, to, nil).Data
}

func TestHMACMatchesStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for size := range MaxDatagramBytes {
		secretBytes := size % (2 * sha256.BlockSize)
		input := make([]byte, secretBytes+size)
		if _, err := random.Read(input); err != nil {
			t.Fatal(err)
		}
		secret, message := input[:secretBytes], input[secretBytes:]
		key, reference := newHMACKey(secret), hmac.New(sha256.New, secret)
		reference.Write(message)
		if sum := key.computeSum(message); !bytes.Equal(sum[:], reference.Sum(nil)) {
			t.Fatalf("HMAC of %d bytes under a %d-byte secret differs from crypto/hmac", size, secretBytes)
		}
	}
}

func TestStatusRoundTrip(t *testing.T) {
	keys := createKeyring()
	data := createEndpoint(t, keys, addressB).SealReport(replicaOne, testStatus).Data
	from, payload, err := NewReplicaEndpoint(replicaOne, keys).Open(data)
	expected := testStatus.Append(nil)
	if err != nil || from != addressB || !bytes.Equal(payload, expected) {
		t.Fatalf("Open returned %v, %x, %v; expected %v, %x", from, payload, err, addressB, expected)
	}
	if overhead := len(data) - len(payload); overhead != 13 {
		t.Errorf("framing takes %d bytes, expected 13", overhead)
	}
	if from, to, ok := ParseHeader(data); !ok || from.Index() != 11_000 || !to.IsReplica() || to.Index() != 1 {
		t.Errorf("ParseHeader returned %v, %v, %t", from, to, ok)
	}
}

func TestEveryBitFlipAndTruncationIsRejected(t *testing.T) {
	keys := createKeyring()
	replica := NewReplicaEndpoint(replicaOne, keys)
	data := createEndpoint(t, keys, addressA).SealReport(replicaOne, testStatus).Data
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, input := range [][]byte{damaged, data[:bit/8]} {
			if _, _, err := replica.Open(input); err == nil {
				t.Fatalf("Open accepted %x, a damaged form of %x", input, data)
			}
		}
	}
	if len(replica.links) != 0 {
		t.Errorf("rejected datagrams added %d cached keys", len(replica.links))
	}
	expectOpen(t, "oversized", replica, append(data, make([]byte, MaxDatagramBytes)...), ErrOversized)
	expectOpen(t, "version 1", replica, append([]byte{1}, data[1:]...), ErrVersion)
}

func TestKeyIsValidForOneLinkAndDirection(t *testing.T) {
	keys := createKeyring()
	replica := NewReplicaEndpoint(replicaOne, keys)
	a, b := createEndpoint(t, keys, addressA, addressB, addressC), createEndpoint(t, keys, addressB, addressA, addressC)
	report := &PeerReport{Dead: true}
	aToB, _ := a.SealPeerReport(addressB, report)
	expectOpen(t, "peer report", b, aToB.Data, nil)
	expectOpen(t, "downlink", a, replica.Seal(addressA, &Downlink{Poll: true}).Data, nil)

	expectOpen(t, "reflected", a, aToB.Data, ErrMisaddressed)
	expectOpen(t, "other replica", replica, a.SealReport(ReplicaAddress(2), testStatus).Data, ErrMisaddressed)
	expectOpen(t, "status as another", replica, sealEmpty(a.uplink, addressB, replicaOne), ErrForged)
	expectOpen(t, "peer report as another", b, sealEmpty(a.peers[addressC], addressC, addressB), ErrForged)
	expectOpen(t, "peer as replica", b, sealEmpty(a.peers[addressB], replicaOne, addressB), ErrForged)
	expectOpen(t, "zero key at a controller", b, sealEmpty(linkKey{}, ControllerAddress(0), addressB), ErrUnknownKey)
	expectOpen(t, "zero key at a replica", replica, sealEmpty(linkKey{}, addressC, replicaOne), ErrUnknownKey)
	expectOpen(t, "ungranted peer", createEndpoint(t, keys, addressB), aToB.Data, ErrUnknownKey)
}

func TestRotationKeepsBothGenerationsUntilRetired(t *testing.T) {
	keys := createKeyring()
	before := createEndpoint(t, keys, addressA)
	keys.AddGeneration(bytes.Repeat([]byte{2}, SecretBytes))
	after := createEndpoint(t, keys, addressB)
	replica := NewReplicaEndpoint(replicaOne, keys)
	for address, controller := range map[Address]*ControllerEndpoint{addressA: before, addressB: after} {
		expectOpen(t, "downlink before contact", controller, replica.Seal(address, &Downlink{}).Data, nil)
		expectOpen(t, "status", replica, controller.SealReport(replicaOne, testStatus).Data, nil)
		expectOpen(t, "downlink", controller, replica.Seal(address, &Downlink{}).Data, nil)
	}
	retired := &Keyring{Secrets: maps.Clone(keys.Secrets), RevokedThrough: maps.Clone(keys.RevokedThrough)}
	if retired.RetireGeneration(2) == nil || retired.RetireGeneration(1) != nil {
		t.Fatal("expected that only generation 1 can be retired")
	}
	replica.SetKeys(retired)
	expectOpen(t, "retired generation", replica, before.SealReport(replicaOne, testStatus).Data, ErrUnknownKey)
	expectOpen(t, "new generation", replica, after.SealReport(replicaOne, testStatus).Data, nil)
}

func TestRevocationCutsUplinkAndPeers(t *testing.T) {
	keys := createKeyring()
	stolen := createEndpoint(t, keys, addressA, addressB)
	keys.RevokeController(addressA)
	replica := NewReplicaEndpoint(replicaOne, keys)
	if replica.Seal(addressA, &Downlink{}).Data != nil || replica.WrapPeerKey(addressB, addressA) != nil {
		t.Error("a revoked controller still has a link")
	}
	keys.AddGeneration(bytes.Repeat([]byte{2}, SecretBytes))
	replacement, neighbour := createEndpoint(t, keys, addressA, addressB), createEndpoint(t, keys, addressB, addressA)
	for sender, expected := range map[*ControllerEndpoint]error{stolen: ErrUnknownKey, replacement: nil} {
		expectOpen(t, "status", replica, sender.SealReport(replicaOne, testStatus).Data, expected)
		report, _ := sender.SealPeerReport(addressB, &PeerReport{})
		expectOpen(t, "peer report", neighbour, report.Data, expected)
	}
}

func TestKeyFilesRoundTrip(t *testing.T) {
	keys := createKeyring()
	keys.RevokeController(addressC)
	keys.AddGeneration(bytes.Repeat([]byte{2}, SecretBytes))
	var parsed Keyring
	file, _ := json.Marshal(keys)
	if err := errors.Join(json.Unmarshal(file, &parsed), parsed.Validate()); err != nil || !reflect.DeepEqual(&parsed, keys) {
		t.Errorf("keyring %s was read as %v, %v", file, parsed, err)
	}
	var key ControllerKey
	text, _ := keys.ControllerKey(addressA).MarshalText()
	if err := key.UnmarshalText(append(text, "\r\n"...)); err != nil || !slices.Equal(key, keys.ControllerKey(addressA)) {
		t.Errorf("key %s was read as %v, %v", text, key, err)
	}
	if key.UnmarshalText(text[:len(text)-2]) == nil || NewKeyring([]byte("short")).Validate() == nil {
		t.Error("a short secret was accepted")
	}
}

// FuzzOpen checks that only sealed datagrams are accepted, and that nothing panics.
func FuzzOpen(f *testing.F) {
	keys := createKeyring()
	replica, controller := NewReplicaEndpoint(replicaOne, keys), createEndpoint(f, keys, addressA, addressB)
	report, _ := createEndpoint(f, keys, addressB, addressA).SealPeerReport(addressA, &PeerReport{Dead: true})
	sealed := [][]byte{controller.SealReport(replicaOne, testStatus).Data, replica.Seal(addressA, &Downlink{Poll: true}).Data, report.Data}
	for _, data := range sealed {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		isSealed := slices.ContainsFunc(sealed, func(other []byte) bool { return bytes.Equal(other, data) })
		for _, receiver := range []opener{replica, controller} {
			if _, _, err := receiver.Open(data); err == nil && !isSealed {
				t.Fatalf("%T accepted %x", receiver, data)
			}
		}
	})
}

func BenchmarkOpen(b *testing.B) {
	keys := createKeyring()
	replica := NewReplicaEndpoint(replicaOne, keys)
	heartbeat := &Report{Status: Status{WitnessIndex: 90_000}, Flags: GroupWitness}
	data := createEndpoint(b, keys, addressB).SealReport(replicaOne, heartbeat).Data
	for b.Loop() {
		if _, _, err := replica.Open(data); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(data)), "bytes/datagram")
}

// The digests stay on the stack only while the compiler devirtualizes them.
func TestHMACDoesNotAllocate(t *testing.T) {
	key, message := newHMACKey([]byte("secret")), make([]byte, 50)
	if count := testing.AllocsPerRun(10, func() { key.computeSum(message) }); count != 0 {
		t.Errorf("computeSum made %v allocations, expected 0", count)
	}
}

func TestPeerKeyHasEarlierFormatIfHolderHasItsGeneration(t *testing.T) {
	keys, holder, peer := NewKeyring([]byte("first")), ControllerAddress(0), ControllerAddress(1)
	keys.RevokeController(peer)
	keys.AddGeneration([]byte("second"))
	replica := NewReplicaEndpoint(0, keys)
	controller, err := NewControllerEndpoint(holder, keys.ControllerKey(holder))
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := replica.Open(controller.SealReport(0, &Report{}).Data); err != nil {
		t.Fatal(err)
	}
	wrapped := replica.WrapPeerKey(holder, peer)
	if _, err := controller.key.unwrapPeerKey(peer, wrapped); err != nil || len(wrapped) != 1+peerKeyBytes {
		t.Errorf("the wrapped key has %d bytes and the error %v, expected %d bytes and no error", len(wrapped), err, 1+peerKeyBytes)
	}
}
