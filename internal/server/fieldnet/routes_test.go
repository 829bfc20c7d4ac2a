package fieldnet

import (
	"expvar"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

func TestNewSubstationUsesItsLoggedGateway(t *testing.T) {
	socket, _, socketAddress := startSocket(t)
	gateway, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer gateway.Close()
	network := socket.replica.Model.Network()
	network.Buses = append(network.Buses, grid.BusRecord{ID: "east"}, grid.BusRecord{ID: "load"})
	network.Sources = append(network.Sources, grid.SourceRecord{ID: "east", Bus: "east", KV: 12})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "added", Kind: "breaker", From: "east", To: "load"})
	network.Feeders = append(network.Feeders, grid.FeederRecord{ID: "added", Breaker: "added"})
	model, err := network.Build()
	check(t, err)
	const address = 500
	check(t, model.InheritAddresses(socket.replica.Model, address))

	if err := socket.CheckGateways(model, map[string]string{"east": "no-port"}); err == nil || !strings.Contains(err.Error(), `"east"`) {
		t.Errorf("a gateway with no port gives %v, expected an error that names the substation", err)
	}
	check(t, socket.SetModel(model, map[string]string{"east": gateway.LocalAddr().String()}))
	socket.Send(fieldlink.Datagram{To: fieldlink.ControllerAddress(address), Data: []byte("grant")})
	check(t, gateway.SetReadDeadline(time.Now().Add(clustertest.Timeout)))
	_, err = gateway.Read(make([]byte, 100))
	check(t, err)
	_, err = gateway.WriteTo(sealStatus(t, socket.replica.Manifest().FieldKeys, address, newReport(1, 0)), socketAddress)
	check(t, err)
	clustertest.WaitUntil(t, "the new controller's heartbeat arrives", func() bool { return len(socket.Routine) == 1 })
}

func TestUnresolvedGatewayIsReportedAndItsPartnerUsed(t *testing.T) {
	const unresolved = "no..such:7430" // The resolver refuses the empty label without a query.
	partner, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer partner.Close()
	socket, err := Listen(clustertest.Load(t, clustertest.Initialize(t, 1, unresolved+","+partner.LocalAddr().String()), 0), new(expvar.Map))
	check(t, err)
	var group sync.WaitGroup
	group.Go(func() { socket.Run(t.Context()) })
	t.Cleanup(group.Wait)
	check(t, partner.SetReadDeadline(time.Now().Add(clustertest.Timeout)))
	for range 2 { // Commands alternate between working gateways.
		socket.Send(fieldlink.Datagram{To: fieldlink.ControllerAddress(0), Data: []byte("command"), IsUrgent: true})
		_, err = partner.Read(make([]byte, 100))
		check(t, err)
	}
	clustertest.WaitUntil(t, "the name is reported", func() bool { return slices.Equal(socket.ListUnresolvedGateways(), []string{unresolved}) })
	check(t, socket.CheckGateways(socket.replica.Model, nil))
	if err := socket.CheckGateways(socket.replica.Model, map[string]string{socket.replica.Model.Substations[0].ID: "mistyped..name:7430"}); err == nil {
		t.Error("a new name that does not resolve was accepted")
	}
}
