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
	"fenmark.example/fenmark/internal/util/udpbatch"
)

// The faster gateway fails toward the field, so heartbeats arrive and replies do not.
func TestUnansweredCommandTriesTheSlowerGateway(t *testing.T) {
	faster, slower := netip.MustParseAddrPort(clustertest.Reserve(t).Field), netip.MustParseAddrPort(clustertest.Reserve(t).Field)
	socket, err := Listen(clustertest.Load(t, clustertest.Initialize(t, 1, faster.String()+","+slower.String()), 0), new(expvar.Map))
	check(t, err)
	defer socket.udp.Close()
	address := fieldlink.ControllerAddress(0)
	for now := time.Second; now <= 30*time.Second; now += time.Second {
		data := fieldlinktest.SealHeartbeat(t, socket.replica.Manifest().FieldKeys, 0, 0, uint64(now.Milliseconds()))
		socket.filterDatagram(now, new(lane),
			receivedDatagram{&udpbatch.Packet{Data: data, Source: faster}, data, address, nil})
		socket.filterDatagram(now+2*failoverLag, new(lane),
			receivedDatagram{&udpbatch.Packet{Data: data, Source: slower}, data, address, nil})
		for elapsed := 2 * failoverLag; elapsed < time.Second; elapsed += 100 * time.Millisecond {
			if socket.getRoute(address).chooseGateway(now+elapsed, true) == 1 {
				return
			}
		}
	}
	t.Error("no retransmission in 30 s took the slower gateway")
}

func TestSlowerGatewayIsUsedOnlyWhileTheFasterFailsTowardTheField(t *testing.T) {
	const step, faster, slower = 2 * failoverLag, 0, 1
	gateways := []netip.AddrPort{netip.MustParseAddrPort(clustertest.Reserve(t).Field), netip.MustParseAddrPort(clustertest.Reserve(t).Field)}
	socket, err := Listen(clustertest.Load(t, clustertest.Initialize(t, 1, gateways[faster].String()+","+gateways[slower].String()), 0), new(expvar.Map))
	check(t, err)
	defer socket.udp.Close()
	now, address := time.Minute, fieldlink.ControllerAddress(0)
	route, deadRoute := socket.getRoute(address), socket.getRoute(fieldlink.ControllerAddress(1))
	isReplyTime := map[time.Duration]bool{}
	expectAfterTraffic := func(workingDownlinks, expectedUsed gatewaySet, expectedReported int) {
		t.Helper()
		var urgentUsed, routineUsed gatewaySet
		for end := now + 30*time.Second; now < end; now += step {
			for _, index := range []int{slower, faster} {
				if sentAt := now - time.Duration(index)*step; isReplyTime[sentAt] || sentAt%time.Second == 0 {
					data := sealStatus(t, socket.replica.Manifest().FieldKeys, 0, newReport(uint64(sentAt.Milliseconds()), fieldlink.FlagReply.If(isReplyTime[sentAt])))
					socket.filterDatagram(now, new(lane),
						receivedDatagram{&udpbatch.Packet{Data: data, Source: gateways[index]}, data, address, nil})
				}
			}
			if end-now == 15*time.Second {
				urgentUsed, routineUsed = 0, 0
			}
			deadRoute.chooseGateway(now, true)
			if now%(5*step) == 0 {
				index := route.chooseGateway(now, true)
				urgentUsed |= 1 << index
				isReplyTime[now+time.Duration(1+index)*step] = workingDownlinks&(1<<index) != 0
			}
			if now%(3*time.Second) == 0 {
				routineUsed |= 1 << route.chooseGateway(now, false)
			}
		}
		if reported := socket.ListSilentGateways(); urgentUsed != expectedUsed || routineUsed != expectedUsed || !slices.Equal(reported, gateways[expectedReported:][:1]) {
			t.Errorf("with the downlinks %02b, requests take %02b, acknowledgements take %02b and %v are reported, expected %02b and %v",
				workingDownlinks, urgentUsed, routineUsed, reported, expectedUsed, gateways[expectedReported])
		}
	}
	expectAfterTraffic(bothGateways, 1<<faster, slower)
	expectAfterTraffic(1<<slower, bothGateways, faster)
	expectAfterTraffic(bothGateways, 1<<faster, slower)
}

func TestRadioOutageDoesNotCountAgainstTheFasterGateway(t *testing.T) {
	var monitor downlinkMonitor
	for range maxScore {
		monitor.recordRequest(time.Minute)
	}
	for elapsed := time.Duration(0); elapsed < 2*alarmLag; elapsed += time.Second {
		if monitor.recordReply(2*time.Minute+elapsed, true); monitor.hasFailed() != (elapsed > alarmLag) {
			t.Errorf("%v after the radio's return, hasFailed is %t", elapsed, monitor.hasFailed())
		}
	}
}

func TestDelayedGatewayIsAFallbackOnlyWithinTheCommandLifetime(t *testing.T) {
	const lag = 3 * time.Second
	faster := netip.MustParseAddrPort(clustertest.Reserve(t).Field)
	slower := netip.MustParseAddrPort(clustertest.Reserve(t).Field)
	replica := clustertest.Load(t, clustertest.Initialize(t, 1, faster.String()+","+slower.String()), 0)
	for lifetimeS, expected := range map[float64]bool{0: false, 6: true} {
		replica.Config.Settings.CommandLifetimeS = lifetimeS
		socket, err := Listen(replica, new(expvar.Map))
		check(t, err)
		address := fieldlink.ControllerAddress(0)
		deliver := func(source netip.AddrPort, sentAt, delay time.Duration) {
			data := fieldlinktest.SealHeartbeat(t, replica.Manifest().FieldKeys, 0, 0, uint64(sentAt.Milliseconds()))
			packet := &udpbatch.Packet{Data: data, Source: source}
			socket.filterDatagram(sentAt+delay, new(lane), receivedDatagram{packet, data, address, nil})
		}
		deliver(faster, time.Second, 0)
		deliver(slower, time.Second, 2*failoverLag)
		deliver(faster, 2*time.Second, 0)
		deliver(faster, 2*time.Second+lag, 0)
		if _, found := socket.getRoute(address).substation.findFallbackGateway(); found != expected {
			t.Errorf("with CommandLifetimeS %g, a fallback is found: %t, expected %t", lifetimeS, found, expected)
		}
		socket.udp.Close()
	}
}
