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

func TestDownlinkFollowsTheGatewaysThatDeliver(t *testing.T) {
	first, second := netip.MustParseAddrPort(clustertest.Reserve(t).Field), netip.MustParseAddrPort(clustertest.Reserve(t).Field)
	socket, err := Listen(clustertest.Load(t, clustertest.Initialize(t, 1, first.String()+", "+second.String()), 0), new(expvar.Map))
	check(t, err)
	defer socket.udp.Close()
	now, keys := time.Second, socket.replica.Manifest().FieldKeys
	var received lane
	deliverHeartbeat := func(delay time.Duration, controller int, gateways ...netip.AddrPort) {
		now += delay
		data := fieldlinktest.SealHeartbeat(t, keys, controller, 0, uint64(now.Milliseconds()))
		for _, source := range gateways {
			socket.filterDatagram(now, &received, receivedDatagram{&udpbatch.Packet{Data: data, Source: source}, data,
				fieldlink.ControllerAddress(controller), nil})
		}
	}
	expectGateways := func(condition string, expected ...int) {
		t.Helper()
		route := socket.getRoute(fieldlink.ControllerAddress(0))
		chosen := []int{route.chooseGateway(now, true), route.chooseGateway(now, true)}
		if slices.Sort(chosen); !slices.Equal(chosen, expected) {
			t.Errorf("%s: two commands take the gateways %v, expected %v", condition, chosen, expected)
		}
	}
	expectGateways("nothing is heard", 0, 1)
	deliverHeartbeat(0, 0, first, second)
	if reports := slices.Collect(received.routine.SplitReports()); len(reports) != 1 {
		t.Errorf("two copies of a heartbeat gave %d inputs, expected 1", len(reports))
	}
	deliverHeartbeat(time.Second, 1, second)
	expectGateways("one copy is late", 0, 1)
	deliverHeartbeat(2*failoverLag, 1, second)
	expectGateways("the first has died", 1, 1)
	deliverHeartbeat(alarmLag, 0, second)
	if silent := socket.ListSilentGateways(); !slices.Equal(silent, []netip.AddrPort{first}) {
		t.Errorf("the silent gateways are %v, expected %v", silent, first)
	}
	deliverHeartbeat(time.Second, 1, second, first)
	expectGateways("the first is back, and has not heard the controller", 1, 1)
	deliverHeartbeat(time.Second, 0, second, first)
	expectGateways("the first has heard it", 0, 1)
	deliverHeartbeat(time.Second, 0, first)
	now += maxEvidenceAge
	expectGateways("the only one in use has gone silent", 0, 1)
	if silent := socket.ListSilentGateways(); len(silent) > 0 {
		t.Errorf("the silent gateways are %v, expected none", silent)
	}
}

func TestBundlesGoOnlyToAGatewayThatSendsThem(t *testing.T) {
	socket, gateway, address := startSocket(t)
	heartbeat := fieldlinktest.SealHeartbeat(t, socket.replica.Manifest().FieldKeys, 0, 0, 1)
	for packet, expected := range map[string]string{
		string(heartbeat): "poll",
		string(append([]byte{0, 1, byte(len(heartbeat))}, heartbeat...)): "\x00\x01\x04poll",
	} {
		_, err := gateway.WriteTo([]byte(packet), address)
		check(t, err)
		clustertest.WaitUntil(t, "the heartbeat arrives", func() bool { return len(socket.Routine) == 1 })
		<-socket.Routine
		socket.Send(fieldlink.Datagram{To: fieldlink.ControllerAddress(0), Data: []byte("poll")})
		if received := readDatagram(t, gateway); received != expected {
			t.Errorf("the gateway read %q, expected %q", received, expected)
		}
	}
}

func TestDelayedGatewayIsAvoidedAndReported(t *testing.T) {
	const step, heartbeatInterval = 100 * time.Millisecond, time.Second
	for _, delay := range []time.Duration{step, 8*time.Second + step} {
		prompt, late := netip.MustParseAddrPort(clustertest.Reserve(t).Field), netip.MustParseAddrPort(clustertest.Reserve(t).Field)
		socket, err := Listen(clustertest.Load(t, clustertest.Initialize(t, 1, prompt.String()+","+late.String()), 0), new(expvar.Map))
		check(t, err)
		defer socket.udp.Close()
		now, route := time.Minute, socket.getRoute(fieldlink.ControllerAddress(0))
		expectAfterTraffic := func(delays map[netip.AddrPort]time.Duration, expectedUsed gatewaySet, expectedReported ...netip.AddrPort) {
			t.Helper()
			var used gatewaySet
			for end := now + 20*time.Second; now < end; now += step {
				for _, source := range []netip.AddrPort{prompt, late} {
					if delay, isRunning := delays[source]; isRunning && (now-delay)%heartbeatInterval == 0 {
						data := sealStatus(t, socket.replica.Manifest().FieldKeys, 0, newReport(uint64((now-delay).Milliseconds()), fieldlink.FlagReply))
						socket.filterDatagram(now, new(lane), receivedDatagram{&udpbatch.Packet{Data: data,
							Source: source}, data, fieldlink.ControllerAddress(0), nil})
					}
				}
				if end-now < 10*time.Second {
					used |= 1 << route.chooseGateway(now, true)
				}
			}
			slices.SortFunc(expectedReported, netip.AddrPort.Compare)
			if reported := socket.ListSilentGateways(); used != expectedUsed || !slices.Equal(reported, expectedReported) {
				t.Errorf("with the delays %v, commands take the gateways %02b and %v are reported, expected %02b and %v", delays, used, reported, expectedUsed, expectedReported)
			}
		}
		expectAfterTraffic(map[netip.AddrPort]time.Duration{prompt: 0, late: delay}, 0b01, late)
		expectAfterTraffic(map[netip.AddrPort]time.Duration{late: delay}, 0b10, prompt, late)
		expectAfterTraffic(map[netip.AddrPort]time.Duration{prompt: 0, late: 0}, 0b11)
	}
}

func TestDuplicatedDatagramDoesNotClearADelayedGateway(t *testing.T) {
	prompt, late := netip.MustParseAddrPort(clustertest.Reserve(t).Field), netip.MustParseAddrPort(clustertest.Reserve(t).Field)
	socket, err := Listen(clustertest.Load(t, clustertest.Initialize(t, 1, prompt.String()+","+late.String()), 0), new(expvar.Map))
	check(t, err)
	defer socket.udp.Close()
	for index := range 20 {
		now, sources := time.Minute+time.Duration(index)*time.Second, []netip.AddrPort{prompt, late}
		if index%4 == 3 {
			sources = []netip.AddrPort{prompt, prompt, late, late}
		}
		data := fieldlinktest.SealHeartbeat(t, socket.replica.Manifest().FieldKeys, 0, 0, uint64(now.Milliseconds()))
		for copyIndex, source := range sources {
			arrivalAt := now + time.Duration(copyIndex%(len(sources)/2))*80*time.Millisecond
			if source == late {
				arrivalAt += 2 * failoverLag
			}
			socket.filterDatagram(arrivalAt, new(lane), receivedDatagram{&udpbatch.Packet{Data: data, Source: source},
				data, fieldlink.ControllerAddress(0), nil})
		}
		if reported := socket.ListSilentGateways(); index >= 10 && !slices.Equal(reported, []netip.AddrPort{late}) {
			t.Fatalf("after %d s, %v are reported, expected %v", index, reported, late)
		}
	}
}
