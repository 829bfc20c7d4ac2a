package fieldnet

import (
	"expvar"
	"log/slog"
	"net"
	"sync"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldlinktest"
	"fenmark.example/fenmark/internal/gateway"
)

// startSocketBehindGateway runs a replica's socket and a gateway on loopback, and returns the gateway's address.
func startSocketBehindGateway(t *testing.T) (*Socket, *net.UDPAddr) {
	gatewaySocket, address, err := gateway.Listen(clustertest.Reserve(t).Field)
	check(t, err)
	socket, err := Listen(clustertest.Load(t, clustertest.Initialize(t, 1, address.String()), 0), new(expvar.Map))
	check(t, err)
	runSocket(t, socket)
	replicas, err := gateway.ParseNames(socket.address.String())
	check(t, err)
	var group sync.WaitGroup
	group.Go(func() { gateway.Run(t.Context(), gatewaySocket, replicas, nil, slog.New(slog.DiscardHandler)) })
	t.Cleanup(func() { group.Wait(); gatewaySocket.Close() })
	return socket, address
}

func TestFalseSourcesDoNotDivertAControllersCommands(t *testing.T) {
	const controller = 7
	socket, address := startSocketBehindGateway(t)
	sendFromNewSource := func(datagram []byte) *net.UDPConn {
		source, err := net.DialUDP("udp", nil, address)
		check(t, err)
		t.Cleanup(func() { _ = source.Close() })
		_, err = source.Write(datagram)
		check(t, err)
		return source
	}
	waitForCount := func(name string, expected int64) {
		t.Helper()
		clustertest.WaitUntil(t, name+" is reached", func() bool {
			counter, _ := socket.counters.Get(name).(*expvar.Int)
			return counter != nil && counter.Value() == expected
		})
	}
	keys := socket.replica.Manifest().FieldKeys
	genuine := sealStatus(t, keys, controller, newReport(1, fieldlink.GroupState))
	forged := sealStatus(t, fieldlink.NewKeyring(make([]byte, fieldlink.SecretBytes)), controller,
		newReport(2, fieldlink.GroupState))

	sendFromNewSource(forged) // It is first, as after a restart of the gateway.
	collector := sendFromNewSource(genuine)
	waitForCount("source_queries_confirmed", 1)
	for _, datagram := range [][]byte{forged, genuine, forged} { // The second is a replay.
		sendFromNewSource(datagram)
	}
	waitForCount("source_queries_refused", 3)
	poll := fieldlinktest.SealPoll(keys, 0, controller)
	socket.Send(fieldlink.Datagram{To: fieldlink.ControllerAddress(controller), Data: poll, IsUrgent: true})
	if received := readDatagram(t, collector); received != string(poll) {
		t.Errorf("the collector received %x, expected %x", received, poll)
	}
}
