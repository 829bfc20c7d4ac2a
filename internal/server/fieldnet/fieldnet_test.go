package fieldnet

import (
	"bytes"
	"context"
	"expvar"
	"net"
	"testing"
	"time"

	"golang.org/x/net/ipv4"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

var check = clustertest.Check

const eventFlags = uint32(fieldpb.Flag_FLAG_EVENT)

func sealStatus(t testing.TB, keys *fieldlink.Keyring, index int, status *fieldpb.Status) []byte {
	address := fieldlink.ControllerAddress(index)
	endpoint, err := fieldlink.NewControllerEndpoint(address, keys.ControllerKey(address))
	check(t, err)
	return endpoint.SealStatus(fieldlink.ReplicaAddress(0), status).Data
}

// startSocket returns a running socket, and its gateway's end of the link.
func startSocket(t testing.TB) (*Socket, *net.UDPConn, net.Addr) {
	gateway, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	socket, err := Listen(clustertest.Load(t, clustertest.Initialize(t, 1, gateway.LocalAddr().String()), 0), new(expvar.Map))
	check(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() { socket.Run(ctx); close(done) }()
	t.Cleanup(func() { cancel(); <-done; _ = gateway.Close() })
	return socket, gateway, socket.connection.LocalAddr()
}

func TestDatagramsAreSortedOrDroppedAndCounted(t *testing.T) {
	socket, gateway, address := startSocket(t)
	keys := socket.replica.Manifest().FieldKeys
	heartbeat := sealStatus(t, keys, 1, &fieldpb.Status{Reading: 1})
	event := sealStatus(t, keys, 2, &fieldpb.Status{Reading: 1, Flags: eventFlags})
	for _, data := range [][]byte{
		sealStatus(t, fieldlink.NewKeyring(make([]byte, fieldlink.SecretBytes)), 1, &fieldpb.Status{}),
		sealStatus(t, keys, 1000, &fieldpb.Status{}),
		make([]byte, 5000), heartbeat[:3], heartbeat, event,
	} {
		_, err := gateway.WriteTo(data, address)
		check(t, err)
	}
	clustertest.WaitUntil(t, "the event arrives", func() bool { return len(socket.Urgent) == 1 })
	if len(socket.Routine) != 1 || !bytes.Equal(<-socket.Routine, heartbeat) || !bytes.Equal(<-socket.Urgent, event) {
		t.Error("the queues do not hold exactly the heartbeat and the event")
	}
	for _, reason := range []string{"forged", "misaddressed", "oversized", "malformed"} {
		if counter := socket.counters.Get("datagrams_dropped_" + reason); counter == nil || counter.String() != "1" {
			t.Errorf("expected one drop as %s: %v", reason, socket.counters)
		}
	}
}

func TestDatagramGoesToTheGateway(t *testing.T) {
	socket, gateway, _ := startSocket(t)
	socket.Send(fieldlink.Datagram{To: fieldlink.ControllerAddress(31), Data: []byte("command")})
	check(t, gateway.SetReadDeadline(time.Now().Add(clustertest.Timeout)))
	buffer := make([]byte, 100)
	size, err := gateway.Read(buffer)
	if err != nil || string(buffer[:size]) != "command" {
		t.Errorf("the gateway read %q, %v", buffer[:size], err)
	}
}

func TestFloodLimitsOnlyItsSource(t *testing.T) {
	keys := fieldlink.NewKeyring(bytes.Repeat([]byte{1}, fieldlink.SecretBytes))
	otherKeys := fieldlink.NewKeyring(bytes.Repeat([]byte{2}, fieldlink.SecretBytes))
	f := newFilter(0, keys, 3)
	replayed, admittedCount := sealStatus(t, keys, 1, &fieldpb.Status{Reading: 1}), 0
	for i := range uint64(1000) {
		now := time.Duration(i) * time.Millisecond
		if _, reason := f.classify(now, sealStatus(t, keys, 0, &fieldpb.Status{TimeMs: i + 1})); reason == "" {
			admittedCount++
		}
		f.classify(now, replayed)
		f.classify(now, sealStatus(t, otherKeys, 2, &fieldpb.Status{TimeMs: i + 1}))
	}
	if expected := burstSize + 49; admittedCount != expected {
		t.Errorf("admitted %d datagrams of the flood, expected %d", admittedCount, expected)
	}
	for _, index := range []int{1, 2} {
		for reading := range uint64(10) {
			data := sealStatus(t, keys, index, &fieldpb.Status{Reading: 2 + reading, Flags: eventFlags})
			if urgent, reason := f.classify(time.Second, data); !urgent {
				t.Fatalf("controller %d: event was dropped as %q", index, reason)
			}
		}
	}
}

// BenchmarkReceive includes the kernel's loopback path and authentication. The
// rate limit drops most of these datagrams, after their cost has been paid.
func BenchmarkReceive(b *testing.B) {
	socket, gateway, address := startSocket(b)
	batch, sender := newBatch(), ipv4.NewPacketConn(gateway)
	for i := range batch {
		batch[i].Buffers[0], batch[i].Addr = sealStatus(b, socket.replica.Manifest().FieldKeys, i%32, &fieldpb.Status{Boot: 1, TimeMs: 1e6}), address
	}
	socket.counters.Add("datagrams_received", 0)
	received := socket.counters.Get("datagrams_received").(*expvar.Int)
	for b.Loop() {
		_, err := sender.WriteBatch(batch, 0)
		check(b, err)
	}
	b.ReportMetric(float64(received.Value())/b.Elapsed().Seconds(), "datagrams/s")
}

func BenchmarkSend(b *testing.B) {
	socket, _, _ := startSocket(b)
	datagram := fieldlink.Datagram{To: fieldlink.ControllerAddress(0), Data: make([]byte, 40)}
	for b.Loop() {
		socket.outbound <- datagram
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "datagrams/s")
}
