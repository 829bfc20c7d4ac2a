package udpbatch_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/gateway"
	"fenmark.example/fenmark/internal/util/udpbatch"
)

func TestBundlesKeepEveryDatagramAndItsOrder(t *testing.T) {
	for _, loopback := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(loopback, func(t *testing.T) {
			socket, address, err := gateway.Listen(loopback)
			if err != nil {
				t.Skipf("this machine has no such loopback address: %v", err)
			}
			defer socket.Close()
			sender, random, self := udpbatch.NewSender(socket), rand.New(rand.NewPCG(1, 0)), netip.MustParseAddrPort(address.String())
			sent := [][]byte{bytes.Repeat([]byte{1}, fieldlink.MaxDatagramBytes)}
			for index := range 1000 {
				sent = append(sent, bytes.Repeat([]byte{byte(index)}, 1+random.IntN(130)))
			}
			sender.AddDatagram(netip.AddrPortFrom(self.Addr(), 0), []byte("port 0 is refused"))
			for _, datagram := range sent {
				sender.AddToBundle(self, datagram)
			}
			if sentCount, droppedCount := sender.Flush(); sentCount != len(sent) || droppedCount != 1 {
				t.Fatalf("%d datagrams were sent and %d dropped, expected %d and 1", sentCount, droppedCount, len(sent))
			}
			ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
			defer cancel()
			var received [][]byte
			packetCount := 0
			socket.ReceivePackets(ctx, func() int { return 1 }, func(packets []udpbatch.Packet) {
				for _, packet := range packets {
					if packetCount++; packet.Source != self || len(packet.Data) > udpbatch.MaxBundleBytes {
						t.Errorf("a packet has source %v and %d bytes", packet.Source, len(packet.Data))
					}
					received = slices.AppendSeq(received, udpbatch.SplitPacket(bytes.Clone(packet.Data)))
				}
				if len(received) >= len(sent) {
					cancel()
				}
			}, func(err error) { t.Error(err) })
			if !slices.EqualFunc(received, sent, bytes.Equal) || packetCount > len(sent)/15 {
				t.Errorf("received %d datagrams in %d packets, expected the %d sent, with at least 15 in a packet", len(received), packetCount, len(sent))
			}
		})
	}
}

func TestSplitPacket(t *testing.T) {
	for packet, expected := range map[string][]string{
		"plain":               {"plain"},
		"\x00\x02\x01a":       {"\x00\x02\x01a"},
		"\x00\x01":            nil,
		"\x00\x01\x01a\x02bc": {"a", "bc"},
		"\x00\x01\x01a\x03bc": {"a", ""},
		"\x00\x01\x01a\xff":   {"a", ""},
	} {
		datagrams := slices.Collect(udpbatch.SplitPacket([]byte(packet)))
		if !slices.EqualFunc(datagrams, expected, func(a []byte, b string) bool { return string(a) == b }) {
			t.Errorf("%q gives %q, expected %q", packet, datagrams, expected)
		}
	}
}

func TestNoDatagramIsTakenForABundle(t *testing.T) {
	if _, _, ok := fieldlink.ParseHeader(append([]byte{0, 1}, make([]byte, 100)...)); ok {
		t.Error("a datagram can start as a bundle does")
	}
}
