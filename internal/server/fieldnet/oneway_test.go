package fieldnet

import (
	"expvar"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldlinktest"
	"fenmark.example/fenmark/internal/udpbatch"
)

// The faster gateway fails toward the field, so heartbeats arrive and replies do not.
func TestUnansweredCommandTriesTheSlowerGateway(t *testing.T) {
	faster, slower := netip.MustParseAddrPort(clustertest.Reserve(t).Field), netip.MustParseAddrPort(clustertest.Reserve(t).Field)
	socket, err := Listen(clustertest.Load(t, clustertest.Initialize(t, 1, faster.String()+","+slower.String()), 0), new(expvar.Map))
	check(t, err)
	defer socket.udp.Close()
	address := fieldlink.ControllerAddress(0)
	socket.sendBatch(udpbatch.NewSender(socket.udp), slices.Repeat([]fieldlink.Datagram{{To: address, Data: []byte("command"), IsUrgent: true}}, maxUnansweredCount))
	for now := time.Second; now <= 30*time.Second; now += time.Second {
		data := fieldlinktest.SealHeartbeat(t, socket.replica.Manifest().FieldKeys, 0, 0, uint64(now.Milliseconds()))
		socket.filterDatagram(now, new(lane), receivedDatagram{&udpbatch.Packet{Data: data, Source: faster}, data, address})
		socket.filterDatagram(now+2*failoverLag, new(lane), receivedDatagram{&udpbatch.Packet{Data: data, Source: slower}, data, address})
		for elapsed := 2 * failoverLag; elapsed < time.Second; elapsed += 100 * time.Millisecond {
			if socket.getRoute(address).chooseGateway(now+elapsed, true) == 1 {
				return
			}
		}
	}
	t.Error("no retransmission in 30 s took the slower gateway")
}
