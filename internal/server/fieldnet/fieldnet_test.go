package fieldnet

import (
	"bytes"
	"context"
	"errors"
	"expvar"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/gateway"
	"fenmark.example/fenmark/internal/util/udpbatch"
)

var check = clustertest.Check

func newReport(timeMS uint64, flags fieldlink.Flags) *fieldlink.Report {
	return &fieldlink.Report{Status: fieldlink.Status{Time: fieldlink.FromMilliseconds(timeMS)}, Flags: flags}
}

func sealStatus(t testing.TB, keys *fieldlink.Keyring, index int, status *fieldlink.Report) []byte {
	address := fieldlink.ControllerAddress(index)
	endpoint, err := fieldlink.NewControllerEndpoint(address, keys.ControllerKey(address))
	check(t, err)
	return endpoint.SealReport(fieldlink.ReplicaAddress(0), status).Data
}

// openSocket returns a socket that is not yet running, and its gateway's end of the link.
func openSocket(t testing.TB) (*Socket, *net.UDPConn) {
	gateway, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	t.Cleanup(func() { _ = gateway.Close() })
	socket, err := Listen(clustertest.Load(t, clustertest.Initialize(t, 1, gateway.LocalAddr().String()), 0), new(expvar.Map))
	check(t, err)
	return socket, gateway
}

func runSocket(t testing.TB, socket *Socket) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() { socket.Run(ctx); close(done) }()
	t.Cleanup(func() { cancel(); <-done })
}

func startSocket(t testing.TB) (*Socket, *net.UDPConn, net.Addr) {
	socket, gateway := openSocket(t)
	runSocket(t, socket)
	return socket, gateway, socket.address
}

func readDatagram(t *testing.T, connection *net.UDPConn) string {
	t.Helper()
	check(t, connection.SetReadDeadline(time.Now().Add(clustertest.Timeout)))
	buffer := make([]byte, 100)
	size, err := connection.Read(buffer)
	check(t, err)
	return string(buffer[:size])
}

func TestDatagramsAreSortedOrDroppedAndCounted(t *testing.T) {
	socket, gateway, address := startSocket(t)
	keys := socket.replica.Manifest().FieldKeys
	heartbeat := sealStatus(t, keys, 1, newReport(1, 0))
	event := sealStatus(t, keys, 2, newReport(1, fieldlink.GroupState))
	for _, data := range [][]byte{
		sealStatus(t, fieldlink.NewKeyring(make([]byte, fieldlink.SecretBytes)), 1, newReport(0, 0)),
		sealStatus(t, keys, 1000, newReport(0, 0)),
		make([]byte, 5000), heartbeat[:3], heartbeat, event,
	} {
		_, err := gateway.WriteTo(data, address)
		check(t, err)
	}
	clustertest.WaitUntil(t, "the event arrives", func() bool { return len(socket.Urgent) == 1 })
	var routine, urgent fieldlink.ReportBatch
	routine.AddReport(fieldlink.BatchedReport{Generation: 1, SenderIndex: 1, Payload: fieldlink.PeekPayload(heartbeat)})
	urgent.AddReport(fieldlink.BatchedReport{Generation: 1, SenderIndex: 2, Payload: fieldlink.PeekPayload(event)})
	if !bytes.Equal(<-socket.Routine, routine) || !bytes.Equal(<-socket.Urgent, urgent) || len(socket.Routine) != 0 {
		t.Error("the queues do not hold exactly the heartbeat and the event")
	}
	for _, reason := range []string{"forged", "misaddressed", "oversized", "malformed"} {
		if counter := socket.counters.Get("datagrams_dropped_" + reason); counter == nil || counter.String() != "1" {
			t.Errorf("expected one drop as %s: %v", reason, socket.counters)
		}
	}
}

func TestCommandOvertakesFullQueueOfAcknowledgements(t *testing.T) {
	socket, gateway := openSocket(t)
	to := fieldlink.ControllerAddress(31)
	for range cap(socket.routineOutbound) + 1 {
		socket.Send(fieldlink.Datagram{To: to, Data: []byte("acknowledgement")})
	}
	socket.Send(fieldlink.Datagram{To: to, Data: []byte("command"), IsUrgent: true})
	runSocket(t, socket)
	for _, expected := range []string{"command", "acknowledgement"} {
		if received := readDatagram(t, gateway); received != expected {
			t.Errorf("the gateway read %q, expected %q", received, expected)
		}
	}
	if counter := socket.counters.Get("datagrams_dropped_routine_outbound_queue_full"); counter == nil || counter.String() != "1" {
		t.Errorf("expected one dropped acknowledgement: %v", socket.counters)
	}
}

func TestSecondReplicaCannotBindTheFieldPort(t *testing.T) {
	socket, _, _ := startSocket(t)
	if _, err := Listen(socket.replica, new(expvar.Map)); !errors.Is(err, unix.EADDRINUSE) {
		t.Errorf("the second Listen returned %v, expected %v", err, unix.EADDRINUSE)
	}
}

func TestFloodLimitsOnlyItsSource(t *testing.T) {
	keys := fieldlink.NewKeyring(bytes.Repeat([]byte{1}, fieldlink.SecretBytes))
	otherKeys := fieldlink.NewKeyring(bytes.Repeat([]byte{2}, fieldlink.SecretBytes))
	f := newFilter(0, keys, 3)
	replayed, admittedCount := sealStatus(t, keys, 1, newReport(1, 0)), 0
	for i := range uint64(1000) {
		now := time.Duration(i) * time.Millisecond
		if _, _, reason := f.classifyDatagram(now, sealStatus(t, keys, 0, newReport(i+1, 0))); reason == "" {
			admittedCount++
		}
		f.classifyDatagram(now, replayed)
		f.classifyDatagram(now, sealStatus(t, otherKeys, 2, newReport(i+1, 0)))
	}
	if expected := burstSize + 49; admittedCount != expected {
		t.Errorf("admitted %d datagrams of the flood, expected %d", admittedCount, expected)
	}
	for _, index := range []int{1, 2} {
		for i := range uint64(10) {
			data := sealStatus(t, keys, index, newReport(2+i, fieldlink.GroupState))
			if _, urgent, reason := f.classifyDatagram(time.Second, data); !urgent {
				t.Fatalf("controller %d: event was dropped as %q", index, reason)
			}
		}
	}
}

// BenchmarkReceive includes the kernel's loopback path and authentication. The
// rate limit drops most of these datagrams, after their cost has been paid.
func BenchmarkReceive(b *testing.B) {
	socket, _, _ := startSocket(b)
	source, _, err := gateway.Listen("127.0.0.1:0")
	check(b, err)
	defer source.Close()
	sender, datagrams := udpbatch.NewSender(source), make([][]byte, 128)
	for i := range datagrams {
		datagrams[i] = sealStatus(b, socket.replica.Manifest().FieldKeys, i%32, newReport(1e6, 0))
	}
	socket.counters.Add("datagrams_received", 0)
	received := socket.counters.Get("datagrams_received").(*expvar.Int)
	for b.Loop() {
		for _, data := range datagrams {
			sender.AddToBundle(socket.address.AddrPort(), data)
		}
		sender.Flush()
	}
	b.ReportMetric(float64(received.Value())/b.Elapsed().Seconds(), "datagrams/s")
}

func BenchmarkSend(b *testing.B) {
	socket, _, _ := startSocket(b)
	datagram := fieldlink.Datagram{To: fieldlink.ControllerAddress(0), Data: make([]byte, 40)}
	for b.Loop() {
		socket.routineOutbound <- datagram
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "datagrams/s")
}
