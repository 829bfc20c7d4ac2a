package host

import (
	"net/netip"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/util/posix"
)

// radioLink is the link to one gateway. Its socket is not connected, since that needs a
// route at boot, and fixes the source address for the life of the process.
type radioLink struct {
	socket  *posix.UDP
	gateway netip.AddrPort
}

func openRadioLink(gateway netip.AddrPort) (radioLink, error) {
	file, err := posix.OpenUDP(gateway)
	if err != nil {
		return radioLink{}, err
	}
	socket, err := posix.NewUDP(file)
	return radioLink{socket, netip.AddrPortFrom(gateway.Addr().Unmap().WithZone(""), gateway.Port())}, err
}

// receiveDatagrams passes on those from the gateway, and returns only on a failure.
func (l radioLink) receiveDatagrams(deliver func(data []byte)) error {
	return l.socket.ReceiveDatagrams(fieldlink.MaxDatagramBytes+1, func(data []byte, from netip.AddrPort) {
		if from == l.gateway || l.gateway.Addr().IsUnspecified() && from.Addr().IsLoopback() {
			deliver(data)
		}
	})
}
