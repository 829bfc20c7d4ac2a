package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldlinktest"
	"fenmark.example/fenmark/internal/udpbatch"
)

var check = clustertest.Check

func listenOnLoopback(t *testing.T) *net.UDPConn {
	connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	check(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	return connection
}

func TestDatagramsAreRoutedUnchangedAndInvalidOnesDropped(t *testing.T) {
	socket, address, err := Listen(clustertest.Reserve(t).Field)
	check(t, err)
	defer socket.Close()
	first, second, collector, moved := listenOnLoopback(t), listenOnLoopback(t), listenOnLoopback(t), listenOnLoopback(t)
	replicas, err := ResolveAddresses(first.LocalAddr().String() + ", " + second.LocalAddr().String())
	check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var log bytes.Buffer
	var group sync.WaitGroup
	group.Go(func() { Run(ctx, socket, replicas, slog.New(slog.NewJSONHandler(&log, nil))) })
	sendDatagram := func(sender *net.UDPConn, datagram []byte) {
		_, err := sender.WriteToUDP(datagram, address)
		check(t, err)
	}
	expectDelivery := func(sender, receiver *net.UDPConn, datagram []byte, isBundled bool) {
		t.Helper()
		sendDatagram(sender, datagram)
		packet := make([]byte, udpbatch.MaxBundleBytes)
		size, err := receiver.Read(packet)
		check(t, err)
		if received := slices.Concat(slices.Collect(udpbatch.SplitPacket(packet[:size]))...); !bytes.Equal(received, datagram) || udpbatch.IsBundle(packet) != isBundled {
			t.Errorf("received %x, expected %x with bundling %v", packet[:size], datagram, isBundled)
		}
	}
	keys := fieldlink.NewKeyring(make([]byte, fieldlink.SecretBytes))
	poll := fieldlinktest.SealPoll(keys, 0, 7)
	for _, invalid := range [][]byte{nil, []byte("x"), make([]byte, 5000), poll, fieldlinktest.SealHeartbeat(t, keys, 8, 2, 1)} {
		sendDatagram(collector, invalid)
	}
	expectDelivery(collector, second, fieldlinktest.SealHeartbeat(t, keys, 7, 1, 1), true)
	expectDelivery(first, collector, poll, false)
	expectDelivery(moved, first, fieldlinktest.SealHeartbeat(t, keys, 7, 0, 2), true)
	expectDelivery(first, moved, poll, false)
	cancel()
	group.Wait()
	if expected := `"forwarded":4,"dropped_malformed":3,"dropped_no_route":2`; !bytes.Contains(log.Bytes(), []byte(expected)) {
		t.Errorf("the log is %s, expected %s", &log, expected)
	}
}

func TestResolveAddresses(t *testing.T) {
	for _, list := range []string{"", "127.0.0.1", ":7422", "127.0.0.1:0", "127.0.0.1:1,", "127.0.0.1:1,127.0.0.1:1"} {
		if addresses, err := ResolveAddresses(list); err == nil {
			t.Errorf("%q gives %v, expected an error", list, addresses)
		}
	}
	if addresses, err := ResolveAddresses("[fe80::1%lo]:1"); err != nil || addresses[0] != netip.MustParseAddrPort("[fe80::1%1]:1") {
		t.Errorf("a named zone gives %v and %v, expected the interface's index", addresses, err)
	}
}
