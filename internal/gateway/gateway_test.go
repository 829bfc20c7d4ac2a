package gateway

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldlinktest"
	"fenmark.example/fenmark/internal/util/udpbatch"
)

var check = clustertest.Check

func listenOnLoopback(t *testing.T) *net.UDPConn {
	connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	check(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	return connection
}

// listDatagrams omits the gateway's queries.
func listDatagrams(packet []byte) [][]byte {
	return slices.DeleteFunc(slices.Collect(udpbatch.SplitPacket(packet)), func(datagram []byte) bool {
		_, _, isQuery := SplitSourceQuery(datagram)
		return isQuery
	})
}

func TestDatagramsAreRoutedUnchangedAndInvalidOnesDropped(t *testing.T) {
	socket, address, err := Listen(clustertest.Reserve(t).Field)
	check(t, err)
	defer socket.Close()
	first, second, collector, moved := listenOnLoopback(t), listenOnLoopback(t), listenOnLoopback(t), listenOnLoopback(t)
	replicas, err := ParseNames(first.LocalAddr().String() + ", " + second.LocalAddr().String())
	check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var log bytes.Buffer
	var group sync.WaitGroup
	group.Go(func() { Run(ctx, socket, replicas, nil, slog.New(slog.NewJSONHandler(&log, nil))) })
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
		if received := slices.Concat(listDatagrams(packet[:size])...); !bytes.Equal(received, datagram) ||
			udpbatch.IsBundle(packet) != isBundled {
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
	expected := `"forwarded":6,"dropped_malformed":3,"dropped_no_route":2`
	if !bytes.Contains(log.Bytes(), []byte(expected)) {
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

// startGateway runs a gateway at address until the test ends, and returns a function that sends it a datagram.
func startGateway(t *testing.T, address string, replicas, neighbours []*Name) (sendDatagram func(*net.UDPConn, []byte)) {
	socket, bound, err := Listen(address)
	check(t, err)
	var group sync.WaitGroup
	group.Go(func() { Run(t.Context(), socket, replicas, neighbours, slog.New(slog.DiscardHandler)) })
	t.Cleanup(func() { group.Wait(); socket.Close() })
	return func(sender *net.UDPConn, datagram []byte) {
		_, err := sender.WriteToUDP(datagram, bound)
		check(t, err)
	}
}

func parseNames(t *testing.T, list string) []*Name {
	names, err := ParseNames(list)
	check(t, err)
	return names
}

func expectDatagram(t *testing.T, receiver *net.UDPConn, expected []byte) {
	t.Helper()
	packet := make([]byte, udpbatch.MaxBundleBytes)
	size, err := receiver.Read(packet)
	if check(t, err); !bytes.HasSuffix(slices.Concat(listDatagrams(packet[:size])...), expected) {
		t.Fatalf("received %x, expected %x", packet[:size], expected)
	}
}

func buildDatagram(from, to fieldlink.Address) []byte {
	return fieldlink.BuildEnvelope(from, to, []byte("sealed datagram")).Data
}

func TestOtherSourcesDoNotDivertAControllersDatagrams(t *testing.T) {
	replica, collector, controller := listenOnLoopback(t), listenOnLoopback(t), fieldlink.ControllerAddress(7)
	sendDatagram := startGateway(t, clustertest.Reserve(t).Field, parseNames(t, replica.LocalAddr().String()), nil)
	for _, sender := range []*net.UDPConn{collector, listenOnLoopback(t), listenOnLoopback(t)} {
		sendDatagram(sender, buildDatagram(controller, 0))
		expectDatagram(t, replica, buildDatagram(controller, 0))
	}
	sendDatagram(replica, buildDatagram(0, controller))
	expectDatagram(t, collector, buildDatagram(0, controller))
}

func TestEarlierAddressExpires(t *testing.T) {
	var sources controllerSources
	earlier, later := netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")
	sources.observeSource(0, earlier)
	for now := time.Second; now < 2*sourceLifetime; now += time.Second {
		sources.observeSource(now, later)
	}
	if sources.established.address != later || sources.newest.address.IsValid() {
		t.Errorf("the sources are %v, expected only %v", sources, later)
	}
}

func TestPeersOnNeighbouringGatewaysHearEachOther(t *testing.T) {
	replica, addresses := listenOnLoopback(t), []string{clustertest.Reserve(t).Field, clustertest.Reserve(t).Field}
	collectors := []*net.UDPConn{listenOnLoopback(t), listenOnLoopback(t)}
	var senders []func(*net.UDPConn, []byte)
	for index, address := range addresses {
		senders = append(senders, startGateway(t, address, parseNames(t, replica.LocalAddr().String()), parseNames(t, addresses[1-index])))
		report := buildDatagram(fieldlink.ControllerAddress(index), 0)
		senders[index](collectors[index], report)
		expectDatagram(t, replica, report)
	}
	for index, sendDatagram := range senders {
		report := buildDatagram(fieldlink.ControllerAddress(index), fieldlink.ControllerAddress(1-index))
		sendDatagram(collectors[index], report)
		expectDatagram(t, collectors[1-index], report)
	}
}

func TestUnresolvedReplicaStopsNoOtherAndIsRetried(t *testing.T) {
	first, second, collector := listenOnLoopback(t), listenOnLoopback(t), listenOnLoopback(t)
	replicas := parseNames(t, "replica.invalid:7422,"+second.LocalAddr().String())
	var isResolvable atomic.Bool
	replicas[0].resolve = func(string) ([]netip.AddrPort, error) {
		if !isResolvable.Load() {
			return nil, errors.New("no such host")
		}
		return lookUpAddresses(first.LocalAddr().String())
	}
	sendDatagram, controller := startGateway(t, clustertest.Reserve(t).Field, replicas, nil), fieldlink.ControllerAddress(0)
	sendDatagram(collector, buildDatagram(controller, 0))
	sendDatagram(collector, buildDatagram(controller, 1))
	expectDatagram(t, second, buildDatagram(controller, 1))
	isResolvable.Store(true)
	clustertest.WaitUntil(t, "the name resolves", func() bool { return replicas[0].GetAddress().IsValid() })
	sendDatagram(collector, buildDatagram(controller, 0))
	expectDatagram(t, first, buildDatagram(controller, 0))
}

func TestOnlyTheGatewaysOwnTokenConfirmsASource(t *testing.T) {
	key, source, controller := tokenKey{1}, netip.MustParseAddrPort("[fe80::1%1]:7"), fieldlink.ControllerAddress(7)
	answer, datagram, _ := SplitSourceQuery(key.buildQuery(controller, source, []byte("sealed")))
	if actual, actualSource, isValid := key.parseAnswer(answer); !isValid || actual != controller ||
		actualSource != source || string(datagram) != "sealed" {
		t.Errorf("the query has %v, %v and %q with validity %t, expected %v and %v", actual, actualSource, datagram,
			isValid, controller, source)
	}
	for index := range answer {
		changed := slices.Clone(answer)
		changed[index] ^= 1
		for _, invalid := range [][]byte{changed, answer[:index]} {
			if parsed, _, isAnswer := SplitSourceQuery(invalid); isAnswer {
				if _, _, isValid := key.parseAnswer(parsed); isValid {
					t.Errorf("the answer %x is accepted, expected only %x", invalid, answer)
				}
			}
		}
	}
}

func TestPeerDatagramFollowsAControllerToANeighbour(t *testing.T) {
	socket, _, err := Listen(clustertest.Reserve(t).Field)
	check(t, err)
	defer socket.Close()
	collector, neighbour := listenOnLoopback(t), listenOnLoopback(t)
	r := &router{
		neighbours: parseNames(t, neighbour.LocalAddr().String()), controllers: map[fieldlink.Address]controllerSources{},
		sender: udpbatch.NewSender(socket), heartbeats: udpbatch.NewSender(socket),
	}
	source, moved := netip.MustParseAddrPort(collector.LocalAddr().String()), fieldlink.ControllerAddress(1)
	r.forwardPackets([]udpbatch.Packet{{Source: source, Data: buildDatagram(moved, 0)}})
	r.now = 2 * maxSourceSilence
	report := buildDatagram(fieldlink.ControllerAddress(0), moved)
	r.forwardPackets([]udpbatch.Packet{{Source: source, Data: report}})
	expectDatagram(t, neighbour, report)
	expectDatagram(t, collector, report)
}
