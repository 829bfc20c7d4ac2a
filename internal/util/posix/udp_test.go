package posix

import (
	"net/netip"
	"os"
	"testing"
	"time"
)

func TestUDPDeliversBurstsAndSingleDatagrams(t *testing.T) {
	open := func(socket *os.File, err error) (*UDP, netip.AddrPort) {
		if err != nil {
			t.Fatal(err)
		}
		address, err := GetLocalAddress(socket)
		if err != nil {
			t.Fatal(err)
		}
		udp, err := NewUDP(socket)
		if err != nil {
			t.Fatal(err)
		}
		return udp, address
	}
	receiver, address := open(BindUDP(netip.MustParseAddrPort("127.0.0.1:0")))
	sender, senderAddress := open(BindUDP(netip.MustParseAddrPort("127.0.0.1:0")))
	received := make(chan byte, 64)
	go func() {
		_ = receiver.ReceiveDatagrams(8, func(data []byte, from netip.AddrPort) {
			if from == senderAddress {
				received <- data[0]
			}
		})
	}()
	// The gaps take the receiver in and out of its batched mode.
	for round := range 200 {
		burst := byte(1 + round%7*8)
		for value := range burst {
			sender.Send([]byte{value}, address)
		}
		for range burst {
			select {
			case <-received:
			case <-time.After(time.Minute):
				t.Fatalf("round %d: a datagram did not wake the receiver", round)
			}
		}
		time.Sleep(time.Duration(round%4) * batchPeriod)
	}
}
