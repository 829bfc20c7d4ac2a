package gateway

import (
	"bytes"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/util/udpbatch"
)

func TestForwardedDatagramFromASecondAddressIsNotForwardedAgain(t *testing.T) {
	// receiver is both the replica and the neighbour, so it gets all that either gateway sends.
	receiver, sender := listenOnLoopback(t), listenOnLoopback(t)
	names := parseNames(t, receiver.LocalAddr().String())
	sendToFirst, sendToSecond := startGateway(t, clustertest.Reserve(t).Field, names, names), startGateway(t, clustertest.Reserve(t).Field, names, names)
	receivePacket := func() []byte {
		packet := make([]byte, udpbatch.MaxBundleBytes)
		size, err := receiver.Read(packet)
		check(t, err)
		return packet[:size]
	}
	sendToFirst(sender, buildDatagram(fieldlink.ControllerAddress(0), fieldlink.ControllerAddress(1)))
	sendToSecond(sender, receivePacket())
	sentinel := buildDatagram(fieldlink.ControllerAddress(2), fieldlink.ControllerAddress(3))
	sendToSecond(sender, sentinel)
	if !bytes.HasSuffix(receivePacket(), sentinel) {
		t.Error("the second gateway forwarded the first one's packet to its neighbour")
	}
}
