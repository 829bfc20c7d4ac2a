package device

import (
	"net/netip"
	"testing"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/radio"
)

func TestRadioDoesNotLearnAGatewayAsAController(t *testing.T) {
	gateway, host := netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")
	config := radio.Config{Settings: scenario.Default().Radio, Substations: []grid.SubstationIndex{0, 0}, SubstationCount: 1}
	p := &radioProcess{
		setup:   RadioSetup{Config: config, Shards: []int32{0, 0}, Gateways: [][]netip.AddrPort{{gateway}}},
		machine: radio.New(config), controllers: map[fieldlink.Address]netip.AddrPort{},
	}
	sender := fieldlink.ControllerAddress(0)
	data := fieldlink.BuildEnvelope(sender, fieldlink.ControllerAddress(1), make([]byte, 16)).Data
	p.handleDatagram(0, host, data)
	p.handleDatagram(0, gateway, data)
	if address := p.controllers[sender]; address != host {
		t.Errorf("the controller's datagrams go to %v, expected %v", address, host)
	}
}
