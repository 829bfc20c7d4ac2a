package host

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

func TestHungDiskBlocksNoOtherEffect(t *testing.T) {
	path, gate := GetStatePath(t.TempDir(), 0), new(effectGate)
	clustertest.Check(t, syscall.Mkfifo(path, 0o600)) // Opening it for a write blocks until it has a reader.
	store := &timedStore{Store: &stateFile{path: path, diskSlots: make(chan struct{}, 1), gate: gate}}
	for range 2 {
		if err := store.Save([]byte("record")); !errors.Is(err, errSaveTimeout) {
			t.Fatalf("the save gives %v, expected %v", err, errSaveTimeout)
		}
	}
	clustertest.Check(t, gate.runEffect(func() error { // It would deadlock if the hung write excluded other effects.
		reader, err := os.Open(path)
		return errors.Join(err, reader.Close())
	}))
	clustertest.Check(t, os.Remove(path))
	clustertest.WaitUntil(t, "a save succeeds again", func() bool { return store.Save([]byte("record")) == nil })
}

func TestRadioLinkOpensWithNoUsableRoute(t *testing.T) {
	// The kernel refuses to connect to the broadcast address of the loopback network.
	_, err := openRadioLink(netip.MustParseAddrPort("127.255.255.255:7430"))
	clustertest.Check(t, err)
}

func TestRadioLinkFixesNoSourceAddress(t *testing.T) {
	gateway, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	clustertest.Check(t, err)
	defer gateway.Close()
	link, err := openRadioLink(gateway.LocalAddr().(*net.UDPAddr).AddrPort())
	clustertest.Check(t, err)
	link.socket.Send([]byte("report"), link.gateway)
	local, err := syscall.Getsockname(link.socket.GetDescriptor())
	clustertest.Check(t, err)
	if address := local.(*syscall.SockaddrInet4).Addr; address != [4]byte{} {
		t.Errorf("the source address is fixed at %v, expected the kernel to choose one for each datagram", address)
	}
}
