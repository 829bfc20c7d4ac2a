package host

import (
	"net"
	"testing"
	"time"
)

func TestStopOvertakesQueuedDatagram(t *testing.T) {
	gateway, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer gateway.Close()
	radio, err := openRadioLink(gateway.LocalAddr().(*net.UDPAddr).AddrPort())
	if err != nil {
		t.Fatal(err)
	}
	h, stopped := &Host{radios: []radioLink{radio}}, new(effectGate)
	h.sendMutex.Lock() // Another controller is sending.
	go func() {
		h.sendDatagram(stopped, []byte("stopped"))
		h.sendDatagram(new(effectGate), []byte("running"))
	}()
	time.Sleep(20 * time.Millisecond)
	stopped.close() // It would deadlock if the queued sender held its gate.
	h.sendMutex.Unlock()
	buffer := make([]byte, 16)
	if size, err := gateway.Read(buffer); err != nil || string(buffer[:size]) != "running" {
		t.Errorf("the first datagram is %q with error %v, expected that of the running controller", buffer[:size], err)
	}
}
